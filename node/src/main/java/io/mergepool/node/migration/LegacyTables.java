package io.mergepool.node.migration;

import com.google.protobuf.UnknownFieldSet;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantTable;
import java.util.List;

/** The table definitions that the group's catalog object held before format version 4. */
public final class LegacyTables {
    private LegacyTables() {}

    /**
     * Returns the tables with which a tenant enters its home stream. An unfinished DROP TABLE or RENAME TO counts as complete. The
     * column of an unfinished ADD COLUMN, which only some shards may have, stays without a name.
     */
    public static List<TenantTable> listTables(GroupCatalog catalog, String tenantName) {
        return catalog.getTablesList().stream()
                .filter(table ->
                        table.getTenantName().equals(tenantName) && table.hasLegacySchema() && !table.getIsDropping())
                .map(table -> TenantTable.newBuilder()
                        .setTableId(table.getTableId())
                        .setName(table.getLegacyName())
                        .setSchema(table.getLegacySchema())
                        .setShardCount(table.getNodeNamesCount())
                        .addAllColumnNames(table.getLegacyColumnNamesList())
                        .addAllFormerColumns(table.getLegacyFormerColumnsList())
                        .setRetentionDays(table.getLegacyRetentionDays())
                        .build())
                .toList();
    }

    /** Leaves only the placement of a tenant's tables. Call once its home stream has them. */
    public static void clearDefinitions(GroupCatalog.Builder catalog, String tenantName) {
        catalog.getTablesBuilderList().stream()
                .filter(table -> table.getTenantName().equals(tenantName))
                .forEach(table -> table.clearLegacyName()
                        .clearLegacySchema()
                        .clearLegacyColumnNames()
                        .clearLegacyFormerColumns()
                        .clearLegacyRetentionDays()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance()));
    }
}
