package io.mergepool.query.evaluator;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import java.util.Arrays;
import java.util.List;

/**
 * Bounds the text that expressions compute for each row of a batch. A dictionary or a constant can give every row a long
 * value at no cost until a function copies it, and functions can multiply its length. For one thread at a time.
 */
public final class TextVolume {
    private static final int TARGET_SLICE_BYTES = 1 << 20;

    /** The text of a number or a time. */
    private static final int MAX_CONVERTED_LENGTH = 48;

    private final List<Expression> expressions;

    /** By column index, or -1 until the column is measured. */
    private int[] maxLengths = new int[0];

    private long bytesPerRow;

    public TextVolume(List<Expression> expressions) {
        this.expressions = expressions;
    }

    public static boolean hasTextCall(Expression expression) {
        return expression instanceof Expression.Call call
                && (call.type().kind() == TypeKind.VARCHAR
                        || call.arguments().stream().anyMatch(TextVolume::hasTextCall));
    }

    static int countTextCalls(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return 0;
        }
        int callCount = call.type().kind() == TypeKind.VARCHAR ? 1 : 0;
        for (Expression argument : call.arguments()) {
            callCount += countTextCalls(argument);
        }
        return callCount;
    }

    /** Returns how many rows of the nonempty {@code batch} to evaluate at a time. */
    public int computeSliceRowCount(Batch batch) {
        maxLengths = new int[batch.getTypes().size()];
        Arrays.fill(maxLengths, -1);
        bytesPerRow = 1;
        expressions.forEach(expression -> computeMaxLength(expression, batch));
        return Math.clamp(TARGET_SLICE_BYTES / bytesPerRow, 1, batch.getRowCount());
    }

    /** Also adds the results of the calls in {@code expression} to {@link #bytesPerRow}. */
    private long computeMaxLength(Expression expression, Batch batch) {
        boolean isText = expression.type().kind() == TypeKind.VARCHAR;
        return switch (expression) {
            case Expression.Constant constant ->
                constant.value() instanceof String text ? text.length() : MAX_CONVERTED_LENGTH;
            case Expression.ColumnReference column ->
                isText ? measureColumn(column.index(), batch) : MAX_CONVERTED_LENGTH;
            case Expression.Call call -> {
                long[] lengths = new long[call.arguments().size()];
                Arrays.setAll(
                        lengths, index -> computeMaxLength(call.arguments().get(index), batch));
                if (!isText) {
                    yield MAX_CONVERTED_LENGTH;
                }
                long length = Math.min(SqlLimits.MAX_VALUE_BYTES, computeResultLength(call.function(), lengths));
                bytesPerRow += length;
                yield length;
            }
        };
    }

    private static long computeResultLength(ScalarFunction function, long[] argumentLengths) {
        return switch (function) {
            case CONCAT -> argumentLengths[0] + argumentLengths[1];
            case NORMALIZE_ESCAPE -> 2 * argumentLengths[0];
            case REPLACE -> argumentLengths[0] * Math.max(1, argumentLengths[2]);
            default -> Arrays.stream(argumentLengths).max().orElse(0);
        };
    }

    private int measureColumn(int columnIndex, Batch batch) {
        if (maxLengths[columnIndex] < 0) {
            BytesVector text = (BytesVector) batch.getColumn(columnIndex);
            int maxLength = 0;
            for (int row = 0; row < batch.getRowCount(); row++) {
                maxLength = text.isNull(row) ? maxLength : Math.max(maxLength, text.getEnd(row) - text.getStart(row));
            }
            maxLengths[columnIndex] = maxLength;
        }
        return maxLengths[columnIndex];
    }
}
