package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
    void recognizesRepeatOfLoadAfterTableRename() throws IOException {
        assertRerunIsSkipped(0, 1, "ALTER TABLE events RENAME TO renamed", "renamed");
    }

    @Test
    void loadsLargeFileAfterManyDroppedColumns() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        StringBuilder createSql = new StringBuilder("CREATE TABLE events (id BIGINT PRIMARY KEY");
        StringBuilder dropSql = new StringBuilder();
        for (int index = 0; index < 85; index++) {
            createSql.append(", c%d INT".formatted(index));
            dropSql.append("; ALTER TABLE events DROP COLUMN c").append(index);
        }
        cluster.runCommand("sql", "--tenant", tenantName, createSql + ") WITH (shard_count = 1)" + dropSql)
                .requireOutput();
        Path file = Files.writeString(directory.resolve("events.csv"), "id\n" + "1\n".repeat(110_000));

        assertThatCode(() -> cluster.runCommand("load", "--tenant", tenantName, "--table=events", file.toString())
                        .requireOutput())
                .doesNotThrowAnyException();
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
