package io.mergepool.sql.optimize;

import com.google.common.math.LongMath;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.plan.WindowCall.FrameBound;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.PlanningTimer;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Converts a relation to a {@link PlanNode}: drops unused columns and sorts, and replaces identifiers by indexes. */
final class PlanEmitter {
    private final CardinalityEstimator estimator;

    /** The columns that any occurrence of a shared subplan has required so far. */
    private final Map<Integer, Set<ColumnReference>> columnsBySharedId = new HashMap<>();

    /** The shared subplans that the current pass has emitted. */
    private final Map<Integer, Emitted> resultsBySharedId = new HashMap<>();

    private boolean hasNewSharedColumn;

    private record Emitted(PlanNode node, List<ColumnReference> columns) {
        int findIndex(int columnId) {
            for (int index = 0; index < columns.size(); index++) {
                if (columns.get(index).index() == columnId) {
                    return index;
                }
            }
            if (columnId == AggregateCall.NO_COLUMN) {
                return columnId;
            }
            throw new IllegalStateException("Column %d is not among %s".formatted(columnId, columns));
        }

        List<Integer> findIndexes(List<ColumnReference> selectedColumns) {
            return selectedColumns.stream()
                    .map(column -> findIndex(column.index()))
                    .toList();
        }

        Expression mapExpression(Expression expression) {
            return Expressions.replaceColumns(
                    expression, column -> new ColumnReference(findIndex(column.index()), column.type()));
        }

        List<SortKey> mapSortKeys(List<SortKey> keys) {
            return keys.stream()
                    .map(key -> new SortKey(findIndex(key.columnIndex()), key.isDescending(), key.isNullFirst()))
                    .toList();
        }

        AggregateCall mapAggregate(AggregateCall call) {
            return new AggregateCall(
                    call.kind(),
                    findIndex(call.argumentIndex()),
                    call.isDistinct(),
                    findIndex(call.filterIndex()),
                    call.fraction(),
                    call.type());
        }

        WindowCall mapWindowCall(WindowCall call) {
            return new WindowCall(
                    call.kind(),
                    call.argumentIndexes().stream().map(this::findIndex).toList(),
                    call.aggregate() == null ? null : mapAggregate(call.aggregate()),
                    mapBound(call.start()),
                    mapBound(call.end()),
                    call.type());
        }

        FrameBound mapBound(FrameBound bound) {
            return bound instanceof FrameBound.Range range
                    ? new FrameBound.Range(findIndex(range.columnIndex()))
                    : bound;
        }

        /** Returns a plan whose columns are {@code outputs}, without a redundant Project. */
        PlanNode selectOutputs(List<? extends Expression> outputs) {
            if (outputs.equals(columns)) {
                return node;
            }
            List<Expression> expressions =
                    outputs.stream().map(this::mapExpression).toList();
            boolean isSelection = isColumnSelection(expressions);
            if (node instanceof PlanNode.Scan scan && isSelection) {
                List<Integer> columnIndexes = expressions.stream()
                        .map(column -> scan.columnIndexes().get(((ColumnReference) column).index()))
                        .toList();
                return new PlanNode.Scan(scan.table(), columnIndexes, scan.filter());
            }
            if (node instanceof PlanNode.Project project && (isSelection || isColumnSelection(project.expressions()))) {
                Function<ColumnReference, Expression> definitions =
                        column -> project.expressions().get(column.index());
                return new PlanNode.Project(
                        project.input(),
                        expressions.stream()
                                .map(expression -> Expressions.replaceColumns(expression, definitions))
                                .toList());
            }
            return new PlanNode.Project(node, expressions);
        }
    }

    PlanEmitter(CardinalityEstimator estimator) {
        this.estimator = estimator;
    }

    private static boolean isColumnSelection(List<Expression> expressions) {
        return expressions.stream().allMatch(ColumnReference.class::isInstance)
                && Set.copyOf(expressions).size() == expressions.size();
    }

    /** Repeats until all occurrences of each shared subplan have the same columns. */
    PlanNode emitPlan(Relation relation, List<Expression> outputs) {
        PlanNode plan;
        do {
            hasNewSharedColumn = false;
            resultsBySharedId.clear();
            plan = emitOutputs(relation, outputs, true);
        } while (hasNewSharedColumn);
        return plan;
    }

    private PlanNode emitOutputs(Relation relation, List<? extends Expression> outputs, boolean isOrderUsed) {
        return emitRelation(relation, Relations.collectIds(outputs), isOrderUsed)
                .selectOutputs(outputs);
    }

