package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Signal;
import io.mergepool.protocol.Manifest;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose rows exceed one commit record. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class BulkStatementTest {
    private static final int DOUBLING_COUNT = 16;
    private static final int ROW_COUNT = 1 << DOUBLING_COUNT;
    private static final String UPDATE = "UPDATE items SET generation = generation + 1";

    /** The table has 96 MiB. */
    private static String createTenantWithItems(TestCluster cluster) {
        String tenantName = cluster.createTenantWithOrders();
        cluster.runSql(
                tenantName,
                "CREATE TABLE items (id BIGINT PRIMARY KEY, generation BIGINT, payload VARCHAR) WITH (shard_count = 4)");
        cluster.runSql(tenantName, "INSERT INTO items VALUES (0, 0, '%s')".formatted("x".repeat(1536)));
        for (int index = 0; index < DOUBLING_COUNT; index++) {
            cluster.runSql(
                    tenantName,
                    "INSERT INTO items SELECT id + %d, generation, payload FROM items".formatted(1 << index));
        }
        return tenantName;
    }

    /** Asserts that all rows exist and have one generation, and returns it. */
    private static long readGeneration(TestCluster cluster, String tenantName) throws IOException {
        JsonNode rows = cluster.fetchRows(
                "sql",
                "--tenant",
                tenantName,
                "SELECT generation, count(*) AS row_count FROM items GROUP BY generation");
        assertThat(rows).hasSize(1);
        assertThat(rows.get(0).get("row_count").asLong()).isEqualTo(ROW_COUNT);
        return rows.get(0).get("generation").asLong();
    }

    private static List<String> listStagedKeys(S3ObjectStore store) {
        return store.list("").join().stream()
                .map(ObjectSummary::key)
                .filter(key -> key.contains("/staged/"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1", "node-2"})
    void appliesUpdateOnceIfNodeIsKilledWhileRowsWaitForPool(String nodeName, TestCluster cluster) throws Exception {
        LocalCluster processes = cluster.getLocalCluster();
        String tenantName = createTenantWithItems(cluster);
        String schedulerName = processes.findActiveScheduler().orElseThrow().name();
        try (S3ObjectStore store = cluster.openStore()) {
            CompletableFuture<String> update;
            processes.signalProcess(schedulerName, Signal.KILL);
            try {
                update = CompletableFuture.supplyAsync(
                        () -> cluster.runSql(tenantName, UPDATE), Thread::startVirtualThread);
                TestCluster.waitUntil(
                        "every shard has a staged file",
                        () -> listStagedKeys(store).size() >= 4);
                assertThat(readGeneration(cluster, tenantName)).isZero();
                processes.signalProcess(nodeName, Signal.KILL);
                assertThat(readGeneration(cluster, tenantName)).isZero();
            } finally {
                cluster.runCommand("cluster", "start").requireOutput();
            }

            TestCluster.waitUntil("the UPDATE ends", () -> readGeneration(cluster, tenantName) > 0 || update.isDone());
            update.join();
            assertThat(readGeneration(cluster, tenantName)).isEqualTo(1);
            TestCluster.waitUntil(
                    "the staged files are deleted", () -> listStagedKeys(store).isEmpty());
        }
    }

    /** The keys have 77 MiB, and the tombstones lack the table's last columns. */
    @Test
    void deletesRowsWhoseKeysExceedOneRecord(TestCluster cluster) {
        String tenantName = createTenantWithItems(cluster);
        cluster.runSql(
                tenantName,
                "CREATE TABLE pages (id BIGINT, note INT, path VARCHAR, size BIGINT NOT NULL, title VARCHAR, PRIMARY KEY (id, path))");
        cluster.runSql(tenantName, "INSERT INTO pages SELECT id, 1, payload, 2, 'title' FROM items");

        cluster.runSql(tenantName, "DELETE FROM pages WHERE id % 5 <> 0");

        String totals = "SELECT count(*) AS row_count, max(id % 5) AS remainder, min(size) AS size FROM pages";
        String expectedTotals = "row_count,remainder,size\n%d,0,2\n".formatted(Math.ceilDiv(ROW_COUNT, 5));
        assertThat(cluster.runSql(tenantName, totals)).isEqualTo(expectedTotals);
        cluster.runCommand("compact", "--tenant", tenantName, "--table=pages", "--wait")
                .requireOutput();
        assertThat(cluster.runSql(tenantName, totals)).isEqualTo(expectedTotals);
    }

    /** Starts {@code sql} while the pool is down, calls {@code action} once every shard has a reservation, and starts the pool. */
    private static CompletableFuture<String> runBeforeSort(
            TestCluster cluster, String tenantName, String sql, Callable<?> action) throws Exception {
        LocalCluster processes = cluster.getLocalCluster();
        processes.signalProcess(processes.findActiveScheduler().orElseThrow().name(), Signal.KILL);
        try {
            CompletableFuture<String> statement =
                    CompletableFuture.supplyAsync(() -> cluster.runSql(tenantName, sql), Thread::startVirtualThread);
            TestCluster.waitUntil("every shard has a reservation", () -> countReservations(cluster) == 4);
            action.call();
            return statement;
        } finally {
            cluster.runCommand("cluster", "start").requireOutput();
        }
    }

    private static long countReservations(TestCluster cluster) {
        try (S3ObjectStore store = cluster.openStore()) {
            return store.list("").join().stream()
                    .map(ObjectSummary::key)
                    .filter(key -> key.endsWith("/manifest"))
                    .flatMap(key -> store.get(key).join().stream()
                            .map(object -> StoredMessages.decodeMessage(key, object.body(), Manifest.parser())))
                    .filter(manifest -> manifest.hasBulk() && !manifest.getIsDropped())
                    .count();
        }
    }

    private static void waitForCleanup(TestCluster cluster) throws Exception {
        try (S3ObjectStore store = cluster.openStore()) {
            TestCluster.waitUntil(
                    "no staged file or reservation is left",
                    () -> listStagedKeys(store).isEmpty() && countReservations(cluster) == 0);
        }
    }

    private static long countRows(TestCluster cluster, String tenantName, String source) throws IOException {
        return cluster.fetchRows("sql", "--tenant", tenantName, "SELECT count(*) AS row_count FROM " + source)
                .get(0)
                .get("row_count")
                .asLong();
    }

    @Test
    void revivesNoRowAfterTruncation(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);

        runBeforeSort(cluster, tenantName, UPDATE, () -> cluster.runSql(tenantName, "TRUNCATE TABLE items"))
                .join();

        assertThat(countRows(cluster, tenantName, "items")).isZero();
        waitForCleanup(cluster);
    }

    @Test
    void addsNoRowToRecreatedTable(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);
        String recreation = "DROP TABLE items; CREATE TABLE items (id BIGINT PRIMARY KEY, generation BIGINT)";

        // The UPDATE finds either no table or the new one.
        runBeforeSort(cluster, tenantName, UPDATE, () -> cluster.runSql(tenantName, recreation))
                .exceptionally(error -> {
                    assertThat(error).hasMessageContaining("does not exist");
                    return "";
                })
                .join();

        assertThat(countRows(cluster, tenantName, "items")).isZero();
        waitForCleanup(cluster);
    }

    @Test
    void commitsAcrossAddedColumn(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);
        String edits = "ALTER TABLE items ADD COLUMN note VARCHAR; INSERT INTO items VALUES (7, 1, 'x', 'new')";

        runBeforeSort(cluster, tenantName, UPDATE, () -> cluster.runSql(tenantName, edits))
                .join();

        assertThat(countRows(cluster, tenantName, "items WHERE generation = 1 AND note IS NULL"))
                .isEqualTo(ROW_COUNT - 1);
        assertThat(countRows(cluster, tenantName, "items WHERE note = 'new'")).isEqualTo(1);
    }

    @Test
    void leavesNothingAfterCancellation(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);

        CompletableFuture<String> update = runBeforeSort(cluster, tenantName, UPDATE, () -> {
            JsonNode statements = cluster.fetchRows("query", "list", "--tenant", tenantName);
            assertThat(statements).hasSize(1);
            return cluster.runCommand(
                            "query", "cancel", statements.get(0).get("query_id").asText())
                    .requireOutput();
        });

        assertThatThrownBy(update::join).hasMessageContaining("query cancel");
        waitForCleanup(cluster);
        assertThat(readGeneration(cluster, tenantName)).isZero();
    }

    @Test
    void insertsIntoTableWithVersionColumnBesideFeed(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);
        cluster.runSql(
                tenantName,
                "CREATE TABLE copies (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, payload VARCHAR) WITH (shard_count = 4, version_column = version)");
        CompletableFuture<String> insert = CompletableFuture.supplyAsync(
                () -> cluster.runSql(tenantName, "INSERT INTO copies SELECT id, 5, payload FROM items"),
                Thread::startVirtualThread);

        int writeCount = 0;
        for (; !insert.isDone(); writeCount++) {
            cluster.runSql(
                    tenantName,
                    "INSERT INTO copies VALUES (%d, 4, 'older'), (%d, 6, 'newer')"
                            .formatted(2 * writeCount, 2 * writeCount + 1));
        }

        insert.join();
        assertThat(countRows(cluster, tenantName, "copies WHERE version = 6 AND payload = 'newer'"))
                .isEqualTo(writeCount);
        assertThat(countRows(cluster, tenantName, "copies WHERE version = 5 AND length(payload) = 1536"))
                .isEqualTo(ROW_COUNT - writeCount);
    }

    @Test
    void serializesConcurrentUpdates(TestCluster cluster) throws Exception {
        String tenantName = createTenantWithItems(cluster);
        Supplier<CompletableFuture<String>> startUpdate = () ->
                CompletableFuture.supplyAsync(() -> cluster.runSql(tenantName, UPDATE), Thread::startVirtualThread);
        CompletableFuture<Void> updates =
                CompletableFuture.allOf(startUpdate.get(), startUpdate.get(), startUpdate.get());

        TestCluster.waitUntil("the UPDATEs end", () -> readGeneration(cluster, tenantName) == 3 || updates.isDone());
        updates.join();

        assertThat(readGeneration(cluster, tenantName)).isEqualTo(3);
    }
}
