package io.mergepool.node.routing;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardCompaction;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes requests on the shards that this node owns. */
public final class LocalShardOwner implements ShardOwner {
    /** A key or a constant of about 10 bytes becomes several objects. */
    private static final long DECODED_BYTES_PER_BYTE = 16;

    private final ShardHost host;
    private final MemoryManager memory;
    private final Catalog catalog;
    private final BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder;
    private final Executor executor;

    /** @param executor runs {@code mutationDecoder}, which may block */
    public LocalShardOwner(
            ShardHost host,
            Catalog catalog,
            BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder,
            MemoryManager memory,
            Executor executor) {
        this.memory = memory;
        this.host = host;
        this.catalog = catalog;
        this.mutationDecoder = mutationDecoder;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations request) {
        List<CompletableFuture<ShardResult>> results = new ArrayList<>(request.getOperationsCount());
        ShardOperation previous = ShardOperation.getDefaultInstance();
        for (ShardOperation received : request.getOperationsList()) {
            ShardOperation operation = received.getOperationCase() == ShardOperation.OperationCase.OPERATION_NOT_SET
                    ? previous.toBuilder()
                            .setShardIndex(received.getShardIndex())
                            .build()
                    : received;
            previous = operation;
            results.add(Futures.startOperation(() -> executeOperation(request, operation))
                    .exceptionally(ShardErrors::createResult));
        }
        return Futures.collectResults(results)
                .thenApply(list -> ShardResults.newBuilder()
                        .setCallId(request.getCallId())
                        .addAllResults(list)
                        .build());
    }

    private CompletableFuture<ShardResult> executeOperation(ShardOperations request, ShardOperation operation) {
        ShardId shard = CatalogSnapshot.createShardId(request.getTableId(), operation.getShardIndex());
        RequestId requestId = request.hasRequestId() ? request.getRequestId() : null;
        return switch (operation.getOperationCase()) {
            case MUTATION -> applyMutation(shard, operation.getMutation(), false, requestId);
            case CHECKED_MUTATION -> applyMutation(shard, operation.getCheckedMutation(), true, requestId);
            case CHECK ->
                (operation.getCheck().isEmpty()
                                ? host.checkMutation(shard, null, requestId)
                                : checkMutation(shard, operation.getCheck(), requestId))
                        .thenApply(_ -> ShardResult.getDefaultInstance());
            case OUTCOME_REQUEST_ID ->
                host.findOutcome(shard, operation.getOutcomeRequestId())
                        .thenApply(outcome -> outcome.map(LocalShardOwner::createResult)
                                .orElse(ShardResult.newBuilder()
                                        .setHasNextPart(true)
                                        .build()));
            case PRODUCER_ID ->
                host.findLastBatchNumber(shard, operation.getProducerId())
                        .thenApply(batchNumber -> ShardResult.newBuilder()
                                .setLastBatchNumber(batchNumber)
                                .build());
            case SEQUENCE_REQUEST ->
                host.awaitAcknowledgedWrites(List.of(shard)).thenApply(_ -> {
                    try (ShardSnapshot snapshot = host.acquireSnapshot(shard)) {
                        return ShardResult.newBuilder()
                                .setLastSequence(snapshot.getLastSequence())
                                .build();
                    }
                });
            case EXTENDED_SCHEMA ->
                host.extendSchema(shard, TableSchema.fromMessage(operation.getExtendedSchema()))
                        .thenApply(_ -> ShardResult.getDefaultInstance());
            case DROPPED_PARTITIONS ->
                host.dropPartitions(shard, operation.getDroppedPartitions(), request.getRequestId())
                        .thenApply(_ -> ShardResult.getDefaultInstance());
            case COMPACTION -> requestCompaction(shard, operation.getCompaction());
            case OPERATION_NOT_SET ->
                throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Unknown shard operation");
        };
    }

    /** The senders' windows bound the decoded mutations. A refusal here could hide that an earlier attempt was applied. */
    private <T> CompletableFuture<T> runMutation(
            ShardId shard, ByteString encodedMutation, Function<RowMutation, CompletableFuture<T>> action) {
        return CompletableFuture.completedFuture(shard)
                .thenComposeAsync(
                        _ -> {
                            TableDefinition table = getTable(shard);
                            MemoryReservation reservation =
                                    memory.createReservation(table.tenantName(), MemoryUse.STATEMENT);
                            reservation.forceReserveBytes(DECODED_BYTES_PER_BYTE * encodedMutation.size());
                            memory.awaitHeapHeadroom(reservation.getUsedBytes());
                            return Futures.startOperation(() ->
                                            action.apply(mutationDecoder.apply(table, encodedMutation.toByteArray())))
                                    .whenComplete((_, _) -> reservation.close());
                        },
                        executor);
    }

    /** A check changes nothing, so it ends with the current gRPC context. */
    private CompletableFuture<Void> checkMutation(
            ShardId shard, ByteString encodedMutation, @Nullable RequestId requestId) {
        Context call = Context.current();
        return runMutation(shard, encodedMutation, mutation -> {
            mutation.setCancellationCheck(call::isCancelled);
            return host.checkMutation(shard, mutation, requestId);
        });
    }

    private CompletableFuture<ShardResult> applyMutation(
            ShardId shard, ByteString encodedMutation, boolean isChecked, @Nullable RequestId requestId) {
        return runMutation(shard, encodedMutation, mutation -> host.mutate(shard, mutation, isChecked, requestId))
                .thenApply(LocalShardOwner::createResult);
    }

    private static ShardResult createResult(RequestOutcome outcome) {
        return ShardResult.newBuilder()
                .setChangedRowCount(outcome.changedRowCount())
                .setHasNextPart(!outcome.isComplete())
                .setSkippedRowCount(outcome.skippedRowCount())
                .addAllSkippedKeys(outcome.skippedKeys())
                .build();
    }

    /** An UPDATE must copy every column of the shard, also one that this node's catalog does not show yet. */
    private TableDefinition getTable(ShardId shard) {
        return catalog.getSnapshot()
                .findTable(shard.getTableId())
                .orElseThrow(() -> new MergepoolException(
                        ErrorCode.NOT_OWNER, "This node has no table with table_id=" + shard.getTableId()))
                .definition()
                .matchColumns(host.getSchema(shard));
    }

    private CompletableFuture<ShardResult> requestCompaction(ShardId shard, ShardCompaction request) {
        OptionalLong targetSequence =
                request.hasTargetSequence() ? OptionalLong.of(request.getTargetSequence()) : OptionalLong.empty();
        return host.requestCompaction(shard, request.getIsFull(), targetSequence)
                .thenApply(progress -> ShardResult.newBuilder()
                        .setTargetSequence(progress.targetSequence())
                        .setIsCompacted(progress.isComplete())
                        .setErrorMessage(progress.failureCause())
                        .build());
    }
}
