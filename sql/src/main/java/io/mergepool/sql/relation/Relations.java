package io.mergepool.sql.relation;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.plan.WindowCall.FrameBound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Properties of relations, and constructors that several rewrites share. */
public final class Relations {

    private Relations() {}

    public static Relation addFilter(Relation input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Relation.Filter(input, conjuncts);
    }

    public static Relation createDistinct(Relation input, List<ColumnReference> columns) {
        return new Relation.Aggregate(input, columns.stream().distinct().toList(), List.of(), List.of());
    }

    /** Returns {@code columns} of {@code input} as {@code newColumns}, and none of its other columns. */
    public static Relation renameColumns(
            Relation input, List<ColumnReference> columns, List<ColumnReference> newColumns) {
        return new Relation.Union(List.of(input), List.of(columns), newColumns);
    }

    public static Relation addRowNumber(
            Relation input, List<ColumnReference> partitionColumns, List<SortKey> sortKeys, ColumnReference rowNumber) {
        FrameBound unbounded = new FrameBound.Unbounded();
        WindowCall call =
                new WindowCall(WindowCall.Kind.ROW_NUMBER, List.of(), null, unbounded, unbounded, ColumnType.BIGINT);
        return new Relation.Window(input, partitionColumns, sortKeys, List.of(call), List.of(rowNumber));
    }

