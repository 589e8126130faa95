package io.mergepool.query.operator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** UNION, INTERSECT or EXCEPT of two inputs whose columns have the same types. */
public record SetOperator(Kind kind, boolean keepsDuplicates, Operator left, Operator right) implements Operator {
    private static final int ENTRY_BYTES = 80;

    public enum Kind {
        UNION,
        INTERSECT,
        EXCEPT
    }

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        MemoryReservation memory = context.createReservation();
        RowCursor rows = kind == Kind.UNION ? concatenateInputs(context) : filterLeftInput(context, memory);
        if (!keepsDuplicates) {
            Multiset<List<@Nullable Object>> returnedRows = HashMultiset.create();
            rows = rows.filterRows(row -> countRow(returnedRows, row, memory) == 0);
        }
        return rows.withCloseAction(memory::close);
    }

    private RowCursor concatenateInputs(QueryContext context) {
        return new RowCursor() {
            private RowCursor current = left.openRows(context, NO_LIMIT);
            private boolean isOnRight;

            @Override
            public @Nullable Object @Nullable [] readRow() {
                @Nullable Object[] row = current.readRow();
                if (row != null || isOnRight) {
                    return row;
                }
                RowCursor finished = current;
                current = right.openRows(context, NO_LIMIT);
                isOnRight = true;
                finished.close();
                return current.readRow();
            }

            @Override
            public void close() {
                current.close();
            }
        };
    }

    private RowCursor filterLeftInput(QueryContext context, MemoryReservation memory) {
        Multiset<List<@Nullable Object>> rightRows = HashMultiset.create();
        try (RowCursor cursor = right.openRows(context, NO_LIMIT)) {
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                countRow(rightRows, row, memory);
            }
        }
        return left.openRows(context, NO_LIMIT).filterRows(row -> {
            boolean hasMatch = rightRows.remove(SqlValues.toRowKey(row), keepsDuplicates ? 1 : 0) > 0;
            return hasMatch == (kind == Kind.INTERSECT);
        });
    }

    /** Adds {@code row} and returns how often it was there before. */
    private static int countRow(
            Multiset<List<@Nullable Object>> rows, @Nullable Object[] row, MemoryReservation memory) {
        int previousCount = rows.add(SqlValues.toRowKey(row), 1);
        if (previousCount == 0) {
            memory.reserveBytes(ENTRY_BYTES + SqlValues.estimateSizeBytes(row));
        }
        return previousCount;
    }
}
