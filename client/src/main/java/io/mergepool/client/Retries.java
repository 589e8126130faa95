package io.mergepool.client;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Repeats an idempotent request on the next server until it succeeds, fails permanently or passes the timeout. */
record Retries(NodeConnections connections, Duration timeout, RetryListener listener) {
    private static final Backoff BACKOFF = Backoff.ofMillis(10, 400);
    /** Keeps the requests that pile up during an outage from overloading the servers that are starting again. */
    private static final Duration BACKOFF_PER_WAITING_REQUEST = Duration.ofMillis(4);

    /**
     * The timeout starts again after a first or a refused attempt of this length, which may have applied parts of a
     * large statement.
     */
    private static final Duration LONG_ATTEMPT_DURATION = Duration.ofSeconds(20);

    private static final int MAX_COUNTED_REQUEST_COUNT = 1_000;

    <T> T runRequest(Function<NodeConnection, T> attempt) {
        return runRequest(() -> false, attempt);
    }

    /**
     * @param mayWrite whether the request can change data. A node may apply an abandoned attempt even after another one
     *     has failed with a final error, so that error is then only the cause of an UNAVAILABLE
     */
    <T> T runRequest(BooleanSupplier mayWrite, Function<NodeConnection, T> attempt) {
        return runAttempts(mayWrite, (connection, _) -> attempt.apply(connection));
    }

    /** Like {@link #runRequest}. {@code attempt} also receives whether a node may yet start an earlier attempt. */
    <T> T runAttempts(BooleanSupplier mayWrite, BiFunction<NodeConnection, Boolean, T> attempt) {
        long startNanos = System.nanoTime();
        NodeConnection connection = null;
        MergepoolException unknownOutcomeError = null;
        boolean hasAbandonedAttempt = false;
        for (int failureCount = 0; ; failureCount++) {
            connection = connections.selectConnection(connection);
            long attemptStartNanos = System.nanoTime();
            try {
                return attempt.apply(connection, hasAbandonedAttempt);
            } catch (MergepoolException error) {
                if (!error.getCode().isRetriable() && hasAbandonedAttempt && mayWrite.getAsBoolean()) {
                    throw new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "The outcome of an earlier attempt is unknown, and the latest failed with %s: %s"
                                    .formatted(error.getCode(), error.getMessage()),
                            error);
                }
                if (!error.getCode().isRetriable() || connection.isClosed()) {
                    throw error;
                }
                if (error.getCode() == ErrorCode.UNAVAILABLE) {
                    unknownOutcomeError = error;
                    hasAbandonedAttempt |= !(error.getCause() instanceof ConnectException);
                }
                if (System.nanoTime() - attemptStartNanos > LONG_ATTEMPT_DURATION.toNanos()
                        && (failureCount == 0 || error.getCode() == ErrorCode.RETRY_LATER)) {
                    startNanos = System.nanoTime();
                }
                Duration delay = computeDelay(error, failureCount);
                if (Thread.currentThread().isInterrupted()
                        || System.nanoTime() - startNanos + delay.toNanos() >= timeout.toNanos()) {
                    // A later refusal does not show that an earlier attempt had no effect.
                    throw unknownOutcomeError == null ? error : unknownOutcomeError;
                }
                listener.handleRetry(error, delay);
                try {
                    connections.sleepBeforeRetry(delay);
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw unknownOutcomeError == null ? error : unknownOutcomeError;
                }
            }
        }
    }

    /** Fails over at once the first time, and otherwise backs off with jitter, never below the retry-after. */
    private Duration computeDelay(MergepoolException error, int failureCount) {
        if (failureCount == 0 && error.getCode() != ErrorCode.RETRY_LATER && connections.getCount() > 1) {
            return error.getRetryAfter();
        }
        int waitingCount = error.getCode() == ErrorCode.RETRY_LATER
                ? 0
                : Math.min(MAX_COUNTED_REQUEST_COUNT, connections.getWaitingRequestCount());
        return error.getRetryAfter()
                .plus(BACKOFF.withMinLimit(BACKOFF_PER_WAITING_REQUEST.multipliedBy(waitingCount))
                        .computeDelay(failureCount, ThreadLocalRandom.current()));
    }
}
