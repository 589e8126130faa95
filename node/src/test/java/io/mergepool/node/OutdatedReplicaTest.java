package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Secrets;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.node.catalog.CatalogLog;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.Text;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without shards gets a request after edits of which nobody has notified it, and before its next poll. */
@Timeout(120)
@SlowTest
class OutdatedReplicaTest {
    @AutoClose
    private TestGroup group;

    private CatalogLog log;
    private StorageNode staleNode;
    private String token;
    private MergepoolClient client;
    private MergepoolClient staleClient;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        StorageNode owner = group.startNode("a");
        log = owner.getCatalogLog();
        token = group.createTenant("shop");
        client = group.connect(owner, token);
        staleNode = group.startNode("b");
        group.drainNode("b");
        staleClient = group.connect(staleNode, token);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, legacy INT) WITH (shard_count = 1)");
        client.execute("CREATE TABLE staging (k BIGINT PRIMARY KEY, body VARCHAR) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (1, 1)");
        client.execute("INSERT INTO staging VALUES (5000000000, 'new')");
        assertThat(staleClient.queryRows("SELECT k FROM t WHERE k = ?", 1)).hasSize(1);
    }

    private void commitEdit(CatalogEdit.Builder edit) {
        log.commitEdit(log.readTenant("shop").findTenant("shop").orElseThrow(), edit);
    }

    private void renameTable(String name, String newName) {
        commitEdit(CatalogEdit.newBuilder()
                .setTableName(name)
                .setRenameTable(CatalogEdit.RenameTable.newBuilder().setNewName(newName)));
    }

    private void swapTables() {
        renameTable("t", "retired");
        renameTable("staging", "t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        [[5000000000, new]] | SELECT * FROM t
        [[new]]             | SELECT body FROM t
        [[5000000000]]      | SELECT k FROM t WHERE k = 5000000000
        [[1]]               | SELECT count(*) FROM t WHERE k > 4000000000
        [[1]]               | SELECT legacy FROM retired
        """)
    void queryReadsTableThatHasTheName(String expectedRows, String sql) {
        swapTables();

        assertThat(staleClient.queryRows(sql)).hasToString(expectedRows);
    }

    @Test
    void cachedTemplateReadsTableThatHasTheName() {
        swapTables();

        assertThat(staleClient.queryRows("SELECT k FROM t WHERE k = ?", 5000000000L))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DESCRIBE t", "SHOW TABLES"})
    void metadataIsCurrent(String sql) {
        swapTables();

        assertThat(staleClient.queryRows(sql)).isEqualTo(client.queryRows(sql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        [[2, null], [5000000000, new]] | INSERT INTO t (k) VALUES (2)
        [[5000000000, set]]            | UPDATE t SET body = 'set'
        []                             | DELETE FROM t
        []                             | DELETE FROM t WHERE k = 5000000000
        []                             | TRUNCATE t
        """)
    void statementChangesTableThatHasTheName(String expectedRows, String sql) {
        swapTables();

        staleClient.execute(sql);

        assertThat(client.queryRows("SELECT * FROM t ORDER BY k")).hasToString(expectedRows);
        assertThat(client.queryRows("SELECT * FROM retired")).containsExactly(List.of(1, 1));
    }

    @Test
    void ingestWritesToTableThatHasTheName() throws Exception {
        swapTables();

        try (VectorSchemaRoot rows = VectorSchemaRoot.of(
                new BigIntVector("k", client.getAllocator()), new VarCharVector("body", client.getAllocator()))) {
            ((BigIntVector) rows.getVector(0)).setSafe(0, 2);
            ((VarCharVector) rows.getVector(1)).setSafe(0, new Text("ingested"));
            rows.setRowCount(1);
            staleClient.withRetryTimeout(Duration.ofSeconds(30)).ingest("t", rows);
        }

        assertThat(client.queryRows("SELECT body FROM t WHERE k < 100")).containsExactly(List.of("ingested"));
        assertThat(client.queryRows("SELECT * FROM retired")).containsExactly(List.of(1, 1));
    }

    @Test
    void updateKeepsAddedColumn() {
        commitEdit(CatalogEdit.newBuilder()
                .setTableName("t")
                .setAddColumn(CatalogEdit.AddColumn.newBuilder()
                        .setColumn(new Column("added", ColumnType.INT, true).toMessage())));
        client.execute("UPDATE t SET added = 7");

        staleClient.execute("UPDATE t SET legacy = 2");

        assertThat(staleClient.queryRows("SELECT * FROM t")).containsExactly(List.of(1, 2, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t", "DESCRIBE t", "INSERT INTO t VALUES (2, 2)", "DROP TABLE t"})
    void refusesRotatedToken(String sql) {
        rotateToken();

        assertFails(ErrorCode.UNAUTHENTICATED, () -> {
            if (SqlParser.parseStatement(sql).isQuery()) {
                staleClient.queryRows(sql);
            } else {
                staleClient.execute(sql);
            }
        });

        assertThat(group.connect(staleNode, "rotated").queryRows("SELECT k FROM t"))
                .containsExactly(List.of(1));
    }

    @Test
    void adminServiceRefusesRotatedToken() {
        rotateToken();

        assertFails(
                ErrorCode.UNAUTHENTICATED,
                () -> staleClient.callAdmin(
                        AdminServiceGrpc.getGetManifestsMethod(),
                        TableReference.newBuilder().setTableName("t").build()));
    }

    /** The first attempt's node has logged the tenant and removed its hash from the group's object, and has notified nobody. */
    @Test
    void repeatedTenantCreationSucceeds() {
        ByteString tokenHash = Secrets.hashToken("first");
        CatalogTenant tenant = CatalogTenant.newBuilder()
                .setPolicy(TenantPolicy.newBuilder().setTenantName("other").setWeight(1))
                .setTenantId(7)
                .setHomeStreamIndex(0)
                .build();
        var _ = staleNode.getCatalog().applyUpdate(null, (_, builder) -> builder.addTenants(tenant));
        var _ = staleNode.getCatalogLog().readTenant("shop");
        log.commitEdit(
                tenant,
                CatalogEdit.newBuilder()
                        .setCreateTenant(CatalogEdit.CreateTenant.newBuilder().setTokenHash(tokenHash)));

        group.connect(staleNode, group.secrets.adminToken())
                .callAdmin(
                        AdminServiceGrpc.getCreateTenantMethod(),
                        TenantUpdate.newBuilder()
                                .setTenantName("other")
                                .setTokenHash(tokenHash)
                                .build());

        assertThat(group.connect(staleNode, "first").queryRows("SHOW TABLES")).isEmpty();
    }

    private void rotateToken() {
        commitEdit(CatalogEdit.newBuilder()
                .setSetToken(CatalogEdit.SetToken.newBuilder().setTokenHash(Secrets.hashToken("rotated"))));
    }

    /** The node that has logged these edits fails before it changes the manifests and the placement. */
    @Test
    void reconcilerCompletesCreationAndDrop() throws InterruptedException {
        long droppedId = log.readTenant("shop")
                .findTable("shop", "t")
                .orElseThrow()
                .definition()
                .tableId();
        commitEdit(CatalogEdit.newBuilder().setTableName("t").setDropTable(CatalogEdit.DropTable.getDefaultInstance()));
        commitEdit(CatalogEdit.newBuilder()
                .setTableName("t")
                .setCreateTable(CatalogEdit.CreateTable.newBuilder()
                        .setTableId(7)
                        .setSchema(new TableSchema(
                                        List.of(new Column("k", ColumnType.INT, false)),
                                        List.of(0),
                                        OptionalInt.empty())
                                .toMessage())));

        while (log.readTenant("shop").findPlacement(droppedId).isPresent()
                || log.readTenant("shop").findPlacement(7).isEmpty()) {
            Thread.sleep(20);
        }

        assertThat(staleClient.execute("INSERT INTO t VALUES (1)")).isOne();
    }
}
