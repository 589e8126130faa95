package io.mergepool.query.aggregation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.Selections;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * SUM or AVG of integers or decimals. The state is a wrapping signed sum and the number of values. A 128-bit carry,
 * allocated on first use, counts the multiples of 2^64, so only the final result can overflow.
 */
final class ExactSumAccumulator extends LongStateAccumulator {
    private static final BigInteger EXCLUSIVE_DECIMAL_LIMIT = BigInteger.TEN.pow(ColumnType.MAX_PRECISION);
    private static final LongVector ZEROS = new LongVector(new long[Batch.MAX_ROW_COUNT], null);

    private final boolean isAverage;
    private final ColumnType resultType;
    private final double scaleFactor;

    /** By group: the low and the high word. */
    private long @Nullable [] carries;

    ExactSumAccumulator(AggregateCall call, ColumnType argumentType, LongConsumer reserveBytes) {
        super(2, reserveBytes);
        isAverage = call.kind() == AggregateCall.Kind.AVG;
        resultType = call.type();
        scaleFactor = Math.pow(10, argumentType.scale());
    }

    @Override
    public void growGroups(int capacity) {
        super.growGroups(capacity);
        if (carries != null) {
            reserveBytes.accept((long) Long.BYTES * (states.length - carries.length));
            carries = Arrays.copyOf(carries, states.length);
        }
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        if (column instanceof BytesVector decimals) {
            addWideValues(decimals, groups, count);
            return;
        }
        long[] values = ((LongVector) column).values();
        for (int index = addUntilOverflow(states, values, groups, 0, count);
                index < count;
                index = addUntilOverflow(states, values, groups, index + 1, count)) {
            addSum(2 * groups[index], values[index], 1);
        }
    }

    /** Returns the first row that it did not add. */
    private static int addUntilOverflow(long[] sums, long[] values, int[] groups, int start, int count) {
        for (int index = start; index < count; index++) {
            int offset = 2 * groups[index];
            long previousSum = sums[offset];
            long sum = previousSum + values[index];
            if (((previousSum ^ sum) & (values[index] ^ sum)) < 0) {
                return index;
            }
            sums[offset + 1]++;
            sums[offset] = sum;
        }
        return count;
    }

    private void addWideValues(BytesVector decimals, int[] groups, int count) {
        for (int index = 0; index < count; index++) {
            int start = decimals.getStart(index);
            long highWord = Bytes.getBigEndianLong(decimals.data(), start);
            long lowWord = Bytes.getBigEndianLong(decimals.data(), start + Long.BYTES);
            addSum(2 * groups[index], lowWord, 1);
            if (highWord != lowWord >> 63) {
                addCarry(2 * groups[index], highWord, highWord >> 63);
                addCarry(2 * groups[index], lowWord >>> 63, 0);
            }
        }
    }

    @Override
    void addUngroupedRows(ColumnVector column, int[] groups, int count) {
        if (column instanceof LongVector longs) {
            long[] values = longs.values();
            long sum = 0;
            long magnitudeBits = 0;
            for (int index = 0; index < count; index++) {
                sum += values[index];
                magnitudeBits |= values[index] ^ (values[index] >> 63);
            }
            if (magnitudeBits < Long.MAX_VALUE / Batch.MAX_ROW_COUNT) {
                addSum(0, sum, count);
                return;
            }
        }
        addRows(column, groups, count);
    }

    private void addSum(int offset, long value, long valueCount) {
        long previousSum = states[offset];
        long sum = previousSum + value;
        if (((previousSum ^ sum) & (value ^ sum)) < 0) {
            addCarry(offset, (value >> 63) | 1, value >> 63);
        }
        states[offset] = sum;
        states[offset + 1] += valueCount;
    }

    private void addCarry(int offset, long lowWord, long highWord) {
        if ((lowWord | highWord) == 0) {
            return;
        }
        if (carries == null) {
            reserveBytes.accept((long) Long.BYTES * states.length);
            carries = new long[states.length];
        }
        carries[offset] += lowWord;
        carries[offset + 1] += highWord + Selections.isBelow(carries[offset], lowWord);
    }

