package io.mergepool.node.routing;

import java.time.Duration;

/**
 * The feedback controller of a {@link WriteThrottle}: finds the write rate at which the threads that serve queries have the target
 * delay. Rates are in the throttle's cost units per second. Not thread-safe.
 */
final class WriteRateLimit {
    static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);

    /** A lookup passes through several times as many threads as a probe, and its p99 is 20 to 30 times the probes' mean. */
    private static final Duration TARGET_DELAY = Duration.ofNanos(1_200_000);

    /**
     * The limit starts once the delay's excess over START_DELAY_FACTOR times the target adds up to START_EXCESS_SUM times the
     * target, in consecutive intervals. A short or mild burst is thus not delayed.
     */
    private static final double START_DELAY_FACTOR = 2;

    private static final double START_EXCESS_SUM = 8;

    /** The first limit, as a fraction of the mean rate in those intervals. */
    private static final double START_RATE_FRACTION = 0.75;

    /** The limit neither starts nor ends before its condition has held for this many intervals in a row. */
    private static final int MIN_TRANSITION_INTERVAL_COUNT = 5;

    /** The relative change of the limit in one interval, for each factor of e between the delay and the target. */
    private static final double GAIN = 0.06;

    private static final double MAX_CHANGE = 0.1;

    private final double minRate;
    private double rate = Double.POSITIVE_INFINITY;
    private int transitionIntervalCount;
    private double transitionRateSum;
    private double transitionExcessSum;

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
        if (isTransitionDue) {
            transitionIntervalCount++;
            transitionRateSum += admittedRate;
            transitionExcessSum += delayFactor - START_DELAY_FACTOR;
        } else {
            resetTransition();
        }
        if (transitionIntervalCount >= MIN_TRANSITION_INTERVAL_COUNT
                && (isLimiting() || transitionExcessSum >= START_EXCESS_SUM)) {
            rate = isLimiting()
                    ? Double.POSITIVE_INFINITY
                    : Math.max(minRate, START_RATE_FRACTION * transitionRateSum / transitionIntervalCount);
            resetTransition();
        }
        if (hasWaited || delayFactor > 1) {
            rate = Math.max(minRate, rate * (1 - Math.clamp(GAIN * Math.log(delayFactor), -MAX_CHANGE, MAX_CHANGE)));
        }
    }

    private void resetTransition() {
        transitionIntervalCount = 0;
        transitionRateSum = 0;
        transitionExcessSum = 0;
    }
}
