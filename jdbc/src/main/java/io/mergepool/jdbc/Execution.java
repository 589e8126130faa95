package io.mergepool.jdbc;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Context;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC calls of one execution of a statement. Its first failure cancels them all, also on the node, and is the error
 * of every later call, because the Arrow driver reports a cancelled result as a complete one. Thread-safe.
 */
final class Execution {
    static final String CONSEQUENCE = "; if it changes rows, its outcome is unknown";

    private final Context.CancellableContext context = Context.ROOT.withCancellation();
    private final AtomicReference<@Nullable SQLException> failure = new AtomicReference<>();
    private final Lock callLock = new ReentrantLock();

    /** Runs {@code action} after {@code delayMillis} unless that is 0 or the result is cancelled first. */
    static Future<?> startTimer(long delayMillis, Runnable action) {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        if (delayMillis > 0) {
            var unused = timer.completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS)
                    .thenRun(action);
        }
        return timer;
    }

    /** Runs {@code call}, and fails it after {@code timeoutSeconds} unless that is 0. */
    <T> T runWithTimeout(int timeoutSeconds, Callable<T> call) throws SQLException {
        callLock.lock();
        Future<?> timer = startTimer(
                TimeUnit.SECONDS.toMillis(timeoutSeconds),
                () -> failCalls(new SQLTimeoutException(
                        "The call exceeded its timeout of " + timeoutSeconds + " s" + CONSEQUENCE, "HYT00")));
        try {
            checkFailure();
            T value = context.call(call);
            checkFailure();
            return value;
        } catch (Exception error) {
            throw failCalls(SqlExceptions.translateError(error));
        } finally {
            timer.cancel(false);
            callLock.unlock();
        }
    }

    void checkFailure() throws SQLException {
        SQLException error = failure.get();
        if (error != null) {
            throw error;
        }
    }

    void cancelCalls() {
        failCalls(new SQLException("The statement was cancelled" + CONSEQUENCE, "HY008"));
    }

    /** Returns the first failure, which is {@code error} unless there was an earlier one. */
    SQLException failCalls(SQLException error) {
        SQLException firstError = failure.compareAndExchange(null, error);
        context.cancel(null);
        return firstError == null ? error : firstError;
    }

    /** Returns when no other thread is in {@link #runWithTimeout}. */
    void awaitCalls() {
        callLock.lock();
        callLock.unlock();
    }
}
