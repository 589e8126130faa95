package io.mergepool.bench.extremes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.LongFunction;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** A connection of pgjdbc that throws {@link MergepoolException}, so that both protocols have the same outcomes. */
final class PostgresConnection implements AutoCloseable {
    /** An interrupt does not end a platform thread's read of a socket. */
    private static final int SOCKET_TIMEOUT_SECONDS = 120;

    private final Connection connection;

    PostgresConnection(String uri, String token) {
        try {
            connection = DriverManager.getConnection(
                    "jdbc:%s?sslmode=disable&socketTimeout=%d".formatted(uri, SOCKET_TIMEOUT_SECONDS), "bench", token);
        } catch (SQLException error) {
            throw convertError(error);
        }
    }

    /** Returns the number of result rows. */
    @CanIgnoreReturnValue
    long runStatement(String sql) {
        try (Statement statement = connection.createStatement()) {
            long rowCount = 0;
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    rowCount++;
                }
            }
            return rowCount;
        } catch (SQLException error) {
            throw convertError(error);
        }
    }

    /** Sends the results of {@code createMessage} for the numbers below {@code messageCount} as the text of one COPY. */
    void copyIntoTable(String tableName, long messageCount, LongFunction<byte[]> createMessage) {
        try {
            CopyIn copy = getCopyManager().copyIn("COPY " + tableName + " FROM STDIN");
            for (long number = 0; number < messageCount; number++) {
                byte[] message = createMessage.apply(number);
                copy.writeToCopy(message, 0, message.length);
            }
            copy.endCopy();
        } catch (SQLException error) {
            throw convertError(error);
        }
    }

    /** Reads and discards the lines of {@code query}. */
    void copyFromQuery(String query) {
        try {
            CopyOut copy = getCopyManager().copyOut("COPY (" + query + ") TO STDOUT");
            while (copy.readFromCopy() != null) {}
        } catch (SQLException error) {
            throw convertError(error);
        }
    }

    private CopyManager getCopyManager() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    private static MergepoolException convertError(SQLException error) {
        String state = String.valueOf(error.getSQLState());
        ErrorCode code = switch (state) {
            case "XX000" -> ErrorCode.INTERNAL;
            case "XX001" -> ErrorCode.CORRUPT_DATA;
            case "53000", "53300" -> ErrorCode.RETRY_LATER;
            case "54000" -> ErrorCode.QUERY_LIMIT_EXCEEDED;
            case "08001", "08003", "08006", "40003", "57014", "57P01", "58000" -> ErrorCode.UNAVAILABLE;
            default -> ErrorCode.INVALID_ARGUMENT;
        };
        return new MergepoolException(code, "PostgreSQL port: " + error.getMessage(), error);
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException error) {
            throw convertError(error);
        }
    }
}
