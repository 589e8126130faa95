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

    /** @param deadlineNanos the time on this node's clock by which the receiver refuses the call */
    public SenderLease createStamp(String receiverId, OptionalLong deadlineNanos) {
        SenderLease.Builder stamp = SenderLease.newBuilder().setNodeId(context.nodeId);
        PeerClock clock = clocksByNodeId.get(receiverId);
        if (clock == null) {
            deadlineNanos.ifPresent(_ -> stamp.setDeadlineNanos(0));
        } else {
            stamp.setReceiverClock(clock.reading());
            lease.findExpiryNanos().ifPresent(nanos -> stamp.setLeaseNanos(convertTime(nanos, clock)));
            deadlineNanos.ifPresent(nanos -> stamp.setDeadlineNanos(convertTime(nanos, clock)));
        }
        return stamp.build();
    }

    private static long convertTime(long localNanos, PeerClock clock) {
        return (long) (CLOCK_RATE_FACTOR * (localNanos - clock.receiptNanos()));
    }
}
