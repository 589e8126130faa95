package io.mergepool.node.membership;

import io.mergepool.protocol.NodeStatus;
import java.time.Duration;

/**
 * Decides when a node uses the short lease: while writes arrive so fast that the room of its shards would not last through a takeover
 * with the default one. For one thread at a time. See journal/short-lease.md.
 */
final class ShortLeasePolicy {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    /** A busy node has about half of its limit free, which then lasts for at most 5 s. */
    private static final double MIN_LIMIT_FRACTION_PER_SECOND = 0.1;
    /** Below this rate, the additional renewals would be a noticeable part of the node's store requests. */
    private static final long MIN_BYTES_PER_SECOND = 4L << 20;

    private static final Duration HOLD_DURATION = Duration.ofSeconds(10);
    /** A process that has stalled for this long, or has just started, may next stall for longer than the short lease. */
    private static final Duration MIN_STALL = Duration.ofMillis(600);

    private static final Duration STALL_BACKOFF = Duration.ofSeconds(20);

    private long lastCallNanos;
    private long sampleNanos;
    private long sampleRowCount;
    private long busyEndNanos;
    private long backoffEndNanos;

    ShortLeasePolicy(long nowNanos) {
        lastCallNanos = nowNanos;
        sampleNanos = nowNanos;
        busyEndNanos = nowNanos;
        backoffEndNanos = nowNanos + STALL_BACKOFF.toNanos();
    }

    /** Returns whether the lease is to be short. A gap of {@link #MIN_STALL} between two calls counts as a stall. */
    boolean updateDecision(NodeStatus status, long nowNanos) {
        if (nowNanos - lastCallNanos >= MIN_STALL.toNanos()) {
            backoffEndNanos = nowNanos + STALL_BACKOFF.toNanos();
        }
        lastCallNanos = nowNanos;
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL.toNanos()) {
            if (isBusy(status, (status.getAcknowledgedRowCount() - sampleRowCount) * 1e9 / (nowNanos - sampleNanos))) {
                busyEndNanos = nowNanos + HOLD_DURATION.toNanos();
            }
            sampleNanos = nowNanos;
            sampleRowCount = status.getAcknowledgedRowCount();
        }
        return nowNanos - busyEndNanos < 0 && nowNanos - backoffEndNanos >= 0;
    }

    private static boolean isBusy(NodeStatus status, double rowsPerSecond) {
        double bytesPerSecond = rowsPerSecond * status.getBacklogBytes() / Math.max(1, status.getBacklogRowCount());
        return bytesPerSecond >= MIN_BYTES_PER_SECOND
                && Math.max(
                                rowsPerSecond / status.getAdmissionLimitRowCount(),
                                bytesPerSecond / status.getAdmissionLimitBytes())
                        >= MIN_LIMIT_FRACTION_PER_SECOND;
    }
}
