package io.mergepool.query.evaluator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.WideDecimals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongConsumer;

/** Evaluates expressions on batches of at most {@link Batch#MAX_ROW_COUNT} rows outside a query. For one thread. */
public final class RowEvaluator {

    private final VectorCompiler compiler;
    private final Batch batch;
    private final IdentityHashMap<Expression, VectorPredicate> predicates = new IdentityHashMap<>();
    private final LongConsumer reserveBytes;

    /** @param reserveBytes is called before buffers and results are allocated, and may throw */
    public RowEvaluator(List<ColumnType> columnTypes, LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        this.compiler = new VectorCompiler(reserveBytes);
        this.batch = new Batch(columnTypes, reserveBytes);
    }

    /** Returns the ascending indexes of the rows for which {@code condition} is true. */
    public int[] selectRows(Expression condition, RowBatch rows) {
        int[] selection = new int[rows.rowCount()];
        return selection.length == 0
                ? selection
                : Arrays.copyOf(
                        selection,
                        predicates
                                .computeIfAbsent(condition, compiler::compilePredicate)
                                .selectRows(batch.wrapRows(rows), Batch.ALL_ROWS, selection.length, selection));
    }

    /** Returns one column for each of {@code expressions}. It may share arrays with {@code rows}. */
    public RowBatch projectRows(List<Expression> expressions, RowBatch rows) {
        int count = rows.rowCount();
        List<ColumnVector> columns = new ArrayList<>();
        for (Expression expression : expressions) {
            ColumnVector column = count == 0
                    ? new ColumnAppender(expression.type(), reserveBytes).getVector()
                    : compiler.compileExpression(expression).evaluateRows(batch.wrapRows(rows), Batch.ALL_ROWS, count);
            columns.add(WideDecimals.toPhysicalForm(column, expression.type(), count));
        }
        return new RowBatch(count, columns, null);
    }
}
