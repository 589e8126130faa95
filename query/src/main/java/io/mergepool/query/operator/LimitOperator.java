package io.mergepool.query.operator;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.math.LongMath;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.value.SqlValues;
import org.jspecify.annotations.Nullable;

/** OFFSET and LIMIT. Either expression may be absent or NULL, and then has no effect. */
public record LimitOperator(
        Operator input,
        @Nullable Expression offset,
        @Nullable Expression limit) implements Operator {
    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        long skippedCount = evaluateCount("OFFSET", offset, 0, context);
        long maxCount = Math.min(rowLimit, evaluateCount("LIMIT", limit, NO_LIMIT, context));
        if (maxCount == 0) {
            return () -> null;
        }
        long endIndex = LongMath.saturatedAdd(skippedCount, maxCount);
        RowCursor rows = input.openRows(context, endIndex);
        RowCursor limited = new RowCursor() {
            private long nextIndex;

            @Override
            public @Nullable Object @Nullable [] readRow() {
                while (nextIndex < endIndex) {
                    @Nullable Object[] row = rows.readRow();
                    if (row == null || nextIndex++ >= skippedCount) {
                        return row;
                    }
                }
                return null;
            }
        };
        return limited.withCloseAction(rows::close);
    }

    @Override
    public @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        long maxCount = Math.min(rowLimit, evaluateCount("LIMIT", limit, NO_LIMIT, context));
        return offset != null || maxCount == 0 ? null : input.tryOpenBatches(context, maxCount);
    }

    private static long evaluateCount(
            String clause, @Nullable Expression expression, long defaultCount, QueryContext context) {
        Object value = expression == null ? null : expression.evaluate(Expression.EMPTY_ROW, context);
        long count = value == null ? defaultCount : SqlValues.toLong(value);
        if (count < 0) {
            throw createInvalidArgument("%s is %d; expected 0 or more".formatted(clause, count));
        }
        return count;
    }
}
