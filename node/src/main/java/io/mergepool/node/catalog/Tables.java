package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.query.CatalogView;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.shard.ShardHost;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Finds and edits a group's tables. Methods may block. */
public final class Tables {
    /** A column in the catalog, in the manifests and in the decoded schema. */
    private static final long COLUMN_BYTES = 512;

    private static final Duration DROP_POLL_INTERVAL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final CatalogLog log;
    private final CatalogReconciler reconciler;
    private final Peers peers;

    public Tables(Catalog catalog, CatalogLog log, CatalogReconciler reconciler, Peers peers) {
        this.catalog = catalog;
        this.log = log;
        this.reconciler = reconciler;
        this.peers = peers;
    }

    /** Keeps the heap size of the tables' schemas reserved. */
    public void reserveSchemas(MemoryManager memory, ShardHost host) {
        MemoryReservation reservation = memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.METADATA);
        Consumer<CatalogSnapshot> resize = snapshot -> reservation.setBytes(COLUMN_BYTES
                * snapshot.listTables().stream()
                        .mapToLong(table -> table.entry().getSchema().getColumnsCount())
                        .sum());
        catalog.addChangeListener(resize);
        host.getCatalogs().addChangeListener(_ -> resize.accept(catalog.getSnapshot()));
        var _ = host.getTermination().thenRun(reservation::close);
    }

    /** Returns {@code edit} with the values that its sender chooses. */
    public CatalogEdit prepareEdit(String tenantName, CatalogEdit edit) {
        CatalogEdit.Builder prepared = edit.toBuilder();
        if (edit.hasCreateTable()) {
            prepared.getCreateTableBuilder()
                    .setTableId(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                    .setMemberCount(catalog.getSnapshot().getMessage().getMembersCount());
        } else if (edit.hasAddColumn()) {
            // The lookup places the table, so that owners consume the edit's log entries. No table has the id 0.
            prepared.setTableId(findTable(log.readTenant(tenantName), tenantName, edit.getTableName())
                    .map(TableDefinition::tableId)
                    .orElse(0L));
        }
        return prepared.build();
    }

    /** Returns a test for the id of the table that {@code edit} is about to drop. It accepts any id if this node's replica lacks the name. */
    public LongPredicate createTableFilter(String tenantName, CatalogEdit edit) {
        return catalog.getSnapshot()
                .findTable(tenantName, edit.getTableName())
                .<LongPredicate>map(
                        table -> tableId -> tableId == table.definition().tableId())
                .orElse(_ -> true);
    }

    /**
     * Returns once the placement follows the committed {@code edit}, and the nodes that can be reached have read it. Fails only with UNAVAILABLE.
     *
     * @param tableFilter the result of {@link #createTableFilter} before the commit
     */
    public void completeEdit(String tenantName, CatalogEdit edit, LongPredicate tableFilter) {
        try {
            peers.publishStream(catalog.getSnapshot().getHomeStream(tenantName));
            if (edit.hasCreateTable()) {
                catalog.getSnapshot().findTable(tenantName, edit.getTableName()).ifPresent(this::awaitPlacement);
            } else if (edit.hasDropTable()) {
                reconciler.dropPlacements(tenantName);
                awaitDrops(tenantName, tableFilter);
            }
        } catch (RuntimeException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The change of table %s is committed, but its shards do not reflect it yet: %s"
                            .formatted(
                                    edit.getTableName(),
                                    GrpcErrors.toMergepoolException(error).getMessage()),
                    error);
        }
    }

    /** Blocks until the owners have marked dropped every manifest of the tenant's tables that are being dropped and match {@code tableFilter}. */
    public void awaitDrops(String tenantName, LongPredicate tableFilter) {
        long deadlineNanos = System.nanoTime() + Futures.REQUEST_TIMEOUT.toNanos();
        for (CatalogTable placement : catalog.getSnapshot().getMessage().getTablesList()) {
            while (placement.getIsDropping()
                    && placement.getTenantName().equals(tenantName)
                    && tableFilter.test(placement.getTableId())
                    && catalog.getSnapshot()
                            .findPlacement(placement.getTableId())
                            .isPresent()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "The table with table_id=%d is still being dropped after %d s; repeat the statement"
                                    .formatted(placement.getTableId(), Futures.REQUEST_TIMEOUT.toSeconds()));
                }
                Uninterruptibles.sleepUninterruptibly(DROP_POLL_INTERVAL);
            }
        }
    }

    /** Throws UNAUTHENTICATED unless {@code snapshot} has the token of {@code caller}, which proves that the name is its tenant's. */
    public CatalogView createView(CatalogSnapshot snapshot, TenantCredential caller) {
        caller.checkToken(snapshot);
        return new TenantCatalogView(this, snapshot, caller.tenantName());
    }

    /** Completes with the current catalog of {@code caller}. */
    public CompletableFuture<CatalogView> readView(TenantCredential caller) {
        return log.confirmTenant(caller.tenantName()).thenApply(snapshot -> createView(snapshot, caller));
    }

    void awaitPlacement(CatalogSnapshot.Table table) {
        if (!isPlaced(catalog.getSnapshot(), table)) {
            reconciler.placeTable(table.definition().tenantName(), table.entry());
        }
    }

    private static boolean isPlaced(CatalogSnapshot snapshot, CatalogSnapshot.Table table) {
        return snapshot.findPlacement(table.definition().tableId()).isPresent();
    }

    /** Returns whether a lookup in {@code snapshot} finds the table without blocking. */
    public static boolean isTableCached(CatalogSnapshot snapshot, String tenantName, String tableName) {
        return snapshot.findTable(tenantName, tableName)
                .filter(table -> isPlaced(snapshot, table))
                .isPresent();
    }

    /** Looks the name up in the current catalog of whichever tenant has {@code tenantName}. */
    public TableDefinition readTable(String tenantName, String tableName) {
        catalog.checkLease();
        return findTable(log.readTenant(tenantName), tenantName, tableName)
                .or(() -> {
                    // This node may know only an earlier tenant of that name, or none.
                    var _ = catalog.readSnapshot();
                    return findTable(log.readTenant(tenantName), tenantName, tableName);
                })
                .orElseThrow(() -> SqlErrors.createTableNotFound(tableName));
    }

    private Optional<TableDefinition> findTable(CatalogSnapshot snapshot, String tenantName, String tableName) {
        return new TenantCatalogView(this, snapshot, tenantName).findTable(tableName);
    }

    /** Returns a snapshot with the tenant's current catalog. */
    public CatalogSnapshot readTenant(String tenantName) {
        return log.readTenant(tenantName);
    }
}
