package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.mergepool.cluster.Role;
import io.mergepool.testsupport.SlowTest;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;

/** The stock JDBC driver and pyarrow against real processes. With -Dsql.timing=true it also prints their throughput. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class SqlClientsTest {
    private static final String INSERT = "INSERT INTO orders VALUES (DATE '2026-11-11', ?, ?, ?)";

    private final TestCluster cluster;
    private final List<String> nodeAddresses;
    private String tenantName;

    SqlClientsTest(TestCluster cluster) {
        this.cluster = cluster;
        this.nodeAddresses = cluster.getLocalCluster().listAddresses(Role.STORAGE_NODE);
        this.tenantName = cluster.createTenantWithOrders();
    }

    @Test
    void roundTripsEveryTypeThroughPyarrow() throws Exception {
        assertThat(runPyarrowClient()).isEqualTo("passed\n");
    }

    @Test
    void readsOnOneNodeWhatJdbcWroteOnAnother() throws Exception {
        try (Connection writer = openConnection(0);
                Connection reader = openConnection(1);
                PreparedStatement update = writer.prepareStatement(
                        "UPDATE orders SET amount = amount + ? WHERE order_date = DATE '2026-11-11' AND order_id = ?");
                PreparedStatement page = reader.prepareStatement(
                        "SELECT order_id, amount FROM orders WHERE (order_date, order_id) >= (?, ?) ORDER BY order_date, order_id LIMIT 3")) {
            insertRows(writer, 20_000, 5000);
            for (long orderId : List.of(8L, 7L, 8L)) {
                update.setBigDecimal(1, new BigDecimal("1.00"));
                update.setLong(2, orderId);
                update.addBatch();
            }
            assertThat(update.executeBatch()).containsExactly(2);
            page.setDate(1, java.sql.Date.valueOf("2026-11-11"));
            page.setLong(2, 7);
            assertThat(readText(page.executeQuery())).containsExactly("7|1.07", "8|2.08", "9|0.09");
            assertThat(queryText(reader, "SELECT order_id FROM orders ORDER BY order_date, order_id"))
                    .isEqualTo(IntStream.range(0, 20_000)
                            .mapToObj(Integer::toString)
                            .toList());
        }
    }

    @Test
    void plansAgainAfterAnotherNodeReplacesTable() throws Exception {
        try (Connection first = openConnection(0);
                Connection second = openConnection(1);
                Statement statement = first.createStatement()) {
            assertThat(queryText(second, "SELECT * FROM orders")).isEmpty();
            statement.executeUpdate("DROP TABLE orders");
            statement.executeUpdate("CREATE TABLE orders (name VARCHAR PRIMARY KEY)");
            statement.executeUpdate("INSERT INTO orders VALUES ('new')");
            assertThat(queryText(second, "SELECT * FROM orders")).containsExactly("new");
        }
    }

    @Test
    void losesNoConcurrentIncrement() throws Exception {
        cluster.runSql(tenantName, "INSERT INTO orders VALUES ('2026-11-11', 1, 'open', 0)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Callable<Void>> clients = IntStream.range(0, 4)
                    .<Callable<Void>>mapToObj(clientIndex -> () -> {
                        try (Connection connection = openConnection(clientIndex % 2);
                                PreparedStatement update = connection.prepareStatement(
                                        "UPDATE orders SET amount = amount + 1 WHERE status = 'open'")) {
                            for (int count = 0; count < 25; count++) {
                                assertThat(update.executeUpdate()).isEqualTo(1);
                            }
                        }
                        return null;
                    })
                    .toList();
            for (Future<Void> client : threads.invokeAll(clients)) {
                client.get();
            }
        }
        assertThat(cluster.runSql(tenantName, "SELECT amount FROM orders")).isEqualToIgnoringNewLines("amount100.00");
    }

    @Test
    @EnabledIfSystemProperty(named = "sql.timing", matches = "true")
    void printsThroughput() throws Exception {
        for (int round = 0; round < 4; round++) {
            tenantName = cluster.createTenantWithOrders();
            System.out.println(round == 0 ? "Warm-up" : "Round " + round);
            try (Connection connection = openConnection(0);
                    Statement statement = connection.createStatement()) {
                printRate("JDBC insert of 1 row", () -> insertRows(connection, 500, 1));
                printRate("JDBC batch of 100 rows", () -> insertRows(connection, 20_000, 100));
                printRate("JDBC batch of 10000 rows", () -> insertRows(connection, 400_000, 10_000));
                String values = IntStream.range(0, 10_000)
                        .mapToObj(key -> "(DATE '2026-11-11', %d, 'paid', 1.25)".formatted(key))
                        .collect(Collectors.joining(", "));
                String comment = " -- round " + round;
                printRate(
                        "JDBC INSERT with 10000 literal rows",
                        () -> statement.executeUpdate("INSERT INTO orders VALUES " + values + comment));
                printRate("JDBC result of 1 row, new SQL text", () -> {
                    int rowCount = 0;
                    for (int key = 0; key < 1000; key++) {
                        rowCount += countRows(
                                statement,
                                "SELECT * FROM orders WHERE order_date = DATE '2026-11-11' AND order_id = " + key);
                    }
                    return rowCount;
                });
                printRate("JDBC result of 400000 rows", () -> countRows(statement, "SELECT * FROM orders"));
                printRate(
                        "JDBC result of 400000 rows, sorted on the node",
                        () -> countRows(statement, "SELECT * FROM orders ORDER BY amount DESC"));
                printRate(
                        "JDBC result of 400000 rows, joined",
                        () -> countRows(
                                statement, "SELECT a.status, b.amount FROM orders a JOIN orders b USING (order_id)"));
            }
            System.out.print(runPyarrowClient("time"));
        }
    }

    private static void printRate(String description, Callable<Integer> processRows) throws Exception {
        long startNanos = System.nanoTime();
        int rowCount = processRows.call();
        assertThat(rowCount).isPositive();
        System.out.printf("%s: %.0f rows/s%n", description, rowCount * 1e9 / (double) (System.nanoTime() - startNanos));
    }

    private String runPyarrowClient(String... arguments) throws Exception {
        return TestPrograms.runPython(
                Path.of("src/test/resources/flight_client.py").toAbsolutePath(),
                Map.of("MERGEPOOL_TOKEN", cluster.getLocalCluster().loadTenantToken(tenantName)),
                ObjectArrays.concat("grpc://" + nodeAddresses.getFirst(), arguments));
    }

    private Connection openConnection(int nodeIndex) throws SQLException {
        return DriverManager.getConnection("jdbc:arrow-flight-sql://%s?useEncryption=false&token=%s"
                .formatted(
                        nodeAddresses.get(nodeIndex), cluster.getLocalCluster().loadTenantToken(tenantName)));
    }

    private static int insertRows(Connection connection, int rowCount, int batchRowCount) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
            for (int key = 0; key < rowCount; key++) {
                insert.setLong(1, key);
                insert.setString(2, "paid");
                insert.setBigDecimal(3, BigDecimal.valueOf(key % 9973, 2));
                insert.addBatch();
                if ((key + 1) % batchRowCount == 0) {
                    assertThat(insert.executeBatch()).containsExactly(batchRowCount);
                }
            }
        }
        return rowCount;
    }

    private static int countRows(Statement statement, String sql) throws SQLException {
        int rowCount = 0;
        try (ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                rowCount += result.getObject(2) == null ? 0 : 1;
            }
        }
        return rowCount;
    }

    private static List<String> queryText(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return readText(statement.executeQuery(sql));
        }
    }

    private static List<String> readText(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (result) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int position = 1; position <= result.getMetaData().getColumnCount(); position++) {
                    row.add(result.getString(position));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }
}
