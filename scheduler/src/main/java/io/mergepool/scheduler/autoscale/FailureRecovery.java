package io.mergepool.scheduler.autoscale;

import io.mergepool.scheduler.session.ExecutorSession;
import java.time.Duration;
import java.util.Collection;

/**
 * Decides how many executors to add, and when to replace one, because executors fail their attempts. A failed attempt
 * occupies no slot, so the load does not show this need. A fault of the store or of a node is indistinguishable from
 * one of every executor, so the added executors are bounded and the replacements back off.
 */
final class FailureRecovery {
    private static final int MAX_SPARE_COUNT = 2;

    /** Lets a new executor start and run its first attempts, whatever the scale-down delay. */
    private static final Duration SPARE_RETENTION = Duration.ofSeconds(60);

    private static final long MIN_REPLACEMENT_DELAY_NANOS =
            Duration.ofSeconds(30).toNanos();
    private static final long MAX_REPLACEMENT_DELAY_NANOS =
            Duration.ofMinutes(16).toNanos();

    private final SlidingMaximum spareCounts;
    private long replacementDelayNanos = MIN_REPLACEMENT_DELAY_NANOS;
    private long delayStartNanos;

    FailureRecovery(long nowNanos) {
        this.spareCounts = new SlidingMaximum(SPARE_RETENTION, nowNanos, 0);
        this.delayStartNanos = nowNanos;
    }

    /** @param shouldCoverFailures whether a failed executor needs a spare even while another executor works */
    void updateFailures(Collection<ExecutorSession> executors, boolean shouldCoverFailures, long nowNanos) {
        int activeCount = 0;
        int failedCount = 0;
        boolean hasJobs = false;
        for (ExecutorSession executor : executors) {
            if (!executor.isDraining) {
                activeCount++;
                failedCount += executor.hasFailedRepeatedly() ? 1 : 0;
                hasJobs |= executor.isFailing(nowNanos) || !executor.assignments.isEmpty();
            }
        }
        boolean isPoolFailing = hasJobs && failedCount == activeCount;
        spareCounts.addValue(
                nowNanos, isPoolFailing || shouldCoverFailures ? Math.min(failedCount, MAX_SPARE_COUNT) : 0);
        if (!isPoolFailing) {
            delayStartNanos = nowNanos;
        }
        if (getSpareCount() == 0) {
            replacementDelayNanos = MIN_REPLACEMENT_DELAY_NANOS;
        }
    }

    int getSpareCount() {
        return (int) spareCounts.getMaximum();
    }

    /** Returns whether every executor has been failing for the replacement delay, and if so doubles that delay. */
    boolean tryStartReplacement(long nowNanos) {
        if (nowNanos - delayStartNanos < replacementDelayNanos) {
            return false;
        }
        delayStartNanos = nowNanos;
        replacementDelayNanos = Math.min(2 * replacementDelayNanos, MAX_REPLACEMENT_DELAY_NANOS);
        return true;
    }
}
