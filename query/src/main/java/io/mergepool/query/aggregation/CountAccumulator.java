package io.mergepool.query.aggregation;

import io.mergepool.format.vector.ColumnVector;
import java.util.function.LongConsumer;

/** COUNT. It reads no values. */
final class CountAccumulator extends LongStateAccumulator {
    CountAccumulator(LongConsumer reserveBytes) {
        super(1, reserveBytes);
    }

    @Override
    void addRows(ColumnVector values, int[] groups, int count) {
        addToGroups(groups, count, 1);
    }

    @Override
    void addUngroupedRows(ColumnVector values, int[] groups, int count) {
        states[0] += count;
    }

    @Override
    boolean removeRows(ColumnVector values, int[] groups, int count) {
        addToGroups(groups, count, -1);
        return true;
    }

    private void addToGroups(int[] groups, int count, long increment) {
        long[] counts = states;
        for (int index = 0; index < count; index++) {
            counts[groups[index]] += increment;
        }
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        states[group] += source[offset];
    }

    @Override
    boolean isResultNull(int group) {
        return false;
    }

    @Override
    long computeResult(int group) {
        return states[group];
    }
}
