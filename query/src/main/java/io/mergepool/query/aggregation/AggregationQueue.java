package io.mergepool.query.aggregation;

import com.google.common.hash.HashCode;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs equal aggregations of a large table one at a time, in arrival order, so that each corrects the summaries of its
 * predecessor. Concurrent ones would all read the same blocks, and finish so late that no summary could be corrected.
 * Thread-safe.
 */
final class AggregationQueue {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    private final Duration maxWait;
    private final Map<HashCode, CompletableFuture<Void>> lastCompletions = new ConcurrentHashMap<>();

    AggregationQueue(Duration maxWait) {
        this.maxWait = maxWait;
    }

    /**
     * Waits for the earlier aggregations with {@code signature}, and returns the action that admits the next one. After
     * maxWait the newest aggregation starts regardless, so that waits on several nodes cannot deadlock.
     *
     * @param awaitFuture blocks until its argument completes, or throws
     * @throws MergepoolException RETRY_LATER after maxWait if a newer aggregation waits, whose snapshot is more recent
     */
    Runnable acquireTurn(HashCode signature, Consumer<CompletableFuture<?>> awaitFuture) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        CompletableFuture<Void> predecessor = lastCompletions.put(signature, completion);
        Runnable release = () -> {
            lastCompletions.remove(signature, completion);
            completion.complete(null);
        };
        if (predecessor == null) {
            return release;
        }
        try {
            awaitFuture.accept(predecessor.copy().completeOnTimeout(null, maxWait.toNanos(), TimeUnit.NANOSECONDS));
            if (!predecessor.isDone() && !completion.equals(lastCompletions.get(signature))) {
                throw new MergepoolException(
                        ErrorCode.RETRY_LATER,
                        "The query has waited %d ms for earlier runs of the same aggregation"
                                .formatted(maxWait.toMillis()),
                        null,
                        RETRY_AFTER);
            }
            return release;
        } catch (RuntimeException error) {
            var _ = predecessor.thenRun(release);
            throw error;
        }
    }
}
