package io.mergepool.jdbc;

import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLInvalidAuthorizationSpecException;
import java.sql.SQLNonTransientException;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightRuntimeException;

/** Converts errors to SQLExceptions with the server's message and a standard SQLSTATE. */
final class SqlExceptions {
    private SqlExceptions() {}

    static SQLException translateError(Throwable error) {
        if (error instanceof SQLException translated
                && translated.getSQLState() != null
                && !translated.getSQLState().equals("00000")) {
            return translated;
        }
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof FlightRuntimeException flightError) {
                String message = flightError.getMessage();
                return switch (flightError.status().code()) {
                    case INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS ->
                        new SQLNonTransientException(message, "42000", error);
                    case UNAUTHENTICATED, UNAUTHORIZED ->
                        new SQLInvalidAuthorizationSpecException(message, "28000", error);
                    case UNIMPLEMENTED -> new SQLFeatureNotSupportedException(message, "0A000", error);
                    // These are not SQLTransientExceptions, because frameworks repeat those, and a statement without
                    // a request id may already have been applied.
                    case UNAVAILABLE, TIMED_OUT -> new SQLException(message, "08007", error);
                    case RESOURCE_EXHAUSTED -> new SQLException(message, "53000", error);
                    default -> new SQLException(message, "HY000", error);
                };
            }
        }
        return error instanceof SQLException sqlError ? sqlError : new SQLException(error.toString(), "HY000", error);
    }

    static SQLFeatureNotSupportedException createUnsupported(String feature) {
        return new SQLFeatureNotSupportedException("Mergepool does not support " + feature, "0A000");
    }
}
