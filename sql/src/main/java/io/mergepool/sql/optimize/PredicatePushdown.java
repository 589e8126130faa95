package io.mergepool.sql.optimize;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.PlanningTimer;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Simplifies expressions, moves each condition as close to the scans as it can go, and has inner joins ordered. */
final class PredicatePushdown {
    private static final int MAX_JOIN_INPUT_COUNT = 256;

    private final CardinalityEstimator estimator;

    private final Map<Integer, Integer> useCountsBySharedId = new HashMap<>();
    private final Map<Integer, Relation> resultsBySharedId = new HashMap<>();
    private final CopyBudget copies = new CopyBudget();

    /** Prepares to optimize {@code root} and its subtrees. */
    PredicatePushdown(CardinalityEstimator estimator, Relation root) {
        this.estimator = estimator;
        countUses(root);
    }

    private void countUses(Relation relation) {
        if (!(relation instanceof Relation.Shared shared)
                || useCountsBySharedId.merge(shared.sharedId(), 1, Integer::sum) == 1) {
            relation.getInputs().forEach(this::countUses);
        }
    }

    private boolean isUsedOnce(Relation.Shared shared) {
        return useCountsBySharedId.getOrDefault(shared.sharedId(), 1) == 1;
    }

    /** Returns the rows of {@code relation} that satisfy {@code conditions}. */
    Relation pushConditions(Relation relation, List<Expression> conditions) {
        PlanningTimer.checkActive();
        if (relation instanceof Relation.Filter filter) {
            return pushConditions(filter.input(), Relations.concatenateLists(filter.conjuncts(), conditions));
        }
        if (relation instanceof Relation.Shared shared && isUsedOnce(shared)) {
            return pushConditions(shared.input(), conditions);
        }
        List<Expression> conjuncts = Simplifier.simplifyFilter(conditions);
        if (conjuncts.contains(Expression.FALSE)
                || (relation instanceof Relation.Order order && order.rowLimit() == 0)) {
            return createEmpty(relation);
        }
        List<Expression> remaining = new ArrayList<>(conjuncts);
        Relation result = switch (relation) {
            case Relation.Scan _, Relation.Rows _, Relation.Filter _ -> relation;
            case Relation.Compute compute -> {
                Substitution substitution = new Substitution(compute.results(), compute.expressions());
                yield new Relation.Compute(
                        pushConditions(
                                compute.input(),
                                substitution.applyToAll(removeMatching(
                                        remaining,
                                        conjunct -> substitution.isCheapFor(conjunct)
                                                && copies.tryAddSize(substitution.measureGrowth(conjunct))))),
                        compute.expressions().stream()
                                .map(Simplifier::simplifyExpression)
                                .toList(),
                        compute.results());
            }
            case Relation.Aggregate aggregate ->
                new Relation.Aggregate(
                        pushConditions(aggregate.input(), removeReading(remaining, aggregate.groups())),
                        aggregate.groups(),
                        aggregate.calls(),
                        aggregate.results());
            case Relation.Window window ->
                new Relation.Window(
                        pushConditions(window.input(), removeReading(remaining, window.partitionColumns())),
                        window.partitionColumns(),
                        window.sortKeys(),
                        window.calls(),
                        window.results());
            case Relation.Order order ->
                new Relation.Order(
                        pushConditions(order.input(), removeMatching(remaining, _ -> !order.dropsRows())),
                        order.sortKeys(),
                        order.offset(),
                        order.rowLimit());
            case Relation.Union union ->
                pushIntoUnion(
                        union,
                        removeMatching(
                                remaining,
                                conjunct -> copies.tryAddSize(
                                        (union.inputs().size() - 1) * Expressions.measureSize(conjunct))));
            case Relation.Shared shared -> optimizeShared(shared);
            case Relation.Join join -> pushIntoJoin(reduceOuterJoin(join, conjuncts), remaining);
        };
        return Relations.addFilter(result, remaining);
    }

