package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Signal;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.util.List;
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
