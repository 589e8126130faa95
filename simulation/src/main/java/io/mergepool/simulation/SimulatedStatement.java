package io.mergepool.simulation;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.ConflictPolicy;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.simulation.TestTable.Row;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands in for the coordinator of one statement: a query and a commit record, repeated as its {@link ConflictPolicy} says. */
final class SimulatedStatement {
    interface Evaluator {
        /** Returns the rows to write, for at least one shard. Each such shard must be among those that were read. */
        Map<ShardId, RowBatch> computeChanges(Map<ShardId, Map<Long, Row>> snapshot);
    }

    interface Planner {
        /** @param tables gives each shard's table in the coordinator's catalog, which may be outdated */
        Evaluation evaluatePlan(
                Function<ShardId, TestTable> tables, long position, Map<ShardId, Map<Long, Row>> snapshot);
    }

    /** @param changes only for shards that were read, and empty if the statement changes no row */
    record Evaluation(Map<ShardId, RowBatch> changes, CommitOutcome outcome, List<TableRead> reads) {}

    private static final int MAX_QUERY_COUNT = 10;
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(5);

    private final SimulatedCluster cluster;
    private final SimulatedNode coordinator;
    private final List<ShardId> shards;
    private final int streamIndex;
    private final Planner planner;
    private final RequestId requestId;
    private ConflictPolicy policy;
    private long deadlineNanos;
    private Runnable cancellationCheck = () -> {};
    private boolean usesCatalog = true;
    private boolean usesBulkCommit;

    /** @param shards those that the statement reads. Their tables must be in the tenant's catalog */
    SimulatedStatement(
            SimulatedCluster cluster,
            SimulatedNode coordinator,
            List<ShardId> shards,
            boolean mayInsertKeys,
            RequestId requestId,
            Planner planner) {
        this.cluster = cluster;
        this.coordinator = coordinator;
        this.shards = shards;
        this.streamIndex = cluster.homeStreams.applyAsInt(shards.getFirst());
        this.planner = planner;
        this.requestId = requestId;
        this.policy = new ConflictPolicy(ConflictPolicy.computeStatementId(requestId), mayInsertKeys);
        this.deadlineNanos = cluster.simulator.loop.getNanoTime() + QUERY_TIMEOUT.toNanos();
    }

    /** Creates a statement whose tables need not be in a catalog. */
    SimulatedStatement(
            SimulatedCluster cluster,
            SimulatedNode coordinator,
            List<ShardId> shards,
            boolean mayInsertKeys,
            Evaluator evaluator) {
        this(
                cluster,
                coordinator,
                shards,
                mayInsertKeys,
                coordinator.writer.createRequestId(),
                (_, _, snapshot) -> createEvaluation(shards, evaluator.computeChanges(snapshot)));
        usesCatalog = false;
        // The request id is not a client's.
        policy = new ConflictPolicy(cluster.simulator.random.nextLong(), mayInsertKeys);
    }

    /** Returns an evaluation that has read all keys of {@code shards}, and whose outcome is its row count. */
    static Evaluation createEvaluation(List<ShardId> shards, Map<ShardId, RowBatch> changes) {
        return new Evaluation(
                Maps.filterValues(changes, rows -> rows.rowCount() > 0),
                CommitOutcome.newBuilder()
                        .setRowCount(changes.values().stream()
                                .mapToLong(RowBatch::rowCount)
                                .sum())
                        .build(),
                shards.stream().map(SimulatedStatement::createRead).toList());
    }

    static TableRead createRead(ShardId shard) {
        return TableRead.newBuilder()
                .setTableId(shard.getTableId())
                .addShardIndexes(shard.getShardIndex())
                .build();
    }

    /** @param usesBulkCommit whether the rows are staged and sorted by the pool, as if they exceeded one record */
    SimulatedStatement setUsesBulkCommit(boolean usesBulkCommit) {
        this.usesBulkCommit = usesBulkCommit;
        return this;
    }

    /** Makes it the COMMIT of a transaction, whose further evaluations all confirm its rows. */
    SimulatedStatement useTransactionPolicy() {
        policy = ConflictPolicy.createForTransaction(cluster.simulator.random.nextLong());
        return this;
    }

    SimulatedStatement setTimeout(Duration timeout) {
        deadlineNanos = cluster.simulator.loop.getNanoTime() + timeout.toNanos();
        return this;
    }

    /** @param cancellationCheck throws a MergepoolException once the client has gone */
    SimulatedStatement setCancellationCheck(Runnable cancellationCheck) {
        this.cancellationCheck = cancellationCheck;
        return this;
    }

    private void checkNotCancelled() {
        cancellationCheck.run();
    }

    /** Evaluates the statement until it has no conflict. Each evaluation takes {@code evaluationTime} after its query. */
    CompletableFuture<CommitOutcome> executeStatement(Duration evaluationTime) {
        return CompletableFuture.runAsync(cancellationCheck, Runnable::run)
                .thenCompose(_ -> evaluateStatement(evaluationTime))
                .thenCompose(request -> {
                    cancellationCheck.run();
                    return commitRequest(request);
                })
                .exceptionallyCompose(error -> (isConflict(error) || isPlanOutdated(error))
                                && cluster.simulator.loop.getNanoTime() < deadlineNanos
                        ? executeStatement(evaluationTime)
                        : failStatement(error));
    }

