package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.ValueOrder;

/**
 * Matches the values whose {@link ValueOrder sort key} is in [low, high] or, if {@code isNegated}, outside it. The range
 * is not empty.
 */
public record RangeTest(long low, long high, boolean isNegated, boolean isDouble) implements ValueTest {
    static final RangeTest NO_VALUE = new RangeTest(Long.MIN_VALUE, Long.MAX_VALUE, true, false);

    static RangeTest fromComparison(ScalarFunction comparison, long key, boolean isDouble) {
        return switch (comparison) {
            case EQUAL, NOT_EQUAL -> new RangeTest(key, key, comparison == ScalarFunction.NOT_EQUAL, isDouble);
            case LESS -> key == Long.MIN_VALUE ? NO_VALUE : new RangeTest(Long.MIN_VALUE, key - 1, false, isDouble);
            case LESS_OR_EQUAL -> new RangeTest(Long.MIN_VALUE, key, false, isDouble);
            case GREATER -> key == Long.MAX_VALUE ? NO_VALUE : new RangeTest(key + 1, Long.MAX_VALUE, false, isDouble);
            default -> new RangeTest(key, Long.MAX_VALUE, false, isDouble);
        };
    }

    /** Returns the test for both this range and {@code other}, neither of which may be negated. */
    public RangeTest intersectWith(RangeTest other) {
        return low > other.high || other.low > high
                ? NO_VALUE
                : new RangeTest(Math.max(low, other.low), Math.min(high, other.high), false, isDouble);
    }

    @Override
    public int selectRows(ColumnVector column, int[] rows, int count, int[] target) {
        long[] values = ((LongVector) column).values();
        long width = high - low;
        int inversion = isNegated ? 0 : 1;
        int keptCount = 0;
        if (column.nulls() == null && !isDouble) {
            for (int index = 0; index < count; index++) {
                target[keptCount] = rows[index];
                keptCount += Selections.isBelow(width, values[index] - low) ^ inversion;
            }
            return keptCount;
        }
        boolean[] nulls = column.nulls();
        for (int index = 0; index < count; index++) {
            target[keptCount] = rows[index];
            keptCount += (Selections.isBelow(width, ValueOrder.toSortKey(values[index], isDouble) - low) ^ inversion)
                    & (nulls != null && nulls[index] ? 0 : 1);
        }
        return keptCount;
    }

    @Override
    public boolean tryFilterBits(PackedColumn column, long[] rowBits) {
        // From 0.0 to infinity, the bits of a DOUBLE are its sort key.
        if (isDouble && (column.min < 0 || column.max > Double.doubleToRawLongBits(Double.POSITIVE_INFINITY))) {
            return false;
        }
        column.filterRange(low, high, isNegated, rowBits);
        column.filterNulls(false, rowBits);
        return true;
    }

    @Override
    public ValueTest.Coverage evaluateBounds(ScalarValue min, ScalarValue max) {
        long minKey = ValueOrder.toSortKey(min.getLongValue(), isDouble);
        long maxKey = ValueOrder.toSortKey(max.getLongValue(), isDouble);
        boolean isInside = low <= minKey && maxKey <= high;
        if (!isInside && minKey <= high && maxKey >= low) {
            return Coverage.SOME;
        }
        return isInside == isNegated ? Coverage.NONE : Coverage.ALL;
    }
}
