package io.mergepool.query;

import io.mergepool.format.Column;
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
    /** Throws UNAUTHENTICATED unless a tenant owns {@code token}. */
    TenantAccess authenticateTenant(String token);

    Optional<TableDefinition> findTable(String tenantName, String tableName);

    List<TableDefinition> listTables(String tenantName);

    /** Returns the names and types that dropped and renamed columns of {@code table} had, oldest first. Does not block. */
    default List<Column> listFormerColumns(TableDefinition table) {
        return List.of();
    }

    /** Returns the version of the caller's catalog that lookups use now. Does not block. */
    default long getCatalogVersion() {
        return 0;
    }

    /** Makes lookups include every edit that was acknowledged before this call, and returns {@link #getCatalogVersion}. */
    default long readCatalogVersion() {
        return getCatalogVersion();
    }
}
