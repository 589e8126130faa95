package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.List;

/** AND or OR as a value, in three-valued logic. An argument is evaluated only on the rows that are undecided. */
final class ConnectiveKernel implements VectorExpression {
    private final List<VectorExpression> operands;
    private final long decisiveValue;
    private final ScanBuffers buffers;

    ConnectiveKernel(Expression.Call call, VectorCompiler compiler) {
        operands = call.arguments().stream().map(compiler::compileExpression).toList();
        decisiveValue = call.function() == ScalarFunction.OR ? 1 : 0;
        buffers = compiler.createBuffers();
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        long[] results = buffers.getValues(count);
        boolean[] nulls = buffers.getNulls(count);
        int[] remainingRows = buffers.getSelection(count);
        int[] positions = buffers.getCodes(count);
        Arrays.fill(results, 0, count, decisiveValue ^ 1);
        Arrays.fill(nulls, 0, count, false);
        System.arraycopy(rows, 0, remainingRows, 0, count);
        System.arraycopy(Batch.ALL_ROWS, 0, positions, 0, count);
        boolean mayHaveNulls = false;
        int remainingCount = count;
        for (int operandIndex = 0; operandIndex < operands.size() && remainingCount > 0; operandIndex++) {
            LongVector operand =
                    (LongVector) operands.get(operandIndex).evaluateRows(batch, remainingRows, remainingCount);
            mayHaveNulls |= operand.nulls() != null;
            int keptCount = 0;
            for (int index = 0; index < remainingCount; index++) {
                int position = positions[index];
                if (!operand.isNull(index) && operand.values()[index] == decisiveValue) {
                    results[position] = decisiveValue;
                    nulls[position] = false;
                } else {
                    nulls[position] |= operand.isNull(index);
                    remainingRows[keptCount] = remainingRows[index];
                    positions[keptCount++] = position;
                }
            }
            remainingCount = keptCount;
        }
        return new LongVector(results, mayHaveNulls ? nulls : null);
    }
}
