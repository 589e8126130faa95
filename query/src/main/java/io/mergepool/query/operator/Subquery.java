package io.mergepool.query.operator;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A subquery in an expression. Its result is computed once for each distinct value of its outer references. */
public final class Subquery {
    private static final int MAX_CACHED_RESULT_COUNT = 65_536;
    private static final int RESULT_BYTES = 256;
    private static final int HASHED_ROW_BYTES = 112;

    private final Operator plan;
    private final List<Expression> outerReferences;
    private final long rowLimit;

    /** Creates a subquery of which at most {@code rowLimit} rows can affect the expression's value. */
    public Subquery(Operator plan, List<Expression> outerReferences, long rowLimit) {
        this.plan = plan;
        this.outerReferences = outerReferences;
        this.rowLimit = rowLimit;
    }

    public Expression createExists() {
        return (row, context) -> !getRows(context).isEmpty();
    }

    public Expression createScalar() {
        return (row, context) -> {
            List<@Nullable Object[]> rows = getRows(context);
            if (rows.size() > 1) {
                throw createInvalidArgument("A subquery used as a value returned more than one row");
            }
            return rows.isEmpty() ? null : rows.getFirst()[0];
        };
    }

    /** Returns "operands comparison ANY (subquery)", of which IN is the case EQUAL. */
    public Expression createAny(List<Expression> operands, Comparison comparison) {
        return (row, context) -> {
            @Nullable Object[] values = Expression.evaluateAll(operands, row, context);
            SubqueryResult result = getResult(context);
            List<@Nullable Object> key = SqlValues.toRowKey(values);
            List<@Nullable Object[]> candidates = result.rows;
            if (comparison == Comparison.EQUAL && !key.contains(null)) {
                if (result.containsRow(key)) {
                    return true;
                }
                candidates = result.rowsWithNull;
            } else if (values.length == 1 && values[0] == null) {
                return candidates.isEmpty() ? Boolean.FALSE : null;
            }
            Boolean answer = false;
            for (@Nullable Object[] candidate : candidates) {
                context.countStep();
                Boolean isMatch = compareRows(values, comparison, candidate);
                if (isMatch == null) {
                    answer = null;
                } else if (isMatch) {
                    return true;
                }
            }
            return answer;
        };
    }

    private static @Nullable Boolean compareRows(
            @Nullable Object[] left, Comparison comparison, @Nullable Object[] right) {
        Boolean isMatch = true;
        for (int index = 0; index < left.length; index++) {
            Object first = left[index];
            Object second = right[index];
            if (first == null || second == null) {
                isMatch = null;
            } else if (!comparison.isSatisfiedBy(first, second)) {
                return false;
            }
        }
        return isMatch;
    }

    public List<@Nullable Object[]> getRows(QueryContext context) {
        return getResult(context).rows;
    }

    /** Supplies the result of an uncorrelated subquery that another node has computed. */
    public void setRows(QueryContext context, List<@Nullable Object[]> rows) {
        SubqueryResult result = new SubqueryResult(context.createReservation());
        rows.forEach(result::addRow);
        context.getCachedValue(this, ResultCache.class, ResultCache::new)
                .results
                .put(List.of(), result);
    }

    private SubqueryResult getResult(QueryContext context) {
        ResultCache cache = context.getCachedValue(this, ResultCache.class, ResultCache::new);
        // Not toRowKey: equal numbers with different scales or signs of zero can give different results.
        @Nullable Object[] outerValues = Expression.evaluateAll(outerReferences, Expression.EMPTY_ROW, context);
        SubqueryResult result = cache.results.get(Arrays.asList(outerValues));
        if (result != null) {
            return result;
        }
        if (cache.results.size() == MAX_CACHED_RESULT_COUNT
                || cache.sizeBytes > context.getSession().limits().queryMemoryBytes() / 8) {
            cache.results.values().forEach(evicted -> evicted.memory.close());
            cache.results.clear();
            cache.sizeBytes = 0;
        }
        result = new SubqueryResult(context.createReservation());
        result.memory.reserveBytes(RESULT_BYTES + SqlValues.estimateSizeBytes(outerValues));
        try (RowCursor cursor = plan.openRows(context, rowLimit)) {
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                result.addRow(row);
                if (result.rows.size() == rowLimit) {
                    break;
                }
            }
        }
        cache.results.put(Arrays.asList(outerValues), result);
        cache.sizeBytes += result.memory.getUsedBytes();
        return result;
    }

    private static final class ResultCache {
        final Map<List<@Nullable Object>, SubqueryResult> results = new HashMap<>();
        long sizeBytes;
    }

    private static final class SubqueryResult {
        final MemoryReservation memory;
        final List<@Nullable Object[]> rows = new ArrayList<>();
        final List<@Nullable Object[]> rowsWithNull = new ArrayList<>();
        private @Nullable Set<List<@Nullable Object>> rowKeys;

        SubqueryResult(MemoryReservation memory) {
            this.memory = memory;
        }

        void addRow(@Nullable Object[] row) {
            memory.reserveBytes(SqlValues.estimateSizeBytes(row));
            rows.add(row);
            if (Arrays.asList(row).contains(null)) {
                rowsWithNull.add(row);
            }
        }

        boolean containsRow(List<@Nullable Object> key) {
            if (rowKeys == null) {
                memory.reserveBytes((long) HASHED_ROW_BYTES * rows.size());
                rowKeys = rows.stream().map(SqlValues::toRowKey).collect(Collectors.toSet());
            }
            return rowKeys.contains(key);
        }
    }
}
