package io.mergepool.store;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Finds a server that answers conditional writes much more slowly than every other. WAL slots are acknowledged in order,
 * so such a server delays all writes although it receives only its share. Thread-safe. See journal/scale-out.md.
 */
final class SlowServerDetector {
    static final Duration MIN_AVOIDANCE = Duration.ofSeconds(10);

    private static final int MAX_DOUBLING_COUNT = 3;
    private static final int AVERAGE_WRITE_COUNT = 32;
    private static final double SLOW_FACTOR = 1.25;
    private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(5).toNanos();

    private final LongSupplier clock;
    private final double[] averageNanos;
    private int slowIndex = -1;
    private int doublingCount;
    private long avoidanceEndNanos;

    SlowServerDetector(int serverCount, LongSupplier clock) {
        this.clock = clock;
        this.averageNanos = new double[serverCount];
        this.avoidanceEndNanos = clock.getAsLong();
    }

    /** Returns the server to avoid, or -1. A single server is never avoided. */
    synchronized int getSlowIndex() {
        return clock.getAsLong() - avoidanceEndNanos < 0 ? slowIndex : -1;
    }

    synchronized void recordWrite(int serverIndex, long durationNanos) {
        if (serverIndex == getSlowIndex()) {
            return;
        }
        averageNanos[serverIndex] += (durationNanos - averageNanos[serverIndex]) / AVERAGE_WRITE_COUNT;
        double otherNanos = 0;
        for (int index = 0; index < averageNanos.length; index++) {
            otherNanos = index == serverIndex ? otherNanos : Math.max(otherNanos, averageNanos[index]);
        }
        long sinceAvoidanceNanos = clock.getAsLong() - avoidanceEndNanos;
        if (sinceAvoidanceNanos < 0) {
            // The avoided server has no samples, so it returns with the average of another.
            averageNanos[slowIndex] = averageNanos[serverIndex];
        } else if (otherNanos > 0 && averageNanos[serverIndex] > SLOW_FACTOR * otherNanos + SLOW_MARGIN_NANOS) {
            boolean isRepeated = serverIndex == slowIndex && sinceAvoidanceNanos < MIN_AVOIDANCE.toNanos();
            doublingCount = isRepeated ? Math.min(doublingCount + 1, MAX_DOUBLING_COUNT) : 0;
            slowIndex = serverIndex;
            avoidanceEndNanos = clock.getAsLong() + (MIN_AVOIDANCE.toNanos() << doublingCount);
        }
    }
}
