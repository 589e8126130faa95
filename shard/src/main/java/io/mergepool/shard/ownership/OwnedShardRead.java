package io.mergepool.shard.ownership;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.StateHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A {@link ShardRead} of this node's shards. It holds their states before it waits for the log, so no wait makes it miss them. */
final class OwnedShardRead implements ShardRead {
    private final HostContext context;
    private final ShardSet shardSet;
    private final List<ShardId> shardIds;

    // Guarded by this.
    private final List<StateHistory.Hold> holds = new ArrayList<>();
    private final List<ShardSnapshot> snapshots = new ArrayList<>();
    private List<OwnedShard> snapshotShards = List.of();
    private long snapshotPosition;
    private boolean isSharing;
    private boolean isClosed;

    OwnedShardRead(HostContext context, ShardSet shardSet, List<ShardId> shardIds) {
        this.context = context;
        this.shardSet = shardSet;
        this.shardIds = shardIds;
    }

    @Override
    public CompletableFuture<Long> holdPosition() {
        return callOnLoop(this::holdAndFetchPosition);
    }

    @Override
    public CompletableFuture<List<ShardSnapshot>> acquireSnapshots(long position) {
        return callOnLoop(shards -> {
            holdStates(
                    shards.stream()
                            .filter(shard ->
                                    !shard.getTable().getSharedSnapshots().hasPosition(position))
                            .toList(),
                    shard -> shard.getRetention().holdState(position));
            return awaitSnapshots(shards, position);
        });
    }

    @Override
    public CompletableFuture<List<ShardSnapshot>> acquireLatestSnapshots() {
        return callOnLoop(
                shards -> holdAndFetchPosition(shards).thenCompose(position -> awaitSnapshots(shards, position)));
    }

    /** Runs {@code call} on the event loop, once none of the shards is being acquired or released. */
    private <T> CompletableFuture<T> callOnLoop(Function<List<OwnedShard>, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        context.loop.executeUnordered(() -> {
            try {
                context.checkActive();
                HostContext.forwardOutcome(
                        shardSet.awaitTransitions(shardIds)
                                .thenCompose(_ -> call.apply(shardIds.stream()
                                        .map(shardSet::getReadableShard)
                                        .toList())),
                        result);
            } catch (MergepoolException error) {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    private CompletableFuture<Long> holdAndFetchPosition(List<OwnedShard> shards) {
        long heldPosition =
                holdStates(shards, shard -> shard.getTable().getHistory().holdLatestState());
        // The leader's position is the lower one only if the log was rolled back.
        return ShardLog.fetchCommitPosition(Lists.transform(shards, OwnedShard::getLog))
                .thenApply(position -> Math.max(position, heldPosition));
    }

    /** Returns the lowest position that is held in all shards. */
    private synchronized long holdStates(List<OwnedShard> shards, Function<OwnedShard, StateHistory.Hold> holdState) {
        checkOpen();
        long heldPosition = 0;
        for (OwnedShard shard : shards) {
            holds.add(holdState.apply(shard));
            heldPosition = Math.max(heldPosition, holds.getLast().getPosition());
        }
        return heldPosition;
    }

    private CompletableFuture<List<ShardSnapshot>> awaitSnapshots(List<OwnedShard> shards, long position) {
        return ShardLog.awaitPosition(Lists.transform(shards, OwnedShard::getLog), position)
                .thenApply(_ -> takeSnapshots(shards, position));
    }

    private synchronized List<ShardSnapshot> takeSnapshots(List<OwnedShard> shards, long position) {
        checkOpen();
        shards.forEach(shard -> snapshots.add(shard.acquireSnapshot(position)));
        // The leader delivers no slot after a successor's OPEN, so the rows are right even if a short lease has been
        // revoked.
        shardSet.lease.checkRenewed();
        releaseHolds();
        snapshotShards = shards;
        snapshotPosition = position;
        return List.copyOf(snapshots);
    }

    @Override
    public synchronized void shareSnapshots() {
        checkOpen();
        isSharing = true;
        for (int index = 0; index < snapshots.size(); index++) {
            snapshotShards
                    .get(index)
                    .getTable()
                    .getSharedSnapshots()
                    .addSnapshot(snapshotPosition, snapshots.get(index));
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The read was closed before it took its snapshots");
        }
    }

    private void releaseHolds() {
        holds.forEach(StateHistory.Hold::close);
        holds.clear();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        releaseHolds();
        for (int index = 0; isSharing && index < snapshots.size(); index++) {
            snapshotShards
                    .get(index)
                    .getTable()
                    .getSharedSnapshots()
                    .removeSnapshot(snapshotPosition, snapshots.get(index));
        }
        snapshotShards = List.of();
        snapshots.forEach(ShardSnapshot::close);
        snapshots.clear();
    }
}
