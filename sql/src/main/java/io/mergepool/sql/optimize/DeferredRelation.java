package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.ErrorCalls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A relation in which no expression fails, and the errors that it would have raised. Unless one of {@code errorQueries} finds
 * an error, every row of the original is present, and every value without an error is exact.
 *
 * @param valueErrors for a column, the error that makes its value unknown. Each is a column or the COALESCE of columns
 * @param rowError the error that leaves unknown whether the original has this row
 * @param errorQueries the errors that no row can carry, such as that of a join key
 */
public record DeferredRelation(
        Relation relation,
        Map<ColumnReference, Expression> valueErrors,
        Expression rowError,
        List<ErrorQuery> errorQueries) {

    /** A scalar subquery for an error value. It may read the columns of enclosing queries, and {@code relation} has one row. */
    public record ErrorQuery(Relation relation, Expression error) {}

    static DeferredRelation createWithoutErrors(Relation relation) {
        return new DeferredRelation(relation, Map.of(), Expression.NO_ERROR, List.of());
    }

    /** Returns the cross product of {@code inputs}. */
    static DeferredRelation createProduct(List<DeferredRelation> inputs) {
        return inputs.stream()
                .reduce((left, right) -> left.withRelation(
                                new Relation.Join(JoinKind.INNER, left.relation, right.relation, List.of()))
                        .addErrorsOf(right))
                .orElse(createWithoutErrors(Relation.Rows.SINGLE_ROW));
    }

    /** Returns the call that selects one of the values of the column {@code error}. */
    static AggregateCall createErrorAggregate(ColumnReference error, int filterIndex) {
        return new AggregateCall(AggregateCall.Kind.MIN, error.index(), false, filterIndex, 0, ColumnType.VARCHAR);
    }

    public Expression getValueError(ColumnReference column) {
        return valueErrors.getOrDefault(column, Expression.NO_ERROR);
    }

    /** Returns the first error among the columns whose identifier is in {@code columnIds}. */
    Expression combineValueErrors(IntStream columnIds) {
        Set<Integer> selectedIds = columnIds.boxed().collect(Collectors.toSet());
        return ErrorCalls.combineErrors(valueErrors.entrySet().stream()
                .filter(entry -> selectedIds.contains(entry.getKey().index()))
                .map(Map.Entry::getValue)
                .toList());
    }

    /** Returns {@code expression}, in which each read of a value raises that value's error. */
    public Expression raiseValueErrors(Expression expression) {
        return Expressions.replaceColumns(expression, column -> ErrorCalls.createRaise(getValueError(column), column));
    }

    DeferredRelation withRelation(Relation otherRelation) {
        return new DeferredRelation(otherRelation, valueErrors, rowError, errorQueries);
    }

    DeferredRelation withRowError(Expression error) {
        return new DeferredRelation(relation, valueErrors, error, errorQueries);
    }

    DeferredRelation addRowError(Expression error) {
        return withRowError(ErrorCalls.combineErrors(rowError, error));
    }

    DeferredRelation addValueError(List<ColumnReference> columns, Expression error) {
        if (Calls.isNull(error)) {
            return this;
        }
        Map<ColumnReference, Expression> errors = new LinkedHashMap<>(valueErrors);
        columns.forEach(
                column -> errors.merge(column, error, (first, second) -> ErrorCalls.combineErrors(first, second)));
        return new DeferredRelation(relation, errors, rowError, errorQueries);
    }

    DeferredRelation addErrorQueries(List<ErrorQuery> queries) {
        return new DeferredRelation(relation, valueErrors, rowError, Relations.concatenateLists(errorQueries, queries));
    }

    /** Adds the errors of another input of {@link #relation}. */
    DeferredRelation addErrorsOf(DeferredRelation input) {
        Map<ColumnReference, Expression> errors = new LinkedHashMap<>(valueErrors);
        errors.putAll(input.valueErrors);
        return new DeferredRelation(relation, errors, rowError, errorQueries)
                .addRowError(input.rowError)
                .addErrorQueries(input.errorQueries);
    }

    DeferredRelation addColumn(Expression expression, ColumnReference column) {
        return withRelation(new Relation.Compute(relation, List.of(expression), List.of(column)));
    }

    /** Adds a query that finds {@code error} in any row. It evaluates the relation again, and must see the same rows. */
    public DeferredRelation addErrorQuery(Expression error, ColumnAllocator allocator) {
        if (Calls.isNull(error)) {
            return this;
        }
        DeferredRelation repeatable = withRelation(allocator.makeRepeatable(relation));
        return repeatable.addErrorQueries(List.of(createErrorQuery(repeatable.relation, error, allocator)));
    }

    /** Returns the query that finds {@code error} in any row of {@code input}. */
    static ErrorQuery createErrorQuery(Relation input, Expression error, ColumnAllocator allocator) {
        ColumnReference rowError = allocator.createColumn(ColumnType.VARCHAR);
        ColumnReference result = allocator.createColumn(ColumnType.VARCHAR);
        // The filter moves to the scan, so without errors no row reaches a join or the aggregation.
        Relation failedRows = new Relation.Filter(
                new Relation.Compute(input, List.of(error), List.of(rowError)),
                List.of(ErrorCalls.createErrorTest(rowError)));
        return new ErrorQuery(
                new Relation.Aggregate(
                        failedRows,
                        List.of(),
                        List.of(createErrorAggregate(rowError, AggregateCall.NO_COLUMN)),
                        List.of(result)),
                result);
    }

    /** Adds {@code column}, with the first result of {@code queries} for each row. They may read the relation's columns. */
    DeferredRelation joinErrorQueries(List<ErrorQuery> queries, ColumnReference column, ColumnAllocator allocator) {
        Relation joined = allocator.makeRepeatable(relation);
        Decorrelator decorrelator = new Decorrelator(allocator, joined.getColumnIds(), new DomainSource(joined));
        List<Expression> errors = new ArrayList<>();
        for (ErrorQuery query : queries) {
            Decorrelator.JoinInput input = decorrelator.decorrelateWithNewColumns(query.relation(), query.error());
            if (!input.relation().equals(Relation.Rows.SINGLE_ROW)) {
                joined = new Relation.Join(JoinKind.LEFT, joined, input.relation(), input.conjuncts());
            }
            errors.addAll(input.outputs());
        }
        return withRelation(joined).addColumn(ErrorCalls.combineErrors(errors), column);
    }
}
