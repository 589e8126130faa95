package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TRUNCATE, DROP PARTITION, retention, versioned deletes and the deletion of a tenant. */
@Timeout(120)
@SlowTest
class RowRemovalTest {
    @TempDir
    private static Path directory;

    private static TestGroup group;
    private static StorageNode node;

    @BeforeAll
    static void startGroup() throws IOException {
        group = new TestGroup(directory);
        node = group.startNode("a");
        group.startNode("b");
    }

    @AfterAll
    static void stopGroup() throws Exception {
        group.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INT            | TRUNCATE t                                        | 0
            BIGINT         | ALTER TABLE t DROP PARTITION (p = 1 + 1)          | 20
            VARCHAR        | ALTER TABLE t DROP PARTITION (P = '2')            | 20
            DECIMAL(30, 2) | ALTER TABLE t DROP PARTITION (p < 2.5)            | 10
            """)
    void removesRowsOnce(String type, String sql, long remainingCount) {
        MergepoolClient client =
                group.connect(node, group.createTenant(UUID.randomUUID().toString()));
        client.execute("CREATE TABLE t (k INT, p " + type + ", PRIMARY KEY (k, p)) PARTITION BY (p)");
        insertRows(client, "1", "2", "22");

        client.executeWithId("p", 1, sql);
        assertThat(countRows(client)).isEqualTo(remainingCount);
        insertRows(client, "2");
        client.executeWithId("p", 1, sql);

        assertThat(countRows(client)).isEqualTo(remainingCount + 10);
    }

    @Test
    void refusesAnInexactOrUnknownPartition() {
        MergepoolClient client = group.connect(node, group.createTenant("invalid"));
        client.execute("CREATE TABLE t (k INT, p INT, PRIMARY KEY (p, k)) PARTITION BY (p)");
        insertRows(client, "2");

        for (String action : List.of(
                "DROP PARTITION (p = 1.5)",
                "DROP PARTITION (k = 2)",
                "DROP PARTITION (p = NULL)",
                "DROP PARTITION (p = 2 OR p = 3)",
                "DROP PARTITION (p = (SELECT 2))",
                "SET (retention_days = 1)")) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.execute("ALTER TABLE t " + action));
        }

        assertThat(countRows(client)).isEqualTo(10);
        client.execute("ALTER TABLE t DROP PARTITION (p = ?)", 2L);
        assertThat(countRows(client)).isZero();
    }

    @Test
    void dropsExpiredDays() throws InterruptedException {
        MergepoolClient client = group.connect(node, group.createTenant("retention"));
        client.execute(
                "CREATE TABLE t (k INT, p TIMESTAMP, PRIMARY KEY (p, k)) PARTITION BY (p) WITH (shard_count = 2, retention_days = 30)");
        insertRows(client, "now()", "now() - INTERVAL 5 DAY", "now() - INTERVAL 29 DAY", "now() - INTERVAL 31 DAY");
        waitForRowCount(client, 30);
        client.executeWithId("p", 1, "ALTER TABLE t SET (retention_days = 0)");
        client.execute("ALTER TABLE t SET (retention_days = 7)");
        client.executeWithId("p", 1, "ALTER TABLE t SET (retention_days = 0)");

        waitForRowCount(client, 20);
    }

    @Test
    void deletedTenantLeavesNothingToItsSuccessor() {
        String create = "CREATE TABLE t (k INT, p INT, PRIMARY KEY (k, p))";
        MergepoolClient client = group.connect(node, group.createTenant("shop"));
        client.executeWithId("p", 1, create);
        insertRows(client, "1");
        long policyVersion = group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getUpdateTenantMethod(),
                        TenantUpdate.newBuilder().setTenantName("shop").build())
                .getVersion();
        TenantDeletion deletion = TenantDeletion.newBuilder()
                .setTenantName("shop")
                // As if the policy came from a node whose clock is a minute ahead.
                .setPolicyVersion(policyVersion + 60_000)
                .build();

        group.getAdmin().callAdmin(AdminServiceGrpc.getDeleteTenantMethod(), deletion);
        assertFails(ErrorCode.UNAUTHENTICATED, () -> countRows(client));
        assertThat(group.listKeys()).noneMatch(key -> key.contains("tenant-shop"));
        MergepoolClient successor = group.connect(node, group.createTenant("shop"));
        successor.executeWithId("p", 1, create);
        group.getAdmin().callAdmin(AdminServiceGrpc.getDeleteTenantMethod(), deletion);

        assertThat(countRows(successor)).isZero();
    }

    @Test
    void lateChangeNeitherOverwritesNorRevivesARow() {
        MergepoolClient client = group.connect(node, group.createTenant("feed"));
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, v BIGINT, n INT) WITH (version_column = v)");
        client.execute("INSERT INTO t VALUES (1, 5, 0), (2, 5, 0), (3, 5, 0), (1, 4, 9)");
        client.execute("DELETE FROM t WHERE k >= 2");
        client.execute("UPDATE t SET n = 1");
        try (BatchWriter writer = new BatchWriter(client, "t")) {
            writer.deleteRow(Map.of("k", 1, "v", 4L));
            writer.deleteRow(Map.of("k", 4, "v", 4L));
        }
        client.execute("ALTER TABLE t ADD COLUMN extra INT");
        client.execute("INSERT INTO t (k, v, n) VALUES (1, 3, 9), (2, 5, 9), (3, 6, 2), (4, 3, 9)");

        assertThat(client.queryRows("SELECT k, n FROM t ORDER BY k")).containsExactly(List.of(1, 1), List.of(3, 2));
        for (String sql : List.of(
                "UPDATE t SET v = 1",
                "ALTER TABLE t DROP COLUMN v",
                "INSERT INTO t (k) VALUES (1)",
                "CREATE TABLE u (k INT PRIMARY KEY) WITH (version_column = 'k')")) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.execute(sql));
        }
        try (BatchWriter writer = new BatchWriter(client, "t");
                IntVector keys = new IntVector("k", client.getAllocator());
                BitVector tombstones = new BitVector(MergepoolClient.DELETED_COLUMN, client.getAllocator())) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> writer.deleteRow(Map.of("k", 1)));
            keys.setSafe(0, 1);
            keys.setValueCount(1);
            tombstones.setSafe(0, 1);
            tombstones.setValueCount(1);
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.ingest("t", VectorSchemaRoot.of(keys, tombstones)));
        }
    }

    private static void insertRows(MergepoolClient client, String... partitions) {
        for (String partition : partitions) {
            client.execute("INSERT INTO t VALUES "
                    + IntStream.range(0, 10)
                            .mapToObj(key -> "(" + key + ", " + partition + ")")
                            .collect(Collectors.joining(", ")));
        }
    }

    private static long countRows(MergepoolClient client) {
        return (Long) client.queryRows("SELECT count(*) FROM t").getFirst().getFirst();
    }

    private static void waitForRowCount(MergepoolClient client, long expectedCount) throws InterruptedException {
        while (countRows(client) > expectedCount) {
            Thread.sleep(50);
        }
        assertThat(countRows(client)).isEqualTo(expectedCount);
    }
}
