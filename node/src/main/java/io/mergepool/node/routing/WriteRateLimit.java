package io.mergepool.node.routing;

import java.time.Duration;

/**
 * The feedback controller of a {@link WriteThrottle}: finds the write rate at which the threads that serve queries have the target
 * delay. Rates are in the throttle's cost units per second. Not thread-safe.
 */
final class WriteRateLimit {
    static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);

    /** A lookup passes through several times as many threads as a probe, and its p99 is about 30 times the probes' mean. */
    private static final Duration TARGET_DELAY = Duration.ofNanos(1_200_000);

    /** The limit starts after this many intervals in a row above START_DELAY_FACTOR, so that a short burst is not delayed. */
    private static final int START_INTERVAL_COUNT = 15;

    private static final double START_DELAY_FACTOR = 2;

    /** The first limit, as a fraction of the mean rate in those intervals. */
    private static final double START_RATE_FRACTION = 0.85;

    private static final int END_INTERVAL_COUNT = 5;

    /** The relative change of the limit in one interval, for each factor of e between the delay and the target. */
    private static final double GAIN = 0.06;

    private static final double MAX_CHANGE = 0.1;

    private final double minRate;
    private double rate = Double.POSITIVE_INFINITY;
    private int transitionIntervalCount;
    private double transitionRateSum;

    WriteRateLimit(double minRate) {
        this.minRate = minRate;
    }

    /** Returns infinity while there is no limit. */
    double getRate() {
        return rate;
    }

    boolean isLimiting() {
        return Double.isFinite(rate);
    }

    /**
     * Call it once in each interval.
     *
     * @param delayNanos the mean delay of the probes, or 0 if no query would gain from a limit
     * @param hasWaited whether the limit has delayed a write
     */
    void updateRate(double delayNanos, double admittedRate, boolean hasWaited) {
        double delayFactor = delayNanos / TARGET_DELAY.toNanos();
        boolean isTransitionDue = isLimiting()
                ? delayNanos == 0 || (!hasWaited && delayFactor < 1)
                : delayFactor > START_DELAY_FACTOR && admittedRate > minRate;
        transitionIntervalCount = isTransitionDue ? transitionIntervalCount + 1 : 0;
        transitionRateSum = isTransitionDue ? transitionRateSum + admittedRate : 0;
        if (transitionIntervalCount == (isLimiting() ? END_INTERVAL_COUNT : START_INTERVAL_COUNT)) {
            rate = isLimiting()
                    ? Double.POSITIVE_INFINITY
                    : Math.max(minRate, START_RATE_FRACTION * transitionRateSum / START_INTERVAL_COUNT);
            transitionIntervalCount = 0;
            transitionRateSum = 0;
        }
        if (hasWaited || delayFactor > 1) {
            rate = Math.max(minRate, rate * (1 - Math.clamp(GAIN * Math.log(delayFactor), -MAX_CHANGE, MAX_CHANGE)));
        }
    }
}
