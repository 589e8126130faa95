package io.mergepool.sql.relation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.ScalarFunctions;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds calls whose arguments already have the required types, and folds those of constants. */
public final class Calls {
    public static final Constant UNKNOWN = new Constant(null, ColumnType.BOOLEAN);

    /** Keeps a short statement from folding into many large strings. */
    private static final int MAX_FOLDED_TEXT_GROWTH = 256;

    /** Matching takes more than linear time, so it is left to the query threads. */
    private static final int MAX_FOLDED_MATCH_LENGTH = 4096;

    private Calls() {}

    /** A call that fails is not folded, because no row may reach it. */
    public static Expression createCall(ScalarFunction function, ColumnType type, List<Expression> arguments) {
        Call call = new Call(function, arguments, type);
        long textLength = 0;
        for (Expression argument : arguments) {
            if (!(argument instanceof Constant constant)) {
                return call;
            }
            textLength += constant.value() instanceof String text ? text.length() : 0;
        }
        if (function == ScalarFunction.LIKE && textLength > MAX_FOLDED_MATCH_LENGTH) {
            return call;
        }
        try {
            Object value = evaluateConstant(call);

            return value instanceof String text && text.length() > textLength + MAX_FOLDED_TEXT_GROWTH
                    ? call
                    : new Constant(value, type);
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            return call;
        }
    }

    public static Expression createCall(ScalarFunction function, ColumnType type, Expression... arguments) {
        return createCall(function, type, List.of(arguments));
    }

    public static Expression createPredicate(ScalarFunction function, Expression... arguments) {
        return createCall(function, ColumnType.BOOLEAN, arguments);
    }

    /** Returns the AND or OR of any number of {@code operands}. */
    public static Expression createConnective(ScalarFunction connective, List<Expression> operands) {
        return operands.size() == 1 ? operands.getFirst() : createCall(connective, ColumnType.BOOLEAN, operands);
    }

    public static Expression createCast(Expression operand, ColumnType type) {
        Expression source = type.kind() == TypeKind.DATE ? removeDateCast(operand) : operand;
        return source.type().equals(type) ? source : createCall(ScalarFunction.CAST, type, source);
    }

    /** Returns the DATE that {@code expression} casts to TIMESTAMP, or else {@code expression}. */
    public static Expression removeDateCast(Expression expression) {
        List<Expression> arguments = findArguments(expression, ScalarFunction.CAST);
        return expression.type().kind() == TypeKind.TIMESTAMP
                        && !arguments.isEmpty()
                        && arguments.getFirst().type().kind() == TypeKind.DATE
                ? arguments.getFirst()
                : expression;
    }

    public static Constant createBigint(long value) {
        return new Constant(value, ColumnType.BIGINT);
    }

    /** Returns {@code number}, which has at most 38 digits, in the narrowest DECIMAL type of its scale. */
    public static Constant createDecimal(BigDecimal number) {
        BigDecimal plain = number.setScale(Math.max(0, number.scale()), RoundingMode.UNNECESSARY);
        return new Constant(plain, ColumnType.createDecimal((int) SqlValues.countDigits(plain), plain.scale()));
    }

    public static Constant createText(String text) {
        return new Constant(text, ColumnType.VARCHAR);
    }

    public static boolean isNull(Expression expression) {
        return expression instanceof Constant constant && constant.value() == null;
    }

    /** Returns the arguments of {@code expression} if it calls {@code function}, and otherwise an empty list. */
    public static List<Expression> findArguments(Expression expression, ScalarFunction function) {
        return expression instanceof Call call && call.function() == function ? call.arguments() : List.of();
    }

    /** Returns the factors of nested checked products, or else {@code number} alone. */
    public static List<Expression> listCheckedFactors(Expression number) {
        List<Expression> factors = findArguments(number, ScalarFunction.CHECKED_MULTIPLY);
        return factors.isEmpty()
                ? List.of(number)
                : factors.stream()
                        .flatMap(factor -> listCheckedFactors(factor).stream())
                        .toList();
    }

    /** Evaluates all parts of {@code expression}, which reads no column. */
    public static @Nullable Object evaluateConstant(Expression expression) {
        return evaluateConstant(expression, 0);
    }

    /** @param heldTextLength of the computed arguments that the enclosing calls hold meanwhile */
    private static @Nullable Object evaluateConstant(Expression expression, long heldTextLength) {
        if (!(expression instanceof Call call)) {
            return ((Constant) expression).value();
        }
        @Nullable Object[] arguments = evaluateConstants(call.arguments(), heldTextLength);
        PlanningTimer.checkActive();
        return ScalarFunctions.evaluateCall(call, arguments);
    }

    public static @Nullable Object[] evaluateConstants(List<Expression> expressions) {
        return evaluateConstants(expressions, 0);
    }

    private static @Nullable Object[] evaluateConstants(List<Expression> expressions, long heldTextLength) {
        @Nullable Object[] values = new Object[expressions.size()];
        long textLength = heldTextLength;
        for (int index = 0; index < values.length; index++) {
            values[index] = evaluateConstant(expressions.get(index), textLength);
            textLength +=
                    expressions.get(index) instanceof Call && values[index] instanceof String text ? text.length() : 0;
            if (textLength > SqlLimits.MAX_WRITE_BYTES) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "An expression of constants computes more than the limit of %d characters of text at once"
                                .formatted(SqlLimits.MAX_WRITE_BYTES));
            }
        }
        return values;
    }

    /**
     * Returns whether {@code expression} fails for ordinary values, such as a zero divisor, and not only on overflow. A
     * rewrite must not evaluate it on the rows of a subquery that belong to no outer row.
     */
    public static boolean isPartial(Expression expression) {
        if (!(expression instanceof Call call) || Expressions.catchesErrors(call)) {
            return false;
        }
        Expression last = call.arguments().getLast();
        boolean isPartial = switch (call.function()) {
            case DIVIDE, CHECKED_DIVIDE, STICKY_DIVIDE, REMAINDER, SPLIT_PART -> mayHaveSign(last, 0);
            case SUBSTRING -> mayHaveSign(last, -1);
            case CAST ->
                last.type().kind() == TypeKind.VARCHAR
                        || last.type().kind() == TypeKind.DOUBLE
                        || call.type().kind() == TypeKind.INT;
            case SINGLE_VALUE, RAISE_IF, EXACT_CAST, CHECKED_CAST, STICKY_CAST, SQRT, LN, LOG10 -> true;
            default -> false;
        };
        return isPartial || call.arguments().stream().anyMatch(Calls::isPartial);
    }

    /** Returns whether {@code number} is not a constant, or is an exact one whose signum is {@code sign}. */
    private static boolean mayHaveSign(Expression number, int sign) {
        return !(number instanceof Constant constant)
                || (constant.value() != null
                        && Casts.isExactNumeric(constant.type())
                        && SqlValues.toDecimal(constant.value()).signum() == sign);
    }
}
