package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.query.SqlLimits;
import java.util.ArrayList;
import java.util.List;

/** Parses one statement by recursive descent, in time linear in its length. */
public final class SqlParser {
    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    private SqlParser(TokenStream tokens) {
        this.tokens = tokens;
        this.queries = new QueryParser(tokens);
        this.expressions = new ExpressionParser(tokens);
    }

    public static void checkLength(String sql) {
        if (sql.length() > SqlLimits.MAX_SQL_LENGTH) {
            throw createInvalidArgument("The statement has %d characters; the limit is %d"
                    .formatted(sql.length(), SqlLimits.MAX_SQL_LENGTH));
        }
    }

    /** Throws INVALID_ARGUMENT, with the line and column, if {@code sql} is not one valid statement. */
    public static ParsedStatement parseStatement(String sql) {
        checkLength(sql);
        TokenStream tokens = new TokenStream(sql);
        skipSemicolons(tokens);
        if (tokens.peekToken().kind() == Token.Kind.END) {
            throw createInvalidArgument("The statement is empty");
        }
        StatementSyntax syntax = new SqlParser(tokens).parseSyntax();
        String expected = tokens.isAt(";") ? "one statement per request" : "the end of the statement";
        skipSemicolons(tokens);
        if (tokens.peekToken().kind() != Token.Kind.END) {
            throw tokens.createSyntaxError(expected);
        }
        return new ParsedStatement(
                sql, syntax, tokens.getParameterCount(), tokens.hasOutputParameter(), tokens.hasExponentLiteral());
    }

    private static void skipSemicolons(TokenStream tokens) {
        while (tokens.isAt(";")) {
            tokens.readToken();
        }
    }

    private StatementSyntax parseSyntax() {
        List<QuerySyntax.NamedQuery> namedQueries = queries.parseWithClause();
        if (tokens.acceptText("INSERT")) {
            return parseInsert(namedQueries);
        } else if (tokens.acceptText("UPDATE")) {
            return parseUpdate(namedQueries);
        } else if (tokens.acceptText("DELETE")) {
            tokens.expectText("FROM");
            return new StatementSyntax.Mutation(
                    namedQueries,
                    parseTableName(),
                    tokens.parseAlias(),
                    List.of(),
                    List.of(),
                    queries.parseTables("USING"),
                    expressions.parseClause("WHERE"));
        } else if (!namedQueries.isEmpty() || QueryParser.startsQuery(tokens, 0) || tokens.isAt("(")) {
            return new StatementSyntax.Query(queries.parseQuery(namedQueries));
        } else if (tokens.acceptText("EXPLAIN")) {
            return new StatementSyntax.Explain(queries.parseQuery());
        } else if (tokens.acceptText("SHOW")) {
            tokens.expectText("TABLES");
            return new StatementSyntax.ShowTables();
        } else if (tokens.acceptText("DESCRIBE")) {
            return new StatementSyntax.DescribeTable(parseTableName());
        } else if (tokens.acceptText("TRUNCATE")) {
            tokens.acceptText("TABLE");
            return new StatementSyntax.Truncate(parseTableName());
        } else if (tokens.acceptText("CREATE")) {
            return new CreateTableParser(tokens).parseCreateTable();
        } else if (tokens.acceptText("ALTER")) {
            return new AlterTableParser(tokens).parseAlterTable();
        } else if (tokens.acceptText("DROP")) {
            tokens.expectText("TABLE");
            boolean ignoresMissing = tokens.acceptText("IF", "EXISTS");
            return new StatementSyntax.DropTable(parseTableName(), ignoresMissing);
        }
        throw tokens.createSyntaxError(
                "SELECT, WITH, VALUES, INSERT, UPDATE, DELETE, TRUNCATE, CREATE TABLE, ALTER TABLE, DROP TABLE, EXPLAIN, SHOW TABLES or DESCRIBE");
    }

    private StatementSyntax parseInsert(List<QuerySyntax.NamedQuery> namedQueries) {
        tokens.expectText("INTO");
        String tableName = parseTableName();
        boolean isAtQuery = QueryParser.startsQuery(tokens, 1) || tokens.isAt("(", "(");
        return new StatementSyntax.Insert(
                tableName,
                isAtQuery ? List.of() : tokens.parseColumnNames(),
                namedQueries.isEmpty() ? queries.parseQuery() : queries.parseQuery(namedQueries));
    }

    private StatementSyntax parseUpdate(List<QuerySyntax.NamedQuery> namedQueries) {
        String tableName = parseTableName();
        String alias = tokens.parseAlias();
        List<String> columnNames = new ArrayList<>();
        tokens.expectText("SET");
        List<ExpressionSyntax> values = tokens.parseList(() -> {
            columnNames.add(tokens.parseQualifiedName().getLast());
            tokens.expectText("=");
            return expressions.parseExpression();
        });
        return new StatementSyntax.Mutation(
                namedQueries,
                tableName,
                alias,
                columnNames,
                values,
                queries.parseTables("FROM"),
                expressions.parseClause("WHERE"));
    }

    private String parseTableName() {
        return TableNames.getTableName(tokens.parseQualifiedName());
    }
}
