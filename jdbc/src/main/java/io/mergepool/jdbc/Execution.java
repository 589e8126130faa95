package io.mergepool.jdbc;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The timeout and cancellation of one execution of a statement. The Arrow driver's calls end early only when their
 * thread is interrupted, and it reports a cancelled result as a complete one. Thread-safe.
 */
final class Execution {
    private static final String CONSEQUENCE = "; if it changes rows, its outcome is unknown";

    private @Nullable Thread blockedThread;
    private @Nullable SQLException failure;

    /** Runs {@code call}, and fails it after {@code timeoutSeconds} unless that is 0. */
    <T> T runWithTimeout(int timeoutSeconds, Callable<T> call) throws SQLException {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        if (timeoutSeconds > 0) {
            var unused = timer.completeOnTimeout(true, timeoutSeconds, TimeUnit.SECONDS)
                    .thenAccept(hasExpired -> {
                        if (hasExpired) {
                            failCalls(new SQLTimeoutException(
                                    "The statement exceeded its timeout of " + timeoutSeconds + " s" + CONSEQUENCE,
                                    "HYT00"));
                        }
                    });
        }
        try {
            return runCall(call);
        } finally {
            timer.complete(false);
        }
    }

    <T> T runCall(Callable<T> call) throws SQLException {
        setBlockedThread(Thread.currentThread());
        try {
            return call.call();
        } catch (Exception error) {
            throw SqlExceptions.translateError(error);
        } finally {
            setBlockedThread(null);
        }
    }

    synchronized boolean hasFailed() {
        return failure != null;
    }

    void cancelCalls() {
        failCalls(new SQLException("The statement was cancelled" + CONSEQUENCE, "HY008"));
    }

    private synchronized void failCalls(SQLException error) {
        failure = error;
        if (blockedThread != null) {
            blockedThread.interrupt();
        }
    }

    private synchronized void setBlockedThread(@Nullable Thread thread) throws SQLException {
        if (failure != null) {
            if (blockedThread != null) {
                // Clears the interrupt that failCalls sent.
                Thread.interrupted();
                blockedThread = null;
            }
            throw failure;
        }
        blockedThread = thread;
    }
}
