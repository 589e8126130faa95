package io.mergepool.query.plan;

import io.mergepool.format.ColumnType;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An optimized relational plan, before it is distributed. Immutable. Columns are referred to by their index in the
 * node's input. Only Sort orders rows, and only Project, Filter and Limit keep that order.
 */
public sealed interface PlanNode {
    default List<Scan> listScans() {
        return listNodes().stream()
                .filter(Scan.class::isInstance)
                .map(Scan.class::cast)
                .toList();
    }

    /** Returns the plan's nodes, each after its inputs. Only the first occurrence of a shared subplan has its input listed. */
    default List<PlanNode> listNodes() {
        List<PlanNode> nodes = new ArrayList<>();
        collectNodes(nodes, new HashSet<>());
        return nodes;
    }

    private void collectNodes(List<PlanNode> nodes, Set<Integer> sharedIds) {
        if (!(this instanceof Shared shared) || sharedIds.add(shared.sharedId())) {
            getInputs().forEach(input -> input.collectNodes(nodes, sharedIds));
        }
        nodes.add(this);
    }

    long NO_LIMIT = Long.MAX_VALUE;

    /**
     * The columns {@code columnIndexes}, possibly none, of the rows for which {@code filter} is true.
     *
     * @param filter refers to the columns of the table, not to those of the output
     */
    record Scan(TableDefinition table, List<Integer> columnIndexes, Expression filter) implements PlanNode {}

    /** Constant rows, possibly none, with values as in {@link Expression.Constant}. */
    record Values(List<ColumnType> types, List<@Nullable Object[]> rows) implements PlanNode {}

    record Filter(PlanNode input, Expression condition) implements PlanNode {}

    record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

    /**
     * Two rows match if all {@code keys}, possibly none, are equal and {@code condition} is true.
     *
     * @param condition refers to the left columns followed by the right ones
     * @param leftRowCount an estimate; in an INNER or FULL join it is at least {@code rightRowCount}
     */
    record Join(
            JoinKind kind,
            PlanNode left,
            PlanNode right,
            List<JoinKey> keys,
            Expression condition,
            double leftRowCount,
            double rightRowCount)
            implements PlanNode {}

    /** The group columns, then the aggregates. Without group columns, exactly one row. */
    record Aggregate(PlanNode input, List<Integer> groupIndexes, List<AggregateCall> aggregates) implements PlanNode {}

    /** The input columns, then one for each of {@code calls}. */
    record Window(PlanNode input, List<Integer> partitionIndexes, List<SortKey> sortKeys, List<WindowCall> calls)
            implements PlanNode {}

    /** The first {@code rowLimit} rows in the order of {@code keys}. */
    record Sort(PlanNode input, List<SortKey> keys, long rowLimit) implements PlanNode {}

    record Limit(PlanNode input, long offset, long rowLimit) implements PlanNode {}

    /** The rows of all {@code inputs}, which have equal column types. */
    record UnionAll(List<PlanNode> inputs) implements PlanNode {}

    /**
     * All nodes of a plan with one {@code sharedId} have the same input and return the rows of one evaluation. As a tree, a plan
     * with nested ones is exponentially large, so traverse it with {@link #listNodes}.
     */
    record Shared(int sharedId, PlanNode input, List<ColumnType> types) implements PlanNode {
        public Shared(int sharedId, PlanNode input) {
            this(sharedId, input, input.getColumnTypes());
        }
    }

    default List<PlanNode> getInputs() {
        return switch (this) {
            case Scan _, Values _ -> List.of();
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Join join -> List.of(join.left(), join.right());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Window window -> List.of(window.input());
            case Sort sort -> List.of(sort.input());
            case Limit limit -> List.of(limit.input());
            case UnionAll union -> union.inputs();
            case Shared shared -> List.of(shared.input());
        };
    }

    default List<ColumnType> getColumnTypes() {
        return switch (this) {
            case Scan scan -> selectTypes(scan.table().schema().getColumnTypes(), scan.columnIndexes());
            case Values values -> values.types();
            case Project project ->
                project.expressions().stream().map(Expression::type).toList();
            case Join join ->
                appendTypes(
                        join.left().getColumnTypes(),
                        switch (join.kind()) {
                            case INNER, LEFT, FULL -> join.right().getColumnTypes().stream();
                            case SEMI, ANTI -> Stream.empty();
                            case MARK -> Stream.of(ColumnType.BOOLEAN);
                        });
            case Aggregate aggregate ->
                appendTypes(
                        selectTypes(aggregate.input().getColumnTypes(), aggregate.groupIndexes()),
                        aggregate.aggregates().stream().map(AggregateCall::type));
            case Window window ->
                appendTypes(
                        window.input().getColumnTypes(), window.calls().stream().map(WindowCall::type));
            case Shared shared -> shared.types();
            case Filter _, Sort _, Limit _, UnionAll _ -> getInputs().getFirst().getColumnTypes();
        };
    }

    private static List<ColumnType> selectTypes(List<ColumnType> types, List<Integer> indexes) {
        ColumnType[] selected = new ColumnType[indexes.size()];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = types.get(indexes.get(index));
        }
        return List.of(selected);
    }

    private static List<ColumnType> appendTypes(List<ColumnType> first, Stream<ColumnType> second) {
        return Stream.concat(first.stream(), second).toList();
    }
}
