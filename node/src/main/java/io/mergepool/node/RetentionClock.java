package io.mergepool.node;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall clock without its recent forward steps. A step shows against the monotonic clock, also where every wall clock of
 * the cluster is the same one. It is accepted only after a day, so that an operator can correct it. For one thread at a time.
 */
final class RetentionClock {
    static final Duration STEP_DELAY = Duration.ofHours(24);

    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionClock.class);

    /** Larger than the ordinary corrections of a clock. */
    private static final Duration MAX_IMMEDIATE_STEP = Duration.ofMinutes(1);

    /** The last accepted pair of readings. */
    private long acceptedEpochMillis;

    private long acceptedNanos;
    private boolean isStepPending;

    RetentionClock(long epochMillis, long nowNanos) {
        acceptedEpochMillis = epochMillis;
        acceptedNanos = nowNanos;
    }

    /** Returns the thread-safe retention clock of a process. It must outlive a rejoin, which would otherwise accept a step. */
    static LongSupplier startClock(LongSupplier wallClockMillis) {
        RetentionClock clock = new RetentionClock(wallClockMillis.getAsLong(), System.nanoTime());
        return () -> {
            synchronized (clock) {
                return clock.advanceClock(wallClockMillis.getAsLong(), System.nanoTime());
            }
        };
    }

    /** Returns the time for retention, given the wall clock and the monotonic clock. Must be called every few seconds. */
    long advanceClock(long epochMillis, long nowNanos) {
        Duration elapsed = Duration.ofNanos(nowNanos - acceptedNanos);
        long expectedMillis = acceptedEpochMillis + elapsed.toMillis();
        boolean wasStepPending = isStepPending;
        isStepPending =
                epochMillis - expectedMillis > MAX_IMMEDIATE_STEP.toMillis() && elapsed.compareTo(STEP_DELAY) < 0;
        if (!isStepPending) {
            acceptedEpochMillis = epochMillis;
            acceptedNanos = nowNanos;
            return epochMillis;
        }
        if (!wasStepPending) {
            LOGGER.warn(
                    "The clock has stepped forward by {} s. Retention ignores the step for {} hours, or until the node restarts",
                    (epochMillis - expectedMillis) / 1000,
                    STEP_DELAY.toHours());
        }
        return expectedMillis;
    }
}
