package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Constants whose range no DECIMAL type covers, such as 1e300, or 1e-30 and 1e20 in one column. A DOUBLE stands for them if it
 * keeps all their digits. After that, the statement cannot convert a DOUBLE to an exact type, or add, compare or unify it with an
 * exact number that a DOUBLE would round.
 */
final class WideNumbers {
    private static final int MAX_PRODUCT_SCALE = 400;

    private @Nullable BigDecimal convertedNumber;

    boolean hasConversion() {
        return convertedNumber != null;
    }

    void forgetConversions() {
        convertedNumber = null;
    }

    /** Returns the product of two constants if it has at most 38 significant digits, but is too small or large for a DECIMAL. */
    static @Nullable BigDecimal findProduct(Operand left, Operand right) {
        BigDecimal first = findNumber(left);
        BigDecimal second = findNumber(right);
        if (first == null || second == null) {
            return null;
        }
        BigDecimal product = first.multiply(second).stripTrailingZeros();
        return SqlValues.isOversized(product)
                        && product.precision() <= ColumnType.MAX_PRECISION
                        && Math.abs(product.scale()) <= MAX_PRODUCT_SCALE
                ? product
                : null;
    }

    /** Returns the factors of {@code left * right}, with x * a * b regrouped as x * (a * b) if only a DOUBLE holds a * b. */
    static List<Operand> regroupFactors(Operand left, Operand right) {
        if (left instanceof Operand.Typed(Call inner)
                && (inner.function() == ScalarFunction.MULTIPLY
                        || inner.function() == ScalarFunction.CHECKED_MULTIPLY)) {
            for (List<Expression> factors :
                    List.of(inner.arguments(), inner.arguments().reversed())) {
                BigDecimal product = findProduct(Operand.of(factors.getLast()), right);
                if (product != null && isShortestDouble(product) && inner.type().kind() == TypeKind.DECIMAL) {
                    return List.of(Operand.of(factors.getFirst()), new Operand.Untyped(product, Operand.NO_PARAMETER));
                }
            }
        }
        return List.of(left, right);
    }

    /** Throws unless {@code number} is the shortest form of a DOUBLE. */
    Constant convertNumber(BigDecimal number) {
        if (!isShortestDouble(number)) {
            throw TypeRules.createOversizedError(number);
        }
        convertedNumber = number;
        return TypeRules.createLiteral(number.doubleValue());
    }

    /** Returns {@code alternatives} as DOUBLE constants if all are numbers or NULL, and only that type holds them all. */
    @Nullable
    List<Expression> tryConvertAlternatives(List<Operand> alternatives) {
        int maxIntegerDigits = 0;
        BigDecimal finest = BigDecimal.ZERO;
        for (Operand alternative : alternatives) {
            BigDecimal number = alternative.isUntypedNull() ? BigDecimal.ZERO : findNumber(alternative);
            if (number == null) {
                return null;
            }
            BigDecimal digits = number.stripTrailingZeros();
            maxIntegerDigits =
                    Math.max(maxIntegerDigits, digits.signum() == 0 ? 0 : digits.precision() - digits.scale());
            finest = digits.scale() > finest.scale() ? digits : finest;
        }
        if (maxIntegerDigits + finest.scale() <= ColumnType.MAX_PRECISION
                || !alternatives.stream()
                        .map(WideNumbers::findNumber)
                        .allMatch(number -> number == null || isShortestDouble(number))) {
            return null;
        }
        return alternatives.stream()
                .map(WideNumbers::findNumber)
                .<Expression>map(
                        number -> number == null ? new Constant(null, ColumnType.DOUBLE) : convertNumber(number))
                .toList();
    }

    /** Throws if a DOUBLE stands for exact numbers in this statement, and {@code types} has both DOUBLE and an exact type. */
    void checkNotMixed(List<ColumnType> types) {
        if (convertedNumber != null
                && types.contains(ColumnType.DOUBLE)
                && types.stream().anyMatch(Casts::isExactNumeric)) {
            throw createInvalidArgument(
                    "The number %s and its alternatives need more than the limit of %d digits; CAST them to a DECIMAL or to DOUBLE"
                            .formatted(SqlErrors.quoteValue(convertedNumber.toString()), ColumnType.MAX_PRECISION));
        }
    }

    /** Returns whether {@code expression} is an exact number that keeps its digits and its order if it becomes a DOUBLE. */
    static boolean isHeldByDouble(Expression expression) {
        BigDecimal number = findNumber(Operand.of(expression));
        return number != null
                ? isShortestDouble(number)
                : Casts.isExactNumeric(expression.type())
                        && Casts.countIntegerDigits(expression.type())
                                        + expression.type().scale()
                                <= Coercions.DOUBLE_DIGITS;
    }

    private static boolean isShortestDouble(BigDecimal number) {
        double value = number.doubleValue();
        if (!Double.isFinite(value)) {
            return false;
        }
        // Java writes at least two digits, so 5e-324 is 4.9E-324.
        BigDecimal digits = BigDecimal.valueOf(value);
        return digits.compareTo(number) == 0
                || (digits.precision() == 2 && digits.round(new MathContext(1)).compareTo(number) == 0);
    }

    private static @Nullable BigDecimal findNumber(Operand operand) {
        Object value = switch (operand) {
            case Operand.Typed(Constant constant) -> constant.value();
            case Operand.Untyped untyped -> untyped.value();
            default -> null;
        };
        return value instanceof BigDecimal || value instanceof Long ? SqlValues.toDecimal(value) : null;
    }
}
