package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** CASE and COALESCE. A branch is evaluated only on the rows that reach it. */
final class ConditionalKernel implements VectorExpression {
    /** One for each result but the last; none for COALESCE. */
    private final List<VectorPredicate> conditions = new ArrayList<>();

    private final List<VectorExpression> results = new ArrayList<>();

    /** The values of one branch after another. */
    private final ColumnAppender branchValues;

    private final ScanBuffers rowBuffers;
    private final ScanBuffers positionBuffers;
    private final ScanBuffers resultBuffers;

    ConditionalKernel(Expression.Call call, VectorCompiler compiler) {
        List<Expression> arguments = call.arguments();
        for (int index = 0; index < arguments.size(); index++) {
            if (call.function() == ScalarFunction.CASE && index % 2 == 0 && index < arguments.size() - 1) {
                conditions.add(compiler.compilePredicate(arguments.get(index)));
            } else {
                results.add(compiler.compileExpression(arguments.get(index)));
            }
        }
        branchValues = new ColumnAppender(call.type(), compiler.getReservation());
        rowBuffers = compiler.createBuffers();
        positionBuffers = compiler.createBuffers();
        resultBuffers = compiler.createBuffers();
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        // By row of the batch: the index of its value in branchValues, or -1.
        int[] valueIndexes = positionBuffers.getCodes(batch.getRowCount());
        Arrays.fill(valueIndexes, -1);
        int[] remainingRows = rowBuffers.getSelection(count);
        int[] selectedRows = rowBuffers.getCodes(count);
        System.arraycopy(rows, 0, remainingRows, 0, count);
        branchValues.clearRows(true);
        int remainingCount = count;
        for (int branch = 0; branch < results.size() - 1 && remainingCount > 0; branch++) {
            int selectedCount;
            if (conditions.isEmpty()) {
                ColumnVector values = results.get(branch).evaluateRows(batch, remainingRows, remainingCount);
                if (branch == 0 && values.nulls() == null) {
                    return values;
                }
                int[] positions = positionBuffers.getSelection(count);
                selectedCount =
                        Selections.selectByFlags(values.nulls(), false, Batch.ALL_ROWS, remainingCount, positions);
                assignIndexes(
                        Selections.composeRows(remainingRows, positions, selectedCount, selectedRows),
                        selectedCount,
                        1,
                        valueIndexes);
                branchValues.appendRows(values, positions, 0, selectedCount);
            } else {
                selectedCount = conditions.get(branch).selectRows(batch, remainingRows, remainingCount, selectedRows);
                evaluateBranch(results.get(branch), batch, selectedRows, selectedCount, valueIndexes);
            }
            if (selectedCount > 0) {
                remainingCount = removeAssignedRows(remainingRows, remainingCount, valueIndexes);
            }
        }
        evaluateBranch(results.getLast(), batch, remainingRows, remainingCount, valueIndexes);
        return new VectorColumn(branchValues.getVector())
                .gatherRows(Selections.composeRows(valueIndexes, rows, count, selectedRows), count, resultBuffers);
    }

    private void evaluateBranch(VectorExpression result, Batch batch, int[] rows, int count, int[] valueIndexes) {
        if (count > 0) {
            boolean isConstant = result instanceof ConstantKernel;
            int valueCount = isConstant ? 1 : count;
            assignIndexes(rows, count, isConstant ? 0 : 1, valueIndexes);
            branchValues.appendRows(result.evaluateRows(batch, rows, valueCount), Batch.ALL_ROWS, 0, valueCount);
        }
    }

    private void assignIndexes(int[] rows, int count, int step, int[] valueIndexes) {
        int firstIndex = branchValues.getRowCount();
        for (int index = 0; index < count; index++) {
            valueIndexes[rows[index]] = firstIndex + index * step;
        }
    }

    private static int removeAssignedRows(int[] rows, int count, int[] valueIndexes) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[keptCount] = row;
            keptCount += valueIndexes[row] >>> 31;
        }
        return keptCount;
    }
}
