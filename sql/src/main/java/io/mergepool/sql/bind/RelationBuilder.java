package io.mergepool.sql.bind;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.SortKey;
import io.mergepool.sql.optimize.Decorrelator;
import io.mergepool.sql.optimize.DomainSource;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.optimize.SubqueryGuard;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extends a relation with computed columns and filters, and joins the subqueries that those use. */
final class RelationBuilder {
    /** A guard that reads an earlier subquery copies the relation with that join, which about triples the plan. */
    private static final int MAX_CHAINED_GUARD_COUNT = 3;

    /** {@code value} is that of the subquery for the rows that satisfy {@code guard}. */
    private record SubqueryUse(Expression guard, Expression value) {}

    private final BindContext context;
    private final Map<Expression, ColumnReference> columnsByExpression = new HashMap<>();
    private final ListMultimap<ColumnReference, SubqueryUse> usesByPlaceholder = ArrayListMultimap.create();
    private final Set<Expression> guards = new LinkedHashSet<>();
    private final Map<ColumnReference, Expression> pendingColumns = new LinkedHashMap<>();
    private Relation relation;

    /** The relation without the joins of the current clause's subqueries, so that their domains do not nest. */
    private DomainSource domainSource;

    /** The relation of {@link #domainSource}, then its extensions by the joins that a guard of the current clause reads. */
    private final List<Relation> guardSources = new ArrayList<>();

    /** Caches the columns of {@link #relation}. */
    private @Nullable BitSet columnIds;

    private boolean hasJoinedSubquery;

    RelationBuilder(BindContext context, Relation relation) {
        this.context = context;
        this.relation = relation;
        this.domainSource = new DomainSource(relation);
    }

    Relation getRelation() {
        if (!pendingColumns.isEmpty()) {
            extendRelation(new Relation.Compute(
                    relation, List.copyOf(pendingColumns.values()), List.copyOf(pendingColumns.keySet())));
            pendingColumns.clear();
        }
        return relation;
    }

    /** Continues with an operator whose input is {@link #getRelation}. */
    void setRelation(Relation newRelation) {
        if (!usesByPlaceholder.isEmpty()) {
            // Joining a subquery again while its columns remain would give two inputs the same identifiers.
            BitSet droppedIds = relation.getColumnIds();
            droppedIds.andNot(newRelation.getColumnIds());
            usesByPlaceholder
                    .values()
                    .removeIf(use ->
                            Relations.readsAny(use.value(), droppedIds) || Relations.readsAny(use.guard(), droppedIds));
        }
        extendRelation(newRelation);
        hasJoinedSubquery = false;
        columnsByExpression.clear();
    }

    private void extendRelation(Relation newRelation) {
        relation = newRelation;
        columnIds = null;
    }

    private BitSet getColumnIds() {
        if (columnIds == null) {
            columnIds = relation.getColumnIds();
        }
        return columnIds;
    }

    /** Returns a column of the relation with the value of {@code expression}, adding one if there is none. */
    ColumnReference toColumn(Expression expression) {
        Expression value = joinSubqueries(expression);
        if (value instanceof ColumnReference column
                && (getColumnIds().get(column.index()) || pendingColumns.containsKey(column))) {
            return column;
        }
        return columnsByExpression.computeIfAbsent(value, this::addColumn);
    }

    /** Adds a column with the value of {@code expression}, even if the relation has one. */
    ColumnReference copyColumn(Expression expression) {
        ColumnReference source = toColumn(expression);
        // addColumn cannot read a pending column.
        extendRelation(getRelation());
        return addColumn(source);
    }

    List<ColumnReference> toColumns(List<? extends Expression> expressions) {
        return expressions.stream().map(this::toColumn).toList();
    }

    /** Returns the column that already holds {@code expression}, or else {@code expression}. */
    Expression reuseColumn(Expression expression) {
        return Objects.requireNonNullElse(columnsByExpression.get(expression), expression);
    }

    /** Adds a column for {@code expression}, which has no subquery and reads no column added since getRelation. */
    ColumnReference addColumn(Expression expression) {
        ColumnReference column = context.allocator.createColumn(expression.type());
        pendingColumns.put(column, expression);
        return column;
    }

    /** Applies the conjuncts without subqueries first. EXISTS and IN become SEMI joins, and their negations ANTI joins. */
    void addFilter(Expression condition) {
        if (context.subqueries.isEmpty()) {
            setRelation(new Relation.Filter(getRelation(), List.of(condition)));
            return;
        }
        List<Expression> plainConjuncts = new ArrayList<>();
        List<Expression> subqueryConjuncts = new ArrayList<>();
        for (Expression conjunct : Simplifier.simplifyFilter(List.of(condition))) {
            (context.subqueries.listPlaceholders(conjunct).isEmpty() ? plainConjuncts : subqueryConjuncts)
                    .add(conjunct);
        }
        setRelation(Relations.addFilter(getRelation(), plainConjuncts));
        for (Expression conjunct : subqueryConjuncts) {
            Expression remainder = joinConjunct(conjunct);
            extendRelation(Relations.addFilter(getRelation(), Expressions.splitConjuncts(remainder)));
        }
        setRelation(getRelation());
    }

