package io.mergepool.sql.bind;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans an UPDATE or DELETE that reads other rows. A query selects the keys and computes what depends
 * on other rows. The owner computes the rest from the current row, so {@code SET n = n + (...)} loses no concurrent update.
 */
final class KeyedMutationPlanner {
    private final BindContext context;
    private final UsedColumns usedColumns;
    private final Relation scan;
    private final List<ColumnReference> keyColumns;
    private final BitSet nonKeyIds;
    private final Map<Expression, ColumnReference> argumentsByValue = new LinkedHashMap<>();

    /** @param scan its columns' identifiers equal their indexes in {@code table} */
    KeyedMutationPlanner(BindContext context, TableDefinition table, Relation scan, UsedColumns usedColumns) {
        this.context = context;
        this.usedColumns = usedColumns;
        this.scan = scan;
        keyColumns = table.schema().keyColumnIndexes().stream()
                .map(scan.getColumns()::get)
                .toList();
        nonKeyIds = scan.getColumnIds();
        nonKeyIds.andNot(Relations.collectIds(keyColumns));
    }

    /** If several rows of {@code joinedTables} match one of the table, an arbitrary one is used. */
    StatementPlan.KeyedMutation planMutation(RowChange change, @Nullable Relation joinedTables, boolean readsOwnTable) {
        List<Expression> conjuncts = Expressions.splitConjuncts(change.condition());
        List<Expression> mixedConjuncts = listMixedConjuncts(conjuncts);
        List<Expression> queryConjuncts = new ArrayList<>(conjuncts);
        queryConjuncts.removeAll(mixedConjuncts);
        List<Expression> ownerConjuncts = new ArrayList<>();
        List<Expression> preconditions = listUnchangedColumnConditions(change);
        RelationBuilder builder = new RelationBuilder(context, scan);
        if (joinedTables != null) {
            builder.joinLateral(JoinKind.INNER, joinedTables);
        }
        builder.addFilter(Expressions.combineConjuncts(queryConjuncts));
        // These depend on the row only through the inputs of subqueries, which the preconditions already compare.
        var _ = builder.takeGuards();
        List<Expression> joinedConjuncts =
                mixedConjuncts.stream().map(builder::joinSubqueries).toList();
        if (!joinedConjuncts.isEmpty()) {
            builder.addFilter(Expressions.combineConjuncts(joinedConjuncts));
        }
        if (joinedTables != null) {
            builder.retainFirstRows(keyColumns, List.of());
        }
        // If a conjunct of the join ceases to hold, another row of joinedTables may match.
        BitSet joinedIds = joinedTables == null ? new BitSet() : joinedTables.getColumnIds();
        for (Expression conjunct : conjuncts) {
            if (Relations.readsAny(conjunct, nonKeyIds)) {
                int mixedIndex = mixedConjuncts.indexOf(conjunct);
                boolean readsJoinedRow =
                        context.subqueries.collectInputIds(List.of(conjunct)).intersects(joinedIds);
                (readsJoinedRow ? preconditions : ownerConjuncts)
                        .add(extractArguments(mixedIndex < 0 ? conjunct : joinedConjuncts.get(mixedIndex)));
            }
        }
        preconditions.addAll(listGuardConditions(builder));
        Map<Integer, Expression> assignments = new TreeMap<>(change.assignments());
        assignments.replaceAll((_, value) -> extractArguments(builder.joinSubqueries(value)));
        List<Expression> assignmentGuardConditions = listGuardConditions(builder);
        if (!assignmentGuardConditions.isEmpty()) {
            // A guard may fail for a row that the condition excludes.
            preconditions.add(Calls.createPredicate(
                    ScalarFunction.CASE,
                    Expressions.combineConjuncts(Relations.concatenateLists(preconditions, ownerConjuncts)),
                    Expressions.combineConjuncts(assignmentGuardConditions),
                    Expression.TRUE));
        }
        PlanNode rowPlan = context.createPlan(
                builder.getRelation(), Relations.concatenateLists(keyColumns, List.copyOf(argumentsByValue.keySet())));
        if (readsOwnTable) {
            usedColumns.addScannedColumns(rowPlan);
        }
        return new StatementPlan.KeyedMutation(
                usedColumns.hideUnusedColumns(),
                rowPlan,
                Expressions.combineConjuncts(preconditions),
                new RowChange(Expressions.combineConjuncts(ownerConjuncts), assignments),
                readsOwnTable);
    }

    /**
     * Returns the conjuncts whose subqueries the owner needs, because they also read the row outside of them. A subquery can be
     * joined only once, so the result includes the conjuncts that share one with those.
     */
    private List<Expression> listMixedConjuncts(List<Expression> conjuncts) {
        Set<ColumnReference> placeholders = new HashSet<>();
        List<Expression> mixedConjuncts = conjuncts.stream()
                .filter(conjunct -> Relations.readsAny(conjunct, nonKeyIds))
                .toList();
        while (placeholders.addAll(context.subqueries.listPlaceholders(Expressions.combineConjuncts(mixedConjuncts)))) {
            mixedConjuncts = conjuncts.stream()
                    .filter(conjunct ->
                            !Collections.disjoint(placeholders, context.subqueries.listPlaceholders(conjunct)))
                    .toList();
        }
        return placeholders.isEmpty() ? List.of() : mixedConjuncts;
    }

    /**
     * Returns that each new guard of {@code builder} that holds for the current row also held in the query. Otherwise the
     * owner would take a branch of a CASE whose subquery was not evaluated for that row.
     */
    private List<Expression> listGuardConditions(RelationBuilder builder) {
        return builder.takeGuards().stream()
                .filter(guard -> Relations.readsAny(guard, nonKeyIds))
                .<Expression>map(guard -> Calls.createPredicate(
                        ScalarFunction.CASE, extractArguments(guard), addArgument(guard), Expression.TRUE))
                .toList();
    }

    /** Returns that each column on which the result of a subquery depends has the value that the query read. */
    private List<Expression> listUnchangedColumnConditions(RowChange change) {
        BitSet comparedIds = context.subqueries.collectInputIds(change.streamExpressions()
                .flatMap(expression -> context.subqueries.listPlaceholders(expression).stream())
                .toList());
        comparedIds.and(nonKeyIds);
        return scan.getColumns().stream()
                .filter(column -> comparedIds.get(column.index()))
                .<Expression>map(
                        column -> Calls.createPredicate(ScalarFunction.IS_NOT_DISTINCT, column, addArgument(column)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /**
     * Replaces the joined columns by arguments. What can fail, such as a scalar subquery's check of its row count, stays in
     * the expression, where a CASE or the like may skip it.
     */
    private Expression extractArguments(Expression expression) {
        BitSet tableIds = scan.getColumnIds();
        return Expressions.replaceColumns(
                expression, column -> tableIds.get(column.index()) ? column : addArgument(column));
    }

    private ColumnReference addArgument(Expression value) {
        return argumentsByValue.computeIfAbsent(
                value,
                _ -> new ColumnReference(RowChange.FIRST_ARGUMENT_INDEX + argumentsByValue.size(), value.type()));
    }
}
