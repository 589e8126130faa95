package io.mergepool.node.membership;

import io.mergepool.protocol.GroupMember;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds the members that this node cannot reach. It counts rounds of probes, not time, so a pause of this node is one
 * round. For one thread at a time. See journal/catalog-and-placement.md.
 */
public final class LinkMonitor {
    static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** Several probes may be outstanding, so a member that answers slowly still answers in most rounds. */
    public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    /** Longer than a lease, so that a member that has crashed or paused is removed before it is reported. */
    static final int SILENT_ROUND_COUNT_TO_BREAK = 6;

    /** Keeps an intermittent link from moving the shards back and forth. */
    static final int ANSWERED_ROUND_COUNT_TO_RESTORE = 5;

    private static final class Link {
        final AtomicBoolean hasResponse = new AtomicBoolean(true);
        boolean isBroken;
        /** The consecutive rounds that contradict isBroken. */
        int contraryRoundCount;

        void finishRound() {
            contraryRoundCount = hasResponse.getAndSet(false) == isBroken ? contraryRoundCount + 1 : 0;
            if (contraryRoundCount == (isBroken ? ANSWERED_ROUND_COUNT_TO_RESTORE : SILENT_ROUND_COUNT_TO_BREAK)) {
                isBroken = !isBroken;
                contraryRoundCount = 0;
            }
        }
    }

    private final Function<GroupMember, CompletableFuture<?>> sendProbe;
    private final Map<String, Link> linksByNodeId = new HashMap<>();

    LinkMonitor(Function<GroupMember, CompletableFuture<?>> sendProbe) {
        this.sendProbe = sendProbe;
    }

    /** Returns whether the member has left the probes of the last round and of this one unanswered. */
    boolean isSilent(String nodeId) {
        Link link = linksByNodeId.get(nodeId);
        return link != null && !link.isBroken && link.contraryRoundCount > 0 && !link.hasResponse.get();
    }

    /** Ends a round, probes {@code otherMembers} again, and returns the ids of those that are unreachable. */
    Set<String> runRound(List<GroupMember> otherMembers) {
        linksByNodeId
                .keySet()
                .retainAll(otherMembers.stream().map(GroupMember::getNodeId).collect(Collectors.toSet()));
        for (GroupMember member : otherMembers) {
            Link link = linksByNodeId.computeIfAbsent(member.getNodeId(), _ -> new Link());
            link.finishRound();
            var _ = sendProbe.apply(member).thenRun(() -> link.hasResponse.set(true));
        }
        return linksByNodeId.entrySet().stream()
                .filter(entry -> entry.getValue().isBroken)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
