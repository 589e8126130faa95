package io.mergepool.sql.bind;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Builds <em>guards</em>: the conditions, never NULL, under which CASE and COALESCE evaluate an argument. */
final class Guards {
    private Guards() {}

    static boolean isConditional(ScalarFunction function) {
        return function == ScalarFunction.CASE || function == ScalarFunction.COALESCE;
    }

    /** Returns the guard of the argument of {@code function} that follows {@code earlierArguments}, in a call with {@code callGuard}. */
    static Expression createGuard(ScalarFunction function, List<Expression> earlierArguments, Expression callGuard) {
        int argumentIndex = earlierArguments.size();
        if (argumentIndex == 0 || !isConditional(function)) {
            return callGuard;
        }
        boolean isCase = function == ScalarFunction.CASE;
        List<Expression> branches = new ArrayList<>();
        for (int index = 0; index < argumentIndex; index += isCase ? 2 : 1) {
            Expression argument = earlierArguments.get(index);
            branches.add(
                    isCase
                            ? argument
                            : Calls.createPredicate(
                                    ScalarFunction.NOT, Calls.createPredicate(ScalarFunction.IS_NULL, argument)));
            branches.add(isCase && index == argumentIndex - 1 ? Expression.TRUE : Expression.FALSE);
        }
        branches.add(isCase && argumentIndex % 2 == 1 ? Expression.FALSE : Expression.TRUE);
        Expression guard = Calls.createCall(ScalarFunction.CASE, ColumnType.BOOLEAN, branches);
        return callGuard.equals(Expression.TRUE)
                ? guard
                : Calls.createPredicate(ScalarFunction.CASE, callGuard, guard, Expression.FALSE);
    }

    /** Makes the parts of {@code expression} that can fail and read none of {@code innerIds} NULL unless {@code guard} holds. */
    static Expression guardOperands(Expression expression, BitSet innerIds, Expression guard) {
        if (!(expression instanceof Call call) || !Expressions.canFail(call)) {
            return expression;
        }
        return Relations.readsAny(call, innerIds)
                ? new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> guardOperands(argument, innerIds, guard))
                                .toList(),
                        call.type())
                : Calls.createCall(ScalarFunction.CASE, call.type(), guard, call, new Constant(null, call.type()));
    }

    /** Returns the value that {@code operand}, a result of {@link #guardOperands}, has where {@code guard} holds. */
    static Expression removeGuard(Expression operand, Expression guard) {
        return operand instanceof Call call
                        && call.function() == ScalarFunction.CASE
                        && call.arguments().getFirst().equals(guard)
                ? call.arguments().get(1)
                : operand;
    }
}
