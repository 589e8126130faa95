package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.Values;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.vector.WideDecimals;
import java.util.function.LongConsumer;

/** MIN or MAX of text or wide decimals. The state is the extreme. */
final class BytesExtremeAccumulator extends BytesStateAccumulator {
    private final ColumnType type;
    private final int replacingSign;

    BytesExtremeAccumulator(AggregateCall call, LongConsumer reserveBytes) {
        super(reserveBytes);
        type = call.type();
        replacingSign = call.kind() == AggregateCall.Kind.MAX ? 1 : -1;
    }

    @Override
    void addRows(ColumnVector values, int[] groups, int count) {
        mergeStates((BytesVector) WideDecimals.toPhysicalForm(values, type, count), groups, count);
    }

    @Override
    void mergeState(byte[] source, int start, int end, int group) {
        byte[] extreme = states[group];
        if (extreme == null
                || Integer.signum(Values.compareBytes(type, source, start, end, extreme, 0, lengths[group]))
                        == replacingSign) {
            lengths[group] = end - start;
            System.arraycopy(source, start, reserveState(group, lengths[group]), 0, lengths[group]);
        }
    }

    @Override
    public ColumnVector computeResults(int start, int count) {
        return exportStates(start, count).getFirst();
    }
}
