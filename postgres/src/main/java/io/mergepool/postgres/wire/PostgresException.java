package io.mergepool.postgres.wire;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import org.jspecify.annotations.Nullable;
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

    /** Returns the error of a statement that has failed with {@code cause}, perhaps only because of its {@code cancellation}. */
    public static PostgresException fromStatementError(
            RuntimeException cause, @Nullable RuntimeException cancellation) {
        if (cause instanceof PostgresException error) {
            return error;
        }
        PostgresException error = fromError(cancellation == null ? cause : cancellation);
        return GrpcErrors.toMergepoolException(cause).getReason() == ErrorReason.OUTCOME_UNKNOWN
                ? SqlState.STATEMENT_COMPLETION_UNKNOWN.createError(
                        "The changes may or may not be committed: " + error.getMessage())
                : error;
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
