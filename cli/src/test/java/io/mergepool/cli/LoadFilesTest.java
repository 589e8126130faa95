package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Signal;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load of several files, which is one commit. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class LoadFilesTest {
    private final TestCluster cluster;
    private final String tenantName;

    @TempDir
    Path directory;

    LoadFilesTest(TestCluster cluster) {
        this.cluster = cluster;
        this.tenantName = cluster.createTenantWithOrders();
        runSql("CREATE TABLE items (id BIGINT PRIMARY KEY, name VARCHAR, day DATE) WITH (shard_count = 4)");
    }

    private String runSql(String sql) {
        return cluster.runCommand("sql", "--tenant", tenantName, "--format=csv", sql)
                .requireOutput();
    }

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content);
    }

    private String loadPaths(Path... paths) {
        return cluster.runCommand(Stream.concat(
                                Stream.of("load", "--tenant", tenantName, "--table=items", "--producer-id=job"),
                                Stream.of(paths).map(Path::toString))
                        .toArray(String[]::new))
                .requireOutput();
    }

    @Test
    void loadsFilesOfDifferentFormatsAndColumnsInOrder() throws IOException {
        writeFile("parts/b/c.csv", "id,day\n3,01.02.2026\n4,01.25.2026\n");
        writeFile("parts/a.jsonl", "{\"id\": 1, \"name\": \"first\"}\n{\"id\": 2, \"name\": \"first\"}\n");
        writeFile("parts/c.csv", "name,id\nsecond,2\n");
        writeFile("parts/_SUCCESS", "no rows");
        writeFile("parts/.a.jsonl.crc", "no rows");

        assertThat(loadPaths(directory.resolve("parts"), writeFile("last.csv", "id,name\n1,third\n")))
                .startsWith("Loaded 6 rows");

        assertThat(runSql("SELECT * FROM items ORDER BY id"))
                .isEqualTo("id,name,day\n1,third,\n2,second,\n3,,2026-01-02\n4,,2026-01-25\n");
    }

    @Test
    void loadsNoRowIfLastFileIsInvalid() throws IOException {
        writeFile("a.csv", "id\n1\n");
        writeFile("b.csv", "id\n2\nx\n");

        assertThatThrownBy(() -> loadPaths(directory)).hasMessageContainingAll("b.csv: line 3", "No rows were loaded");
        assertThat(runSql("SELECT id FROM items")).isEqualTo("id\n");
    }

    @Test
    void refusesEmptyDirectoryAndPartitionDirectory() throws IOException {
        assertThatThrownBy(() -> loadPaths(directory)).hasMessageContaining("has no file");

        writeFile("day=2026-11-25/a.csv", "id\n1\n");
        assertThatThrownBy(() -> loadPaths(directory)).hasMessageContaining("column day");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "export", "export/DAY =2026-11-25", "export/DAY =2026-11-25/part/a.csv"})
    void refusesFileThatLacksColumnOfDirectoryAboveIt(String argument) throws IOException {
        writeFile("export/DAY =2026-11-25/part/a.csv", "id\n1\n");

        assertThatThrownBy(() -> loadPaths(directory.resolve(argument))).hasMessageContaining("column day");
        assertThat(runSql("SELECT id FROM items")).isEqualTo("id\n");
    }

    @Test
    void loadsNamedFileThatHasColumnOfItsDirectory() throws IOException {
        loadPaths(writeFile("run=7/day=2026-11-25/a.csv", "id,day\n1,2026-11-25\n"));

        assertThat(runSql("SELECT id, day FROM items")).isEqualTo("id,day\n1,2026-11-25\n");
    }

    @Test
    void refusesDefaultReadingThatAnotherFileContradicts() throws IOException {
        Path ambiguousDate = writeFile("a.csv", "id,day\n1,01.02.2026\n");
        Path monthFirst = writeFile("b.csv", "id,day\n2,01.25.2026\n");
        Path dayFirst = writeFile("c.csv", "id,day\n3,25.01.2026\n");
        Path ambiguousNumber = writeFile("d.csv", "id\n1.000\n");
        Path decimalComma = writeFile("e.csv", "id\n\"2.500,0\"\n");

        assertThatThrownBy(() -> loadPaths(ambiguousDate, dayFirst, monthFirst))
                .hasMessageContainingAll("a.csv: line 2", "b.csv", "--date-order");
        assertThatThrownBy(() -> loadPaths(decimalComma, ambiguousNumber))
                .hasMessageContainingAll("d.csv: line 2", "e.csv", "--decimal-mark");
        assertThat(runSql("SELECT id FROM items")).isEqualTo("id\n");

        loadPaths(ambiguousDate, dayFirst);
        loadPaths(monthFirst, dayFirst);
        assertThat(runSql("SELECT day FROM items ORDER BY id")).isEqualTo("day\n2026-02-01\n2026-01-25\n2026-01-25\n");
    }

    @Test
    void commitsNoBatchIfLaterOneHasOtherColumns() throws IOException {
        runSql("CREATE TABLE pairs (a BIGINT PRIMARY KEY, b BIGINT, c BIGINT)");
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                BigIntVector a = new BigIntVector("a", client.getAllocator());
                BigIntVector b = new BigIntVector("b", client.getAllocator());
                BigIntVector c = new BigIntVector("c", client.getAllocator());
                Float8Vector floatB = new Float8Vector("b", client.getAllocator())) {
            a.setSafe(0, 1);
            List.of(a, b, c, floatB).forEach(vector -> vector.setValueCount(1));
            VectorSchemaRoot first = VectorSchemaRoot.of(a, b);

            for (VectorSchemaRoot second :
                    List.of(VectorSchemaRoot.of(b, a), VectorSchemaRoot.of(a, floatB), VectorSchemaRoot.of(a, b, c))) {
                assertThatThrownBy(() ->
                                client.ingestBatches("pairs", first.getSchema(), List.of(first, second), "job", 1))
                        .hasMessageContaining("expected those of the schema");
            }
            assertThat(runSql("SELECT a FROM pairs")).isEqualTo("a\n");
        }
    }

    @Test
    void refusesOnlyTheTombstoneThatLacksItsVersion() throws IOException {
        runSql("CREATE TABLE events (id BIGINT PRIMARY KEY, version BIGINT NOT NULL) WITH (version_column = version)");
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                BatchWriter writer = new BatchWriter(client, "events")) {
            writer.upsertRow(1L, 1L);
            writer.upsertRow(2L, 1L);
            assertThatThrownBy(() -> writer.deleteRow(Map.of("id", 1L))).hasMessageContaining("version column version");
            writer.deleteRow(Map.of("id", 2L, "version", 2L));
        }

        assertThat(runSql("SELECT id FROM events")).isEqualTo("id\n1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1", "node-2"})
    void commitsLargeLoadOnceIfNodeIsKilled(String nodeName) throws Exception {
        String name = "x".repeat(2000);
        for (int fileIndex = 0; fileIndex < 5; fileIndex++) {
            Files.write(
                    directory.resolve(fileIndex + ".csv"),
                    Stream.concat(
                                    Stream.of("id,name"),
                                    IntStream.range(10_000 * fileIndex, 10_000 * (fileIndex + 1))
                                            .mapToObj(id -> id + "," + id + name))
                            .toList());
        }
        String countQuery = "SELECT count(*) AS n FROM items WHERE name = id || '%s'".formatted(name);
        LocalCluster processes = cluster.getLocalCluster();
        processes.signalProcess(processes.findActiveScheduler().orElseThrow().name(), Signal.KILL);
        CompletableFuture<String> load;
        try (S3ObjectStore store = cluster.openStore()) {
            load = CompletableFuture.supplyAsync(() -> loadPaths(directory), Thread::startVirtualThread);
            TestCluster.waitUntil(
                    "a file is staged",
                    () -> load.isDone()
                            || store.list("").join().stream()
                                    .anyMatch(object -> object.key().contains("/staged/")));
            processes.signalProcess(nodeName, Signal.KILL);
            assertThat(runSql(countQuery)).isEqualTo("n\n0\n");
        } finally {
            cluster.runCommand("cluster", "start").requireOutput();
        }

        load.join();
        assertThat(runSql(countQuery)).isEqualTo("n\n50000\n");

        runSql("DELETE FROM items WHERE id = 7");
        loadPaths(directory);
        assertThat(runSql(countQuery)).as("after a rerun").isEqualTo("n\n49999\n");
    }

    @Test
    void commitsNoBatchIfClientCannotReadLaterOne() throws IOException {
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                BigIntVector ids = new BigIntVector("id", client.getAllocator())) {
            ids.setSafe(0, 1);
            ids.setValueCount(1);
            VectorSchemaRoot batch = VectorSchemaRoot.of(ids);
            Iterable<VectorSchemaRoot> batches = () -> Stream.iterate(batch, _ -> {
                        throw new IllegalStateException("The second batch is unreadable");
                    })
                    .iterator();

            assertThatThrownBy(() -> client.ingestBatches("items", batch.getSchema(), batches, "job", 1))
                    .hasMessageContaining("unreadable");
            assertThat(runSql("SELECT id FROM items")).isEqualTo("id\n");

            client.ingestBatches("items", batch.getSchema(), List.of(batch), "job", 1);
            assertThat(runSql("SELECT id FROM items")).isEqualTo("id\n1\n");
        }
    }
}
