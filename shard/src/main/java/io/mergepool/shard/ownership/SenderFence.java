package io.mergepool.shard.ownership;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ClockReading;
import io.mergepool.protocol.SenderLease;
import io.mergepool.shard.HostContext;
import io.mergepool.store.SendTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses every call that arrives after its sender's lease was revoked, whether or not this node has seen the revocation.
 * {@link LeaseStamper} is the sender's side. See journal/node-fencing.md. Thread-safe.
 */
public final class SenderFence {
    /** Shorter than the senders' call timeout, so that repeated calls do not accumulate during a store outage. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private final HostContext context;
    private final GroupLeases leases;

    /** For each sender whose lease is being read, the calls that arrived after that read was sent. Event loop only. */
    private final Map<String, List<CompletableFuture<Void>>> laterCallsByNodeId = new HashMap<>();

    SenderFence(HostContext context, GroupLeases leases) {
        this.context = context;
        this.leases = leases;
    }

    /** Returns the reading that this node adds to a response. */
    public ClockReading readClocks() {
        return ClockReading.newBuilder()
                .setNanos(context.loop.getNanoTime())
                .setEpochMillis(context.loop.getEpochMillis())
                .build();
    }

    /** Returns whether this node has seen the revocation of {@code sender}. */
    public boolean isRevoked(SenderLease sender) {
        return leases.isRevoked(sender.getNodeId());
    }

    /**
     * Completes if the lease of {@code sender} was unrevoked at some time during this call, and
     * otherwise fails with UNAVAILABLE. It takes a store request only once {@code lease_nanos} have passed.
     */
    public CompletableFuture<Void> admitSender(SenderLease sender) {
        if (admitsAtOnce(sender)) {
            return CompletableFuture.completedFuture(null);
        }
        return isRevoked(sender)
                ? CompletableFuture.failedFuture(createRevokedError(sender.getNodeId()))
                : confirmStoredLease(sender.getNodeId());
    }

    /** Returns whether {@link #admitSender} would complete without a store request. */
    public boolean admitsAtOnce(SenderLease sender) {
        return SafetyRule.RECEIVER_REFUSES_REVOKED_SENDER.isRemoved()
                || (!isRevoked(sender)
                        && (isWithin(sender, sender.getLeaseNanos())
                                || SafetyRule.EXPIRED_STAMP_REQUIRES_LEASE_READ.isRemoved()));
    }

    public boolean isPastDeadline(SenderLease sender) {
        return sender.hasDeadlineNanos() && !isWithin(sender, sender.getDeadlineNanos());
    }

    private boolean isWithin(SenderLease sender, long durationNanos) {
        ClockReading start = sender.getReceiverClock();
        return sender.hasReceiverClock()
                && new SendTime(start.getNanos(), start.getEpochMillis())
                        .isWithin(context.loop, Duration.ofNanos(durationNanos));
    }

    /** Completes if a read that starts after this call finds the lease unrevoked, and otherwise fails with UNAVAILABLE. */
    public CompletableFuture<Void> confirmStoredLease(String nodeId) {
        CompletableFuture<Void> call = new CompletableFuture<>();
        context.loop.execute(() -> {
            List<CompletableFuture<Void>> laterCalls = laterCallsByNodeId.get(nodeId);
            if (laterCalls == null) {
                readLease(nodeId, List.of(call));
            } else {
                laterCalls.add(call);
            }
        });
        return call;
    }

    private void readLease(String nodeId, List<CompletableFuture<Void>> calls) {
        List<CompletableFuture<Void>> laterCalls = new ArrayList<>();
        laterCallsByNodeId.put(nodeId, laterCalls);
        CompletableFuture<?> read = leases.findRevokedLease(nodeId);
        EventLoop.Timer timeout = context.loop.schedule(READ_TIMEOUT, () -> read.cancel(false));
        var _ = read.whenCompleteAsync(
                (_, error) -> {
                    timeout.cancel();
                    for (CompletableFuture<Void> call : calls) {
                        if (error != null) {
                            call.completeExceptionally(new MergepoolException(
                                    ErrorCode.UNAVAILABLE, "Cannot read the lease of node " + nodeId, error));
                        } else if (leases.isRevoked(nodeId)) {
                            call.completeExceptionally(createRevokedError(nodeId));
                        } else {
                            call.complete(null);
                        }
                    }
                    laterCallsByNodeId.remove(nodeId);
                    if (!laterCalls.isEmpty()) {
                        readLease(nodeId, laterCalls);
                    }
                },
                context.loop);
    }

    private static MergepoolException createRevokedError(String nodeId) {
        return new MergepoolException(ErrorCode.UNAVAILABLE, "The lease of node " + nodeId + " is revoked");
    }
}
