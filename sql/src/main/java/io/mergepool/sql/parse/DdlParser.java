package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.primitives.Ints;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.sql.parse.SqlTokenizer.Token;
import io.mergepool.sql.parse.SqlTokenizer.TokenKind;
import io.mergepool.sql.plan.TenantSchema;
import io.mergepool.sql.statement.CreateTableStatement;
import io.mergepool.sql.statement.DropTableStatement;
import io.mergepool.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Parses CREATE TABLE and DROP TABLE. Calcite's DDL grammar has no inline PRIMARY KEY, PARTITION BY or WITH. */
public final class DdlParser {
    private static final int DEFAULT_DECIMAL_PRECISION = 18;
    private static final int DEFAULT_DECIMAL_SCALE = 2;

    private final SqlTokenizer tokenizer;
    private final List<Column> columns = new ArrayList<>();
    private List<String> keyNames = List.of();
    private Token token;

    private DdlParser(String sql) {
        tokenizer = new SqlTokenizer(sql);
        token = tokenizer.readToken();
    }

    /** Returns null if {@code sql} starts with neither CREATE nor DROP. */
    public static SqlStatement.@Nullable Update tryParse(String sql) {
        DdlParser parser = new DdlParser(sql);
        SqlStatement.Update statement;
        if (parser.acceptText("CREATE")) {
            statement = parser.parseCreateTable();
        } else if (parser.acceptText("DROP")) {
            parser.expectText("TABLE");
            boolean ignoresMissing = parser.acceptText("IF", "EXISTS");
            statement = new DropTableStatement(parser.parseTableName(), ignoresMissing);
        } else {
            return null;
        }
        if (parser.token.kind() != TokenKind.END) {
            throw parser.tokenizer.createSyntaxError(parser.token, "the end of the statement");
        }
        return statement;
    }

    private CreateTableStatement parseCreateTable() {
        expectText("TABLE");
        boolean ignoresExisting = acceptText("IF", "NOT", "EXISTS");
        String tableName = parseTableName();
        expectText("(");
        do {
            parseTableElement();
        } while (acceptText(","));
        expectText(")");
        List<Integer> keyColumnIndexes =
                keyNames.stream().map(name -> findColumn("PRIMARY KEY", name)).toList();
        for (int columnIndex : keyColumnIndexes) {
            Column column = columns.get(columnIndex);
            columns.set(columnIndex, new Column(column.name(), column.type(), false));
        }
        OptionalInt partitionColumnIndex = OptionalInt.empty();
        OptionalInt shardCount = OptionalInt.empty();
        while (true) {
            if (partitionColumnIndex.isEmpty() && acceptText("PARTITION", "BY")) {
                List<String> names = token.matchesText("(") ? parseNameList() : List.of(parseName());
                if (names.size() > 1) {
                    throw createInvalidArgument("PARTITION BY takes one column; found " + names);
                }
                partitionColumnIndex = OptionalInt.of(findColumn("PARTITION BY", names.getFirst()));
            } else if (shardCount.isEmpty() && acceptText("WITH", "(", "shard_count", "=")) {
                shardCount = OptionalInt.of(parseInteger());
                expectText(")");
            } else {
                TableSchema schema = new TableSchema(columns, keyColumnIndexes, partitionColumnIndex);
                return new CreateTableStatement(tableName, schema, shardCount, ignoresExisting);
            }
        }
    }

    private void parseTableElement() {
        if (acceptText("CONSTRAINT")) {
            parseName();
        }
        if (acceptText("PRIMARY", "KEY")) {
            setKeyNames(parseNameList());
            return;
        }
        String name = parseName();
        ColumnType type = parseType();
        boolean isNullable = true;
        while (!token.matchesText(",") && !token.matchesText(")")) {
            if (acceptText("NOT", "NULL")) {
                isNullable = false;
            } else if (acceptText("PRIMARY", "KEY")) {
                setKeyNames(List.of(name));
            } else if (!acceptText("NULL")) {
                throw tokenizer.createSyntaxError(token, "NULL, NOT NULL, PRIMARY KEY, ',' or ')'");
            }
        }
        columns.add(new Column(name, type, isNullable));
    }

