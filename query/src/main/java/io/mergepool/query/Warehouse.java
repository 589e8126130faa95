package io.mergepool.query;

import io.mergepool.format.Column;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node group's tables, wherever their shards are. Thread-safe. Errors are MergepoolExceptions. */
public interface Warehouse extends TableChanges {
    /** Throws UNAUTHENTICATED unless a tenant owns {@code token}. */
    TenantAccess authenticateTenant(String token);

    /** Blocks for {@link #startCatalogRead}. */
    CatalogView readCatalog();

    /**
     * Completes, on a thread that must not block, with a version of the caller's catalog that has every edit acknowledged before this call. Fails
     * with UNAUTHENTICATED if that version has revoked the caller's token.
     */
    CompletableFuture<CatalogView> startCatalogRead();

    /**
     * Returns this node's replica without blocking. It may lack acknowledged edits, so only the frontend's RequestCatalog may use it.
     * An operation on an outdated definition fails with STALE_CATALOG, and updates the replica.
     */
    CatalogView getUnconfirmedCatalog();

    /** Returns the names and types that dropped and renamed columns of {@code table} had, oldest first. Does not block. */
    default List<Column> listFormerColumns(TableDefinition table) {
        return List.of();
    }
}
