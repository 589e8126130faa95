package io.mergepool.query.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * The function from column values to the node that has a row.
 *
 * @param columnLists alternative arguments of the function, which have equal values in every row; none if it is unknown
 * @param shardOwners the node index of each shard, if the function is that of a table; empty for the query's own hash
 */
record Distribution(List<List<Integer>> columnLists, List<Integer> shardOwners) {
    static final Distribution UNKNOWN = new Distribution(List.of(), List.of());

    static Distribution create(List<Integer> columns, List<Integer> shardOwners) {
        return new Distribution(List.of(columns), shardOwners);
    }

    /** {@code findColumn} gives the new index of a column, or -1. */
    Distribution mapColumns(IntUnaryOperator findColumn) {
        List<List<Integer>> mappedLists = new ArrayList<>(columnLists.size());
        for (List<Integer> columns : columnLists) {
            List<Integer> mapped = List.copyOf(Lists.transform(columns, findColumn::applyAsInt));
            if (!mapped.contains(-1)) {
                mappedLists.add(mapped);
            }
        }
        return new Distribution(mappedLists, shardOwners);
    }

    /** {@code findColumn} gives another column with the same value in every row, or -1. */
    Distribution addEqualColumns(IntUnaryOperator findColumn) {
        Set<List<Integer>> union = new LinkedHashSet<>(columnLists);
        union.addAll(mapColumns(findColumn).columnLists);
        return new Distribution(List.copyOf(union), shardOwners);
    }

    boolean isKnown() {
        return !columnLists.isEmpty();
    }

    /** Returns whether rows that are equal in {@code columns} are on one node. */
    boolean isDeterminedBy(List<Integer> columns) {
        return Iterables.any(columnLists, columns::containsAll);
    }

    /** Returns whether every row is on the node to which the first arguments of {@code target} assign it. */
    boolean satisfies(Distribution target) {
        return shardOwners.equals(target.shardOwners) && columnLists.contains(target.columnLists.getFirst());
    }
}