    /** Keeps the first row, in the order of {@code sortKeys}, of those with equal {@code partitionColumns}. */
    void retainFirstRows(List<ColumnReference> partitionColumns, List<SortKey> sortKeys) {
        ColumnReference rowNumber = context.allocator.createColumn(ColumnType.BIGINT);
        extendRelation(new Relation.Filter(
                Relations.addRowNumber(getRelation(), partitionColumns, sortKeys, rowNumber),
                List.of(Calls.createPredicate(ScalarFunction.EQUAL, rowNumber, Calls.createBigint(1)))));
    }

    /** Returns what remains to be checked of {@code conjunct}. */
    private Expression joinConjunct(Expression conjunct) {
        if (context.subqueries.findSubquery(conjunct) instanceof Subqueries.Match match
                && !comparesWithExtremes(match)) {
            joinMatches(JoinKind.SEMI, match.relation(), match.condition(), null);
            return Expression.TRUE;
        }
        List<Expression> negated = Calls.findArguments(conjunct, ScalarFunction.NOT);
        if (!negated.isEmpty()
                && context.subqueries.findSubquery(negated.getFirst()) instanceof Subqueries.Match match
                && !comparesWithExtremes(match)) {
            joinMatches(JoinKind.ANTI, match.relation(), match.condition(), null);
            return Calls.createPredicate(ScalarFunction.NOT, joinUnknownMatches(match, Expression.TRUE));
        }
        return joinCondition(conjunct);
    }