    /** Ends the statement's priority without waiting for that, as DmlExecution does. */
    private CompletableFuture<CommitOutcome> failStatement(Throwable error) {
        policy.createRelease().ifPresent(release -> {
            var _ = commitRecord(
                    CommitRequest.newBuilder()
                            .setRecord(CommitRecord.newBuilder()
                                    .setTenantName(cluster.bucketChecker.getTenantName(shards.getFirst())))
                            .setReadSet(release)
                            .build(),
                    () -> {});
        });
        return CompletableFuture.failedFuture(error);
    }

    CompletableFuture<CommitRequest> evaluateStatement(Duration evaluationTime) {
        TenantCatalogs catalogs = coordinator.host.getCatalogs();
        StreamCatalog replica = catalogs.getCatalog(streamIndex);
        return (usesCatalog
                                && shards.stream()
                                        .anyMatch(shard ->
                                                findTable(replica, shard).isEmpty())
                        ? catalogs.readCatalog(streamIndex)
                        : CompletableFuture.completedFuture(replica))
                .thenCompose(catalog -> runQuery(catalog, evaluationTime, cluster.simulator.loop.getNanoTime(), 1));
    }

    private static Optional<TestTable> findTable(StreamCatalog catalog, ShardId shard) {
        return catalog.listTenants().stream()
                .flatMap(tenant -> tenant.findTable(shard.getTableId()).stream())
                .findFirst()
                .map(table -> new TestTable(TableSchema.fromMessage(table.getSchema())));
    }

    private CompletableFuture<CommitRequest> runQuery(
            StreamCatalog catalog, Duration evaluationTime, long startNanos, int queryCount) {
        SimulatedQuery query = new SimulatedQuery(cluster, coordinator, /* hasDelays= */ false);
        return query.readShards(shards)
                .thenApplyAsync(
                        snapshot -> createRequest(
                                catalog,
                                query,
                                planner.evaluatePlan(
                                        shard -> findTable(catalog, shard).orElseThrow(),
                                        query.getPosition(),
                                        snapshot),
                                startNanos),
                        task -> coordinator.process.schedule(evaluationTime, task))
                .exceptionallyComposeAsync(
                        error -> queryCount < MAX_QUERY_COUNT
                                        && SimulatedClient.isRetriable(GrpcErrors.toMergepoolException(error))
                                ? runQuery(catalog, evaluationTime, startNanos, queryCount + 1)
                                : CompletableFuture.failedFuture(error),
                        task -> coordinator.process.schedule(Duration.ofMillis(10L * queryCount), task));
    }

    private CommitRequest createRequest(
            StreamCatalog catalog, SimulatedQuery query, Evaluation evaluation, long startNanos) {
        CommitRequest.Builder request = CommitRequest.newBuilder()
                .setRecord(coordinator.writer.createRecord(shards.getFirst(), requestId, 0).toBuilder()
                        .setOutcome(evaluation.outcome()))
                .addAllWrites(coordinator.writer.createWrites(
                        Maps.transformValues(evaluation.changes(), BatchCodec::encode)));
        if (usesCatalog) {
            request.getCatalogPreconditionBuilder()
                    .setCatalogVersion(catalog.getVersion())
                    .addAllReadTableIds(Lists.transform(shards, ShardId::getTableId));
        }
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

        ReadSet reads = ReadSet.newBuilder()
                .setPosition(query.getPosition())
                .addAllTables(evaluation.reads())
                .build();
        Duration elapsedTime = Duration.ofNanos(cluster.simulator.loop.getNanoTime() - startNanos);
        Duration remainingTime = Duration.ofNanos(deadlineNanos - cluster.simulator.loop.getNanoTime());
        return request.setReadSet(policy.completeReadSet(reads, elapsedTime, remainingTime))
                .build();
    }

    CompletableFuture<CommitOutcome> commitRequest(CommitRequest request) {
        return (usesBulkCommit && request.getWritesCount() > 0
                        ? coordinator.writer.commitBulkRows(streamIndex, request, this::checkNotCancelled)
                        : commitRecord(request, this::checkNotCancelled))
                .whenComplete((_, error) -> {
                    if (error != null && isConflict(error)) {
                        cluster.simulator.recordEvent("statement conflict", "");
                        policy.recordConflict();
                    } else if (error != null && isPlanOutdated(error)) {
                        policy.recordOutdatedPlan();
                    }
                });
    }

    private CompletableFuture<CommitOutcome> commitRecord(CommitRequest request, Runnable retryCheck) {
        return coordinator.host.commitRecord(streamIndex, request, _ -> retryCheck.run());
    }

    private static boolean isPlanOutdated(Throwable error) {
        return GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.STALE_CATALOG;
    }

    static boolean isConflict(Throwable error) {
        return GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.CONFLICT;
    }
}
