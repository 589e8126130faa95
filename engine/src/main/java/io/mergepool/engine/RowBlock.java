package io.mergepool.engine;

import com.google.common.collect.AbstractIterator;
import io.mergepool.format.parquet.BaseFileWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pages of a base file, or of clustered rows, or consecutive chunks, as one snapshot sees them.
 *
 * @param id equal for two blocks only if their equal page ids mean the same rows under the same key bounds
 */
record RowBlock(Object id, List<Page> pages, int visibleRowCount) {
    /** The rows of a block are numbered {@code position of the page * MAX_PAGE_ROW_COUNT + row in the page}. */
    static final int MAX_PAGE_ROW_COUNT = BaseFileWriter.MAX_PAGE_ROW_COUNT;

    static final int TARGET_ROW_COUNT = 1 << 16;

    /**
     * @param visibleBits one bit per row of the page that the scan reads
     * @param selectRows returns the matching rows among those of a bitmap, which it may change
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(long id, long[] visibleBits, Function<long[], RowWindow> selectRows) {
        RowWindow readWindow() {
            return selectRows.apply(visibleBits.clone());
        }
    }

    /** Pages with consecutive row indexes. */
    interface PageSource {
        int findPageOfRow(int rowIndex);

        /** {@code pageIndex} may be the page count. */
        int getPageStartRow(int pageIndex);

        /** Returns the rows [startRow, endRow) of one page. */
        Page createPage(int pageIndex, int startRow, int endRow);
    }

    /** Identifies the rows [startRow, endRow) of a segment. */
    private record RangeId(Object segmentIdentity, int startRow, int endRow) {}

    /** Returns the rows [startRow, endRow) of a segment. Except at the two ends, every scan gets the same blocks. */
    static Iterator<RowBlock> splitRows(Segment segment, PageSource source, int startRow, int endRow) {
        return new AbstractIterator<>() {
            private int nextRow = startRow;

            @Override
            protected @Nullable RowBlock computeNext() {
                if (nextRow >= endRow) {
                    return endOfData();
                }
                int blockStartRow = nextRow;
                List<Page> pages = new ArrayList<>();
                int pageIndex = source.findPageOfRow(blockStartRow);
                do {
                    int pageEndRow = Math.min(endRow, source.getPageStartRow(pageIndex + 1));
                    pages.add(source.createPage(pageIndex, nextRow, pageEndRow));
                    nextRow = pageEndRow;
                } while (++pageIndex % (TARGET_ROW_COUNT / MAX_PAGE_ROW_COUNT) != 0 && nextRow < endRow);
                return new RowBlock(new RangeId(segment.cacheIdentity, blockStartRow, nextRow), pages);
            }
        };
    }

    RowBlock(Object id, List<Page> pages) {
        this(id, pages, countVisibleRows(pages));
    }

    private static int countVisibleRows(List<Page> pages) {
        int rowCount = 0;
        for (Page page : pages) {
            rowCount += RowWindow.countBits(page.visibleBits);
        }
        return rowCount;
    }
}
