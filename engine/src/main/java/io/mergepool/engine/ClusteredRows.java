package io.mergepool.engine;

import io.mergepool.format.parquet.BaseFileWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * The columns of in-memory rows, clustered by key into pages like those of a base file. The rows keep their sequence,
 * key and visibility bit in their {@link MemoryChunk}, which repeats each change of a bit in this segment's bitmap.
 */
final class ClusteredRows extends Segment {
    static final int PAGE_ROW_COUNT = BaseFileWriter.MAX_PAGE_ROW_COUNT;
    static final int MAX_ROW_COUNT = 1 << 21;

    /** Locations from here on are neither sequences nor those of files. No change log entry has one. */
    private static final AtomicLong NEXT_LOCATION = new AtomicLong(1L << 61);

    /** One column page for each column. */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(ColumnPage[] columns) implements IntFunction<ColumnPage> {
        @Override
        public ColumnPage apply(int columnIndex) {
            return columns[columnIndex];
        }
    }

    final int rowCount;
    final long memoryBytes;
    private final List<Page> pages;

    /** Every row is visible. */
    ClusteredRows(List<Page> pages, int rowCount, long memoryBytes) {
        super(NEXT_LOCATION.getAndAdd(MAX_ROW_COUNT), rowCount);
        this.pages = List.copyOf(pages);
        this.rowCount = rowCount;
        this.memoryBytes = memoryBytes;
        for (int wordIndex = 0; wordIndex < visibleBits.length; wordIndex++) {
            visibleBits[wordIndex] = -1L >>> Math.max(0, (wordIndex + 1) * Long.SIZE - rowCount);
        }
    }

    Page getPage(int pageIndex) {
        return pages.get(pageIndex);
    }
}
