package io.mergepool.storage.memtable;

import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.index.KeyDirectory;
import io.mergepool.storage.scan.ScanBuffers;
import io.mergepool.storage.visibility.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The columns of in-memory rows, clustered by key into pages like those of a base file. The rows keep their sequence,
 * key and visibility bit in their {@link MemoryChunk}, which repeats each change of a bit in this segment's bitmap.
 */
public final class ClusteredRows extends Segment {
    public static final int PAGE_ROW_COUNT = BaseFileWriter.MAX_PAGE_ROW_COUNT;
    static final int MAX_ROW_COUNT = 1 << 21;

    /** The keys that one step of a search reads, whose cache misses overlap. */
    private static final int SEARCH_PROBE_COUNT = 16;

    /** Locations from here on are neither sequences nor those of files. No change log entry has one. */
    private static final AtomicLong NEXT_LOCATION = new AtomicLong(1L << 61);

    public final int rowCount;
    public final long memoryBytes;

    /** An estimate of the decoded size of a row. */
    public final int averageRowBytes;

    /** By column, then by page. */
    private final ColumnPage[][] columnPages;

    private final List<Integer> keyColumnIndexes;
    private final KeyCodec keyCodec;

    /** The first key of each page; null if there is no row. */
    private final @Nullable KeyDirectory pageDirectory;

    /** Every row is visible. Each element of {@code pages} has one page of every column. */
    ClusteredRows(TableSchema schema, List<ColumnPage[]> pages, int rowCount, long memoryBytes, int averageRowBytes) {
        super(NEXT_LOCATION.getAndAdd(MAX_ROW_COUNT), rowCount);
        this.keyColumnIndexes = schema.keyColumnIndexes();
        this.keyCodec = new KeyCodec(schema);
        this.columnPages = new ColumnPage[schema.columns().size()][];
        Arrays.setAll(
                columnPages,
                columnIndex -> pages.stream().map(page -> page[columnIndex]).toArray(ColumnPage[]::new));
        this.rowCount = rowCount;
        this.memoryBytes = memoryBytes;
        this.averageRowBytes = averageRowBytes;
        for (int wordIndex = 0; wordIndex < visibleBits.length; wordIndex++) {
            visibleBits[wordIndex] = -1L >>> Math.max(0, (wordIndex + 1) * Long.SIZE - rowCount);
        }
        List<byte[]> firstKeys = new ArrayList<>();
        for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
            BytesVector keys = readKeys(pageIndex, new int[] {0}, 1);
            firstKeys.add(Arrays.copyOfRange(keys.data(), keys.getStart(0), keys.getEnd(0)));
        }
        this.pageDirectory = pages.isEmpty() ? null : new KeyDirectory(firstKeys);
    }

    /** Creates a copy with its own bitmap and locations, and NULLs in the columns that {@code schema} adds. */
    ClusteredRows(ClusteredRows original, TableSchema schema) {
        super(NEXT_LOCATION.getAndAdd(MAX_ROW_COUNT), original.visibleBits.clone());
        this.keyColumnIndexes = original.keyColumnIndexes;
        this.keyCodec = original.keyCodec;
        this.columnPages = Arrays.copyOf(original.columnPages, schema.columns().size());
        for (int index = original.columnPages.length; index < columnPages.length; index++) {
            columnPages[index] = new ColumnPage[columnPages[0].length];
            Arrays.fill(
                    columnPages[index],
                    MemoryColumn.getNullPage(schema.columns().get(index).type().isBytes()));
        }
        this.rowCount = original.rowCount;
        this.memoryBytes = original.memoryBytes;
        this.averageRowBytes = original.averageRowBytes;
        this.pageDirectory = original.pageDirectory;
    }

    /** Returns the normalized keys of rows of one page. They are encoded from the columns, and take no memory. */
    public BytesVector readKeys(int pageIndex, int[] rowsInPage, int count) {
        List<ColumnVector> columns = new ArrayList<>(keyColumnIndexes.size());
        for (int columnIndex : keyColumnIndexes) {
            columns.add(columnPages[columnIndex][pageIndex].gatherRows(rowsInPage, count, new ScanBuffers()));
        }
        return keyCodec.encodeKeyColumns(columns, count);
    }

    /** Returns the first row whose key is at least {@code key}, or the row count. */
    public int findLowerBound(byte[] key) {
        int pageIndex = pageDirectory == null ? -1 : pageDirectory.countKeysUpTo(key, 0, key.length) - 1;
        if (pageIndex < 0) {
            return 0;
        }
        int low = 0;
        int high = Math.min(PAGE_ROW_COUNT, rowCount - pageIndex * PAGE_ROW_COUNT);
        int[] probedRows = new int[SEARCH_PROBE_COUNT];
        while (low < high) {
            int stride = Math.ceilDiv(high - low, SEARCH_PROBE_COUNT);
            int probeCount = Math.ceilDiv(high - low, stride);
            for (int index = 0; index < probeCount; index++) {
                probedRows[index] = low + index * stride;
            }
            BytesVector keys = readKeys(pageIndex, probedRows, probeCount);
            for (int index = 0; index < probeCount; index++) {
                if (Keys.compare(keys.data(), keys.getStart(index), keys.getEnd(index), key, 0, key.length) < 0) {
                    low = probedRows[index] + 1;
                } else {
                    high = probedRows[index];
                    break;
                }
            }
        }
        return pageIndex * PAGE_ROW_COUNT + low;
    }

    /** Returns the first row at or above the exclusive {@code bound}; an empty bound gives the row count. */
    public int findEndRow(byte[] bound) {
        return bound.length == 0 ? rowCount : findLowerBound(bound);
    }

    public IntFunction<ColumnPage> getPage(int pageIndex) {
        return columnIndex -> columnPages[columnIndex][pageIndex];
    }
}
