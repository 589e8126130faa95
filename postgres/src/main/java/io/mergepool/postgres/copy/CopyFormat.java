package io.mergepool.postgres.copy;

import com.google.common.base.CharMatcher;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.value.SqlErrors;

/** The options of a COPY. {@code delimiter} and {@code quote} are ASCII characters. */
public record CopyFormat(boolean isCsv, char delimiter, char quote, String nullText, boolean hasHeader) {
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
}
