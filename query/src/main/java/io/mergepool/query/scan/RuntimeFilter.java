package io.mergepool.query.scan;

import io.mergepool.query.evaluator.ValueTest;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;

/**
 * A test of one column that becomes known during execution. Whoever creates it discards the rows that fail it anyway,
 * so applying it is optional.
 *
 * @param testFactory creates one worker's test, given the function that reserves its memory
 * @param keepsNulls whether rows with NULL are needed although the test rejects them
 * @param prefersLastRows whether the test becomes selective sooner if the table is read from its last key
 * @param shardOwners unless empty, the test knows only the values whose shard this node owns, so it is valid only for a table with these owners that is distributed by the column
 */
public record RuntimeFilter(
        int columnIndex,
        Function<LongConsumer, ValueTest> testFactory,
        boolean keepsNulls,
        boolean prefersLastRows,
        List<Integer> shardOwners) {
    public RuntimeFilter withColumnIndex(int otherIndex) {
        return new RuntimeFilter(otherIndex, testFactory, keepsNulls, prefersLastRows, shardOwners);
    }

    /** Returns the filters for an input. {@code findInputColumn} gives the column to test there, or a negative number. */
    public static List<RuntimeFilter> mapColumns(List<RuntimeFilter> filters, IntUnaryOperator findInputColumn) {
        return filters.isEmpty()
                ? filters
                : filters.stream()
                        .map(filter -> filter.withColumnIndex(findInputColumn.applyAsInt(filter.columnIndex)))
                        .filter(filter -> filter.columnIndex >= 0)
                        .toList();
    }
}
