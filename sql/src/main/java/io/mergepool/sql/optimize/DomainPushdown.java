package io.mergepool.sql.optimize;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decorrelates any subquery by computing it for all outer rows at once. The domain is the set of distinct values of the
 * outer columns that the subquery reads. It is joined below each operator that reads one, and every operator above that
 * works separately on the rows of each value.
 */
final class DomainPushdown {
    private final ColumnAllocator allocator;
    private final Relation outerRelation;
    private final List<ColumnReference> outerColumns;

    /** The value of each outer column in the domain. A DOUBLE is there as its bits, because -0.0 and 0.0 are not distinct. */
    private final List<Expression> outerKeys;

    private final Map<Integer, Expanded> expansionsBySharedId;

    /** The rows of a subquery for each value of the domain, which is in {@code domainColumns}. */
    record Expanded(Relation relation, List<ColumnReference> domainColumns) {}

    /** @param expansionsBySharedId the shared subplans that have been expanded for this domain; receives further ones */
    DomainPushdown(
            ColumnAllocator allocator,
            Relation outerRelation,
            List<ColumnReference> outerColumns,
            Map<Integer, Expanded> expansionsBySharedId) {
        this.expansionsBySharedId = expansionsBySharedId;
        this.allocator = allocator;
        this.outerRelation = outerRelation;
        this.outerColumns = outerColumns;
        this.outerKeys = outerColumns.stream()
                .map(column -> column.type().equals(ColumnType.DOUBLE)
                        ? Calls.createCall(ScalarFunction.DOUBLE_TO_BITS, ColumnType.BIGINT, column)
                        : column)
                .toList();
    }

    /** Returns the conjuncts that select the rows of {@code expanded} for one outer row. */
    List<Expression> matchOuterRow(Expanded expanded) {
        return Relations.matchColumns(outerKeys, expanded.domainColumns());
    }

    Expanded expandRelation(Relation relation) {
        if (!isCorrelated(relation)) {
            Expanded domain = createDomain();
            return new Expanded(
                    new Relation.Join(JoinKind.INNER, relation, domain.relation(), List.of()), domain.domainColumns());
        } else if (relation instanceof Relation.Join join) {
            return expandJoin(join);
        } else if (relation instanceof Relation.Union union) {
            return expandUnion(union);
        } else if (relation instanceof Relation.Shared shared) {
            return expandShared(shared);
        }
        Expanded input = expandRelation(relation.getInputs().getFirst());
        if (relation instanceof Relation.Aggregate aggregate
                && aggregate.groups().isEmpty()) {
            return expandGlobalAggregate(aggregate, input);
        }
        Relation result = switch (relation) {
            case Relation.Filter filter ->
                new Relation.Filter(input.relation(), replaceOuterColumns(filter.conjuncts(), input));
            case Relation.Compute compute ->
                new Relation.Compute(
                        input.relation(), replaceOuterColumns(compute.expressions(), input), compute.results());
            default -> partitionOperator(relation, input.relation(), input.domainColumns(), allocator);
        };
        return new Expanded(result, input.domainColumns());
    }

    /** Applies a grouped Aggregate, a Window or an Order separately to the rows of {@code input} with equal {@code keys}. */
    static Relation partitionOperator(
            Relation operator, Relation input, List<ColumnReference> keys, ColumnAllocator allocator) {
        UnaryOperator<List<ColumnReference>> addKeys = columns ->
                Stream.concat(keys.stream(), columns.stream()).distinct().toList();
        return switch (operator) {
            case Relation.Aggregate aggregate ->
                new Relation.Aggregate(
                        input, addKeys.apply(aggregate.groups()), aggregate.calls(), aggregate.results());
            case Relation.Window window ->
                new Relation.Window(
                        input,
                        addKeys.apply(window.partitionColumns()),
                        window.sortKeys(),
                        window.calls(),
                        window.results());
            case Relation.Order order when !order.dropsRows() -> input;
            case Relation.Order order -> {
                ColumnReference rowNumber = allocator.createColumn(ColumnType.BIGINT);
                long lastRowNumber = LongMath.saturatedAdd(order.offset(), order.rowLimit());
                yield new Relation.Filter(
                        Relations.addRowNumber(input, keys, order.sortKeys(), rowNumber),
                        List.of(
                                Calls.createPredicate(
                                        ScalarFunction.GREATER, rowNumber, Calls.createBigint(order.offset())),
                                Calls.createPredicate(
                                        ScalarFunction.LESS_OR_EQUAL, rowNumber, Calls.createBigint(lastRowNumber))));
            }
            default -> throw new IllegalArgumentException("Cannot partition " + operator.getClass());
        };
    }

