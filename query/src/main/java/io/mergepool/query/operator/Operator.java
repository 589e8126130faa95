package io.mergepool.query.operator;

import io.mergepool.format.batch.BatchIterator;
import org.jspecify.annotations.Nullable;

/**
 * A node of an executable plan. Immutable. A column that no consumer reads keeps its index and holds NULL. The
 * rowLimit of the open methods is the most rows that the consumer will read, or {@link #NO_LIMIT}.
 */
@FunctionalInterface
public interface Operator {
    long NO_LIMIT = Long.MAX_VALUE;

    RowCursor openRows(QueryContext context, long rowLimit);

    /**
     * Returns at most {@code rowLimit} rows in columnar form if, with the bound parameters, the shards can compute them
     * alone. Otherwise returns null, and the caller uses {@link #openRows}.
     */
    default @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        return null;
    }

    /** Returns the scan whose rows this operator passes on one for one, or null if there is none. */
    default @Nullable ScanOperator findScan() {
        return null;
    }

    /** Returns the table column of {@link #findScan} that an output column copies, or -1 if it is computed. */
    default int findTableColumn(int columnIndex) {
        return -1;
    }

    /** Returns this operator with its scan in key order. Requires that {@link #findScan} returns a scan. */
    default Operator withKeyOrder() {
        throw new IllegalStateException("The operator has no scan");
    }

    static Operator createFilter(Operator input, Expression condition) {
        return (context, rowLimit) ->
                input.openRows(context, NO_LIMIT).filterRows(row -> condition.isTrue(row, context));
    }
}
