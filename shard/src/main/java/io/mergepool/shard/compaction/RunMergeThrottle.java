package io.mergepool.shard.compaction;

import java.time.Duration;

/**
 * Limits a busy node's merges of runs while its delta merges take longer than usual. Both kinds share the store, the pool and the
 * node's CPUs, but only delta merges keep writes from being refused. See journal/run-merge-throttle.md.
 */
final class RunMergeThrottle {
    /** Below this fraction of the admission limit, the backlog has room for any slowdown that a delay of merges could end. */
    private static final double MIN_BACKLOG_FRACTION = 0.25;

    private static final int RECENT_SAMPLE_COUNT = 8;
    private static final int BASELINE_SAMPLE_COUNT = 32;

    /** The time constant with which the baseline rises, so that a lasting slowdown ends the throttling. */
    private static final Duration BASELINE_GROWTH_DURATION = Duration.ofMinutes(5);

    /** Indexed by the number of unfinished merges of runs: the multiple of the baseline from which no further one starts. */
    private static final double[] MAX_SLOWDOWNS = {1.45, 1.3, 1.15};

    /** Limits the weight of one job, such as one whose executor was lost. */
    private static final double MAX_SAMPLE_SLOWDOWN = 3;

    private int sampleCount;
    private double recentMeanNanos;
    private double longMeanNanos;
    /** The lowest recent value of longMeanNanos. */
    private double baselineNanos = Double.POSITIVE_INFINITY;

    private long lastSampleNanos;

    /** @param latencyNanos the time from the job's creation to its install */
    void recordDeltaMerge(long latencyNanos, long nowNanos) {
        double sampleNanos = Math.min((double) latencyNanos, MAX_SAMPLE_SLOWDOWN * baselineNanos);
        sampleCount = Math.min(sampleCount + 1, BASELINE_SAMPLE_COUNT);
        recentMeanNanos += (sampleNanos - recentMeanNanos) / Math.min(sampleCount, RECENT_SAMPLE_COUNT);
        longMeanNanos += (sampleNanos - longMeanNanos) / sampleCount;
        if (sampleCount == BASELINE_SAMPLE_COUNT) {
            double growthFactor = 1 + Math.max(0.0, nowNanos - lastSampleNanos) / BASELINE_GROWTH_DURATION.toNanos();
            baselineNanos = Math.min(longMeanNanos, baselineNanos * growthFactor);
        }
        lastSampleNanos = nowNanos;
    }

    /** Returns how many unfinished merges of runs the node may have, or Integer.MAX_VALUE. */
    int computeJobLimit(double backlogFraction) {
        int jobLimit = 0;
        while (jobLimit < MAX_SLOWDOWNS.length && recentMeanNanos < MAX_SLOWDOWNS[jobLimit] * baselineNanos) {
            jobLimit++;
        }
        return jobLimit == MAX_SLOWDOWNS.length || backlogFraction < MIN_BACKLOG_FRACTION
                ? Integer.MAX_VALUE
                : jobLimit;
    }
}
