package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import io.mergepool.cli.load.FileStager;
import io.mergepool.cli.load.InputOptions;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.Role;
import io.mergepool.common.PrivateFiles;
import io.mergepool.testsupport.SlowTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.VectorSchemaRootAppender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class UserCommandsTest {
    private static final String HEADER = "order_date,order_id,status,amount\n";

    private final TestCluster cluster;

    @TempDir
    Path directory;

    UserCommandsTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void printsStatusAsJson() throws IOException {
        JsonNode status = new ObjectMapper()
                .readTree(cluster.runCommand("cluster", "status", "--json").requireOutput());

        assertThat(status.get("flight_sql_uris"))
                .hasSize(2)
                .allMatch(uri -> uri.asText().matches("grpc://127.0.0.1:\\d+"));
        assertThat(status.get("dashboard_url").asText()).startsWith("http://127.0.0.1:");
        assertThat(status.get("processes").findValuesAsText("role"))
                .containsOnly("storage_node", "scheduler", "executor", "blob_server");
        assertThat(status.get("processes")).allSatisfy(process -> {
            assertThat(ProcessHandle.of(process.get("pid").asLong())).isPresent();
            assertThat(Path.of(process.get("data_directory").asText())).isDirectory();
        });
    }

    @Test
    void loadsFileInOrderAndPrintsItBackAsCsv() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        String expectedRows = "2026-11-11,1,\"a,\"\"b\"\"\",12.50\n2026-11-11,2,\"\",\n2026-11-12,1,,-0.01\n";
        Path file =
                Files.writeString(directory.resolve("orders.csv"), HEADER + "2026-11-11,1,replaced,1\n" + expectedRows);

        assertThat(loadFile(tenantName, file).requireOutput()).startsWith("Loaded 4 rows into orders");
        assertThat(cluster.readOrders(tenantName)).isEqualTo(HEADER + expectedRows);
    }

    @Test
    void loadsNoRowFromFileWhoseLastLineIsInvalid() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        Path file = Files.writeString(
                directory.resolve("orders.csv"),
                HEADER + "2026-11-11,1,paid,1\n".repeat(150_000) + "2026-11-11,,paid,1\n");

        assertThat(loadFile(tenantName, file).requireError())
                .contains("line 150002, column order_id", "No rows were loaded");
        assertThat(cluster.readOrders(tenantName)).isEqualTo(HEADER);
    }

    @Test
    void stopsScriptAtFirstError() {
        String tenantName = cluster.createTenantWithOrders();
        String script = """
                INSERT INTO orders VALUES (DATE '2026-11-11', 1, 'a;b', 1);
                SELECT missing_column FROM orders;
                DELETE FROM orders""";

        assertThat(cluster.runCommand("sql", "--tenant", tenantName, script).requireError())
                .containsIgnoringCase("missing_column");
        assertThat(cluster.readOrders(tenantName)).isEqualTo(HEADER + "2026-11-11,1,a;b,1.00\n");
    }

    @Test
    void reachesClusterByAddressAndTokenUntilTokenIsRotated() throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        Path tokenFile = directory.resolve("token");
        PrivateFiles.writeText(tokenFile, cluster.getLocalCluster().loadTenantToken(tenantName));
        String[] arguments = {
            "sql",
            "--address",
            getNodeAddress(),
            "--token-file",
            tokenFile.toString(),
            "--format=json",
            "SELECT count(*) AS n FROM orders"
        };
        assertThat(CommandResult.runCommand(arguments).requireOutput()).isEqualTo("[{\"n\":0}]\n");

        String newToken =
                cluster.runCommand("tenant", "rotate-token", tenantName).requireOutput();

        TestCluster.waitUntil(
                "the old token is refused",
                () -> CommandResult.runCommand(arguments).exitCode() != 0);
        PrivateFiles.writeText(tokenFile, newToken);
        CommandResult.runCommand(arguments).requireOutput();
    }

    @Test
    void runsPythonExample() throws Exception {
        String token = cluster.getLocalCluster().loadTenantToken(cluster.createTenantWithOrders());

        assertThat(TestPrograms.runPython(
                        Path.of("../examples/python/orders.py"),
                        Map.of("MERGEPOOL_TOKEN", token),
                        "grpc://" + getNodeAddress()))
                .isEqualTo("paid 750 9375.00\nplaced 249 3112.50\n");
    }

    @Test
    void keepsLineEndsInLiteralsOnStandardInput() {
        String tenantName = cluster.createTenantWithOrders();
        InputStream originalInput = System.in;
        try {
            System.setIn(
                    new ByteArrayInputStream("\uFEFFSELECT 'a\r\nb\rc\n' AS s;\r\n".getBytes(StandardCharsets.UTF_8)));
            assertThat(cluster.runCommand("sql", "--tenant", tenantName, "--format=json")
                            .requireOutput())
                    .isEqualTo("[{\"s\":\"a\\r\\nb\\rc\\n\"}]\n");
        } finally {
            System.setIn(originalInput);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsEditedFileWhollyAndSkipsUnchangedOne(boolean isIdSharedWithStatement) throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        if (isIdSharedWithStatement) {
            cluster.runCommand(
                            "sql", "--tenant", tenantName, "--producer-id=job", "DELETE FROM orders WHERE order_id = 1")
                    .requireOutput();
        }
        loadTwoBatches(tenantName, "typo", "2026-11-11,0,shipped,\n");
        cluster.runCommand("sql", "--tenant", tenantName, "UPDATE orders SET status = 'updated' WHERE order_id = 1")
                .requireOutput();

        assertThat(loadTwoBatches(tenantName, "typo", "2026-11-11,0,shipped,\n"))
                .isEqualTo("status\nshipped\nupdated\n");
        assertThat(loadTwoBatches(tenantName, "fixed", "2026-11-11,0,shipped,\n"))
                .isEqualTo("status\nshipped\nfixed\n");
        assertThat(loadTwoBatches(tenantName, "fixed", "")).isEqualTo("status\nplaced\nfixed\n");

        cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=job", "DELETE FROM orders WHERE order_id = 0")
                .requireOutput();
        assertThat(loadTwoBatches(tenantName, "fixed", "")).isEqualTo("status\nfixed\n");
    }

    @Test
    void recognizesRepeatOfLoadByPreviousRelease() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        loadAsPreviousRelease(tenantName, writeTwoBatches("new", "2026-11-11,0,shipped,\n"));
        cluster.runCommand("sql", "--tenant", tenantName, "UPDATE orders SET status = 'updated' WHERE order_id < 2")
                .requireOutput();

        assertThat(loadTwoBatches(tenantName, "new", "2026-11-11,0,shipped,\n"))
                .isEqualTo("status\nupdated\nupdated\n");
    }

    @Test
    void loadsEditedFileWhollyAfterLoadByPreviousRelease() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        loadAsPreviousRelease(tenantName, writeTwoBatches("typo", "2026-11-11,0,shipped,\n"));

        assertThat(loadTwoBatches(tenantName, "fixed", "2026-11-11,0,shipped,\n"))
                .isEqualTo("status\nshipped\nfixed\n");
    }

    @Test
    void recognizesRepeatOfWideRowsFromPreviousRelease() throws IOException {
        String tenantName = cluster.createTenantWithOrders();
        Path file = Files.writeString(
                directory.resolve("orders.csv"), HEADER + ("2026-11-11,0," + "x".repeat(1000) + ",\n").repeat(10_000));
        try (MergepoolClient client = connectClient(tenantName);
                StagedRows rows = stageOrders(client, file);
                VectorSchemaRoot batch = VectorSchemaRoot.create(rows.getBatch().getSchema(), client.getAllocator())) {
            // 0.2.0 sent up to 16 MiB as one batch.
            batch.allocateNew();
            while (rows.loadNextBatch(rows.computeBatchRowLimit())) {
                VectorSchemaRootAppender.append(false, batch, rows.getBatch());
            }
            client.ingest("orders", batch, "job", 1);
        }
        cluster.runCommand("sql", "--tenant", tenantName, "DELETE FROM orders WHERE order_id = 0")
                .requireOutput();

        cluster.runCommand("load", "--tenant", tenantName, "--table=orders", "--producer-id=job", file.toString())
                .requireOutput();

        assertThat(cluster.readOrders(tenantName)).isEqualTo(HEADER);
    }

    private MergepoolClient connectClient(String tenantName) throws IOException {
        return cluster.getLocalCluster().connect(cluster.getLocalCluster().loadTenantToken(tenantName));
    }

    private static StagedRows stageOrders(MergepoolClient client, Path file) throws IOException {
        return new FileStager(new InputOptions(), client.getTableSchema("orders"), List.of(), _ -> {})
                .stageFile(file, client.getAllocator());
    }

    /** Sends the batches as 0.2.0 does, under the value of --producer-id itself. */
    private void loadAsPreviousRelease(String tenantName, Path file) throws IOException {
        try (MergepoolClient client = connectClient(tenantName);
                StagedRows rows = stageOrders(client, file)) {
            for (long batchNumber = 1; rows.loadNextBatch(rows.computeBatchRowLimit()); batchNumber++) {
                client.ingest("orders", rows.getBatch(), "job", batchNumber);
            }
        }
    }

    private Path writeTwoBatches(String secondStatus, String lastRow) throws IOException {
        return Files.writeString(
                directory.resolve("orders.csv"),
                HEADER + "2026-11-11,0,placed,\n2026-11-11,1," + secondStatus + ",\n"
                        + "2026-11-11,2,,\n".repeat(120_000) + lastRow);
    }

    /** Returns the statuses of orders 0 and 1 after the load. */
    private String loadTwoBatches(String tenantName, String secondStatus, String lastRow) throws IOException {
        Path file = writeTwoBatches(secondStatus, lastRow);
        cluster.runCommand("load", "--tenant", tenantName, "--table=orders", "--producer-id=job", file.toString())
                .requireOutput();
        return cluster.runCommand(
                        "sql",
                        "--tenant",
                        tenantName,
                        "--format=csv",
                        "SELECT status FROM orders WHERE order_id < 2 ORDER BY order_id")
                .requireOutput();
    }

    @Test
    void malformedQueryIdIsUsageError() {
        assertThat(cluster.runCommand("query", "cancel", "nonsense").exitCode()).isEqualTo(2);
    }

    @Test
    void otherScriptOfSameProducerStopsAtFailedQuery() {
        String tenantName = cluster.createTenantWithOrders();
        cluster.runSql(tenantName, "CREATE TABLE days (day INT PRIMARY KEY); INSERT INTO days VALUES (1)");
        BiFunction<String, String, CommandResult> runScript = (producerId, script) ->
                cluster.runCommand("sql", "--tenant", tenantName, "--producer-id", producerId, script);
        String constantChange = "; DROP TABLE IF EXISTS notes; ";
        runScript
                .apply("complete", "SELECT day FROM days" + constantChange + "DELETE FROM days WHERE day < 1")
                .requireOutput();
        runScript
                .apply("interrupted", "SELECT 1 / count(*) FROM days WHERE day = 1" + constantChange)
                .requireOutput();

        String deletion = constantChange + "DELETE FROM days WHERE day < 2";
        CommandResult schemaFailure = runScript.apply("complete", "SELECT hour FROM days" + deletion);
        CommandResult rowFailure =
                runScript.apply("interrupted", "SELECT 1 / count(*) FROM days WHERE day = 2" + deletion);

        assertThat(schemaFailure.exitCode()).isOne();
        assertThat(rowFailure.exitCode()).isOne();
        assertThat(cluster.runSql(tenantName, "SELECT day FROM days")).isEqualTo("day\n1\n");
    }

    @Test
    void rerunOfScriptPassesQueryOfRenamedTable() {
        String tenantName = cluster.createTenantWithOrders();
        String completedScript = "SELECT count(*) FROM orders; ALTER TABLE orders RENAME TO sales;";
        CommandResult firstRun = cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=p", completedScript);
        Preconditions.checkState(firstRun.exitCode() == 0, "The first run failed: errors=%s", firstRun.errors());

        cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=p", completedScript + " DROP TABLE sales")
                .requireOutput();
        // Neither is a rerun.
        for (String script : List.of("SELECT * FROM sales", "DELETE FROM sales; SELECT 1; SELECT 2")) {
            assertThat(cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=p", script)
                            .exitCode())
                    .isOne();
        }
    }

    @Test
    void recognizesRepeatOfStatementWithoutItsComments() {
        String tenantName = cluster.createTenantWithOrders();
        String update = "UPDATE orders SET amount = amount + 10";
        String script = "INSERT INTO orders VALUES (DATE '2026-11-11', 1, 'a', 100); -- The opening amount.\n" + update;

        cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=p", script)
                .requireOutput();
        cluster.runCommand("sql", "--tenant", tenantName, "--producer-id=p", "--batch-number=2", update)
                .requireOutput();

        assertThat(cluster.readOrders(tenantName)).isEqualTo(HEADER + "2026-11-11,1,a,110.00\n");
    }

    @Test
    void writesAndQueriesThroughStockJdbcDriver() throws Exception {
        String token = cluster.getLocalCluster().loadTenantToken(cluster.createTenantWithOrders());
        String url = "jdbc:arrow-flight-sql://" + getNodeAddress() + "?useEncryption=false&token=" + token;
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO orders VALUES (DATE '2026-11-11', ?, ?, 2.50)");
                Statement statement = connection.createStatement()) {
            for (int id = 0; id < 10; id++) {
                insert.setLong(1, id);
                insert.setString(2, id < 3 ? "cancelled" : "paid");
                insert.addBatch();
            }
            insert.executeBatch();
            assertThat(statement.executeUpdate("DELETE FROM orders WHERE status = 'cancelled'"))
                    .isEqualTo(3);
            try (ResultSet result = statement.executeQuery("SELECT count(*), sum(amount) FROM orders")) {
                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(7);
                assertThat(result.getBigDecimal(2)).isEqualByComparingTo("17.50");
            }
        }
    }

    private CommandResult loadFile(String tenantName, Path file) {
        return cluster.runCommand("load", "--tenant", tenantName, "--table=orders", file.toString());
    }

    private String getNodeAddress() {
        return cluster.getLocalCluster().listAddresses(Role.STORAGE_NODE).getFirst();
    }
}
