package io.mergepool.query;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;

/** The cause of a NOT_FOUND for a table that still exists, so that earlier changes of the request remain in it. */
public final class StaleNameException extends Exception {
    private static final long serialVersionUID = 1;

    private StaleNameException() {}

    public static MergepoolException createError(String message) {
        return new MergepoolException(ErrorCode.NOT_FOUND, message, new StaleNameException());
    }

    public static MergepoolException createRenamedError(String tableName) {
        return createError("Table " + tableName + " was renamed");
    }
}
