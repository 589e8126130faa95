package io.mergepool.query.evaluator;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.value.ErrorValues;
import io.mergepool.query.vector.Batch;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** RAISE_IF. The error comes before any that the value's expression has for the same row. */
final class RaiseKernel implements VectorExpression {
    private final VectorExpression error;
    private final VectorExpression value;
    private final @Nullable RowErrors rowErrors;

    RaiseKernel(Expression.Call call, VectorCompiler compiler) {
        error = compiler.compileExpression(call.arguments().getFirst());
        value = compiler.compileExpression(call.arguments().getLast());
        rowErrors = compiler.getRowErrors();
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        BytesVector errors = (BytesVector) error.evaluateRows(batch, rows, count);
        for (int index = 0; index < count; index++) {
            if (errors.isNull(index)) {
                continue;
            }
            int start = errors.getStart(index);
            int end = errors.getEnd(index);
            if (rowErrors == null) {
                throw ErrorValues.decodeError(new String(errors.data(), start, end - start, StandardCharsets.UTF_8));
            }
            rowErrors.recordError(rows[index], rowErrors.addEntry(errors.data(), start, end));
        }
        return value.evaluateRows(batch, rows, count);
    }
}
