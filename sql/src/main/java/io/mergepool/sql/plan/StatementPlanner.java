package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.CharMatcher;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.ProjectOperator;
import io.mergepool.sql.parse.DdlParser;
import io.mergepool.sql.parse.LiteralRowParser;
import io.mergepool.sql.parse.SqlTokenizer;
import io.mergepool.sql.statement.PreparedPlan;
import io.mergepool.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDelete;
import org.apache.calcite.sql.SqlInsert;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUpdate;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;

/** Parses and plans one statement. */
public final class StatementPlanner {
    // Babel's grammar reserves few words, so that columns such as value, year and position need no quotes.
    private static final SqlParser.Config PARSER_CONFIGURATION = SqlParser.config()
            .withParserFactory(SqlBabelParserImpl.FACTORY)
            .withConformance(QueryAnalyzer.CONFORMANCE)
            .withUnquotedCasing(Casing.UNCHANGED)
            .withCaseSensitive(false)
            .withIdentifierMaxLength(SqlLimits.MAX_NAME_LENGTH);

    private static final Pattern GENERATED_NAME = Pattern.compile("EXPR\\$\\d+");

    private final String sql;
    private final TenantSchema schema;
    private final SortedMap<Integer, ColumnType> parameterTypes = new TreeMap<>();
    private final QueryAnalyzer analyzer;

    private StatementPlanner(String sql, Function<String, Optional<TableDefinition>> tableFinder) {
        this.sql = SqlTokenizer.quoteTypeNames(sql);
        this.schema = new TenantSchema(tableFinder);
        this.analyzer = new QueryAnalyzer(schema, parameterTypes);
    }

    /** Plans {@code sql}. It can use only the tables that {@code tableFinder} finds by name. */
    public static PreparedPlan planStatement(String sql, Function<String, Optional<TableDefinition>> tableFinder) {
        String statementText = SqlTokenizer.checkStatement(sql);
        SqlStatement definition = DdlParser.tryParse(statementText);
        if (definition != null) {
            return new PreparedPlan(definition, List.of(), List.of());
        }
        StatementPlanner planner = new StatementPlanner(statementText, tableFinder);
        try {
            SqlStatement statement = planner.planStatement();
            return new PreparedPlan(statement, planner.getParameterTypes(), planner.schema.getResolvedTables());
        } catch (SqlParseException | RuntimeException | AssertionError | StackOverflowError error) {
            throw PlanningErrors.translateError(error, planner.sql);
        }
    }

    private List<ColumnType> getParameterTypes() {
        SqlTokenizer tokenizer = new SqlTokenizer(sql);
        List<ColumnType> types = new ArrayList<>();
        for (SqlTokenizer.Token token = tokenizer.readToken();
                token.kind() != SqlTokenizer.TokenKind.END;
                token = tokenizer.readToken()) {
            if (token.matchesText("?")) {
                // The planner never sees a parameter in a WITH query that nothing refers to.
                types.add(parameterTypes.getOrDefault(types.size(), ColumnType.VARCHAR));
            }
        }
        return types;
    }

    private SqlNode parseStatement() throws SqlParseException {
        int rowsStart = LiteralRowParser.findRowsStart(sql);
        SqlCall rows = rowsStart < 0 ? null : LiteralRowParser.tryParseRows(sql, rowsStart);
        if (rows != null
                && SqlParser.create(sql.substring(0, rowsStart) + " (NULL)", PARSER_CONFIGURATION)
                                .parseStmt()
                        instanceof SqlInsert insert
                && insert.getSource().getKind() == SqlKind.VALUES) {
            return new SqlInsert(
                    insert.getParserPosition(),
                    SqlNodeList.EMPTY,
                    insert.getTargetTable(),
                    rows,
                    insert.getTargetColumnList());
        }
        return SqlParser.create(sql, PARSER_CONFIGURATION).parseStmt();
    }

    private SqlStatement planStatement() throws SqlParseException {

        SqlNode node = parseStatement();
        ModificationPlanner modificationPlanner =
                new ModificationPlanner(sql, schema, analyzer, parameterTypes, this::planQuery);
        return switch (node) {
            case SqlInsert insert -> modificationPlanner.planInsert(insert);
            case SqlUpdate update -> modificationPlanner.planUpdate(update);
            case SqlDelete delete -> modificationPlanner.planDelete(delete);
            default -> {
                if (!node.isA(SqlKind.QUERY)) {
                    throw PlanningErrors.createUnsupportedStatement(sql);
                }
                yield planQuery(node);
            }
        };
    }

    private SqlStatement.Query planQuery(SqlNode query) {
        List<SqlNode> selectItems = findSelectItems(query);
        RelRoot root = analyzer.analyzeQuery(query);
        if (root.fields.size() > SqlLimits.MAX_RESULT_COLUMN_COUNT) {
            throw createInvalidArgument("The result has %d columns; the limit is %d"
                    .formatted(root.fields.size(), SqlLimits.MAX_RESULT_COLUMN_COUNT));
        }
        List<Column> columns = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>();
        for (Map.Entry<Integer, String> field : root.fields) {
            String name = root.validatedRowType.getFieldNames().get(columns.size());
            if (GENERATED_NAME.matcher(name).matches() && selectItems.size() == root.fields.size()) {
                name = formatColumnName(selectItems.get(columns.size()));
            }
            RelDataType type =
                    root.rel.getRowType().getFieldList().get(field.getKey()).getType();
            columns.add(new Column(name, TypeSystem.toColumnType(type), true));
            outputs.add(new Expression.ColumnReference(field.getKey()));
        }
        Operator plan = new OperatorCompiler().compileQuery(root.rel);
        boolean hasSortColumns = !root.isRefTrivial();
        return new SqlStatement.Query(columns, hasSortColumns ? new ProjectOperator(plan, outputs) : plan);
    }

    private static List<SqlNode> findSelectItems(SqlNode query) {
        return switch (query) {
            case SqlSelect select -> List.copyOf(select.getSelectList());
            case SqlOrderBy orderBy -> findSelectItems(orderBy.query);
            case SqlWith with -> findSelectItems(with.body);
            case SqlCall call when call.isA(SqlKind.SET_QUERY) -> findSelectItems(call.operand(0));
            default -> List.of();
        };
    }

    /** Names a column without an alias after its expression. */
    private String formatColumnName(SqlNode selectItem) {
        SqlParserPos position = selectItem.getParserPosition();
        int start = SqlParserUtil.lineColToIndex(sql, position.getLineNum(), position.getColumnNum());
        int end = SqlParserUtil.lineColToIndex(sql, position.getEndLineNum(), position.getEndColumnNum()) + 1;
        start = Math.clamp(start, 0, sql.length() - 1);
        String text = sql.substring(
                start, Math.clamp(end, start + 1, Math.min(sql.length(), start + SqlLimits.MAX_NAME_LENGTH)));
        return CharMatcher.whitespace().collapseFrom(text, ' ');
    }
}
