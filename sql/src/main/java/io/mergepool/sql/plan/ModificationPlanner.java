package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.RowCursor;
import io.mergepool.query.operator.ScanPredicate;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.sql.statement.InsertStatement;
import io.mergepool.sql.statement.MutationStatement;
import io.mergepool.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDelete;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlInsert;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUpdate;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Plans INSERT, UPDATE and DELETE as queries for the values to write. */
final class ModificationPlanner {
    private final String sql;
    private final TenantSchema schema;
    private final QueryAnalyzer analyzer;
    private final Map<Integer, ColumnType> parameterTypes;
    private final Function<SqlNode, SqlStatement.Query> queryPlanner;

    ModificationPlanner(
            String sql,
            TenantSchema schema,
            QueryAnalyzer analyzer,
            Map<Integer, ColumnType> parameterTypes,
            Function<SqlNode, SqlStatement.Query> queryPlanner) {
        this.sql = sql;
        this.schema = schema;
        this.analyzer = analyzer;
        this.parameterTypes = parameterTypes;
        this.queryPlanner = queryPlanner;
    }

    InsertStatement planInsert(SqlInsert insert) {
        TableDefinition table = resolveTable(insert.getTargetTable());
        SqlNodeList columnList = insert.getTargetColumnList();
        List<Integer> columnIndexes = columnList == null
                ? IntStream.range(0, table.schema().columns().size()).boxed().toList()
                : resolveColumns(table, columnList);
        SqlNode source = insert.getSource();
        if (source.getKind() == SqlKind.VALUES) {
            Volatility volatility = Volatility.NONE;
            for (SqlNode row : ((SqlCall) source).getOperandList()) {
                List<SqlNode> cells = ((SqlCall) row).getOperandList();
                for (int index = 0; index < Math.min(cells.size(), columnIndexes.size()); index++) {
                    boolean isKey = table.schema().keyColumnIndexes().contains(columnIndexes.get(index));
                    volatility = Comparators.max(
                            volatility,
                            StatementTraits.getVolatility(
                                    cells.get(index), isKey ? Volatility.KEYS : Volatility.VALUES));
                }
            }
            return new InsertStatement(
                    table, columnIndexes, planValues((SqlCall) source, table, columnIndexes), volatility);
        }
        SqlStatement.Query query = queryPlanner.apply(source);
        checkValueCount("The query", query.columns().size(), columnIndexes);
        return new InsertStatement(table, columnIndexes, query.plan(), Volatility.KEYS);
    }

    /** Literals and parameters bypass Calcite's validator, which would coerce all rows to common types. */
    private Operator planValues(SqlCall values, TableDefinition table, List<Integer> columnIndexes) {
        List<List<Expression>> rows = new ArrayList<>();
        List<SqlNode> computedValues = new ArrayList<>();
        for (SqlNode rowNode : values.getOperandList()) {
            List<SqlNode> cells = ((SqlCall) rowNode).getOperandList();
            checkValueCount("Row " + (rows.size() + 1) + " of VALUES", cells.size(), columnIndexes);
            List<Expression> row = new ArrayList<>();
            for (SqlNode cell : cells) {
                Expression expression = tryCompileValue(cell, table, columnIndexes.get(row.size()));
                if (expression == null) {
                    expression = new Expression.ColumnReference(computedValues.size());
                    computedValues.add(cell);
                }
                row.add(expression);
            }
            rows.add(row);
        }
        Operator computation = computedValues.isEmpty()
                ? (context, rowLimit) -> () -> Expression.EMPTY_ROW
                : new OperatorCompiler()
                        .compileQuery(analyzer.analyzeQuery(createSelect(computedValues, null, null)).rel);
        return (context, rowLimit) -> {
            try (RowCursor cursor = computation.openRows(context, 1)) {
                @Nullable Object[] computedRow = requireNonNull(cursor.readRow());
                return RowCursor.fromRows(
                        Lists.transform(rows, row -> Expression.evaluateAll(row, computedRow, context)), context);
            }
        };
    }

    private @Nullable Expression tryCompileValue(SqlNode node, TableDefinition table, int columnIndex) {
        if (node instanceof SqlDynamicParam parameter) {
            int parameterIndex = parameter.getIndex();
            parameterTypes.put(
                    parameterIndex, table.schema().columns().get(columnIndex).type());
            return (row, context) -> context.getParameter(parameterIndex);
        }
        return node.getKind() == SqlKind.DEFAULT ? (row, context) -> null : Literals.tryCompile(node);
    }

