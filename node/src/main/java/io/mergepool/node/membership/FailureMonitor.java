package io.mergepool.node.membership;

import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ownership.NodeMember;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Shortens the takeover from a node that appears to have failed: it reads that node's lease more often, and prefetches
 * the shards that this node would gain. For one thread at a time. See journal/node-failover.md.
 */
final class FailureMonitor {
    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final LinkMonitor links;
    private CompletableFuture<?> leaseChecks = CompletableFuture.completedFuture(null);
    private String prefetchedNodeId = "";

    FailureMonitor(Catalog catalog, Peers peers, ShardHost host, LinkMonitor links) {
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
            leaseChecks = Futures.collectResults(suspects.stream()
                    .map(node -> host.checkLease(node.nodeId(), isStopped(node)))
                    .toList());
        }
        // Several suspects more likely mean a slow store, which prefetching would load further.
        if (suspects.size() == 1 && !suspects.getFirst().nodeId().equals(prefetchedNodeId)) {
            prefetchedNodeId = suspects.getFirst().nodeId();
            prefetchShards(prefetchedNodeId);
        } else if (suspects.isEmpty()) {
            prefetchedNodeId = "";
        }
        return !suspects.isEmpty();
    }

    private boolean isSuspected(NodeMember node) {
        return node.isOverdue() || isStopped(node);
    }

    private boolean isStopped(NodeMember node) {
        boolean isReplaced = catalog.getSnapshot()
                .findMember(node.nodeName())
                .filter(member -> !member.getNodeId().equals(node.nodeId()))
                .isPresent();
        return isReplaced
                || links.isSilent(node.nodeId())
                || peers.getConnection(node.nodeId(), node.address()).isRefusing();
    }

    private void prefetchShards(String failedNodeId) {
        GroupCatalog.Builder next = catalog.getSnapshot().getMessage().toBuilder();
        Membership.removeMembers(next, member -> member.getNodeId().equals(failedNodeId));
        for (ShardId shard :
                Placement.assignOwnerlessShards(next).get(host.getStatus().getNodeName())) {
            var _ = host.prefetchShard(shard);
        }
    }
}
