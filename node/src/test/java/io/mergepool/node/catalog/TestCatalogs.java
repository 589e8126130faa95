package io.mergepool.node.catalog;

import io.mergepool.common.Secrets;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.TenantTable;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.catalog.CatalogEditor;
import io.mergepool.shard.catalog.StreamCatalog;

/** Fills a {@link Catalog} that has no log. */
public final class TestCatalogs {
    private TestCatalogs() {}

    /** Creates a tenant with one table, whose shards have no owner. */
    public static TableDefinition createTable(Catalog catalog, TableSchema schema, int shardCount) {
        CatalogEdit creation = CatalogEdit.newBuilder()
                .setCreateTenant(CatalogEdit.CreateTenant.newBuilder()
                        .setTokenHash(Secrets.hashToken("token"))
                        .addImportedTables(TenantTable.newBuilder()
                                .setTableId(1)
                                .setName("items")
                                .setSchema(schema.toMessage())
                                .setShardCount(shardCount)))
                .build();
        catalog.setStreamCatalog(
                0,
                StreamCatalog.EMPTY.applyChange(CatalogEditor.evaluateEdit(StreamCatalog.EMPTY, "shop", 0, creation)
                        .orElseThrow()));
        return catalog.updateCatalog((_, builder) ->
                        builder.addTenantsBuilder().getPolicyBuilder().setTenantName("shop"))
                .join()
                .listTables()
                .getFirst()
                .definition();
    }
}
