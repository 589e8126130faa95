package io.mergepool.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Parses a VALUES list of plain literals and parameters, the form of large INSERTs, without Calcite's expression
 * grammar. The result equals Calcite's; anything else is left to Calcite.
 */
public final class LiteralRowParser {
    private static final Pattern ROW_START = Pattern.compile("\\s*+\\(");
    private static final Pattern ROW_END = Pattern.compile("\\s*+(?:(,)|\\z)");
    private static final Pattern CELL = Pattern.compile(
            "\\s*+(?:(?<number>-?\\d{1,19}+(?:\\.\\d{1,19}+)?+)|(?<tag>DATE|TIMESTAMP)?+\\s*+'(?<text>(?:[^']++|'')*+)'"
                    + "|(?<word>NULL|TRUE|FALSE|\\?))\\s*+(?<separator>[,)])",
            Pattern.CASE_INSENSITIVE);

    private LiteralRowParser() {}

    /** Returns the index after the first VALUES keyword of an INSERT, or -1. */
    public static int findRowsStart(String sql) {
        SqlTokenizer tokenizer = new SqlTokenizer(sql);
        SqlTokenizer.Token token = tokenizer.readToken();
        boolean isInsert = token.matchesText("INSERT");
        while (isInsert && token.kind() != SqlTokenizer.TokenKind.END && !token.matchesAny("SELECT", "WITH", "?")) {
            if (token.matchesText("VALUES")) {
                return token.start() + token.text().length();
            }
            token = tokenizer.readToken();
        }
        return -1;
    }

    /** Returns the VALUES call for the rows from {@code start} to the end of {@code sql}, or null. */
    public static @Nullable SqlCall tryParseRows(String sql, int start) {
        Matcher rowStart = ROW_START.matcher(sql);
        Matcher cell = CELL.matcher(sql);
        Matcher rowEnd = ROW_END.matcher(sql);
        List<SqlNode> rows = new ArrayList<>();
        int index = start;
        int parameterCount = 0;
        do {
            if (!rowStart.region(index, sql.length()).lookingAt()) {
                return null;
            }
            index = rowStart.end();
            List<SqlNode> cells = new ArrayList<>();
            do {
                if (!cell.region(index, sql.length()).lookingAt()) {
                    return null;
                }
                index = cell.end();
                cells.add(
                        "?".equals(cell.group("word"))
                                ? new SqlDynamicParam(parameterCount++, SqlParserPos.ZERO)
                                : createLiteral(cell));
            } while (cell.group("separator").equals(","));
            rows.add(SqlStdOperatorTable.ROW.createCall(SqlParserPos.ZERO, cells));
            if (!rowEnd.region(index, sql.length()).lookingAt()) {
                return null;
            }
            index = rowEnd.end();
        } while (rowEnd.group(1) != null);
        return SqlStdOperatorTable.VALUES.createCall(SqlParserPos.ZERO, rows);
    }

    private static SqlLiteral createLiteral(Matcher cell) {
        String number = cell.group("number");
        if (number != null) {
            return SqlLiteral.createExactNumeric(number, SqlParserPos.ZERO);
        }
        String word = cell.group("word");
        if (word != null) {
            return word.equalsIgnoreCase("NULL")
                    ? SqlLiteral.createNull(SqlParserPos.ZERO)
                    : SqlLiteral.createBoolean(Boolean.parseBoolean(word), SqlParserPos.ZERO);
        }
        String text = cell.group("text").replace("''", "'");
        String tag = cell.group("tag");
        return tag == null
                ? SqlLiteral.createCharString(text, SqlParserPos.ZERO)
                : SqlLiteral.createUnknown(tag.toUpperCase(Locale.ROOT), text, SqlParserPos.ZERO);
    }
}
