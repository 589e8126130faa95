package io.mergepool.query.execution;

import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.pipeline.Pipeline;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * This node's part of the rows of a plan node. The other components are equal on all nodes.
 *
 * @param isOnCoordinator whether the other nodes have no rows
 * @param maxRowCount an upper bound on the rows of each node
 */
record Relation(Pipeline rows, boolean isOnCoordinator, Distribution distribution, long maxRowCount) {
    static Relation createOnCoordinator(Pipeline rows) {
        return new Relation(rows, true, Distribution.UNKNOWN, Long.MAX_VALUE);
    }

    Relation withRows(Pipeline otherRows) {
        return new Relation(otherRows, isOnCoordinator, distribution, maxRowCount);
    }

    Relation withMaxRowCount(long rowCount) {
        return new Relation(rows, isOnCoordinator, distribution, rowCount);
    }

    /** Returns rows on the same nodes. {@code findColumn} gives the new index of a column, or -1. */
    Relation mapColumns(Pipeline otherRows, IntUnaryOperator findColumn) {
        return new Relation(
                otherRows,
                isOnCoordinator,
                isOnCoordinator ? Distribution.UNKNOWN : distribution.mapColumns(findColumn),
                maxRowCount);
    }

    /** Returns whether rows that are equal in {@code columns} are on one node. */
    boolean isColocatedBy(List<Integer> columns) {
        return isOnCoordinator || distribution.isDeterminedBy(columns);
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
                : distributeRows(Distribution.create(columns, List.of()), exchanges);
    }

    /** Moves rows, if needed, to the nodes to which {@code target} assigns them. */
    Relation distributeRows(Distribution target, Exchanges exchanges) {
        if (distribution.satisfies(target)) {
            return this;
        }
        List<Integer> columns = target.columnLists().getFirst();
        return new Relation(
                exchanges.partitionRows(rows, columns, target.shardOwners()),
                false,
                Distribution.create(columns, target.shardOwners()),
                Long.MAX_VALUE);
    }
}
