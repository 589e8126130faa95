package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ProducerPool;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogPrecondition;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.wal.CommitMessages;
import io.mergepool.shard.wal.CommitSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends each batch as one commit record to the leader of its tenant's home stream. Thread-safe. */
public final class BatchRouter {
    private static final long MAX_SMALL_BATCH_BYTES = 8L << 20;

    /** For each tenant. At a write latency of 60 ms, this allows 68,000 shard batches a second. */
    private static final int MAX_RUNNING_SHARD_BATCH_COUNT = 4096;

    /** For each tenant. The transport holds several copies of a batch in flight, without reserving them. */
    private static final int MAX_RUNNING_LARGE_BATCH_BYTES = 48 << 20;

    private final ProducerPool producers = new ProducerPool();
    private final Catalog catalog;
    private final ShardHost host;
    private final ShardRouter ownerRouter;
    private final OperationWindows shardBatchWindows;
    private final OperationWindows byteWindows;

    public BatchRouter(
            Catalog catalog, ShardHost host, ShardRouter ownerRouter, Duration queryTimeout, Executor executor) {
        this.byteWindows = new OperationWindows(MAX_RUNNING_LARGE_BATCH_BYTES, queryTimeout, executor);
        this.shardBatchWindows = new OperationWindows(MAX_RUNNING_SHARD_BATCH_COUNT, queryTimeout, executor);
        this.catalog = catalog;
        this.host = host;
        this.ownerRouter = ownerRouter;
    }

