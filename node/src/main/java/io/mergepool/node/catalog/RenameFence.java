package io.mergepool.node.catalog;

import com.google.common.collect.Lists;
import io.mergepool.common.Identifiers;
import io.mergepool.node.routing.ShardOwner;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.BatchPiece;
import io.mergepool.protocol.DirectAppend;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The owner's and the log leader's part of a rename, for operations whose sender has timed out or lost its lease and is no longer waited for. The
 * rename waits for those that run, and those that arrive after it are refused.
 */
public record RenameFence(ShardOwner owner, Catalog catalog, RunningOperations operations) implements ShardOwner {
    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations request) {
        return runOperation(
                request.getTableId(),
                () -> request.hasRequestId() && hasOutdatedName(request.getTableId(), request.getTableName())
                        ? CompletableFuture.completedFuture(refuseOperations(request))
                        : owner.executeOperations(request));
    }

    /** Passes {@code request} to {@code leader}, except that a direct append under an old name is declined. */
    public CompletableFuture<LogResponse> handleLogRequest(
            LogRequest request, Function<LogRequest, CompletableFuture<LogResponse>> leader) {
        if (!request.hasDirectAppend()) {
            return leader.apply(request);
        }
        DirectAppend append = request.getDirectAppend();
        return runOperation(
                append.getTableId(),
                () -> hasOutdatedName(append.getTableId(), append.getTableName())
                        ? CompletableFuture.completedFuture(LogResponse.newBuilder()
                                .addAllDeclinedShardIndexes(
                                        Lists.transform(append.getPiecesList(), BatchPiece::getShardIndex))
                                .build())
                        : leader.apply(request));
    }

    private <T> CompletableFuture<T> runOperation(long tableId, Supplier<CompletableFuture<T>> start) {
        return operations.runOperation(
                RunningOperations.selectTable(tableId), snapshot -> !snapshot.hasPendingRename(tableId), start);
    }

    /** No change starts under a new name before every node has seen it, so a name that differs here is an old one. */
    private boolean hasOutdatedName(long tableId, String tableName) {
        return catalog.getSnapshot()
                .findTable(tableId)
                .filter(table -> !table.entry().hasPendingRenameId()
                        && !Identifiers.isSameName(table.entry().getName(), tableName))
                .isPresent();
    }

    private static ShardResults refuseOperations(ShardOperations request) {
        ShardResult refusal = ShardErrors.createResult(
                ShardOutcome.requireRepeat(StaleNameException.createRenamedError(request.getTableName())));
        return ShardResults.newBuilder()
                .setCallId(request.getCallId())
                .addAllResults(Collections.nCopies(request.getOperationsCount(), refusal))
                .build();
    }
}
