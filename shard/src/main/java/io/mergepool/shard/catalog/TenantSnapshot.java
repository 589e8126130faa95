package io.mergepool.shard.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergepool.common.Identifiers;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.protocol.TenantTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** One version of a tenant's catalog, with indexes. Immutable. */
public final class TenantSnapshot {
    private final TenantCatalog message;
    private final ImmutableMap<Long, TenantTable> tablesById;
    private final ImmutableMap<String, TenantTable> tablesByName;

    TenantSnapshot(TenantCatalog message) {
        this.message = message;
        this.tablesById = Maps.uniqueIndex(message.getTablesList(), TenantTable::getTableId);
        this.tablesByName =
                Maps.uniqueIndex(message.getTablesList(), table -> Identifiers.normalizeName(table.getName()));
    }

    public TenantCatalog getMessage() {
        return message;
    }

    public Optional<TenantTable> findTable(long tableId) {
        return Optional.ofNullable(tablesById.get(tableId));
    }

    /** Ignores the case of {@code tableName}. */
    public Optional<TenantTable> findTable(String tableName) {
        return Optional.ofNullable(tablesByName.get(Identifiers.normalizeName(tableName)));
    }

    TenantSnapshot applyChange(CatalogChange change) {
        Map<Long, TenantTable> tables = new LinkedHashMap<>(change.getTenant().getIsDeleted() ? Map.of() : tablesById);
        change.getTenant().getTablesList().forEach(table -> tables.put(table.getTableId(), restoreColumns(table)));
        if (change.hasDroppedTableId()) {
            tables.remove(change.getDroppedTableId());
        }
        return new TenantSnapshot(replaceTables(change.getTenant(), tables.values()));
    }

    private TenantTable restoreColumns(TenantTable changedTable) {
        if (changedTable.hasSchema()) {
            return changedTable;
        }
        TenantTable previous = findTable(changedTable.getTableId()).orElseThrow();
        return changedTable.toBuilder()
                .setSchema(previous.getSchema())
                .addAllColumnNames(previous.getColumnNamesList())
                .addAllFormerColumns(previous.getFormerColumnsList())
                .build();
    }

    /** Returns this tenant's part of a CatalogDelta. */
    TenantCatalog createDelta(long startVersion) {
        return replaceTables(
                message,
                Lists.transform(
                        message.getTablesList(),
                        table -> table.getVersion() > startVersion
                                ? table
                                : TenantTable.newBuilder()
                                        .setTableId(table.getTableId())
                                        .build()));
    }

    TenantSnapshot applyDelta(TenantCatalog delta) {
        return new TenantSnapshot(replaceTables(
                delta,
                Lists.transform(
                        delta.getTablesList(),
                        table -> table.getVersion() > 0
                                ? table
                                : findTable(table.getTableId()).orElseThrow())));
    }

    private static TenantCatalog replaceTables(TenantCatalog tenant, Iterable<TenantTable> tables) {
        return tenant.toBuilder().clearTables().addAllTables(tables).build();
    }
}
