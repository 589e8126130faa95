package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows from a condition. */
final class Predicates {
    private Predicates() {}

    /** The two sides of an equality, in the order of the inputs that they read. */
    record Equality(Expression left, Expression right, boolean matchesNulls) {}

    /** Returns null unless one side of {@code conjunct} reads only {@code leftIds}, and the other only other columns. */
    static @Nullable Equality findEquality(Expression conjunct, BitSet leftIds) {
        if (conjunct instanceof Call call
                && (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IS_NOT_DISTINCT)) {
            for (List<Expression> sides :
                    List.of(call.arguments(), call.arguments().reversed())) {
                BitSet firstIds = Expressions.collectColumns(sides.getFirst());
                BitSet secondIds = Expressions.collectColumns(sides.getLast());
                if (!firstIds.isEmpty()
                        && !secondIds.isEmpty()
                        && Relations.isSubset(firstIds, leftIds)
                        && !secondIds.intersects(leftIds)) {
                    return new Equality(sides.getFirst(), sides.getLast(), call.function() != ScalarFunction.EQUAL);
                }
            }
        }
        return null;
    }

    /** Returns whether {@code conjuncts} reject every row in which all of {@code columnIds} are NULL. */
    static boolean rejectNulls(List<Expression> conjuncts, BitSet columnIds) {
        return conjuncts.stream().anyMatch(conjunct -> !Calls.isPartial(conjunct) && rejectsNulls(conjunct, columnIds));
    }

    private static boolean rejectsNulls(Expression condition, BitSet columnIds) {
        if (!(condition instanceof Call call)) {
            return propagatesNull(condition, columnIds);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND -> arguments.stream().anyMatch(argument -> rejectsNulls(argument, columnIds));
            case OR -> arguments.stream().allMatch(argument -> rejectsNulls(argument, columnIds));
            case NOT ->
                propagatesNull(call, columnIds)
                        || Calls.findArguments(arguments.getFirst(), ScalarFunction.IS_NULL).stream()
                                .anyMatch(operand -> propagatesNull(operand, columnIds));
            default -> propagatesNull(call, columnIds);
        };
    }

    private static boolean propagatesNull(Expression expression, BitSet columnIds) {
        return switch (expression) {
            case ColumnReference column -> columnIds.get(column.index());
            case Constant _ -> false;
            case Call call ->
                call.function().isStrict()
                        && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columnIds));
        };
    }

    /** Returns a condition on {@code columnIds} alone that {@code condition} implies and that cannot fail. */
    static Expression deriveRestriction(Expression condition, BitSet columnIds) {
        if (condition instanceof Call call
                && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)) {
            return Calls.createConnective(
                    call.function(),
                    call.arguments().stream()
                            .map(argument -> deriveRestriction(argument, columnIds))
                            .toList());
        }
        return Relations.readsOnly(condition, columnIds) && !Expressions.canFail(condition)
                ? condition
                : Expression.TRUE;
    }

    /** Restates for {@code target} those of {@code conjuncts} that compare the equal {@code source} with constants. */
    static List<Expression> transferComparisons(List<Expression> conjuncts, Expression source, Expression target) {
        List<Expression> transferred = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Call call
                    && (call.function().isComparison() || call.function() == ScalarFunction.IN)
                    && call.arguments().getLast() instanceof Constant
                    && call.arguments().getFirst().equals(source)
                    && !Expressions.canFail(target)) {
                List<Expression> arguments = new ArrayList<>(call.arguments());
                arguments.set(0, target);
                transferred.add(new Call(call.function(), arguments, ColumnType.BOOLEAN));
            }
        }
        return transferred;
    }

    /** Returns conjuncts that hold for every row of {@code relation}. */
    static List<Expression> collectGuarantees(Relation relation) {
        return switch (relation) {
            case Relation.Filter filter ->
                Relations.concatenateLists(collectGuarantees(filter.input()), filter.conjuncts());
            case Relation.Join join
            when join.kind() == JoinKind.INNER ->
                Relations.concatenateLists(collectGuarantees(join.left()), collectGuarantees(join.right()));
            case Relation.Join join when join.kind() != JoinKind.FULL -> collectGuarantees(join.left());
            case Relation.Compute _, Relation.Order _ ->
                collectGuarantees(relation.getInputs().getFirst());
            default -> List.of();
        };
    }
}
