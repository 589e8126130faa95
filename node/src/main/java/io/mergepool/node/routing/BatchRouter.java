package io.mergepool.node.routing;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.wal.CommitMessages;
import io.mergepool.shard.wal.CommitSender;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends each batch as one commit record to the leader of its tenant's home stream. Thread-safe. */
public final class BatchRouter {
    private static final long MAX_SMALL_BATCH_BYTES = 8L << 20;

    /** For each tenant. At a write latency of 60 ms, this allows 68,000 shard batches a second. */
    private static final int MAX_RUNNING_SHARD_BATCH_COUNT = 4096;

    /** For each tenant. The transport holds several copies of a batch in flight, without reserving them. */
    private static final int MAX_RUNNING_LARGE_BATCH_BYTES = 48 << 20;

    private final Catalog catalog;
    private final ShardHost host;
    private final ShardRouter ownerRouter;
    private final OperationWindows shardBatchWindows;
    private final OperationWindows byteWindows;

    public BatchRouter(Catalog catalog, ShardHost host, ShardRouter ownerRouter, Executor executor) {
        this.byteWindows = new OperationWindows(MAX_RUNNING_LARGE_BATCH_BYTES, executor);
        this.shardBatchWindows = new OperationWindows(MAX_RUNNING_SHARD_BATCH_COUNT, executor);
        this.catalog = catalog;
        this.host = host;
        this.ownerRouter = ownerRouter;
    }

    CompletableFuture<Void> writeBatch(
            TableDefinition table, SortedMap<Integer, byte[]> rowsByShard, RequestId requestId, boolean isClientId) {
        TableWrite write = createTableWrite(table, rowsByShard);
        long rowCount = 0;
        for (ShardBatch batch : write.getBatchesList()) {
            rowCount += batch.getRowCount();
        }

        CommitRecord record =
                CommitRecords.createIngestRecord(getTenant(table.tenantName()), table.tableId(), requestId, rowCount);
        return commitRecord(table, record, write, isClientId).thenRun(() -> {});
    }

    private CatalogTenant getTenant(String tenantName) {
        return catalog.getSnapshot()
                .findTenant(tenantName)
                .orElseThrow(
                        () -> new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenantName + " was deleted"));
    }

    /** Returns a value of the tenant's deduplication index, or -1 if there is none. */
    CompletableFuture<Long> queryIndex(String tenantName, IndexQuery.Builder query) {
        CatalogTenant tenant = getTenant(tenantName);
        return host.queryIndex(
                tenant.getHomeStreamIndex(),
                query.setTenantName(tenantName)
                        .setTenantId(tenant.getTenantId())
                        .build());
    }

    /** Completes when {@code record}, which has no rows, is durable. */
    CompletableFuture<CommitOutcome> commitHeader(CommitRecord record) {
        Context callContext = Context.current();
        return host.commitRecord(
                getTenant(record.getTenantName()).getHomeStreamIndex(),
                CommitRequest.newBuilder().setRecord(record).build(),
                _ -> checkCall(callContext));
    }

    private void checkCall(Context callContext) {
        if (callContext.isCancelled()) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
        }
        catalog.checkStoreAccess();
    }

    static TableWrite createTableWrite(TableDefinition table, SortedMap<Integer, byte[]> rowsByShard) {
        TableWrite.Builder write = TableWrite.newBuilder()
                .setTableId(table.tableId())
                .setTableName(table.name())
                .addAllColumnNames(table.listColumnNames());
        write.addAllBatches(CommitMessages.createBatches(table.schema(), rowsByShard));
        return write.build();
    }

    /** Completes when all of {@code write} is durable. After any error but UNAVAILABLE, this call has stored none of it. */
    CompletableFuture<CommitOutcome> commitRecord(
            TableDefinition table, CommitRecord record, TableWrite write, boolean isClientId) {
        Optional<String> storeRefusal = catalog.findStoreRefusal();
        if (storeRefusal.isPresent()) {
            return CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, storeRefusal.get()));
        }
        CommitRequest request =
                CommitRequest.newBuilder().setRecord(record).addWrites(write).build();
        Supplier<CompletableFuture<CommitOutcome>> commit = () -> host.commitRecord(
                        catalog.getSnapshot().getHomeStream(table.tenantName()),
                        request,
                        new TableRetryCheck(table, isClientId ? null : new ClientDeadlines(write.getSerializedSize())))
                .exceptionally(error -> {
                    throw convertError(table, GrpcErrors.toMergepoolException(error));
                });
        int sizeBytes = 0;
        for (ShardBatch batch : write.getBatchesList()) {
            sizeBytes += batch.getRows().size();
        }
        return sizeBytes > MAX_SMALL_BATCH_BYTES
                ? byteWindows.runRequest(table.tenantName(), sizeBytes, commit)
                : shardBatchWindows.runRequest(table.tenantName(), write.getBatchesCount(), commit);
    }

    /** Throws NOT_FOUND if {@code table} is dropped, because the outcome then no longer matters. */
    private MergepoolException convertError(TableDefinition table, MergepoolException error) {
        var _ = catalog.getSnapshot().getActiveTable(table);
        return error.getCode() == ErrorCode.NOT_FOUND
                ? StaleNameException.createError(String.valueOf(error.getMessage()))
                : error;
    }

    /** Ends the attempts of one write once they cannot succeed, or its client has gone. */
    private final class TableRetryCheck implements CommitSender.RetryCheck {
        private final TableDefinition table;
        private final @Nullable ClientDeadlines deadlines;
        private final Context callContext = Context.current();
        /** Only a shard's owner knows that it cannot open the shard because of a damaged file. */
        private @Nullable CompletableFuture<?> ownerCheck;

        TableRetryCheck(TableDefinition table, @Nullable ClientDeadlines deadlines) {
            this.table = table;
            this.deadlines = deadlines;
        }

        @Override
        public CompletableFuture<OptionalLong> startAttempt() {
            return deadlines == null ? CommitSender.RetryCheck.super.startAttempt() : deadlines.startAttempt();
        }

        @Override
        public void checkRetry(Optional<ShardId> unavailableShard) {
            checkCall(callContext);
            CatalogSnapshot snapshot = catalog.getSnapshot();
            var _ = snapshot.getActiveTable(table);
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
                        .setCheck(ByteString.EMPTY)
                        .build();
                callContext.run(() -> ownerCheck = ownerRouter.executeOperations(table, List.of(check), null));
            }
        }
    }
}
