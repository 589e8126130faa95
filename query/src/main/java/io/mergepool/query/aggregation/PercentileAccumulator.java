package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.vector.OrderStatistics;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.column.ValueOrder;
import io.mergepool.storage.scan.ScanBuffers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** An exact percentile. The state lists every value: 8 bytes for a long, and a length before a byte string. */
final class PercentileAccumulator extends BytesStateAccumulator {
    private final AggregateCall call;
    private final ColumnType argumentType;
    private final boolean isDouble;
    private final ScanBuffers scratch;
    private long[] keys = new long[0];

    PercentileAccumulator(AggregateCall call, ColumnType argumentType, LongConsumer reserveBytes) {
        super(reserveBytes);
        this.call = call;
        this.argumentType = argumentType;
        this.isDouble = argumentType.kind() == TypeKind.DOUBLE;
        this.scratch = new ScanBuffers(reserveBytes);
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        if (WideDecimals.toPhysicalForm(column, argumentType, count) instanceof BytesVector strings) {
            byte[] length = new byte[Integer.BYTES];
            for (int index = 0; index < count; index++) {
                Bytes.setInt(length, 0, strings.getEnd(index) - strings.getStart(index));
                mergeState(length, 0, length.length, groups[index]);
                mergeState(strings.data(), strings.getStart(index), strings.getEnd(index), groups[index]);
            }
            return;
        }
        long[] values = ((LongVector) column).values();
        for (int index = 0; index < count; index++) {
            int group = groups[index];
            Bytes.setLong(
                    reserveState(group, (long) lengths[group] + Long.BYTES),
                    lengths[group],
                    ValueOrder.toSortKey(values[index], isDouble));
            lengths[group] += Long.BYTES;
        }
    }

    @Override
    void mergeState(byte[] source, int start, int end, int group) {
        System.arraycopy(
                source, start, reserveState(group, (long) lengths[group] + end - start), lengths[group], end - start);
        lengths[group] += end - start;
    }

    @Override
    public ColumnVector computeResults(int start, int count) {
        RowBatchBuilder results = new RowBatchBuilder(List.of(call.type()), count);
        for (int group = start; group < start + count; group++) {
            byte[] state = states[group];
            results.appendValues(
                    Collections.singletonList(state != null ? computePercentile(state, lengths[group]) : null), false);
        }
        return results.build().columns().getFirst();
    }

    private Object computePercentile(byte[] state, int length) {
        if (argumentType.isBytes()) {
            List<Long> slices = new ArrayList<>();
            for (int position = 0; position < length; position = ColumnBuffer.getSliceEnd(slices.getLast())) {
                slices.add(ColumnBuffer.createSlice(position + Integer.BYTES, Bytes.getInt(state, position)));
                // Reserves about the size of the list.
                scratch.getValues(3 * slices.size());
            }
            slices.sort((left, right) -> ColumnBuffer.compareSlices(argumentType, state, left, right));
            return selectValue(
                    slices.size(),
                    rank -> Values.fromBytes(
                            argumentType,
                            state,
                            ColumnBuffer.getSliceStart(slices.get(rank)),
                            ColumnBuffer.getSliceEnd(slices.get(rank))));
        }
        int valueCount = length / Long.BYTES;
        if (keys.length < valueCount) {
            reserveBytes.accept((long) Long.BYTES * (valueCount - keys.length));
            keys = new long[valueCount];
        }
        for (int index = 0; index < valueCount; index++) {
            keys[index] = Bytes.getLong(state, index * Long.BYTES);
        }
        return selectValue(valueCount, rank -> {
            long key = OrderStatistics.selectValue(keys, valueCount, rank);
            return Values.fromLong(argumentType, ValueOrder.fromSortKey(key, isDouble));
        });
    }

    /** @param getValue returns the value at an index of the ascending order */
    private Object selectValue(int valueCount, IntFunction<Object> getValue) {
        BigDecimal fraction = BigDecimal.valueOf(call.fraction());
        if (call.kind() != AggregateCall.Kind.PERCENTILE_CONT) {
            int rank = Math.max(
                    0,
                    fraction.multiply(BigDecimal.valueOf(valueCount))
                                    .setScale(0, RoundingMode.CEILING)
                                    .intValue()
                            - 1);
            return getValue.apply(call.kind() == AggregateCall.Kind.PERCENTILE_DISC ? rank : valueCount - 1 - rank);
        }
        double position = call.fraction() * (valueCount - 1);
        int rank = (int) position;
        double lower = ((Number) getValue.apply(rank)).doubleValue();
        double upper = position > rank ? ((Number) getValue.apply(rank + 1)).doubleValue() : lower;
        return lower == upper ? lower : lower + (upper - lower) * (position - rank);
    }
}
