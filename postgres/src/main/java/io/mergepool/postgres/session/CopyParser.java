package io.mergepool.postgres.session;

import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.postgres.copy.CopyFormat;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.postgres.wire.TokenReader;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.parse.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, with its options in parentheses or in the syntax before PostgreSQL 9.0. */
final class CopyParser {
    private final String sql;
    private final TokenReader tokens;

    CopyParser(String sql) {
        this.sql = sql;
        this.tokens = new TokenReader(sql);
    }

    SqlCommand parseCopy() {
        tokens.expectText("COPY");
        if (tokens.isAt("(")) {
            String query = readEnclosedText();
            tokens.expectText("TO", "STDOUT");
            return new SqlCommand.CopyOut(query, parseFormat());
        }
        String tableName = TableNames.getTableName(tokens.parseQualifiedName());
        List<String> columnNames = tokens.parseColumnNames();
        if (tokens.acceptText("FROM", "STDIN")) {
            return new SqlCommand.CopyIn(tableName, columnNames, parseFormat());
        }
        if (!tokens.acceptText("TO", "STDOUT")) {
            throw tokens.createSyntaxError("FROM STDIN or TO STDOUT (for a file, use psql's \\copy)");
        }
        String columns =
                columnNames.isEmpty() ? "*" : String.join(", ", Lists.transform(columnNames, CopyParser::quoteName));
        return new SqlCommand.CopyOut("SELECT %s FROM %s".formatted(columns, quoteName(tableName)), parseFormat());
    }

    private static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    private String readEnclosedText() {
        Token token = tokens.readToken();
        int start = token.end();
        int depth = 1;
        while (depth > 0) {
            token = tokens.readToken();
            depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
        }
        return sql.substring(start, token.start());
    }

    private CopyFormat parseFormat() {
        Map<String, String> options = new HashMap<>();
        tokens.acceptText("WITH");
        boolean isEnclosed = tokens.acceptText("(");
        while (isEnclosed ? !tokens.acceptText(")") : !tokens.isAtEnd()) {
            String name = tokens.parseName();
            tokens.acceptText("AS");
            switch (name) {
                case "csv", "binary" -> options.put("format", name);
                case "format" ->
                    options.put(name, Ascii.toLowerCase(tokens.readToken().text()));
                case "header" ->
                    options.put(
                            name,
                            !isEnclosed || tokens.isAt(",") || tokens.isAt(")")
                                    ? "on"
                                    : tokens.readToken().text());
                case "delimiter", "null", "quote" -> options.put(name, tokens.parseString());
                default -> throw createUnsupported("The COPY option " + name);
            }
            tokens.acceptText(",");
        }
        tokens.expectEnd();
        String format = options.getOrDefault("format", "text");
        boolean isCsv = format.equals("csv");
        if (!isCsv && !format.equals("text")) {
            throw createUnsupported("The COPY format " + SqlErrors.quoteValue(format));
        }
        return new CopyFormat(
                isCsv,
                parseCharacter(options.getOrDefault("delimiter", isCsv ? "," : "\t")),
                parseCharacter(options.getOrDefault("quote", "\"")),
                options.getOrDefault("null", isCsv ? "" : "\\N"),
                (Boolean) Casts.castValue(options.getOrDefault("header", "off"), ColumnType.BOOLEAN));
    }

    private static char parseCharacter(String text) {
        if (text.length() != 1 || text.charAt(0) > Ascii.MAX) {
            throw SqlState.INVALID_PARAMETER_VALUE.createError(
                    "Expected one ASCII character as DELIMITER or QUOTE, found " + SqlErrors.quoteValue(text));
        }
        return text.charAt(0);
    }
}
