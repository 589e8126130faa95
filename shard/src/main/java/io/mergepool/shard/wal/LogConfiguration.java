package io.mergepool.shard.wal;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Group commit and flush settings. The three retention limits bound what a takeover has to read: a shard is flushed
 * when its oldest unflushed row is further behind than any of them.
 *
 * @param slotInterval at most one WAL slot starts in each interval of this length
 */
public record LogConfiguration(
        Duration slotInterval,
        int maxInFlightSlotCount,
        long maxRetainedSlotCount,
        long maxRetainedBytes,
        Duration maxRetainedAge) {
    public static final LogConfiguration DEFAULT =
            new LogConfiguration(Duration.ofMillis(7), 16, 1500, 48L << 20, Duration.ofSeconds(30));

    public LogConfiguration {
        checkArgument(!slotInterval.isNegative(), "Expected slotInterval >= 0: slotInterval=%s", slotInterval);
        checkArgument(
                maxInFlightSlotCount > 0
                        && maxRetainedSlotCount > 0
                        && maxRetainedBytes > 0
                        && maxRetainedAge.isPositive(),
                "Expected positive limits: maxInFlightSlotCount=%s, maxRetainedSlotCount=%s, maxRetainedBytes=%s,"
                        + " maxRetainedAge=%s",
                maxInFlightSlotCount,
                maxRetainedSlotCount,
                maxRetainedBytes,
                maxRetainedAge);
    }

    public LogConfiguration withSlotInterval(Duration newSlotInterval) {
        return new LogConfiguration(
                newSlotInterval, maxInFlightSlotCount, maxRetainedSlotCount, maxRetainedBytes, maxRetainedAge);
    }
}
