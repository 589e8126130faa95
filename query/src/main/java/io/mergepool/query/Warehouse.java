package io.mergepool.query;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node group's tables, wherever their shards are. Thread-safe. Errors are MergepoolExceptions. Table names match
 * without regard to case.
 *
 * <p>{@link #findTable} may return a table that another node has dropped. An operation on it then fails with NOT_FOUND
 * and refreshes the catalog, so the caller plans the statement once more.
 */
public interface Warehouse {
    /** Returns the name of the tenant that owns {@code token}, or throws UNAUTHENTICATED. */
    String authenticateTenant(String token);

    /** Throws ALREADY_EXISTS if the name is in use. */
    TableDefinition createTable(String tenantName, String tableName, TableSchema schema, OptionalInt shardCount);

    /** Throws NOT_FOUND if there is no such table. */
    void dropTable(String tenantName, String tableName);

    Optional<TableDefinition> findTable(String tenantName, String tableName);

    List<TableDefinition> listTables(String tenantName);

    /** Applies validated {@code rows} atomically per shard. Completes when all are durable and visible. */
    CompletableFuture<Void> write(TableDefinition table, RowBatch rows, @Nullable RequestId requestId);

    /**
     * Returns the final result over all shards: merged in key order if requested, limited, and with aggregates
     * combined. Every shard's snapshot is taken before the first batch is returned.
     */
    BatchIterator scan(TableDefinition table, ScanRequest request);

    /** Blocks until every shard of {@code table} has a snapshot. */
    TableSnapshot openSnapshot(TableDefinition table);

    /**
     * Runs an UPDATE or DELETE on the shards' owners, atomically per shard, and returns the number of changed rows.
     *
     * @param encodedMutation the bytes from which the SQL service on each owner rebuilds the RowMutation
     */
    CompletableFuture<Long> mutate(TableDefinition table, byte[] encodedMutation, @Nullable RequestId requestId);
}
