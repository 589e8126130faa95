package io.mergepool.query.evaluator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.vector.Selections;
import java.math.RoundingMode;

/** A mutable integer with a sign and a magnitude below 2^127. A result beyond that throws ArithmeticException. */
final class Int128 {
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private boolean isNegative;
    private long high;
    private long low;

    /** Takes a row, not NULL, of integers or unscaled decimals. */
    Int128 loadValue(ColumnVector vector, int rowIndex) {
        if (vector instanceof BytesVector decimals) {
            high = Bytes.getBigEndianLong(decimals.data(), decimals.getStart(rowIndex));
            low = Bytes.getBigEndianLong(decimals.data(), decimals.getStart(rowIndex) + Long.BYTES);
        } else {
            low = ((LongVector) vector).values()[rowIndex];
            high = low >> 63;
        }
        isNegative = high < 0;
        if (isNegative) {
            complementWords();
        }
        return this;
    }

    private void complementWords() {
        high = low == 0 ? -high : ~high;
        low = -low;
    }

    /** Returns the upper word of the two's complement. */
    long getHighWord() {
        return !isNegative ? high : low == 0 ? -high : ~high;
    }

    long getLowWord() {
        return isNegative ? -low : low;
    }

    boolean hasMagnitudeBelow(Int128 other) {
        return high < other.high || (high == other.high && Long.compareUnsigned(low, other.low) < 0);
    }

    Int128 multiplyBy(long factor) {
        long magnitude = Math.absExact(factor);
        isNegative ^= factor < 0;
        high = Math.addExact(Math.multiplyExact(high, magnitude), Math.unsignedMultiplyHigh(low, magnitude));
        low *= magnitude;
        return this;
    }

    /** Multiplies by 10 to the power {@code exponent}, which is at least -18. */
    Int128 shiftDigits(int exponent, RoundingMode mode) {
        for (int remaining = exponent; remaining > 0; remaining -= ColumnType.MAX_LONG_PRECISION) {
            multiplyBy(CallKernel.findPowerOfTen(Math.min(remaining, ColumnType.MAX_LONG_PRECISION)));
        }
        return exponent < 0 ? divideBy(CallKernel.findPowerOfTen(-exponent), mode) : this;
    }

    Int128 addValue(Int128 other) {
        if (isNegative == other.isNegative) {
            low += other.low;
            high = Math.addExact(Math.addExact(high, other.high), Selections.isBelow(low, other.low));
            return this;
        }
        high = high - other.high - Selections.isBelow(low, other.low);
        low -= other.low;
        if (high < 0) {
            isNegative = !isNegative;
            complementWords();
        }
        return this;
    }

    /** @param mode HALF_UP, DOWN, FLOOR or CEILING */
    Int128 divideBy(long signedDivisor, RoundingMode mode) {
        long divisor = Math.absExact(signedDivisor);
        isNegative ^= signedDivisor < 0;
        long highQuotient = high < divisor ? 0 : high / divisor;
        long lowQuotient = divideWords(high - highQuotient * divisor, low, divisor);
        long remainder = low - lowQuotient * divisor;
        boolean roundsAway = switch (mode) {
            case HALF_UP -> remainder >= divisor - remainder;
            case DOWN -> false;
            default -> remainder != 0 && isNegative == (mode == RoundingMode.FLOOR);
        };
        low = lowQuotient + (roundsAway ? 1 : 0);
        high = highQuotient + Selections.isBelow(low, lowQuotient);
        return this;
    }

    /** Long division in base 2^32 of the unsigned number (upper, lower), where {@code upper < divisor}. */
    private static long divideWords(long upper, long lower, long divisor) {
        if (upper == 0) {
            return Long.divideUnsigned(lower, divisor);
        }
        int shift = Long.numberOfLeadingZeros(divisor);
        long normalizedDivisor = divisor << shift;
        long remainder = (upper << shift) | (lower >>> -shift);
        long digits = lower << shift;
        long firstDigit = divideDigit(remainder, digits >>> 32, normalizedDivisor);
        remainder = ((remainder << 32) | (digits >>> 32)) - firstDigit * normalizedDivisor;
        return (firstDigit << 32) | divideDigit(remainder, digits & LOW_HALF, normalizedDivisor);
    }

    /** The estimate from the divisor's upper half is at most 2 too high. */
    private static long divideDigit(long remainder, long nextDigit, long divisor) {
        long upperDivisor = divisor >>> 32;
        long estimate = Long.divideUnsigned(remainder, upperDivisor);
        long rest = remainder - estimate * upperDivisor;
        while (rest <= LOW_HALF
                && (estimate > LOW_HALF
                        || Long.compareUnsigned(estimate * (divisor & LOW_HALF), (rest << 32) | nextDigit) > 0)) {
            estimate--;
            rest += upperDivisor;
        }
        return estimate;
    }
}
