package io.mergepool.query.aggregation;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.plan.AggregateCall;
import java.util.function.LongConsumer;

/**
 * Variance or standard deviation of a DOUBLE or BIGINT. The state is the count, the mean relative to an origin, the sum of
 * squared deviations from the mean, and the origin. That is 0, or the first BIGINT, so that large neighbors stay distinct.
 */
final class VarianceAccumulator extends LongStateAccumulator {
    private static final int STATE_WIDTH = 4;

    private final boolean isInteger;
    private final int correction;
    private final boolean isDeviation;

    VarianceAccumulator(AggregateCall.Kind kind, ColumnType argumentType, LongConsumer reserveBytes) {
        super(STATE_WIDTH, reserveBytes);
        isInteger = argumentType.equals(ColumnType.BIGINT);
        correction = kind == AggregateCall.Kind.VAR_SAMP || kind == AggregateCall.Kind.STDDEV_SAMP ? 1 : 0;
        isDeviation = kind == AggregateCall.Kind.STDDEV_POP || kind == AggregateCall.Kind.STDDEV_SAMP;
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        for (int index = 0; index < count; index++) {
            addMoments(
                    STATE_WIDTH * groups[index],
                    1,
                    isInteger ? 0 : fromBits(values[index]),
                    0,
                    isInteger ? values[index] : 0);
        }
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        if (source[offset] > 0) {
            addMoments(
                    STATE_WIDTH * group,
                    source[offset],
                    fromBits(source[offset + 1]),
                    fromBits(source[offset + 2]),
                    source[offset + 3]);
        }
    }

    private void addMoments(int offset, long addedCount, double addedMean, double addedSquares, long addedOrigin) {
        long previousCount = states[offset];
        if (previousCount == 0) {
            states[offset + 3] = addedOrigin;
        }
        double difference = subtractOrigins(addedOrigin, states[offset + 3]) + addedMean - fromBits(states[offset + 1]);
        double meanShift = difference * ((double) addedCount / (double) (previousCount + addedCount));
        states[offset] = previousCount + addedCount;
        states[offset + 1] = toBits(fromBits(states[offset + 1]) + meanShift);
        states[offset + 2] =
                toBits(fromBits(states[offset + 2]) + addedSquares + (double) previousCount * difference * meanShift);
    }

    private static double subtractOrigins(long left, long right) {
        long difference = LongMath.saturatedSubtract(left, right);
        return difference == left - right ? (double) difference : (double) left - (double) right;
    }

    @Override
    boolean isResultNull(int group) {
        return states[STATE_WIDTH * group] <= correction;
    }

    @Override
    long computeResult(int group) {
        double variance =
                fromBits(states[STATE_WIDTH * group + 2]) / (double) (states[STATE_WIDTH * group] - correction);
        return toBits(isDeviation ? Math.sqrt(variance) : variance);
    }
}
