package io.mergepool.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.client.RetryListener;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;

/** Repeats a request beyond the retry timeout of the client that has this listener, for as long as nodes refuse it. */
final class BackpressureRetries implements RetryListener {
    private final RetryListener delegate;
    private volatile boolean hasRefusedAttempt;

    BackpressureRetries(RetryListener delegate) {
        this.delegate = delegate;
    }

    @Override
    public void handleRetry(MergepoolException error, Duration delay) {
        hasRefusedAttempt |= error.getCode() == ErrorCode.RETRY_LATER;
        delegate.handleRetry(error, delay);
    }

    /**
     * Throws a final error if no attempt can have committed, and otherwise UNAVAILABLE. That also follows a whole retry timeout
     * without a RETRY_LATER.
     */
    void runRequest(Runnable request) {
        boolean hasUnknownOutcome = false;
        while (true) {
            hasRefusedAttempt = false;
            try {
                request.run();
                return;
            } catch (MergepoolException error) {
                // The client reports UNAVAILABLE if one attempt had that code, even if nodes refused all the others.
                if (error.getCode() != ErrorCode.RETRY_LATER
                        && !(error.getCode() == ErrorCode.UNAVAILABLE && hasRefusedAttempt)) {
                    throw hasUnknownOutcome && error.getCode() != ErrorCode.UNAVAILABLE
                            ? new MergepoolException(
                                    ErrorCode.UNAVAILABLE,
                                    "The outcome of an earlier attempt is unknown, and the latest failed with %s: %s"
                                            .formatted(error.getCode(), error.getMessage()),
                                    error)
                            : error;
                }
                hasUnknownOutcome |= error.getCode() == ErrorCode.UNAVAILABLE;
                Uninterruptibles.sleepUninterruptibly(error.getRetryAfter());
            }
        }
    }
}
