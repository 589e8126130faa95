package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.mergepool.cli.load.FileStager;
import io.mergepool.cli.load.InputOptions;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class LoadRerunTest {
    private final TestCluster cluster;

    @TempDir
    Path directory;

    LoadRerunTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void recognizesRepeatOfLoadAfterAddColumn(int statusLength) throws IOException {
        assertRerunIsSkipped(0, statusLength, "ALTER TABLE events ADD COLUMN flag BOOLEAN", "events");
    }

    @Test
    void recognizesRepeatOfLoadAfterDropOfAbsentColumn() throws IOException {
        assertRerunIsSkipped(10, 1, "ALTER TABLE events DROP COLUMN absent0", "events");
    }

    @Test
    void recognizesRepeatOfNarrowFileAfterAddColumnToWideTable() throws IOException {
        assertRerunIsSkipped(45, 1, "ALTER TABLE events ADD COLUMN flag BOOLEAN", "events");
    }

    @Test
    void recognizesRepeatOfNarrowFileAfterDropColumnOfWideTable() throws IOException {
        assertRerunIsSkipped(45, 1, "ALTER TABLE events DROP COLUMN absent0", "events");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE events ADD COLUMN extra INT",
                "ALTER TABLE events DROP COLUMN quantity",
                "ALTER TABLE events DROP COLUMN quantity; ALTER TABLE events ADD COLUMN quantity BIGINT"
            })
    void refusesRerunAfterChangeOfFileColumn(String alterSql) throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        Path file =
                Files.writeString(directory.resolve("events.csv"), "id,quantity,extra\n" + "1,2,3\n".repeat(120_000));
        String[] loadArguments = {
            "load",
            "--tenant",
            tenantName,
            "--table=events",
            "--producer-id=job",
            "--ignore-extra-columns",
            file.toString()
        };
        runSql(tenantName, "CREATE TABLE events (id BIGINT PRIMARY KEY, quantity INT)");
        cluster.runCommand(loadArguments).requireOutput();
        runSql(tenantName, "DELETE FROM events WHERE id = 1; " + alterSql);

        assertThatThrownBy(() -> cluster.runCommand(loadArguments).requireOutput())
                .hasMessageContaining("pass another --producer-id");
        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n");

        runSql(tenantName, "DROP TABLE events; CREATE TABLE events (id INT PRIMARY KEY)");
        cluster.runCommand(loadArguments).requireOutput();
        assertThat(runSql(tenantName, "SELECT id FROM events"))
                .as("a new table of that name")
                .isEqualTo("id\n1\n");
    }

    private String runSql(String tenantName, String sql) {
        return cluster.runCommand("sql", "--tenant", tenantName, "--format=csv", sql)
                .requireOutput();
    }

    @Test
    void recognizesRepeatOfLoadWhoseProducerIdAStatementHasUsed() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        Path file = Files.writeString(directory.resolve("events.csv"), "id\n1\n2\n");
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            loadEvents(tenantName, file);
            cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=job", "DELETE FROM events WHERE id = 1")
                    .requireOutput();
        }

        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n2\n");
    }

    @Test
    void recognizesRepeatOfLoadAfterTableRename() throws IOException {
        assertRerunIsSkipped(0, 1, "ALTER TABLE events RENAME TO renamed", "renamed");
    }

    @Test
    void loadsLargeFileAfterManyDroppedColumns() throws IOException {
        String tenantName = createEventsWithDroppedColumns(85, 85);
        Path file = Files.writeString(directory.resolve("events.csv"), "id\n" + "1\n".repeat(110_000));

        assertThatCode(() -> cluster.runCommand("load", "--tenant", tenantName, "--table=events", file.toString())
                        .requireOutput())
                .doesNotThrowAnyException();
    }

    /** 0.3.0 ignored dropped columns. With 11 other columns, it ended a batch at the first multiple of 512 from 100,000 rows. */
    @ParameterizedTest
    @ValueSource(ints = {90_000, 100_352, 120_000})
    void recognizesRepeatOfPreviousReleaseWithDroppedColumns(int rowCount) throws IOException {
        String tenantName = createEventsWithDroppedColumns(20, 10);
        Path file = Files.writeString(directory.resolve("events.csv"), "id\n" + "1\n".repeat(rowCount));
        sendBatchesOfPreviousRelease(tenantName, file, 100_352);
        runSql(tenantName, "DELETE FROM events WHERE id = 1");

        loadEvents(tenantName, file);

        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n");
    }

    /** The batch size of 0.3.0 depended on the columns that the table had then. */
    @Test
    void recognizesRepeatOfPreviousReleaseWhateverItsBatchSize() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        Path file = Files.writeString(directory.resolve("events.csv"), "id\n" + "1\n".repeat(120_000));
        sendBatchesOfPreviousRelease(tenantName, file, 50_000);
        runSql(tenantName, "DELETE FROM events WHERE id = 1");

        assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing");
        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n");
    }

    @Test
    void completesInterruptedLoadOfPreviousRelease() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        Path file =
                Files.writeString(directory.resolve("events.csv"), "id\n" + "1\n".repeat(1024) + "2\n".repeat(2000));
        sendBatchesOfPreviousRelease(tenantName, file, 1024, 1);
        runSql(tenantName, "DELETE FROM events WHERE id = 1");

        assertThat(loadEvents(tenantName, file)).startsWith("Loaded 2000 rows");
        assertThat(runSql(tenantName, "SELECT id FROM events; DELETE FROM events"))
                .startsWith("id\n2\n");
        assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing");
        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n");
    }

    /** 0.2.0 ended a batch at the first multiple of 32,768 / columnCount, rounded up, from 100,000 rows. */
    @ParameterizedTest
    @CsvSource({"1, 131072, 1", "3, 109230, 1", "3, 109230, 2", "3, 109230, 3"})
    void storesOnlyRowsThatLoadOfRelease020HasNot(int columnCount, int batchRowCount, int batchCount)
            throws IOException {
        String tenantName = createEventsWithDroppedColumns(columnCount - 1, 0);
        int rowCount = 270_000;
        int loadedRowCount = Math.min(rowCount, batchCount * batchRowCount);
        sendBatchesOfRelease020(tenantName, loadedRowCount, batchRowCount);
        runSql(tenantName, "TRUNCATE events");
        Path file = writeIds(rowCount);

        loadEvents(tenantName, file);

        assertThat(runSql(
                        tenantName,
                        "SELECT count(*) n, count_if(id < %d) earlier FROM events; TRUNCATE events"
                                .formatted(loadedRowCount)))
                .startsWith("n,earlier\n%d,0\n".formatted(rowCount - loadedRowCount));
        assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing");
    }

    @Test
    void refusesFileThatMayHaveGrownSinceLoadOfRelease020() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        sendBatchesOfRelease020(tenantName, 102_400, 102_400);
        runSql(tenantName, "TRUNCATE events");

        assertThatThrownBy(() -> loadEvents(tenantName, writeIds(110_000)))
                .hasMessageContaining("has loaded the first 102400 of these 110000 rows");
        assertThat(runSql(tenantName, "SELECT count(*) n FROM events")).isEqualTo("n\n0\n");
    }

    @Test
    void loadsWholeFileThatHasGrownSinceLoadOfRelease020() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        sendBatchesOfRelease020(tenantName, 32_768, 32_768);

        assertThat(loadEvents(tenantName, writeIds(110_000))).startsWith("Loaded 110000 rows");
    }

    private Path writeIds(int rowCount) throws IOException {
        return Files.writeString(
                directory.resolve("events.csv"),
                IntStream.range(0, rowCount).mapToObj("%d\n"::formatted).collect(Collectors.joining("", "id\n", "")));
    }

    /** Sends the rows of {@link #writeIds} under the value of --producer-id itself. */
    private void sendBatchesOfRelease020(String tenantName, int rowCount, int batchRowCount) throws IOException {
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                BigIntVector ids = new BigIntVector("id", client.getAllocator())) {
            for (int startId = 0; startId < rowCount; startId += batchRowCount) {
                int count = Math.min(batchRowCount, rowCount - startId);
                for (int index = 0; index < count; index++) {
                    ids.setSafe(index, startId + index);
                }
                ids.setValueCount(count);
                client.ingest("events", VectorSchemaRoot.of(ids), "job", startId / batchRowCount + 1);
            }
        }
    }

    @Test
    void loadsFileThatWasEditedBack() throws IOException {
        String tenantName = createEventsWithDroppedColumns(1, 0);
        Path file = directory.resolve("events.csv");
        for (int value : List.of(5, 0, 5)) {
            Files.writeString(file, "id,c0\n1,%d\n".formatted(value));
            assertThat(loadEvents(tenantName, file)).startsWith("Loaded 1 rows");
        }
        assertThat(runSql(tenantName, "SELECT c0 FROM events; DELETE FROM events"))
                .startsWith("c0\n5\n");

        assertThat(loadEvents(tenantName, Files.move(file, directory.resolve("moved.csv"))))
                .startsWith("Stored nothing");
        assertThat(runSql(tenantName, "SELECT c0 FROM events")).isEqualTo("c0\n");
    }

    @Test
    void loadsFileThatWasEditedBackAfterRunWithOtherPaths() throws IOException {
        String tenantName = createEventsWithDroppedColumns(1, 0);
        Path file = Files.writeString(directory.resolve("events.csv"), "id,c0\n1,5\n");
        loadEvents(tenantName, file);
        Files.writeString(file, "id,c0\n1,0\n");
        Files.writeString(directory.resolve("other.csv"), "id,c0\n2,7\n");
        loadEvents(tenantName, directory);
        Files.writeString(file, "id,c0\n1,5\n");

        assertThat(loadEvents(tenantName, file)).startsWith("Loaded 1 rows");
        assertThat(runSql(tenantName, "SELECT c0 FROM events ORDER BY id")).isEqualTo("c0\n5\n7\n");
        assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing");
    }

    @Test
    void loadsFileThatWasEditedBackThroughItsDirectory() throws IOException {
        String tenantName = createEventsWithDroppedColumns(1, 0);
        Path file = directory.resolve("events.csv");
        loadEvents(tenantName, Files.writeString(file, "id,c0\n1,5\n"));
        loadEvents(tenantName, Files.writeString(file, "id,c0\n1,0\n"));
        Files.writeString(file, "id,c0\n1,5\n");

        assertThat(loadEvents(tenantName, directory)).startsWith("Loaded 1 rows");
        assertThat(runSql(tenantName, "SELECT c0 FROM events")).isEqualTo("c0\n5\n");
        assertThat(loadEvents(tenantName, directory)).startsWith("Stored nothing");
        assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing");
    }

    @Test
    void skipsFilesThatWereLoadedThroughTheirGrownDirectory() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        Path first = Files.writeString(directory.resolve("first.csv"), "id\n1\n");
        loadEvents(tenantName, directory);
        Path second = Files.writeString(directory.resolve("second.csv"), "id\n2\n");
        assertThat(loadEvents(tenantName, directory)).startsWith("Loaded 2 rows");
        runSql(tenantName, "DELETE FROM events WHERE id = 1");

        assertThat(loadEvents(tenantName, first, second)).startsWith("Stored nothing");
        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n2\n");
    }

    @Test
    void skipsEachOfSeveralFilesWithOneProducerId() throws IOException {
        String tenantName = createEventsWithDroppedColumns(0, 0);
        List<Path> files = List.of(
                Files.writeString(directory.resolve("first.csv"), "id\n1\n"),
                Files.writeString(directory.resolve("second.csv"), "id\n2\n"));
        files.forEach(file -> loadEvents(tenantName, file));
        runSql(tenantName, "TRUNCATE events");

        files.forEach(file -> assertThat(loadEvents(tenantName, file)).startsWith("Stored nothing"));
        assertThat(runSql(tenantName, "SELECT id FROM events")).isEqualTo("id\n");
    }

    private void sendBatchesOfPreviousRelease(String tenantName, Path file, int batchRowCount) throws IOException {
        sendBatchesOfPreviousRelease(tenantName, file, batchRowCount, Integer.MAX_VALUE);
    }

    private void sendBatchesOfPreviousRelease(String tenantName, Path file, int batchRowCount, int maxBatchCount)
            throws IOException {
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                StagedRows rows = new FileStager(
                                new InputOptions(), client.getTableSchema("events"), List.of(), _ -> {})
                        .stageFile(file, client.getAllocator())) {
            String producerId = rows.getRowCount() <= batchRowCount
                    ? "job"
                    : "load-" + Hashing.sha256().hashString(rows.computeContentHash() + "job", StandardCharsets.UTF_8);
            for (long batchNumber = 1;
                    batchNumber <= maxBatchCount && rows.loadNextBatch(batchRowCount);
                    batchNumber++) {
                client.ingest("events", rows.getInputColumns(), producerId, batchNumber);
            }
        }
    }

    @Test
    void loadsLargeFileWithUsedProducerIdAfterManyDroppedColumns() throws IOException {
        String tenantName = createEventsWithDroppedColumns(85, 85);
        loadEvents(tenantName, Files.writeString(directory.resolve("small.csv"), "id\n1\n"));

        loadEvents(tenantName, Files.writeString(directory.resolve("large.csv"), "id\n" + "2\n".repeat(100_000)));

        assertThat(runSql(tenantName, "SELECT id FROM events ORDER BY id")).isEqualTo("id\n1\n2\n");
    }

    private String loadEvents(String tenantName, Path... paths) {
        return cluster.runCommand(Stream.concat(
                                Stream.of("load", "--tenant", tenantName, "--table=events", "--producer-id=job"),
                                Stream.of(paths).map(Path::toString))
                        .toArray(String[]::new))
                .requireOutput();
    }

    /** Returns the name of a new tenant. */
    private String createEventsWithDroppedColumns(int valueColumnCount, int droppedColumnCount) {
        String tenantName = cluster.createTenantWithOrders();
        String columns = IntStream.range(0, valueColumnCount)
                .mapToObj(", c%d INT"::formatted)
                .collect(Collectors.joining());
        String dropSql = IntStream.range(0, droppedColumnCount)
                .mapToObj("; ALTER TABLE events DROP COLUMN c%d"::formatted)
                .collect(Collectors.joining());
        runSql(
                tenantName,
                "CREATE TABLE events (id BIGINT PRIMARY KEY" + columns + ") WITH (shard_count = 1)" + dropSql);
        return tenantName;
    }

    /** Loads two batches with one key, deletes that key, runs {@code alterSql}, and loads them into {@code rerunTableName}. */
    private void assertRerunIsSkipped(int absentColumnCount, int statusLength, String alterSql, String rerunTableName)
            throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        String absentColumns = IntStream.range(0, absentColumnCount)
                .mapToObj(index -> ", absent" + index + " INT")
                .collect(Collectors.joining());
        cluster.runCommand(
                        "sql",
                        "--tenant",
                        tenantName,
                        "CREATE TABLE events (id BIGINT PRIMARY KEY, status VARCHAR" + absentColumns + ")")
                .requireOutput();
        Path file = Files.writeString(
                directory.resolve("events.csv"),
                "id,status\n" + ("1," + "x".repeat(statusLength) + "\n").repeat(120_000));
        cluster.runCommand("load", "--tenant", tenantName, "--table=events", "--producer-id=job", file.toString())
                .requireOutput();
        cluster.runCommand("sql", "--tenant", tenantName, "DELETE FROM events WHERE id = 1; " + alterSql)
                .requireOutput();

        cluster.runCommand(
                        "load", "--tenant", tenantName, "--table", rerunTableName, "--producer-id=job", file.toString())
                .requireOutput();

        assertThat(cluster.runCommand("sql", "--tenant", tenantName, "--format=csv", "SELECT id FROM " + rerunTableName)
                        .requireOutput())
                .isEqualTo("id\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 129})
    void refusesLoadWithInvalidProducerId(int idLength) throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        Path file = Files.writeString(
                directory.resolve("orders.csv"), "order_date,order_id\n" + "2026-11-11,1\n".repeat(120_000));

        assertThatThrownBy(() -> cluster.runCommand(
                                "load",
                                "--tenant",
                                tenantName,
                                "--table=orders",
                                "--producer-id",
                                "x".repeat(idLength),
                                file.toString())
                        .requireOutput())
                .hasMessageContaining("--producer-id must have 1 to 128 characters");
        assertThat(cluster.readOrders(tenantName)).hasLineCount(1);
    }
}
