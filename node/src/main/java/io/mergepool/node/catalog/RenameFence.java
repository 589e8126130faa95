package io.mergepool.node.catalog;

import com.google.common.collect.Iterables;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.node.routing.ShardOwner;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.CommitMessages;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The owner's and the log leader's part of a change of names, for operations whose sender has timed out or lost its lease and is no
 * longer waited for. The change waits for those that run, and those that arrive after it are refused.
 */
public record RenameFence(ShardOwner owner, Catalog catalog, RunningOperations operations) implements ShardOwner {
    /** A change of rows, with the names that its sender has resolved. */
    private record Change(
            long tableId, String tableName, List<String> columnNames, long requestHash, boolean isMutation) {
        /** No change starts under a new name before every node has seen it coming, so any other name is an old one. */
        Optional<MergepoolException> findRefusal(CatalogSnapshot snapshot) {
            return snapshot.findTable(tableId)
                    .flatMap(table -> Identifiers.isSameName(table.entry().getName(), tableName)
                                    || Identifiers.isSameName(table.entry().getPreviousName(), tableName)
                                    || (table.entry().hasPendingRenameId()
                                            && SafetyRule.PREVIOUS_TABLE_NAME_ENDS_WITH_FIRST_ROUND.isRemoved())
                            ? table.findReplacedColumn(
                                            columnNames,
                                            reservation -> reservation.getIsFenced()
                                                    && SafetyRule.OWNER_REFUSES_FENCED_COLUMN_NAME.isEnforced())
                                    .or(() -> table.findRequestFence(requestHash))
                                    .or(() -> isMutation ? table.findLostColumnName(columnNames) : Optional.empty())
                            : Optional.of(StaleNameException.createRenamedError(tableName)));
        }
    }

    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations request) {
        if (!request.hasRequestId()) {
            return operations.runOperation(
                    RunningOperations.selectTable(request.getTableId()),
                    snapshot -> !snapshot.hasPendingRename(request.getTableId()),
                    () -> owner.executeOperations(request));
        }
        return runChange(
                new Change(
                        request.getTableId(),
                        request.getTableName(),
                        request.getColumnNamesList(),
                        LedgerStates.createRequest(request.getRequestId()).getRequestHash(),
                        Iterables.any(
                                request.getOperationsList(),
                                operation -> operation.hasMutation() || operation.hasCheckedMutation())),
                () -> owner.executeOperations(request),
                error -> refuseOperations(request, error));
    }

    /** Passes {@code request} to {@code leader}, except that a commit record with an old name is refused. */
    public CompletableFuture<LogResponse> handleLogRequest(
            LogRequest request, Function<LogRequest, CompletableFuture<LogResponse>> leader) {
        Supplier<CompletableFuture<LogResponse>> call = () -> leader.apply(request);
        for (TableWrite write : request.getCommit().getWritesList()) {
            Change change = new Change(
                    write.getTableId(),
                    write.getTableName(),
                    SafetyRule.LEADER_CHECKS_COLUMN_NAMES.isEnforced() ? write.getColumnNamesList() : List.of(),
                    CommitRecords.toProducerState(
                                    request.getCommit().getRecord().getRequest())
                            .getRequestHash(),
                    false);
            Supplier<CompletableFuture<LogResponse>> innerCall = call;
            call = () -> runChange(
                    change,
                    innerCall,
                    error -> LogResponse.newBuilder()
                            .setRefusal(CommitMessages.createRefusal(confirmRefusal(error)))
                            .build());
        }
        return call.get();
    }

    private <T> CompletableFuture<T> runChange(
            Change change, Supplier<CompletableFuture<T>> start, Function<MergepoolException, T> refusal) {
        return operations.runOperation(
                RunningOperations.selectTable(change.tableId()),
                snapshot -> !snapshot.hasPendingRename(change.tableId())
                        && change.findRefusal(snapshot).isEmpty(),
                () -> change.findRefusal(catalog.getSnapshot())
                        .map(error -> CompletableFuture.completedFuture(refusal.apply(error)))
                        .orElseGet(start));
    }

    /** A node without a lease may have missed the change that gave the sender its names, so its refusal is not final. */
    private MergepoolException confirmRefusal(MergepoolException error) {
        try {
            catalog.checkLease();
            return error;
        } catch (MergepoolException leaseError) {
            return leaseError;
        }
    }

    private ShardResults refuseOperations(ShardOperations request, MergepoolException error) {
        ShardResult refusal = ShardErrors.createResult(confirmRefusal(ShardOutcome.requireRepeat(error)));
        return ShardResults.newBuilder()
                .setCallId(request.getCallId())
                .addAllResults(Collections.nCopies(request.getOperationsCount(), refusal))
                .build();
    }
}
