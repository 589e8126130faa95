package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an UPDATE or DELETE as a function of one row. If it reads other rows, the same query selects the keys that it may change,
 * so that what it has read never applies to a row that did not match then.
 */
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
        List<ColumnReference> placeholders = first.streamExpressions()
                .flatMap(expression -> context.subqueries.listPlaceholders(expression).stream())
                .distinct()
                .toList();
        RowChange simplified = simplifyChange(first, Map.of());
        Supplier<StatementPlan> shardPlan = () -> planForShards(first, placeholders, parameterRows);
        return parameterRows.size() > 1 || (placeholders.isEmpty() && joinedTables == null && selectsOneKey(simplified))
                ? shardPlan.get()
                : planQuery(simplified, shardPlan);
    }

    private StatementPlan planForShards(
            RowChange first, List<ColumnReference> placeholders, List<@Nullable Object[]> parameterRows) {
        if (!placeholders.isEmpty() || joinedTables != null) {
            if (parameterRows.size() > 1) {
                throw createBatchError();
            }
            boolean readsOwnTable = (joinedTables != null && hasScan(joinedTables))
                    || placeholders.stream()
                            .anyMatch(placeholder ->
                                    hasScan(getSubquery(placeholder).relation()));
            RowChange change = simplifyChange(first, Map.of());
            StatementPlan.KeyedMutation keyedMutation = new KeyedMutationPlanner(
                            context, table, scan.relation(), usedColumns)
                    .planMutation(change, joinedTables, readsOwnTable);
            if (joinedTables != null
                    || placeholders.stream().anyMatch(this::isCorrelated)
                    || columnIndexes.isEmpty()
                    || keyedMutation.precondition().equals(Expression.TRUE)) {
                return keyedMutation;
            }
            // Concurrent UPDATEs would invalidate each other's preconditions. With whole results, the owners need none.
            PlanNode rowPlan = planResultsAndKeys(placeholders, change.condition());
            usedColumns.addScannedColumns(rowPlan);
            return new StatementPlan.SubqueryMutation(
                    usedColumns.hideUnusedColumns(),
                    rowPlan,
                    rows -> substituteResults(first, placeholders, rows),
                    keyedMutation,
                    readsOwnTable);
        }
        RowChange simplified = simplifyChange(first, Map.of());

        List<RowChange> laterChanges =
                Lists.transform(parameterRows.subList(1, parameterRows.size()), this::bindLaterChange);
        return new StatementPlan.Mutation(
                usedColumns.hideUnusedColumns(), Iterables.concat(List.of(simplified), laterChanges));
    }

    /** The values of the first row may have removed a subquery that this one needs. */
    private RowChange bindLaterChange(@Nullable Object[] parameters) {
        RowChange change = bindChange(parameters);
        if (!context.subqueries.isEmpty()) {
            throw createBatchError();
        }
        return simplifyChange(change, Map.of());
    }

    private static MergepoolException createBatchError() {
        return createUnsupported("A batch of parameter rows for an UPDATE or DELETE that reads other rows");
    }

    private boolean selectsOneKey(RowChange change) {
        return ScanPlan.create(table.schema(), change.condition()).request().getKeysCount() == 1;
    }

    /** If several rows of the FROM clause match one of the table, an arbitrary one is used. */
    private StatementPlan.QueryMutation planQuery(RowChange change, Supplier<StatementPlan> shardPlan) {
        TableSchema schema = table.schema();
        List<ColumnReference> columns = scan.relation().getColumns();
        RelationBuilder builder = new RelationBuilder(context, scan.relation());
        if (joinedTables != null) {
            builder.joinLateral(JoinKind.INNER, joinedTables);
        }
        // The conjuncts that can fail see only the rows that the others select.
        builder.addFilter(Expressions.combineConjuncts(Expressions.splitConjuncts(change.condition()).stream()
                .sorted(Comparator.comparing(Expressions::canFail))
                .toList()));
        if (joinedTables != null) {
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
        return new StatementPlan.QueryMutation(
                usedColumns.hideUnusedColumns(),
                context.createPlan(builder.getRelation(), outputs),
                isDelete,
                shardPlan);
    }

    private boolean hasScan(Relation relation) {
        return relation instanceof Relation.Scan other
                ? other.table().tableId() == table.tableId()
                : relation.getInputs().stream().anyMatch(this::hasScan);
    }

    private boolean isCorrelated(ColumnReference placeholder) {
        return !Relations.findOuterColumns(getSubquery(placeholder).relation()).isEmpty();
    }

    private RowChange bindChange(@Nullable Object[] parameters) {
        context.setParameters(parameters);

        Expression condition =
                syntax.where() == null ? Expression.TRUE : expressions.bindCondition(syntax.where(), "WHERE");

        Map<Integer, Expression> assignments = new TreeMap<>();
        for (int columnIndex : columnIndexes) {
            Operand value = expressions.bindAssignedValue(syntax.values().get(assignments.size()));
            Column column = table.schema().columns().get(columnIndex);
            // Simplifying could remove a subquery that another row of parameters needs.
            assignments.put(
                    columnIndex,
                    context.subqueries.isEmpty()
                            ? InsertBinder.convertForColumn(value, column, context)
                            : context.coercions.castForColumn(value, column));
        }
        return new RowChange(condition, assignments);
    }

    private static RowChange simplifyChange(RowChange change, Map<ColumnReference, Expression> results) {
        Map<Integer, Expression> assignments = new TreeMap<>(change.assignments());
        assignments.replaceAll((_, value) -> Simplifier.simplifyExpression(replaceResults(value, results)));
        return new RowChange(
                Expressions.combineConjuncts(
                        Simplifier.simplifyFilter(List.of(replaceResults(change.condition(), results)))),
                assignments);
    }

    private static Expression replaceResults(Expression expression, Map<ColumnReference, Expression> results) {
        return Expressions.replaceColumns(expression, column -> results.getOrDefault(column, column));
    }

    /** Returns the {@link StatementPlan.SubqueryMutation#rowPlan} for the rows that satisfy {@code condition}. */
    private PlanNode planResultsAndKeys(List<ColumnReference> placeholders, Expression condition) {
        placeholders.forEach(context.subqueries::makeRepeatable);
        Relation union = uniteSubqueries(placeholders);
        Relation results = context.allocator.createShared(
                new Relation.Order(union, List.of(), 0, StatementPlan.SubqueryMutation.MAX_RESULT_ROW_COUNT + 1),
                union.getColumns());
        ColumnReference rowCount = context.allocator.createColumn(ColumnType.BIGINT);
        Relation count = new Relation.Aggregate(
                results, List.of(), List.of(Aggregation.createCall(AggregateCall.Kind.COUNT, null)), List.of(rowCount));
        RelationBuilder matches = new RelationBuilder(context, scan.relation());
        matches.addFilter(condition);
        List<ColumnReference> keyColumns = table.schema().keyColumnIndexes().stream()
                .map(scan.relation().getColumns()::get)
                .toList();
        Relation rows = createTaggedUnion(
                List.of(results, count, matches.getRelation()),
                List.of(results.getColumns(), List.of(rowCount), keyColumns));
        return context.createPlan(rows, List.copyOf(rows.getColumns()));
    }

    private Relation uniteSubqueries(List<ColumnReference> placeholders) {
        List<Relation> relations = new ArrayList<>();
        for (ColumnReference placeholder : placeholders) {
            Relation relation = getSubquery(placeholder).relation();
            boolean hasDuplicates = !getColumns(placeholder).isEmpty() && !Relations.hasAtMostOneRow(relation);
            relations.add(hasDuplicates ? Relations.createDistinct(relation, getColumns(placeholder)) : relation);
        }
        return createTaggedUnion(
                relations, placeholders.stream().map(this::getColumns).toList());
    }

    /** Each row has the index of its relation, then the {@code columns} of all relations, of which the others' are NULL. */
    private Relation createTaggedUnion(List<Relation> relations, List<List<ColumnReference>> columns) {
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (Relation relation : relations) {
            List<Expression> outputs = new ArrayList<>(List.of(Calls.createBigint(inputs.size())));
            for (int index = 0; index < columns.size(); index++) {
                for (ColumnReference column : columns.get(index)) {
                    outputs.add(index == inputs.size() ? column : new Constant(null, column.type()));
                }
            }
            context.countNodes(outputs.size());
            RelationBuilder builder = new RelationBuilder(context, relation);
            inputColumns.add(builder.toColumns(outputs));
            inputs.add(builder.getRelation());
        }
        return new Relation.Union(inputs, inputColumns, context.allocator.createColumns(inputColumns.getFirst()));
    }

    private RowChange substituteResults(
            RowChange change, List<ColumnReference> placeholders, List<@Nullable Object[]> rows) {
        Map<ColumnReference, Expression> results = new HashMap<>();
        int firstIndex = 1;
        for (ColumnReference placeholder : placeholders) {
            List<ColumnReference> columns = getColumns(placeholder);
            List<Operand> candidates = new ArrayList<>();
            for (@Nullable Object[] row : rows) {
                if (row[0] instanceof Long subqueryIndex && subqueryIndex == results.size()) {
                    List<Expression> values = new ArrayList<>(columns.size());
                    for (ColumnReference column : columns) {
                        values.add(new Constant(row[firstIndex + values.size()], column.type()));
                    }
                    candidates.add(toOperand(values));
                }
            }
            results.put(
                    placeholder,
                    switch (getSubquery(placeholder)) {
                        case Subqueries.Scalar _ ->
                            candidates.isEmpty()
                                    ? new Constant(null, placeholder.type())
                                    : context.coercions.resolveOperand(candidates.getFirst());
                        case Subqueries.Match match ->
                            new ComparisonBinder(context, operand -> Relations.isNullable(operand, scan.relation()))
                                    .bindAny(
                                            match.comparison(),
                                            toOperand(Lists.transform(
                                                    match.operands(), operand -> replaceResults(operand, results))),
                                            match.comparison() != ScalarFunction.EQUAL && columns.size() == 1
                                                    ? retainExtremes(candidates)
                                                    : candidates);
                    });
            firstIndex += columns.size();
        }
        return simplifyChange(change, results);
    }

    /** Returns the least and the greatest of {@code constants}, and any NULL, which decide an inequality with ANY. */
    private List<Operand> retainExtremes(List<Operand> constants) {
        Function<Operand, @Nullable Object> getValue =
                constant -> Calls.evaluateConstant(context.coercions.resolveOperand(constant));
        Comparator<Operand> order = Comparator.comparing(getValue, SqlValues::compareValues);
        List<Operand> values = constants.stream()
                .filter(constant -> getValue.apply(constant) != null)
                .toList();
        return Stream.of(
                        values.stream().min(order),
                        values.stream().max(order),
                        constants.stream()
                                .filter(constant -> getValue.apply(constant) == null)
                                .findFirst())
                .flatMap(Optional::stream)
                .distinct()
                .toList();
    }

    private static Operand toOperand(List<Expression> values) {
        return values.size() == 1 ? Operand.of(values.getFirst()) : new Operand.Row(Operand.ofAll(values));
    }

    private Subqueries.Subquery getSubquery(ColumnReference placeholder) {
        return requireNonNull(context.subqueries.findSubquery(placeholder));
    }

    private List<ColumnReference> getColumns(ColumnReference placeholder) {
        return switch (getSubquery(placeholder)) {
            case Subqueries.Scalar scalar -> List.of(scalar.value());
            case Subqueries.Match match -> match.columns();
        };
    }
}
