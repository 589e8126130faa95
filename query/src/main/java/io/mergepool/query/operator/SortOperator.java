package io.mergepool.query.operator;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ORDER BY in memory. Under a row limit it holds at most twice that many rows. */
public record SortOperator(Operator input, List<SortKey> keys) implements Operator {
    private static final int MIN_BUFFERED_ROW_COUNT = 1024;

    public record SortKey(int columnIndex, boolean isDescending, boolean isNullFirst) {}

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        MemoryReservation memory = context.createReservation();
        Comparator<@Nullable Object[]> order = (left, right) -> {
            context.countStep();
            return compareRows(left, right);
        };
        List<@Nullable Object[]> rows = new ArrayList<>();
        @Nullable Object[] lastKeptRow = null;
        try (RowCursor cursor = input.openRows(context, NO_LIMIT)) {
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                if (lastKeptRow != null && compareRows(row, lastKeptRow) >= 0) {
                    continue;
                }
                memory.reserveBytes(SqlValues.estimateSizeBytes(row));
                rows.add(row);
                if (rows.size() >= MIN_BUFFERED_ROW_COUNT && rows.size() / 2 >= rowLimit) {
                    rows.sort(order);
                    while (rows.size() > rowLimit) {
                        memory.releaseBytes(SqlValues.estimateSizeBytes(rows.removeLast()));
                    }
                    lastKeptRow = rows.getLast();
                }
            }
        }
        rows.sort(order);
        return RowCursor.fromRows(rows, context).withCloseAction(memory::close);
    }

    private int compareRows(@Nullable Object[] left, @Nullable Object[] right) {
        for (SortKey key : keys) {
            Object first = left[key.columnIndex()];
            Object second = right[key.columnIndex()];
            int order;
            if (first == null || second == null) {
                order = key.isNullFirst()
                        ? Boolean.compare(second == null, first == null)
                        : Boolean.compare(first == null, second == null);
            } else {
                order = key.isDescending()
                        ? SqlValues.compareValues(second, first)
                        : SqlValues.compareValues(first, second);
            }
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
