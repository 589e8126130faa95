package io.mergepool.common;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Raises a returning server's share of requests gradually, because its code is not compiled yet and a full share would
 * overload it. Thread-safe. See journal/blob-failover.md.
 */
public final class SlowStart {
    private static final Duration RAMP_DURATION = Duration.ofSeconds(60);
    /** A server that returns sooner has not restarted. */
    private static final Duration MIN_OUTAGE = Duration.ofSeconds(1);

    private final LongSupplier nanoClock;
    private volatile @Nullable Long failureNanos;
    private volatile long returnNanos;

    public SlowStart(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.returnNanos = nanoClock.getAsLong() - RAMP_DURATION.toNanos();
    }

    public synchronized void recordFailure() {
        if (failureNanos == null) {
            failureNanos = nanoClock.getAsLong();
        }
    }

    public void recordSuccess() {
        Long outageStartNanos = failureNanos;
        if (outageStartNanos != null) {
            failureNanos = null;
            if (nanoClock.getAsLong() - outageStartNanos > MIN_OUTAGE.toNanos()) {
                returnNanos = nanoClock.getAsLong();
            }
        }
    }

    /** Returns true for a share of all values of {@code hash} that grows with the square of the time since the return. */
    public boolean acceptsRequest(int hash) {
        double progress = (double) (nanoClock.getAsLong() - returnNanos) / RAMP_DURATION.toNanos();
        return Integer.toUnsignedLong(hash) * 0x1p-32 < progress * progress;
    }
}
