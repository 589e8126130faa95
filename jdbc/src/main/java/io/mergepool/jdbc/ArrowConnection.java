package io.mergepool.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Context;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * A connection of the Arrow driver whose requests all end at their timeouts or when it is closed. Closing never waits
 * for the node, which keeps no state for a connection or a prepared statement. Thread-safe.
 */
final class ArrowConnection {
    private static final System.Logger LOGGER = System.getLogger(ArrowConnection.class.getName());

    /** Requests in this context fail without being sent, with the status that the Arrow driver ignores when it closes. */
    private static final Context.CancellableContext CLOSING_CONTEXT = Context.ROOT.withCancellation();

    static {
        CLOSING_CONTEXT.cancel(Status.UNAVAILABLE.asException());
    }

    private final Connection connection;
    private final Set<Execution> runningExecutions = ConcurrentHashMap.newKeySet();
    private final Set<PreparedStatement> statements = ConcurrentHashMap.newKeySet();
    private volatile int networkTimeoutMillis;
    private volatile boolean isClosed;

    ArrowConnection(Connection connection) {
        this.connection = connection;
    }

    /** Returns the Arrow driver's object. A call that sends a request belongs in {@link #runCall}. */
    Connection getConnection() {
        return connection;
    }

    int getNetworkTimeoutMillis() {
        return networkTimeoutMillis;
    }

    void setNetworkTimeoutMillis(int timeoutMillis) {
        networkTimeoutMillis = timeoutMillis;
    }

    boolean isClosed() {
        return isClosed;
    }

    void checkOpen() throws SQLException {
        if (isClosed) {
            throw new SQLNonTransientConnectionException("The connection is closed", "08003");
        }
    }

    /** Runs {@code call} as a part of {@code execution}, under the network timeout and {@code timeoutSeconds}. */
    <T> T runCall(Execution execution, int timeoutSeconds, Callable<T> call) throws SQLException {
        int timeoutMillis = networkTimeoutMillis;
        runningExecutions.add(execution);
        Future<?> timer = Execution.startTimer(timeoutMillis, () -> {
            abortCalls(
                    "The call exceeded the network timeout of " + timeoutMillis + " ms, which closes the connection");
            ForkJoinPool.commonPool().execute(this::close);
        });
        try {
            return execution.runWithTimeout(timeoutSeconds, () -> {
                checkOpen();
                return call.call();
            });
        } finally {
            timer.cancel(false);
            runningExecutions.remove(execution);
        }
    }

    /** Runs {@code call}, which reads a result's buffers and sends no request, while no other thread frees them. */
    synchronized <T extends @Nullable Object> T readBuffers(Callable<T> call) throws Exception {
        checkOpen();
        return call.call();
    }

    /** Ends the calls of {@code execution}, and then frees its {@code result}. */
    void closeResult(Execution execution, ResultSet result) {
        execution.failCalls(new SQLException("The result set is closed", "24000"));
        execution.awaitCalls();
        synchronized (this) {
            closeResource(result);
        }
    }

    /** To be called within {@link #runCall}. */
    PreparedStatement prepareStatement(String sql) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(TaggedValues.requireUnicode(sql));
        statements.add(statement);
        return statement;
    }

    synchronized void closeStatement(PreparedStatement statement) {
        if (statements.remove(statement)) {
            closeResource(() -> {
                ResultSet result = statement.getResultSet();
                if (result != null) {
                    closeResource(result);
                }
                ArrowInternals.releaseParameters(statement);
            });
            closeResource(statement);
        }
    }

    /** Ignores an error, which repeats that of a failed request and must not replace it. */
    private static void closeResource(AutoCloseable resource) {
        CLOSING_CONTEXT.run(() -> {
            try {
                resource.close();
            } catch (Exception error) {
                LOGGER.log(System.Logger.Level.DEBUG, "Cannot close an object of the Arrow driver", error);
            }
        });
    }

    /** Marks the connection as closed and fails its running calls, without waiting for them. */
    void abortCalls(String cause) {
        isClosed = true;
        runningExecutions.forEach(
                execution -> execution.failCalls(new SQLException(cause + Execution.CONSEQUENCE, "08007")));
    }

    void close() {
        abortCalls("The connection was closed during the call");
        runningExecutions.forEach(Execution::awaitCalls);
        synchronized (this) {
            List.copyOf(statements).forEach(this::closeStatement);
            closeResource(connection);
        }
    }
}