    /** Returns the conjuncts under which two lists of columns are equal, NULLs included. */
    public static List<Expression> matchColumns(List<? extends Expression> left, List<ColumnReference> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index ->
                        Calls.createPredicate(ScalarFunction.IS_NOT_DISTINCT, left.get(index), right.get(index)))
                .toList();
    }

    public static <T> List<T> concatenateLists(List<? extends T> first, List<? extends T> second) {
        List<T> elements = new ArrayList<>(first);
        elements.addAll(second);
        return elements;
    }

    public static BitSet collectIds(List<? extends Expression> expressions) {
        BitSet columnIds = new BitSet();
        expressions.forEach(expression -> Expressions.collectColumns(expression, columnIds));
        return columnIds;
    }

    public static boolean isSubset(BitSet subset, BitSet superset) {
        for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(index + 1)) {
            if (!superset.get(index)) {
                return false;
            }
        }
        return true;
    }

    public static boolean readsOnly(Expression expression, BitSet columnIds) {
        return isSubset(Expressions.collectColumns(expression), columnIds);
    }

    public static boolean readsAny(Expression expression, BitSet columnIds) {
        return Expressions.collectColumns(expression).intersects(columnIds);
    }

    /** Returns the columns of enclosing queries that {@code relation} reads. */
    public static List<ColumnReference> findOuterColumns(Relation relation) {
        Map<Integer, ColumnReference> columnsById = new TreeMap<>();
        collectOuterColumns(relation, columnsById);
        return List.copyOf(columnsById.values());
    }

    private static void collectOuterColumns(Relation relation, Map<Integer, ColumnReference> columnsById) {
        if (relation instanceof Relation.Shared shared) {
            shared.outerColumns().forEach(column -> columnsById.put(column.index(), column));
            return;
        }
        List<Expression> expressions = getExpressions(relation);
        BitSet inputIds = new BitSet();
        for (Relation input : relation.getInputs()) {
            collectOuterColumns(input, columnsById);
            if (!expressions.isEmpty()) {
                inputIds.or(input.getColumnIds());
            }
        }
        for (Expression expression : expressions) {
            Expressions.visitColumns(expression, column -> {
                if (!inputIds.get(column.index())) {
                    columnsById.put(column.index(), column);
                }
            });
        }
    }

    /** Returns {@code root} and the nodes below those that satisfy {@code isExpanded}, with each shared subplan's input once. */
    public static List<Relation> listNodes(Relation root, Predicate<Relation> isExpanded) {
        List<Relation> nodes = new ArrayList<>(List.of(root));
        Set<Integer> sharedIds = new HashSet<>();
        for (int index = 0; index < nodes.size(); index++) {
            Relation node = nodes.get(index);
            if (isExpanded.test(node)
                    && (!(node instanceof Relation.Shared shared) || sharedIds.add(shared.sharedId()))) {
                nodes.addAll(node.getInputs());
            }
        }
        return nodes;
    }

    /** Returns the nodes that each occurrence of {@code root} adds to a plan: all but the inputs of shared subplans. */
    public static List<Relation> listCopiedNodes(Relation root) {
        return listNodes(root, node -> !(node instanceof Relation.Shared));
    }

    public static List<Expression> getExpressions(Relation relation) {
        return switch (relation) {
            case Relation.Filter filter -> filter.conjuncts();
            case Relation.Compute compute -> compute.expressions();
            case Relation.Join join -> join.conjuncts();
            default -> List.of();
        };
    }

    /** Returns {@code relation} with each input replaced by one that has the same columns. */
    public static Relation mapInputs(Relation relation, UnaryOperator<Relation> mapper) {
        PlanningTimer.checkActive();
        return switch (relation) {
            case Relation.Scan _, Relation.Rows _ -> relation;
            case Relation.Filter filter -> new Relation.Filter(mapper.apply(filter.input()), filter.conjuncts());
            case Relation.Compute compute ->
                new Relation.Compute(mapper.apply(compute.input()), compute.expressions(), compute.results());
            case Relation.Join join ->
                new Relation.Join(
                        join.kind(),
                        mapper.apply(join.left()),
                        mapper.apply(join.right()),
                        join.conjuncts(),
                        join.mark());
            case Relation.Aggregate aggregate ->
                new Relation.Aggregate(
                        mapper.apply(aggregate.input()), aggregate.groups(), aggregate.calls(), aggregate.results());
            case Relation.Window window ->
                new Relation.Window(
                        mapper.apply(window.input()),
                        window.partitionColumns(),
                        window.sortKeys(),
                        window.calls(),
                        window.results());
            case Relation.Order order ->
                new Relation.Order(mapper.apply(order.input()), order.sortKeys(), order.offset(), order.rowLimit());
            case Relation.Union union ->
                new Relation.Union(union.inputs().stream().map(mapper).toList(), union.inputColumns(), union.columns());
            case Relation.Shared shared ->
                new Relation.Shared(shared.sharedId(), mapper.apply(shared.input()), shared.columns());
        };
    }

    /** Returns the columns that {@code call} reads, besides those of its window. */
    public static BitSet collectInputIds(WindowCall call) {
        BitSet inputIds = call.aggregate() == null ? new BitSet() : collectInputIds(call.aggregate());
        call.argumentIndexes().forEach(inputIds::set);
        for (FrameBound bound : List.of(call.start(), call.end())) {
            if (bound instanceof FrameBound.Range range) {
                inputIds.set(range.columnIndex());
            }
        }
        return inputIds;
    }

    public static BitSet collectInputIds(AggregateCall call) {
        BitSet inputIds = new BitSet();
        IntStream.of(call.argumentIndex(), call.filterIndex())
                .filter(columnId -> columnId != AggregateCall.NO_COLUMN)
                .forEach(inputIds::set);
        return inputIds;
    }

    /** Returns the size of {@link #listCopiedNodes}, with 10 expression nodes as one operator. */
    public static int countOperators(Relation relation) {
        return listCopiedNodes(relation).stream()
                .mapToInt(node -> 1
                        + getExpressions(node).stream()
                                        .mapToInt(Expressions::countNodes)
                                        .sum()
                                / 10)
                .sum();
    }

    /** Returns whether {@code relation} aggregates without groups, possibly under other column identifiers. */
    public static boolean isGlobalAggregate(Relation relation) {
        return relation instanceof Relation.Union union
                ? union.inputs().size() == 1 && isGlobalAggregate(union.inputs().getFirst())
                : relation instanceof Relation.Aggregate aggregate
                        && aggregate.groups().isEmpty();
    }

    public static boolean hasAtMostOneRow(Relation relation) {
        return switch (relation) {
            case Relation.Rows rows -> rows.rows().size() <= 1;
            case Relation.Aggregate aggregate -> aggregate.groups().isEmpty();
            case Relation.Order order -> order.rowLimit() <= 1 || hasAtMostOneRow(order.input());
            case Relation.Filter _, Relation.Compute _ ->
                hasAtMostOneRow(relation.getInputs().getFirst());
            default -> false;
        };
    }

    /** Returns whether the rows do not depend on the order in which the inputs arrive, which differs between runs. */
    public static boolean isDeterministic(Relation relation) {
        return isDeterministic(relation, _ -> true);
    }

    /** @param isComputedOnce whether a shared subplan has the same identifier in each evaluation of {@code relation} */
    public static boolean isDeterministic(Relation relation, Predicate<Relation.Shared> isComputedOnce) {
        return listNodes(relation, node -> !(node instanceof Relation.Shared shared && isComputedOnce.test(shared)))
                .stream()
                .noneMatch(Relations::dependsOnOrder);
    }

    private static boolean dependsOnOrder(Relation node) {
        return switch (node) {
            case Relation.Order order -> order.dropsRows();
            case Relation.Window _ -> true;
            case Relation.Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> call.type().kind() == TypeKind.DOUBLE);
            default -> false;
        };
    }

    /** Returns false only if {@code expression} is NULL for no row of {@code relation}. */
    public static boolean isNullable(Expression expression, Relation relation) {
        return switch (expression) {
            case Constant constant -> constant.value() == null;
            case Call call ->
                !call.function().isStrict()
                        || call.arguments().stream().anyMatch(argument -> isNullable(argument, relation));
            case ColumnReference column ->
                switch (relation) {
                    case Relation.Scan scan ->
                        !scan.columns().contains(column)
                                || scan.table()
                                        .schema()
                                        .columns()
                                        .get(scan.columns().indexOf(column))
                                        .isNullable();
                    case Relation.Join join ->
                        (join.kind() == JoinKind.FULL || isNullable(column, join.left()))
                                && (join.kind() != JoinKind.INNER || isNullable(column, join.right()));
                    case Relation.Aggregate aggregate ->
                        !aggregate.groups().contains(column) || isNullable(column, aggregate.input());
                    case Relation.Rows _, Relation.Union _ -> true;
                    default -> isNullable(column, relation.getInputs().getFirst());
                };
        };
    }
}
