package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.vector.ArrayLimits;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An accumulator whose state is one byte string for each group, absent while it has no values. */
abstract class BytesStateAccumulator extends Accumulator {
    private static final int GROUP_OVERHEAD_BYTES = 32;

    /** A larger state grows by half. */
    private static final int MAX_DOUBLED_BYTES = 16 << 20;

    final LongConsumer reserveBytes;
    byte[] @Nullable [] states = new byte[0][];
    int[] lengths = new int[0];
    private final ColumnAppender output;

    BytesStateAccumulator(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        this.output = new ColumnAppender(ColumnType.VARCHAR, reserveBytes);
    }

    /** Merges the state {@code source[start, end)} into {@code group}. */
    abstract void mergeState(byte[] source, int start, int end, int group);

    /** Returns a group's array, with room for {@code length} bytes. */
    final byte[] reserveState(int group, long length) {
        byte[] state = states[group];
        if (state == null || state.length < length) {
            int previousCapacity = state == null ? 0 : state.length;
            int capacity = ArrayLimits.growCapacity(previousCapacity, length);
            if (previousCapacity > MAX_DOUBLED_BYTES) {
                capacity = Math.clamp(3L * previousCapacity / 2, (int) length, capacity);
            }
            reserveBytes.accept((long) capacity - previousCapacity);
            state = state == null ? new byte[capacity] : Arrays.copyOf(state, capacity);
            states[group] = state;
        }
        return state;
    }

    /** Returns an empty column for results. */
    final ColumnAppender startOutput() {
        output.clearRows(false);
        return output;
    }

    @Override
    public final void growGroups(int capacity) {
        reserveBytes.accept((long) GROUP_OVERHEAD_BYTES * (capacity - lengths.length));
        states = Arrays.copyOf(states, capacity);
        lengths = Arrays.copyOf(lengths, capacity);
    }

    @Override
    public final void mergeGroup(Accumulator source, int sourceGroup, int group) {
        BytesStateAccumulator other = (BytesStateAccumulator) source;
        byte[] state = other.states[sourceGroup];
        if (state != null) {
            mergeState(state, 0, other.lengths[sourceGroup], group);
        }
    }

    @Override
    final List<ColumnType> getStateTypes() {
        return List.of(ColumnType.VARCHAR);
    }

    @Override
    final List<ColumnVector> exportStates(int start, int count) {
        ColumnAppender column = startOutput();
        for (int group = start; group < start + count; group++) {
            column.appendBytes(states[group], 0, lengths[group]);
        }
        return List.of(column.getVector());
    }

    @Override
    final void addStates(Batch batch, int firstColumnIndex, int[] groups) {
        mergeStates((BytesVector) batch.getColumn(firstColumnIndex), groups, batch.getRowCount());
    }

    final void mergeStates(BytesVector column, int[] groups, int count) {
        for (int index = 0; index < count; index++) {
            if (!column.isNull(index)) {
                mergeState(column.data(), column.getStart(index), column.getEnd(index), groups[index]);
            }
        }
    }
}
