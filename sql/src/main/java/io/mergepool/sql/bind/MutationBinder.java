package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Plans an UPDATE or DELETE as a query that computes its changes, or else as a function of one row for each row of parameters. */
final class MutationBinder {
    private final BindContext context;
    private final StatementSyntax.Mutation syntax;
    private final TableDefinition table;
    private final List<Integer> columnIndexes;
    private final BoundTable scan;
    private final @Nullable Relation joinedTables;
    private final Scope scope;
    private final ExpressionBinder expressions;
    private final UsedColumns usedColumns;

    MutationBinder(BindContext context, StatementSyntax.Mutation syntax) {
        this.context = context;
        this.syntax = syntax;
        table = context.requireTable(syntax.tableName());
        columnIndexes = ColumnNames.resolveColumns(table, syntax.columnNames());
        for (int columnIndex : table.schema().keyColumnIndexes()) {
            if (columnIndexes.contains(columnIndex)) {
                throw createInvalidArgument("Key column %s cannot be updated; insert a new row and delete the old one"
                        .formatted(table.schema().columns().get(columnIndex).name()));
            }
        }
        if (columnIndexes.stream().anyMatch(table.schema()::isVersionColumn)) {
            throw createInvalidArgument("The version column cannot be updated; insert the row with a higher version");
        }
        // These are the statement's first columns, so their identifiers equal their indexes in the table.
        scan = BoundTable.createScan(table, context);
        NamedQueries namedQueries = NamedQueries.NONE.addQueries(syntax.namedQueries(), null);
        FromBinder.Source from = new FromBinder(context, null, namedQueries).bindFrom(syntax.from());
        joinedTables = syntax.from() == null ? null : from.relation();
        List<Scope.Field> fields = Relations.concatenateLists(
                scan.createFields(Objects.requireNonNullElse(syntax.alias(), table.name())), from.fields());
        scope = new Scope(
                null, namedQueries, fields, columnIndexes.isEmpty() ? Scope.Clause.WHERE : Scope.Clause.UPDATE);
        expressions = new ExpressionBinder(context, scope);
        usedColumns = new UsedColumns(table);
    }

    StatementPlan planMutation(List<@Nullable Object[]> parameterRows) {
        RowChange first = bindChange(parameterRows.getFirst());
        // The expressions lack a column whose test was folded, as IS NULL of a NOT NULL column is.
        scan.columns().stream().filter(scope::isResolved).forEach(column -> usedColumns.addColumn(column.index()));
        columnIndexes.forEach(usedColumns::addColumn);
        boolean readsOtherRows = joinedTables != null
                || first.streamExpressions()
                        .anyMatch(expression ->
                                !context.subqueries.listPlaceholders(expression).isEmpty());
        if (readsOtherRows && parameterRows.size() > 1) {
            throw createBatchError();
        }
        RowChange change = simplifyChange(first);
        if (readsOtherRows || (parameterRows.size() == 1 && !selectsOneKey(change))) {
            return planQuery(change);
        }
        List<RowChange> laterChanges =
                Lists.transform(parameterRows.subList(1, parameterRows.size()), this::bindLaterChange);
        return new StatementPlan.Mutation(
                usedColumns.hideUnusedColumns(),
                Iterables.concat(List.of(change), laterChanges),
                parameterRows.size() == 1);
    }

    /** The values of the first row may have removed a subquery that this one needs. */
    private RowChange bindLaterChange(@Nullable Object[] parameters) {
        RowChange change = bindChange(parameters);
        if (!context.subqueries.isEmpty()) {
            throw createBatchError();
        }
        return simplifyChange(change);
    }

    private static MergepoolException createBatchError() {
        return createUnsupported("A batch of parameter rows for an UPDATE or DELETE that reads other rows");
    }

    private boolean selectsOneKey(RowChange change) {
        return fixesKey(scan.relation(), change.condition(), (_, value) -> value instanceof Expression.Constant);
    }

    /** Returns whether at most one row of {@code source} satisfies {@code condition} for each row of the table. */
    private boolean matchesOneRow(Relation source, Expression condition) {
        int columnCount = table.schema().columns().size();
        return fixesKey(
                source,
                condition,
                (column, value) -> value.type().equals(column.type())
                        && Expressions.collectColumns(value).length() <= columnCount);
    }

    /** Returns whether {@code relation} is a table, and {@code condition} equates each key column with a value that {@code isFixed}. */
    private static boolean fixesKey(
            Relation relation, Expression condition, BiPredicate<ColumnReference, Expression> isFixed) {
        Set<ColumnReference> fixedColumns = new HashSet<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            List<Expression> operands = Calls.findArguments(conjunct, ScalarFunction.EQUAL);
            for (int index = 0; index < operands.size(); index++) {
                if (operands.get(index) instanceof ColumnReference column
                        && isFixed.test(column, operands.get(1 - index))) {
                    fixedColumns.add(column);
                }
            }
        }
        return relation instanceof Relation.Scan source
                && source.table().schema().keyColumnIndexes().stream()
                        .map(source.columns()::get)
                        .allMatch(fixedColumns::contains);
    }

    /** If several rows of the FROM clause match one of the table, an arbitrary one is used. */
    private StatementPlan.QueryMutation planQuery(RowChange change) {
        TableSchema schema = table.schema();
        List<ColumnReference> columns = scan.relation().getColumns();
        RelationBuilder builder = new RelationBuilder(context, scan.relation());
        if (joinedTables != null) {
            builder.joinLateral(JoinKind.INNER, joinedTables);
        }
        builder.addFilter(change.condition());
        if (joinedTables != null && !matchesOneRow(joinedTables, change.condition())) {
            builder.retainFirstRows(
                    schema.keyColumnIndexes().stream().map(columns::get).toList(), List.of());
        }
        boolean isDelete = change.assignments().isEmpty();
        List<Expression> outputs = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            if (!isDelete || schema.isTombstoneColumn(index)) {
                outputs.add(builder.joinSubqueries(change.assignments().getOrDefault(index, columns.get(index))));
            }
        }
        PlanNode rowPlan = context.createPlan(builder.getRelation(), outputs);
        usedColumns.addScannedColumns(rowPlan);
        return new StatementPlan.QueryMutation(usedColumns.hideUnusedColumns(), rowPlan, isDelete);
    }

    private RowChange bindChange(@Nullable Object[] parameters) {
        context.setParameters(parameters);

        Expression condition =
                syntax.where() == null ? Expression.TRUE : expressions.bindCondition(syntax.where(), "WHERE");

        Map<Integer, Expression> assignments = new TreeMap<>();
        for (int columnIndex : columnIndexes) {
            Column column = table.schema().columns().get(columnIndex);
            Operand value = expressions.bindAssignedValue(syntax.values().get(assignments.size()));
            // Simplifying could remove a subquery that another row of parameters needs.
            assignments.put(
                    columnIndex,
                    context.subqueries.isEmpty()
                            ? InsertBinder.convertForColumn(value, column, context)
                            : context.coercions.castForColumn(value, column));
        }
        return new RowChange(condition, assignments);
    }

    /** The conjuncts that can fail come last, so that they see only the rows that the others select. */
    private static RowChange simplifyChange(RowChange change) {
        Map<Integer, Expression> assignments = new TreeMap<>(change.assignments());
        assignments.replaceAll((_, value) -> Simplifier.simplifyExpression(value));
        return new RowChange(
                Expressions.combineConjuncts(Simplifier.simplifyFilter(List.of(change.condition())).stream()
                        .sorted(Comparator.comparing(Expressions::canFail))
                        .toList()),
                assignments);
    }
}
