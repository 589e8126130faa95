package io.mergepool.storage.scan;

import io.mergepool.storage.ShardSnapshot;
import java.util.function.LongConsumer;

/**
 * Pages of consecutively numbered rows, as one scan of one snapshot reads them: those of a base file, of clustered rows
 * or of chunks. Rows never change, and a hidden row never becomes visible. A returned window has only matching rows.
 */
public interface RowSource {
    ShardSnapshot getSnapshot();

    /** Returns a reader of the same rows that uses the filter and the buffers of {@code otherContext}. */
    RowSource withContext(ScanContext otherContext);
    /** Passes on the minimum and the maximum of a page of a fixed-width column, if they are known without reading it. */
    void readBounds(int pageIndex, int columnIndex, LongConsumer consumer);

    int findPageOfRow(int rowIndex);

    /** {@code pageIndex} may be the page count. */
    int getPageStartRow(int pageIndex);

    /** Returns a new bitmap, relative to the page, of its visible rows among [startRow, endRow). */
    long[] readVisibleBits(int pageIndex, int startRow, int endRow);

    /** Selects among the rows of a bitmap, which it may change. */
    RowWindow selectRows(int pageIndex, long[] rowBits);

    /** Selects among a few ascending rows, visible or not. It may change {@code rowsInPage}. */
    RowWindow selectRows(int pageIndex, int[] rowsInPage);

    /** Returns the location under which the {@link HiddenRowLog} has row 0, for as long as the source exists. */
    long getFirstLocation();
}
