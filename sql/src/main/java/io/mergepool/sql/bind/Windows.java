package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.plan.WindowCall.FrameBound;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The window functions of one SELECT. */
final class Windows {
    private final Map<BoundWindow, ColumnReference> resultsByWindow = new LinkedHashMap<>();

    record OrderKey(Expression expression, boolean isDescending, boolean isNullFirst) {
        SortKey toSortKey(Function<Expression, ColumnReference> columnSource) {
            return new SortKey(columnSource.apply(expression).index(), isDescending, isNullFirst);
        }
    }

    /** Either a complete {@code bound}, or the {@code value} of a RANGE bound. */
    record FrameEnd(@Nullable FrameBound bound, @Nullable Expression value) {
        FrameBound toBound(Function<Expression, ColumnReference> columnSource) {
            return value == null
                    ? requireNonNull(bound)
                    : new FrameBound.Range(columnSource.apply(value).index());
        }
    }

    /** A {@link WindowCall}, with its partitioning and order, whose inputs are not yet columns. */
    record BoundWindow(
            WindowCall.Kind kind,
            List<Expression> arguments,
            Aggregation.@Nullable BoundAggregate aggregate,
            List<Expression> partitionKeys,
            List<OrderKey> order,
            FrameEnd start,
            FrameEnd end,
            ColumnType type) {}

    private record Ordering(List<ColumnReference> partitionColumns, List<SortKey> sortKeys) {}

    ColumnReference addWindow(BoundWindow window, ColumnAllocator allocator) {
        return resultsByWindow.computeIfAbsent(window, _ -> {
            if (window.aggregate() != null) {
                return window.aggregate().createResultColumn(allocator);
            }
            // Only lag, first_value and the like return a time. The last argument of lag and lead is an alternative.
            return Casts.isTemporal(window.type())
                    ? allocator.createChoiceColumn(window.arguments())
                    : allocator.createColumn(window.type());
        });
    }

    boolean computesAny(BitSet columnIds) {
        return resultsByWindow.values().stream().anyMatch(result -> columnIds.get(result.index()));
    }

    /**
     * Adds one operator for each distinct partitioning and order.
     *
     * @param rewriter restates an input over the relation of {@code builder}
     */
    void applyTo(RelationBuilder builder, UnaryOperator<Expression> rewriter, Subqueries subqueries) {
        Function<Expression, ColumnReference> columnSource = expression -> {
            if (computesAny(subqueries.collectInputIds(List.of(expression)))) {
                throw createInvalidArgument("Window functions cannot be nested");
            }
            return builder.toColumn(rewriter.apply(expression));
        };
        Map<Ordering, Map<ColumnReference, WindowCall>> callsByOrdering = new LinkedHashMap<>();
        resultsByWindow.forEach((window, result) -> {
            Ordering ordering = new Ordering(
                    window.partitionKeys().stream().map(columnSource).distinct().toList(),
                    window.order().stream()
                            .map(key -> key.toSortKey(columnSource))
                            .toList());
            WindowCall call = new WindowCall(
                    window.kind(),
                    window.arguments().stream()
                            .map(columnSource)
                            .map(ColumnReference::index)
                            .toList(),
                    window.aggregate() == null ? null : window.aggregate().toCall(columnSource),
                    window.start().toBound(columnSource),
                    window.end().toBound(columnSource),
                    window.type());
            callsByOrdering
                    .computeIfAbsent(ordering, _ -> new LinkedHashMap<>())
                    .put(result, call);
        });
        callsByOrdering.forEach((ordering, calls) -> builder.setRelation(new Relation.Window(
                builder.getRelation(),
                ordering.partitionColumns(),
                ordering.sortKeys(),
                List.copyOf(calls.values()),
                List.copyOf(calls.keySet()))));
    }
}
