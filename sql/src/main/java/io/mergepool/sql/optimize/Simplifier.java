package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Reciprocals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Rewrites expressions into the normal form that {@link ScalarFunction} describes, keeping three-valued logic. */
public final class Simplifier {
    private Simplifier() {}

    public static Expression simplifyExpression(Expression expression) {
        if (!(expression instanceof Call original)) {
            return expression;
        }
        Call call = RoundingChecks.removeChecks(original);
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        for (Expression argument : call.arguments()) {
            arguments.add(simplifyExpression(argument));
            if (call.function().isStrict() && Calls.isNull(arguments.getLast())) {
                return new Constant(null, call.type());
            }
        }
        return switch (call.function()) {
            case AND, OR -> simplifyConnective(call.function(), arguments);
            case TAG_TIME -> arguments.getFirst();
            case NOT -> negateCondition(arguments.getFirst());
            case CASE -> simplifyCase(arguments, call.type());
            case COALESCE -> simplifyCoalesce(arguments, call.type());
            case DIVIDE, CHECKED_DIVIDE, STICKY_DIVIDE -> simplifyQuotient(call.function(), arguments, call.type());
            default ->
                call.function().isComparison()
                        ? ComparisonSimplifier.simplifyComparison(
                                call.function(), arguments.getFirst(), arguments.getLast())
                        : Calls.createCall(call.function(), call.type(), arguments);
        };
    }

    /** Multiplies by the divisor's reciprocal, which is faster, if {@code type} holds all digits of that product. */
    private static Expression simplifyQuotient(ScalarFunction division, List<Expression> arguments, ColumnType type) {
        Expression dividend = arguments.getFirst();
        Constant reciprocal = type.kind() == TypeKind.DECIMAL ? Reciprocals.findReciprocal(arguments.getLast()) : null;
        return reciprocal != null && dividend.type().scale() + reciprocal.type().scale() <= type.scale()
                ? Calls.createCall(ScalarFunction.MULTIPLY, type, dividend, reciprocal)
                : Calls.createCall(division, type, arguments);
    }

    /** Simplifies the conjuncts of a filter, where NULL acts as FALSE. If no row can pass, returns FALSE alone. */
    public static List<Expression> simplifyFilter(List<Expression> conjuncts) {
        if (conjuncts.isEmpty()) {
            return conjuncts;
        }
        return Expressions.splitConjuncts(replaceUnknown(simplifyExpression(Expressions.combineConjuncts(conjuncts))));
    }

    private static Expression replaceUnknown(Expression condition) {
        if (!(condition instanceof Call call)) {
            return Calls.isNull(condition) ? Expression.FALSE : condition;
        }
        List<Expression> arguments = call.arguments();
        if (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR) {
            List<Expression> operands =
                    arguments.stream().map(Simplifier::replaceUnknown).toList();
            return operands.equals(arguments) ? call : simplifyConnective(call.function(), operands);
        }
        if (call.function() == ScalarFunction.IS_NOT_DISTINCT && arguments.getLast() instanceof Constant constant) {
            return constant.value() == null
                    ? Calls.createPredicate(ScalarFunction.IS_NULL, arguments.getFirst())
                    : ComparisonSimplifier.simplifyComparison(ScalarFunction.EQUAL, arguments.getFirst(), constant);
        }
        return call;
    }

    private static Expression negateCondition(Expression condition) {
        if (condition instanceof Call call) {
            ScalarFunction function = call.function();
            if (function == ScalarFunction.NOT) {
                return call.arguments().getFirst();
            } else if (function.isComparison()) {
                return new Call(function.negateComparison(), call.arguments(), ColumnType.BOOLEAN);
            } else if (function == ScalarFunction.AND || function == ScalarFunction.OR) {
                return simplifyConnective(
                        function == ScalarFunction.AND ? ScalarFunction.OR : ScalarFunction.AND,
                        call.arguments().stream()
                                .map(Simplifier::negateCondition)
                                .toList());
            }
        }
        return Calls.createPredicate(ScalarFunction.NOT, condition);
    }

