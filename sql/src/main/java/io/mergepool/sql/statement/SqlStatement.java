package io.mergepool.sql.statement;

import io.mergepool.format.Column;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.operator.Batches;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.QueryContext;
import java.util.List;

/** A planned statement. Immutable, so that any number of calls can run it at once. */
public sealed interface SqlStatement {
    /** A statement that returns rows. */
    record Query(List<Column> columns, Operator plan) implements SqlStatement {
        public BatchIterator openResult(QueryContext context) {
            BatchIterator batches = plan.tryOpenBatches(context, Operator.NO_LIMIT);
            return batches != null
                    ? batches
                    : Batches.fromRows(
                            plan.openRows(context, Operator.NO_LIMIT),
                            columns.stream().map(Column::type).toList());
        }
    }

    /** A statement that returns a row count. */
    non-sealed interface Update extends SqlStatement {}
}
