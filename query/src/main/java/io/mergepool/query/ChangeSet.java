package io.mergepool.query;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The upserts and tombstones of one atomic change of a tenant's tables. It reserves their memory. For one thread at a time. */
public interface ChangeSet extends AutoCloseable {
    /**
     * Adds validated {@code rows}, which have the same leading columns of {@code table} in each call. The others are NULL. Of several rows with one key, the last one applies.
     * Blocks only once the rows exceed one commit record.
     */
    void addRows(TableDefinition table, RowBatch rows);

    /**
     * Removes the rows of all other shards from the changes of a single table, and returns the number of the remaining rows. The
     * commit still checks the table. May block like {@link #addRows}.
     *
     * @param isRetained is called only with the indexes of shards that have rows
     */
    long retainShards(IntPredicate isRetained);

    /** Adds a savepoint after the rows added so far. */
    void createSavepoint();

    /** Removes the last savepoint, and keeps its rows. */
    void releaseSavepoint();

    /** Discards the rows added since the last savepoint, which stays. Do not call it after a failed {@link #addRows}. */
    void rollBackToSavepoint();

    /**
     * Logs all rows or none, and completes when they are durable and visible. The result is the outcome of {@code header}, or
     * that of an earlier attempt. A call that has logged nothing may be repeated with another header.
     *
     * @param requestId has the request's fingerprint; null if the client sent none
     * @param header lacks the tenant, and the part of its identity that {@code requestId} gives. Its writes, if any, have
     *     only the snapshot sequences of shards
     */
    CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header);

    /** Releases the rows. Call it only while no commit is running. */
    @Override
    void close();
}
