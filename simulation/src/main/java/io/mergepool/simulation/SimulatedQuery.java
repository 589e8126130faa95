package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands in for the coordinator of one query: it reads all rows of some shards of a tenant at one commit position. */
final class SimulatedQuery {
    private record OwnerRead(SimulatedNode owner, List<ShardId> shards, ShardRead read) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedNode coordinator;
    private final List<OwnerRead> reads = new ArrayList<>();
    private final Map<ShardId, Map<Long, Row>> rowsByShard = new LinkedHashMap<>();
    private final Map<ShardId, Long> lastSequencesByShard = new LinkedHashMap<>();
    private final boolean hasDelays;
    private long position;
    private boolean isClosed;

    SimulatedQuery(SimulatedCluster cluster, SimulatedNode coordinator) {
        this(cluster, coordinator, true);
    }

    /** @param hasDelays whether some calls and scans are delayed by up to 1.5 s */
    SimulatedQuery(SimulatedCluster cluster, SimulatedNode coordinator, boolean hasDelays) {
        this.hasDelays = hasDelays;
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.coordinator = coordinator;
    }

    /** Call it once. Each shard is read on any node that considers itself the owner. */
    CompletableFuture<Map<ShardId, Map<Long, Row>>> readShards(List<ShardId> shards) {
        Map<SimulatedNode, List<ShardId>> shardsByOwner = new LinkedHashMap<>();
        for (ShardId shard : shards) {
            List<SimulatedNode> claimants = cluster.findReaders(shard);
            if (claimants.isEmpty()) {
                return CompletableFuture.failedFuture(
                        new MergepoolException(ErrorCode.NOT_OWNER, "A shard has no owner"));
            }
            shardsByOwner
                    .computeIfAbsent(simulator.drawElement(claimants), _ -> new ArrayList<>())
                    .add(shard);
        }
        shardsByOwner.forEach((owner, ownedShards) ->
                reads.add(new OwnerRead(owner, ownedShards, owner.host.beginRead(ownedShards))));
        var _ = coordinator.process.getExit().thenRun(this::closeReads);
        CompletableFuture<?> scan = reads.size() == 1 && simulator.drawBoolean(0.7)
                ? scanSnapshots(
                        read -> read.holdPosition().thenCompose(heldPosition -> acquireSnapshots(read, heldPosition)))
                : choosePosition(cluster.homeStreams.applyAsInt(shards.getFirst()))
                        .thenCompose(chosenPosition -> scanSnapshots(read -> acquireSnapshots(read, chosenPosition)));
        return scan.whenComplete((_, error) -> {
                    closeReads();
                    if (error != null && MergepoolException.hasCode(error, ErrorCode.RETRY_LATER)) {
                        simulator.recordEvent("read of unloaded shard", "");
                    }
                })
                .thenApply(_ -> {
                    simulator.recordEvent(reads.size() == 1 ? "query of one owner" : "query of several owners", "");
                    return rowsByShard;
                });
    }

    long getPosition() {
        return position;
    }

    long getLastSequence(ShardId shard) {
        return Objects.requireNonNull(lastSequencesByShard.get(shard));
    }

    private CompletableFuture<List<ShardSnapshot>> acquireSnapshots(ShardRead read, long snapshotPosition) {
        position = snapshotPosition;
        return read.acquireSnapshots(snapshotPosition);
    }

    /** A real coordinator asks the owners only after a failure with the leader's position. */
    private CompletableFuture<Long> choosePosition(int streamIndex) {
        return simulator.drawBoolean(0.7)
                ? coordinator.host.readCommitPosition(streamIndex)
                : callOwners(read -> read.read().holdPosition()).thenApply(Collections::max);
    }

    private CompletableFuture<List<Boolean>> scanSnapshots(
            Function<ShardRead, CompletableFuture<List<ShardSnapshot>>> acquirer) {
        return callOwners(read -> acquirer.apply(read.read())
                .thenApplyAsync(
                        snapshots -> tryScanSnapshots(read.shards(), snapshots),
                        task -> read.owner()
                                .process
                                .schedule(
                                        simulator.drawMillis(0, hasDelays && simulator.drawBoolean(0.2) ? 1500 : 0),
                                        task)));
    }

    private boolean tryScanSnapshots(List<ShardId> shards, List<ShardSnapshot> snapshots) {
        if (isClosed) {
            return false;
        }
        for (int index = 0; index < shards.size(); index++) {
            lastSequencesByShard.put(shards.get(index), snapshots.get(index).getLastSequence());
            rowsByShard.put(shards.get(index), TestTable.readRows(simulator, snapshots.get(index)));
        }
        return true;
    }

    /** Some calls are late, so that the owners have applied different slots. */
    private <T> CompletableFuture<List<T>> callOwners(Function<OwnerRead, CompletableFuture<T>> handler) {
        List<CompletableFuture<T>> calls = reads.stream()
                .map(read -> CompletableFuture.completedFuture(read)
                        .thenComposeAsync(
                                _ -> callOwner(read, handler),
                                task -> coordinator.process.schedule(
                                        simulator.drawMillis(
                                                0, hasDelays ? simulator.drawElement(List.of(0, 0, 0, 200, 1500)) : 0),
                                        task)))
                .toList();
        return HostContext.combineFutures(calls)
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }

    private <T> CompletableFuture<T> callOwner(OwnerRead read, Function<OwnerRead, CompletableFuture<T>> handler) {
        return cluster.network
                .callServerOnce(coordinator.process, read.owner().process, () -> handler.apply(read))
                .whenComplete((_, error) -> simulator.checkInvariant(
                        error == null
                                || SimulatedClient.isExpectedError(
                                        cluster, read.shards().getFirst(), error)
                                || !read.owner().isProtected(),
                        Invariant.NO_UNEXPECTED_ERROR,
                        () -> Throwables.getStackTraceAsString(error)));
    }

    private void closeReads() {
        isClosed = true;
        reads.forEach(read -> read.owner().process.execute(read.read()::close));
    }
}
