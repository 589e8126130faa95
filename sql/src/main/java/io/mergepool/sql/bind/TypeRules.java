package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Reciprocals;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/** The types of literals and results. Where 38 digits cannot hold both parts of a DECIMAL, it keeps its fraction. */
final class TypeRules {
    static final Constant NULL_DECIMAL = new Constant(null, ColumnType.createDecimal(1, 0));

    /** The digits that a quotient has after those of its dividend, if there is room. */
    private static final int QUOTIENT_EXTRA_SCALE = 16;

    /** A constant divisor may have this many digits before it adds to the scale of a quotient. */
    private static final int QUOTIENT_SPARE_DIGITS = 3;

    /** That of the product of two DECIMAL(18, s) values. */
    private static final int MIN_WIDE_PRODUCT_PRECISION = 36;

    /** Leaves 12 digits after the point. */
    private static final int MAX_COLUMN_QUOTIENT_DIGITS = 26;

    /** A quotient keeps this many integer digits, which hold any BIGINT. */
    private static final int QUOTIENT_INTEGER_DIGITS = 20;

    /** A product that needs more than 38 digits is rounded to no fewer than this many after the point. */
    private static final int MIN_ROUNDED_PRODUCT_SCALE = 20;

    /** Each converts implicitly to the later ones. */
    private static final List<TypeKind> NUMERIC_KINDS =
            List.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DECIMAL, TypeKind.DOUBLE);

    private TypeRules() {}

    static MergepoolException createOversizedError(BigDecimal number) {
        return createInvalidArgument(
                "The number %s has more than the limit of %d digits; CAST it to a DECIMAL or to DOUBLE"
                        .formatted(SqlErrors.quoteValue(number.toString()), ColumnType.MAX_PRECISION));
    }

    /** Returns one of {@link SqlValues} as a constant of the narrowest type that holds it, or throws if none does. */
    static Constant createLiteral(Object value) {
        if (value instanceof BigDecimal decimal) {
            if (SqlValues.isOversized(decimal)) {
                throw createOversizedError(decimal);
            }
            return Calls.createDecimal(
                    SqlValues.countDigits(decimal) > ColumnType.MAX_PRECISION ? decimal.stripTrailingZeros() : decimal);
        }
        return new Constant(
                value,
                switch (value) {
                    case Boolean _ -> ColumnType.BOOLEAN;
                    case Long number -> number == number.intValue() ? ColumnType.INT : ColumnType.BIGINT;
                    case Double _ -> ColumnType.DOUBLE;
                    case LocalDate _ -> ColumnType.DATE;
                    case Instant _ -> ColumnType.TIMESTAMP;
                    default -> ColumnType.VARCHAR;
                });
    }

    /** Returns the type to which all of {@code expressions}, at least one, convert implicitly. */
    static ColumnType getCommonType(List<Expression> expressions, String description) {
        ColumnType type = expressions.getFirst().type();
        for (Expression expression : expressions) {
            ColumnType other = expression.type();
            if (Casts.isNumeric(type) && Casts.isNumeric(other)) {
                type = getNumericRank(other) > getNumericRank(type) ? other : type;
            } else if (Casts.isTemporal(type) && Casts.isTemporal(other)) {
                type = type.equals(other) ? type : ColumnType.TIMESTAMP;
            } else if (!type.equals(other)) {
                throw createInvalidArgument(
                        "%s cannot combine %s and %s; add a CAST".formatted(description, type, other));
            }
        }
        if (type.kind() != TypeKind.DECIMAL) {
            return type;
        }
        return createFittingDecimal(
                expressions.stream()
                        .mapToInt(TypeRules::countIntegerDigits)
                        .max()
                        .orElseThrow(),
                expressions.stream()
                        .mapToInt(TypeRules::getSignificantScale)
                        .max()
                        .orElseThrow(),
                expressions.stream()
                        .mapToInt(expression -> expression.type().scale())
                        .max()
                        .orElseThrow());
    }

    /** Returns the scale of an exact number, without the zeros at the end of a constant. */
    private static int getSignificantScale(Expression number) {
        return number instanceof Constant constant && constant.value() instanceof BigDecimal value
                ? Math.max(0, value.stripTrailingZeros().scale())
                : number.type().scale();
    }

    static int countIntegerDigits(Expression expression) {
        if (expression instanceof Constant constant && constant.value() instanceof Long number) {
            return BigDecimal.valueOf(number).precision();
        }
        return Casts.countIntegerDigits(expression.type());
    }

    /** Returns the type of arithmetic on two exact numbers, of which at least one is a DECIMAL. */
    static ColumnType getDecimalResultType(ScalarFunction operation, Expression left, Expression right) {
        int leftDigits = countIntegerDigits(left);
        int rightDigits = countIntegerDigits(right);
        int leftScale = getSignificantScale(left);
        int rightScale = getSignificantScale(right);
        int largerScale = Math.max(leftScale, rightScale);
        int largerDeclaredScale = Math.max(left.type().scale(), right.type().scale());
        return switch (operation) {
            case MULTIPLY ->
                createFittingDecimal(
                        leftDigits + rightDigits,
                        Math.min(leftScale + rightScale, Math.max(MIN_ROUNDED_PRODUCT_SCALE, largerScale)),
                        left.type().scale() + right.type().scale());
            case DIVIDE -> getQuotientType(left, right);
            case REMAINDER -> createFittingDecimal(Math.min(leftDigits, rightDigits), largerScale, largerDeclaredScale);
            default -> createFittingDecimal(Math.max(leftDigits, rightDigits) + 1, largerScale, largerDeclaredScale);
        };
    }

    /** Returns the type of a product. One that is rounded uses the room that a constant's leading zeros leave. */
    static ColumnType getProductType(Expression left, Expression right) {
        ColumnType type = getDecimalResultType(ScalarFunction.MULTIPLY, left, right);
        int integerDigits = Math.max(0, getMaxMagnitude(left) + getMaxMagnitude(right));
        int scale = Math.min(
                getSignificantScale(left) + getSignificantScale(right), ColumnType.MAX_PRECISION - integerDigits);
        return scale > type.scale() ? createDecimal(integerDigits, scale) : type;
    }

    /**
     * Returns the type of a sum. A checked product in it gives up the digits that {@link #getProductType} has added, as far as the
     * other term needs them before the point.
     */
    static ColumnType getSumOfTermsType(Expression left, Expression right) {
        ColumnType type = getDecimalResultType(ScalarFunction.ADD, left, right);
        if (type.scale() <= MIN_ROUNDED_PRODUCT_SCALE) {
            return type;
        }
        int integerDigits = Math.max(countIntegerDigits(left), countIntegerDigits(right));
        int scale = Math.max(
                ColumnType.MAX_PRECISION - integerDigits, Math.max(getRequiredScale(left), getRequiredScale(right)));
        return scale < Math.max(getSignificantScale(left), getSignificantScale(right))
                ? createDecimal(ColumnType.MAX_PRECISION, scale)
                : type;
    }

    private static int getRequiredScale(Expression term) {
        if (!(term instanceof Expression.Call call)) {
            return getSignificantScale(term);
        }
        return switch (call.function()) {
            case CHECKED_MULTIPLY ->
                Math.min(
                        term.type().scale(),
                        getDecimalResultType(
                                        ScalarFunction.MULTIPLY,
                                        call.arguments().getFirst(),
                                        call.arguments().getLast())
                                .scale());
            case CHECKED_ADD, ADD, SUBTRACT, NEGATE, ABS ->
                call.arguments().stream()
                        .mapToInt(TypeRules::getRequiredScale)
                        .max()
                        .orElseThrow();
            default -> term.type().scale();
        };
    }

    private static int getMaxMagnitude(Expression number) {
        return number instanceof Constant ? getMagnitude(number) : countIntegerDigits(number);
    }

    /** A quotient has the type of the product with the divisor's reciprocal, if that is exact and has no smaller range. */
    private static ColumnType getQuotientType(Expression dividend, Expression divisor) {
        ColumnType roundedType = getRoundedQuotientType(dividend, divisor);
        Constant reciprocal = Reciprocals.findReciprocal(divisor);
        if (reciprocal == null) {
            return roundedType;
        }
        ColumnType productType = getDecimalResultType(ScalarFunction.MULTIPLY, dividend, reciprocal);
        boolean isExact = productType.scale()
                >= getSignificantScale(dividend) + reciprocal.type().scale();
        boolean hasRange = productType.precision() < ColumnType.MAX_PRECISION
                || Casts.countIntegerDigits(productType) >= Casts.countIntegerDigits(roundedType);
        return isExact && hasRange ? productType : roundedType;
    }

    private static ColumnType getRoundedQuotientType(Expression dividend, Expression divisor) {
        int leadingZeroCount = Math.max(0, getMagnitude(divisor) - 1);
        int integerDigits = Math.max(
                1,
                countIntegerDigits(dividend)
                        + (leadingZeroCount > 0 ? -leadingZeroCount : getSignificantScale(divisor)));
        int knownDigits = countKnownQuotientDigits(dividend, divisor);
        int reservedDigits = Math.max(Math.min(integerDigits, QUOTIENT_INTEGER_DIGITS), knownDigits);
        int leadingScale = dividend instanceof Constant ? -knownDigits : leadingZeroCount - QUOTIENT_SPARE_DIGITS;
        return createDecimal(
                integerDigits,
                Math.clamp(
                        ColumnType.MAX_PRECISION - reservedDigits,
                        getSignificantScale(dividend),
                        dividend.type().scale() + QUOTIENT_EXTRA_SCALE + Math.max(0, leadingScale)));
    }

    /**
     * Returns the integer digits of a quotient, negative for leading zeros. A constant shows its size, and a column its
     * declared one. The precision of a sum or product says little, also where a subquery has made it a column.
     */
    private static int countKnownQuotientDigits(Expression dividend, Expression divisor) {
        if (dividend instanceof Constant) {
            return getMagnitude(dividend) - getMagnitude(divisor) + 1;
        }
        int divisorDigits = Math.max(0, getMagnitude(divisor) - 1);
        return dividend instanceof ColumnReference && dividend.type().precision() < MIN_WIDE_PRODUCT_PRECISION
                ? Math.min(countIntegerDigits(dividend) - divisorDigits, MAX_COLUMN_QUOTIENT_DIGITS)
                : 0;
    }

    private static int getMagnitude(Expression number) {
        BigDecimal value = number instanceof Constant constant && constant.value() != null
                ? SqlValues.toDecimal(constant.value())
                : BigDecimal.ONE;
        return value.precision() - value.scale();
    }

    /** Returns the type of a number rounded to {@code digitCount} digits after the point, with room for a carry. */
    static ColumnType getRoundedType(ColumnType type, long digitCount) {
        return type.kind() == TypeKind.DECIMAL
                ? createDecimal(Casts.countIntegerDigits(type) + 1, Math.clamp(digitCount, 0, type.scale()))
                : type;
    }

    static ColumnType getSumType(ColumnType type) {
        return switch (type.kind()) {
            case INT -> ColumnType.BIGINT;
            case DOUBLE -> type;
            default -> ColumnType.createDecimal(ColumnType.MAX_PRECISION, type.scale());
        };
    }

    static boolean isInteger(ColumnType type) {
        return Casts.isExactNumeric(type) && type.scale() == 0;
    }

    private static int getNumericRank(ColumnType type) {
        return NUMERIC_KINDS.indexOf(type.kind());
    }

    /** Returns the largest scale from {@code minScale} to {@code maxScale} that leaves up to 20 of {@code integerDigits}. */
    private static ColumnType createFittingDecimal(int integerDigits, int minScale, int maxScale) {
        int spareDigits = ColumnType.MAX_PRECISION - Math.min(integerDigits, QUOTIENT_INTEGER_DIGITS);
        return createDecimal(integerDigits, Math.clamp(spareDigits, minScale, maxScale));
    }

    private static ColumnType createDecimal(int integerDigits, int scale) {
        return ColumnType.createDecimal(Math.clamp((long) integerDigits + scale, 1, ColumnType.MAX_PRECISION), scale);
    }
}
