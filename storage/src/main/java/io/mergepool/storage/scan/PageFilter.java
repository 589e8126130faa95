package io.mergepool.storage.scan;

import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.storage.column.ColumnPage;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The condition of a scan, which its caller evaluates on the columns of the table. For one thread at a time. */
public interface PageFilter {
    /** Matches every row. */
    PageFilter NONE = new PageFilter() {
        @Override
        public List<Integer> getColumnIndexes() {
            return List.of();
        }

        @Override
        public boolean startPage(@Nullable IntFunction<ColumnStatistics> statistics, int rowCount) {
            return true;
        }

        @Override
        public void filterBits(IntFunction<ColumnPage> columns, long[] rowBits) {}

        @Override
        public int filterRows(IntFunction<ColumnPage> columns, int[] selection, int count) {
            return count;
        }
    };

    List<Integer> getColumnIndexes();

    /**
     * Precedes the other calls for a page. Returns false if its statistics show that no row matches.
     *
     * @param statistics by column, for a page of {@code rowCount} rows; null if the page has none
     */
    boolean startPage(@Nullable IntFunction<ColumnStatistics> statistics, int rowCount);

    /** An optional step, which clears the bits of some of the rows that do not match. */
    void filterBits(IntFunction<ColumnPage> columns, long[] rowBits);

    /** Keeps the matching rows among the first {@code count} of {@code selection}, in order, and returns their number. */
    int filterRows(IntFunction<ColumnPage> columns, int[] selection, int count);
}
