package io.mergepool.query.execution;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.storage.ShardSnapshot;
import java.util.Comparator;
import java.util.List;

/** The snapshots of one node's shards for one attempt of a query. Used only from inside its task group. */
final class FragmentSnapshots {
    /** Bounds the delay of a statement whose target table is written all the time. */
    private static final int MAX_ROUND_COUNT = 16;

    private final PlanFragment message;
    private final TaskGroup tasks;
    private final Exchanges exchanges;
    private final ListMultimap<Long, ShardSnapshot> snapshotsByTableId = ArrayListMultimap.create(1, 1);
    private List<ShardSnapshot> targetSnapshots = List.of();

    FragmentSnapshots(PlanFragment message, TaskGroup tasks, Exchanges exchanges) {
        this.message = message;
        this.tasks = tasks;
        this.exchanges = exchanges;
    }

    List<ShardSnapshot> getSnapshots(PlanNode.Scan scan) {
        return List.copyOf(snapshotsByTableId.get(scan.table().tableId()));
    }

    /** Call once, after the read barrier of the shards. With a target table, it blocks until every node has its snapshots. */
    void acquireSnapshots(QueryCluster cluster) {
        if (message.hasTargetTableId()) {
            acquireTargetBeforeSources(cluster, message.getTargetTableId());
        } else {
            addSnapshots(cluster, message.getShardsList());
        }
    }

    /**
     * Starts the read barrier of the sources after all nodes have their target snapshots. The sources thus include every write
     * that was acknowledged before a visible target row was written.
     *
     * <p>Every round gives that order for other tables. The target table is a source with that order, and has each row that a source
     * selects, only if it is not written during the round. Otherwise the round is repeated, with its snapshots of the table as the
     * target snapshots.
     */
    private void acquireTargetBeforeSources(QueryCluster cluster, long targetTableId) {
        // The target table is last, so that its sequences cover the acquisition of the other snapshots.
        List<ShardId> shards = message.getShardsList().stream()
                .sorted(Comparator.comparing(shard -> shard.getTableId() == targetTableId))
                .toList();
        addSnapshots(
                cluster,
                shards.stream()
                        .filter(shard -> shard.getTableId() == targetTableId)
                        .toList());
        boolean needsRound = combineFlagOfAllNodes(true);
        for (int roundIndex = 0; needsRound && roundIndex < MAX_ROUND_COUNT; roundIndex++) {
            List<ShardSnapshot> latestTargetSnapshots = snapshotsByTableId.removeAll(targetTableId);
            closeSnapshots();
            targetSnapshots = latestTargetSnapshots;
            if (!shards.isEmpty()) {
                tasks.awaitFuture(cluster.awaitAcknowledgedWrites(shards));
            }
            addSnapshots(cluster, shards);
            needsRound = combineFlagOfAllNodes(
                    !listSequences(targetSnapshots).equals(listSequences(snapshotsByTableId.get(targetTableId))));
        }
        // With two snapshots of one shard, a self-join would match a row with another version of itself.
        snapshotsByTableId.replaceValues(targetTableId, targetSnapshots).forEach(ShardSnapshot::close);
        targetSnapshots = List.of();
    }

    /** Blocks until every node has called it, and returns whether {@code flag} is true on any. */
    private boolean combineFlagOfAllNodes(boolean flag) {
        return exchanges.combineValues(new long[] {flag ? 1 : 0}, List.of(Math::max))[0] != 0;
    }

    private static List<Long> listSequences(List<ShardSnapshot> snapshots) {
        return Lists.transform(snapshots, ShardSnapshot::getLastSequence);
    }

    private void addSnapshots(QueryCluster cluster, List<ShardId> shards) {
        List<ShardSnapshot> snapshots = shards.isEmpty() ? List.of() : cluster.acquireSnapshots(shards);
        for (int index = 0; index < snapshots.size(); index++) {
            snapshotsByTableId.put(shards.get(index).getTableId(), snapshots.get(index));
            snapshots.get(index).setRevocationHandler(tasks::failGroup);
        }
        if (message.hasCatalogVersion()) {
            cluster.checkNamesUnchanged(shards, message.getCatalogVersion());
        }
    }

    void closeSnapshots() {
        targetSnapshots.forEach(ShardSnapshot::close);
        targetSnapshots = List.of();
        snapshotsByTableId.values().forEach(ShardSnapshot::close);
        snapshotsByTableId.clear();
    }
}
