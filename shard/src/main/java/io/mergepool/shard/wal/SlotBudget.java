package io.mergepool.shard.wal;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a log may start its next slot. PUTs draw on a token bucket that fills at a base rate or, if that is more,
 * in proportion to the recent load, so slots are long at normal load and short in a sale. See journal/group-log.md.
 */
final class SlotBudget {
    // Any of these amounts pays for one PUT.
    private static final double BYTES_PER_TOKEN = 96 << 10;
    private static final double ROWS_PER_TOKEN = 600;
    private static final double REQUESTS_PER_TOKEN = 7;

    /** The time constant of the load's moving average. */
    private static final double LOAD_WINDOW_NANOS = 1e9;
    /** An idle log saves up this many seconds of its rate, which serves short bursts without any wait. */
    private static final int BURST_SECONDS = 20;

    private static final long MIN_THROTTLED_INTERVAL_NANOS = 8_000_000;
    private static final long MAX_THROTTLED_INTERVAL_NANOS = 100_000_000;
    /** The throttled interval shrinks by this fraction of the time that passes. */
    private static final double THROTTLE_RECOVERY_RATE = 0.05;

    private final LongSupplier clock;
    private final long minIntervalNanos;
    private final double baseTokensPerNano;
    private final double maxTokenCount;
    private double tokenCount;
    private double loadTokensPerNano;
    private long throttledIntervalNanos;
    private long lastSlotNanos;
    private long nextSlotNanos;

    SlotBudget(LongSupplier clock, Duration minInterval, double putsPerSecond) {
        this.clock = clock;
        this.minIntervalNanos = minInterval.toNanos();
        this.baseTokensPerNano = putsPerSecond / 1e9;
        this.maxTokenCount = Math.max(1, BURST_SECONDS * putsPerSecond);
        this.tokenCount = maxTokenCount;
        this.lastSlotNanos = clock.getAsLong();
        this.nextSlotNanos = lastSlotNanos;
    }

    /** Returns zero if a slot may start now. */
    Duration getDelay() {
        return Duration.ofNanos(Math.max(0, nextSlotNanos - clock.getAsLong()));
    }

    /** Returns the sustained number of PUTs a second at the recent load. */
    double getPutsPerSecond() {
        return 1e9 * getTokensPerNano();
    }

    private double getTokensPerNano() {
        return Math.max(baseTokensPerNano, loadTokensPerNano);
    }

    /** Returns the number of PUTs that a slot's content pays for. */
    static double computeLoad(long sizeBytes, long rowCount, int requestCount) {
        return Doubles.max(sizeBytes / BYTES_PER_TOKEN, rowCount / ROWS_PER_TOKEN, requestCount / REQUESTS_PER_TOKEN);
    }

    /**
     * @param load the result of {@link #computeLoad}
     * @param storeInterval the shortest interval that the store's latency makes worthwhile
     */
    void recordSlot(double load, int putCount, Duration storeInterval) {
        long elapsedNanos = clock.getAsLong() - lastSlotNanos;
        lastSlotNanos += elapsedNanos;
        // An idle period fills the bucket at the base rate, whatever the load was before it.
        double earnedCount = Math.max(
                elapsedNanos * baseTokensPerNano, Math.min(elapsedNanos, LOAD_WINDOW_NANOS) * loadTokensPerNano);
        tokenCount = Math.min(maxTokenCount, tokenCount + earnedCount) - putCount;
        loadTokensPerNano = loadTokensPerNano * Math.exp(-elapsedNanos / LOAD_WINDOW_NANOS) + load / LOAD_WINDOW_NANOS;
        // Slots that are sealed for their size do not wait for tokens, and must not delay later ones.
        tokenCount = Math.max(-putCount, tokenCount);
        throttledIntervalNanos = Math.max(0, throttledIntervalNanos - (long) (THROTTLE_RECOVERY_RATE * elapsedNanos));
        nextSlotNanos = lastSlotNanos
                + Longs.max(minIntervalNanos, storeInterval.toNanos(), throttledIntervalNanos, (long)
                        ((putCount - tokenCount) / getTokensPerNano()));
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
