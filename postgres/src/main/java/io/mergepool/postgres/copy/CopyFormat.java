package io.mergepool.postgres.copy;

import com.google.common.base.CharMatcher;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.postgres.wire.TextValues;
import io.mergepool.query.value.SqlErrors;
import org.jspecify.annotations.Nullable;

/** The options of a COPY. {@code delimiter} and {@code quote} are ASCII characters. */
public record CopyFormat(boolean isCsv, char delimiter, char quote, String nullText, boolean hasHeader) {
    static final String END_MARKER = "\\.";
    static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";
    static final String CONTROL_ESCAPES = "bfnrtv";

    public CopyFormat {
        boolean isReserved = isCsv
                ? delimiter == quote
                : delimiter == '\\' || delimiter == '.' || Character.isLetterOrDigit(delimiter);
        if (isReserved
                || nullText.indexOf(delimiter) >= 0
                || (isCsv && nullText.indexOf(quote) >= 0)
                || CharMatcher.anyOf("\r\n").matchesAnyOf(nullText + delimiter + quote)) {
            throw SqlState.INVALID_PARAMETER_VALUE.createError(
                    "The COPY options are ambiguous: DELIMITER '%s', QUOTE '%s', NULL %s"
                            .formatted(delimiter, quote, SqlErrors.quoteValue(nullText)));
        }
    }

    public String formatLine(@Nullable Object[] row) {
        StringBuilder line = new StringBuilder();
        for (Object value : row) {
            if (value == null) {
                line.append(nullText);
            } else if (isCsv) {
                appendCsv(line, TextValues.formatValue(value), row.length == 1);
            } else {
                appendText(line, TextValues.formatValue(value));
            }
            line.append(delimiter);
        }
        line.setCharAt(line.length() - 1, '\n');
        return line.toString();
    }

    private void appendCsv(StringBuilder line, String text, boolean isOnlyColumn) {
        if (text.equals(nullText)
                || (isOnlyColumn && text.equals(END_MARKER))
                || text.chars()
                        .anyMatch(character -> character == delimiter
                                || character == quote
                                || character == '\n'
                                || character == '\r')) {
            String quoteText = String.valueOf(quote);
            line.append(quote)
                    .append(text.replace(quoteText, quoteText.repeat(2)))
                    .append(quote);
        } else {
            line.append(text);
        }
    }

    private void appendText(StringBuilder line, String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            int controlIndex = CONTROL_CHARACTERS.indexOf(character);
            if (controlIndex >= 0 || character == '\\' || character == delimiter) {
                line.append('\\');
            }
            line.append(controlIndex >= 0 ? CONTROL_ESCAPES.charAt(controlIndex) : character);
        }
    }
}
