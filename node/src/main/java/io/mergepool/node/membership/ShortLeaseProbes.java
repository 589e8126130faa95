package io.mergepool.node.membership;

import com.google.common.collect.Comparators;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ProbeResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Probes the members that have a short lease more often than {@link LinkMonitor}, so that their silence is known before that lease
 * expires. It counts probes, not time, so a pause of this node makes no member silent. For one thread at a time.
 */
final class ShortLeaseProbes {
    static final Duration MIN_INTERVAL = Duration.ofMillis(100);
    /** Limits a node to 100 of these probes a second. */
    private static final Duration INTERVAL_PER_MEMBER = Duration.ofMillis(10);

    private static final class Target {
        final AtomicInteger unansweredCount = new AtomicInteger();
        volatile boolean hasShortLease;
    }

    private final Function<GroupMember, CompletableFuture<ProbeResponse>> sender;
    private final Map<String, Target> targetsByNodeId = new HashMap<>();
    private long lastRoundNanos;

    ShortLeaseProbes(Function<GroupMember, CompletableFuture<ProbeResponse>> sender, long nowNanos) {
        this.sender = sender;
        this.lastRoundNanos = nowNanos;
    }

    /** The response tells whether {@code member} has a short lease. */
    CompletableFuture<?> sendProbe(GroupMember member) {
        Target target = getTarget(member);
        return sender.apply(member).thenAccept(response -> {
            target.hasShortLease = response.getHasShortLease();
            target.unansweredCount.set(0);
        });
    }

    private Target getTarget(GroupMember member) {
        return targetsByNodeId.computeIfAbsent(member.getNodeId(), _ -> new Target());
    }

    /** Returns whether any of {@code members} has a short lease. The next call is then due after {@link #MIN_INTERVAL}. */
    boolean sendDueProbes(List<GroupMember> members, long nowNanos) {
        targetsByNodeId
                .keySet()
                .retainAll(members.stream().map(GroupMember::getNodeId).collect(Collectors.toSet()));
        List<GroupMember> probedMembers = members.stream()
                .filter(member -> getTarget(member).hasShortLease)
                .toList();
        Duration interval = Comparators.max(MIN_INTERVAL, INTERVAL_PER_MEMBER.multipliedBy(probedMembers.size()));
        if (nowNanos - lastRoundNanos >= interval.toNanos()) {
            // A late round shortens the next interval by at most a half.
            lastRoundNanos =
                    nowNanos - Math.min(interval.toNanos() / 2, nowNanos - lastRoundNanos - interval.toNanos());
            for (GroupMember member : probedMembers) {
                getTarget(member).unansweredCount.incrementAndGet();
                var _ = sendProbe(member);
            }
        }
        return !probedMembers.isEmpty();
    }

    /** Returns how many probes {@link #sendDueProbes} has sent to the member since its last response. */
    int countUnansweredProbes(String nodeId) {
        Target target = targetsByNodeId.get(nodeId);
        return target == null ? 0 : target.unansweredCount.get();
    }
}
