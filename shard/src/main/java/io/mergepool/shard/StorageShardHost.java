package io.mergepool.shard;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SyntheticJobs;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.bulk.BulkCommits;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.compaction.ShardCompaction;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.shard.ownership.LeaseStamper;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.SenderFence;
import io.mergepool.shard.ownership.ShardSet;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.CommitSender;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The production {@link ShardHost}. It moves each call to the event loop, where all state lives. */
public final class StorageShardHost implements ShardHost {
    /** How long a stopping node keeps its lease for queries that still read its released shards. */
    private static final Duration QUERY_DRAIN_TIMEOUT = Duration.ofSeconds(10);
    /** A status is reported even while a log stream has no leader. */
    private static final Duration STATUS_FETCH_TIMEOUT = Duration.ofSeconds(1);

    private final HostContext context;
    private final ShardSet shards;

    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    /** Calls other than writes, which fail if the host ends first. */
    private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();

    private final BulkCommits bulkCommits;
    private volatile NodeStatus status;
    private long lastCallNumber;
    private boolean isStopping;

    public StorageShardHost(ShardHostConfiguration configuration, ShardHostEnvironment environment) {
        context = new HostContext(configuration, environment);
        shards = new ShardSet(context);
        this.bulkCommits = new BulkCommits(context, this::callAsync, shards.log);

        status = createStatus(shards.log.hasSilentLeader(STATUS_FETCH_TIMEOUT));
        context.metrics.registerGauges(this::getStatus, this::isLeaseRenewed);
        var _ = context.termination.thenAccept(isFenced -> {
            shards.lease.getLease().abandon();
            context.loop.execute(() -> finishTermination(isFenced));
        });
    }

    private void finishTermination(boolean isFenced) {
        context.store.close();
        context.metrics.removeGauges();
        MergepoolException error = context.createEndedError();
        shards.abandonShards(error);
        List.copyOf(pendingCalls.values()).forEach(call -> call.completeExceptionally(error));
        termination.complete(isFenced);
    }

    /** Runs {@code task} on the event loop. Only a MergepoolException is the caller's error. */
    private <T> CompletableFuture<T> submitTask(Consumer<CompletableFuture<T>> task) {
        return submitTask(context.loop, task);
    }