    @Override
    boolean removeRows(ColumnVector column, int[] groups, int count) {
        if (!(column instanceof LongVector longs)) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            // In two steps, because Long.MIN_VALUE has no negation.
            addSum(2 * groups[index], ~longs.values()[index], -1);
            addSum(2 * groups[index], 1, 0);
        }
        return true;
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        addSum(2 * group, source[offset], source[offset + 1]);
    }

    @Override
    public void mergeGroup(Accumulator source, int sourceGroup, int group) {
        ExactSumAccumulator sums = (ExactSumAccumulator) source;
        mergeState(sums.states, 2 * sourceGroup, group);
        if (sums.carries != null) {
            addCarry(2 * group, sums.carries[2 * sourceGroup], sums.carries[2 * sourceGroup + 1]);
        }
    }

    @Override
    List<ColumnType> getStateTypes() {
        return Collections.nCopies(4, ColumnType.BIGINT);
    }

    @Override
    List<ColumnVector> exportStates(int start, int count) {
        List<ColumnVector> columns = splitColumns(states, 2, start, count);
        columns.addAll(carries == null ? List.of(ZEROS, ZEROS) : splitColumns(carries, 2, start, count));
        return columns;
    }

    @Override
    void addStates(Batch batch, int firstColumnIndex, int[] groups) {
        long[] sums = ((LongVector) batch.getColumn(firstColumnIndex)).values();
        long[] counts = ((LongVector) batch.getColumn(firstColumnIndex + 1)).values();
        long[] lowWords = ((LongVector) batch.getColumn(firstColumnIndex + 2)).values();
        long[] highWords = ((LongVector) batch.getColumn(firstColumnIndex + 3)).values();
        for (int index = 0; index < batch.getRowCount(); index++) {
            addSum(2 * groups[index], sums[index], counts[index]);
            addCarry(2 * groups[index], lowWords[index], highWords[index]);
        }
    }

    @Override
    boolean isResultNull(int group) {
        return states[2 * group + 1] == 0;
    }

    /** Returns null if the sum is the long in the group's state. */
    private @Nullable BigInteger findWideSum(int group) {
        if (carries == null || (carries[2 * group] | carries[2 * group + 1]) == 0) {
            return null;
        }
        BigInteger carry = new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(carries[2 * group + 1])
                .putLong(carries[2 * group])
                .array());
        return carry.shiftLeft(Long.SIZE).add(BigInteger.valueOf(states[2 * group]));
    }

    @Override
    long computeResult(int group) {
        BigInteger wideSum = findWideSum(group);
        if (isAverage) {
            return toBits((wideSum == null ? (double) states[2 * group] : wideSum.doubleValue())
                    / (scaleFactor * (double) states[2 * group + 1]));
        }
        if (wideSum != null) {
            throw createOverflowError(wideSum);
        }
        return states[2 * group];
    }

    @Override
    public ColumnVector computeResults(int start, int count) {
        if (carries == null || !resultType.isWideDecimal()) {
            return super.computeResults(start, count);
        }
        ColumnBuilder results = new ColumnBuilder(true, count);
        for (int group = start; group < start + count; group++) {
            BigInteger sum = Objects.requireNonNullElse(findWideSum(group), BigInteger.valueOf(states[2 * group]));
            if (sum.abs().compareTo(EXCLUSIVE_DECIMAL_LIMIT) >= 0) {
                throw createOverflowError(sum);
            }
            if (isResultNull(group)) {
                results.appendNull();
            } else {
                results.appendBytes(Values.encodeWideDecimal(sum), 0, ColumnType.WIDE_DECIMAL_BYTES);
            }
        }
        return results.build();
    }

    private MergepoolException createOverflowError(BigInteger sum) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT,
                "SUM overflows %s: the value is %s"
                        .formatted(resultType, new BigDecimal(sum, resultType.scale()).toPlainString()));
    }
}
