package io.mergepool.query.expression;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorReason;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Arithmetic on values that are not NULL. A result outside its type, and exact division by zero, are errors. */
public final class NumericFunctions {
    /** The significant digits that a rounded CHECKED_DIVIDE, CHECKED_MULTIPLY, CHECKED_ADD or CHECKED_CAST must keep. */
    public static final int MIN_SIGNIFICANT_DIGITS = 9;

    private static final int MAX_ROUNDING_DIGITS = 400;

    private NumericFunctions() {}

    static Object computeArithmetic(ScalarFunction operation, Object left, Object right, ColumnType type) {
        if (type.kind() == TypeKind.DOUBLE) {
            return computeDouble(operation, (Double) left, (Double) right);
        }
        if (operation == ScalarFunction.DIVIDE || operation == ScalarFunction.REMAINDER) {
            checkDivisor(left, right);
        }
        if (type.kind() == TypeKind.DECIMAL) {
            return Casts.castValue(
                    computeDecimal(operation, SqlValues.toDecimal(left), SqlValues.toDecimal(right), type), type);
        }
        try {
            return Casts.castValue(computeLong(operation, (Long) left, (Long) right), type);
        } catch (ArithmeticException error) {
            throw createInvalidArgument("%s of %s and %s overflows %s".formatted(operation, left, right, type));
        }
    }

    private static void checkDivisor(Object dividend, Object divisor) {
        if (SqlValues.compareValues(divisor, 0L) == 0) {
            throw createInvalidArgument(
                    ErrorReason.DIVISION_BY_ZERO, "Division of " + Casts.formatValue(dividend) + " by zero");
        }
    }

    private static BigDecimal computeQuotient(Object dividend, Object divisor, ColumnType type) {
        checkDivisor(dividend, divisor);
        BigDecimal quotient = computeDecimal(
                ScalarFunction.DIVIDE, SqlValues.toDecimal(dividend), SqlValues.toDecimal(divisor), type);
        if (quotient.precision() > type.precision()) {
            throw createInvalidArgument(("The quotient of %s and %s has more than the %d integer digits of %s;"
                            + " cast it to a DECIMAL with more of them, or cast an operand to DOUBLE")
                    .formatted(
                            Casts.formatValue(dividend),
                            Casts.formatValue(divisor),
                            Casts.countIntegerDigits(type),
                            type));
        }
        return quotient;
    }

    private static boolean hasLostDigits(BigDecimal quotient, Object dividend, Object divisor) {
        return quotient.precision() < MIN_SIGNIFICANT_DIGITS
                && quotient.multiply(SqlValues.toDecimal(divisor)).compareTo(SqlValues.toDecimal(dividend)) != 0;
    }

    private static boolean hasLostDigits(BigDecimal rounded, double value) {
        return rounded.precision() < MIN_SIGNIFICANT_DIGITS && rounded.doubleValue() != value;
    }

    private static boolean hasLostDigits(BigDecimal rounded, BigDecimal value) {
        return rounded.precision() < MIN_SIGNIFICANT_DIGITS && rounded.compareTo(value) != 0;
    }

    static BigDecimal computeStickyQuotient(Object dividend, Object divisor, ColumnType type) {
        BigDecimal quotient = computeQuotient(dividend, divisor, type);
        return hasLostDigits(quotient, dividend, divisor)
                ? roundWithStickyDigit(
                        mode -> SqlValues.toDecimal(dividend).divide(SqlValues.toDecimal(divisor), type.scale(), mode))
                : quotient;
    }

    static BigDecimal castWithStickyDigit(Object value, ColumnType type) {
        BigDecimal number = Casts.parseExactNumber(value, type);
        BigDecimal rounded = (BigDecimal) Casts.castValue(number, type);
        return value instanceof Double real && !hasLostDigits(rounded, real)
                ? rounded
                : roundWithStickyDigit(mode -> number.setScale(type.scale(), mode));
    }

    /** @param rounder rounds the exact value in a given mode */
    private static BigDecimal roundWithStickyDigit(Function<RoundingMode, BigDecimal> rounder) {
        BigDecimal truncated = rounder.apply(RoundingMode.DOWN);
        boolean endsInZeroOrFive =
                truncated.unscaledValue().mod(BigInteger.valueOf(5)).signum() == 0;
        return endsInZeroOrFive ? rounder.apply(RoundingMode.UP) : truncated;
    }

    static BigDecimal computeCheckedQuotient(Object dividend, Object divisor, ColumnType type) {
        BigDecimal quotient = computeQuotient(dividend, divisor, type);
        if (hasLostDigits(quotient, dividend, divisor)) {
            throw createInvalidArgument(
                    ("The quotient of %s and %s has fewer than %d significant digits as %s; round it,"
                                    + " cast it to a DECIMAL with the scale that it needs, or cast an operand to DOUBLE")
                            .formatted(
                                    Casts.formatValue(dividend),
                                    Casts.formatValue(divisor),
                                    MIN_SIGNIFICANT_DIGITS,
                                    type));
        }
        return quotient;
    }

    static BigDecimal computeCheckedProduct(Object left, Object right, ColumnType type) {
        BigDecimal product = SqlValues.toDecimal(left).multiply(SqlValues.toDecimal(right));
        BigDecimal rounded = (BigDecimal) Casts.castValue(product, type);
        if (hasLostDigits(rounded, product)) {
            throw createInvalidArgument(
                    "The product of %s and %s has fewer than %d significant digits as %s; round it, or cast it to DOUBLE"
                            .formatted(
                                    Casts.formatValue(left), Casts.formatValue(right), MIN_SIGNIFICANT_DIGITS, type));
        }
        return rounded;
    }

