package io.mergepool.shard.ownership;

import io.mergepool.protocol.ClockReading;
import io.mergepool.protocol.SenderLease;
import io.mergepool.shard.HostContext;
import io.mergepool.store.Lease;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Expresses the expiry of this node's lease on the clock of a call's receiver, for that node's {@link SenderFence}. A delay or
 * pause at any point can only make the result earlier. Thread-safe.
 */
public final class LeaseStamper {
    /** @param receiptNanos a time on this node's clock that is not earlier than {@code reading} */
    private record PeerClock(ClockReading reading, long receiptNanos) {}

    /** Covers the difference between two clocks' rates. */
    private static final double CLOCK_RATE_FACTOR = 0.9;

    private final HostContext context;
    private final Lease lease;
    private final Map<String, PeerClock> clocksByNodeId = new ConcurrentHashMap<>();

    /** The calls whose stamp spares the receiver a read of the lease, and that have not ended. */
    private int openCallCount;

    private long lastExpiryNanos;
    /** A failed call may arrive late, and is then admitted until this time. */
    private OptionalLong failedCallExpiryNanos = OptionalLong.empty();

    private boolean isStopped;

    LeaseStamper(HostContext context, Lease lease) {
        this.context = context;
        this.lease = lease;
    }

    /** @param reading from a response of {@code nodeId} */
    public void recordClock(String nodeId, ClockReading reading) {
        clocksByNodeId.put(nodeId, new PeerClock(reading, context.loop.getNanoTime()));
    }

    public boolean hasRecentClock(String nodeId, Duration maxAge) {
        PeerClock clock = clocksByNodeId.get(nodeId);
        return clock != null && !context.hasElapsed(clock.receiptNanos(), maxAge);
    }

    /**
     * Pass the result to {@link #recordCallEnd} afterwards.
     *
     * @param deadlineNanos the time on this node's clock by which the receiver refuses the call
     */
    public synchronized SenderLease createStamp(String receiverId, OptionalLong deadlineNanos) {
        SenderLease.Builder stamp = SenderLease.newBuilder().setNodeId(context.nodeId);
        PeerClock clock = clocksByNodeId.get(receiverId);
        if (clock == null) {
            deadlineNanos.ifPresent(_ -> stamp.setDeadlineNanos(0));
        } else {
            stamp.setReceiverClock(clock.reading());
            OptionalLong expiryNanos = isStopped ? OptionalLong.empty() : lease.promiseExpiryNanos();
            expiryNanos.ifPresent(nanos -> stamp.setLeaseNanos(convertTime(nanos, clock)));
            if (stamp.getLeaseNanos() > 0) {
                openCallCount++;
                lastExpiryNanos = expiryNanos.orElseThrow();
            }
            deadlineNanos.ifPresent(nanos -> stamp.setDeadlineNanos(convertTime(nanos, clock)));
        }
        return stamp.build();
    }

    public synchronized void recordCallEnd(SenderLease stamp, boolean hasResponse) {
        if (stamp.getLeaseNanos() > 0) {
            openCallCount--;
            if (!hasResponse) {
                failedCallExpiryNanos = OptionalLong.of(lastExpiryNanos);
            }
        }
    }

    /** Makes the receivers of later calls read the lease, so that it can be released before its expiry. */
    public synchronized void stopStamping() {
        isStopped = true;
    }

    /** Returns whether a receiver may still admit a call without reading the lease. */
    public synchronized boolean hasAdmissibleCalls() {
        OptionalLong expiryNanos = openCallCount > 0 ? OptionalLong.of(lastExpiryNanos) : failedCallExpiryNanos;
        return expiryNanos.isPresent() && context.loop.getNanoTime() - expiryNanos.getAsLong() < 0;
    }

    private static long convertTime(long localNanos, PeerClock clock) {
        return (long) (CLOCK_RATE_FACTOR * (localNanos - clock.receiptNanos()));
    }
}
