package io.mergepool.query.aggregation;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.function.LongConsumer;

/** SUM or AVG of DOUBLE. The state is the sum and the number of values. */
final class DoubleSumAccumulator extends LongStateAccumulator {
    private final boolean isAverage;

    DoubleSumAccumulator(boolean isAverage, LongConsumer reserveBytes) {
        super(2, reserveBytes);
        this.isAverage = isAverage;
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        long[] sums = states;
        for (int index = 0; index < count; index++) {
            int offset = 2 * groups[index];
            sums[offset + 1]++;
            sums[offset] = toBits(fromBits(sums[offset]) + fromBits(values[index]));
        }
    }

    @Override
    void addUngroupedRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        double sum = fromBits(states[0]);
        for (int index = 0; index < count; index++) {
            sum += fromBits(values[index]);
        }
        states[0] = toBits(sum);
        states[1] += count;
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        states[2 * group] = toBits(fromBits(states[2 * group]) + fromBits(source[offset]));
        states[2 * group + 1] += source[offset + 1];
    }

    @Override
    boolean isResultNull(int group) {
        return states[2 * group + 1] == 0;
    }

    @Override
    long computeResult(int group) {
        return isAverage ? toBits(fromBits(states[2 * group]) / (double) states[2 * group + 1]) : states[2 * group];
    }
}
