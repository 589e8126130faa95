package io.mergepool.query.evaluator;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import org.jspecify.annotations.Nullable;

/** TRY and ERROR_OF. The operand runs in ordinary kernels until it first fails, and then in kernels that record errors. */
final class TryKernel implements VectorExpression {
    private final Expression.Call call;
    private final VectorCompiler compiler;
    private final VectorExpression secondArgument;
    private final VectorExpression noError;
    private final ColumnAppender values;
    private final ScanBuffers rowBuffers;
    private final ScanBuffers resultBuffers;
    private VectorExpression operand;
    /** Null until {@link #operand} has failed. */
    private @Nullable RowErrors errors;

    TryKernel(Expression.Call call, VectorCompiler compiler) {
        this.call = call;
        this.compiler = compiler;
        operand =
                compiler.withRowErrors(null).compileExpression(call.arguments().getFirst());
        secondArgument = compiler.compileExpression(call.arguments().getLast());
        noError = compiler.compileExpression(Expression.NO_ERROR);
        values = new ColumnAppender(call.type(), compiler.getReservation());
        rowBuffers = compiler.createBuffers();
        resultBuffers = compiler.createBuffers();
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        return call.function() == ScalarFunction.TRY
                ? computeValues(batch, rows, count)
                : computeErrors(batch, rows, count);
    }

    private ColumnVector computeValues(Batch batch, int[] rows, int count) {
        ColumnVector results = evaluateOperand(batch, rows, count);
        if (errors == null) {
            return results;
        }
        values.clearRows(true);
        values.appendRows(results, Batch.ALL_ROWS, 0, count);
        values.appendRows(secondArgument.evaluateRows(batch, rows, 1), Batch.ALL_ROWS, 0, 1);
        int[] valueIndexes = rowBuffers.getCodes(count);
        for (int index = 0; index < count; index++) {
            valueIndexes[index] = errors.hasError(rows[index]) ? count : index;
        }
        return new VectorColumn(values.getVector()).gatherRows(valueIndexes, count, resultBuffers);
    }

    private ColumnVector computeErrors(Batch batch, int[] rows, int count) {
        boolean[] nulls = secondArgument.evaluateRows(batch, rows, count).nulls();
        int[] positions = rowBuffers.getCodes(count);
        int nullCount = nulls == null ? 0 : Selections.selectByFlags(nulls, true, Batch.ALL_ROWS, count, positions);
        if (nullCount > 0) {
            evaluateOperand(
                    batch,
                    Selections.composeRows(rows, positions, nullCount, rowBuffers.getSelection(count)),
                    nullCount);
        }
        return nullCount == 0 || errors == null
                ? noError.evaluateRows(batch, rows, count)
                : errors.gatherErrors(rows, count);
    }

    /** The result is arbitrary for a row that has an error. */
    private ColumnVector evaluateOperand(Batch batch, int[] rows, int count) {
        if (errors == null) {
            try {
                return operand.evaluateRows(batch, rows, count);
            } catch (MergepoolException error) {
                RowErrors.requireRowError(error);
                errors = new RowErrors(compiler);
                operand = compiler.withRowErrors(errors)
                        .compileExpression(call.arguments().getFirst());
            }
        }
        errors.startBatch(batch.getRowCount());
        return operand.evaluateRows(batch, rows, count);
    }
}
