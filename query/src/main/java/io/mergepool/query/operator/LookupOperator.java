package io.mergepool.query.operator;

import io.mergepool.query.value.SqlValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code input} whose {@code keys} equal {@code probeValues}, for a correlated subquery. The input is read
 * and indexed once per query, not once per outer row.
 */
public record LookupOperator(Operator input, List<Expression> keys, List<Expression> probeValues) implements Operator {
    private record IndexedRows(RowIndex<@Nullable Object[]> index) {}

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        IndexedRows rows = context.getCachedValue(this, IndexedRows.class, () -> indexRows(context));
        return RowCursor.fromRows(
                rows.index().findEntries(Expression.evaluateAll(probeValues, Expression.EMPTY_ROW, context)), context);
    }

    private IndexedRows indexRows(QueryContext context) {
        RowIndex<@Nullable Object[]> index = new RowIndex<>(context.getMemory());
        try (RowCursor cursor = input.openRows(context, NO_LIMIT)) {
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                context.getMemory().reserveBytes(SqlValues.estimateSizeBytes(row));
                index.addEntry(Expression.evaluateAll(keys, row, context), row);
            }
        }
        return new IndexedRows(index);
    }
}
