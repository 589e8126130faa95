package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the rows of an INSERT. Each value is converted to its column's type by itself, as by CAST. */
final class InsertBinder {
    private static final int CHUNK_ROW_COUNT = 4096;

    private final BindContext context;
    private final QuerySyntax source;
    private final TableDefinition table;
    private final List<ColumnType> types;
    private final List<Expression> nullRow;
    private final List<Integer> columnIndexes;

    InsertBinder(BindContext context, StatementSyntax.Insert insert) {
        this.context = context;
        source = insert.source();
        table = context.requireTable(insert.tableName());
        types = table.schema().getColumnTypes();
        nullRow =
                types.stream().<Expression>map(type -> new Constant(null, type)).toList();
        columnIndexes = insert.columnNames().isEmpty()
                ? table.schema().listVisibleIndexes()
                : ColumnNames.resolveColumns(table, insert.columnNames());
    }

    /** Converts {@code value} for {@code column}. A constant that the column cannot hold is refused at once. */
    static Expression convertForColumn(Operand value, Column column, BindContext context) {
        try {
            Expression converted = Simplifier.simplifyExpression(context.coercions.castTo(value, column.type()));
            if (converted instanceof Call
                    && Expressions.collectColumns(converted).isEmpty()) {
                Calls.evaluateConstant(converted);
            }
            return converted;
        } catch (MergepoolException error) {
            throw SqlErrors.addLocation("Column " + column.name(), error);
        }
    }

    StatementPlan.Insert planInsert(List<@Nullable Object[]> parameterRows) {
        int rowsPerExecution =
                source instanceof QuerySyntax.ValueRows values ? values.rows().size() : CHUNK_ROW_COUNT;
        int chunkSize = Math.max(1, CHUNK_ROW_COUNT / rowsPerExecution);
        List<List<@Nullable Object[]>> chunks = Lists.partition(parameterRows, chunkSize);

        PlanNode firstPlan = planChunk(chunks.getFirst(), 0);
        if (parameterRows.size() > 1 && context.hasScan(table)) {
            // Each execution would have to see the rows of the earlier ones.
            throw createUnsupported("A batch of parameter rows for an INSERT that reads its own table");
        }
        List<PlanNode> laterPlans = Lists.transform(
                IntStream.range(1, chunks.size()).boxed().toList(),
                index -> planChunk(chunks.get(index), (long) index * chunkSize * rowsPerExecution));
        boolean isConstant = !context.hasScan() && !isVolatile(firstPlan) && context.getTimeReadCount() == 0;
        return new StatementPlan.Insert(table, isConstant, Iterables.concat(List.of(firstPlan), laterPlans));
    }

    /** Other operators may return their rows in any order, which decides among equal keys. */
    private static boolean isVolatile(PlanNode plan) {
        return plan instanceof PlanNode.Project project
                ? isVolatile(project.input())
                : !(plan instanceof PlanNode.Values);
    }

    private PlanNode planChunk(List<@Nullable Object[]> parameterRows, long precedingRowCount) {
        if (!(source instanceof QuerySyntax.ValueRows values)) {
            context.setParameters(parameterRows.getFirst());
            BoundQuery query = new QueryBinder(context, null, NamedQueries.NONE).bindQuery(source);
            checkValueCount(() -> "The query", query.outputs().size());

            return context.createPlan(query.relation(), convertRow(query.outputs()));
        }
        ExpressionBinder expressions =
                new ExpressionBinder(context, new Scope(null, NamedQueries.NONE, List.of(), Scope.Clause.VALUES));
        List<List<Expression>> rows = new ArrayList<>();
        long rowNumber = precedingRowCount;
        for (@Nullable Object[] parameters : parameterRows) {
            context.setParameters(parameters);
            for (List<ExpressionSyntax> cells : values.rows()) {
                rows.add(bindRow(cells, ++rowNumber, expressions));
            }
        }
        return Iterables.all(Iterables.concat(rows), Constant.class::isInstance)
                ? new PlanNode.Values(
                        types, rows.stream().map(Calls::evaluateConstants).toList())
                : planComputedRows(rows);
    }

    private List<Expression> bindRow(List<ExpressionSyntax> cells, long rowNumber, ExpressionBinder expressions) {
        checkValueCount(() -> "Row " + rowNumber + " of VALUES", cells.size());
        List<Operand> values = new ArrayList<>(cells.size());
        cells.forEach(cell -> values.add(expressions.bindAssignedValue(cell)));
        try {
            return convertRow(values);
        } catch (MergepoolException error) {
            throw SqlErrors.addLocation("Row " + rowNumber, error);
        }
    }

    /** Returns one plan, so that all subqueries share their snapshots, which keeps the order of {@code rows}. */
    private PlanNode planComputedRows(List<List<Expression>> rows) {
        List<List<Expression>> numberedRows = IntStream.range(0, rows.size())
                .mapToObj(index ->
                        Relations.<Expression>concatenateLists(rows.get(index), List.of(Calls.createBigint(index))))
                .toList();
        List<ColumnReference> columns = context.allocator.createColumns(numberedRows.getFirst());
        Relation relation = new QueryBinder(context, null, NamedQueries.NONE).createRows(numberedRows, columns);
        List<SortKey> order = List.of(new SortKey(columns.getLast().index(), false, false));
        return context.createPlan(
                new Relation.Order(relation, order, 0, PlanNode.NO_LIMIT),
                List.copyOf(columns.subList(0, types.size())));
    }

    private List<Expression> convertRow(List<Operand> values) {
        List<Expression> row = new ArrayList<>(nullRow);
        for (int index = 0; index < values.size(); index++) {
            int columnIndex = columnIndexes.get(index);
            row.set(
                    columnIndex,
                    convertForColumn(values.get(index), table.schema().columns().get(columnIndex), context));
        }
        return row;
    }

    private void checkValueCount(Supplier<String> description, int valueCount) {
        if (valueCount != columnIndexes.size()) {
            throw createInvalidArgument("%s has %d values, but the INSERT has %d columns"
                    .formatted(description.get(), valueCount, columnIndexes.size()));
        }
    }
}
