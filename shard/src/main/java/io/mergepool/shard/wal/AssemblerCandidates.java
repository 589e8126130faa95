package io.mergepool.shard.wal;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.mergepool.protocol.LogPeer;
import io.mergepool.shard.ownership.NodeMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The members that this node's leaders may use as assemblers, and how promptly each runs its tasks. Slots commit in order, so an
 * assembler that is short of CPU time delays every write. It outlives the leaders' terms. Leader loop only.
 */
final class AssemblerCandidates {
    private static final Duration EXCLUSION_DURATION = Duration.ofMinutes(1);

    /** For so long after its exclusion, a member is used only if too few others are left. Each attempt can stall writes for seconds. */
    private static final Duration DEMOTION_DURATION = Duration.ofHours(1);

    /** Smaller differences between tick delays do not count. Also the delay of a member that has reported none. */
    private static final long DELAY_MARGIN_MICROS = 2000;

    private static final long REPLACEMENT_DELAY_FACTOR = 3;

    private final String ownNodeId;
    private final LongSupplier clock;
    private final Supplier<List<NodeMember>> members;
    private final Map<String, Long> exclusionNanosByNodeId = new HashMap<>();
    private final Map<String, Long> delayMicrosByNodeId = new HashMap<>();

    private Set<String> isolatedNodeIds = Set.of();

    AssemblerCandidates(String ownNodeId, LongSupplier clock, Supplier<List<NodeMember>> members) {
        this.ownNodeId = ownNodeId;
        this.clock = clock;
        this.members = members;
    }

    int getMemberCount() {
        return members.get().size();
    }

    /** These members renew their leases, but the senders cannot reach them. */
    void setIsolatedMembers(Set<String> nodeIds) {
        isolatedNodeIds = nodeIds;
    }

    void excludeNode(String nodeId) {
        exclusionNanosByNodeId.put(nodeId, clock.getAsLong());
    }

    void recordTickDelay(String nodeId, long delayMicros) {
        if (delayMicrosByNodeId.put(nodeId, delayMicros) == null) {
            delayMicrosByNodeId
                    .keySet()
                    .retainAll(members.get().stream().map(NodeMember::nodeId).collect(Collectors.toSet()));
        }
    }

    private boolean isDemoted(LogPeer peer) {
        return exclusionNanosByNodeId.containsKey(peer.getNodeId());
    }

    private boolean isExcluded(String nodeId) {
        Long startNanos = exclusionNanosByNodeId.get(nodeId);
        return startNanos != null && clock.getAsLong() - startNanos < EXCLUSION_DURATION.toNanos();
    }

    private long getDelayMicros(LogPeer peer) {
        return delayMicrosByNodeId.getOrDefault(peer.getNodeId(), DELAY_MARGIN_MICROS);
    }

    /** Returns up to {@code count} candidates. It keeps those of {@code current} unless one is much slower than another candidate. */
    List<LogPeer> selectAssemblers(int streamIndex, List<LogPeer> current, int count) {
        List<LogPeer> candidates = listCandidates(streamIndex);
        List<LogPeer> unusedCandidates =
                candidates.stream().filter(peer -> !current.contains(peer)).toList();
        List<LogPeer> selection = Stream.concat(
                        current.stream().filter(candidates::contains), unusedCandidates.stream())
                .collect(Collectors.toCollection(ArrayList::new));
        if (selection.size() > count) {
            List<LogPeer> used = selection.subList(0, count);
            LogPeer slowest = Collections.max(used, Comparator.comparingLong(this::getDelayMicros));
            LogPeer replacement = selection.get(count);
            if (!isDemoted(replacement)
                    && getDelayMicros(slowest)
                            > REPLACEMENT_DELAY_FACTOR * getDelayMicros(replacement) + DELAY_MARGIN_MICROS) {
                selection.remove(slowest);
            }
        }
        return List.copyOf(selection.subList(0, Math.min(count, selection.size())));
    }

    /** Returns the promptest first, and the latest excluded last. The order of equals differs between leaders and streams, so that these prefer different members. */
    private List<LogPeer> listCandidates(int streamIndex) {
        exclusionNanosByNodeId
                .values()
                .removeIf(startNanos -> clock.getAsLong() - startNanos >= DEMOTION_DURATION.toNanos());
        HashFunction order = Hashing.murmur3_32_fixed(ownNodeId.hashCode() + streamIndex);
        return members.get().stream()
                .filter(member -> !member.nodeId().equals(ownNodeId)
                        && !member.isDraining()
                        && !member.isOverdue()
                        && !isolatedNodeIds.contains(member.nodeId())
                        && !isExcluded(member.nodeId()))
                .map(member -> LogPeers.createPeer(member.nodeId(), member.address()))
                .sorted(Comparator.comparing(
                                (LogPeer peer) -> exclusionNanosByNodeId.get(peer.getNodeId()),
                                Comparator.nullsFirst(Comparator.<Long>naturalOrder()))
                        .thenComparingLong(peer -> 4 * getDelayMicros(peer) / DELAY_MARGIN_MICROS)
                        .thenComparingInt(peer ->
                                order.hashUnencodedChars(peer.getNodeId()).asInt()))
                .toList();
    }
}
