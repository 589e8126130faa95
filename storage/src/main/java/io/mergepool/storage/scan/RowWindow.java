package io.mergepool.storage.scan;

import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selected rows of one page or chunk. Columns are decoded on use. Valid until its source moves on. */
public final class RowWindow {
    private static final int[] ASCENDING_INDEXES =
            IntStream.range(0, BaseFileWriter.MAX_PAGE_ROW_COUNT).toArray();

    /** Row indexes in the column pages. */
    final int[] selection;

    int selectedCount;
    final ScanBuffers buffers;
    private final IntFunction<ColumnPage> columns;

    public RowWindow(IntFunction<ColumnPage> columns, int[] selection, int selectedCount, ScanBuffers buffers) {
        this.columns = columns;
        this.selection = selection;
        this.selectedCount = selectedCount;
        this.buffers = buffers;
    }

    /**
     * Returns the rows of {@code rowBits} that match {@code predicates}, and changes rowBits.
     *
     * @param isOrdered whether the selection must ascend
     */
    static RowWindow selectRows(
            IntFunction<ColumnPage> columns,
            long[] rowBits,
            List<ColumnPredicate> predicates,
            boolean isOrdered,
            ScanBuffers buffers) {
        int count = countBits(rowBits);
        @Nullable ColumnPage[] undecidedPages = new ColumnPage[predicates.size()];
        for (int index = 0; index < predicates.size() && count > 0; index++) {
            ColumnPredicate predicate = predicates.get(index);
            ColumnPage page = columns.apply(predicate.columnIndex);
            if (page instanceof PackedColumn packed && predicate.tryFilterBits(packed, rowBits)) {
                count = countBits(rowBits);
            } else {
                undecidedPages[index] = page;
            }
        }
        boolean isDense = !isOrdered && count > rowBits.length * Long.SIZE / 2;
        int[] selection = buffers.getSelection(isDense ? rowBits.length * Long.SIZE : count);
        if (isDense) {
            removeClearedRows(rowBits, selection);
        } else {
            listSetBits(rowBits, selection);
        }
        for (int index = 0; index < predicates.size() && count > 0; index++) {
            ColumnPage page = undecidedPages[index];
            if (page != null) {
                count = predicates.get(index).filterRows(page, selection, count, buffers);
            }
        }
        return new RowWindow(columns, selection, count, buffers);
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

    ColumnPage getPage(int columnIndex) {
        return columns.apply(columnIndex);
    }

    /** Returns the values of the selected rows, which are valid until the next read. */
    ColumnVector readColumn(int columnIndex) {
        return getPage(columnIndex).gatherRows(selection, selectedCount, buffers);
    }

    RowWindow applyPredicates(List<ColumnPredicate> predicates) {
        for (int index = 0; index < predicates.size() && selectedCount > 0; index++) {
            ColumnPredicate predicate = predicates.get(index);
            selectedCount = predicate.filterRows(getPage(predicate.columnIndex), selection, selectedCount, buffers);
        }
        return this;
    }
}
