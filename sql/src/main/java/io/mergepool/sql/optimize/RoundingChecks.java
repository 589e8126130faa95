package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.NumericFunctions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the check of a CHECKED_DIVIDE, CHECKED_MULTIPLY, CHECKED_CAST or EXACT_CAST whose user does not need the digits that it
 * would lose. A row that passes the check keeps its value. Any other gets a sticky last digit, which keeps it on the exact value's side of
 * every number with fewer digits.
 */
final class RoundingChecks {
    /**
     * What an expression needs of its argument.
     *
     * @param usedScale the digits after the point that it needs of a number that is approximate anyway, such as a quotient
     * @param boundaryScale its result changes only at numbers of this scale, or halfway between two; null if unknown
     */
    private record Use(long usedScale, @Nullable Long boundaryScale) {}

    private RoundingChecks() {}

    /** Returns {@code call} without the checks that its own rounding or comparison makes unnecessary. */
    static Call removeChecks(Call call) {
        if (call.function() == ScalarFunction.CAST && call.type().equals(ColumnType.DOUBLE)) {
            List<Expression> factors = Calls.listCheckedFactors(call.arguments().getFirst());
            return factors.size() == 1 ? call : new Call(ScalarFunction.PRODUCT_TO_DOUBLE, factors, call.type());
        }
        BigDecimal constant = call.function().isComparison() ? findNonzeroConstant(call.arguments()) : null;
        if (constant != null) {
            return removeFromArguments(
                    call, new Use(NumericFunctions.MIN_SIGNIFICANT_DIGITS - 1L - countIntegerDigits(constant), (long)
                            constant.stripTrailingZeros().scale()));
        }
        Long scale = findRoundingScale(call);
        if (scale == null) {
            return call;
        }
        if (call.function() == ScalarFunction.ROUND
                && call.arguments().getFirst() instanceof Call number
                && number.type().scale() == scale) {
            return new Call(
                    call.function(),
                    List.of(roundHalfUp(number), call.arguments().getLast()),
                    call.type());
        }
        return removeFromArguments(call, new Use(scale, scale));
    }

    /** Returns the digits after the point to which {@code call} rounds its argument, if it does. */
    private static @Nullable Long findRoundingScale(Call call) {
        return switch (call.function()) {
            case ROUND, TRUNCATE, FLOOR, CEIL ->
                call.arguments().getLast() instanceof Constant digits && digits.value() instanceof Long digitCount
                        ? Long.valueOf(Math.clamp(digitCount, 0, Integer.MAX_VALUE))
                        : null;
            case CAST ->
                Casts.isExactNumeric(call.type())
                                && call.type().scale()
                                        < call.arguments().getFirst().type().scale()
                        ? Long.valueOf(call.type().scale())
                        : null;
            default -> null;
        };
    }

    private static Expression roundHalfUp(Call number) {
        return switch (number.function()) {
            case CHECKED_DIVIDE -> Calls.createCall(ScalarFunction.DIVIDE, number.type(), number.arguments());
            case CHECKED_MULTIPLY -> Calls.createCall(ScalarFunction.MULTIPLY, number.type(), number.arguments());
            case CHECKED_CAST, EXACT_CAST -> Calls.createCast(number.arguments().getFirst(), number.type());
            default -> number;
        };
    }

    private static Expression removeChecks(Expression expression, Use use) {
        if (!(expression instanceof Call call) || !Casts.isExactNumeric(call.type())) {
            return expression;
        }
        int scale = call.type().scale();
        return switch (call.function()) {
            case CHECKED_DIVIDE ->
                scale > use.usedScale()
                        ? Calls.createCall(ScalarFunction.STICKY_DIVIDE, call.type(), call.arguments())
                        : call;
            case CHECKED_CAST -> scale > use.usedScale() ? createStickyCast(call) : call;
            case EXACT_CAST ->
                use.boundaryScale() != null && scale > use.boundaryScale() ? createStickyCast(call) : call;
            case NEGATE, ABS, CASE, COALESCE, GREATEST, LEAST -> removeFromArguments(call, use);
            case CAST -> scale >= call.arguments().getFirst().type().scale() ? removeFromArguments(call, use) : call;
            case ADD, SUBTRACT -> {
                // An addend moves the boundaries to numbers of its own scale.
                long addendScale = call.arguments().stream()
                        .mapToInt(argument -> argument.type().scale())
                        .min()
                        .orElseThrow();
                yield removeFromArguments(
                        call,
                        use.boundaryScale() == null
                                ? use
                                : new Use(use.usedScale(), Math.max(use.boundaryScale(), addendScale)));
            }
            case MULTIPLY, CHECKED_MULTIPLY -> {
                Call product = call.function() == ScalarFunction.CHECKED_MULTIPLY && scale > use.usedScale()
                        ? new Call(ScalarFunction.STICKY_MULTIPLY, call.arguments(), call.type())
                        : call;
                BigDecimal factor = findNonzeroConstant(call.arguments());
                yield factor == null ? product : removeFromArguments(product, divideUse(use, factor));
            }
            default -> call;
        };
    }

    /** Returns what {@code use} of a product with {@code factor} needs of the other factor. */
    private static Use divideUse(Use use, BigDecimal factor) {
        BigDecimal magnitude = factor.abs().stripTrailingZeros();
        boolean isPowerOfTen = magnitude.unscaledValue().equals(BigInteger.ONE);
        return new Use(
                use.usedScale() + countIntegerDigits(factor),
                isPowerOfTen && use.boundaryScale() != null
                        ? Long.valueOf(use.boundaryScale() - magnitude.scale())
                        : null);
    }

    private static Expression createStickyCast(Call cast) {
        return Calls.createCall(ScalarFunction.STICKY_CAST, cast.type(), cast.arguments());
    }

    private static Call removeFromArguments(Call call, Use use) {
        return new Call(
                call.function(),
                call.arguments().stream()
                        .map(argument -> removeChecks(argument, use))
                        .toList(),
                call.type());
    }

    private static @Nullable BigDecimal findNonzeroConstant(List<Expression> arguments) {
        for (Expression argument : arguments) {
            if (Casts.isExactNumeric(argument.type())
                    && argument instanceof Constant constant
                    && constant.value() != null) {
                BigDecimal value = SqlValues.toDecimal(constant.value());
                return value.signum() == 0 ? null : value;
            }
        }
        return null;
    }

    /** The result is negative for zeros after the point. */
    private static int countIntegerDigits(BigDecimal value) {
        return value.precision() - value.scale();
    }
}
