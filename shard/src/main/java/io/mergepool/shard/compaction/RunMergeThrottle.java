package io.mergepool.shard.compaction;

import java.time.Duration;

/**
 * Limits a busy node's merges of runs while the store's writes take longer than usual. Those merges write about as many bytes as the
 * log, the flushes and the delta merges, and only they can wait. See journal/run-merge-throttle.md.
 */
final class RunMergeThrottle {
    /** A node whose backlog is below this fraction of the admission limit writes too little to slow the store. */
    private static final double MIN_BACKLOG_FRACTION = 0.25;

    private static final int RECENT_SAMPLE_COUNT = 8;
    private static final int BASELINE_SAMPLE_COUNT = 32;

    /** The time constant with which the baseline rises, so that a lasting slowdown ends the throttling. */
    private static final Duration BASELINE_GROWTH_DURATION = Duration.ofMinutes(5);

    /** Indexed by the number of unfinished merges of runs: the multiple of the baseline from which no further one starts. */
    private static final double[] MAX_SLOWDOWNS = {1.3, 1.2, 1.1};

    /** Limits the weight of one job, such as one with a large output. */
    private static final double MAX_SAMPLE_SLOWDOWN = 3;

    private int sampleCount;
    private double recentMeanNanos;
    private double longMeanNanos;
    /** The lowest recent value of longMeanNanos. */
    private double baselineNanos = Double.POSITIVE_INFINITY;

    private long lastSampleNanos;

    /** @param latencyNanos the time for which the job has waited for its uploads and its manifest swap */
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
