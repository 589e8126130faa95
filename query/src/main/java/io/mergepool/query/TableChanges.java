package io.mergepool.query;

import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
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

    /** Returns the highest batch number of the producer's statements. An empty {@code tableName} stands for all. */
    CompletableFuture<OptionalLong> findLastStatementNumber(String tableName, String producerId);

    /** Returns the highest batch number of {@code producerId} in the changes of {@code table}. */
    CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId);
}