    static BigDecimal computeStickyProduct(Object left, Object right, ColumnType type) {
        BigDecimal product = SqlValues.toDecimal(left).multiply(SqlValues.toDecimal(right));
        BigDecimal rounded = (BigDecimal) Casts.castValue(product, type);
        return hasLostDigits(rounded, product)
                ? roundWithStickyDigit(mode -> product.setScale(type.scale(), mode))
                : rounded;
    }

    static BigDecimal computeCheckedSum(BigDecimal left, BigDecimal right, ColumnType type) {
        BigDecimal rounded = (BigDecimal) Casts.castValue(
                left.setScale(type.scale(), RoundingMode.HALF_UP)
                        .add(right.setScale(type.scale(), RoundingMode.HALF_UP)),
                type);
        if (hasLostDigits(rounded, left.add(right))) {
            throw createInvalidArgument(
                    "The sum of %s and %s has fewer than %d significant digits as %s; round the product in it, or cast that to DOUBLE"
                            .formatted(
                                    Casts.formatValue(left), Casts.formatValue(right), MIN_SIGNIFICANT_DIGITS, type));
        }
        return rounded;
    }

    static BigDecimal computeExactProduct(@Nullable Object[] factors) {
        BigDecimal product = BigDecimal.ONE;
        for (Object factor : factors) {
            product = product.multiply(SqlValues.toDecimal(Objects.requireNonNull(factor)));
        }
        return product;
    }

    static BigDecimal castWithoutRounding(Object value, ColumnType type) {
        BigDecimal number = Casts.parseExactNumber(value, type);
        BigDecimal result = (BigDecimal) Casts.castValue(number, type);
        if (result.compareTo(number) != 0) {
            throw createInvalidArgument(
                    "The value %s has more than the %d digits after the point that a DECIMAL without a scale holds; round it, or declare a scale"
                            .formatted(SqlErrors.quoteValue(Casts.formatValue(value)), type.scale()));
        }
        return result;
    }

    static BigDecimal castWithSignificantDigits(double value, ColumnType type) {
        BigDecimal result = (BigDecimal) Casts.castValue(value, type);
        if (hasLostDigits(result, value)) {
            throw createInvalidArgument(
                    "The value %s has fewer than %d significant digits as %s; round it, or cast it to a DECIMAL with the scale that it needs"
                            .formatted(Casts.formatValue(value), MIN_SIGNIFICANT_DIGITS, type));
        }
        return result;
    }

    private static double computeDouble(ScalarFunction operation, double left, double right) {
        return switch (operation) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> left / right;
            default -> left % right;
        };
    }

    private static long computeLong(ScalarFunction operation, long left, long right) {
        return switch (operation) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, right);
            default -> left % right;
        };
    }

    private static BigDecimal computeDecimal(
            ScalarFunction operation, BigDecimal left, BigDecimal right, ColumnType type) {
        return switch (operation) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> left.divide(right, type.scale(), RoundingMode.HALF_UP);
            default -> left.remainder(right);
        };
    }

    static Object negateNumber(Object value, ColumnType type) {
        return value instanceof Double number
                ? (Object) (-number)
                : computeArithmetic(ScalarFunction.SUBTRACT, 0L, value, type);
    }

    static Object computeAbsoluteValue(Object value, ColumnType type) {
        if (value instanceof Double number) {
            return Math.abs(number);
        }
        return SqlValues.compareValues(value, 0L) < 0 ? negateNumber(value, type) : value;
    }

    static Object computeSign(Object value, ColumnType type) {
        boolean isNaN = value instanceof Double number && number.isNaN();
        return Casts.castValue(isNaN ? 0L : (long) Integer.signum(SqlValues.compareValues(value, 0L)), type);
    }

    /** Unlike {@link Math#pow}, follows IEEE 754 for a base of 1 or -1 with an exponent that is not finite. */
    public static double computePower(double base, double exponent) {
        return base == 1 || (base == -1 && Double.isInfinite(exponent)) ? 1 : Math.pow(base, exponent);
    }

    static double computeReal(ScalarFunction function, double value) {
        if (function == ScalarFunction.EXP) {
            return Math.exp(value);
        }
        if (function == ScalarFunction.SQRT ? value < 0 : value <= 0) {
            throw createInvalidArgument("%s is not defined for %s".formatted(function, Casts.formatValue(value)));
        }
        return switch (function) {
            case SQRT -> Math.sqrt(value);
            case LN -> Math.log(value);
            default -> Math.log10(value);
        };
    }

    /** Rounds to {@code digitCount} digits after the decimal point, which may be negative. */
    static Object roundNumber(Object value, long digitCount, RoundingMode mode, ColumnType type) {
        if (value instanceof Double number && (digitCount == 0 || !Double.isFinite(number))) {
            return roundToInteger(number, mode);
        }
        int scale = Math.clamp(digitCount, -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS);
        return Casts.castValue(SqlValues.toDecimal(value).setScale(scale, mode), type);
    }

    static double roundToInteger(double value, RoundingMode mode) {
        return switch (mode) {
            case FLOOR -> Math.floor(value);
            case CEILING -> Math.ceil(value);
            default -> {
                double magnitude = Math.floor(Math.abs(value));
                boolean roundsUp = mode == RoundingMode.HALF_UP && Math.abs(value) - magnitude >= 0.5;
                yield Math.copySign(roundsUp ? magnitude + 1 : magnitude, value);
            }
        };
    }
}