    private static Expression simplifyConnective(ScalarFunction connective, List<Expression> arguments) {
        boolean isOr = connective == ScalarFunction.OR;
        Set<Expression> operands = new LinkedHashSet<>();
        for (Expression argument : arguments) {
            operands.addAll(isOr ? Expressions.splitDisjuncts(argument) : Expressions.splitConjuncts(argument));
        }
        Expression decisiveValue = isOr ? Expression.TRUE : Expression.FALSE;
        if (operands.contains(decisiveValue)) {
            return decisiveValue;
        }
        operands.remove(isOr ? Expression.FALSE : Expression.TRUE);
        return isOr && operands.size() > 1
                ? factorDisjuncts(mergeEqualities(operands))
                : Calls.createConnective(connective, List.copyOf(operands));
    }

    /** Replaces the disjuncts that equate one expression with constants by an IN. */
    private static List<Expression> mergeEqualities(Set<Expression> disjuncts) {
        Map<Expression, Set<Expression>> argumentsByOperand = new HashMap<>();
        for (Expression disjunct : disjuncts) {
            if (disjunct instanceof Call call && isConstantEquality(call)) {
                argumentsByOperand
                        .computeIfAbsent(call.arguments().getFirst(), _ -> new LinkedHashSet<>())
                        .addAll(call.arguments());
            }
        }
        List<Expression> merged = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            if (!(disjunct instanceof Call call) || !isConstantEquality(call)) {
                merged.add(disjunct);
                continue;
            }
            Set<Expression> arguments =
                    argumentsByOperand.remove(call.arguments().getFirst());
            if (arguments != null) {
                merged.add(
                        arguments.size() == 2
                                ? call
                                : new Call(ScalarFunction.IN, List.copyOf(arguments), ColumnType.BOOLEAN));
            }
        }
        return merged;
    }

    private static boolean isConstantEquality(Call call) {
        return (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IN)
                && call.arguments().getLast() instanceof Constant;
    }

    /** Turns (a AND b) OR (a AND c) into a AND (b OR c), which can make a a join key. */
    private static Expression factorDisjuncts(List<Expression> disjuncts) {
        Set<Expression> commonConjuncts = new LinkedHashSet<>(Expressions.splitConjuncts(disjuncts.getFirst()));
        commonConjuncts.removeIf(Calls::isPartial);
        for (int index = 1; index < disjuncts.size() && !commonConjuncts.isEmpty(); index++) {
            commonConjuncts.retainAll(new HashSet<>(Expressions.splitConjuncts(disjuncts.get(index))));
        }
        if (disjuncts.size() == 1 || commonConjuncts.isEmpty()) {
            return Calls.createConnective(ScalarFunction.OR, disjuncts);
        }
        List<Expression> remainders = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(disjunct));
            conjuncts.removeAll(commonConjuncts);
            remainders.add(Expressions.combineConjuncts(conjuncts));
        }
        List<Expression> factors = new ArrayList<>(commonConjuncts);
        factors.add(simplifyConnective(ScalarFunction.OR, remainders));
        return simplifyConnective(ScalarFunction.AND, factors);
    }

    private static Expression simplifyCase(List<Expression> arguments, ColumnType type) {
        List<Expression> retained = new ArrayList<>();
        int index = 0;
        for (; index + 1 < arguments.size() && !arguments.get(index).equals(Expression.TRUE); index += 2) {
            if (!(arguments.get(index) instanceof Constant)) {
                retained.addAll(arguments.subList(index, index + 2));
            }
        }
        retained.add(arguments.get(Math.min(index + 1, arguments.size() - 1)));
        return retained.size() == 1 ? retained.getFirst() : new Call(ScalarFunction.CASE, retained, type);
    }

    private static Expression simplifyCoalesce(List<Expression> arguments, ColumnType type) {
        List<Expression> retained = new ArrayList<>();
        for (Expression argument : arguments) {
            if (!Calls.isNull(argument) && (retained.isEmpty() || !(retained.getLast() instanceof Constant))) {
                retained.add(argument);
            }
        }
        return retained.size() == 1 ? retained.getFirst() : Calls.createCall(ScalarFunction.COALESCE, type, retained);
    }
}
