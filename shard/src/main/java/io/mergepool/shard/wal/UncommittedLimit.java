package io.mergepool.shard.wal;

import java.time.Duration;

/**
 * Limits a stream's uncommitted bytes to what the store takes in the target time. Slots commit in order, so every entry waits for all
 * of them, and more would only lengthen that wait. Leader loop only.
 */
final class UncommittedLimit {
    /** Several slots, so that their transfers overlap. */
    static final long MIN_BYTES = 8L << 20;

    static final long MAX_BYTES = 64L << 20;

    private final long targetNanos;
    private long limitBytes = MIN_BYTES;

    UncommittedLimit(Duration targetLatency) {
        this.targetNanos = targetLatency.toNanos();
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /**
     * A fast commit of few bytes does not show the store's rate, so only a slow one lowers the limit.
     *
     * @param uncommittedBytes those of the slot and all earlier ones when it was sealed
     * @param latencyNanos from then to its commit
     */
    void recordCommit(long uncommittedBytes, long latencyNanos) {
        long estimatedBytes = (long) ((double) uncommittedBytes * targetNanos / Math.max(1, latencyNanos));
        limitBytes = Math.clamp(estimatedBytes, latencyNanos > targetNanos ? MIN_BYTES : limitBytes, MAX_BYTES);
    }
}
