package io.mergepool.query.operator;

import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of an {@link AggregateOperator}.
 *
 * @param argumentIndex the input column, or -1 for count(*)
 * @param filterIndex the BOOLEAN input column of a FILTER clause, or -1
 */
public record AggregateFunction(Kind kind, int argumentIndex, boolean isDistinct, int filterIndex, ColumnType type) {
    private static final int DISTINCT_ENTRY_BYTES = 48;

    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        ANY_VALUE,
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP
    }

    static double computeAverage(Object sum, long count) {
        return sum instanceof Double number
                ? number / count
                : SqlValues.toDecimal(sum)
                        .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                        .doubleValue();
    }

    /** The state of one aggregate for one group. */
    static final class Accumulator {
        static final int SIZE_BYTES = 96;

        private final AggregateFunction function;
        private final @Nullable Set<@Nullable Object> distinctValues;
        private long count;
        private @Nullable Object state;
        private double mean;
        private double squaredDeviationSum;

        Accumulator(AggregateFunction function) {
            this.function = function;
            this.distinctValues = function.isDistinct() ? new HashSet<>() : null;
        }

        void addRow(@Nullable Object[] row, MemoryReservation memory) {
            Object value = function.argumentIndex() < 0 ? (Object) true : row[function.argumentIndex()];
            if (value == null || (function.filterIndex() >= 0 && !Boolean.TRUE.equals(row[function.filterIndex()]))) {
                return;
            }
            if (distinctValues != null) {
                if (!distinctValues.add(SqlValues.toHashKey(value))) {
                    return;
                }
                memory.reserveBytes(DISTINCT_ENTRY_BYTES + SqlValues.estimateValueBytes(value));
            }
            count++;
            switch (function.kind()) {
                case COUNT -> {}
                case SUM, AVG -> state = state == null ? value : addNumbers(state, value);
                case MIN, MAX, ANY_VALUE -> {
                    Comparison comparison = function.kind() == Kind.MAX ? Comparison.GREATER : Comparison.LESS;
                    if (state == null || comparison.isSatisfiedBy(value, state)) {
                        if (value instanceof String) {
                            memory.reserveBytes(
                                    SqlValues.estimateValueBytes(value) - SqlValues.estimateValueBytes(state));
                        }
                        state = value;
                    }
                }
                case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> {
                    // Welford's algorithm.
                    double number = ((Number) value).doubleValue();
                    double deviation = number - mean;
                    mean += deviation / (double) count;
                    squaredDeviationSum += deviation * (number - mean);
                }
            }
        }

        private static Object addNumbers(Object left, Object right) {
            if (left instanceof Double first) {
                return first + ((Number) right).doubleValue();
            }
            if (left instanceof Long first && right instanceof Long second) {
                long sum = first + second;
                if (((first ^ sum) & (second ^ sum)) >= 0) {
                    return sum;
                }
            }
            return SqlValues.toDecimal(left).add(SqlValues.toDecimal(right));
        }

        @Nullable
        Object getResult() {
            return switch (function.kind()) {
                case COUNT -> count;
                case SUM -> state == null ? null : Casts.castValue(state, function.type());
                case AVG -> state == null ? null : computeAverage(state, count);
                case MIN, MAX, ANY_VALUE -> state;
                case VAR_POP -> count < 1 ? null : squaredDeviationSum / (double) count;
                case VAR_SAMP -> count < 2 ? null : squaredDeviationSum / (double) (count - 1);
                case STDDEV_POP -> count < 1 ? null : Math.sqrt(squaredDeviationSum / (double) count);
                case STDDEV_SAMP -> count < 2 ? null : Math.sqrt(squaredDeviationSum / (double) (count - 1));
            };
        }
    }
}
