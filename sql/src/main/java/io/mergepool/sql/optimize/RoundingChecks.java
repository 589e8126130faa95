package io.mergepool.sql.optimize;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.NumericFunctions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Removes the check of a CHECKED_DIVIDE, CHECKED_CAST or EXACT_CAST whose user does not need the digits that it would lose. */
final class RoundingChecks {
    private RoundingChecks() {}

    /** Returns {@code call} without the checks that its own rounding or comparison makes unnecessary. */
    static Call removeChecks(Call call) {
        OptionalLong usedScale = findUsedScale(call);
        return usedScale.isEmpty() ? call : removeFromArguments(call, usedScale.getAsLong());
    }

    /** Returns how many digits after the point {@code call} needs of its arguments, if that is limited. */
    private static OptionalLong findUsedScale(Call call) {
        BigDecimal constant = call.function().isComparison() ? findNonzeroConstant(call.arguments()) : null;
        if (constant != null) {
            return OptionalLong.of((long) NumericFunctions.MIN_SIGNIFICANT_DIGITS - countIntegerDigits(constant));
        }
        return switch (call.function()) {
            case ROUND, TRUNCATE, FLOOR, CEIL ->
                call.arguments().getLast() instanceof Constant digits && digits.value() instanceof Long digitCount
                        ? OptionalLong.of(Math.clamp(digitCount, 0, Integer.MAX_VALUE))
                        : OptionalLong.empty();
            case CAST ->
                Casts.isExactNumeric(call.type())
                                && call.type().scale()
                                        < call.arguments().getFirst().type().scale()
                        ? OptionalLong.of(call.type().scale())
                        : OptionalLong.empty();
            default -> OptionalLong.empty();
        };
    }

    /** Returns {@code expression} without the checks of the results that have {@code usedScale} digits after the point. */
    private static Expression removeChecks(Expression expression, long usedScale) {
        if (!(expression instanceof Call call) || !Casts.isExactNumeric(call.type())) {
            return expression;
        }
        return switch (call.function()) {
            case CHECKED_DIVIDE ->
                call.type().scale() >= usedScale
                        ? Calls.createCall(ScalarFunction.DIVIDE, call.type(), call.arguments())
                        : call;
            case CHECKED_CAST, EXACT_CAST ->
                call.type().scale() >= usedScale
                        ? Calls.createCast(call.arguments().getFirst(), call.type())
                        : call;
            case ADD, SUBTRACT, NEGATE, ABS, CAST, CASE, COALESCE, GREATEST, LEAST ->
                removeFromArguments(call, usedScale);
            case MULTIPLY -> {
                BigDecimal factor = findNonzeroConstant(call.arguments());
                yield factor == null ? call : removeFromArguments(call, usedScale + countIntegerDigits(factor));
            }
            default -> call;
        };
    }

    private static Call removeFromArguments(Call call, long usedScale) {
        return new Call(
                call.function(),
                call.arguments().stream()
                        .map(argument -> removeChecks(argument, usedScale))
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
