package io.mergepool.query.operator;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic on values that are not NULL. A result outside its type, and exact division by zero, are errors. */
public final class NumericFunctions {
    private static final int MAX_ROUNDING_DIGITS = 400;

    private NumericFunctions() {}

    public enum Arithmetic {
        ADD,
        SUBTRACT,
        MULTIPLY,
        DIVIDE,
        REMAINDER
    }

    public static Object computeArithmetic(Arithmetic operation, Object left, Object right, ColumnType type) {
        if (type.kind() == TypeKind.DOUBLE) {
            return computeDouble(operation, ((Number) left).doubleValue(), ((Number) right).doubleValue());
        }
        if ((operation == Arithmetic.DIVIDE || operation == Arithmetic.REMAINDER)
                && SqlValues.compareValues(right, 0L) == 0) {
            throw createInvalidArgument("Division of " + Casts.formatValue(left) + " by zero");
        }
        if (type.kind() == TypeKind.DECIMAL) {
            return Casts.castValue(
                    computeDecimal(operation, SqlValues.toDecimal(left), SqlValues.toDecimal(right), type), type);
        }
        try {
            return Casts.castValue(computeLong(operation, SqlValues.toLong(left), SqlValues.toLong(right)), type);
        } catch (ArithmeticException error) {
            throw createInvalidArgument("%s of %s and %s overflows %s".formatted(operation, left, right, type));
        }
    }

    private static double computeDouble(Arithmetic operation, double left, double right) {
        return switch (operation) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> left / right;
            case REMAINDER -> left % right;
        };
    }

    private static long computeLong(Arithmetic operation, long left, long right) {
        return switch (operation) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, right);
            case REMAINDER -> left % right;
        };
    }

    private static BigDecimal computeDecimal(Arithmetic operation, BigDecimal left, BigDecimal right, ColumnType type) {
        return switch (operation) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> left.divide(right, type.scale(), RoundingMode.HALF_UP);
            case REMAINDER -> left.remainder(right);
        };
    }

    public static Object negateNumber(Object value, ColumnType type) {
        return value instanceof Double number
                ? (Object) (-number)
                : computeArithmetic(Arithmetic.SUBTRACT, 0L, value, type);
    }

    public static Object computeAbsoluteValue(Object value, ColumnType type) {
        if (value instanceof Double number) {
            return Math.abs(number);
        }
        return SqlValues.compareValues(value, 0L) < 0 ? negateNumber(value, type) : value;
    }

    /** Rounds to {@code digitCount} digits after the decimal point, which may be negative. */
    public static Object roundNumber(Object value, long digitCount, RoundingMode mode, ColumnType type) {
        if (value instanceof Double number && !Double.isFinite(number)) {
            return value;
        }
        int scale = Math.clamp(digitCount, -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS);
        return Casts.castValue(SqlValues.toDecimal(value).setScale(scale, mode), type);
    }
}