    private void setKeyNames(List<String> names) {
        if (!keyNames.isEmpty()) {
            throw createInvalidArgument(
                    "The table has more than one PRIMARY KEY; write a composite key as PRIMARY KEY (a, b)");
        }
        keyNames = names;
    }

    private ColumnType parseType() {
        Token typeToken = token;
        token = tokenizer.readToken();
        return switch (typeToken.text().toUpperCase(Locale.ROOT)) {
            case "BOOLEAN", "BOOL" -> ColumnType.BOOLEAN;
            case "INT", "INTEGER", "INT4", "INT2", "SMALLINT", "TINYINT" -> ColumnType.INT;
            case "BIGINT", "INT8", "LONG" -> ColumnType.BIGINT;
            case "DOUBLE", "FLOAT", "FLOAT4", "FLOAT8", "REAL" -> {
                acceptText("PRECISION");
                yield ColumnType.DOUBLE;
            }
            case "DECIMAL", "NUMERIC", "DEC" -> parseDecimalArguments();
            case "VARCHAR", "TEXT", "STRING", "CHAR", "CHARACTER", "NVARCHAR" -> {
                acceptText("VARYING");
                skipLength();
                yield ColumnType.VARCHAR;
            }
            case "DATE" -> ColumnType.DATE;
            case "TIMESTAMP", "TIMESTAMPTZ", "DATETIME" -> {
                skipLength();
                if (!acceptText("WITH", "TIME", "ZONE")) {
                    acceptText("WITHOUT", "TIME", "ZONE");
                }
                yield ColumnType.TIMESTAMP;
            }
            default ->
                throw tokenizer.createSyntaxError(
                        typeToken, "a type (BOOLEAN, INT, BIGINT, DOUBLE, DECIMAL, VARCHAR, DATE or TIMESTAMP)");
        };
    }

    private ColumnType parseDecimalArguments() {
        if (!acceptText("(")) {
            return ColumnType.createDecimal(DEFAULT_DECIMAL_PRECISION, DEFAULT_DECIMAL_SCALE);
        }
        int precision = parseInteger();
        int scale = acceptText(",") ? parseInteger() : 0;
        expectText(")");
        return ColumnType.createDecimal(precision, scale);
    }

    private void skipLength() {
        if (acceptText("(")) {
            parseInteger();
            expectText(")");
        }
    }

    private int findColumn(String clause, String name) {
        int columnIndex = ColumnNames.findColumn(columns, name);
        if (columnIndex < 0) {
            throw createInvalidArgument(
                    "%s names the column %s, which the table does not have".formatted(clause, name));
        }
        return columnIndex;
    }

    private String parseTableName() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(parseName());
        } while (acceptText("."));
        return TenantSchema.getTableName(parts);
    }

    private List<String> parseNameList() {
        List<String> names = new ArrayList<>();
        expectText("(");
        do {
            names.add(parseName());
        } while (acceptText(","));
        expectText(")");
        return names;
    }

    private String parseName() {
        String name = token.text();
        boolean isWord = token.kind() == TokenKind.WORD && !Character.isDigit(name.charAt(0));
        if (!isWord && token.kind() != TokenKind.QUOTED_NAME) {
            throw tokenizer.createSyntaxError(token, "a name");
        }
        if (name.isEmpty()
                || name.length() > SqlLimits.MAX_NAME_LENGTH
                || name.chars().anyMatch(Character::isISOControl)) {
            throw tokenizer.createSyntaxError(
                    token,
                    "a name of 1 to %d characters without control characters".formatted(SqlLimits.MAX_NAME_LENGTH));
        }
        token = tokenizer.readToken();
        return name;
    }

    private int parseInteger() {
        Integer value = Ints.tryParse(token.text());
        if (value == null || value < 0) {
            throw tokenizer.createSyntaxError(token, "a non-negative integer");
        }
        token = tokenizer.readToken();
        return value;
    }

    /** If the current token is {@code first}, consumes it and requires {@code following} after it. */
    private boolean acceptText(String first, String... following) {
        if (!token.matchesText(first)) {
            return false;
        }
        token = tokenizer.readToken();
        for (String text : following) {
            expectText(text);
        }
        return true;
    }

    private void expectText(String expected) {
        if (!acceptText(expected)) {
            throw tokenizer.createSyntaxError(token, "'" + expected + "'");
        }
    }
}