    /** Like {@link #joinSubqueries} for a condition of which only TRUE matters. */
    private Expression joinCondition(Expression condition) {
        if (condition instanceof Call call
                && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)) {
            return Calls.createConnective(
                    call.function(),
                    call.arguments().stream().map(this::joinCondition).toList());
        }
        return context.subqueries.findSubquery(condition) instanceof Subqueries.Match match
                ? joinTrueMatches(match)
                : joinSubqueries(condition);
    }

    /** Joins the subqueries of {@code expression}, and returns it in terms of the joined columns. */
    Expression joinSubqueries(Expression expression) {
        return context.subqueries.isEmpty() ? expression : joinSubqueries(expression, () -> Expression.TRUE);
    }

    /** @param guard returns the condition under which a row evaluates {@code expression} */
    private Expression joinSubqueries(Expression expression, Supplier<Expression> guard) {
        if (!(expression instanceof Call call)) {
            return expression instanceof ColumnReference column ? joinPlaceholder(column, guard) : expression;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        Supplier<Expression> argumentGuard = () -> Guards.createGuard(call.function(), arguments, guard.get());
        for (Expression argument : call.arguments()) {
            arguments.add(joinSubqueries(argument, argumentGuard));
        }
        return new Call(call.function(), arguments, call.type());
    }

    /**
     * Returns the guards of the subqueries that were joined since the last call. A subquery's value is meaningless for a row
     * on which its guard does not hold.
     */
    List<Expression> takeGuards() {
        List<Expression> taken = List.copyOf(guards);
        guards.clear();
        return taken;
    }

    private Expression joinPlaceholder(ColumnReference column, Supplier<Expression> guard) {
        Subqueries.Subquery subquery = context.subqueries.findSubquery(column);
        if (subquery == null) {
            return column;
        }
        List<SubqueryUse> uses = usesByPlaceholder.get(column);
        Expression exactGuard = findUse(uses, Expression.TRUE).isEmpty() && context.subqueries.needsGuard(column)
                ? guard.get()
                : Expression.TRUE;
        context.countCopy(Operand.of(exactGuard));
        Expression limitedGuard = limitGuard(exactGuard);
        SubqueryUse use = findUse(uses, exactGuard)
                .or(() -> findUse(uses, limitedGuard))
                .orElseGet(() -> addUse(subquery, limitedGuard, uses));
        context.countCopy(Operand.of(use.value()));
        return use.value();
    }

    /** Returns a use whose value is valid wherever {@code guard} holds. */
    private static Optional<SubqueryUse> findUse(List<SubqueryUse> uses, Expression guard) {
        return uses.stream()
                .filter(use -> Guards.impliesGuard(guard, use.guard()))
                .findFirst();
    }

    /** Joins {@code subquery} once more, and adds the result to its {@code uses}. */
    private SubqueryUse addUse(Subqueries.Subquery subquery, Expression guard, List<SubqueryUse> uses) {
        Expression joinedValue = switch (guard.equals(Expression.TRUE) ? subquery : applyGuard(subquery, guard)) {
            case Subqueries.Scalar scalar -> joinScalar(scalar);
            case Subqueries.Match match ->
                Calls.createPredicate(
                        ScalarFunction.OR,
                        joinTrueMatches(match),
                        Calls.createPredicate(ScalarFunction.AND, joinUnknownMatches(match, guard), Calls.UNKNOWN));
        };
        // Each join evaluates the subquery, so a row that has a value from an earlier one must keep it.
        List<Expression> branches = new ArrayList<>();
        if (!uses.isEmpty() && !Relations.isDeterministic(subquery.relation(), _ -> false)) {
            uses.forEach(use -> Collections.addAll(branches, use.guard(), use.value()));
        }
        branches.add(joinedValue);
        SubqueryUse use = new SubqueryUse(
                guard,
                branches.size() == 1
                        ? joinedValue
                        : Calls.createCall(ScalarFunction.CASE, joinedValue.type(), branches));
        uses.add(use);
        guards.add(guard);
        return use;
    }

    /** Drops the conditions on the current clause's subqueries, once too many guards have copied their joins. */
    private Expression limitGuard(Expression guard) {
        return hasJoinedSubquery && guardSources.size() > MAX_CHAINED_GUARD_COUNT
                ? Guards.weakenGuard(guard, collectMissingIds(guardSources.getFirst()))
                : guard;
    }

    /** Returns the columns that were added after {@code source}. */
    private BitSet collectMissingIds(Relation source) {
        BitSet missingIds = getRelation().getColumnIds();
        missingIds.andNot(source.getColumnIds());
        return missingIds;
    }

    /** Returns a subquery that has the value of {@code subquery} where {@code guard} holds, and fails for no other row. */
    private Subqueries.Subquery applyGuard(Subqueries.Subquery subquery, Expression guard) {
        return switch (subquery) {
            case Subqueries.Scalar scalar -> {
                // It may be joined again under another guard, so it shows only a new column.
                ColumnReference value =
                        context.allocator.createColumn(scalar.value().type());
                yield new Subqueries.Scalar(
                        guardRelation(
                                Relations.renameColumns(scalar.relation(), List.of(scalar.value()), List.of(value)),
                                guard),
                        value);
            }
            case Subqueries.Match match -> {
                Subqueries.Match guarded = match.mapExpressions(expression -> joinSubqueries(expression, () -> guard));
                if (SubqueryGuard.needsGuard(match.relation())) {
                    guarded = guarded.withRelation(guardRelation(match.relation(), guard));
                }
                // Only a join evaluates the operands outside their branch. A guard in the subquery's value would become
                // part of each later guard, and so double its size.
                yield comparesWithExtremes(guarded)
                        ? guarded
                        : guarded.mapExpressions(expression ->
                                Guards.guardOperands(expression, Relations.collectIds(match.columns()), guard));
            }
        };
    }

    private Relation guardRelation(Relation subquery, Expression guard) {
        fixDomainSource();
        for (Relation source : guardSources) {
            if (!Relations.readsAny(guard, collectMissingIds(source))) {
                return SubqueryGuard.applyGuard(subquery, guard, source, context.allocator);
            }
        }
        extendRelation(context.allocator.makeRepeatable(getRelation()));
        guardSources.add(relation);
        return SubqueryGuard.applyGuard(subquery, guard, relation, context.allocator);
    }

    private Expression joinScalar(Subqueries.Scalar scalar) {
        Decorrelator.JoinInput input = createDecorrelator().decorrelateValue(scalar.relation(), scalar.value());
        if (!input.relation().equals(Relation.Rows.SINGLE_ROW)) {
            boolean alwaysMatches = input.conjuncts().isEmpty()
                    && input.relation() instanceof Relation.Aggregate aggregate
                    && aggregate.groups().isEmpty();
            addJoin(alwaysMatches ? JoinKind.INNER : JoinKind.LEFT, input.relation(), input.conjuncts(), null);
        }
        return input.outputs().getFirst();
    }

    /** Returns whether the condition is TRUE for some row; never NULL. */
    private Expression joinTrueMatches(Subqueries.Match match) {
        if (!comparesWithExtremes(match)) {
            return joinMark(match.relation(), match.condition());
        }
        ColumnReference value = match.columns().getFirst();
        Expression condition = joinSubqueries(match.condition());
        List<Expression> comparisons = joinAggregates(
                        match.relation(),
                        Aggregation.createCall(AggregateCall.Kind.MIN, value),
                        Aggregation.createCall(AggregateCall.Kind.MAX, value))
                .stream()
                .map(extreme ->
                        Expressions.replaceColumns(condition, column -> column.equals(value) ? extreme : column))
                .toList();
        return Calls.createPredicate(
                ScalarFunction.COALESCE, Calls.createConnective(ScalarFunction.OR, comparisons), Expression.FALSE);
    }

    /** Returns whether the condition is NULL for some row; never NULL. The result is used only where {@code guard} holds. */
    private Expression joinUnknownMatches(Subqueries.Match match, Expression guard) {
        List<Expression> operands = match.operands().stream()
                .map(operand -> Guards.removeGuard(joinSubqueries(operand), guard))
                .toList();
        ImmutableSet<Integer> nullableIndexes = IntStream.range(0, operands.size())
                .filter(index -> Relations.isNullable(operands.get(index), relation)
                        || Relations.isNullable(match.columns().get(index), match.relation()))
                .boxed()
                .collect(ImmutableSet.toImmutableSet());
        if (nullableIndexes.isEmpty()) {
            return Expression.FALSE;
        }
        if (!isUncorrelatedColumn(match)) {
            UnknownMatches.Search search = new UnknownMatches(context.allocator, match, nullableIndexes).createSearch();
            return joinMark(search.relation(), search.condition());
        }
        List<ColumnReference> counts = joinAggregates(
                match.relation(),
                Aggregation.createCall(AggregateCall.Kind.COUNT, null),
                Aggregation.createCall(AggregateCall.Kind.COUNT, match.columns().getFirst()));
        Expression knownCount = Calls.createCall(
                ScalarFunction.CASE,
                ColumnType.BIGINT,
                Calls.createPredicate(ScalarFunction.IS_NULL, operands.getFirst()),
                Calls.createBigint(0),
                counts.getLast());
        return Calls.createPredicate(ScalarFunction.GREATER, counts.getFirst(), knownCount);
    }

    /** An inequality holds for some value exactly if it holds for the least or the greatest. */
    private static boolean comparesWithExtremes(Subqueries.Match match) {
        return match.comparison() != ScalarFunction.EQUAL && isUncorrelatedColumn(match);
    }

    private static boolean isUncorrelatedColumn(Subqueries.Match match) {
        return match.columns().size() == 1
                && Relations.findOuterColumns(match.relation()).isEmpty();
    }

    private List<ColumnReference> joinAggregates(Relation subquery, AggregateCall... calls) {
        List<ColumnReference> results = Stream.of(calls)
                .map(call -> context.allocator.createColumn(call.type()))
                .toList();
        addJoin(JoinKind.INNER, new Relation.Aggregate(subquery, List.of(), List.of(calls), results), List.of(), null);
        return results;
    }

    private ColumnReference joinMark(Relation subquery, Expression condition) {
        ColumnReference mark = context.allocator.createColumn(ColumnType.BOOLEAN);
        joinMatches(JoinKind.MARK, subquery, condition, mark);
        return mark;
    }

    private void joinMatches(JoinKind kind, Relation subquery, Expression condition, @Nullable ColumnReference mark) {
        Expression joinedCondition = joinSubqueries(condition);
        Decorrelator.JoinInput input = createDecorrelator().decorrelateMatches(subquery, joinedCondition);
        addJoin(kind, input.relation(), input.conjuncts(), mark);
    }

    /** Adds an INNER or LEFT join with {@code right}, which may read the relation's columns. */
    void joinLateral(JoinKind kind, Relation right) {
        if (Relations.findOuterColumns(right).isEmpty()) {
            extendRelation(new Relation.Join(kind, getRelation(), right, List.of()));
            return;
        }
        Decorrelator.JoinInput input = createDecorrelator().decorrelateRows(right);
        addJoin(kind, input.relation(), input.conjuncts(), null);
    }

    private void addJoin(JoinKind kind, Relation right, List<Expression> conjuncts, @Nullable ColumnReference mark) {
        fixDomainSource();
        context.countNodes(Relations.countOperators(right));
        extendRelation(new Relation.Join(kind, getRelation(), right, conjuncts, mark));
    }

    private Decorrelator createDecorrelator() {
        fixDomainSource();
        return new Decorrelator(context.allocator, getRelation().getColumnIds(), domainSource);
    }

    /** A domain evaluates the outer relation again, so that must return the same rows or be computed once. */
    private void fixDomainSource() {
        if (!hasJoinedSubquery) {
            hasJoinedSubquery = true;
            extendRelation(context.allocator.makeRepeatable(getRelation()));
            domainSource = new DomainSource(relation);
            guardSources.clear();
            guardSources.add(relation);
        }
    }
}