    MutationStatement planUpdate(SqlUpdate update) {
        TableDefinition table = resolveTable(update.getTargetTable());
        Map<Integer, SqlNode> assignments = new LinkedHashMap<>();
        for (int columnIndex : resolveColumns(table, update.getTargetColumnList())) {
            if (table.schema().keyColumnIndexes().contains(columnIndex)) {
                throw createInvalidArgument("Key column %s cannot be updated; insert a new row and delete the old one"
                        .formatted(table.schema().columns().get(columnIndex).name()));
            }
            assignments.put(columnIndex, update.getSourceExpressionList().get(assignments.size()));
        }
        return planMutation(
                table, addAlias(update.getTargetTable(), update.getAlias()), assignments, update.getCondition());
    }

    MutationStatement planDelete(SqlDelete delete) {
        return planMutation(
                resolveTable(delete.getTargetTable()),
                addAlias(delete.getTargetTable(), delete.getAlias()),
                Map.of(),
                delete.getCondition());
    }

    private MutationStatement planMutation(
            TableDefinition table, SqlNode from, Map<Integer, SqlNode> assignedNodes, @Nullable SqlNode where) {
        Map<Integer, Expression> assignments = new TreeMap<>();
        Volatility volatility = Comparators.max(
                StatementTraits.getVolatility(where, Volatility.KEYS),
                StatementTraits.getVolatility(
                        new SqlNodeList(assignedNodes.values(), SqlParserPos.ZERO), Volatility.VALUES));
        boolean isInfallible = StatementTraits.isInfallible(where);
        List<Integer> computedColumns = new ArrayList<>();
        // The constant keeps the list from being empty, and the projection from being removed as an identity.
        List<SqlNode> selectItems = new ArrayList<>(List.of(SqlLiteral.createBoolean(true, SqlParserPos.ZERO)));
        assignedNodes.forEach((columnIndex, node) -> {
            Expression expression = tryCompileValue(node, table, columnIndex);
            if (expression == null) {
                computedColumns.add(columnIndex);
                selectItems.add(node);
            } else {
                assignments.put(columnIndex, expression);
            }
        });
        RelNode relation = analyzer.analyzeQuery(createSelect(selectItems, from, where)).rel;
        if (!(relation instanceof Project project)) {
            throw createUnsupported("An aggregate in UPDATE");
        }
        RelNode input = project.getInput();
        List<RexNode> predicates = List.of();
        if (input instanceof org.apache.calcite.rel.core.Filter filter) {
            predicates = RelOptUtil.conjunctions(filter.getCondition());
            input = filter.getInput();
        }
        if (!(input instanceof TableScan)) {
            throw createUnsupported("An aggregate in UPDATE");
        }
        if (!project.getVariablesSet().isEmpty()
                || !project.getInput().getVariablesSet().isEmpty()) {
            throw createUnsupported("A correlated subquery in UPDATE or DELETE");
        }
        OperatorCompiler operatorCompiler = new OperatorCompiler();
        ExpressionCompiler compiler = new ExpressionCompiler(operatorCompiler, new BitSet());
        for (int index = 0; index < computedColumns.size(); index++) {
            assignments.put(
                    computedColumns.get(index),
                    compiler.compileExpression(project.getProjects().get(index + 1)));
        }
        ScanPredicate predicate = operatorCompiler.compilePredicate(table, predicates);
        return new MutationStatement(
                sql,
                table,
                predicate,
                assignments,
                List.copyOf(operatorCompiler.outermostSubqueries),
                operatorCompiler.getRescannedTableIds(),
                volatility,
                isInfallible && computedColumns.isEmpty());
    }

    private TableDefinition resolveTable(SqlNode node) {
        if (!(node instanceof SqlIdentifier identifier)) {
            throw createUnsupported("A table hint or EXTEND clause");
        }
        return schema.requireTable(identifier.names);
    }

    private static List<Integer> resolveColumns(TableDefinition table, SqlNodeList names) {
        return ColumnNames.resolveColumns(
                table,
                names.stream()
                        .map(name -> ((SqlIdentifier) name).names.getLast())
                        .toList());
    }

    private static void checkValueCount(String source, int valueCount, List<Integer> columnIndexes) {
        if (valueCount != columnIndexes.size()) {
            throw createInvalidArgument("%s has %d values, but the INSERT has %d columns"
                    .formatted(source, valueCount, columnIndexes.size()));
        }
    }

    private static SqlNode addAlias(SqlNode table, @Nullable SqlIdentifier alias) {
        return alias == null ? table : SqlStdOperatorTable.AS.createCall(SqlParserPos.ZERO, table, alias);
    }

    private static SqlSelect createSelect(List<SqlNode> selectItems, @Nullable SqlNode from, @Nullable SqlNode where) {
        SqlNodeList selectList = new SqlNodeList(selectItems, SqlParserPos.ZERO);
        return new SqlSelect(
                SqlParserPos.ZERO, null, selectList, from, where, null, null, null, null, null, null, null, null);
    }
}
