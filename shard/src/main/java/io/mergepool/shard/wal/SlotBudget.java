package io.mergepool.shard.wal;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a log may start its next slot. PUTs draw on a token bucket that fills with time or, if that gives more,
 * with the bytes written, so slots are long at normal load and short in a sale. See journal/group-log.md.
 *
 */
final class SlotBudget {
    /** A slot of this size pays for its own PUT. */
    private static final double BYTES_PER_TOKEN = 96 << 10;
    /** An idle log saves up this many seconds of its rate, which serves short bursts without any wait. */
    private static final int BURST_SECONDS = 20;
    /** A write waits for all earlier slots, so more slots per PUT latency than this add more than they save. */
    private static final int MAX_SLOTS_PER_PUT_LATENCY = 6;

    private static final long MIN_THROTTLED_INTERVAL_NANOS = 8_000_000;
    private static final long MAX_THROTTLED_INTERVAL_NANOS = 100_000_000;
    /** The throttled interval shrinks by this fraction of the time that passes. */
    private static final double THROTTLE_RECOVERY_RATE = 0.05;

    private final LongSupplier clock;
    private final long minIntervalNanos;
    private final double tokensPerNano;
    private final double maxTokenCount;
    private double tokenCount;
    private long throttledIntervalNanos;
    private long lastSlotNanos;
    private long nextSlotNanos;

    SlotBudget(LongSupplier clock, Duration minInterval, double putsPerSecond) {
        this.clock = clock;
        this.minIntervalNanos = minInterval.toNanos();
        this.tokensPerNano = putsPerSecond / 1e9;
        this.maxTokenCount = Math.max(1, BURST_SECONDS * putsPerSecond);
        this.tokenCount = maxTokenCount;
        this.lastSlotNanos = clock.getAsLong();
        this.nextSlotNanos = lastSlotNanos;
    }

    /** Returns zero if a slot may start now. */
    Duration getDelay() {
        return Duration.ofNanos(Math.max(0, nextSlotNanos - clock.getAsLong()));
    }

    void recordSlot(long sizeBytes, Duration medianPutLatency) {
        long elapsedNanos = clock.getAsLong() - lastSlotNanos;
        lastSlotNanos += elapsedNanos;
        tokenCount = Math.min(
                        maxTokenCount, tokenCount + Math.max(elapsedNanos * tokensPerNano, sizeBytes / BYTES_PER_TOKEN))
                - 1;
        throttledIntervalNanos = Math.max(0, throttledIntervalNanos - (long) (THROTTLE_RECOVERY_RATE * elapsedNanos));
        nextSlotNanos = lastSlotNanos
                + Longs.max(
                        minIntervalNanos,
                        medianPutLatency.toNanos() / MAX_SLOTS_PER_PUT_LATENCY,
                        throttledIntervalNanos,
                        (long) ((1 - tokenCount) / tokensPerNano));
    }

    /** The debt is limited to one token, so that a burst of hedges does not hold up the next slot. */
    void recordHedge() {
        tokenCount = Math.max(-1, tokenCount - 1);
    }

    /** Call it for each slot that starts while the store is throttling. */
    void recordThrottling() {
        throttledIntervalNanos =
                Math.clamp(2 * throttledIntervalNanos, MIN_THROTTLED_INTERVAL_NANOS, MAX_THROTTLED_INTERVAL_NANOS);
    }
}
