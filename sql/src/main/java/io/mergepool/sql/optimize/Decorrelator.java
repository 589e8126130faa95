package io.mergepool.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a subquery that reads columns of one outer relation into an uncorrelated relation and the condition on which
 * to join it. Where it can, it lifts the correlated conditions out of the subquery; otherwise it uses {@link
 * DomainPushdown}. Columns of queries further out count as constants, and are removed when their own turn comes.
 */
public final class Decorrelator {
    private final ColumnAllocator allocator;
    private final BitSet outerIds;
    private final DomainSource domainSource;

    /**
     * For each outer row, the subquery's rows are those of {@code relation} that satisfy {@code conjuncts}.
     *
     * @param outputs the requested expressions, over the outer columns and those of {@code relation}
     */
    public record JoinInput(Relation relation, List<Expression> conjuncts, List<Expression> outputs) {
        JoinInput(Relation relation, List<Expression> conjuncts) {
            this(relation, conjuncts, List.of());
        }
    }

    /** A relation in which each outer row selects one value of {@code keys}. */
    private record KeyedInput(Relation relation, List<Expression> conjuncts, List<ColumnReference> keys) {}

    /** @param domainSource evaluated only if lifting is impossible */
    public Decorrelator(ColumnAllocator allocator, BitSet outerIds, DomainSource domainSource) {
        this.allocator = allocator;
        this.outerIds = outerIds;
        this.domainSource = domainSource;
    }

    /** Decorrelates {@code subquery}, keeping all its columns. */
    public JoinInput decorrelateRows(Relation subquery) {
        JoinInput lifted = liftConditions(subquery);
        return lifted != null ? lifted : pushDomain(subquery);
    }

    /** Decorrelates a subquery of which only the rows that satisfy {@code condition} matter, not its columns. */
    public JoinInput decorrelateMatches(Relation subquery, Expression condition) {
        JoinInput inlined = inlineComputations(subquery, condition);
        JoinInput input = decorrelateRows(inlined.relation());
        return new JoinInput(input.relation(), Relations.concatenateLists(input.conjuncts(), inlined.outputs()));
    }

    /** Decorrelates a subquery of at most one row. After a LEFT join, the only output is {@code value}. */
    public JoinInput decorrelateValue(Relation subquery, Expression value) {
        JoinInput inlined = inlineComputations(subquery, value);
        if (!(inlined.relation() instanceof Relation.Aggregate aggregate)
                || !aggregate.groups().isEmpty()
                || !isCorrelated(aggregate)) {
            boolean hasOneRow = hasOneRow(inlined.relation());
            JoinInput input = hasOneRow ? inlined : decorrelateRows(subquery);
            return hasOneRow ? input : new JoinInput(input.relation(), input.conjuncts(), List.of(value));
        }
        KeyedInput keyed = findKeys(liftConditions(aggregate.input()));
        KeyedInput input = keyed != null ? keyed : requireNonNull(findKeys(pushDomain(aggregate.input())));
        Substitution emptyResults = new Substitution(
                aggregate.results(), DomainPushdown.restoreCounts(aggregate.calls(), aggregate.results()));
        return new JoinInput(
                new Relation.Aggregate(input.relation(), input.keys(), aggregate.calls(), aggregate.results()),
                input.conjuncts(),
                emptyResults.applyToAll(inlined.outputs()));
    }

    /** Like {@link #decorrelateValue}, but the result shows only new columns, so a part of {@code subquery} can be joined again. */
    public JoinInput decorrelateWithNewColumns(Relation subquery, Expression value) {
        JoinInput input = decorrelateValue(subquery, value);
        List<ColumnReference> columns = input.relation().getColumns();
        List<ColumnReference> newColumns = allocator.createColumns(columns);
        Substitution renaming = new Substitution(columns, newColumns);
        return columns.isEmpty()
                ? input
                : new JoinInput(
                        Relations.renameColumns(input.relation(), columns, newColumns),
                        renaming.applyToAll(input.conjuncts()),
                        renaming.applyToAll(input.outputs()));
    }

    /** Returns a scalar subquery without the last computations, if its only output can evaluate them after the join. */
    public static JoinInput inlineScalar(Relation subquery, Expression value) {
        JoinInput inlined = inlineComputations(subquery, value);
        return hasOneRow(inlined.relation()) ? inlined : new JoinInput(subquery, List.of(), List.of(value));
    }

    private static boolean hasOneRow(Relation relation) {
        return relation.equals(Relation.Rows.SINGLE_ROW) || Relations.isGlobalAggregate(relation);
    }

    private static JoinInput inlineComputations(Relation relation, Expression output) {
        if (relation instanceof Relation.Compute compute) {
            Substitution substitution = new Substitution(compute.results(), compute.expressions());
            if (substitution.isCheapFor(output)) {
                return inlineComputations(compute.input(), substitution.applyTo(output));
            }
        }
        return new JoinInput(relation, List.of(), List.of(output));
    }

