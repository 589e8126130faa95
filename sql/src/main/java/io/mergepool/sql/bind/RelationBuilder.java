package io.mergepool.sql.bind;

import com.google.common.collect.ImmutableSet;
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
import io.mergepool.sql.optimize.DeferredRelation;
import io.mergepool.sql.optimize.DomainSource;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ErrorCalls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extends a relation with computed columns and filters, and joins the subqueries that those use. */
final class RelationBuilder {
    /** Each of these conditions is copied into the domain of a subquery. */
    private static final int MAX_DOMAIN_CONDITION_COUNT = 8;

    /** {@code value} is that of the subquery for the rows that satisfy {@code conditions}. */
    private record SubqueryValue(List<Expression> conditions, Expression value) {}

    private final BindContext context;
    private final Map<Expression, ColumnReference> columnsByExpression = new HashMap<>();
    private final Map<ColumnReference, SubqueryValue> valuesByPlaceholder = new HashMap<>();
    private final Map<ColumnReference, Expression> pendingColumns = new LinkedHashMap<>();
    private Relation relation;

    /** The relation without the joins of the current clause's subqueries, so that their domains do not nest. */
    private DomainSource domainSource;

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
        if (!valuesByPlaceholder.isEmpty()) {
            // Joining a subquery again while its columns remain would give two inputs the same identifiers.
            BitSet droppedIds = relation.getColumnIds();
            droppedIds.andNot(newRelation.getColumnIds());
            valuesByPlaceholder
                    .values()
                    .removeIf(joined -> Relations.readsAny(joined.value(), droppedIds)
                            || Relations.collectIds(joined.conditions()).intersects(droppedIds));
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
        ColumnReference column = context.allocator.createColumn(expression);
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
            return Calls.createPredicate(ScalarFunction.NOT, joinUnknownMatches(match, match));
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
        return context.subqueries.isEmpty() ? expression : joinSubqueries(expression, Branch.ALL_ROWS);
    }

    Expression joinSubqueries(Expression expression, Branch branch) {
        return branch.mapColumns(expression, this::joinPlaceholder);
    }

    private Expression joinPlaceholder(ColumnReference column, Branch branch) {
        Subqueries.Subquery subquery = context.subqueries.findSubquery(column);
        if (subquery == null) {
            return column;
        }
        SubqueryValue joined = valuesByPlaceholder.get(column);
        if (joined == null) {
            joined = joinSubquery(subquery, branch);
        } else if (!branch.listConditions(getColumnIds()).containsAll(joined.conditions())) {
            // A second evaluation can have another result, so a row keeps the value that it already has.
            Expression otherValue = joinSubquery(subquery, new Branch(Branch.ALL_ROWS, Expression.TRUE))
                    .value();
            joined = new SubqueryValue(
                    List.of(),
                    Calls.createCall(
                            ScalarFunction.CASE,
                            column.type(),
                            Expressions.combineConjuncts(joined.conditions()),
                            joined.value(),
                            otherValue));
        }
        valuesByPlaceholder.put(column, joined);
        context.countCopy(Operand.of(joined.value()));
        return joined.value();
    }

    /** A subquery that is computed for each value of a domain gets only the values of rows that may reach {@code branch}. */
    private SubqueryValue joinSubquery(Subqueries.Subquery original, Branch branch) {
        Subqueries.Subquery subquery = original instanceof Subqueries.Match match
                ? match.mapExpressions(expression -> joinSubqueries(expression, branch))
                : original;
        if (!branch.isConditional()) {
            return new SubqueryValue(
                    List.of(),
                    switch (subquery) {
                        case Subqueries.Scalar scalar ->
                            joinValue(createDecorrelator()
                                    .decorrelateValue(redirectSharedSubplans(scalar.relation()), scalar.value()));
                        case Subqueries.Match match -> joinMatch(match, match);
                    });
        }
        fixDomainSource();
        DomainSource allRows = domainSource;
        List<Expression> conditions = branch
                .listConditions(allRows.getRelation().getColumnIds())
                .stream()
                .limit(MAX_DOMAIN_CONDITION_COUNT)
                .toList();
        domainSource = new DomainSource(Relations.addFilter(allRows.getRelation(), conditions));
        Expression value = switch (subquery) {
            case Subqueries.Scalar scalar -> joinDeferredScalar(scalar);
            case Subqueries.Match match -> joinDeferredMatch(match);
        };
        SubqueryValue joined = new SubqueryValue(domainSource.isUsed() ? conditions : List.of(), value);
        domainSource = allRows;
        return joined;
    }

    /** The join fails for no row. The result raises the error that the subquery has for the row that evaluates it. */
    private Expression joinDeferredScalar(Subqueries.Scalar scalar) {
        Decorrelator.JoinInput inlined = Decorrelator.inlineScalar(scalar.relation(), scalar.value());
        DeferredRelation deferred = context.errorDeferrer.deferErrors(inlined.relation());
        Expression error = joinErrorQueries(deferred);
        Expression value = ErrorCalls.createRaise(
                deferred.rowError(), deferred.raiseValueErrors(inlined.outputs().getFirst()));
        return ErrorCalls.createRaise(
                error, joinValue(createDecorrelator().decorrelateWithNewColumns(deferred.relation(), value)));
    }

