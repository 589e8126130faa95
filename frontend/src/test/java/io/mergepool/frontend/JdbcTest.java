package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stock Flight SQL JDBC driver against the service. */
class JdbcTest {
    private SqlServerFixture server;

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate("""
                CREATE TABLE orders (
                  order_date DATE, order_id BIGINT, status VARCHAR, amount DECIMAL(12, 2),
                  PRIMARY KEY (order_date, order_id)
                ) PARTITION BY (order_date) WITH (shard_count = 4);  -- comment""");
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
    }

    @Test
    void insertsUpdatesDeletesAndQueries() throws Exception {
        try (PreparedStatement insert = server.connection.prepareStatement("INSERT INTO orders VALUES (?, ?, ?, ?)")) {
            for (int orderId = 1; orderId <= 9; orderId++) {
                insert.setDate(1, Date.valueOf("2026-11-11"));
                insert.setLong(2, orderId);
                insert.setString(3, orderId % 3 == 0 ? "cancelled" : "placed");
                insert.setBigDecimal(4, BigDecimal.valueOf(orderId * 110L, 2));
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).containsExactly(9);
        }
        assertThat(server.warehouse.writeCount).hasValue(1);
        assertThat(server.executeUpdate(
                        "UPDATE orders SET status = 'paid' WHERE order_date = DATE '2026-11-11' AND order_id = 7"))
                .isEqualTo(1);
        assertThat(server.executeUpdate("DELETE FROM orders WHERE status = 'cancelled';"))
                .isEqualTo(3);
        try (Statement statement = server.connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT status, count(*), sum(amount) FROM orders GROUP BY status ORDER BY status")) {
            assertThat(result.getMetaData().getColumnLabel(2)).isEqualTo("count(*)");
            assertThat(readText(result, "status", "count(*)", "sum(amount)"))
                    .containsExactly("paid|1|7.70", "placed|5|22.00");
        }
    }

    @Test
    void runsEachUpdateOnceWhicheverMethodExecutesIt() throws Exception {
        server.executeUpdate("INSERT INTO orders VALUES ('2026-01-01', 1, 'a', 0)");
        String sql = "UPDATE orders SET amount = amount + 1";
        try (Statement statement = server.connection.createStatement();
                PreparedStatement prepared = server.connection.prepareStatement(sql)) {
            assertThat(statement.execute(sql)).isFalse();
            assertThat(statement.executeUpdate(sql)).isEqualTo(1);
            prepared.execute();
            assertThat(prepared.executeUpdate()).isEqualTo(1);
        }
        assertThat(server.queryText("SELECT amount FROM orders")).isEqualTo("4.00");
    }

    @Test
    void roundTripsEveryTypeThroughParameters() throws Exception {
        server.executeUpdate(
                "CREATE TABLE t (k INT PRIMARY KEY, b BOOLEAN, x DOUBLE, w DECIMAL(38, 4), s TEXT, u TIMESTAMP)");
        Timestamp timestamp = Timestamp.valueOf("2026-11-11 01:02:03.456");
        BigDecimal wideDecimal = new BigDecimal("-1234567890123456789012345678901234.5678");
        try (PreparedStatement insert = server.connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?)");
                PreparedStatement query =
                        server.connection.prepareStatement("SELECT * FROM t WHERE k = ? AND u <= ? LIMIT ?")) {
            List<Object> expected = List.of(7, true, Double.NaN, wideDecimal, "é中😀", timestamp);
            for (int index = 0; index < expected.size(); index++) {
                insert.setObject(index + 1, expected.get(index));
            }
            assertThat(insert.executeUpdate()).isEqualTo(1);
            query.setInt(1, 7);
            query.setTimestamp(2, timestamp);
            query.setInt(3, 10);
            try (ResultSet result = query.executeQuery()) {
                assertThat(result.next()).isTrue();
                for (int index = 0; index < expected.size(); index++) {
                    assertThat(result.getObject(index + 1)).isEqualTo(expected.get(index));
                }
            }
            query.setInt(1, 8);
            try (ResultSet result = query.executeQuery()) {
                assertThat(result.next()).isFalse();
            }
        }
    }

    @Test
    void appliesBatchOfUpdatesInOrderWithOneScan() throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, s VARCHAR)");
        server.executeUpdate("INSERT INTO t VALUES (1, ''), (2, ''), (3, ''), (4, '')");
        try (PreparedStatement update =
                server.connection.prepareStatement("UPDATE t SET s = s || ? WHERE k BETWEEN ? AND ?")) {
            for (List<Object> row : List.<List<Object>>of(
                    List.of("a", 1, 1),
                    List.of("b", 1, 2),
                    List.of("c", 1, 1),
                    List.of("d", 5, 4),
                    List.of("e", 3, 3))) {
                for (int index = 0; index < row.size(); index++) {
                    update.setObject(index + 1, row.get(index));
                }
                update.addBatch();
            }
            assertThat(update.executeBatch()).containsExactly(3);
        }
        assertThat(server.warehouse.readCount).hasValue(1);
        assertThat(server.queryText("SELECT * FROM t ORDER BY k")).isEqualTo("1|abc;2|b;3|e;4|");
    }

    @Test
    void describesTablesColumnsKeysAndTypes() throws Exception {
        DatabaseMetaData metadata = server.connection.getMetaData();
        assertThat(metadata.getDatabaseProductName()).isEqualTo("Mergepool");
        assertThat(readText(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("mergepool");
        assertThat(readText(metadata.getSchemas(), "TABLE_SCHEM")).containsExactly("public");
        assertThat(readText(metadata.getTableTypes(), "TABLE_TYPE")).containsExactly("TABLE");
        assertThat(readText(metadata.getTables(null, "pub%", "ORD_RS", null), "TABLE_NAME"))
                .containsExactly("orders");
        assertThat(readText(metadata.getTables(null, null, "ord\\_rs", null), "TABLE_NAME"))
                .isEmpty();
        assertThat(readText(metadata.getColumns(null, null, "orders", null), "COLUMN_NAME", "DATA_TYPE", "IS_NULLABLE"))
                .containsExactly(
                        "order_date|" + Types.DATE + "|NO",
                        "order_id|" + Types.BIGINT + "|NO",
                        "status|" + Types.VARCHAR + "|YES",
                        "amount|" + Types.DECIMAL + "|YES");
        assertThat(readText(metadata.getColumns(null, null, "orders", "amount"), "COLUMN_SIZE", "DECIMAL_DIGITS"))
                .containsExactly("12|2");
        assertThat(readText(metadata.getPrimaryKeys("mergepool", "public", "orders"), "COLUMN_NAME", "KEY_SEQ"))
                .containsExactly("order_date|1", "order_id|2");
        assertThat(readText(metadata.getImportedKeys(null, null, "orders"), "PKTABLE_NAME"))
                .isEmpty();
        assertThat(server.readRows(
                        server.sqlClient
                                .getXdbcTypeInfo(SqlServerFixture.createHeaders("acme"))
                                .getEndpoints()
                                .getFirst()
                                .getTicket(),
                        "acme"))
                .hasSize(8);
        assertThat(server.queryText(
                        "SELECT count(*) FROM \"mergepool\".\"public\".\"orders\" JOIN public.orders AS o ON TRUE"))
                .isEqualTo("0");
    }

    @Test
    void answersEveryDatabaseMetadataGetter() throws Exception {
        DatabaseMetaData metadata = server.connection.getMetaData();
        List<String> failures = new ArrayList<>();
        for (java.lang.reflect.Method method : metadata.getClass().getDeclaredMethods()) {
            if (method.getParameterCount() == 0 && java.lang.reflect.Modifier.isPublic(method.getModifiers())) {
                try {
                    if (method.invoke(metadata) instanceof ResultSet result) {
                        result.close();
                    }
                } catch (java.lang.reflect.InvocationTargetException error) {
                    failures.add(method.getName() + ": " + error.getCause());
                }
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void acceptsTokenAsPasswordAndRefusesWrongToken() throws Exception {
        try (Connection connection = server.openConnection("user=anyone&password=acme-token")) {
            assertThat(readText(connection.getMetaData().getTables(null, null, null, null), "TABLE_NAME"))
                    .containsExactly("orders");
        }
        assertThatThrownBy(() -> server.openConnection("token=wrong")).hasStackTraceContaining("UNAUTHENTICATED");
        assertThatThrownBy(() -> server.sqlClient.execute("SELECT 1")).hasMessageContaining("Bearer TOKEN");
    }

    private static List<String> readText(ResultSet result, String... columnNames) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (result) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (String columnName : columnNames) {
                    row.add(result.getString(columnName));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }
}
