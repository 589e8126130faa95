package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** ALTER TABLE on real nodes, with rows in memory and in base files of every earlier width. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class AlterTableTest {
    private static final int ROW_COUNT = 100_000;

    private TestCluster cluster;
    private String tenantName;
    private MergepoolClient client;

    @BeforeEach
    void createTable(TestCluster sharedCluster) throws Exception {
        cluster = sharedCluster;
        tenantName = cluster.createTenantWithOrders();
        client = cluster.getLocalCluster().connect(cluster.getLocalCluster().loadTenantToken(tenantName));
        client.execute("CREATE TABLE t (note VARCHAR NOT NULL, k BIGINT PRIMARY KEY, n INT) WITH (shard_count = 2)");
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void readsAndMergesFilesOfEveryWidth() throws Exception {
        client.execute("""
                INSERT INTO t WITH d (i) AS (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9))
                SELECT sqrt(k) || ' ' || ln(k) || ' ' || log(k), k, 1 FROM (SELECT row_number() OVER () AS k FROM d, d b, d c, d e, d f)""");
        compactTable();
        for (String column : List.of("s VARCHAR", "w DECIMAL(30, 1)", "b BOOLEAN", "d DATE", "x DOUBLE")) {
            client.execute("ALTER TABLE t ADD COLUMN " + column);
        }
        client.execute("INSERT INTO t VALUES ('new', 0, 1, 'a', 1.5, TRUE, '2026-11-11', 0.5)");
        client.execute("UPDATE t SET s = 'b' WHERE k = 50000 AND w IS NULL");
        client.execute("ALTER TABLE t DROP COLUMN note");
        client.execute("ALTER TABLE t ADD note INT");
        client.execute("ALTER TABLE t RENAME k TO id");
        client.execute("INSERT INTO t (id, note) VALUES (-1, 7)");
        client.execute("UPDATE t SET n = 2 WHERE id < 1");

        for (int round = 0; round < 2; round++) {
            assertThat(queryText("SELECT * FROM t WHERE id IN (-1, 0, 1) ORDER BY id"))
                    .isEqualTo(
                            "[[-1, 2, null, null, null, null, null, 7], [0, 2, a, 1.5, true, 2026-11-11, 0.5, null], [1, 1, null, null, null, null, null, null]]");
            assertThat(
                            queryText(
                                    "SELECT s, count(*), sum(w), count(b), max(d), sum(x), count(note) FROM t GROUP BY s ORDER BY s"))
                    .isEqualTo(
                            "[[a, 1, 1.5, 1, 2026-11-11, 0.5, 0], [b, 1, null, 0, null, null, 0], [null, %d, null, 0, null, null, 1]]",
                            ROW_COUNT);
            assertThat(
                            queryText(
                                    "SELECT count(*) FROM t JOIN t u USING (id) WHERE t.s IS NULL AND (u.note IS NULL OR u.d > '2000-01-01')"))
                    .isEqualTo("[[%d]]", ROW_COUNT - 1);
            compactTable();
        }
    }

    @Test
    void losesNoWriteThatRacesAlterationsAndMerges() throws Exception {
        client.execute("INSERT INTO t VALUES ('counter', -1, 0)");
        AtomicBoolean isStopping = new AtomicBoolean();
        CompletableFuture<Integer> writeCount = CompletableFuture.supplyAsync(
                () -> {
                    int count = 0;
                    for (; !isStopping.get(); count++) {
                        client.execute("INSERT INTO t (note, k, n) VALUES ('', %d, 1)".formatted(count));
                        client.execute("UPDATE t SET n = n + 1 WHERE k = -1");
                        assertThat(queryText("SELECT sum(n) FROM t")).isEqualTo("[[%d]]", 2 * count + 2);
                    }
                    return count;
                },
                task -> Thread.ofVirtual().start(task));
        try {
            for (int round = 0; round < 2; round++) {
                cluster.runCommand("compact", "--tenant", tenantName, "--table", "t")
                        .requireOutput();
                client.execute("ALTER TABLE t ADD COLUMN extra " + (round % 2 == 0 ? "VARCHAR" : "BIGINT"));
                assertThat(queryText("SELECT count(extra) FROM t")).isEqualTo("[[0]]");
                client.execute("UPDATE t SET extra = 5 WHERE k < 2");
                assertThat(queryText("SELECT extra FROM t WHERE k = -1")).isEqualTo("[[5]]");
                client.execute("ALTER TABLE t DROP COLUMN extra");
            }
        } finally {
            isStopping.set(true);
        }
        int expectedCount = writeCount.join();
        compactTable();
        assertThat(queryText("SELECT count(*), sum(n) FROM t"))
                .isEqualTo("[[%d, %d]]", expectedCount + 1, 2 * expectedCount);
    }

    @Test
    void renamesTableAndRefusesConflicts() {
        client.execute("INSERT INTO t VALUES ('a', 1, 2)");
        client.execute("ALTER TABLE t ADD x INT");
        assertThat(client.queryRows("SELECT * FROM t WHERE k = ?", 1).getFirst())
                .hasSize(4);
        client.execute("ALTER TABLE t DROP x");
        assertThat(client.queryRows("SELECT * FROM t WHERE k = ?", 1).getFirst())
                .hasSize(3);
        Map.of(
                        "t ADD N INT", "already has a column N",
                        "t ADD _seq INT", "reserved",
                        "t ADD m INT NOT NULL", "takes no NOT NULL",
                        "t RENAME n TO _deleted", "reserved",
                        "t RENAME n TO note", "already has a column note",
                        "t DROP k", "Key column k cannot be dropped",
                        "t DROP missing", "has no column 'missing'",
                        "t RENAME TO ORDERS", "already exists",
                        "missing DROP n", "does not exist")
                .forEach((change, message) -> assertThatThrownBy(() -> client.execute("ALTER TABLE " + change))
                        .hasMessageContaining(message));
        for (String change : List.of(
                "t ADD IF NOT EXISTS n DATE",
                "t DROP IF EXISTS missing",
                "IF EXISTS missing DROP n",
                "t DROP note",
                "t RENAME TO renamed")) {
            client.execute("ALTER TABLE " + change);
        }
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertThat(queryText("SELECT * FROM renamed")).isEqualTo("[[1, 2]]");
        assertThat(queryText("DESCRIBE renamed")).isEqualTo("[[k, BIGINT, NO, PRI], [n, INT, YES, ]]");
        assertThat(queryText("SELECT * FROM t")).isEqualTo("[]");
    }

    private String queryText(String sql) {
        return client.queryRows(sql).toString();
    }

    private void compactTable() throws Exception {
        cluster.runCommand("compact", "--tenant", tenantName, "--table", "t", "--wait")
                .requireOutput();
    }
}
