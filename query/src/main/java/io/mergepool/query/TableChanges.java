package io.mergepool.query;

import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.StatementRecord;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations of a {@link Warehouse} that commit changes, and that ask about earlier ones. */
public interface TableChanges {

    /** Returns a change set of any size, whose rows the pool sorts. See {@link Session#createChangeSet}. */
    ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck);

    /** Sends {@code writes}, which are of distinct tables, in one record. The contract is that of {@link ChangeSet#commitChanges}. */
    CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header);

    /** Returns whether a statement may have an unexpired statement record from before format version 4. */
    boolean mayHaveLegacyStatements();

    /** Returns the row count of the statement of {@code record} if the catalog and the shards show that it is complete. Blocks. */
    default OptionalLong findLegacyRowCount(StatementRecord record, RequestId requestId) {
        return OptionalLong.empty();
    }

    /** Asks the shards of {@code table} about a request. The result is complete at once unless one of them may have it. */
    default CompletableFuture<LedgerOutcomes> findLedgerOutcomes(TableDefinition table, RequestId requestId) {
        return CompletableFuture.completedFuture(LedgerOutcomes.NONE);
    }

    /**
     * Returns whether the log has committed a request, and changes nothing.
     *
     * @param identity lacks the part that {@code requestId} gives
     */
    default CompletableFuture<Boolean> isRequestLogged(RequestId requestId, RequestIdentity identity) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns the highest batch number of the producer's statements. An empty {@code tableName} stands for all. */
    CompletableFuture<OptionalLong> findLastStatementNumber(String tableName, String producerId);

    /** Returns the highest batch number of {@code producerId} in the changes of {@code table}. */
    CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId);
}
