package io.mergepool.sql.parse;

/**
 * A lexical element of a statement.
 *
 * @param text the content, without quotes
 * @param keyword the upper-case text of a WORD or SYMBOL; otherwise empty
 * @param start the index of the first character in the SQL text
 * @param end the index after the last character
 */
public record Token(Kind kind, String text, String keyword, int start, int end) {
    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        /** $1, $2 and so on. */
        PARAMETER,
        SYMBOL,
        /** A malformed or unclosed literal, name or comment. Only {@link SqlTokenizer#readAnyToken} returns it. */
        INVALID,
        END
    }

    public boolean matches(String expected) {
        return keyword.equals(expected);
    }
}
