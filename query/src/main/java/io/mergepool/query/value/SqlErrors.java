package io.mergepool.query.value;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.SqlLimits;

/** Creates the errors that a statement's author can correct. */
public final class SqlErrors {
    private static final int MAX_QUOTED_LENGTH = 60;

    private SqlErrors() {}

    public static MergepoolException createInvalidArgument(String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
    }

    public static MergepoolException createInvalidArgument(ErrorReason reason, String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, reason, message);
    }

    public static MergepoolException createUnsupported(String feature) {
        return createInvalidArgument(ErrorReason.UNSUPPORTED_FEATURE, feature + " is not supported");
    }

    public static void checkExpressionDepth(int depth) {
        if (depth > SqlLimits.MAX_EXPRESSION_DEPTH) {
            throw createInvalidArgument(
                    "Expressions are nested deeper than the limit of " + SqlLimits.MAX_EXPRESSION_DEPTH);
        }
    }

    public static MergepoolException createTableNotFound(String tableName) {
        return new MergepoolException(ErrorCode.NOT_FOUND, "Table " + tableName + " does not exist");
    }

    /** Returns {@code error} with its message preceded by {@code location}, such as a row and column. */
    public static MergepoolException addLocation(String location, MergepoolException error) {
        return new MergepoolException(
                error.getCode(), error.getReason(), location + ": " + error.getMessage(), error, error.getRetryAfter());
    }

    /** Returns {@code value} in quotes, shortened for use in a message. */
    public static String quoteValue(Object value) {
        String text = value.toString();
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }
}
