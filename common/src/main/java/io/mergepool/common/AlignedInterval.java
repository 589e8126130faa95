package io.mergepool.common;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Allows one event per interval of wall-clock time. The intervals start at the same instants on all machines whose
 * clocks agree, so a write to several nodes waits for one WAL slot instead of the latest of several. A clock that is
 * wrong or steps delays an event by at most one interval. One thread at a time records events; any thread may read
 * the delay.
 */
public final class AlignedInterval {
    private final LongSupplier epochNanos;
    private final long intervalNanos;
    private volatile long lastEventIndex = Long.MIN_VALUE;

    public AlignedInterval(LongSupplier epochNanos, Duration interval) {
        this.epochNanos = epochNanos;
        this.intervalNanos = Math.max(1, interval.toNanos());
    }

    /** Returns zero if the current interval has had no event, and otherwise the time until the next one starts. */
    public Duration getDelay() {
        long nanos = epochNanos.getAsLong();
        return Math.floorDiv(nanos, intervalNanos) == lastEventIndex
                ? Duration.ofNanos(intervalNanos - Math.floorMod(nanos, intervalNanos))
                : Duration.ZERO;
    }

    public void recordEvent() {
        lastEventIndex = Math.floorDiv(epochNanos.getAsLong(), intervalNanos);
    }
}
