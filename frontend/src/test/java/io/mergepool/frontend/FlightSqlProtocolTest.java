package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.GetSessionOptionsRequest;
import org.apache.arrow.flight.SessionOptionValueFactory;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.vector.Decimal256Vector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts of Flight SQL that the JDBC driver does not use. */
class FlightSqlProtocolTest {
    private static final CallOption HEADERS = SqlServerFixture.createHeaders("acme");

    @AutoClose
    private final SqlServerFixture server = new SqlServerFixture();

    FlightSqlProtocolTest() throws Exception {}

    @Test
    void runsPreparedQueryForEachRowOfParameters() throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY)");
        String query = "SELECT k FROM t WHERE k > ? ORDER BY k DESC";

        assertThat(runWithParameterRows("INSERT INTO t VALUES (?)", 1, 2, 3)).containsExactly(3L);
        assertThat(runWithParameterRows(query, 7, 1, 3, 2, 7)).containsExactly(3, 2, 3);
        assertThat(runWithParameterRows(query, 7, 8)).isEmpty();
    }

    @Test
    void refusesRowsOfParametersThatGiveDifferentResultTypes() throws Exception {
        assertThatThrownBy(() -> runWithParameterRows("SELECT ?", 1.5, 1e25)).hasMessageContaining("write CAST");
        assertThat(runWithParameterRows("SELECT CAST(? AS DOUBLE)", 1.5, 1e25)).containsExactly(1.5, 1e25);
    }

    @Test
    void reportsCatalogAsSessionOption() {
        assertThat(server.sqlClient
                        .getSessionOptions(new GetSessionOptionsRequest(), HEADERS)
                        .getSessionOptions())
                .containsEntry("catalog", SessionOptionValueFactory.makeSessionOptionValue("mergepool"));
    }

    @Test
    void bindsUnsignedLongAsInteger() throws Exception {
        FlightSqlClient.PreparedStatement statement = server.sqlClient.prepare("SELECT 7 / ?", HEADERS);
        try (UInt8Vector vector = new UInt8Vector("value", server.allocator)) {
            vector.setSafe(0, 2);
            vector.setValueCount(1);
            statement.setParameters(VectorSchemaRoot.of(vector));

            assertThat(server.readRows(
                            statement.execute(HEADERS).getEndpoints().getFirst().getTicket(), "acme"))
                    .containsExactly(List.of(3));
        } finally {
            statement.close(HEADERS);
        }
    }

    @Test
    void bindsDecimal256WithAtMost38SignificantDigits() throws Exception {
        server.executeUpdate("CREATE TABLE t (k DECIMAL(10, 2) PRIMARY KEY)");
        for (String value : List.of("-12.5", "0", "0.25", "1200")) {
            insertDecimal256(value);
        }
        assertThatThrownBy(() -> insertDecimal256("1." + "3".repeat(38)))
                .hasMessageContaining("Parameter 1 has 39 digits; the limit is 38");

        assertThat(server.queryText("SELECT k FROM t ORDER BY k")).isEqualTo("-12.50;0.00;0.25;1200.00");
    }

    private void insertDecimal256(String value) {
        FlightSqlClient.PreparedStatement statement = server.sqlClient.prepare("INSERT INTO t VALUES (?)", HEADERS);
        try (Decimal256Vector vector = new Decimal256Vector("value", server.allocator, 76, 38)) {
            vector.setSafe(0, new BigDecimal(value).setScale(38));
            vector.setValueCount(1);
            statement.setParameters(VectorSchemaRoot.of(vector));
            statement.executeUpdate(HEADERS);
        } finally {
            statement.close(HEADERS);
        }
    }

    /** Version 0.2.0 hashed a float32 as a float64, so the last request is a repeat. */
    @Test
    void floatBesideDecimalIsItsShortestDecimalAndHasFingerprintOfDouble() throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, price DECIMAL(12, 2), n INT)");
        server.executeUpdate("INSERT INTO t VALUES (1, 19.99, 0)");
        CallOption headers = SqlServerFixture.createHeaders("acme", "producer_id", "p", "batch_number", "1");
        try (Float4Vector floats = new Float4Vector("value", server.allocator);
                Float8Vector doubles = new Float8Vector("value", server.allocator)) {
            floats.setSafe(0, 19.99f);
            doubles.setSafe(0, 19.99f);
            for (FieldVector vector : List.<FieldVector>of(floats, doubles)) {
                vector.setValueCount(1);
                FlightSqlClient.PreparedStatement statement =
                        server.sqlClient.prepare("UPDATE t SET n = n + 1 WHERE price = ?", HEADERS);
                statement.setParameters(VectorSchemaRoot.of(vector));
                long rowCount = statement.executeUpdate(headers);
                statement.close(HEADERS);

                assertThat(rowCount).isOne();
                assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "9999.99, 9999.9900",
        "123456.25, 123456.2500",
        "1234567.25, 1234567.2000",
        "1073741824, 1073741824.0000"
    })
    void floatStoredInDecimalEqualsSameParameter(float value, String expectedText) throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, price DECIMAL(18, 4), n INT)");
        for (String sql : List.of("INSERT INTO t VALUES (1, ?, 0)", "UPDATE t SET n = 1 WHERE price = ?")) {
            try (Float4Vector vector = new Float4Vector("value", server.allocator)) {
                vector.setSafe(0, value);
                vector.setValueCount(1);
                FlightSqlClient.PreparedStatement statement = server.sqlClient.prepare(sql, HEADERS);
                statement.setParameters(VectorSchemaRoot.of(vector));
                statement.executeUpdate(HEADERS);
                statement.close(HEADERS);
            }
        }

        assertThat(server.queryText("SELECT price FROM t WHERE n = 1")).isEqualTo(expectedText);
    }

    /** Version 0.2.0 hashed a uint64 as a DECIMAL, so the second request is a repeat of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unsignedLongHasFingerprintOfDecimal(boolean isRunAsQuery) throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, n BIGINT)");
        server.executeUpdate("INSERT INTO t VALUES (1, 100)");
        String sql = "UPDATE t SET n = n + ?";
        CallOption headers = SqlServerFixture.createHeaders("acme", "producer_id", "p", "batch_number", "1");
        try (DecimalVector decimals = new DecimalVector("value", server.allocator, 20, 0);
                UInt8Vector unsignedLongs = new UInt8Vector("value", server.allocator)) {
            decimals.setSafe(0, BigDecimal.TEN);
            unsignedLongs.setSafe(0, 10);
            for (FieldVector vector : List.<FieldVector>of(decimals, unsignedLongs)) {
                vector.setValueCount(1);
                FlightSqlClient.PreparedStatement statement = server.sqlClient.prepare(sql, HEADERS);
                statement.setParameters(VectorSchemaRoot.of(vector));
                if (isRunAsQuery) {
                    statement.execute(headers);
                } else {
                    statement.executeUpdate(headers);
                }
                statement.close(HEADERS);

                assertThat(server.queryText("SELECT n FROM t")).isEqualTo("110");
            }
        }
    }

    /** Binds each of {@code values} as one row of parameters, and returns the first column of the result. */
    private List<Object> runWithParameterRows(String sql, double... values) throws Exception {
        FlightSqlClient.PreparedStatement statement = server.sqlClient.prepare(sql, HEADERS);
        try (DecimalVector vector = new DecimalVector("value", server.allocator, 38, 1)) {
            for (int index = 0; index < values.length; index++) {
                vector.setSafe(index, BigDecimal.valueOf(values[index]).setScale(1));
            }
            vector.setValueCount(values.length);
            statement.setParameters(VectorSchemaRoot.of(vector));
            return server
                    .readRows(
                            statement.execute(HEADERS).getEndpoints().getFirst().getTicket(), "acme")
                    .stream()
                    .map(List::getFirst)
                    .toList();
        } finally {
            statement.close(HEADERS);
        }
    }
}
