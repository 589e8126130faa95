package io.mergepool.query;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.protocol.ScanRequest;
import java.util.List;
import java.util.Optional;

/**
 * A node group's tables, wherever their shards are. Thread-safe. Errors are MergepoolExceptions. Table names match
 * without regard to case.
 *
 * <p>{@link #findTable} may return a table that another node has dropped. An operation on it then fails with NOT_FOUND
 * and refreshes the catalog, so the caller plans the statement once more.
 */
public interface Warehouse extends TableChanges {
    /** Returns the name of the tenant that owns {@code token}, or throws UNAUTHENTICATED. */
    String authenticateTenant(String token);

    Optional<TableDefinition> findTable(String tenantName, String tableName);

    List<TableDefinition> listTables(String tenantName);

    /**
     * Returns the final result over all shards: merged in key order if requested, limited, and with aggregates
     * combined. Every shard's snapshot is taken before the first batch is returned.
     */
    BatchIterator scan(TableDefinition table, ScanRequest request);

    /** Blocks until every shard of {@code table} has a snapshot. */
    TableSnapshot openSnapshot(TableDefinition table);
}
