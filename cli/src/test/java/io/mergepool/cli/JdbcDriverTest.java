package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.cluster.Role;
import io.mergepool.testsupport.SlowTest;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class JdbcDriverTest {
    private final TimeZone originalZone = TimeZone.getDefault();
    private final TestCluster cluster;
    private final String tenantName;
    private final Connection connection;
    private final Statement statement;

    JdbcDriverTest(TestCluster cluster) throws SQLException {
        this.cluster = cluster;
        tenantName = cluster.createTenantWithOrders();
        connection = openConnection("mergepool", "");
        statement = connection.createStatement();
        statement.execute(
                "CREATE TABLE t (k BIGINT PRIMARY KEY, n INT, s VARCHAR, d DATE, u TIMESTAMP, m DECIMAL(12, 2))");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        TimeZone.setDefault(originalZone);
        connection.close();
    }

    @Test
    void runsEachBatchOnceAndReturnsOneCountPerCommand() throws SQLException {
        statement.addBatch("INSERT INTO t (k, n) VALUES (1, 0), (2, 0)");
        statement.addBatch("DELETE FROM t WHERE k = 3");
        assertThat(statement.executeBatch()).containsExactly(2, 0);
        PreparedStatement update = connection.prepareStatement("UPDATE t SET n = n + 1 WHERE k = ?");
        for (int key : List.of(1, 2, 2)) {
            update.setInt(1, key);
            update.addBatch();
        }
        assertThat(update.executeBatch()).hasSize(3).containsOnly(Statement.SUCCESS_NO_INFO);
        assertThat(update.executeBatch()).isEmpty();
        assertThat(readColumn("n")).isEqualTo("1;2");

        assertThat(update.executeUpdate()).isEqualTo(1);
        update.addBatch();
        update.clearBatch();
        assertThat(update.executeLargeBatch()).isEmpty();
        update.clearParameters();
        assertThatThrownBy(update::executeUpdate).hasMessage("Parameter 1 has no value");
        assertThat(readColumn("n")).isEqualTo("1;3");

        PreparedStatement constantUpdate = connection.prepareStatement("UPDATE t SET n = n + 10");
        constantUpdate.addBatch();
        constantUpdate.addBatch();
        assertThat(constantUpdate.executeBatch()).containsExactly(2, 2);
        assertThat(readColumn("n")).isEqualTo("21;23");
    }

    @Test
    void floatIsItsShortestDecimalBesideExactNumberAndKeepsItsValueBesideDouble() throws SQLException {
        statement.execute("CREATE TABLE f (k BIGINT PRIMARY KEY, price DECIMAL(20, 10), weight DOUBLE)");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO f VALUES (?, ?, ?)");
        insert.setFloat(1, 0x1p40f);
        insert.setFloat(2, 19.99f);
        insert.setFloat(3, 0.1f);
        insert.executeUpdate();
        PreparedStatement query = connection.prepareStatement("SELECT * FROM f WHERE price = ? AND weight = ?");
        query.setObject(1, 19.99f, Types.REAL);
        query.setObject(2, 0.1f);

        try (ResultSet result = query.executeQuery()) {
            assertThat(result.next()).isTrue();
            assertThat(result.getLong("k")).isEqualTo(1L << 40);
            assertThat(result.getBigDecimal("price")).isEqualByComparingTo("19.99");
            assertThat(result.getDouble("weight")).isEqualTo((double) 0.1f);
        }
    }

    @Test
    void driverRefusesNumberThatOverflowsDouble() throws SQLException {
        try (PreparedStatement query = connection.prepareStatement("SELECT CAST(? AS DOUBLE), '1e400'")) {
            for (Object value : List.of(new BigDecimal("1e400"), "-1e400")) {
                assertThatThrownBy(() -> query.setObject(1, value, Types.DOUBLE))
                        .hasMessageContaining("Overflow");
            }
            query.setObject(1, Float.NEGATIVE_INFINITY, Types.DOUBLE);
            ResultSet result = query.executeQuery();

            assertThat(result.next()).isTrue();
            assertThat(result.getFloat(1)).isEqualTo(Float.NEGATIVE_INFINITY);
            assertThatThrownBy(() -> result.getDouble(2)).hasMessageContaining("Overflow");
            assertThatThrownBy(() -> result.getFloat(2)).hasMessageContaining("Overflow");
        }
    }

    @Test
    void nodeRefusesDecimalParameterThatOverflowsDouble() throws SQLException {
        try (PreparedStatement query = connection.prepareStatement("SELECT CAST(? AS DOUBLE)")) {
            for (String value : List.of("1E+400", "-1E+999999999")) {
                query.setBigDecimal(1, new BigDecimal(value));
                assertThatThrownBy(query::executeQuery).hasMessageContaining(value);
            }
            query.setBigDecimal(1, new BigDecimal(Double.MAX_VALUE));
            ResultSet result = query.executeQuery();

            assertThat(result.next()).isTrue();
            assertThat(result.getDouble(1)).isEqualTo(Double.MAX_VALUE);
        }
    }

    @Test
    void appliesBatchOfUpdatesInOrderAcrossShards() throws SQLException {
        statement.execute("INSERT INTO t (k, n, s) VALUES (0, 0, ''), (1, 0, ''), (2, 0, ''), (3, 0, ''), (4, 0, '')");
        try (PreparedStatement update =
                connection.prepareStatement("UPDATE t SET n = 2 * n + ?, s = s || ?, m = ? WHERE k = ? AND n < ?")) {
            for (int index = 0; index < 14; index++) {
                update.setInt(1, index);
                update.setString(2, index == 4 ? null : "<" + index);
                update.setBigDecimal(3, BigDecimal.valueOf(index, 1));
                update.setInt(4, index % 6);
                update.setInt(5, 7);
                update.addBatch();
            }
            update.executeBatch();
        }

        List<String> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery("SELECT concat(n, '|', s, '|', m) FROM t ORDER BY k")) {
            while (result.next()) {
                rows.add(result.getString(1));
            }
        }
        assertThat(rows).containsExactly("24|<0<6<12|1.20", "9|<1<7|0.70", "12|<2<8|0.80", "15|<3<9|0.90", "18||1.00");
    }

    @Test
    void runsDependentCommandsOfABatchOneAfterAnother() throws SQLException {
        for (String sql : List.of(
                "INSERT INTO t (k, n) SELECT count(*), ? FROM t",
                "UPDATE t SET n = (SELECT max(n) + 1 FROM t) WHERE k = ?")) {
            try (PreparedStatement prepared = connection.prepareStatement(sql)) {
                for (int value : List.of(0, 1)) {
                    prepared.setInt(1, value);
                    prepared.addBatch();
                }
                assertThat(prepared.executeBatch()).containsExactly(1, 1);
            }
        }
        assertThat(queryObject("SELECT concat(count(*), '|', sum(n)) FROM t")).isEqualTo("2|5");

        try (PreparedStatement update = connection.prepareStatement(
                "UPDATE t SET n = CASE WHEN EXISTS (SELECT 1 FROM t) THEN ? END WHERE k = ?")) {
            for (int key : List.of(0, 1)) {
                update.setObject(1, key == 0 ? null : 7);
                update.setInt(2, key);
                update.addBatch();
            }
            update.executeBatch();
        }
        assertThat(queryObject("SELECT concat(count(n), '|', sum(n)) FROM t")).isEqualTo("1|7");
    }

    @Test
    void preparesStatementsWhoseParametersDetermineTheTypes() throws SQLException {
        assertThat(queryObject("SELECT DATE '2026-01-09' - ? = DATE '2026-01-02'", 7))
                .isEqualTo(true);
        assertThat(queryObject("SELECT DATE '2026-01-09' - ? = 7", LocalDate.of(2026, 1, 2)))
                .isEqualTo(true);
        assertThat(queryObject("WITH p AS (SELECT ? AS low) SELECT 5 > low FROM p", 4))
                .isEqualTo(true);
        assertThat(queryObject(
                        "SELECT sum(CASE WHEN x > 1 THEN ? ELSE ? END) FROM (VALUES (?), (?)) v (x)", 10, 1, 1, 2))
                .isEqualTo(11L);
        assertThat(queryObject(
                        "SELECT {fn ucase(s)} FROM {oj (SELECT 'a%' s) a LEFT JOIN (SELECT 1) b ON FALSE} WHERE s LIKE ? {escape '!'}",
                        "a!%"))
                .isEqualTo("A%");
    }

    @Test
    void describesResultColumnsAndTypes() throws SQLException {
        ResultSetMetaData metadata =
                statement.executeQuery("SELECT n, m, u FROM t").getMetaData();
        assertThat(metadata.isNullable(1)).isNotEqualTo(ResultSetMetaData.columnNoNulls);
        assertThat(metadata.isSigned(1)).isTrue();
        assertThat(metadata.getPrecision(2)).isEqualTo(12);
        assertThat(metadata.getColumnClassName(3)).isEqualTo("java.sql.Timestamp");
        try (ResultSet types = connection.getMetaData().getTypeInfo()) {
            assertThat(types.next()).isTrue();
            assertThat(types.getShort("DATA_TYPE")).isEqualTo((short) Types.BIGINT);
        }
    }

    private Object queryObject(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement query = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                query.setObject(index + 1, parameters[index]);
            }
            ResultSet result = query.executeQuery();
            assertThat(result.next()).isTrue();
            return result.getObject(1);
        }
    }

    @Test
    void forgetsFailedBatch() throws SQLException {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO t (k) VALUES (?)");
        for (String key : List.of("1", "2", "x")) {
            insert.setString(1, key);
            insert.addBatch();
        }
        assertThatThrownBy(insert::executeBatch).isInstanceOf(BatchUpdateException.class);
        insert.setInt(1, 3);
        insert.executeUpdate();
        assertThat(readColumn("k")).isEqualTo("3");
    }

    @Test
    void refusesTransactionsAndStatementsOfTheWrongKind() throws SQLException {
        assertThatThrownBy(() -> connection.setAutoCommit(false)).isInstanceOf(SQLFeatureNotSupportedException.class);
        assertThatThrownBy(statement.getConnection()::rollback).isInstanceOf(SQLFeatureNotSupportedException.class);
        assertThatThrownBy(connection.getMetaData().getConnection()::rollback).hasMessageContaining("transactions");
        assertThatThrownBy(() -> statement.executeQuery("INSERT INTO t (k) VALUES (1)"))
                .hasMessageContaining("use executeUpdate");
        assertThatThrownBy(() -> statement.execute("SELECT * FROM missing"))
                .isInstanceOf(SQLNonTransientException.class)
                .hasMessageContaining("missing");
        connection.setReadOnly(true);
        assertThatThrownBy(() -> statement.execute("INSERT INTO t (k) VALUES (1)"))
                .hasMessageContaining("read-only");
        assertThat(readColumn("k")).isEmpty();
        assertThat(connection.isValid(0)).isTrue();
    }

    @Test
    void neverNarrowsNumericParameters() throws SQLException {
        assertThatThrownBy(() -> bindStatement("INSERT INTO t (k, n) VALUES (1, ?)", 5_000_000_000L)
                        .execute())
                .hasMessageContaining("5000000000");
        bindStatement("INSERT INTO t (k, n, m) VALUES (?, ?, ?)", (short) 1, 100L, new BigDecimal("1.5"))
                .execute();
        bindStatement("UPDATE t SET n = n * ?", 0.9).execute();
        bindStatement("DELETE FROM t WHERE k = ?", 1.4).execute();
        assertThat(readColumn("n, m")).isEqualTo("90,1.50");
        ResultSet result = bindStatement("SELECT sum(CASE WHEN k = 1 THEN ? ELSE 0 END) FROM t", 0.4)
                .executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getDouble(1)).isEqualTo(0.4);
    }

    @Test
    void bindsTextAsText() throws SQLException {
        PreparedStatement insert =
                connection.prepareStatement("INSERT INTO t (k, s) VALUES (1, ?), (2, ?), (3, ?), (4, ?)");
        insert.setString(1, "N'); --");
        insert.setCharacterStream(2, new StringReader("é中😀xyz"), 5);
        insert.setObject(3, 12, Types.VARCHAR);
        insert.setNull(4, Types.VARCHAR);
        insert.execute();
        assertThat(readColumn("coalesce(s, 'null')")).isEqualTo("N'); --;é中😀x;12;null");
        assertThatThrownBy(() -> insert.setString(1, "\ud800")).isInstanceOf(SQLDataException.class);
        assertThatThrownBy(insert::execute).hasMessage("Parameter 1 has no value");
    }

    @Test
    void neverNarrowsResults() throws SQLException {
        ResultSet result = statement.executeQuery("SELECT 5000000000 AS a, 1.5 AS b, CAST(NULL AS INT) AS c");
        assertThat(result.next()).isTrue();
        assertThatThrownBy(() -> result.getInt("a")).isInstanceOf(SQLDataException.class);
        assertThatThrownBy(() -> result.getLong("b")).isInstanceOf(SQLDataException.class);
        assertThat(result.getInt("c")).isZero();
        assertThat(result.wasNull()).isTrue();
        assertThat(result.getObject("c", Integer.class)).isNull();
        assertThat(result.getLong(1)).isEqualTo(5_000_000_000L);
        assertThat(result.wasNull()).isFalse();
    }

    @Test
    void roundTripsTimesInEveryTimeZone() throws SQLException {
        for (String zoneId : List.of("Europe/Berlin", "America/Sao_Paulo", "Pacific/Kiritimati", "UTC")) {
            TimeZone.setDefault(TimeZone.getTimeZone(zoneId));
            for (String text : List.of("2026-11-11 10:00:00.000001", "2018-11-04 12:00:00", "1500-02-03 23:59:59.5")) {
                String dateText = text.substring(0, 10);
                bindStatement(
                                "INSERT INTO t (k, d, u) VALUES (1, ?, ?)",
                                Date.valueOf(dateText),
                                Timestamp.valueOf(text))
                        .execute();
                ResultSet result = statement.executeQuery(
                        "SELECT d, u FROM t WHERE d = DATE '%s' AND u = TIMESTAMP '%s'".formatted(dateText, text));
                assertThat(result.next()).as("%s in %s", text, zoneId).isTrue();
                assertThat(result.getObject("d")).isEqualTo(Date.valueOf(dateText));
                assertThat(result.getObject("d", LocalDate.class)).isEqualTo(dateText);
                assertThat(result.getTimestamp("u")).isEqualTo(Timestamp.valueOf(text));
                assertThat(result.getString("u")).isEqualTo(text);
            }
        }
    }

    @Test
    void storesInstantsInUtcAndRefusesTimeThatTheZoneSkips() throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        Instant instant = Instant.parse("2026-03-29T02:30:00Z");
        Calendar utc = Calendar.getInstance(TimeZone.getTimeZone("UTC"));
        PreparedStatement insert = bindStatement(
                "INSERT INTO t (k, u) VALUES (1, ?), (2, ?), (3, ?)",
                instant,
                OffsetDateTime.parse("2026-03-29T07:30+05:00"));
        insert.setTimestamp(3, Timestamp.from(instant), utc);
        insert.execute();
        ResultSet result = statement.executeQuery("SELECT DISTINCT u FROM t");
        assertThat(result.next()).isTrue();
        assertThat(result.getObject(1, LocalDateTime.class)).isEqualTo("2026-03-29T02:30:00");
        assertThat(result.getTimestamp(1, utc).toInstant()).isEqualTo(instant);
        assertThatThrownBy(() -> result.getTimestamp(1)).hasMessageContaining("Europe/Berlin skips it");
        assertThat(result.next()).isFalse();
    }

    @Test
    void limitsCancelsAndTimesOutLargeResults() throws SQLException {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO t (k) VALUES (?)");
        for (int key = 0; key < 2000; key++) {
            insert.setInt(1, key);
            insert.addBatch();
        }
        insert.executeBatch();
        statement.setMaxRows(200_000);
        ResultSet limited = statement.executeQuery("SELECT a.k, b.k FROM t a, t b");
        int rowCount = 0;
        while (limited.next()) {
            rowCount++;
        }
        assertThat(rowCount).isEqualTo(200_000);

        ResultSet cancelled = statement.executeQuery("SELECT a.k, b.k FROM t a, t b");
        assertThat(cancelled.next()).isTrue();
        statement.cancel();
        assertThatThrownBy(cancelled::next).hasMessageContaining("cancelled");

        statement.setQueryTimeout(1);
        assertThatThrownBy(
                        () -> statement.executeQuery("SELECT max((a.k * b.k + c.k * d.k) % 7) FROM t a, t b, t c, t d"))
                .isInstanceOf(SQLTimeoutException.class);
        assertThat(connection.isValid(0)).isTrue();
    }

    @Test
    void acceptsOnlyTheExistingCatalogWithEitherDriver() throws SQLException {
        for (String scheme : List.of("mergepool", "arrow-flight-sql")) {
            try (Connection other = openConnection(scheme, "&catalog=mergepool");
                    Statement query = other.createStatement()) {
                assertThat(query.executeQuery("SELECT 1").next()).isTrue();
            }
            assertThatThrownBy(() -> openConnection(scheme, "&catalog=other")).hasStackTraceContaining("catalog");
        }
    }

    @Test
    void readsDatesAndTimesOfEveryYear() throws SQLException {
        List<LocalDate> dates = Stream.of("-0044-03-15", "0000-01-01", "1582-10-10", "9999-12-31", "+12026-11-25")
                .map(LocalDate::parse)
                .toList();
        for (LocalDate date : dates) {
            bindStatement(
                            "INSERT INTO t (k, d, u) VALUES (?, ?, ?)",
                            date.toEpochDay(),
                            date,
                            date.atTime(1, 2, 3, 4000))
                    .execute();
        }

        ResultSet result = statement.executeQuery("SELECT d, u, CAST(NULL AS DATE) FROM t ORDER BY k");
        for (LocalDate date : dates) {
            assertThat(result.next()).isTrue();
            assertThat(result.getObject(1, LocalDate.class)).isEqualTo(date);
            assertThat(result.getString(1)).isEqualTo(date.toString());
            assertThat(result.getObject(2, LocalDateTime.class)).isEqualTo(date.atTime(1, 2, 3, 4000));
            assertThat(result.getDate(3)).isNull();
        }
    }

    @Test
    void readsDatesAcrossBatches() throws SQLException {
        statement.execute("INSERT INTO t (k) VALUES "
                + IntStream.range(0, 400).mapToObj(key -> "(" + key + ")").collect(Collectors.joining(", ")));

        ResultSet result = statement.executeQuery(
                "SELECT a.k * 400 + b.k, DATE '1970-01-01' + CAST(a.k * 400 + b.k AS INT) FROM t a, t b");
        int rowCount = 0;
        for (; result.next(); rowCount++) {
            assertThat(result.getObject(2, LocalDate.class).toEpochDay()).isEqualTo(result.getLong(1));
        }
        assertThat(rowCount).isEqualTo(160_000);
    }

    @Test
    void keepsTimeOfDayAndDigitsOfLargeDouble() throws SQLException {
        ResultSet result = statement.executeQuery(
                "SELECT TIMESTAMP '2026-11-25 13:00:00', TIMESTAMP '2026-11-25 00:00:00', CAST(4611686018427387904 AS DOUBLE)");
        assertThat(result.next()).isTrue();
        assertThatThrownBy(() -> result.getDate(1)).isInstanceOf(SQLDataException.class);
        assertThatThrownBy(() -> result.getObject(1, LocalDate.class)).isInstanceOf(SQLDataException.class);
        assertThat(result.getDate(2)).isEqualTo(Date.valueOf("2026-11-25"));
        assertThat(result.getBigDecimal(3)).isEqualTo(BigDecimal.valueOf(1L << 62));
    }

    @Test
    void matchesColumnPatternsWithEscapeAndWithoutCase() throws SQLException {
        statement.execute("CREATE TABLE p (z_a INT PRIMARY KEY, zba INT, \"Z.c\" INT)");

        assertThat(listColumnNames("z" + connection.getMetaData().getSearchStringEscape() + "_a"))
                .containsExactly("z_a");
        assertThat(listColumnNames("Z_A")).containsExactly("z_a", "zba");
        assertThat(listColumnNames("z.%")).containsExactly("Z.c");
        assertThat(listColumnNames(null)).hasSize(3);
        assertThat(connection.getMetaData().storesUpperCaseIdentifiers()).isFalse();
    }

    @Test
    void describesColumnsOfEmptyMetadataResults() throws SQLException {
        try (ResultSet tables = connection.getMetaData().getTables(null, null, "absent", null);
                ResultSet columns = connection.getMetaData().getColumns(null, null, "absent", null);
                ResultSet keys = connection.getMetaData().getPrimaryKeys(null, null, "absent");
                ResultSet importedKeys = connection.getMetaData().getImportedKeys(null, null, "absent");
                ResultSet schemas = connection.getMetaData().getSchemas(null, "absent")) {
            List<Integer> columnCounts = new ArrayList<>();
            for (ResultSet result : List.of(tables, columns, keys, importedKeys, schemas)) {
                columnCounts.add(result.getMetaData().getColumnCount());
                assertThat(result.next()).isFalse();
            }
            assertThat(columnCounts).containsExactly(10, 24, 6, 14, 2);
            assertThat(tables.findColumn("TABLE_NAME")).isEqualTo(3);
        }
    }

    private List<String> listColumnNames(String pattern) throws SQLException {
        List<String> names = new ArrayList<>();
        try (ResultSet columns = connection.getMetaData().getColumns(null, null, "p", pattern)) {
            while (columns.next()) {
                names.add(columns.getString("COLUMN_NAME"));
            }
        }
        return names;
    }

    @Test
    void evaluatesEscapedFunctionsAsJdbcDefinesThem() throws SQLException {
        assertThat(queryObject("SELECT {fn LOG(100)}")).isEqualTo(Math.log(100));
        assertThat(queryObject("SELECT {fn DAYOFWEEK({d '2026-11-22'})} = 1")).isEqualTo(true);
        assertThat(queryObject("SELECT {fn LENGTH(' a  ')}")).isEqualTo(2);
    }

    @Test
    void followsJdbcContractForUrlQuotingAndClosedConnection() throws SQLException {
        assertThat(connection.getMetaData().getURL()).matches("jdbc:mergepool://[^?]+");
        assertThat(statement.enquoteLiteral("it's")).isEqualTo("'it''s'");
        assertThatThrownBy(() -> connection.isValid(-1)).isInstanceOf(SQLException.class);
        assertThatThrownBy(() -> connection.setNetworkTimeout(Runnable::run, -1))
                .isInstanceOf(SQLException.class);

        connection.close();

        assertThat(connection.isValid(0)).isFalse();
        assertThatThrownBy(connection::createStatement).hasMessage("The connection is closed");
    }

    private Connection openConnection(String scheme, String properties) throws SQLException {
        return DriverManager.getConnection("jdbc:%s://%s?useEncryption=false&token=%s%s"
                .formatted(
                        scheme,
                        cluster.getLocalCluster()
                                .listAddresses(Role.STORAGE_NODE)
                                .getFirst(),
                        cluster.getLocalCluster().loadTenantToken(tenantName),
                        properties));
    }

    private PreparedStatement bindStatement(String sql, Object... values) throws SQLException {
        PreparedStatement prepared = connection.prepareStatement(sql);
        for (int index = 0; index < values.length; index++) {
            prepared.setObject(index + 1, values[index]);
        }
        return prepared;
    }

    /** Reads through the CLI, which shares no code with the driver. */
    private String readColumn(String expression) {
        String csv = cluster.runSql(tenantName, "SELECT " + expression + " FROM t ORDER BY k");
        return String.join(";", csv.lines().skip(1).toList());
    }
}
