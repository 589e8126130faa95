package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Secrets;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantTable;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tables and the token of a tenant from before format version 4 enter the log, whichever step a kill interrupts. */
@Timeout(120)
@SlowTest
class CatalogImportTest {
    @AutoClose
    private TestGroup group;

    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

    @AutoClose
    private Catalog catalog;

    private String token;

    /** Another tenant_id hides the tenant's catalog in the log, and the group's object gets the legacy fields. */
    @BeforeEach
    void createLegacyTenant(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        catalog = new Catalog("default", group.store, loop);
        StorageNode node = group.startNode("old");
        token = group.createTenant("shop");
        MergepoolClient client = group.connect(node, token);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, old_name INT)");
        client.execute("INSERT INTO t VALUES (1, 10)");
        TenantTable table =
                node.getCatalogLog().readTenant("shop").listTables().getFirst().entry();
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();
        catalog.applyUpdate(null, (_, builder) -> {
            builder.getTenantsBuilder(0).setTenantId(0).setTokenHash(Secrets.hashToken(token));
            builder.getTablesBuilder(0)
                    .clearCatalogVersion()
                    .setLegacyName("t")
                    .setLegacySchema(table.getSchema())
                    .addAllLegacyColumnNames(List.of("k", "amount"));
        });
    }

    private boolean hasLegacyFields() {
        GroupCatalog stored = catalog.readSnapshot().getMessage();
        return !stored.getTenants(0).getTokenHash().isEmpty()
                || stored.getTablesList().stream().anyMatch(CatalogTable::hasLegacySchema);
    }

    private void awaitEndOfImport() throws InterruptedException {
        while (hasLegacyFields()) {
            Thread.sleep(20);
        }
    }

    @Test
    void importsWithoutClientRequest() throws Exception {
        StorageNode node = group.startNode("a");

        awaitEndOfImport();

        assertThat(group.connect(node, token).queryRows("SELECT k, amount FROM t"))
                .containsExactly(List.of(1, 10));
    }

    /** The held request reaches the store after the import is complete and the table has changed. */
    @ParameterizedTest
    @CsvSource({"putIfAbsent, /slots/", "putIfMatch, /catalog/"})
    void survivesKillAndLateRequest(String methodName, String keyPart) throws Exception {
        StorageNode killedNode = group.startNode("killed");
        StoreGate gate = group.holdRequests("killed"::equals, methodName, keyPart);
        MergepoolClient killedClient = group.connect(killedNode, token);
        var _ = CompletableFuture.runAsync(() -> killedClient.queryRows("SELECT 1"), Thread::startVirtualThread);
        gate.arrival().join();
        group.disconnectedNodeNames.add("killed");
        assertThat(hasLegacyFields()).isTrue();

        StorageNode node = group.startNode("b");
        MergepoolClient client = group.connect(node, token);
        client.execute("ALTER TABLE t RENAME TO u");
        client.execute("INSERT INTO u VALUES (2, 20)");
        gate.release().complete(null);
        awaitEndOfImport();

        assertThat(client.queryRows("SELECT k, amount FROM u ORDER BY k"))
                .containsExactly(List.of(1, 10), List.of(2, 20));
        assertFails(ErrorCode.NOT_FOUND, () -> client.queryRows("SELECT * FROM t"));
    }

    @Test
    void hidesColumnThatNoShardHasYet() throws Exception {
        catalog.applyUpdate(
                null,
                (_, builder) -> builder.getTablesBuilder(0)
                        .getLegacySchemaBuilder()
                        .addColumns(new Column("note", ColumnType.VARCHAR, true).toMessage()));
        MergepoolClient client = group.connect(group.startNode("a"), token);

        client.execute("INSERT INTO t VALUES (2, 20)");
        assertThat(client.queryRows("SELECT * FROM t ORDER BY k")).containsExactly(List.of(1, 10), List.of(2, 20));
        client.execute("ALTER TABLE t ADD COLUMN note INT");
        client.execute("UPDATE t SET note = k");

        assertThat(client.queryRows("SELECT * FROM t ORDER BY k"))
                .containsExactly(List.of(1, 10, 1), List.of(2, 20, 2));
    }

    /** The tenant was imported into stream 1, and an assignment by the members of the restored object would select stream 0. */
    @Test
    void restoredObjectKeepsTokenAndTablesOfLog() throws Exception {
        GroupCatalog legacyObject = catalog.readSnapshot().getMessage();
        catalog.applyUpdate(null, (_, builder) -> builder.getTenantsBuilder(0).setHomeStreamIndex(1));
        StorageNode node = group.startNode("a");
        group.connect(node, token).execute("ALTER TABLE t RENAME TO u");
        String newToken = new TenantChanges(group.connect(node, group.secrets.adminToken())).rotateToken("shop");
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();

        catalog.applyUpdate(
                null,
                (_, builder) -> builder.setTenants(
                                0, legacyObject.getTenants(0).toBuilder().clearHomeStreamIndex())
                        .setTables(0, legacyObject.getTables(0)));
        StorageNode restoredNode = group.startNode("b");

        assertFails(
                ErrorCode.UNAUTHENTICATED,
                () -> group.connect(restoredNode, token).queryRows("SHOW TABLES"));
        assertThat(group.connect(restoredNode, newToken).queryRows("SELECT * FROM u"))
                .containsExactly(List.of(1, 10));
    }

    @Test
    void truncationMayBeFirstRequest() throws Exception {
        MergepoolClient client = group.connect(group.startNode("a"), token);

        client.execute("TRUNCATE t");

        assertThat(client.queryRows("SELECT * FROM t")).isEmpty();
    }
}
