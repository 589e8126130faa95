package io.mergepool.storage.scan;

import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Selected rows of one page or chunk. Columns are decoded on use. Valid until its source moves on. */
public final class RowWindow {
    private static final int[] ASCENDING_INDEXES =
            IntStream.range(0, BaseFileWriter.MAX_PAGE_ROW_COUNT).toArray();

    /** Row indexes in the column pages. */
    public final int[] selection;

    int selectedCount;
    final ScanBuffers buffers;
    private final IntFunction<ColumnPage> columns;

    public RowWindow(IntFunction<ColumnPage> columns, int[] selection, int selectedCount, ScanBuffers buffers) {
        this.columns = columns;
        this.selection = selection;
        this.selectedCount = selectedCount;
        this.buffers = buffers;
    }

    static RowWindow createEmpty(ScanBuffers buffers) {
        return new RowWindow(
                columnIndex -> {
                    throw new IllegalStateException("An empty window has no pages: columnIndex=" + columnIndex);
                },
                buffers.getSelection(0),
                0,
                buffers);
    }

    /**
     * Returns the rows of {@code rowBits} that match {@code filter}, whose page has been started, and changes rowBits.
     *
     * @param isOrdered whether the selection must ascend
     */
    static RowWindow selectRows(
            IntFunction<ColumnPage> columns,
            long[] rowBits,
            PageFilter filter,
            boolean isOrdered,
            ScanBuffers buffers) {
        filter.filterBits(columns, rowBits);
        int count = countBits(rowBits);
        if (count == 0) {
            return createEmpty(buffers);
        }
        boolean isDense = !isOrdered && count > rowBits.length * Long.SIZE / 2;
        int[] selection = buffers.getSelection(isDense ? rowBits.length * Long.SIZE : count);
        if (isDense) {
            removeClearedRows(rowBits, selection);
        } else {
            listSetBits(rowBits, selection);
        }
        return new RowWindow(columns, selection, filter.filterRows(columns, selection, count), buffers);
    }

    public int getRowCount() {
        return selectedCount;
    }

    public static int countBits(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    public static int listSetBits(long[] words, int[] selection) {
        int count = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                selection[count++] = (wordIndex << 6) + Long.numberOfTrailingZeros(word);
            }
        }
        return count;
    }

    /**
     * Selects every row, and then moves the last selected row to the position of each cleared bit. The cost follows the
     * number of cleared bits, where keeping the order would cost for every row.
     */
    private static void removeClearedRows(long[] words, int[] selection) {
        int count = words.length * Long.SIZE;
        System.arraycopy(ASCENDING_INDEXES, 0, selection, 0, count);
        for (int wordIndex = words.length - 1; wordIndex >= 0; wordIndex--) {
            int lastRow = (wordIndex << 6) + 63;
            for (long cleared = Long.reverse(~words[wordIndex]); cleared != 0; cleared &= cleared - 1) {
                selection[lastRow - Long.numberOfTrailingZeros(cleared)] = selection[--count];
            }
        }
    }

    public ColumnPage getPage(int columnIndex) {
        return columns.apply(columnIndex);
    }

    /** Returns the values of the selected rows, which are valid until the next read. */
    ColumnVector readColumn(int columnIndex) {
        return getPage(columnIndex).gatherRows(selection, selectedCount, buffers);
    }

    RowWindow applyFilter(PageFilter filter) {
        selectedCount = filter.startPage(null, 0) ? filter.filterRows(columns, selection, selectedCount) : 0;
        return this;
    }
}
