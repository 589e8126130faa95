package io.mergepool.sql.bind;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.RowChange;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans an UPDATE or DELETE that reads other rows for each of its own. A query selects the keys and computes what depends
 * on other rows. The owner computes the rest from the current row, so {@code SET n = n + (...)} loses no concurrent update.
 */
final class KeyedMutationPlanner {
    private final BindContext context;
    private final TableDefinition table;
    private final Relation scan;
    private final List<ColumnReference> keyColumns;
    private final BitSet nonKeyIds;
    private final Map<Expression, ColumnReference> argumentsByValue = new LinkedHashMap<>();

    /** The columns on which the query's result depends. A row is not changed if one of them has another value by then. */
    private final BitSet comparedIds = new BitSet();

    /** @param scan its columns' identifiers equal their indexes in {@code table} */
    KeyedMutationPlanner(BindContext context, TableDefinition table, Relation scan) {
        this.context = context;
        this.table = table;
        this.scan = scan;
        keyColumns = table.schema().keyColumnIndexes().stream()
                .map(scan.getColumns()::get)
                .toList();
        nonKeyIds = scan.getColumnIds();
        nonKeyIds.andNot(Relations.collectIds(keyColumns));
    }

    /** If several rows of {@code joinedTables} match one of the table, an arbitrary one is used. */
    StatementPlan.KeyedMutation planMutation(RowChange change, @Nullable Relation joinedTables) {
        RowChange keyedChange = extractArguments(change);
        RelationBuilder builder = new RelationBuilder(context, scan);
        if (joinedTables != null) {
            builder.joinLateral(JoinKind.INNER, joinedTables);
        }
        builder.addFilter(change.condition());
        if (joinedTables != null) {
            builder.retainFirstRows(keyColumns, List.of());
        }
        List<Expression> outputs = new ArrayList<>(keyColumns);
        argumentsByValue.keySet().forEach(value -> outputs.add(builder.joinSubqueries(value)));
        return new StatementPlan.KeyedMutation(table, context.createPlan(builder.getRelation(), outputs), keyedChange);
    }

    private RowChange extractArguments(RowChange change) {
        List<Expression> checkedConjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(change.condition())) {
            if (!context.subqueries.listPlaceholders(conjunct).isEmpty()) {
                comparedIds.or(context.subqueries.collectInputIds(List.of(conjunct)));
            } else if (Relations.readsAny(conjunct, nonKeyIds)) {
                checkedConjuncts.add(conjunct);
            }
        }
        RowChange extracted =
                new RowChange(Expression.TRUE, change.assignments()).mapExpressions(this::extractArguments);
        checkedConjuncts.replaceAll(this::extractArguments);
        comparedIds.and(nonKeyIds);
        List<Expression> comparisons = scan.getColumns().stream()
                .filter(column -> comparedIds.get(column.index()))
                .map(column -> Calls.createPredicate(ScalarFunction.IS_NOT_DISTINCT, column, addArgument(column)))
                .toList();
        return new RowChange(
                Expressions.combineConjuncts(Relations.concatenateLists(comparisons, checkedConjuncts)),
                extracted.assignments());
    }

    /** A subquery, which can fail, is not separated from a CASE or the like that may skip it. */
    private Expression extractArguments(Expression expression) {
        if (context.subqueries.listPlaceholders(expression).isEmpty()) {
            BitSet tableIds = scan.getColumnIds();
            return Expressions.replaceColumns(
                    expression, column -> tableIds.get(column.index()) ? column : addArgument(column));
        }
        if (expression instanceof Call call && call.function().isStrict()) {
            return new Call(
                    call.function(),
                    call.arguments().stream().map(this::extractArguments).toList(),
                    call.type());
        }
        comparedIds.or(context.subqueries.collectInputIds(List.of(expression)));
        return addArgument(expression);
    }

    private ColumnReference addArgument(Expression value) {
        return argumentsByValue.computeIfAbsent(
                value,
                _ -> new ColumnReference(RowChange.FIRST_ARGUMENT_INDEX + argumentsByValue.size(), value.type()));
    }
}
