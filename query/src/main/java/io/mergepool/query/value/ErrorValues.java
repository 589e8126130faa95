package io.mergepool.query.value;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;

/** Converts between an INVALID_ARGUMENT error and its <em>error value</em>, the VARCHAR that carries it in a row. */
public final class ErrorValues {
    private static final char SEPARATOR = ':';

    private ErrorValues() {}

    public static String encodeError(ErrorReason reason, String message) {
        return reason.name() + SEPARATOR + message;
    }

    public static MergepoolException decodeError(String errorValue) {
        int separatorIndex = errorValue.indexOf(SEPARATOR);
        return SqlErrors.createInvalidArgument(
                ErrorReason.valueOf(errorValue.substring(0, separatorIndex)), errorValue.substring(separatorIndex + 1));
    }
}
