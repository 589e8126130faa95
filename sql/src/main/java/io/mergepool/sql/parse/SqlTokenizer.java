package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.CharMatcher;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlErrors;

/** Splits SQL into words, quoted names, strings and symbols, skipping comments. For DDL and for checks before parsing. */
public final class SqlTokenizer {
    public enum TokenKind {
        WORD,
        QUOTED_NAME,
        STRING,
        SYMBOL,
        END
    }

    /** @param start the index of the token's first character in the SQL text */
    public record Token(TokenKind kind, String text, int start) {
        /** Returns whether this is the keyword or symbol {@code expected}, in any case. */
        public boolean matchesText(String expected) {
            return (kind == TokenKind.WORD || kind == TokenKind.SYMBOL) && text.equalsIgnoreCase(expected);
        }

        boolean matchesAny(String... alternatives) {
            for (String expected : alternatives) {
                if (matchesText(expected)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final String sql;
    private int index;

    public SqlTokenizer(String sql) {
        this.sql = sql;
    }

    /** Checks the limits on length and parentheses and returns {@code sql} without its final semicolon. */
    public static String checkStatement(String sql) {
        if (sql.length() > SqlLimits.MAX_SQL_LENGTH) {
            throw createInvalidArgument("The statement has %d characters; the limit is %d"
                    .formatted(sql.length(), SqlLimits.MAX_SQL_LENGTH));
        }
        SqlTokenizer tokenizer = new SqlTokenizer(sql);
        int depth = 0;
        int[] expressionLengths = new int[SqlLimits.MAX_PARENTHESIS_DEPTH + 1];
        long parsingCost = 0;
        int tokenCount = 0;
        int endIndex = sql.length();
        for (Token token = tokenizer.readToken(); token.kind() != TokenKind.END; token = tokenizer.readToken()) {
            if (token.matchesText(";")) {
                endIndex = Math.min(endIndex, token.start());
                continue;
            }
            if (endIndex < sql.length()) {
                throw tokenizer.createSyntaxError(token, "one statement per request");
            }
            tokenCount++;
            depth += token.matchesText("(") ? 1 : token.matchesText(")") ? -1 : 0;
            if (depth > SqlLimits.MAX_PARENTHESIS_DEPTH) {
                throw createInvalidArgument(
                        "Parentheses are nested deeper than the limit of " + SqlLimits.MAX_PARENTHESIS_DEPTH);
            }
            if (depth < 0) {
                throw tokenizer.createSyntaxError(token, "no ')' without a '(' before it");
            }
            // Calcite parses an expression in time quadratic in its tokens outside parentheses.
            expressionLengths[depth] =
                    token.matchesText(",") || token.matchesText("(") ? 0 : expressionLengths[depth] + 1;
            parsingCost += expressionLengths[depth];
            if (parsingCost > (long) SqlLimits.MAX_EXPRESSION_TOKEN_COUNT * SqlLimits.MAX_EXPRESSION_TOKEN_COUNT / 2) {
                throw createInvalidArgument(
                        "The statement's expressions are longer than the limit of %d tokens; use an IN list for many values"
                                .formatted(SqlLimits.MAX_EXPRESSION_TOKEN_COUNT));
            }
        }
        if (tokenCount == 0) {
            throw createInvalidArgument("The statement is empty");
        }
        return sql.substring(0, endIndex);
    }

    /** Quotes DATE, TIME and TIMESTAMP where they are names. They are common column names that Calcite reserves. */
    public static String quoteTypeNames(String sql) {
        SqlTokenizer tokenizer = new SqlTokenizer(sql);
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        Token previous = new Token(TokenKind.END, "", 0);
        Token token = tokenizer.readToken();
        while (token.kind() != TokenKind.END) {
            Token next = tokenizer.readToken();
            if (token.matchesAny("DATE", "TIME", "TIMESTAMP")
                    && next.kind() != TokenKind.STRING
                    && !next.matchesAny("(", "WITH", "WITHOUT", "ZONE")
                    && !previous.matchesText(":")
                    && !(previous.matchesText("AS") && next.matchesText(")"))) {
                result.append(sql, copiedLength, token.start())
                        .append('"')
                        .append(token.text())
                        .append('"');
                copiedLength = token.start() + token.text().length();
            }
            previous = token;
            token = next;
        }
        return copiedLength == 0
                ? sql
                : result.append(sql, copiedLength, sql.length()).toString();
    }

    public Token readToken() {
        skipSpaceAndComments();
        int start = index;
        if (index == sql.length()) {
            return new Token(TokenKind.END, "", start);
        }
        char first = sql.charAt(index++);
        if (first == '\'' || first == '"') {
            return readQuoted(first, start);
        }
        if (!isWordCharacter(first)) {
            return new Token(TokenKind.SYMBOL, String.valueOf(first), start);
        }
        while (index < sql.length() && isWordCharacter(sql.charAt(index))) {
            index++;
        }
        return new Token(TokenKind.WORD, sql.substring(start, index), start);
    }

    private static boolean isWordCharacter(char character) {
        return Character.isLetterOrDigit(character) || character == '_' || character == '$';
    }

    private Token readQuoted(char quote, int start) {
        StringBuilder text = new StringBuilder();
        while (true) {
            int quoteIndex = sql.indexOf(quote, index);
            if (quoteIndex < 0) {
                throw createSyntaxError(new Token(TokenKind.END, "", start), "a closing " + quote);
            }
            text.append(sql, index, quoteIndex);
            index = quoteIndex + 1;
            if (index == sql.length() || sql.charAt(index) != quote) {
                return new Token(quote == '"' ? TokenKind.QUOTED_NAME : TokenKind.STRING, text.toString(), start);
            }
            text.append(quote);
            index++;
        }
    }

    private void skipSpaceAndComments() {
        while (index < sql.length()) {
            if (Character.isWhitespace(sql.charAt(index))) {
                index++;
            } else if (sql.startsWith("--", index)) {
                skipPast("\n");
            } else if (sql.startsWith("/*", index)) {
                skipPast("*/");
            } else {
                return;
            }
        }
    }

    private void skipPast(String terminator) {
        int terminatorIndex = sql.indexOf(terminator, index + 2);
        index = terminatorIndex < 0 ? sql.length() : terminatorIndex + terminator.length();
    }

    MergepoolException createSyntaxError(Token found, String expected) {
        String precedingText = sql.substring(0, found.start());
        return createInvalidArgument("Syntax error at line %d, column %d: expected %s, found %s"
                .formatted(
                        1 + CharMatcher.is('\n').countIn(precedingText),
                        found.start() - precedingText.lastIndexOf('\n'),
                        expected,
                        found.kind() == TokenKind.END
                                ? "the end of the statement"
                                : SqlErrors.quoteValue(found.text())));
    }
}
