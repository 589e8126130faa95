package io.mergepool.sql.relation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import java.util.List;

/** Builds the calls that turn a row's error into an error value, and those that raise it. */
public final class ErrorCalls {
    private ErrorCalls() {}

    /** Returns {@code expression}, but NULL for a row on which it fails. */
    public static Expression createTry(Expression expression) {
        return createTry(expression, new Constant(null, expression.type()));
    }

    public static Expression createTry(Expression expression, Constant fallback) {
        return Expressions.canFail(expression)
                ? new Call(ScalarFunction.TRY, List.of(expression, fallback), expression.type())
                : expression;
    }

    /** Returns the error value of {@code expression}. */
    public static Expression createErrorOf(Expression expression) {
        return createErrorOf(expression, Calls.UNKNOWN);
    }

    /** @param result NULL for at least the rows on which {@code expression} fails; it is evaluated for no others */
    public static Expression createErrorOf(Expression expression, Expression result) {
        return Expressions.canFail(expression)
                ? new Call(ScalarFunction.ERROR_OF, List.of(expression, result), ColumnType.VARCHAR)
                : Expression.NO_ERROR;
    }

    /** Returns {@code value}, but fails for a row whose {@code error} is not NULL. */
    public static Expression createRaise(Expression error, Expression value) {
        return Calls.isNull(error) ? value : new Call(ScalarFunction.RAISE_IF, List.of(error, value), value.type());
    }

    /** Returns the first of {@code errors} that is not NULL. */
    public static Expression combineErrors(List<Expression> errors) {
        List<Expression> operands =
                errors.stream().filter(error -> !Calls.isNull(error)).distinct().toList();
        return switch (operands.size()) {
            case 0 -> Expression.NO_ERROR;
            case 1 -> operands.getFirst();
            default -> new Call(ScalarFunction.COALESCE, operands, ColumnType.VARCHAR);
        };
    }

    public static Expression combineErrors(Expression... errors) {
        return combineErrors(List.of(errors));
    }

    public static Expression createErrorTest(Expression error) {
        return Calls.createPredicate(ScalarFunction.NOT, Calls.createPredicate(ScalarFunction.IS_NULL, error));
    }
}