    private JoinInput pushDomain(Relation subquery) {
        List<ColumnReference> outerColumns = Relations.findOuterColumns(subquery).stream()
                .filter(column -> outerIds.get(column.index()))
                .toList();
        DomainPushdown pushdown = domainSource.createPushdown(allocator, outerColumns);
        DomainPushdown.Expanded expanded = pushdown.expandRelation(subquery);
        return new JoinInput(expanded.relation(), pushdown.matchOuterRow(expanded));
    }

    private boolean isCorrelated(Relation relation) {
        return Relations.collectIds(Relations.findOuterColumns(relation)).intersects(outerIds);
    }

    private @Nullable JoinInput liftConditions(Relation relation) {
        if (!isCorrelated(relation)) {
            return new JoinInput(relation, List.of());
        }
        return switch (relation) {
            case Relation.Filter filter -> addConjuncts(liftConditions(filter.input()), filter.conjuncts());
            case Relation.Compute compute -> {
                boolean isMovable = compute.expressions().stream()
                        .noneMatch(
                                expression -> Relations.readsAny(expression, outerIds) || Calls.isPartial(expression));
                JoinInput input = isMovable ? liftConditions(compute.input()) : null;
                yield input == null
                        ? null
                        : new JoinInput(
                                new Relation.Compute(input.relation(), compute.expressions(), compute.results()),
                                input.conjuncts());
            }
            case Relation.Join join -> liftFromJoin(join);
            case Relation.Aggregate aggregate when aggregate.groups().isEmpty() -> null;
            case Relation.Aggregate _, Relation.Window _, Relation.Order _ -> {
                KeyedInput input = findKeys(liftConditions(relation.getInputs().getFirst()));
                yield input == null
                        ? null
                        : new JoinInput(
                                DomainPushdown.partitionOperator(relation, input.relation(), input.keys(), allocator),
                                input.conjuncts());
            }
            default -> null;
        };
    }

    private @Nullable JoinInput liftFromJoin(Relation.Join join) {
        JoinInput left = liftConditions(join.left());
        if (left == null || join.kind() == JoinKind.FULL) {
            return null;
        }
        if (join.kind() != JoinKind.INNER) {
            return isCorrelated(join.right())
                            || Relations.collectIds(join.conjuncts()).intersects(outerIds)
                    ? null
                    : new JoinInput(
                            new Relation.Join(
                                    join.kind(), left.relation(), join.right(), join.conjuncts(), join.mark()),
                            left.conjuncts());
        }
        JoinInput right = liftConditions(join.right());
        if (right == null) {
            return null;
        }
        Relation product = new Relation.Join(JoinKind.INNER, left.relation(), right.relation(), List.of());
        return addConjuncts(
                new JoinInput(product, Relations.concatenateLists(left.conjuncts(), right.conjuncts())),
                join.conjuncts());
    }

    private @Nullable JoinInput addConjuncts(@Nullable JoinInput input, List<Expression> conditions) {
        if (input == null) {
            return null;
        }
        List<Expression> lifted = new ArrayList<>(input.conjuncts());
        List<Expression> local = new ArrayList<>();
        for (Expression conjunct : Simplifier.simplifyFilter(conditions)) {
            boolean isLifted =
                    Relations.readsAny(conjunct, outerIds) || (!lifted.isEmpty() && Calls.isPartial(conjunct));
            (isLifted ? lifted : local).add(conjunct);
        }
        // Two tables that are joined only through an outer column would otherwise form a cross product.
        Map<Expression, Expression> innerSides = new HashMap<>();
        for (Expression conjunct : lifted) {
            Predicates.Equality equality = Predicates.findEquality(conjunct, outerIds);
            if (equality != null && !equality.matchesNulls() && !Expressions.canFail(conjunct)) {
                Expression earlierSide = innerSides.putIfAbsent(equality.left(), equality.right());
                if (earlierSide != null) {
                    local.add(Calls.createPredicate(ScalarFunction.EQUAL, earlierSide, equality.right()));
                }
            }
        }
        return new JoinInput(Relations.addFilter(input.relation(), local), lifted);
    }

    /** Returns null unless each conjunct is an equality with the outer row, or reads nothing of the subquery. */
    private @Nullable KeyedInput findKeys(@Nullable JoinInput input) {
        if (input == null) {
            return null;
        }
        Relation relation = input.relation();
        BitSet innerIds = relation.getColumnIds();
        List<Expression> conjuncts = new ArrayList<>();
        Set<ColumnReference> keys = new LinkedHashSet<>();
        for (Expression conjunct : input.conjuncts()) {
            if (!Relations.readsAny(conjunct, innerIds)) {
                conjuncts.add(conjunct);
                continue;
            }
            Predicates.Equality equality = Predicates.findEquality(conjunct, innerIds);
            if (equality == null) {
                return null;
            }
            ColumnReference key = equality.left() instanceof ColumnReference column
                    ? column
                    : allocator.createColumn(equality.left().type());
            if (!key.equals(equality.left())) {
                relation = new Relation.Compute(relation, List.of(equality.left()), List.of(key));
            }
            keys.add(key);
            conjuncts.add(Calls.createPredicate(((Call) conjunct).function(), equality.right(), key));
        }
        return new KeyedInput(relation, conjuncts, List.copyOf(keys));
    }
}
