package io.mergepool.node.catalog;

import io.mergepool.query.CatalogView;
import io.mergepool.query.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The tables of the tenant that has {@code tenantName} in {@code snapshot}. */
record TenantCatalogView(Tables tables, CatalogSnapshot snapshot, String tenantName) implements CatalogView {
    @Override
    public long getVersion() {
        return snapshot.getCatalogVersion(tenantName);
    }

    @Override
    public Optional<TableDefinition> findTable(String tableName) {
        Optional<CatalogSnapshot.Table> table = snapshot.findTable(tenantName, tableName);
        table.ifPresent(tables::awaitPlacement);
        return table.map(CatalogSnapshot.Table::definition);
    }

    @Override
    public List<TableDefinition> listTables() {
        return snapshot.listTables().stream()
                .map(CatalogSnapshot.Table::definition)
                .filter(table -> table.tenantName().equals(tenantName))
                .sorted(Comparator.comparing(TableDefinition::name))
                .toList();
    }
}
