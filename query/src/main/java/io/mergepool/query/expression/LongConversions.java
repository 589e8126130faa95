package io.mergepool.query.expression;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Casts and rounding without boxing. Each leaves the values that it cannot compute exactly to the boxed function. */
final class LongConversions {
    private static final long MAX_EXACT_DOUBLE = 1L << 53;

    private LongConversions() {}

    static LongUnaryOperator adaptDoubles(DoubleUnaryOperator function) {
        return bits -> Double.doubleToRawLongBits(function.applyAsDouble(Double.longBitsToDouble(bits)));
    }

    static @Nullable LongUnaryOperator findCast(ColumnType source, ColumnType target) {
        LongUnaryOperator boxedCast = adaptBoxed(source, target, value -> Casts.castValue(value, target));
        if (Casts.isExactNumeric(source) && Casts.isExactNumeric(target)) {
            return createRescaling(source, target, RoundingMode.HALF_UP, boxedCast);
        }
        if (Casts.isExactNumeric(source) && target.kind() == TypeKind.DOUBLE) {
            double divisor = (double) LongMath.pow(10, source.scale());
            return value -> -MAX_EXACT_DOUBLE <= value && value <= MAX_EXACT_DOUBLE
                    ? Double.doubleToRawLongBits((double) value / divisor)
                    : boxedCast.applyAsLong(value);
        }
        if (source.kind() == TypeKind.BOOLEAN && target.kind() != TypeKind.DECIMAL && Casts.isExactNumeric(target)) {
            return LongUnaryOperator.identity();
        }
        if (source.kind() == TypeKind.DOUBLE && target.kind() != TypeKind.DECIMAL && Casts.isExactNumeric(target)) {
            return bits -> {
                double rounded = Math.rint(Double.longBitsToDouble(bits));
                return Math.abs(rounded) <= Integer.MAX_VALUE ? (long) rounded : boxedCast.applyAsLong(bits);
            };
        }
        if (source.kind() == TypeKind.TIMESTAMP && target.kind() == TypeKind.DATE) {
            return micros -> Math.floorDiv(micros, TimeField.MICROS_PER_DAY);
        }
        if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
            return days -> Math.abs(days) <= Long.MAX_VALUE / TimeField.MICROS_PER_DAY
                    ? days * TimeField.MICROS_PER_DAY
                    : boxedCast.applyAsLong(days);
        }
        return null;
    }

    static @Nullable LongUnaryOperator findRounding(
            ColumnType source, long digitCount, RoundingMode mode, ColumnType target) {
        if (digitCount != target.scale()) {
            return null;
        }
        if (source.kind() == TypeKind.DOUBLE) {
            return adaptDoubles(value -> NumericFunctions.roundToInteger(value, mode));
        }
        return createRescaling(
                source,
                target,
                mode,
                adaptBoxed(source, target, value -> NumericFunctions.roundNumber(value, digitCount, mode, target)));
    }

    private static LongUnaryOperator createRescaling(
            ColumnType source, ColumnType target, RoundingMode mode, LongUnaryOperator boxedFunction) {
        long maximum = Casts.getMaximum(target).unscaledValue().longValueExact();
        long factor = LongMath.pow(10, Math.abs(target.scale() - source.scale()));
        if (target.scale() >= source.scale()) {
            long limit = maximum / factor;
            return value -> -limit <= value && value <= limit ? value * factor : boxedFunction.applyAsLong(value);
        }
        return value -> {
            long result = LongMath.divide(value, factor, mode);
            return Math.abs(result) <= maximum ? result : boxedFunction.applyAsLong(value);
        };
    }

    private static LongUnaryOperator adaptBoxed(ColumnType source, ColumnType target, UnaryOperator<Object> function) {
        ColumnType boxedType = source.kind() == TypeKind.INT ? ColumnType.BIGINT : source;
        return value -> Values.toLong(target, function.apply(Values.fromLong(boxedType, value)));
    }
}