    /** Like {@link #joinDeferredScalar}. A mark carries no error, so a further join finds those of the subquery's rows. */
    private Expression joinDeferredMatch(Subqueries.Match match) {
        DeferredRelation rows = context.errorDeferrer.deferErrors(match.relation());
        BitSet innerIds = Relations.collectIds(match.columns());
        List<Expression> outerErrors = new ArrayList<>();
        List<Expression> innerErrors = new ArrayList<>(List.of(rows.rowError()));
        match.columns().forEach(column -> innerErrors.add(rows.getValueError(column)));
        Subqueries.Match deferredMatch =
                match.mapExpressions(expression -> catchOperandErrors(expression, innerIds, innerErrors, outerErrors));
        DeferredRelation deferred = rows.addErrorQuery(ErrorCalls.combineErrors(innerErrors), context.allocator);
        outerErrors.add(joinErrorQueries(deferred));
        Expression value = joinMatch(deferredMatch.withRelation(deferred.relation()), match);
        return ErrorCalls.createRaise(ErrorCalls.combineErrors(outerErrors), value);
    }

    /** Makes each side of the comparisons in {@code condition} NULL where it fails, and adds its error to that side's list. */
    private static Expression catchOperandErrors(
            Expression condition, BitSet innerIds, List<Expression> innerErrors, List<Expression> outerErrors) {
        boolean isInner = Relations.readsAny(condition, innerIds);
        if (isInner && !Relations.readsOnly(condition, innerIds) && condition instanceof Call call) {
            return new Call(
                    call.function(),
                    call.arguments().stream()
                            .map(argument -> catchOperandErrors(argument, innerIds, innerErrors, outerErrors))
                            .toList(),
                    call.type());
        }
        (isInner ? innerErrors : outerErrors).add(ErrorCalls.createErrorOf(condition));
        return ErrorCalls.createTry(condition);
    }

    private Expression joinErrorQueries(DeferredRelation deferred) {
        return ErrorCalls.combineErrors(deferred.errorQueries().stream()
                .map(query ->
                        joinValue(createDecorrelator().decorrelateWithNewColumns(query.relation(), query.error())))
                .toList());
    }

    /** @param original {@code match} with its errors, which are raised before the result is used, and so are not NULLs */
    private Expression joinMatch(Subqueries.Match match, Subqueries.Match original) {
        return Calls.createPredicate(
                ScalarFunction.OR,
                joinTrueMatches(match),
                Calls.createPredicate(ScalarFunction.AND, joinUnknownMatches(match, original), Calls.UNKNOWN));
    }

    private Expression joinValue(Decorrelator.JoinInput input) {
        if (!input.relation().equals(Relation.Rows.SINGLE_ROW)) {
            boolean alwaysMatches = input.conjuncts().isEmpty() && Relations.isGlobalAggregate(input.relation());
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

    /** Returns whether the condition is NULL for some row; never NULL. See {@link #joinMatch} for {@code original}. */
    private Expression joinUnknownMatches(Subqueries.Match match, Subqueries.Match original) {
        List<Expression> operands =
                original.operands().stream().map(this::joinSubqueries).toList();
        ImmutableSet<Integer> nullableIndexes = IntStream.range(0, operands.size())
                .filter(index -> Relations.isNullable(operands.get(index), relation)
                        || Relations.isNullable(match.columns().get(index), original.relation()))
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
        Decorrelator.JoinInput input =
                createDecorrelator().decorrelateMatches(redirectSharedSubplans(subquery), joinedCondition);
        addJoin(kind, input.relation(), input.conjuncts(), mark);
    }

    /** Adds an INNER or LEFT join with {@code right}, which may read the relation's columns. */
    void joinLateral(JoinKind kind, Relation right) {
        if (Relations.findOuterColumns(right).isEmpty()) {
            extendRelation(new Relation.Join(kind, getRelation(), right, List.of()));
            return;
        }
        Decorrelator.JoinInput input = createDecorrelator().decorrelateRows(redirectSharedSubplans(right));
        addJoin(kind, input.relation(), input.conjuncts(), null);
    }

    private void addJoin(JoinKind kind, Relation right, List<Expression> conjuncts, @Nullable ColumnReference mark) {
        fixDomainSource();
        context.countNodes(Relations.countOperators(right));
        extendRelation(new Relation.Join(kind, getRelation(), right, conjuncts, mark));
    }

    /** Decorrelation gives a shared subplan a new identifier, so this must precede it. */
    private Relation redirectSharedSubplans(Relation subquery) {
        return context.errorDeferrer.redirectSharedSubplans(subquery);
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
        }
    }
}
