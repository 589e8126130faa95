package io.mergepool.query.execution;

import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * This node's part of the rows of a plan node. The other components are equal on all nodes.
 *
 * @param isOnCoordinator whether the other nodes have no rows
 * @param partitionColumns unless empty, rows that are equal in these columns are on one node
 * @param maxRowCount an upper bound on the rows of each node
 */
record Relation(Pipeline rows, boolean isOnCoordinator, List<Integer> partitionColumns, long maxRowCount) {
    static Relation createOnCoordinator(Pipeline rows) {
        return new Relation(rows, true, List.of(), Long.MAX_VALUE);
    }

    Relation withRows(Pipeline otherRows) {
        return new Relation(otherRows, isOnCoordinator, partitionColumns, maxRowCount);
    }

    Relation withMaxRowCount(long rowCount) {
        return new Relation(rows, isOnCoordinator, partitionColumns, rowCount);
    }

    /** Returns rows on the same nodes. {@code findColumn} gives the new index of a column, or -1. */
    Relation mapColumns(Pipeline otherRows, IntUnaryOperator findColumn) {
        List<Integer> columns = new ArrayList<>();
        partitionColumns.forEach(column -> columns.add(findColumn.applyAsInt(column)));
        return new Relation(otherRows, isOnCoordinator, columns.contains(-1) ? List.of() : columns, maxRowCount);
    }

    /** Returns whether rows that are equal in {@code columns} are on one node. */
    boolean isColocatedBy(List<Integer> columns) {
        return isOnCoordinator || (!partitionColumns.isEmpty() && columns.containsAll(partitionColumns));
    }

    Relation gatherRows(Exchanges exchanges) {
        return isOnCoordinator ? this : createOnCoordinator(exchanges.gatherRows(rows, maxRowCount));
    }

    /** Moves rows, if needed, so that those which are equal in {@code columns} are on one node. */
    Relation colocateRows(List<Integer> columns, Exchanges exchanges) {
        if (isColocatedBy(columns)) {
            return this;
        }
        return columns.isEmpty()
                ? gatherRows(exchanges)
                : new Relation(exchanges.partitionRows(rows, columns), false, columns, Long.MAX_VALUE);
    }
}
