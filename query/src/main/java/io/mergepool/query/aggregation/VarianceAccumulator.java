package io.mergepool.query.aggregation;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.plan.AggregateCall;
import java.util.function.LongConsumer;

/** Variance or standard deviation. The state is the count, the mean and the sum of squared deviations from it. */
final class VarianceAccumulator extends LongStateAccumulator {
    private final int correction;
    private final boolean isDeviation;

    VarianceAccumulator(AggregateCall.Kind kind, LongConsumer reserveBytes) {
        super(3, reserveBytes);
        correction = kind == AggregateCall.Kind.VAR_SAMP || kind == AggregateCall.Kind.STDDEV_SAMP ? 1 : 0;
        isDeviation = kind == AggregateCall.Kind.STDDEV_POP || kind == AggregateCall.Kind.STDDEV_SAMP;
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        for (int index = 0; index < count; index++) {
            addMoments(3 * groups[index], 1, fromBits(values[index]), 0);
        }
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        if (source[offset] > 0) {
            addMoments(3 * group, source[offset], fromBits(source[offset + 1]), fromBits(source[offset + 2]));
        }
    }

    private void addMoments(int offset, long addedCount, double addedMean, double addedSquares) {
        long previousCount = states[offset];
        double difference = addedMean - fromBits(states[offset + 1]);
        double meanShift = difference * ((double) addedCount / (double) (previousCount + addedCount));
        states[offset] = previousCount + addedCount;
        states[offset + 1] = toBits(fromBits(states[offset + 1]) + meanShift);
        states[offset + 2] =
                toBits(fromBits(states[offset + 2]) + addedSquares + (double) previousCount * difference * meanShift);
    }

    @Override
    boolean isResultNull(int group) {
        return states[3 * group] <= correction;
    }

    @Override
    long computeResult(int group) {
        double variance = fromBits(states[3 * group + 2]) / (double) (states[3 * group] - correction);
        return toBits(isDeviation ? Math.sqrt(variance) : variance);
    }
}
