package io.mergepool.simulation;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.ConflictPolicy;
import io.mergepool.simulation.TestTable.Row;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stands in for the coordinator of one statement: a query and a commit record, repeated as its {@link ConflictPolicy} says. */
final class SimulatedStatement {
    interface Evaluator {
        /** Returns the rows to write, for at least one shard. Each such shard must be among those that were read. */
        Map<ShardId, RowBatch> computeChanges(Map<ShardId, Map<Long, Row>> snapshot);
    }

    private static final int MAX_QUERY_COUNT = 10;

    private final SimulatedCluster cluster;
    private final SimulatedNode coordinator;
    private final List<ShardId> shards;
    private final Evaluator evaluator;
    private final RequestId requestId;
    private final ConflictPolicy policy;

    /** @param shards those that the statement reads */
    SimulatedStatement(
            SimulatedCluster cluster,
            SimulatedNode coordinator,
            List<ShardId> shards,
            boolean mayInsertKeys,
            Evaluator evaluator) {
        this.cluster = cluster;
        this.coordinator = coordinator;
        this.shards = shards;
        this.evaluator = evaluator;
        this.requestId = coordinator.writer.createRequestId();
        this.policy = new ConflictPolicy(cluster.simulator.random.nextLong(), mayInsertKeys);
    }

    /** Evaluates the statement until it has no conflict. Each evaluation takes {@code evaluationTime} after its query. */
    CompletableFuture<CommitOutcome> executeStatement(Duration evaluationTime) {
        return evaluateStatement(evaluationTime)
                .thenCompose(this::commitRequest)
                .exceptionallyCompose(error ->
                        isConflict(error) ? executeStatement(evaluationTime) : CompletableFuture.failedFuture(error));
    }

    CompletableFuture<CommitRequest> evaluateStatement(Duration evaluationTime) {
        long startNanos = cluster.simulator.loop.getNanoTime();
        return runQuery(evaluationTime, startNanos, 1);
    }

    private CompletableFuture<CommitRequest> runQuery(Duration evaluationTime, long startNanos, int queryCount) {
        SimulatedQuery query = new SimulatedQuery(cluster, coordinator, /* hasDelays= */ false);
        return query.readShards(shards)
                .thenApplyAsync(
                        snapshot -> createRequest(query, evaluator.computeChanges(snapshot), startNanos),
                        task -> coordinator.process.schedule(evaluationTime, task))
                .exceptionallyComposeAsync(
                        error -> queryCount < MAX_QUERY_COUNT
                                        && SimulatedClient.isRetriable(GrpcErrors.toMergepoolException(error))
                                ? runQuery(evaluationTime, startNanos, queryCount + 1)
                                : CompletableFuture.failedFuture(error),
                        task -> coordinator.process.schedule(Duration.ofMillis(10L * queryCount), task));
    }

    private CommitRequest createRequest(SimulatedQuery query, Map<ShardId, RowBatch> changes, long startNanos) {
        Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
        changes.forEach((shard, rows) -> rowsByShard.put(shard, BatchCodec.encode(rows)));
        CommitRequest.Builder request = coordinator.writer.createRequest(rowsByShard, requestId).toBuilder();
        if (policy.isAsOfSnapshot()) {
            cluster.simulator.recordEvent("statement as of snapshot", "");
            for (TableWrite.Builder write : request.getWritesBuilderList()) {
                ShardId.Builder shard = ShardId.newBuilder().setTableId(write.getTableId());
                for (ShardBatch.Builder batch : write.getBatchesBuilderList()) {
                    batch.setSnapshotSequence(query.getLastSequence(
                            shard.setShardIndex(batch.getShardIndex()).build()));
                }
            }
        }

        ReadSet.Builder reads = ReadSet.newBuilder().setPosition(query.getPosition());
        shards.forEach(shard ->
                reads.addTablesBuilder().setTableId(shard.getTableId()).addShardIndexes(shard.getShardIndex()));
        Duration elapsedTime = Duration.ofNanos(cluster.simulator.loop.getNanoTime() - startNanos);
        return request.setReadSet(policy.completeReadSet(reads.build(), elapsedTime))
                .build();
    }

    CompletableFuture<CommitOutcome> commitRequest(CommitRequest request) {
        return coordinator
                .host
                .commitRecord(cluster.homeStreams.applyAsInt(shards.getFirst()), request, _ -> {})
                .whenComplete((_, error) -> {
                    if (error != null && isConflict(error)) {
                        cluster.simulator.recordEvent("statement conflict", "");
                        policy.recordConflict();
                    }
                });
    }

    static boolean isConflict(Throwable error) {
        return GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.CONFLICT;
    }
}
