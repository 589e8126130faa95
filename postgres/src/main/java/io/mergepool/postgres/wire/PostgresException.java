package io.mergepool.postgres.wire;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error as the client receives it. */
public final class PostgresException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresException.class);

    private final SqlState state;

    PostgresException(SqlState state, String message) {
        super(message);
        this.state = state;
    }

    /** Converts {@code cause}, and logs it if it is an internal error. */
    public static PostgresException fromError(Throwable cause) {
        if (cause instanceof PostgresException error) {
            return error;
        }
        MergepoolException error = GrpcErrors.toMergepoolException(cause);
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A PostgreSQL request failed", cause);
        }
        return SqlState.classifyError(error).createError(String.valueOf(error.getMessage()));
    }

    public SqlState getState() {
        return state;
    }
}
