package io.mergepool.node.catalog;

import io.mergepool.common.Identifiers;
import io.mergepool.node.routing.ShardOwner;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;

/**
 * The owner's part of a rename, for operations whose sender has timed out or lost its lease and is no longer waited for. The
 * rename waits for those that run, and those that arrive after it are refused.
 */
public record RenameFence(ShardOwner owner, Catalog catalog, RunningOperations operations) implements ShardOwner {
    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations request) {
        return operations.runOperation(
                RunningOperations.selectTable(request.getTableId()),
                snapshot -> !snapshot.hasPendingRename(request.getTableId()),
                () -> request.hasRequestId() && hasOutdatedName(request)
                        ? CompletableFuture.completedFuture(refuseOperations(request))
                        : owner.executeOperations(request));
    }

    /** No change starts under a new name before every owner has seen it, so a name that differs here is an old one. */
    private boolean hasOutdatedName(ShardOperations request) {
        return catalog.getSnapshot()
                .findTable(request.getTableId())
                .filter(table -> !table.entry().hasPendingRenameId()
                        && !Identifiers.isSameName(table.entry().getName(), request.getTableName()))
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