    private CatalogTenant getTenant(String tenantName) {
        return catalog.getSnapshot()
                .findTenant(tenantName)
                .orElseThrow(
                        () -> new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenantName + " was deleted"));
    }

    /** Returns a value of the tenant's deduplication index, or -1 if there is none. */
    CompletableFuture<Long> queryIndex(TenantCredential caller, IndexQuery.Builder query) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        caller.checkToken(snapshot);
        return host.queryIndex(
                snapshot.getHomeStream(caller.tenantName()),
                query.setTenantName(caller.tenantName())
                        .setTenantId(caller.tenantId())
                        .build());
    }

    private void checkCall(Context callContext) {
        if (callContext.isCancelled()) {
            throw Session.createCancellationError();
        }
        catalog.checkStoreAccess();
    }

    private TableWrite encodeWrite(TableRows tableRows, CommitRequest header) {
        TableDefinition table = tableRows.table();
        TableWrite.Builder write = TableWrite.newBuilder().setTableId(table.tableId());
        Map<Integer, ShardBatch> headersByShardIndex = new LinkedHashMap<>();
        for (TableWrite other : header.getWritesList()) {
            if (other.getTableId() == table.tableId()) {
                other.getBatchesList().forEach(batch -> headersByShardIndex.put(batch.getShardIndex(), batch));
            }
        }
        if (tableRows.rows().rowCount() > 0) {
            KeyCodec keyCodec = catalog.getSnapshot().getActiveTable(table).keyCodec();
            for (ShardBatch batch : CommitMessages.createBatches(tableRows.rows(), keyCodec, table.shardCount())) {
                ShardBatch batchHeader = headersByShardIndex.get(batch.getShardIndex());
                write.addBatches(
                        batchHeader == null
                                ? batch
                                : batch.toBuilder().mergeFrom(batchHeader).build());
            }
        }
        for (ShardBatch batchHeader : headersByShardIndex.values()) {
            if (batchHeader.hasBulk()) {
                write.addBatches(batchHeader);
            }
        }
        return write.build();
    }

    ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        return new BulkChangeSet(
                session,
                cancellationCheck,
                host.createBulkCommit(getTenant(session.tenantName()).getHomeStreamIndex(), session.tenantName()),
                table -> catalog.getSnapshot().getActiveTable(table));
    }

    /** Completes when the record is durable. After any error but UNAVAILABLE, this call has stored none of it. */
    public CompletableFuture<CommitOutcome> commitRecord(
            TenantCredential caller,
            List<TableRows> writes,
            @Nullable RequestId clientRequestId,
            CommitRequest header) {
        Optional<String> storeRefusal = catalog.findStoreRefusal();
        if (storeRefusal.isPresent() && !writes.isEmpty()) {
            return CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, storeRefusal.get()));
        }
        List<TableDefinition> tables = new ArrayList<>(writes.size());
        for (TableRows write : writes) {
            tables.add(write.table());
        }
        CommitRequest.Builder request =
                header.toBuilder().clearWrites().setCatalogPrecondition(createPrecondition(caller, tables, header));
        writes.forEach(write -> request.addWrites(encodeWrite(write, header)));
        RequestId requestId = clientRequestId == null ? producers.acquireRequestId() : clientRequestId;
        request.getRecordBuilder()
                .setTenantName(caller.tenantName())
                .setTenantId(caller.tenantId())
                .mergeRequest(CommitRecords.createIdentity(requestId).build());
        CompletableFuture<CommitOutcome> outcome =
                sendWhileCurrent(caller, tables, request.build(), clientRequestId != null);
        return clientRequestId == null
                ? outcome.whenComplete((_, _) -> producers.releaseRequestId(requestId))
                : outcome;
    }

    /** Checks the plan of {@code request} against this node's replica. The leader then checks only the edits after that version. */
    private CatalogPrecondition createPrecondition(
            TenantCredential caller, List<TableDefinition> tables, CommitRequest request) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        caller.checkToken(snapshot);
        CatalogPrecondition.Builder precondition = CatalogPrecondition.newBuilder()
                .setTokenHash(caller.tokenHash())
                .setCatalogVersion(snapshot.getCatalogVersion(caller.tenantName()));
        for (TableDefinition table : tables) {
            snapshot.checkNames(table);
            if (request.getCatalogPrecondition().getPositionalTableIdsList().contains(table.tableId())) {
                snapshot.checkDefinition(table.tableId(), table.version());
                precondition.addPositionalTableIds(table.tableId());
            }
        }
        for (TableRead read : request.getReadSet().getTablesList()) {
            snapshot.checkDefinition(read.getTableId(), read.getTableVersion());
            if (!precondition.getReadTableIdsList().contains(read.getTableId())) {
                precondition.addReadTableIds(read.getTableId());
            }
        }
        return precondition.build();
    }

    /** Sends {@code request} again after an edit that leaves its meaning unchanged, such as the drop of a column that it omits. */
    private CompletableFuture<CommitOutcome> sendWhileCurrent(
            TenantCredential caller, List<TableDefinition> tables, CommitRequest request, boolean isClientId) {
        Context callContext = Context.current();
        return sendRequest(tables, request, isClientId).exceptionallyCompose(failure -> {
            MergepoolException error = GrpcErrors.toMergepoolException(failure);
            if (error.getReason() != ErrorReason.STALE_CATALOG || request.hasCatalogEdit()) {
                throw error;
            }
            CatalogPrecondition precondition = createPrecondition(caller, tables, request);
            if (precondition.equals(request.getCatalogPrecondition())) {
                throw error;
            }
            return CompletableFuture.completedFuture(request.toBuilder()
                            .setCatalogPrecondition(precondition)
                            .build())
                    .thenComposeAsync(
                            current -> sendWhileCurrent(caller, tables, current, isClientId),
                            callContext.fixedContextExecutor(Runnable::run));
        });
    }

    private CompletableFuture<CommitOutcome> sendRequest(
            List<TableDefinition> tables, CommitRequest request, boolean isClientId) {
        String tenantName = request.getRecord().getTenantName();
        int sizeBytes = request.getSerializedSize();
        Function<Runnable, CompletableFuture<CommitOutcome>> commit = windowRelease -> {
            int streamIndex = getTenant(tenantName).getHomeStreamIndex();
            TableRetryCheck check =
                    new TableRetryCheck(tables, isClientId ? null : new ClientDeadlines(sizeBytes), windowRelease);
            return host.commitRecord(streamIndex, request, check).exceptionally(error -> {
                throw convertError(tables, GrpcErrors.toMergepoolException(error));
            });
        };
        int batchCount = 0;
        for (TableWrite write : request.getWritesList()) {
            batchCount += write.getBatchesCount();
        }
        // A statement may wait at the leader for another one, and blind writes may wait for it, so it neither holds nor
        // needs a
        // window. The leader's flow control bounds the bytes of such records.
        if (batchCount == 0 || request.hasReadSet()) {
            return commit.apply(() -> {});
        }
        return sizeBytes > MAX_SMALL_BATCH_BYTES
                ? byteWindows.runRequest(tenantName, sizeBytes, commit)
                : shardBatchWindows.runRequest(tenantName, batchCount, commit);
    }

    /** Throws NOT_FOUND if one of {@code tables} is dropped, unless the record may have been logged before that. */
    private MergepoolException convertError(List<TableDefinition> tables, MergepoolException error) {
        if (error.getCode() != ErrorCode.UNAVAILABLE) {
            tables.forEach(catalog.getSnapshot()::getActiveTable);
        }
        return error;
    }

    /** Ends the attempts of one write once they cannot succeed, or its client has gone. */
    private final class TableRetryCheck implements CommitSender.RetryCheck {
        private final List<TableDefinition> tables;
        private final @Nullable ClientDeadlines deadlines;
        private final Runnable windowRelease;
        private final Context callContext = Context.current();
        private final Optional<RunningStatement> statement = RunningStatement.findCommitting();
        /** Only a shard's owner knows that it cannot open the shard because of a damaged file. */
        private @Nullable CompletableFuture<?> ownerCheck;

        TableRetryCheck(List<TableDefinition> tables, @Nullable ClientDeadlines deadlines, Runnable windowRelease) {
            this.windowRelease = windowRelease;
            this.tables = tables;
            this.deadlines = deadlines;
        }

        @Override
        public CompletableFuture<OptionalLong> startAttempt(Runnable withdrawal) {
            return Futures.startOperation(() -> {
                statement.ifPresent(
                        committing -> committing.startSending(withdrawal, /* endsWithCall= */ deadlines != null));
                return deadlines == null
                        ? CommitSender.RetryCheck.super.startAttempt(withdrawal)
                        : deadlines.startAttempt();
            });
        }

        @Override
        public void recordRefusal() {
            statement.ifPresent(RunningStatement::recordRefusal);
        }

        @Override
        public void checkRetry(Optional<ShardId> unavailableShard) {
            if (unavailableShard.isPresent()) {
                // The tenant's writes to other shards need not wait for that one.
                windowRelease.run();
            }
            checkCall(callContext);
            CatalogSnapshot snapshot = catalog.getSnapshot();
            tables.forEach(snapshot::getActiveTable);
            if (snapshot.getBrokenLinks().isIsolated(host.getNodeId())) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE, "This node's link to the log's leader is broken; use another node");
            }
            if (ownerCheck != null
                    && ownerCheck.isCompletedExceptionally()
                    && MergepoolException.hasCode(ownerCheck.exceptionNow(), ErrorCode.CORRUPT_DATA)) {
                throw GrpcErrors.toMergepoolException(ownerCheck.exceptionNow());
            }
            if (unavailableShard.isPresent() && (ownerCheck == null || ownerCheck.isDone())) {
                ShardOperation check = ShardOperation.newBuilder()
                        .setShardIndex(unavailableShard.get().getShardIndex())
                        .setCheck(Empty.getDefaultInstance())
                        .build();
                tables.stream()
                        .filter(table ->
                                table.tableId() == unavailableShard.get().getTableId())
                        .forEach(table -> callContext.run(
                                () -> ownerCheck = ownerRouter.executeOperations(table, List.of(check))));
            }
        }
    }
}
