package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits SQL into tokens, skipping white space and comments. */
public final class SqlTokenizer {
    private static final List<String> LONG_SYMBOLS = List.of("<=", ">=", "<>", "!=", "||", "::");

    private record Defect(int position, String expected, String found) {}

    private final String sql;
    private int index;

    /** The first defect of the last token. */
    private @Nullable Defect defect;

    public SqlTokenizer(String sql) {
        this.sql = sql;
    }

    /** Throws a syntax error for an invalid token. */
    public Token readToken() {
        Token token = readAnyToken();
        if (defect != null) {
            throw createSyntaxError(defect.position(), defect.expected(), defect.found());
        }
        return token;
    }

    /** Like {@link #readToken}, but returns an invalid token, after which the next call continues. */
    public Token readAnyToken() {
        defect = null;
        skipSpaceAndComments();
        int start = defect == null ? index : defect.position();
        Token token = scanToken();
        return defect == null ? token : new Token(Token.Kind.INVALID, "", "", start, index);
    }

    private void recordDefect(int position, String expected, String found) {
        if (defect == null) {
            defect = new Defect(position, expected, found);
        }
    }

    private Token scanToken() {
        int start = index;
        if (index == sql.length()) {
            return new Token(Token.Kind.END, "", "", start, start);
        }
        char first = sql.charAt(index);
        if (first == '\'' || first == '"') {
            return readQuoted(first);
        }
        if (isAnyAt(index, "eE") && isAnyAt(index + 1, "'")) {
            return readEscapeString();
        }
        if (isAnyAt(index, "nN") && isAnyAt(index + 1, "'")) {
            index++;
            return readQuoted('\'');
        }
        if (isDigitAt(index) || (first == '.' && isDigitAt(index + 1))) {
            return readNumber();
        }
        if (first == '$' && isDigitAt(index + 1)) {
            skipWordCharacters();
            return new Token(Token.Kind.PARAMETER, sql.substring(start, index), "", start, index);
        }
        skipWordCharacters();
        if (index > start) {
            String word = sql.substring(start, index);
            return new Token(Token.Kind.WORD, word, Ascii.toUpperCase(word), start, index);
        }
        String symbol = Character.toString(sql.codePointAt(start));
        for (String candidate : LONG_SYMBOLS) {
            symbol = sql.startsWith(candidate, start) ? candidate : symbol;
        }
        index += symbol.length();
        return new Token(Token.Kind.SYMBOL, symbol, symbol, start, index);
    }

    private Token readNumber() {
        int start = index;
        skipDigits();
        if (isAnyAt(index, ".")) {
            index++;
            skipDigits();
        }
        int exponentIndex = index + (isAnyAt(index + 1, "+-") ? 2 : 1);
        if (isAnyAt(index, "eE") && isDigitAt(exponentIndex)) {
            index = exponentIndex;
            skipDigits();
        }
        int end = index;
        skipWordCharacters();
        // Otherwise 0x10 and 1_000 would be read as a number and an alias.
        if (index > end) {
            recordDefect(start, "a decimal number", SqlErrors.quoteValue(sql.substring(start, index)));
        }
        return new Token(Token.Kind.NUMBER, sql.substring(start, end), "", start, end);
    }

    private Token readQuoted(char quote) {
        int start = index++;
        StringBuilder text = new StringBuilder();
        while (true) {
            int quoteIndex = sql.indexOf(quote, index);
            if (quoteIndex < 0) {
                return readUnclosedToken(start, quote);
            }
            text.append(sql, index, quoteIndex);
            index = quoteIndex + 1;
            if (index == sql.length() || sql.charAt(index) != quote) {
                return new Token(
                        quote == '"' ? Token.Kind.QUOTED_NAME : Token.Kind.STRING, text.toString(), "", start, index);
            }
            text.append(quote);
            index++;
        }
    }

    /** Reads PostgreSQL's E'text', without its numeric escape sequences. */
    private Token readEscapeString() {
        int start = index;
        index += 2;
        StringBuilder text = new StringBuilder();
        while (index < sql.length()) {
            char character = sql.charAt(index++);
            if (character == '\\') {
                if (isAnyAt(index, "bfnrt\\'\"")) {
                    text.append(sql.substring(index - 1, index + 1).translateEscapes());
                    index++;
                } else {
                    recordDefect(index, "b, f, n, r, t, \\ or a quote", "another escape sequence");
                }
            } else if (character == '\'' && !isAnyAt(index, "'")) {
                return new Token(Token.Kind.STRING, text.toString(), "", start, index);
            } else {
                text.append(character);
                index += character == '\'' ? 1 : 0;
            }
        }
        return readUnclosedToken(start, '\'');
    }

    private Token readUnclosedToken(int start, char quote) {
        recordDefect(start, "a closing " + quote, "the end of the statement");
        index = sql.length();
        return new Token(Token.Kind.INVALID, "", "", start, index);
    }

    private void skipSpaceAndComments() {
        while (index < sql.length()) {
            if (Character.isWhitespace(sql.charAt(index))) {
                index++;
            } else if (sql.startsWith("--", index)) {
                while (index < sql.length() && !isAnyAt(index, "\r\n")) {
                    index++;
                }
            } else if (sql.startsWith("/*", index)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        int start = index;
        int depth = 0;
        do {
            if (index == sql.length()) {
                recordDefect(start, "a closing */", "the end of the statement");
                return;
            }
            int depthChange = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
            depth += depthChange;
            index += depthChange == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private void skipWordCharacters() {
        while (index < sql.length() && (Character.isLetterOrDigit(sql.charAt(index)) || isAnyAt(index, "_$"))) {
            index++;
        }
    }

    private void skipDigits() {
        while (isDigitAt(index)) {
            index++;
        }
    }

    private boolean isDigitAt(int characterIndex) {
        return isAnyAt(characterIndex, "0123456789");
    }

    private boolean isAnyAt(int characterIndex, String characters) {
        return characterIndex < sql.length() && characters.indexOf(sql.charAt(characterIndex)) >= 0;
    }

    MergepoolException createSyntaxError(int position, String expected, String found) {
        return createInvalidArgument(
                ErrorReason.SYNTAX_ERROR,
                "Syntax error at %s: expected %s, found %s"
                        .formatted(describePosition(sql, position), expected, found));
    }

    static String describePosition(String sql, int position) {
        String precedingText = sql.substring(0, position);
        return "line %d, column %d"
                .formatted(1 + CharMatcher.is('\n').countIn(precedingText), position - precedingText.lastIndexOf('\n'));
    }
}