    /** Returns a plan with at least those columns of {@code relation} that are in {@code requiredIds}. */
    private Emitted emitRelation(Relation relation, BitSet requiredIds, boolean isOrderUsed) {
        PlanningTimer.checkActive();
        return switch (relation) {
            case Relation.Scan scan -> emitScan(scan, Expression.TRUE, requiredIds);
            case Relation.Rows rows -> {
                List<ColumnReference> columns = rows.rows().isEmpty()
                        ? retainRequired(rows.columns(), rows.columns(), requiredIds)
                        : rows.columns();
                yield new Emitted(
                        new PlanNode.Values(
                                columns.stream().map(Expression::type).toList(), rows.rows()),
                        columns);
            }
            case Relation.Filter filter -> {
                Expression condition = Expressions.combineConjuncts(filter.conjuncts());
                if (filter.input() instanceof Relation.Scan scan) {
                    yield emitScan(scan, condition, requiredIds);
                }
                Emitted input = emitRelation(filter.input(), addIds(requiredIds, filter.conjuncts()), isOrderUsed);
                yield new Emitted(new PlanNode.Filter(input.node(), input.mapExpression(condition)), input.columns());
            }
            case Relation.Compute compute -> {
                List<Expression> expressions = retainRequired(compute.expressions(), compute.results(), requiredIds);
                Emitted input = emitRelation(compute.input(), addIds(requiredIds, expressions), isOrderUsed);
                List<ColumnReference> retained = retainRequired(input.columns(), input.columns(), requiredIds);
                List<ColumnReference> results = retainRequired(compute.results(), compute.results(), requiredIds);
                yield new Emitted(
                        input.selectOutputs(Relations.concatenateLists(retained, expressions)),
                        Relations.concatenateLists(retained, results));
            }
            case Relation.Join join -> emitJoin(join, requiredIds);
            case Relation.Aggregate aggregate -> emitAggregate(aggregate, requiredIds);
            case Relation.Window window -> emitWindow(window, requiredIds);
            case Relation.Order order ->
                isOrderUsed || order.dropsRows()
                        ? emitOrder(order, requiredIds)
                        : emitRelation(order.input(), requiredIds, false);
            case Relation.Union union -> {
                List<PlanNode> inputs = new ArrayList<>();
                for (int index = 0; index < union.inputs().size(); index++) {
                    List<ColumnReference> columns =
                            retainRequired(union.inputColumns().get(index), union.columns(), requiredIds);
                    inputs.add(emitOutputs(union.inputs().get(index), columns, isOrderUsed));
                }
                yield new Emitted(
                        inputs.size() == 1 ? inputs.getFirst() : new PlanNode.UnionAll(inputs),
                        retainRequired(union.columns(), union.columns(), requiredIds));
            }
            case Relation.Shared shared -> emitShared(shared, requiredIds);
        };
    }

    private Emitted emitShared(Relation.Shared shared, BitSet requiredIds) {
        Set<ColumnReference> sharedColumns =
                columnsBySharedId.computeIfAbsent(shared.sharedId(), _ -> new LinkedHashSet<>());
        boolean hasNewColumn = sharedColumns.addAll(retainRequired(shared.columns(), shared.columns(), requiredIds));
        hasNewSharedColumn |= hasNewColumn;
        Emitted result = resultsBySharedId.get(shared.sharedId());
        if (result == null || hasNewColumn) {
            List<ColumnReference> columns = List.copyOf(sharedColumns);
            result = new Emitted(
                    new PlanNode.Shared(shared.sharedId(), emitOutputs(shared.input(), columns, true)), columns);
            resultsBySharedId.put(shared.sharedId(), result);
        }
        return result;
    }

    /** Like {@link #emitRelation}, with no other column, for an operator that buffers its input. */
    private Emitted emitExactly(Relation relation, BitSet requiredIds, boolean isOrderUsed) {
        Emitted input = emitRelation(relation, requiredIds, isOrderUsed);
        List<ColumnReference> columns = retainRequired(input.columns(), input.columns(), requiredIds);
        return new Emitted(input.selectOutputs(columns), columns);
    }

    private static Emitted emitScan(Relation.Scan scan, Expression filter, BitSet requiredIds) {
        List<ColumnReference> columns = retainRequired(scan.columns(), scan.columns(), requiredIds);
        Expression tableFilter = Expressions.replaceColumns(
                filter, column -> new ColumnReference(scan.columns().indexOf(column), column.type()));
        return new Emitted(
                new PlanNode.Scan(
                        scan.table(),
                        columns.stream().map(scan.columns()::indexOf).toList(),
                        tableFilter),
                columns);
    }

