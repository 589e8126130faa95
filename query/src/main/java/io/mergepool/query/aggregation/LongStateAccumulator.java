package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.vector.ArrayLimits;
import io.mergepool.query.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;

/** An accumulator whose state is a few adjacent longs for each group, all 0 while it has no values. */
abstract class LongStateAccumulator extends Accumulator {
    final LongConsumer reserveBytes;
    long[] states = new long[0];
    private final int width;

    LongStateAccumulator(int width, LongConsumer reserveBytes) {
        this.width = width;
        this.reserveBytes = reserveBytes;
    }

    /** Merges the state that starts at {@code source[offset]} into {@code group}. */
    abstract void mergeState(long[] source, int offset, int group);

    abstract boolean isResultNull(int group);

    abstract long computeResult(int group);

    @Override
    public void growGroups(int capacity) {
        int length = ArrayLimits.checkLength((long) width * capacity);
        reserveBytes.accept((long) Long.BYTES * (length - states.length));
        states = Arrays.copyOf(states, length);
    }

    @Override
    public void mergeGroup(Accumulator source, int sourceGroup, int group) {
        mergeState(((LongStateAccumulator) source).states, width * sourceGroup, group);
    }

    @Override
    List<ColumnType> getStateTypes() {
        return Collections.nCopies(width, ColumnType.BIGINT);
    }

    @Override
    List<ColumnVector> exportStates(int start, int count) {
        return splitColumns(states, width, start, count);
    }

    static List<ColumnVector> splitColumns(long[] interleaved, int width, int start, int count) {
        List<ColumnVector> columns = new ArrayList<>();
        for (int position = 0; position < width; position++) {
            long[] values = new long[count];
            for (int index = 0; index < count; index++) {
                values[index] = interleaved[(start + index) * width + position];
            }
            columns.add(new LongVector(values, null));
        }
        return columns;
    }

    @Override
    void addStates(Batch batch, int firstColumnIndex, int[] groups) {
        long[][] columns = new long[width][];
        Arrays.setAll(columns, position -> ((LongVector) batch.getColumn(firstColumnIndex + position)).values());
        long[] state = new long[width];
        for (int index = 0; index < batch.getRowCount(); index++) {
            for (int position = 0; position < state.length; position++) {
                state[position] = columns[position][index];
            }
            mergeState(state, 0, groups[index]);
        }
    }

    @Override
    public ColumnVector computeResults(int start, int count) {
        long[] results = new long[count];
        boolean[] nulls = null;
        for (int index = 0; index < count; index++) {
            if (isResultNull(start + index)) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[index] = true;
            } else {
                results[index] = computeResult(start + index);
            }
        }
        return new LongVector(results, nulls);
    }

    static double fromBits(long bits) {
        return Double.longBitsToDouble(bits);
    }

    static long toBits(double value) {
        return Double.doubleToRawLongBits(value);
    }
}
