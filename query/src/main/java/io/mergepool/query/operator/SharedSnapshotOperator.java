package io.mergepool.query.operator;

import io.mergepool.format.batch.BatchIterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The root of a plan that may scan the tables in {@code tableIds} more than once. Their scans share snapshots. */
public record SharedSnapshotOperator(Operator input, Set<Long> tableIds) implements Operator {
    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        context.setRescannedTableIds(tableIds);
        return input.openRows(context, rowLimit);
    }

    @Override
    public @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        context.setRescannedTableIds(tableIds);
        return input.tryOpenBatches(context, rowLimit);
    }
}
