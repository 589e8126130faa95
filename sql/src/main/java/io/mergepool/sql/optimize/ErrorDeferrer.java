package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.plan.WindowCall.FrameBound;
import io.mergepool.sql.optimize.DeferredRelation.ErrorQuery;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.ErrorCalls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a subquery so that its rows carry their errors as values. A subquery is a join, which runs for all outer rows, so in a
 * branch of CASE or COALESCE only the use of its value may fail. For one statement.
 */
public final class ErrorDeferrer {
    private final ColumnAllocator allocator;
    private final Map<Integer, DeferredRelation> resultsBySharedId = new HashMap<>();

    public ErrorDeferrer(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** The result has all columns of {@code relation}, which may be correlated. */
    public DeferredRelation deferErrors(Relation relation) {
        if (!canFail(relation)) {
            return DeferredRelation.createWithoutErrors(relation);
        }
        return switch (relation) {
            case Relation.Scan _, Relation.Rows _ -> DeferredRelation.createWithoutErrors(relation);
            case Relation.Filter _ -> deferFilter(relation);
            case Relation.Join join -> join.kind() == JoinKind.INNER ? deferFilter(join) : deferJoin(join);
            case Relation.Compute compute -> deferCompute(compute);
            case Relation.Aggregate aggregate -> deferAggregate(aggregate);
            case Relation.Window window -> deferWindow(window);
            case Relation.Order order -> deferOrder(order);
            case Relation.Union union -> deferUnion(union);
            case Relation.Shared shared -> deferShared(shared);
        };
    }

    private static boolean canFail(Relation relation) {
        return Relations.listNodes(relation, _ -> true).stream()
                .flatMap(node -> Relations.getExpressions(node).stream())
                .anyMatch(Expressions::canFail);
    }

    /** Makes the other occurrences of each deferred shared subplan read that one, and raise its errors. */
    public Relation redirectSharedSubplans(Relation relation) {
        return resultsBySharedId.isEmpty() ? relation : redirectSharedSubplans(relation, new HashMap<>());
    }

    private Relation redirectSharedSubplans(Relation relation, Map<Integer, Relation> redirectedBySharedId) {
        UnaryOperator<Relation> redirect = input -> redirectSharedSubplans(input, redirectedBySharedId);
        if (!(relation instanceof Relation.Shared shared)) {
            return Relations.mapInputs(relation, redirect);
        }
        DeferredRelation deferred = resultsBySharedId.get(shared.sharedId());
        if (deferred == null) {
            Relation redirected = redirectedBySharedId.get(shared.sharedId());
            if (redirected == null) {
                redirected = Relations.mapInputs(shared, redirect);
                redirectedBySharedId.put(shared.sharedId(), redirected);
            }
            return redirected;
        }
        List<ColumnReference> columns = relation.getColumns();
        List<ColumnReference> values = allocator.createColumns(columns);
        Relation rows = new Relation.Filter(
                deferred.relation(), List.of(ErrorCalls.createRaise(deferred.rowError(), Expression.TRUE)));
        return Relations.renameColumns(
                new Relation.Compute(
                        rows, columns.stream().map(deferred::raiseValueErrors).toList(), values),
                values,
                columns);
    }

    private DeferredRelation deferFilter(Relation relation) {
        List<DeferredRelation> inputs = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        flattenJoins(relation, inputs, conjuncts);
        return new DeferredFilter(inputs, Simplifier.simplifyFilter(conjuncts), allocator).createResult();
    }

    private void flattenJoins(Relation relation, List<DeferredRelation> inputs, List<Expression> conjuncts) {
        if (relation instanceof Relation.Filter
                || (relation instanceof Relation.Join join && join.kind() == JoinKind.INNER)) {
            relation.getInputs().forEach(input -> flattenJoins(input, inputs, conjuncts));
            conjuncts.addAll(Relations.getExpressions(relation));
        } else {
            inputs.add(deferErrors(relation));
        }
    }

    private DeferredRelation deferCompute(Relation.Compute compute) {
        DeferredRelation input = deferErrors(compute.input());
        List<Expression> expressions = compute.expressions().stream()
                .map(expression -> input.raiseValueErrors(Simplifier.simplifyExpression(expression)))
                .toList();
        DeferredRelation result = input;
        List<Expression> errors = new ArrayList<>();
        List<ColumnReference> errorColumns = new ArrayList<>();
        for (int index = 0; index < expressions.size(); index++) {
            if (Expressions.canFail(expressions.get(index))) {
                ColumnReference column = compute.results().get(index);
                errors.add(ErrorCalls.createErrorOf(expressions.get(index), column));
                errorColumns.add(allocator.createColumn(ColumnType.VARCHAR));
                result = result.addValueError(List.of(column), errorColumns.getLast());
            }
        }
        Relation values = new Relation.Compute(
                input.relation(),
                expressions.stream().map(ErrorCalls::createTry).toList(),
                compute.results());
        return result.withRelation(errors.isEmpty() ? values : new Relation.Compute(values, errors, errorColumns));
    }

    /** An error in the matches of a left row becomes an error of that row. */
    private DeferredRelation deferJoin(Relation.Join join) {
        DeferredRelation left = deferErrors(join.left());
        DeferredRelation right = deferErrors(join.right());
        List<Expression> conditions = Simplifier.simplifyFilter(join.conjuncts());
        if (join.kind() == JoinKind.FULL) {
            return deferFullJoin(left, right, conditions);
        }
        List<Expression> checked =
                conditions.stream().map(left::raiseValueErrors).toList();
        boolean hasExactMatches = Calls.isNull(right.rowError())
                && checked.stream().map(right::raiseValueErrors).noneMatch(Expressions::canFail);
        if (hasExactMatches) {
            return joinInputs(join.kind(), left, right, conditions, join.mark());
        }
        DeferredRelation repeatable = new DeferredRelation(
                allocator.makeRepeatable(right.relation()), right.valueErrors(), right.rowError(), List.of());
        DeferredFilter filter = new DeferredFilter(List.of(repeatable), checked, allocator);
        if (join.kind() == JoinKind.LEFT) {
            return deferLeftJoin(left, repeatable, filter, join.right().getColumns())
                    .addErrorQueries(right.errorQueries());
        }
        DeferredRelation matches = filter.createResult();
        ColumnReference error = allocator.createColumn(ColumnType.VARCHAR);
        ColumnReference mark =
                Objects.requireNonNullElseGet(join.mark(), () -> allocator.createColumn(ColumnType.BOOLEAN));
        DeferredRelation result = joinInputs(
                        JoinKind.MARK,
                        left.joinErrorQueries(
                                matches.addErrorQuery(matches.rowError(), allocator)
                                        .errorQueries(),
                                error,
                                allocator),
                        right.withRelation(repeatable.relation()),
                        filter.getConjuncts(),
                        mark)
                .addValueError(List.of(mark), error);
        if (join.kind() == JoinKind.MARK) {
            return result;
        }
        Expression isRetained = join.kind() == JoinKind.SEMI ? mark : Calls.createPredicate(ScalarFunction.NOT, mark);
        return new DeferredFilter(List.of(result), List.of(isRetained), allocator).createResult();
    }

    /** A match with an error also stands for the unmatched left row, so its {@code rightColumns} are unknown. */
    private DeferredRelation deferLeftJoin(
            DeferredRelation left, DeferredRelation right, DeferredFilter filter, List<ColumnReference> rightColumns) {
        List<ErrorQuery> keyQueries = filter.createResult().errorQueries();
        ColumnReference keyError = allocator.createColumn(ColumnType.VARCHAR);
        ColumnReference isMatched = allocator.createColumn(ColumnType.BOOLEAN);
        ColumnReference error = allocator.createColumn(ColumnType.VARCHAR);
        Expression matchError = Calls.createCall(
                ScalarFunction.CASE,
                ColumnType.VARCHAR,
                isMatched,
                ErrorCalls.combineErrors(right.rowError(), filter.getRowError()),
                Expression.NO_ERROR);
        return joinInputs(
                        JoinKind.LEFT,
                        keyQueries.isEmpty() ? left : left.joinErrorQueries(keyQueries, keyError, allocator),
                        right.addColumn(Expression.TRUE, isMatched).withRowError(Expression.NO_ERROR),
                        filter.getConjuncts(),
                        null)
                .addColumn(keyQueries.isEmpty() ? matchError : ErrorCalls.combineErrors(keyError, matchError), error)
                .addValueError(rightColumns, error)
                .addRowError(error);
    }

    private DeferredRelation deferFullJoin(DeferredRelation left, DeferredRelation right, List<Expression> conditions) {
        DeferredRelation exactLeft = queryRowError(left.withRelation(allocator.makeRepeatable(left.relation())));
        DeferredRelation exactRight = queryRowError(right.withRelation(allocator.makeRepeatable(right.relation())));
        DeferredFilter filter = new DeferredFilter(List.of(exactLeft, exactRight), conditions, allocator);
        DeferredRelation matches = queryRowError(filter.createResult());
        return matches.withRelation(
                new Relation.Join(JoinKind.FULL, exactLeft.relation(), exactRight.relation(), filter.getConjuncts()));
    }

    private static DeferredRelation joinInputs(
            JoinKind kind,
            DeferredRelation left,
            DeferredRelation right,
            List<Expression> conjuncts,
            @Nullable ColumnReference mark) {
        DeferredRelation result =
                left.withRelation(new Relation.Join(kind, left.relation(), right.relation(), conjuncts, mark));
        return kind == JoinKind.LEFT ? result.addErrorsOf(right) : result.addErrorQueries(right.errorQueries());
    }

    private DeferredRelation queryRowError(DeferredRelation input) {
        return input.addErrorQuery(input.rowError(), allocator).withRowError(Expression.NO_ERROR);
    }

    /** A row whose key is unknown may belong to any group. */
    private DeferredRelation queryKeyErrors(DeferredRelation input, List<ColumnReference> keys) {
        return input.addErrorQuery(input.combineValueErrors(keys.stream().mapToInt(ColumnReference::index)), allocator);
    }

    private DeferredRelation deferAggregate(Relation.Aggregate aggregate) {
        DeferredRelation input = queryKeyErrors(deferErrors(aggregate.input()), aggregate.groups());
        ErrorAggregates errors = new ErrorAggregates(input.relation());
        Expression groupError = errors.addAggregate(input.rowError(), AggregateCall.NO_COLUMN);
        DeferredRelation result = new DeferredRelation(
                aggregate,
                Map.of(),
                aggregate.groups().isEmpty() ? Expression.NO_ERROR : groupError,
                input.errorQueries());
        for (int index = 0; index < aggregate.calls().size(); index++) {
            AggregateCall call = aggregate.calls().get(index);
            result = result.addValueError(
                    List.of(aggregate.results().get(index)),
                    ErrorCalls.combineErrors(
                            groupError,
                            errors.addAggregate(
                                    input.combineValueErrors(IntStream.of(call.filterIndex())),
                                    AggregateCall.NO_COLUMN),
                            errors.addAggregate(
                                    input.combineValueErrors(IntStream.of(call.argumentIndex())), call.filterIndex())));
        }
        return result.withRelation(new Relation.Aggregate(
                errors.input,
                aggregate.groups(),
                Relations.concatenateLists(aggregate.calls(), errors.listCalls()),
                Relations.concatenateLists(aggregate.results(), errors.listResults())));
    }

    /** An error in any row of a partition makes a function's results in that partition unknown. */
    private DeferredRelation deferWindow(Relation.Window window) {
        DeferredRelation result = queryKeyErrors(deferErrors(window.input()), window.partitionColumns());
        ErrorAggregates errors = new ErrorAggregates(result.relation());
        Expression orderError = ErrorCalls.combineErrors(
                result.rowError(),
                result.combineValueErrors(window.sortKeys().stream().mapToInt(SortKey::columnIndex)));
        for (int index = 0; index < window.calls().size(); index++) {
            Expression error = ErrorCalls.combineErrors(
                    orderError,
                    result.combineValueErrors(
                            Relations.collectInputIds(window.calls().get(index)).stream()));
            result = result.addValueError(
                    List.of(window.results().get(index)), errors.addAggregate(error, AggregateCall.NO_COLUMN));
        }
        FrameBound unbounded = new FrameBound.Unbounded();
        List<WindowCall> calls = errors.listCalls().stream()
                .map(call ->
                        new WindowCall(WindowCall.Kind.AGGREGATE, List.of(), call, unbounded, unbounded, call.type()))
                .toList();
        return result.withRelation(new Relation.Window(
                errors.input,
                window.partitionColumns(),
                window.sortKeys(),
                Relations.concatenateLists(window.calls(), calls),
                Relations.concatenateLists(window.results(), errors.listResults())));
    }

    /** A row whose position is unknown sorts first. A row that has an error may displace another, so all its values are unknown. */
    private DeferredRelation deferOrder(Relation.Order order) {
        DeferredRelation result = deferErrors(order.input());
        Expression keyError =
                result.combineValueErrors(order.sortKeys().stream().mapToInt(SortKey::columnIndex));
        Expression error = ErrorCalls.combineErrors(result.rowError(), keyError);
        List<SortKey> sortKeys = new ArrayList<>(order.sortKeys());
        if (order.offset() > 0) {
            result = result.addErrorQuery(error, allocator).withRowError(Expression.NO_ERROR);
        } else {
            if (!Calls.isNull(keyError)) {
                ColumnReference hasPosition = allocator.createColumn(ColumnType.BOOLEAN);
                result = result.addColumn(Calls.createPredicate(ScalarFunction.IS_NULL, keyError), hasPosition);
                sortKeys.addFirst(new SortKey(hasPosition.index(), false, false));
            }
            result = result.withRowError(error).addValueError(order.getColumns(), error);
        }
        return result.withRelation(new Relation.Order(result.relation(), sortKeys, order.offset(), order.rowLimit()));
    }

    private DeferredRelation deferUnion(Relation.Union union) {
        List<DeferredRelation> inputs =
                union.inputs().stream().map(this::deferErrors).toList();
        DeferredRelation result = DeferredRelation.createWithoutErrors(union)
                .addErrorQueries(inputs.stream()
                        .flatMap(input -> input.errorQueries().stream())
                        .toList());
        // For each error column, its value in each input.
        Map<List<Expression>, ColumnReference> errorColumns = new LinkedHashMap<>();
        Function<List<Expression>, Expression> addErrorColumn =
                errors -> errors.stream().allMatch(Calls::isNull)
                        ? Expression.NO_ERROR
                        : errorColumns.computeIfAbsent(errors, _ -> allocator.createColumn(ColumnType.VARCHAR));
        result = result.withRowError(addErrorColumn.apply(
                inputs.stream().map(DeferredRelation::rowError).toList()));
        for (int columnIndex = 0; columnIndex < union.columns().size(); columnIndex++) {
            List<Expression> errors = new ArrayList<>();
            for (int index = 0; index < inputs.size(); index++) {
                errors.add(inputs.get(index)
                        .getValueError(union.inputColumns().get(index).get(columnIndex)));
            }
            result = result.addValueError(List.of(union.columns().get(columnIndex)), addErrorColumn.apply(errors));
        }
        List<Relation> relations = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            List<Expression> errors = new ArrayList<>();
            for (List<Expression> inputErrors : errorColumns.keySet()) {
                errors.add(inputErrors.get(index));
            }
            List<ColumnReference> columns = allocator.createColumns(errors);
            relations.add(new Relation.Compute(inputs.get(index).relation(), errors, columns));
            inputColumns.add(Relations.concatenateLists(union.inputColumns().get(index), columns));
        }
        return result.withRelation(new Relation.Union(
                relations,
                inputColumns,
                Relations.concatenateLists(union.columns(), List.copyOf(errorColumns.values()))));
    }

