package io.mergepool.query;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Ends the work on a statement that runs outside the query engine, at its timeout or its cancellation. Thread-safe. */
public final class StatementTimer {

    /** Shorter work is completed, because a statement that stops between two evaluations stays partly applied. */
    private static final long MIN_CANCELLED_NANOS = Duration.ofSeconds(1).toNanos();

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private final BooleanSupplier cancellationCheck;

    /** @param cancellationCheck returns whether the client has abandoned the statement */
    public StatementTimer(Duration timeout, BooleanSupplier cancellationCheck) {
        this.timeout = timeout;
        this.cancellationCheck = cancellationCheck;
    }

    /** Throws QUERY_LIMIT_EXCEEDED after the timeout, and UNAVAILABLE after a cancellation. */
    public void checkActive() {
        long elapsedNanos = System.nanoTime() - startNanos;
        if (elapsedNanos >= timeout.toNanos()) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The statement exceeded its timeout of %d ms".formatted(timeout.toMillis()));
        }
        if (elapsedNanos >= MIN_CANCELLED_NANOS && cancellationCheck.getAsBoolean()) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
        }
    }
}
