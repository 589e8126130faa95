package io.mergepool.shard.wal;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.mergepool.protocol.LogPeer;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The members that this node's leaders may use as assemblers. It outlives their terms. Leader loop only. */
final class AssemblerCandidates {
    private static final Duration EXCLUSION_DURATION = Duration.ofMinutes(1);

    private final HostContext host;
    private final Supplier<List<NodeMember>> members;
    private final Map<String, Long> exclusionNanosByNodeId = new HashMap<>();

    AssemblerCandidates(HostContext host, Supplier<List<NodeMember>> members) {
        this.host = host;
        this.members = members;
    }

    void excludeNode(String nodeId) {
        exclusionNanosByNodeId.put(nodeId, host.loop.getNanoTime());
    }

    /** Returns them in an order that differs between leaders and streams, so that these prefer different members. */
    List<LogPeer> listCandidates(int streamIndex) {
        exclusionNanosByNodeId.values().removeIf(startNanos -> host.hasElapsed(startNanos, EXCLUSION_DURATION));
        HashFunction order = Hashing.murmur3_32_fixed(host.nodeId.hashCode() + streamIndex);
        return members.get().stream()
                .filter(member -> !member.nodeId().equals(host.nodeId)
                        && !member.isDraining()
                        && !member.isOverdue()
                        && !exclusionNanosByNodeId.containsKey(member.nodeId()))
                .sorted(Comparator.comparingInt(
                        member -> order.hashUnencodedChars(member.nodeId()).asInt()))
                .map(member -> LogPeers.createPeer(member.nodeId(), member.address()))
                .toList();
    }
}
