package io.mergepool.storage.cache;

import java.time.Duration;

/**
 * A count of a file's reads that decays exponentially. {@link #recordRead} takes no lock and may lose a concurrent
 * increment; the caller serializes the other methods.
 */
final class ReadFrequency {
    /** Long enough that a file which gets a thousandth of a node's lookups is distinguished from one that gets none. */
    static final Duration HALF_LIFE = Duration.ofMinutes(5);

    private long recentReadCount;
    private double readCount;
    private long updateNanos;

    ReadFrequency(long nowNanos) {
        this.updateNanos = nowNanos;
    }

    void recordRead() {
        recentReadCount++;
    }

    void addReads(double count, long nowNanos) {
        readCount = computeReadCount(nowNanos) + count;
    }

    /** Assumes that the reads since the previous call were spread evenly over that time. */
    double computeReadCount(long nowNanos) {
        double exponent = Math.log(2) * (double) (nowNanos - updateNanos) / (double) HALF_LIFE.toNanos();
        double recentWeight = exponent > 0 ? -Math.expm1(-exponent) / exponent : 1;
        readCount = readCount * Math.exp(-exponent) + (double) recentReadCount * recentWeight;
        recentReadCount = 0;
        updateNanos = nowNanos;
        return readCount;
    }
}
