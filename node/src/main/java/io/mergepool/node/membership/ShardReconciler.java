package io.mergepool.node.membership;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ShardHost;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acquires, releases and drops shards until this node owns exactly those that the placement assigns to it. */
final class ShardReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReconciler.class);

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;

    private final Set<ShardId> busyShards = ConcurrentHashMap.newKeySet();
    /** Apart from busyShards, because a drop ends an acquisition that waits for an unreadable object. */
    private final Set<ShardId> droppingShards = ConcurrentHashMap.newKeySet();

    private final Set<ShardId> droppedShards = ConcurrentHashMap.newKeySet();
    private final Set<ShardId> failingShards = ConcurrentHashMap.newKeySet();
    private final Map<ShardId, CompletableFuture<?>> updatesByIncomingShard = new ConcurrentHashMap<>();
    private final Map<ShardId, CompletableFuture<Boolean>> dropChecksByShard = new HashMap<>();
    private final Set<ShardId> missingShards = new HashSet<>();

    ShardReconciler(Catalog catalog, Peers peers, ShardHost host) {
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
    }

    /**
     * Acquires {@code shards} during the {@code update} of the catalog that is expected to assign them to this node, which takes about as
     * long as their claims. Those that it does not assign are released afterwards. Thread-safe.
     */
    void acquireDuringUpdate(List<ShardId> shards, CompletableFuture<?> update) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        for (ShardId shard : shards) {
            snapshot.findPlacement(shard.getTableId())
                    .filter(table -> !table.getIsDropping())
                    .ifPresent(table -> {
                        updatesByIncomingShard.put(shard, update);
                        var _ = host.acquireShard(shard, snapshot.getHomeStream(table.getTenantName()));
                    });
        }
    }

    /** Starts the missing transitions, and returns whether none was missing. One thread calls it. */
    boolean reconcileShards() {
        // The snapshot then includes these updates.
        updatesByIncomingShard.values().removeIf(CompletableFuture::isDone);
        CatalogSnapshot snapshot = catalog.getSnapshot();
        Set<ShardId> ownedShards = Set.copyOf(host.getReadableShards());
        Set<ShardId> assignedShards = new HashSet<>();
        boolean isReconciled = updatesByIncomingShard.isEmpty();
        missingShards.clear();
        for (CatalogTable table : snapshot.getMessage().getTablesList()) {
            List<String> nodeNames = table.getNodeNamesList();
            for (int shardIndex = 0; shardIndex < nodeNames.size(); shardIndex++) {
                if (snapshot.findMember(nodeNames.get(shardIndex))
                        .filter(member -> member.getNodeId().equals(host.getNodeId()))
                        .isEmpty()) {
                    continue;
                }
                ShardId shard = CatalogSnapshot.createShardId(table.getTableId(), shardIndex);
                assignedShards.add(shard);
                if (table.getIsDropping()) {
                    isReconciled = false;
                    advanceDrop(table, shard);
                } else if (!ownedShards.contains(shard)) {
                    // A shard that cannot be opened must not keep the node from becoming ready.
                    if (!failingShards.contains(shard)) {
                        isReconciled = false;
                        missingShards.add(shard);
                    }
                    int homeStreamIndex = snapshot.getHomeStream(table.getTenantName());
                    startTransition(busyShards, shard, "acquire", _ -> host.acquireShard(shard, homeStreamIndex));
                }
            }
        }
        for (ShardId shard : ownedShards) {
            if (!assignedShards.contains(shard) && !updatesByIncomingShard.containsKey(shard)) {
                isReconciled = false;
                startTransition(busyShards, shard, "release", host::releaseShard);
            }
        }
        droppedShards.retainAll(assignedShards);
        dropChecksByShard.keySet().retainAll(assignedShards);
        failingShards.retainAll(assignedShards);
        return isReconciled && failingShards.containsAll(busyShards);
    }

    /** Returns the shards that the last {@link #reconcileShards} found assigned and not yet served. */
    Set<ShardId> getMissingShards() {
        return missingShards;
    }

    /** Each owner drops its shards. The owner of shard 0 then removes the table's placement. */
    private void advanceDrop(CatalogTable table, ShardId shard) {
        if (!droppedShards.contains(shard)) {
            startTransition(
                    droppingShards, shard, "drop", _ -> host.dropShard(shard).thenRun(() -> droppedShards.add(shard)));
        } else if (shard.getShardIndex() == 0 && isDropped(table, shard)) {
            peers.publishUpdate((current, builder) -> builder.clearTables()
                    .addAllTables(current.getMessage().getTablesList().stream()
                            .filter(entry -> entry.getTableId() != shard.getTableId())
                            .toList()));
        }
    }

    /** Returns the result of the reads that an earlier pass has started. A damaged manifest counts once its owner has replaced it. */
    private boolean isDropped(CatalogTable table, ShardId firstShard) {
        CompletableFuture<Boolean> check = dropChecksByShard.computeIfAbsent(
                firstShard,
                _ -> Futures.collectResults(
                                CatalogSnapshot.listShardIds(table.getTableId(), table.getNodeNamesCount()).stream()
                                        .map(host::readManifest)
                                        .toList())
                        .thenApply(manifests -> manifests.stream()
                                .allMatch(manifest ->
                                        manifest.map(Manifest::getIsDropped).orElse(true)))
                        .exceptionally(_ -> false));
        return check.isDone() && dropChecksByShard.remove(firstShard, check) && check.join();
    }

    private void startTransition(
            Set<ShardId> runningShards,
            ShardId shard,
            String action,
            Function<ShardId, CompletableFuture<Void>> transition) {
        if (!runningShards.add(shard)) {
            return;
        }
        var _ = transition.apply(shard).whenComplete((_, error) -> {
            if (error == null) {
                failingShards.remove(shard);
            } else if (!MergepoolException.hasCode(error, ErrorCode.NOT_OWNER) && failingShards.add(shard)) {
                LOGGER.warn(
                        "Cannot {} shard: table_id={} shard={}",
                        action,
                        shard.getTableId(),
                        shard.getShardIndex(),
                        error);
            }
            runningShards.remove(shard);
        });
    }
}