    private <T> CompletableFuture<T> submitTask(Executor executor, Consumer<CompletableFuture<T>> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                context.checkActive();
                task.accept(result);
            } catch (MergepoolException error) {
                result.completeExceptionally(error);
            }
        });
        // A copy, so that a caller who cancels its future cannot complete one that other writes wait for.
        return result.copy();
    }

    private <T> CompletableFuture<T> callAsync(Supplier<CompletableFuture<T>> call) {
        return submitTask(result -> {
            CompletableFuture<T> outcome = call.get();
            long callNumber = ++lastCallNumber;
            pendingCalls.put(callNumber, result);
            context.handleResult(
                    outcome, _ -> pendingCalls.remove(callNumber), error -> pendingCalls.remove(callNumber));
            HostContext.forwardOutcome(outcome, result);
        });
    }

    private <T> CompletableFuture<T> callOnLoop(Supplier<T> call) {
        return submitTask(result -> result.complete(call.get()));
    }

    private CompletableFuture<Void> runOnLoop(Runnable call) {
        return submitTask(result -> {
            call.run();
            result.complete(null);
        });
    }

    @Override
    public CompletableFuture<Void> start() {
        return callAsync(() -> HostContext.combineFutures(
                        List.of(shards.membership.checkNoOlderNodes(), shards.log.checkStreams()))
                .thenCompose(_ -> shards.lease.getLease().acquire())
                // An older node that starts from now on fails on reading this node's lease.
                .thenCompose(_ -> shards.membership.checkNoOlderNodes())
                .thenRun(() -> {
                    shards.membership.pollPeriodically();
                    shards.log.tickPeriodically();
                    shards.groupCollector.collectPeriodically();
                    context.executeOnLoop(this::handleTick);
                }));
    }

    private void handleTick() {
        shards.handleTick();
        status = createStatus(shards.log.hasSilentLeader(STATUS_FETCH_TIMEOUT));
        context.scheduleTask(context.configuration.tickInterval(), this::handleTick);
    }

    @Override
    public CompletableFuture<Void> stop() {
        context.executeOnLoop(() -> {
            if (!isStopping) {
                isStopping = true;
                var _ = shards.lease.setDraining(true);
                context.handleResult(shards.releaseAllShards(), released -> releaseLease(context.loop.getNanoTime()));
            }
        });
        return termination.thenAccept(_ -> {});
    }

    private void releaseLease(long drainStartNanos) {
        if (shards.hasDrainingShards() && !context.hasElapsed(drainStartNanos, QUERY_DRAIN_TIMEOUT)) {
            context.scheduleTask(context.configuration.tickInterval(), () -> releaseLease(drainStartNanos));
            return;
        }
        context.handleResult(shards.log.resignStreams(), _ -> releaseLeaseAfterStampedCalls());
    }

    private void releaseLeaseAfterStampedCalls() {
        shards.leaseStamper.stopStamping();
        if (shards.leaseStamper.hasAdmissibleCalls() && SafetyRule.LEASE_RELEASE_WAITS_FOR_STAMPED_CALLS.isEnforced()) {
            context.scheduleTask(context.configuration.tickInterval(), this::releaseLeaseAfterStampedCalls);
            return;
        }
        context.handleResult(shards.lease.getLease().release(), _ -> context.termination.complete(false));
    }

    /** Ends the host without any write, as a revocation would, and returns {@link #getTermination}. */
    public CompletableFuture<Boolean> abandonLease() {
        context.executeOnLoop(() -> context.termination.complete(true));
        return getTermination();
    }

    @Override
    public CompletableFuture<Boolean> getTermination() {
        return termination.copy();
    }

    @Override
    public String getNodeId() {
        return context.nodeId;
    }

    @Override
    public List<NodeMember> getLiveNodes() {
        return shards.membership.getLiveNodes();
    }

    @Override
    public CompletableFuture<List<NodeMember>> refreshLiveNodes() {
        return callAsync(() -> shards.membership.readAllLeases().thenApply(_ -> getLiveNodes()));
    }

    @Override
    public CompletableFuture<Boolean> checkLease(String nodeId, boolean isStopped) {
        return callAsync(() -> shards.membership.checkLease(nodeId, isStopped).thenApply(Optional::isEmpty));
    }

    @Override
    public boolean isRevoked(String nodeId) {
        return shards.membership.isRevoked(nodeId);
    }

    @Override
    public void setShortLease(boolean isShort) {
        context.executeOnLoop(() -> shards.lease
                .getLease()
                .changeTiming(isShort ? ShardHostConfiguration.SHORT_LEASE : context.configuration.lease()));
    }

    /** Returns whether {@code nodeId} has a lease, revoked or not, in this group. Only an unknown id takes a store request. */
    public CompletableFuture<Boolean> checkLeaseExists(String nodeId) {
        return getLiveNodes().stream().anyMatch(node -> node.nodeId().equals(nodeId))
                ? CompletableFuture.completedFuture(true)
                : callAsync(() -> shards.membership.checkLeaseExists(nodeId));
    }

    @Override
    public CompletableFuture<Void> handOverShard(ShardId shard) {
        return callAsync(() -> shards.handOverShard(shard));
    }

    @Override
    public Set<ShardId> getReadableShards() {
        return shards.getReadableShardIds();
    }

    @Override
    public CompletableFuture<Void> prefetchShard(ShardId shard, boolean resolvesVisibility) {
        return callAsync(() -> shards.prefetchShard(shard, resolvesVisibility));
    }

    @Override
    public CompletableFuture<Void> setDraining(boolean isDraining) {
        return callAsync(() -> shards.lease.setDraining(isDraining || isStopping));
    }

    /** Returns the tables of the shards that are open. Thread-safe. */
    public List<ShardTable> listTables() {
        return shards.listTables();
    }

    @Override
    public Set<ShardId> getOwnedShards() {
        return shards.getServingShardIds();
    }

    @Override
    public CompletableFuture<Void> createShard(ShardId shard, String tenantName, String tableName, TableSchema schema) {
        Manifest manifest = Manifest.newBuilder()
                .setShard(shard)
                .setTenantName(tenantName)
                .setTableName(tableName)
                .setSchema(schema.toMessage())
                .build();
        return callAsync(() -> StoredManifest.createManifest(context.store, manifest));
    }

    @Override
    public CompletableFuture<Void> acquireShard(ShardId shard, int homeStreamIndex) {
        return callAsync(() -> shards.acquireShard(shard, homeStreamIndex));
    }

    @Override
    public CompletableFuture<Void> releaseShard(ShardId shard) {
        return callAsync(() -> shards.releaseShard(shard));
    }

    @Override
    public TableSchema getSchema(ShardId shard) {
        return shards.getServingShard(shard).getSchema();
    }

    @Override
    public CompletableFuture<Void> dropShard(ShardId shard) {
        return callAsync(() -> shards.dropShard(shard));
    }

    @Override
    public CompletableFuture<Optional<Manifest>> readManifest(ShardId shard) {
        return callAsync(() -> StoredManifest.readManifest(context.store, shard));
    }

    @Override
    public CompletableFuture<CommitOutcome> commitRecord(
            int streamIndex, CommitRequest request, CommitSender.RetryCheck retryCheck) {
        return shards.log.commitRecord(streamIndex, request, retryCheck);
    }

    @Override
    public BulkCommit createBulkCommit(int streamIndex, String tenantName) {
        return bulkCommits.createBulkCommit(streamIndex, tenantName);
    }

    @Override
    public CompletableFuture<Long> queryIndex(int streamIndex, IndexQuery query) {
        return shards.log.queryIndex(streamIndex, query);
    }

    @Override
    public void setIsolated(boolean isIsolated) {
        shards.log.setIsolated(isIsolated);
    }

    @Override
    public void setIsolatedMembers(Set<String> nodeIds) {
        shards.log.setIsolatedMembers(nodeIds);
    }

    @Override
    public CompletableFuture<LogResponse> handleLogRequest(LogRequest request) {
        return shards.log.handleRequest(request);
    }

    /** Hands over the streams that this node leads, and claims no other. It must own no shard. */
    public CompletableFuture<Void> resignStreams() {
        return callAsync(shards.log::resignStreams);
    }

    @Override
    public TenantCatalogs getCatalogs() {
        return shards.log;
    }

    @Override
    public CompletableFuture<Long> readCommitPosition(int streamIndex) {
        return shards.log.readCommitPosition(streamIndex);
    }

    @Override
    public ShardRead beginRead(List<ShardId> shardIds) {
        return shards.beginRead(shardIds);
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgedWrites(List<ShardId> shardIds) {
        return submitTask(
                context.loop::executeUnordered,
                result -> HostContext.forwardOutcome(
                        shards.awaitTransitions(shardIds)
                                .thenCompose(_ -> ShardLog.awaitAcknowledgedWrites(shardIds.stream()
                                        .map(shard ->
                                                shards.getServingShard(shard).getLog())
                                        .toList())),
                        result));
    }

    private <T> CompletableFuture<T> callAfterAcknowledgedWrites(ShardId shard, Supplier<CompletableFuture<T>> call) {
        return awaitAcknowledgedWrites(List.of(shard)).thenCompose(_ -> callAsync(call));
    }

    @Override
    public CompletableFuture<Long> findLastBatchNumber(ShardId shard, String producerId) {
        return callAfterAcknowledgedWrites(shard, () -> {
            shards.lease.checkValid();
            OwnedShard owned = shards.getServingShard(shard);
            return owned.getLedger()
                    .findLastBatchNumber(LedgerStates.hashProducerId(producerId))
                    .thenCombine(owned.getApplier().getPublication(), (batchNumber, _) -> batchNumber);
        });
    }

    @Override
    public CompletableFuture<LedgerOutcome> findLedgerOutcome(ShardId shard, RequestId requestId) {
        return callAfterAcknowledgedWrites(shard, () -> {
            OwnedShard owned = shards.getServingShard(shard);
            return context.continueOnLoop(owned.getLedgerCheckpoints().expireVersion1Entries())
                    .thenCompose(_ ->
                            owned.getLedger().readOutcome(new RequestLookup(LedgerStates.createRequest(requestId))));
        });
    }

    @Override
    public ShardSnapshot acquireSnapshot(ShardId shard) {
        ShardSnapshot snapshot = shards.getServingShard(shard).acquireSnapshot();
        try {
            if (SafetyRule.READ_CHECKS_LEASE.isEnforced()) {
                shards.lease.checkValid();
            }
        } catch (MergepoolException error) {
            snapshot.close();
            throw error;
        }
        return snapshot;
    }

    public SenderFence getSenderFence() {
        return shards.senderFence;
    }

    public LeaseStamper getLeaseStamper() {
        return shards.leaseStamper;
    }

    /** Completes if this node's lease was unrevoked at some time during this call, and otherwise fails with UNAVAILABLE. */
    public CompletableFuture<Void> confirmLease() {
        return isLeaseValid()
                ? CompletableFuture.completedFuture(null)
                : shards.senderFence.confirmStoredLease(context.nodeId);
    }

    /** Returns whether this node may answer reads now. */
    public boolean isLeaseValid() {
        return shards.lease.getLease().isValid();
    }

    /** See {@link io.mergepool.shard.ownership.NodeLease#isRenewed}. */
    public boolean isLeaseRenewed() {
        return shards.lease.isRenewed();
    }

    /** Recomputes a shard's visibility bitmaps on the calling thread, and throws IllegalStateException if they differ. */
    public void verifyVisibility(ShardId shard) {
        shards.getServingShard(shard).getTable().verifyVisibility();
    }

    @Override
    public CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
        return callOnLoop(() -> shards.jobDirectory.beginAttempt(request));
    }

    @Override
    public CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
        return callOnLoop(() -> shards.jobDirectory.renewAttempt(request));
    }

    @Override
    public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
        return callAsync(() -> shards.jobDirectory.reportAttempt(request));
    }

    @Override
    public CompletableFuture<ShardCompaction> requestCompaction(
            ShardId shard, boolean isFull, OptionalLong targetSequence) {
        return callAfterAcknowledgedWrites(shard, () -> {
            OwnedShard owned = shards.getServingShard(shard);
            long committedSequence = owned.getApplier().getCommittedSequence();
            return CompletableFuture.completedFuture(owned.getJobs()
                    .getPlanner()
                    .requestCompaction(isFull, Math.min(committedSequence, targetSequence.orElse(committedSequence))));
        });
    }

    @Override
    public CompletableFuture<Void> cancelJob(String jobId) {
        return runOnLoop(() -> {
            if (shards.jobDirectory.getSyntheticJobs().hasJob(jobId)) {
                shards.jobDirectory.getSyntheticJobs().removeJob(jobId);
            } else {
                shards.jobDirectory.getOwner(jobId, ErrorCode.NOT_FOUND).cancelJob(jobId);
            }
        });
    }

    @Override
    public CompletableFuture<Void> retryJob(String jobId) {
        return runOnLoop(
                () -> shards.jobDirectory.getOwner(jobId, ErrorCode.NOT_FOUND).retryJob(jobId));
    }

    @Override
    public CompletableFuture<Void> submitSyntheticJobs(SyntheticJobs jobs) {
        return runOnLoop(() -> shards.jobDirectory.getSyntheticJobs().submitJobs(jobs));
    }

    @Override
    public CompletableFuture<Void> delayJobs(JobDelay delay) {
        return runOnLoop(() -> shards.jobDirectory.delayJobs(delay));
    }

    @Override
    public void setTakeoverReserve(TakeoverReserve reserve) {
        context.executeOnLoop(() -> {
            shards.backlog.setTakeoverReserve(reserve);
            shards.log.reportRooms();
        });
    }

    @Override
    public CompletableFuture<NodeStatus> readStatus() {
        return callAfterFetch(isFetched -> createStatus(!isFetched));
    }

    @Override
    public CompletableFuture<ShardBacklogSizes> readShardBacklogs() {
        return callAfterFetch(isFetched ->
                shards.listBacklogSizes().toBuilder().setIsStale(!isFetched).build());
    }

    /** @param call receives whether the served shards have every row that was acknowledged before this call */
    private <T> CompletableFuture<T> callAfterFetch(Function<Boolean, T> call) {
        return callAsync(() -> {
            // The backlog includes acknowledged rows that this node has yet to fetch.
            CompletableFuture<Boolean> fetch = new CompletableFuture<>();
            context.scheduleTask(STATUS_FETCH_TIMEOUT, () -> fetch.complete(false));
            context.handleResult(
                    ShardLog.awaitFetch(shards.listServingLogs(), false),
                    _ -> fetch.complete(true),
                    _ -> fetch.complete(false));
            return fetch.thenApply(call);
        });
    }

    @Override
    public NodeStatus getStatus() {
        return status;
    }

    private NodeStatus createStatus(boolean isBacklogStale) {
        HostMetrics metrics = context.metrics;
        NodeStatus.Builder result = NodeStatus.newBuilder()
                .setNodeName(context.configuration.nodeName())
                .setGroupName(context.configuration.groupName())
                .setAddress(context.configuration.address())
                .setNodeId(getNodeId())
                .setIsBacklogStale(isBacklogStale)
                .setMaxUnfetchedRowCount(isBacklogStale ? shards.log.computeMaxUnfetchedRowCount() : 0)
                .setAcknowledgedRowCount((long) metrics.acknowledgedRows.count())
                .setRefusedWriteCount((long) metrics.refusedWrites.count())
                .setInstalledJobCount((long) metrics.installedJobs.count())
                .setMergeInputRowCount((long) metrics.mergeInputRows.count())
                .setMergeOutputRowCount((long) metrics.mergeOutputRows.count());
        shards.fillStatus(result);
        return result.build();
    }
}