    private Relation optimizeShared(Relation.Shared shared) {
        Relation result = resultsBySharedId.get(shared.sharedId());
        if (result == null) {
            result = Relations.mapInputs(shared, input -> pushConditions(input, List.of()));
            resultsBySharedId.put(shared.sharedId(), result);
        }
        return result;
    }

    private static Relation createEmpty(Relation relation) {
        return new Relation.Rows(relation.getColumns(), List.of());
    }

    /** A partial conjunct does not pass an earlier one that stays, which may be its guard. */
    private static List<Expression> removeMatching(List<Expression> conjuncts, Predicate<Expression> isMovable) {
        List<Expression> moved = new ArrayList<>();
        List<Expression> retained = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            boolean moves = isMovable.test(conjunct) && (retained.isEmpty() || !Calls.isPartial(conjunct));
            (moves ? moved : retained).add(conjunct);
        }
        conjuncts.clear();
        conjuncts.addAll(retained);
        return moved;
    }

    private static List<Expression> removeReading(List<Expression> conjuncts, List<ColumnReference> columns) {
        BitSet columnIds = Relations.collectIds(columns);
        return removeMatching(conjuncts, conjunct -> !columns.isEmpty() && Relations.readsOnly(conjunct, columnIds));
    }

    private Relation pushIntoUnion(Relation.Union union, List<Expression> conjuncts) {
        List<Relation> inputs = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            Substitution substitution =
                    new Substitution(union.columns(), union.inputColumns().get(index));
            inputs.add(pushConditions(union.inputs().get(index), substitution.applyToAll(conjuncts)));
        }
        return new Relation.Union(inputs, union.inputColumns(), union.columns());
    }

    /** Drops the NULL-extended rows that {@code conjuncts} reject anyway. */
    private static Relation.Join reduceOuterJoin(Relation.Join join, List<Expression> conjuncts) {
        if (conjuncts.isEmpty() || (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.FULL)) {
            return join;
        }
        boolean keepsLeft = !Predicates.rejectNulls(conjuncts, join.right().getColumnIds());
        boolean keepsRight = join.kind() == JoinKind.FULL
                && !Predicates.rejectNulls(conjuncts, join.left().getColumnIds());
        if (keepsRight) {
            return keepsLeft ? join : new Relation.Join(JoinKind.LEFT, join.right(), join.left(), join.conjuncts());
        }
        return new Relation.Join(
                keepsLeft ? JoinKind.LEFT : JoinKind.INNER, join.left(), join.right(), join.conjuncts());
    }

    /** Removes from {@code remaining} the conjuncts that the result enforces. */
    private Relation pushIntoJoin(Relation.Join join, List<Expression> remaining) {
        return switch (join.kind()) {
            case INNER, SEMI, ANTI -> planJoinGraph(join, removeMatching(remaining, _ -> true));
            case LEFT, MARK ->
                attachRight(
                        pushConditions(
                                join.left(),
                                removeReading(remaining, join.left().getColumns())),
                        join);
            case FULL ->
                new Relation.Join(
                        JoinKind.FULL,
                        pushConditions(join.left(), List.of()),
                        pushConditions(join.right(), List.of()),
                        Simplifier.simplifyFilter(join.conjuncts()));
        };
    }

    /** Joins the optimized {@code left} as {@code join} does, whose unmatched right rows do not matter. */
    private Relation.Join attachRight(Relation left, Relation.Join join) {
        List<Expression> conjuncts = new ArrayList<>(Simplifier.simplifyFilter(join.conjuncts()));
        BitSet leftIds = left.getColumnIds();
        BitSet rightIds = join.right().getColumnIds();
        List<Expression> rightConjuncts =
                removeMatching(conjuncts, conjunct -> Relations.readsOnly(conjunct, rightIds));
        List<Expression> guarantees = Predicates.collectGuarantees(left);
        for (Expression conjunct : conjuncts) {
            Predicates.Equality equality = Predicates.findEquality(conjunct, leftIds);
            if (equality != null) {
                Predicates.transferComparisons(guarantees, equality.left(), equality.right()).stream()
                        .filter(copies::tryAddCopy)
                        .forEach(rightConjuncts::add);
            }
            Expression restriction = Predicates.deriveRestriction(conjunct, rightIds);
            if (copies.tryAddCopy(restriction)) {
                rightConjuncts.add(restriction);
            }
        }
        return new Relation.Join(
                join.kind(), left, pushConditions(join.right(), rightConjuncts), conjuncts, join.mark());
    }

    private Relation planJoinGraph(Relation.Join root, List<Expression> outerConjuncts) {
        List<Relation> inputs = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        List<Relation.Join> filteringJoins = new ArrayList<>();
        flattenJoins(root, inputs, conditions, filteringJoins);
        if (inputs.size() > MAX_JOIN_INPUT_COUNT) {
            throw createInvalidArgument(
                    "A query joins more than the limit of %d tables and subqueries".formatted(MAX_JOIN_INPUT_COUNT));
        }
        conditions.addAll(outerConjuncts);
        List<Expression> conjuncts = new ArrayList<>(Simplifier.simplifyFilter(conditions));
        if (conjuncts.contains(Expression.FALSE)) {
            return createEmpty(root);
        }
        // A scalar subquery may have several rows for an outer row that another condition rejects.
        List<Expression> finalConjuncts =
                conjuncts.stream().filter(PredicatePushdown::checksRowCount).toList();
        conjuncts.removeAll(finalConjuncts);
        JoinGraph graph = new JoinGraph(inputs, conjuncts, copies);
        for (int index = 0; index < inputs.size(); index++) {
            inputs.set(
                    index,
                    applySemiJoins(pushConditions(inputs.get(index), graph.getRestrictions(index)), filteringJoins));
        }
        Relation result =
                inputs.size() == 1 ? inputs.getFirst() : new JoinOrderer(graph, inputs, estimator).orderJoins();
        for (Relation.Join join : filteringJoins) {
            result = attachRight(result, join);
        }
        return Relations.addFilter(result, finalConjuncts);
    }

    /** Returns whether {@code expression} uses a correlated scalar subquery that is not known to have one row. */
    private static boolean checksRowCount(Expression expression) {
        return expression instanceof Call call
                && ((call.function() == ScalarFunction.SINGLE_VALUE
                                && !(call.arguments().getFirst() instanceof ColumnReference))
                        || call.arguments().stream().anyMatch(PredicatePushdown::checksRowCount));
    }

    /** Applies and removes those of {@code filteringJoins} that are expected to shrink {@code input} by themselves. */
    private Relation applySemiJoins(Relation input, List<Relation.Join> filteringJoins) {
        Relation result = input;
        for (Iterator<Relation.Join> joins = filteringJoins.iterator(); joins.hasNext(); ) {
            Relation.Join join = joins.next();
            BitSet leftIds = Relations.collectIds(join.conjuncts());
            leftIds.andNot(join.right().getColumnIds());
            if (join.kind() == JoinKind.SEMI
                    && Relations.isSubset(leftIds, input.getColumnIds())
                    && estimator.estimateRows(join.right()) < estimator.estimateRows(result)) {
                result = attachRight(result, join);
                joins.remove();
            }
        }
        return result;
    }

    private void flattenJoins(
            Relation relation, List<Relation> inputs, List<Expression> conjuncts, List<Relation.Join> filteringJoins) {
        switch (relation) {
            case Relation.Filter filter -> {
                flattenJoins(filter.input(), inputs, conjuncts, filteringJoins);
                conjuncts.addAll(filter.conjuncts());
            }
            case Relation.Join join
            when join.kind() == JoinKind.INNER -> {
                flattenJoins(join.left(), inputs, conjuncts, filteringJoins);
                flattenJoins(join.right(), inputs, conjuncts, filteringJoins);
                conjuncts.addAll(join.conjuncts());
            }
            case Relation.Join join
            when join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI -> {
                flattenJoins(join.left(), inputs, conjuncts, filteringJoins);
                filteringJoins.add(join);
            }
            case Relation.Shared shared
            when isUsedOnce(shared) -> flattenJoins(shared.input(), inputs, conjuncts, filteringJoins);
            default -> inputs.add(relation);
        }
    }
}
