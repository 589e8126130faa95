package io.mergepool.node.routing;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.ShardCompaction;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.shard.ShardHost;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Executes requests on the shards that this node owns. */
public final class LocalShardOwner implements ShardOwner {

    private final ShardHost host;

    public LocalShardOwner(ShardHost host) {
        this.host = host;
    }

    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations request) {
        List<CompletableFuture<ShardResult>> results = request.getOperationsList().stream()
                .map(operation -> Futures.startOperation(() -> executeOperation(request, operation))
                        .exceptionally(ShardErrors::createResult))
                .toList();
        return Futures.collectResults(results)
                .thenApply(list -> ShardResults.newBuilder()
                        .setCallId(request.getCallId())
                        .addAllResults(list)
                        .build());
    }

    private CompletableFuture<ShardResult> executeOperation(ShardOperations request, ShardOperation operation) {
        ShardId shard = CatalogSnapshot.createShardId(request.getTableId(), operation.getShardIndex());
        return switch (operation.getOperationCase()) {
            case CHECK -> host.awaitAcknowledgedWrites(List.of(shard)).thenApply(_ -> ShardResult.getDefaultInstance());
            case PRODUCER_ID ->
                host.findLastBatchNumber(shard, operation.getProducerId())
                        .thenApply(batchNumber -> ShardResult.newBuilder()
                                .setLastBatchNumber(batchNumber)
                                .build());
            case LEDGER_REQUEST ->
                host.findLedgerOutcome(shard, operation.getLedgerRequest())
                        .thenApply(outcome -> ShardResult.newBuilder()
                                .setLedgerOutcome(outcome)
                                .build());
            case COMPACTION -> requestCompaction(shard, operation.getCompaction());
            case OPERATION_NOT_SET ->
                throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Unknown shard operation");
        };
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