    /** Returns the values of aggregates whose {@code results} an outer join has set to NULL for an empty input. */
    static List<Expression> restoreCounts(List<AggregateCall> calls, List<ColumnReference> results) {
        List<Expression> values = new ArrayList<>(results);
        for (int index = 0; index < calls.size(); index++) {
            if (calls.get(index).kind() == AggregateCall.Kind.COUNT) {
                values.set(
                        index,
                        Calls.createCall(
                                ScalarFunction.COALESCE, ColumnType.BIGINT, results.get(index), Calls.createBigint(0)));
            }
        }
        return values;
    }

    private Expanded expandGlobalAggregate(Relation.Aggregate aggregate, Expanded input) {
        List<ColumnReference> results = allocator.createColumns(aggregate.results());
        Relation grouped = new Relation.Aggregate(input.relation(), input.domainColumns(), aggregate.calls(), results);
        Expanded domain = createDomain();
        Relation joined = new Relation.Join(
                JoinKind.LEFT,
                domain.relation(),
                grouped,
                Relations.matchColumns(domain.domainColumns(), input.domainColumns()));
        return new Expanded(
                new Relation.Compute(joined, restoreCounts(aggregate.calls(), results), aggregate.results()),
                domain.domainColumns());
    }

    private Expanded expandJoin(Relation.Join join) {
        if (join.kind() == JoinKind.INNER && !isCorrelated(join.left()) && isCorrelated(join.right())) {
            return expandJoin(new Relation.Join(
                    JoinKind.INNER, /* left= */ join.right(), /* right= */ join.left(), join.conjuncts()));
        }
        Expanded left = expandRelation(join.left());
        List<Expression> conjuncts = replaceOuterColumns(join.conjuncts(), left);
        if (join.kind() != JoinKind.FULL && !isCorrelated(join.right())) {
            return new Expanded(
                    new Relation.Join(join.kind(), left.relation(), join.right(), conjuncts, join.mark()),
                    left.domainColumns());
        }
        Expanded right = expandRelation(join.right());
        Relation joined = new Relation.Join(
                join.kind(),
                left.relation(),
                right.relation(),
                Relations.concatenateLists(
                        Relations.matchColumns(left.domainColumns(), right.domainColumns()), conjuncts),
                join.mark());
        if (join.kind() != JoinKind.FULL) {
            return new Expanded(joined, left.domainColumns());
        }
        List<ColumnReference> domainColumns = allocator.createColumns(outerKeys);
        List<Expression> values = IntStream.range(0, outerColumns.size())
                .mapToObj(index -> Calls.createCall(
                        ScalarFunction.COALESCE,
                        outerKeys.get(index).type(),
                        left.domainColumns().get(index),
                        right.domainColumns().get(index)))
                .toList();
        return new Expanded(new Relation.Compute(joined, values, domainColumns), domainColumns);
    }

    /** All occurrences read one expansion. Each gets domain columns of its own, because they may be joined. */
    private Expanded expandShared(Relation.Shared shared) {
        Expanded expansion = expansionsBySharedId.get(shared.sharedId());
        if (expansion == null) {
            Expanded input = expandRelation(shared.input());
            expansion = new Expanded(
                    allocator.createShared(
                            input.relation(), Relations.concatenateLists(shared.columns(), input.domainColumns())),
                    input.domainColumns());
            expansionsBySharedId.put(shared.sharedId(), expansion);
        }
        List<ColumnReference> domainColumns = allocator.createColumns(outerKeys);
        return new Expanded(
                Relations.renameColumns(
                        expansion.relation(),
                        expansion.relation().getColumns(),
                        Relations.concatenateLists(shared.columns(), domainColumns)),
                domainColumns);
    }

    private Expanded expandUnion(Relation.Union union) {
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            Expanded input = expandRelation(union.inputs().get(index));
            inputs.add(input.relation());
            inputColumns.add(Relations.concatenateLists(union.inputColumns().get(index), input.domainColumns()));
        }
        List<ColumnReference> domainColumns = allocator.createColumns(outerKeys);
        return new Expanded(
                new Relation.Union(inputs, inputColumns, Relations.concatenateLists(union.columns(), domainColumns)),
                domainColumns);
    }

    private Expanded createDomain() {
        List<ColumnReference> domainColumns = allocator.createColumns(outerKeys);
        Relation renamed = new Relation.Compute(outerRelation, outerKeys, domainColumns);
        return new Expanded(Relations.createDistinct(renamed, domainColumns), domainColumns);
    }

    private List<Expression> replaceOuterColumns(List<Expression> expressions, Expanded input) {
        List<Expression> values = new ArrayList<>(input.domainColumns());
        for (int index = 0; index < values.size(); index++) {
            if (outerColumns.get(index).type().equals(ColumnType.DOUBLE)) {
                values.set(
                        index, Calls.createCall(ScalarFunction.BITS_TO_DOUBLE, ColumnType.DOUBLE, values.get(index)));
            }
        }
        return new Substitution(outerColumns, values).applyToAll(expressions);
    }

    private boolean isCorrelated(Relation relation) {
        return !Collections.disjoint(Relations.findOuterColumns(relation), outerColumns);
    }
}
