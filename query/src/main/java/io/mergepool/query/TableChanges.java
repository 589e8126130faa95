package io.mergepool.query;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a {@link Warehouse} that change tables. Each is idempotent, given the same ids. If the table no longer has
 * the given name, it changes nothing and fails with NOT_FOUND, whose cause is a {@link StaleNameException}.
 */
public interface TableChanges {
    /** Returns the id of a table, even of one that is being dropped, from the current catalog. */
    OptionalLong readTableId(String tenantName, String tableName);

    /** Commits validated {@code rows} as a blind write. Completes when all are durable and visible. */
    default CompletableFuture<Void> write(TableDefinition table, RowBatch rows, @Nullable RequestId requestId) {
        CommitRequest.Builder header = CommitRequest.newBuilder();
        header.getRecordBuilder()
                .setRequest(RequestIdentity.newBuilder().setTableId(table.tableId()))
                .setOutcome(CommitOutcome.newBuilder().setRowCount(rows.rowCount()));
        return commitRecord(List.of(new TableRows(table, rows)), requestId, header.build())
                .thenRun(() -> {});
    }

    /** Returns a change set of any size, whose rows the pool sorts. See {@link Session#createChangeSet}. */
    ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck);

    /** Sends {@code writes}, which are of distinct tables, in one record. The contract is that of {@link ChangeSet#commitChanges}. */
    CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header);

    /** Returns whether an INSERT of constants may have an unexpired statement record from before format version 4. */
    boolean mayHaveLegacyStatements();

    /** Returns the highest batch number of the producer's INSERT statements of constants. An empty {@code tableName} stands for all. */
    CompletableFuture<OptionalLong> findLastInsertNumber(String tableName, String producerId);

    /**
     * Changes nothing. Fails with RETRY_LATER if a shard would now refuse a write, and with the statement's error if
     * its mutation, which may be empty, is invalid for a row. A shard that has applied {@code requestId} passes.
     *
     * @param mutationsByShard the bytes from which the SQL service on each owner rebuilds the RowMutation
     */
    CompletableFuture<Void> checkShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, @Nullable RequestId requestId);

    /**
     * Applies the next part of an UPDATE or DELETE to each shard, and returns the outcomes by shard index.
     *
     * @param isChecked whether a shard that has to skip a row changes the others. If not, it changes none
     */
    CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, boolean isChecked, RequestId requestId);

    /**
     * Changes nothing, and returns by shard index what each of those shards has applied of {@code requestId}, whatever the
     * table's name is now. An outcome has no error, and counts rows only for an UPDATE or DELETE. First blocks for the changes
     * that still run under outdated names. The outcomes are final: if one is incomplete, the request is refused from then on.
     */
    CompletableFuture<Map<Integer, ShardOutcome>> findOutcomes(
            TableDefinition table, Set<Integer> shardIndexes, RequestId requestId);

    /** Returns the highest batch number of {@code producerId} in the changes of {@code table}. */
    CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId);

    /** Returns by shard index a sequence that covers the acknowledged writes, and no write that a later query lacks. */
    CompletableFuture<Map<Integer, Long>> readLastSequences(TableDefinition table);
}