    /** All occurrences read one result. Its rows carry every error, so that {@link #redirectSharedSubplans} can raise them. */
    private DeferredRelation deferShared(Relation.Shared shared) {
        DeferredRelation result = resultsBySharedId.get(shared.sharedId());
        if (result == null) {
            DeferredRelation input = moveErrorsToRows(deferErrors(shared.input()));
            Map<ColumnReference, Expression> valueErrors = new LinkedHashMap<>(input.valueErrors());
            valueErrors.keySet().retainAll(Set.copyOf(shared.columns()));
            List<ColumnReference> columns = new ArrayList<>(shared.columns());
            Expressions.visitColumns(input.rowError(), columns::add);
            valueErrors.values().forEach(error -> Expressions.visitColumns(error, columns::add));
            result = new DeferredRelation(
                    allocator.createShared(input.relation(), columns), valueErrors, input.rowError(), List.of());
            resultsBySharedId.put(shared.sharedId(), result);
        }
        return result;
    }

    /** If an error query finds an error, the result has at least one row, and every row and value has that error. */
    private DeferredRelation moveErrorsToRows(DeferredRelation input) {
        if (input.errorQueries().isEmpty()) {
            return input;
        }
        ColumnReference error = allocator.createColumn(ColumnType.VARCHAR);
        ColumnReference isPresent = allocator.createColumn(ColumnType.BOOLEAN);
        Relation joined = new Relation.Join(
                JoinKind.LEFT,
                DeferredRelation.createWithoutErrors(Relation.Rows.SINGLE_ROW)
                        .joinErrorQueries(input.errorQueries(), error, allocator)
                        .relation(),
                input.addColumn(Expression.TRUE, isPresent).relation(),
                List.of());
        Expression isRetained = Calls.createPredicate(ScalarFunction.OR, isPresent, ErrorCalls.createErrorTest(error));
        return new DeferredRelation(
                        new Relation.Filter(joined, List.of(isRetained)),
                        input.valueErrors(),
                        input.rowError(),
                        List.of())
                .addRowError(error)
                .addValueError(input.relation().getColumns(), error);
    }

    /** The aggregates that select an error of each group or partition. */
    private final class ErrorAggregates {
        private final Map<Expression, ColumnReference> arguments = new HashMap<>();
        private final Map<AggregateCall, ColumnReference> resultsByCall = new LinkedHashMap<>();
        private Relation input;

        ErrorAggregates(Relation input) {
            this.input = input;
        }

        /** Returns the aggregate's result. */
        Expression addAggregate(Expression error, int filterIndex) {
            if (Calls.isNull(error)) {
                return error;
            }
            ColumnReference argument = error instanceof ColumnReference column
                    ? column
                    : arguments.computeIfAbsent(error, this::addArgument);
            return resultsByCall.computeIfAbsent(
                    DeferredRelation.createErrorAggregate(argument, filterIndex),
                    _ -> allocator.createColumn(ColumnType.VARCHAR));
        }

        private ColumnReference addArgument(Expression error) {
            ColumnReference column = allocator.createColumn(ColumnType.VARCHAR);
            input = new Relation.Compute(input, List.of(error), List.of(column));
            return column;
        }

        List<AggregateCall> listCalls() {
            return List.copyOf(resultsByCall.keySet());
        }

        List<ColumnReference> listResults() {
            return List.copyOf(resultsByCall.values());
        }
    }
}
