package io.mergepool.node.routing;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Ends the wait for a statement's operation during a store outage. It has no fixed deadline, because its scan may take any time.
 *
 * @param leaseCheck throws while this node has no valid lease
 */
record OutageTimeout(Duration checkInterval, Runnable leaseCheck) {
    /** Returns the outcome of {@code operation}, or the error of a check before it. The operation continues in that case. */
    <T> CompletableFuture<T> limitWait(CompletableFuture<T> operation) {
        return operation
                .handle((_, _) -> true)
                .completeOnTimeout(false, checkInterval.toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(isDone -> {
                    if (isDone) {
                        return operation;
                    }
                    leaseCheck.run();
                    return limitWait(operation);
                });
    }
}
