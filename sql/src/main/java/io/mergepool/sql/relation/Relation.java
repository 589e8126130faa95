package io.mergepool.sql.relation;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A logical plan. Immutable. Unlike in a {@link PlanNode}, the index of a column is an identifier from {@link
 * ColumnAllocator}, so an expression stays valid when it moves to another node. A subtree may occur twice in a plan,
 * but never so that one node sees a column from both occurrences.
 */
public sealed interface Relation {

    /**
     * All rows of a table.
     *
     * @param columns one for each column of {@code table}
     */
    record Scan(TableDefinition table, List<ColumnReference> columns) implements Relation {}

    record Rows(List<ColumnReference> columns, List<@Nullable Object[]> rows) implements Relation {
        public static final Relation SINGLE_ROW = new Rows(List.of(), List.<@Nullable Object[]>of(new Object[0]));
    }

    record Filter(Relation input, List<Expression> conjuncts) implements Relation {}

    /** The input's columns, and one more for each of {@code expressions}. */
    record Compute(Relation input, List<Expression> expressions, List<ColumnReference> results) implements Relation {}

    /**
     * A join on the conjunction of {@code conjuncts}.
     *
     * @param mark the BOOLEAN column that a MARK join adds
     */
    record Join(
            JoinKind kind,
            Relation left,
            Relation right,
            List<Expression> conjuncts,
            @Nullable ColumnReference mark) implements Relation {
        public Join(JoinKind kind, Relation left, Relation right, List<Expression> conjuncts) {
            this(kind, left, right, conjuncts, null);
        }
    }

    record Aggregate(
            Relation input, List<ColumnReference> groups, List<AggregateCall> calls, List<ColumnReference> results)
            implements Relation {}

    record Window(
            Relation input,
            List<ColumnReference> partitionColumns,
            List<SortKey> sortKeys,
            List<WindowCall> calls,
            List<ColumnReference> results)
            implements Relation {}

    /** ORDER BY, OFFSET and LIMIT, any of which may be absent. */
    record Order(Relation input, List<SortKey> sortKeys, long offset, long rowLimit) implements Relation {
        public boolean dropsRows() {
            return offset > 0 || rowLimit != PlanNode.NO_LIMIT;
        }
    }

    /**
     * UNION ALL.
     *
     * @param inputColumns for each input, the columns that become {@code columns}
     */
    record Union(List<Relation> inputs, List<List<ColumnReference>> inputColumns, List<ColumnReference> columns)
            implements Relation {}

    /**
     * See {@link PlanNode.Shared}. No condition is pushed into {@code input}. A traversal must visit it once for all occurrences.
     *
     * @param outerColumns the columns of enclosing queries that {@code input} reads
     */
    record Shared(int sharedId, Relation input, List<ColumnReference> columns, List<ColumnReference> outerColumns)
            implements Relation {
        public Shared(int sharedId, Relation input, List<ColumnReference> columns) {
            this(sharedId, input, columns, Relations.findOuterColumns(input));
        }
    }

    /** Checks the {@link PlanningTimer}, which therefore ends every traversal. */
    default List<Relation> getInputs() {
        PlanningTimer.checkActive();
        return switch (this) {
            case Scan _, Rows _ -> List.of();
            case Filter filter -> List.of(filter.input());
            case Compute compute -> List.of(compute.input());
            case Join join -> List.of(join.left(), join.right());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Window window -> List.of(window.input());
            case Order order -> List.of(order.input());
            case Union union -> union.inputs();
            case Shared shared -> List.of(shared.input());
        };
    }

    /** Returns the output columns, in a new list. */
    default List<ColumnReference> getColumns() {
        List<ColumnReference> columns = new ArrayList<>();
        visitOutputs(columns::add);
        return columns;
    }

    /** Returns the identifiers of the output columns, in a new set. */
    default BitSet getColumnIds() {
        BitSet columnIds = new BitSet();
        visitOutputs(column -> columnIds.set(column.index()));
        return columnIds;
    }

    private void visitOutputs(Consumer<ColumnReference> visitor) {
        switch (this) {
            case Scan scan -> scan.columns().forEach(visitor);
            case Rows rows -> rows.columns().forEach(visitor);
            case Union union -> union.columns().forEach(visitor);
            case Shared shared -> shared.columns().forEach(visitor);
            case Filter filter -> filter.input().visitOutputs(visitor);
            case Order order -> order.input().visitOutputs(visitor);
            case Compute compute -> {
                compute.input().visitOutputs(visitor);
                compute.results().forEach(visitor);
            }
            case Window window -> {
                window.input().visitOutputs(visitor);
                window.results().forEach(visitor);
            }
            case Aggregate aggregate -> {
                aggregate.groups().forEach(visitor);
                aggregate.results().forEach(visitor);
            }
            case Join join -> {
                join.left().visitOutputs(visitor);
                if (join.mark() != null) {
                    visitor.accept(join.mark());
                } else if (join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI) {
                    join.right().visitOutputs(visitor);
                }
            }
        }
    }
}
