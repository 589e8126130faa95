package io.mergepool.query.aggregation;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.storage.column.ValueOrder;
import java.util.function.LongConsumer;

/**
 * MIN or MAX of values that are held in a long. The state is the extreme and the number of values that equal it, so a
 * row can be removed unless it is the last of those.
 */
final class LongExtremeAccumulator extends LongStateAccumulator {
    private final boolean isDouble;

    /** Inverting the bits reverses the order, so that MIN and MAX share one loop. */
    private final long orderMask;

    LongExtremeAccumulator(AggregateCall call, LongConsumer reserveBytes) {
        super(2, reserveBytes);
        isDouble = call.type().kind() == TypeKind.DOUBLE;
        orderMask = call.kind() == AggregateCall.Kind.MAX ? -1 : 0;
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        long[] extremes = states;
        long mask = orderMask;
        boolean comparesAll = isDouble;
        for (int index = 0; index < count; index++) {
            int offset = 2 * groups[index];
            if (extremes[offset + 1] == 0 || (values[index] ^ mask) <= (extremes[offset] ^ mask) || comparesAll) {
                addValue(offset, values[index], 1);
            }
        }
    }

    private void addValue(int offset, long value, long tieCount) {
        long key = ValueOrder.toSortKey(value, isDouble) ^ orderMask;
        long extremeKey = ValueOrder.toSortKey(states[offset], isDouble) ^ orderMask;
        if (key < extremeKey || states[offset + 1] == 0) {
            states[offset] = value;
            states[offset + 1] = tieCount;
        } else if (key == extremeKey) {
            states[offset + 1] += tieCount;
        }
    }

    @Override
    boolean removeRows(ColumnVector column, int[] groups, int count) {
        long[] values = ((LongVector) column).values();
        for (int index = 0; index < count; index++) {
            int offset = 2 * groups[index];
            if (ValueOrder.toSortKey(values[index], isDouble) == ValueOrder.toSortKey(states[offset], isDouble)
                    && --states[offset + 1] <= 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        if (source[offset + 1] > 0) {
            addValue(2 * group, source[offset], source[offset + 1]);
        }
    }

    @Override
    boolean isResultNull(int group) {
        return states[2 * group + 1] == 0;
    }

    @Override
    long computeResult(int group) {
        return states[2 * group];
    }
}
