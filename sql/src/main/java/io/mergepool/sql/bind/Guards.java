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
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;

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

    /** Returns true only if {@code other} is TRUE for every row for which {@code guard} is. */
    static boolean impliesGuard(Expression guard, Expression other) {
        if (guard.equals(Expression.FALSE) || other.equals(Expression.TRUE) || guard.equals(other)) {
            return true;
        }
        List<Expression> branches = Calls.findArguments(guard, ScalarFunction.CASE);
        if (isConjunction(branches) && impliesGuard(branches.getFirst(), other)) {
            return true;
        }
        List<Expression> otherBranches = Calls.findArguments(other, ScalarFunction.CASE);
        if (otherBranches.isEmpty() || branches.size() < otherBranches.size()) {
            return false;
        }
        for (int index = 0; index + 1 < otherBranches.size(); index += 2) {
            if (!branches.get(index).equals(otherBranches.get(index))
                    || !impliesGuard(branches.get(index + 1), otherBranches.get(index + 1))) {
                return false;
            }
        }
        return impliesGuard(
                branches.size() == otherBranches.size() ? branches.getLast() : Expression.TRUE,
                otherBranches.getLast());
    }

    /** Returns whether a CASE with {@code branches} is TRUE only if its first condition is. */
    private static boolean isConjunction(List<Expression> branches) {
        return branches.size() == 3 && branches.getLast().equals(Expression.FALSE);
    }

    /** Returns a guard that {@code guard} implies, and that reads none of {@code excludedIds}. */
    static Expression weakenGuard(Expression guard, BitSet excludedIds) {
        return Relations.readsAny(guard, excludedIds)
                ? Calls.createPredicate(
                        ScalarFunction.CASE,
                        weakenCondition(guard, excludedIds, true),
                        Expression.TRUE,
                        Expression.FALSE)
                : guard;
    }

    /** @param mayFail false if an omitted condition may have kept {@code condition} from failing */
    private static Expression weakenCondition(Expression condition, BitSet excludedIds, boolean mayFail) {
        if (canRetain(condition, excludedIds, mayFail)) {
            return condition;
        }
        if (!(condition instanceof Call call)) {
            return Expression.TRUE;
        }
        return switch (call.function()) {
            case AND, OR -> {
                List<Expression> operands = new ArrayList<>();
                visitOperands(
                        call.arguments(),
                        excludedIds,
                        mayFail,
                        (operand, mayOperandFail) ->
                                operands.add(weakenCondition(operand, excludedIds, mayOperandFail)));
                yield Calls.createConnective(call.function(), operands);
            }
            case NOT ->
                Calls.createPredicate(
                        ScalarFunction.NOT, retainDisjuncts(call.arguments().getFirst(), excludedIds, mayFail));
            case CASE -> weakenBranches(call.arguments(), excludedIds, mayFail);
            default -> Expression.TRUE;
        };
    }

    private static Expression weakenBranches(List<Expression> branches, BitSet excludedIds, boolean mayFirstFail) {
        List<Expression> retained = new ArrayList<>();
        boolean mayFail = mayFirstFail;
        for (int index = 0; index + 1 < branches.size(); index += 2) {
            Expression condition = branches.get(index);
            Expression result = branches.get(index + 1);
            if (canRetain(condition, excludedIds, mayFail)) {
                Collections.addAll(retained, condition, weakenCondition(result, excludedIds, mayFail));
                continue;
            }
            // The branch is taken only if it may give TRUE. Any other row continues with the next one.
            if (result.equals(Expression.FALSE)) {
                Collections.addAll(retained, retainDisjuncts(condition, excludedIds, mayFail), Expression.FALSE);
            } else {
                Collections.addAll(
                        retained,
                        Calls.createPredicate(
                                ScalarFunction.AND,
                                weakenCondition(condition, excludedIds, mayFail),
                                weakenCondition(result, excludedIds, false)),
                        Expression.TRUE);
            }
            mayFail = false;
        }
        retained.add(weakenCondition(branches.getLast(), excludedIds, mayFail));
        return retained.size() == 1
                ? retained.getFirst()
                : Calls.createCall(ScalarFunction.CASE, ColumnType.BOOLEAN, retained);
    }

    /** Returns the OR of the disjuncts that can be retained. It implies {@code condition}, and is FALSE wherever that is. */
    private static Expression retainDisjuncts(Expression condition, BitSet excludedIds, boolean mayFail) {
        List<Expression> disjuncts = new ArrayList<>(List.of(Expression.FALSE));
        visitOperands(Expressions.splitDisjuncts(condition), excludedIds, mayFail, (disjunct, mayDisjunctFail) -> {
            if (canRetain(disjunct, excludedIds, mayDisjunctFail)) {
                disjuncts.add(disjunct);
            }
        });
        return Calls.createConnective(ScalarFunction.OR, disjuncts);
    }

    /**
     * Passes each operand of an AND or OR with its {@code mayFail}. Operands have no promised order, but one that fails for
     * ordinary values may rely on an earlier one that is omitted.
     */
    private static void visitOperands(
            List<Expression> operands, BitSet excludedIds, boolean mayFail, BiConsumer<Expression, Boolean> visitor) {
        boolean followsOmittedOperand = false;
        for (Expression operand : operands) {
            visitor.accept(operand, mayFail && !(followsOmittedOperand && Calls.isPartial(operand)));
            followsOmittedOperand |= Relations.readsAny(operand, excludedIds);
        }
    }

    private static boolean canRetain(Expression condition, BitSet excludedIds, boolean mayFail) {
        return !Relations.readsAny(condition, excludedIds) && (mayFail || !Expressions.canFail(condition));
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
