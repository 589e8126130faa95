package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.query.SqlLimits;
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

    /** A chunk ends with the row that reaches this size. */
    private static final long CHUNK_BYTES = 16 << 20;

    /** The plan for the rows before {@code endRow} that no earlier chunk has. */
    private record Chunk(PlanNode plan, long endRow) {}

    private final BindContext context;
    private final QuerySyntax source;
    private final TableDefinition table;
    private final List<ColumnType> types;
    private final List<Expression> nullRow;
    private final List<Integer> columnIndexes;
    private final ExpressionBinder expressions;
    private final boolean isPositional;
    private boolean hasBoundWholeList;

    InsertBinder(BindContext context, StatementSyntax.Insert insert) {
        this.context = context;
        source = insert.source();
        expressions = new ExpressionBinder(context, new Scope(null, NamedQueries.NONE, List.of(), Scope.Clause.VALUES));
        table = context.requireTable(insert.tableName());
        types = table.schema().getColumnTypes();
        nullRow =
                types.stream().<Expression>map(type -> new Constant(null, type)).toList();
        isPositional = insert.columnNames().isEmpty();
        columnIndexes = isPositional
                ? table.schema().listVisibleIndexes()
                : ColumnNames.resolveColumns(table, insert.columnNames());
    }

    /** Converts {@code value} for {@code column}. A constant that the column cannot hold is refused at once. */
    static Expression convertForColumn(Operand value, Column column, BindContext context) {
        try {
            Expression converted = Simplifier.simplifyExpression(context.coercions.castForColumn(value, column));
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
        Chunk firstChunk = planChunk(parameterRows, 0);
        PlanNode firstPlan = firstChunk.plan();
        if (parameterRows.size() > 1 && context.hasScan(table)) {
            // Each execution would have to see the rows of the earlier ones.
            throw createUnsupported("A batch of parameter rows for an INSERT that reads its own table");
        }
        long rowCount = (long) parameterRows.size() * countRowsPerExecution();
        Iterable<PlanNode> laterPlans = () -> new AbstractIterator<>() {
            private long nextRow = firstChunk.endRow();

            @Override
            protected @Nullable PlanNode computeNext() {
                if (nextRow == rowCount) {
                    return endOfData();
                }
                Chunk chunk = planChunk(parameterRows, nextRow);
                nextRow = chunk.endRow();
                return chunk.plan();
            }
        };
        return new StatementPlan.Insert(
                hideUnusedColumns(firstPlan), Iterables.concat(List.of(firstPlan), laterPlans), isPositional);
    }

    /** An omitted nullable column is NULL under any name. One that is NOT NULL keeps its name for the error message. */
    private TableDefinition hideUnusedColumns(PlanNode plan) {
        UsedColumns usedColumns = new UsedColumns(table);
        columnIndexes.forEach(usedColumns::addColumn);
        IntStream.range(0, types.size())
                .filter(index -> !table.schema().columns().get(index).isNullable())
                .forEach(usedColumns::addColumn);
        usedColumns.addScannedColumns(plan);
        return usedColumns.hideUnusedColumns();
    }

    /** A query counts as one row. */
    private int countRowsPerExecution() {
        return source instanceof QuerySyntax.ValueRows values ? values.rows().size() : 1;
    }

    /**
     * @param startRow counts the rows of all executions
     */
    private Chunk planChunk(List<@Nullable Object[]> parameterRows, long startRow) {
        if (source instanceof QuerySyntax.ValueRows values) {
            return planValues(values.rows(), parameterRows, startRow);
        }
        context.setParameters(parameterRows.get((int) startRow));
        BoundQuery query = new QueryBinder(context, null, NamedQueries.NONE).bindQuery(source);
        checkValueCount(() -> "The query", query.outputs().size());
        return new Chunk(context.createPlan(query.relation(), convertRow(query.outputs())), startRow + 1);
    }

    private Chunk planValues(
            List<List<ExpressionSyntax>> valueRows, List<@Nullable Object[]> parameterRows, long startRow) {
        int listSize = valueRows.size();
        long endRow = listSize
                * Math.min(parameterRows.size(), startRow / listSize + Math.max(1, CHUNK_ROW_COUNT / listSize));
        List<List<Expression>> rows = new ArrayList<>();
        long sizeBytes = 0;
        for (long row = startRow; row < endRow; row++) {
            @Nullable Object[] parameters = parameterRows.get((int) (row / listSize));
            int listIndex = (int) (row % listSize);
            if (sizeBytes >= CHUNK_BYTES && (listIndex == 0 || canDivideList(valueRows, parameters))) {
                break;
            }
            if (listIndex == 0 || row == startRow) {
                context.setParameters(parameters);
            }
            rows.add(bindRow(valueRows.get(listIndex), row + 1));
            sizeBytes += estimateSizeBytes(rows.getLast());
            if (sizeBytes > CHUNK_BYTES + SqlLimits.MAX_WRITE_BYTES && context.hasSubquery()) {
                throw createInvalidArgument(
                        "A VALUES list with a subquery has more than the limit of %d bytes, counting 8 for each column of the table"
                                .formatted(SqlLimits.MAX_WRITE_BYTES));
            }
        }
        return new Chunk(
                Iterables.all(Iterables.concat(rows), Constant.class::isInstance)
                        ? new PlanNode.Values(
                                types,
                                rows.stream().map(Calls::evaluateConstants).toList())
                        : planComputedRows(rows),
                startRow + rows.size());
    }

    /** Subqueries must share one plan. The first call binds the whole list, which also shows whether it reads the time. */
    private boolean canDivideList(List<List<ExpressionSyntax>> valueRows, @Nullable Object[] parameters) {
        if (!hasBoundWholeList) {
            hasBoundWholeList = true;
            context.setParameters(parameters);
            for (int index = 0; index < valueRows.size(); index++) {
                bindValues(valueRows.get(index), index + 1L);
            }
            context.setParameters(parameters);
        }
        return !context.hasSubquery();
    }

    private static long estimateSizeBytes(List<Expression> row) {
        long sizeBytes = 0;
        for (Expression value : row) {
            sizeBytes += value instanceof Constant constant
                    ? Long.BYTES + (constant.value() instanceof String text ? text.length() : 0)
                    : Expressions.measureSize(value) * Expressions.CHARACTERS_PER_NODE;
        }
        return sizeBytes;
    }

    private List<Expression> bindRow(List<ExpressionSyntax> cells, long rowNumber) {
        List<Operand> values = bindValues(cells, rowNumber);
        try {
            return convertRow(values);
        } catch (MergepoolException error) {
            throw SqlErrors.addLocation("Row " + rowNumber, error);
        }
    }

    private List<Operand> bindValues(List<ExpressionSyntax> cells, long rowNumber) {
        checkValueCount(() -> "Row " + rowNumber + " of VALUES", cells.size());
        return cells.stream().map(expressions::bindAssignedValue).toList();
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
