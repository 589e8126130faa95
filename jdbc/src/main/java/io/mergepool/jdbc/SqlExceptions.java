package io.mergepool.jdbc;

import java.lang.reflect.InvocationTargetException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLInvalidAuthorizationSpecException;
import java.sql.SQLNonTransientException;
import java.util.Set;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.CallStatus;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightRuntimeException;

/** Converts errors to SQLExceptions with the server's message and a standard SQLSTATE. */
final class SqlExceptions {
    private static final String ERROR_CODE_TRAILER = "mergepool-error-code";

    /** The SQLSTATEs with which the node refuses a request before it changes anything. */
    private static final Set<String> REFUSAL_STATES = Set.of("42000", "28000", "0A000", "53000");

    private SqlExceptions() {}

    static SQLException translateError(Throwable error) {
        if (error instanceof SQLException translated
                && translated.getSQLState() != null
                && !translated.getSQLState().equals("00000")) {
            return translated;
        }
        // The Arrow driver wraps the status of some calls in one of its own, so the innermost one counts.
        FlightRuntimeException flightError = null;
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            flightError = cause instanceof FlightRuntimeException statusError ? statusError : flightError;
        }
        if (flightError != null) {
            return translateStatus(flightError.status(), String.valueOf(flightError.getMessage()), error);
        }
        if (error instanceof InvocationTargetException invocation) {
            return translateError(invocation.getTargetException());
        }
        return error instanceof SQLException sqlError ? sqlError : new SQLException(error.toString(), "HY000", error);
    }

    private static SQLException translateStatus(CallStatus status, String message, Throwable error) {
        boolean isFromNode = status.metadata() != null && status.metadata().containsKey(ERROR_CODE_TRAILER);
        return switch (status.code()) {
            case INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS -> new SQLNonTransientException(message, "42000", error);
            case UNAUTHENTICATED, UNAUTHORIZED -> new SQLInvalidAuthorizationSpecException(message, "28000", error);
            case UNIMPLEMENTED -> new SQLFeatureNotSupportedException(message, "0A000", error);
            // These are not SQLTransientExceptions, because frameworks repeat those, and a statement without
            // a request id may already have been applied.
            case UNAVAILABLE, TIMED_OUT -> new SQLException(message, "08007", error);
            // gRPC itself reports a message above the size limit with this code.
            case RESOURCE_EXHAUSTED ->
                !isFromNode && message.contains("exceeds maximum size")
                        ? new SQLNonTransientException(message, "42000", error)
                        : new SQLException(message, "53000", error);
            // A connection that breaks during a call can surface as UNKNOWN, INTERNAL or CANCELLED.
            default -> new SQLException(message, isFromNode ? "HY000" : "08007", error);
        };
    }

    /** Translates the error of a write that was sent. */
    static SQLException translateWriteError(Exception error) {
        SQLException translated = translateError(error);
        return REFUSAL_STATES.contains(String.valueOf(translated.getSQLState()))
                ? translated
                : new SQLException(translated.getMessage() + ". The write may have been applied", "08007", error);
    }

    static SQLFeatureNotSupportedException createUnsupported(String feature) {
        return new SQLFeatureNotSupportedException("Mergepool does not support " + feature, "0A000");
    }
}
