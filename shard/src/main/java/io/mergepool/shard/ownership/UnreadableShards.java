package io.mergepool.shard.ownership;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.StoredFileErrors;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The shards that this node could not claim, open or replay because a file is missing or damaged. They are claimed again
 * after a backoff, and their requests fail with the cause meanwhile. The event loop writes; any thread reads.
 */
final class UnreadableShards {
    private static final Backoff CLAIM_BACKOFF = Backoff.ofMillis(4_000, 30_000);

    /** A shard that is not claimed again within this time after its backoff has been placed on another node. */
    private static final Duration RETENTION = Duration.ofSeconds(30);

    private record Failure(String message, int retryIndex, long retryNanos) {}

    private final HostContext context;
    private final Map<ShardId, Failure> failures = new ConcurrentHashMap<>();

    UnreadableShards(HostContext context) {
        this.context = context;
    }

    /** Ignores an {@code error} that says nothing about the stored files, such as an outage of the store. */
    void recordFailure(ShardId id, String description, Throwable error) {
        if (StoredFileErrors.isMissingOrDamaged(error)) {
            Failure previous = failures.get(id);
            int retryIndex = previous == null ? 0 : previous.retryIndex + 1;
            Duration delay = CLAIM_BACKOFF.computeDelay(retryIndex, context.environment.random());
            String message = "Cannot open %s because a stored file is missing or damaged: %s"
                    .formatted(description, HostContext.unwrapError(error).getMessage());
            failures.put(id, new Failure(message, retryIndex, context.loop.getNanoTime() + delay.toNanos()));
        }
    }

    void removeShard(ShardId id) {
        failures.remove(id);
    }

    void removeExpiredShards() {
        failures.values().removeIf(failure -> context.hasElapsed(failure.retryNanos, RETENTION));
    }

    int getShardCount() {
        return failures.size();
    }

    Optional<MergepoolException> findError(ShardId id) {
        return Optional.ofNullable(failures.get(id))
                .map(failure -> new MergepoolException(ErrorCode.CORRUPT_DATA, failure.message));
    }

    /** Throws CORRUPT_DATA until the backoff of {@code id} has passed. */
    void checkClaimIsDue(ShardId id) {
        Failure failure = failures.get(id);
        if (failure != null && !context.hasElapsed(failure.retryNanos, Duration.ZERO)) {
            throw findError(id).orElseThrow();
        }
    }
}
