package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.InvariantViolation.Invariant;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stands in for the node's placement. Each node acts on its own view of the group, so nodes may contend. */
final class Placement {
    private static final Duration INTERVAL = Duration.ofMillis(700);

    private final SimulatedCluster cluster;
    private final List<ReferenceShard> shards;
    private final Map<ShardId, String> preferredNames = new HashMap<>();

    Placement(SimulatedCluster cluster, List<ReferenceShard> shards) {
        this.cluster = cluster;
        this.shards = shards;
    }

    ShardId drawShard() {
        return cluster.simulator.drawElement(shards).id;
    }

    void assignShard(ShardId shard, String nodeName) {
        preferredNames.put(shard, nodeName);
        announceChange();
    }

    /** Acquires, releases and drops shards on {@code node} for as long as it lives. */
    void startReconciling(SimulatedNode node) {
        shards.forEach(shard -> reconcilePeriodically(node, shard));
        node.process.schedule(INTERVAL, this::announceChange);
    }

    /** A change of the catalog makes the nodes read each other's leases. */
    private void announceChange() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                var _ = node.host.refreshLiveNodes();
            }
        }
    }

    private void reconcilePeriodically(SimulatedNode node, ReferenceShard shard) {
        node.process.schedule(INTERVAL, () -> {
            CompletableFuture<Void> action =
                    node.isRunning() ? reconcileShard(node, shard) : CompletableFuture.completedFuture(null);
            var _ = action.whenComplete((_, error) -> {
                boolean isExpected = error == null
                        || MergepoolException.hasCode(error, ErrorCode.NOT_OWNER)
                        || MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE)
                        || cluster.logDamage.isReportOfDamage(error)
                        || (shard.isDropRequested() && MergepoolException.hasCode(error, ErrorCode.NOT_FOUND));
                cluster.simulator.checkInvariant(
                        isExpected || !node.isProtected(),
                        Invariant.NO_UNEXPECTED_ERROR,
                        () -> Throwables.getStackTraceAsString(error));
                if (!shard.isDropped()) {
                    reconcilePeriodically(node, shard);
                }
            });
        });
    }

    private CompletableFuture<Void> reconcileShard(SimulatedNode node, ReferenceShard shard) {
        if (shard.isDropRequested()) {
            return node.host.dropShard(shard.id).thenRun(shard::confirmDrop);
        }
        String preferredName = preferredNames.getOrDefault(shard.id, "");
        boolean isOwned = node.host.getOwnedShards().contains(shard.id);
        boolean isAssignedElsewhere = !preferredName.equals(node.process.getName())
                && node.host.getLiveNodes().stream()
                        .anyMatch(member -> member.nodeName().equals(preferredName) && !member.isDraining());
        if (isAssignedElsewhere) {
            if (!isOwned) {
                return CompletableFuture.completedFuture(null);
            }
            // A joining node requests a handover, and a leaving one releases its shards.
            return cluster.simulator.drawBoolean(0.5)
                    ? node.host.handOverShard(shard.id)
                    : node.host.releaseShard(shard.id);
        }
        if (!isOwned) {
            return node.acquireShard(shard.id);
        }
        // Only an upgrade changes a home stream, and after it every shard is claimed again.
        return cluster.bucketChecker.getManifest(shard.id).getLog().getStreamIndex()
                        == cluster.homeStreams.applyAsInt(shard.id)
                ? CompletableFuture.completedFuture(null)
                : node.host.releaseShard(shard.id);
    }
}
