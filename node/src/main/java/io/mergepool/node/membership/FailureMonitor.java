package io.mergepool.node.membership;

import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ownership.NodeMember;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shortens the takeover from a node that appears to have failed: it reads that node's lease more often, and prefetches
 * the shards that this node would gain. For one thread at a time. See journal/node-failover.md.
 */
final class FailureMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureMonitor.class);

    // Unanswered probes of a member with a short lease. The time to its expiry counts from the first read of its last
    // renewal.
    private static final int SUSPECTED_PROBE_COUNT = 2;
    private static final int PREFETCH_PROBE_COUNT = 4;
    /** A node that stalls for less than about 0.9 s keeps its shards. */
    private static final int STOPPED_PROBE_COUNT = 9;

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final LinkMonitor links;
    private final ShortLeaseProbes probes;
    private final Runnable revocationListener;
    private final PrefetchPolicy prefetchPolicy = new PrefetchPolicy();
    private CompletableFuture<?> leaseChecks = CompletableFuture.completedFuture(null);

    /** @param revocationListener runs on any thread when a suspect's lease is found revoked */
    FailureMonitor(
            Catalog catalog,
            Peers peers,
            ShardHost host,
            LinkMonitor links,
            ShortLeaseProbes probes,
            Runnable revocationListener) {
        this.probes = probes;
        this.revocationListener = revocationListener;
        this.links = links;
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
    }

    /** Returns whether any node is suspected. Does not block. */
    boolean checkNodes() {
        List<NodeMember> suspects = host.getLiveNodes().stream()
                .filter(node -> !node.nodeId().equals(host.getNodeId()) && isSuspected(node))
                .toList();
        if (leaseChecks.isDone()) {
            leaseChecks = Futures.collectResults(
                    suspects.stream().map(this::checkLease).toList());
        }
        Map<String, Boolean> isStoppedByNodeId = suspects.stream()
                .filter(this::appearsFailed)
                .collect(Collectors.toMap(NodeMember::nodeId, this::isStopped));
        prefetchPolicy.selectNode(isStoppedByNodeId, System.nanoTime()).ifPresent(this::prefetchShards);
        return !suspects.isEmpty();
    }

    private CompletableFuture<Void> checkLease(NodeMember node) {
        return host.checkLease(node.nodeId(), isStopped(node)).thenAccept(isRevoked -> {
            if (isRevoked) {
                revocationListener.run();
            }
        });
    }

    private boolean isSuspected(NodeMember node) {
        return probes.countUnansweredProbes(node.nodeId()) >= SUSPECTED_PROBE_COUNT || appearsFailed(node);
    }

    private boolean appearsFailed(NodeMember node) {
        return node.isOverdue()
                || probes.countUnansweredProbes(node.nodeId()) >= PREFETCH_PROBE_COUNT
                || isStopped(node);
    }

    private boolean isStopped(NodeMember node) {
        boolean isReplaced = catalog.getSnapshot()
                .findMember(node.nodeName())
                .filter(member -> !member.getNodeId().equals(node.nodeId()))
                .isPresent();
        return isReplaced
                || links.isSilent(node.nodeId())
                || probes.countUnansweredProbes(node.nodeId()) >= STOPPED_PROBE_COUNT
                || peers.getConnection(node.nodeId(), node.address()).isRefusing();
    }

    private void prefetchShards(String failedNodeId) {
        LOGGER.info("Prefetching the shards of node {}, which appears to have failed", failedNodeId);
        for (ShardId shard : listGainedShards(member -> member.getNodeId().equals(failedNodeId))) {
            var _ = host.prefetchShard(shard, /* resolvesVisibility= */ true);
        }
    }

    /** Returns the shards that this node gets when the catalog removes the members that match {@code isLost}. */
    List<ShardId> listGainedShards(Predicate<GroupMember> isLost) {
        GroupCatalog.Builder next = catalog.getSnapshot().getMessage().toBuilder();
        Membership.removeMembers(next, isLost);
        return Placement.assignOwnerlessShards(next).get(host.getStatus().getNodeName());
    }
}