    private Emitted emitJoin(Relation.Join join, BitSet requiredIds) {
        double leftRowCount = estimator.estimateRows(join.left());
        double rightRowCount = estimator.estimateRows(join.right());
        if ((join.kind() == JoinKind.INNER || join.kind() == JoinKind.FULL) && leftRowCount < rightRowCount) {
            return emitJoin(
                    new Relation.Join(
                            join.kind(), /* left= */ join.right(), /* right= */ join.left(), join.conjuncts()),
                    requiredIds);
        }
        BitSet leftIds = join.left().getColumnIds();
        List<Predicates.Equality> equalities = new ArrayList<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression conjunct : join.conjuncts()) {
            Predicates.Equality equality = Predicates.findEquality(conjunct, leftIds);
            // A key is computed for every input row, and the residual only for those that the keys match.
            if (equality != null && (equalities.isEmpty() || !Calls.isPartial(conjunct))) {
                equalities.add(equality);
            } else {
                residual.add(conjunct);
            }
        }
        boolean returnsRight =
                join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL;
        List<Expression> leftOutputs = listRequired(join.left(), addIds(requiredIds, residual));
        List<Expression> rightOutputs =
                listRequired(join.right(), addIds(returnsRight ? requiredIds : new BitSet(), residual));
        List<JoinKey> keys = new ArrayList<>();
        for (Predicates.Equality equality : equalities) {
            keys.add(new JoinKey(
                    addOutput(leftOutputs, equality.left()),
                    addOutput(rightOutputs, equality.right()),
                    equality.matchesNulls()));
        }
        List<Expression> pair = Relations.concatenateLists(leftOutputs, rightOutputs);
        Expression condition = Expressions.replaceColumns(
                Expressions.combineConjuncts(residual),
                column -> new ColumnReference(pair.indexOf(column), column.type()));
        PlanNode node = new PlanNode.Join(
                join.kind(),
                emitOutputs(join.left(), leftOutputs, false),
                emitOutputs(join.right(), rightOutputs, false),
                keys,
                condition,
                leftRowCount,
                rightRowCount);
        List<ColumnReference> columns = new ArrayList<>();
        for (Expression output : returnsRight ? pair : leftOutputs) {
            // No expression refers to a computed key, so its identifier only has to differ from all others.
            columns.add(
                    output instanceof ColumnReference column
                            ? column
                            : new ColumnReference(Integer.MAX_VALUE, output.type()));
        }
        if (join.mark() != null) {
            columns.add(join.mark());
        }
        return new Emitted(node, columns);
    }

    private static List<Expression> listRequired(Relation relation, BitSet requiredIds) {
        List<ColumnReference> columns = relation.getColumns();
        return retainRequired(columns, columns, requiredIds);
    }

    private static int addOutput(List<Expression> outputs, Expression expression) {
        if (!outputs.contains(expression)) {
            outputs.add(expression);
        }
        return outputs.indexOf(expression);
    }

    private Emitted emitAggregate(Relation.Aggregate aggregate, BitSet requiredIds) {
        List<AggregateCall> calls = retainRequired(aggregate.calls(), aggregate.results(), requiredIds);
        if (calls.isEmpty() && aggregate.groups().isEmpty()) {
            return emitRelation(Relation.Rows.SINGLE_ROW, requiredIds, false);
        }
        BitSet inputIds = Relations.collectIds(aggregate.groups());
        calls.forEach(call -> inputIds.or(Relations.collectInputIds(call)));
        Emitted input = emitRelation(aggregate.input(), inputIds, false);
        return new Emitted(
                new PlanNode.Aggregate(
                        input.node(),
                        input.findIndexes(aggregate.groups()),
                        calls.stream().map(input::mapAggregate).toList()),
                Relations.concatenateLists(
                        aggregate.groups(), retainRequired(aggregate.results(), aggregate.results(), requiredIds)));
    }

    private Emitted emitWindow(Relation.Window window, BitSet requiredIds) {
        List<WindowCall> calls = retainRequired(window.calls(), window.results(), requiredIds);
        if (calls.isEmpty()) {
            return emitRelation(window.input(), requiredIds, false);
        }
        BitSet inputIds = addIds(requiredIds, window.partitionColumns());
        window.sortKeys().forEach(key -> inputIds.set(key.columnIndex()));
        calls.forEach(call -> inputIds.or(Relations.collectInputIds(call)));
        Emitted input = emitExactly(window.input(), inputIds, window.sortKeys().isEmpty());
        return new Emitted(
                new PlanNode.Window(
                        input.node(),
                        input.findIndexes(window.partitionColumns()),
                        input.mapSortKeys(window.sortKeys()),
                        calls.stream().map(input::mapWindowCall).toList()),
                Relations.concatenateLists(
                        input.columns(), retainRequired(window.results(), window.results(), requiredIds)));
    }

    private Emitted emitOrder(Relation.Order order, BitSet requiredIds) {
        BitSet inputIds = (BitSet) requiredIds.clone();
        order.sortKeys().forEach(key -> inputIds.set(key.columnIndex()));
        Emitted input = emitExactly(order.input(), inputIds, order.sortKeys().isEmpty());
        PlanNode node = input.node();
        if (!order.sortKeys().isEmpty()) {
            node = new PlanNode.Sort(
                    node, input.mapSortKeys(order.sortKeys()), LongMath.saturatedAdd(order.offset(), order.rowLimit()));
        }
        if (order.sortKeys().isEmpty() ? order.dropsRows() : order.offset() > 0) {
            node = new PlanNode.Limit(node, order.offset(), order.rowLimit());
        }
        return new Emitted(node, input.columns());
    }

    private static BitSet addIds(BitSet columnIds, List<? extends Expression> expressions) {
        BitSet union = Relations.collectIds(expressions);
        union.or(columnIds);
        return union;
    }

    /** Returns those of {@code elements} whose counterpart in {@code columns} is in {@code requiredIds}. */
    private static <T> List<T> retainRequired(
            List<? extends T> elements, List<ColumnReference> columns, BitSet requiredIds) {
        List<T> retained = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            if (requiredIds.get(columns.get(index).index())) {
                retained.add(elements.get(index));
            }
        }
        return retained;
    }
}
