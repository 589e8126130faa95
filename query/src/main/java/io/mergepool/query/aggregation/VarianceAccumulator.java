package io.mergepool.query.aggregation;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.plan.AggregateCall;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;

/**
 * Variance or standard deviation of a DOUBLE, BIGINT or DECIMAL. The state is the count, the mean relative to an origin, the sum of
 * squared deviations from the mean, and the origin's low and high word. The origin is 0 for a DOUBLE, and otherwise the first unscaled
 * value, so that large neighbors stay distinct. For a number of any size that is given as text, its words are two doubles whose sum
 * approximates the first value.
 */
final class VarianceAccumulator extends LongStateAccumulator {
    private static final int STATE_WIDTH = 5;

    private final boolean isExact;
    private final boolean isText;
    private final double scaleFactor;
    private final int correction;
    private final boolean isDeviation;

    VarianceAccumulator(AggregateCall.Kind kind, ColumnType argumentType, LongConsumer reserveBytes) {
        super(STATE_WIDTH, reserveBytes);
        isExact = !argumentType.equals(ColumnType.DOUBLE);
        isText = argumentType.equals(ColumnType.VARCHAR);
        scaleFactor = Math.pow(10, argumentType.scale());
        correction = kind == AggregateCall.Kind.VAR_SAMP || kind == AggregateCall.Kind.STDDEV_SAMP ? 1 : 0;
        isDeviation = kind == AggregateCall.Kind.STDDEV_POP || kind == AggregateCall.Kind.STDDEV_SAMP;
    }

    @Override
    void addRows(ColumnVector column, int[] groups, int count) {
        for (int index = 0; index < count; index++) {
            int offset = STATE_WIDTH * groups[index];
            if (isText) {
                BytesVector texts = (BytesVector) column;
                int start = texts.getStart(index);
                addNumber(
                        offset,
                        new BigDecimal(new String(
                                texts.data(), start, texts.getEnd(index) - start, StandardCharsets.US_ASCII)));
            } else if (column instanceof BytesVector decimals) {
                int start = decimals.getStart(index);
                addMoments(
                        offset,
                        1,
                        0,
                        0,
                        Bytes.getBigEndianLong(decimals.data(), start + Long.BYTES),
                        Bytes.getBigEndianLong(decimals.data(), start));
            } else {
                long value = ((LongVector) column).values()[index];
                long origin = isExact ? value : 0;
                addMoments(offset, 1, isExact ? 0 : fromBits(value), 0, origin, origin >> 63);
            }
        }
    }

    private void addNumber(int offset, BigDecimal number) {
        double leadingPart = number.doubleValue();
        if (!Double.isFinite(leadingPart)) {
            addMoments(offset, 1, leadingPart, 0, 0, 0);
            return;
        }
        BigDecimal remainder = number.subtract(new BigDecimal(leadingPart));
        double trailingPart = remainder.doubleValue();
        addMoments(offset, 1, 0, 0, toBits(trailingPart), toBits(leadingPart));
    }

    @Override
    void mergeState(long[] source, int offset, int group) {
        if (source[offset] > 0) {
            addMoments(
                    STATE_WIDTH * group,
                    source[offset],
                    fromBits(source[offset + 1]),
                    fromBits(source[offset + 2]),
                    source[offset + 3],
                    source[offset + 4]);
        }
    }

    private void addMoments(
            int offset,
            long addedCount,
            double addedMean,
            double addedSquares,
            long originLowWord,
            long originHighWord) {
        long previousCount = states[offset];
        if (previousCount == 0) {
            states[offset + 3] = originLowWord;
            states[offset + 4] = originHighWord;
        }
        double difference =
                subtractOrigin(originLowWord, originHighWord, offset) + addedMean - fromBits(states[offset + 1]);
        double meanShift = difference * ((double) addedCount / (double) (previousCount + addedCount));
        states[offset] = previousCount + addedCount;
        states[offset + 1] = toBits(fromBits(states[offset + 1]) + meanShift);
        states[offset + 2] =
                toBits(fromBits(states[offset + 2]) + addedSquares + (double) previousCount * difference * meanShift);
    }

    /** Returns a 128-bit value minus the origin of the state at {@code offset}. The difference may need 129 bits. */
    private double subtractOrigin(long lowWord, long highWord, int offset) {
        if (isText) {
            return (fromBits(highWord) - fromBits(states[offset + 4]))
                    + (fromBits(lowWord) - fromBits(states[offset + 3]));
        }
        long signedLowWord = lowWord - states[offset + 3];
        long carry = (signedLowWord >>> 63) - (Long.compareUnsigned(lowWord, states[offset + 3]) < 0 ? 1 : 0);
        return subtractWords(highWord + carry, states[offset + 4]) * 0x1p64 + (double) signedLowWord;
    }

    private static double subtractWords(long left, long right) {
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
        return toBits(isDeviation ? Math.sqrt(variance) / scaleFactor : variance / (scaleFactor * scaleFactor));
    }
}
