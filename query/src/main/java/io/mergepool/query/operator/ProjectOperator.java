package io.mergepool.query.operator;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes one output column per expression. */
public record ProjectOperator(Operator input, List<Expression> expressions) implements Operator {
    /** The expression of a column that no consumer reads. */
    public static final Expression UNUSED = (row, context) -> null;

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        return input.openRows(context, rowLimit).mapRows(row -> Expression.evaluateAll(expressions, row, context));
    }

    @Override
    public @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        for (Expression expression : expressions) {
            if (!(expression instanceof Expression.ColumnReference) && !expression.equals(UNUSED)) {
                return null;
            }
        }
        BatchIterator batches = input.tryOpenBatches(context, rowLimit);
        return batches == null ? null : Batches.mapBatches(batches, this::selectColumns);
    }

    private List<ColumnVector> selectColumns(RowBatch batch) {
        List<ColumnVector> columns = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            columns.add(
                    expression instanceof Expression.ColumnReference reference
                            ? batch.columns().get(reference.columnIndex())
                            : ScanOperator.UNUSED_COLUMN);
        }
        return columns;
    }

    @Override
    public @Nullable ScanOperator findScan() {
        return input.findScan();
    }

    @Override
    public int findTableColumn(int columnIndex) {
        return expressions.get(columnIndex) instanceof Expression.ColumnReference reference
                ? input.findTableColumn(reference.columnIndex())
                : -1;
    }

    @Override
    public Operator withKeyOrder() {
        return new ProjectOperator(input.withKeyOrder(), expressions);
    }
}
