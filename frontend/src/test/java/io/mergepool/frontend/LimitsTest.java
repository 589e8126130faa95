package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.testsupport.SlowTest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Limits on memory, time and statement size, flow control and cancellation. */
@SlowTest
class LimitsTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final String ENDLESS_QUERY = "SELECT count(*) FROM t a, t b, t c WHERE a.k + b.k + c.k < 0";
    private static final int ROW_COUNT = 20_000;

    /** Holds a few batches, and a fifth of the table. */
    private static final int MEMORY_LIMIT_BYTES = 8 << 20;

    private static SqlServerFixture startServer(long memoryBytes, Duration queryTimeout, Duration idleTimeout)
            throws Exception {
        SqlServerFixture server =
                new SqlServerFixture(new InMemoryWarehouse(), new SqlLimits(memoryBytes, queryTimeout, idleTimeout));
        writeRows(server);
        return server;
    }

    private static void writeRows(SqlServerFixture server) throws Exception {
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, s VARCHAR)");
        TableDefinition table = server.warehouse.findTable("acme", "t").orElseThrow();
        RowBatchBuilder rows = new RowBatchBuilder(table.schema().getColumnTypes());
        for (int key = 0; key < ROW_COUNT; key++) {
            rows.appendUpsert(key, "x".repeat(2000));
        }
        server.warehouse.write(table, rows.build(), null).join();
    }

    @Test
    void refusesQueriesAboveMemoryLimitAndRunsThoseThatStream() throws Exception {
        try (SqlServerFixture server = startServer(MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT)) {
            for (String sql : List.of(
                    "SELECT * FROM t ORDER BY s || k DESC",
                    "SELECT count(*) FROM t a JOIN t b ON a.s || a.k = b.s || b.k",
                    "SELECT count(*) FROM t GROUP BY s || k",
                    "SELECT count(DISTINCT s || k) FROM t",
                    "SELECT s || k FROM t UNION SELECT s FROM t",
                    "SELECT count(*) FROM t WHERE k || s IN (SELECT s || k FROM t)",
                    "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.s || u.k = t.s || t.k)")) {
                assertThatThrownBy(() -> server.queryRows(sql), sql)
                        .hasMessageContaining("memory limit of " + MEMORY_LIMIT_BYTES + " bytes");
            }
            assertThat(server.queryText("SELECT length(max(s || k)) FROM t")).isEqualTo("2004");
        }
    }

    @Test
    void appliesSmallMemoryLimitToQueriesOfIntegerKeys() throws Exception {
        try (SqlServerFixture server = startServer(1 << 20, LONG_TIMEOUT, LONG_TIMEOUT)) {
            String keys =
                    "WITH u AS (SELECT k * 100003 + d AS k FROM t, (VALUES (0), (1), (2), (3), (4), (5)) AS v (d)) ";
            for (String sql : List.of(
                    "SELECT k + 1 FROM t GROUP BY k + 1",
                    "SELECT count(DISTINCT k) FROM t",
                    "SELECT k FROM t UNION SELECT k FROM t",
                    keys + "SELECT k FROM u ORDER BY k DESC",
                    keys + "SELECT count(*) FROM u a JOIN u b ON a.k = b.k",
                    keys + "SELECT count(*) FROM u WHERE k IN (SELECT k FROM u)")) {
                assertThatThrownBy(() -> server.queryRows(sql), sql)
                        .hasMessageContaining("memory limit of 1048576 bytes");
            }
            assertThat(server.queryText(keys + "SELECT max(k) FROM u")).isEqualTo("1999960002");
            assertThat(server.queryText("SELECT k FROM t ORDER BY -k LIMIT 2")).isEqualTo("19999;19998");
            assertThat(server.queryText(
                            "SELECT count(*) FROM (VALUES (1), (2)) AS v (k) LEFT JOIN t ON t.k % 10 = v.k"))
                    .isEqualTo("4000");
        }
    }

    @Test
    void endsQueryAtTimeout() throws Exception {
        try (SqlServerFixture server = startServer(1 << 28, Duration.ofMillis(200), LONG_TIMEOUT)) {
            assertThatThrownBy(() -> server.queryRows(ENDLESS_QUERY)).hasMessageContaining("timeout of 200 ms");
        }
    }

    @Test
    void stopsQueryThatClientCancels() throws Exception {
        try (SqlServerFixture server = startServer(1 << 28, LONG_TIMEOUT, LONG_TIMEOUT);
                FlightStream stream = server.flightClient.getStream(
                        SqlServerFixture.createTicket(ENDLESS_QUERY), SqlServerFixture.createHeaders("acme"))) {
            SqlServerFixture.waitUntil(() -> server.queries.countRunningQueries() > 0);
            stream.cancel("No longer needed", null);
            server.waitUntilReleased();
        }
    }

    @Test
    void readsNoFurtherThanClientAndEndsIdleStream() throws Exception {
        try (SqlServerFixture server = startServer(1 << 28, LONG_TIMEOUT, Duration.ofSeconds(1));
                FlightStream stream = server.flightClient.getStream(
                        SqlServerFixture.createTicket("SELECT * FROM t"), SqlServerFixture.createHeaders("acme"))) {
            assertThat(stream.next()).isTrue();
            SqlServerFixture.waitUntil(() -> server.queries.countRunningQueries() == 0);
            assertThat(server.queries.readRowCount).hasValueLessThan(15_000);
            assertThatThrownBy(() -> Stream.generate(stream::next)
                            .takeWhile(hasBatch -> hasBatch)
                            .forEach(_ -> {}))
                    .hasMessageContaining("idle for longer than the limit of 1000 ms");
        }
    }

    @Test
    void streamsRowsWhoseComputedTextIsFarLongerThanTheirOwn() throws Exception {
        try (SqlServerFixture server = startServer(4 * MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT)) {
            String expansion = "replace(left(s, 100) || k, 'x', '" + "y".repeat(1000) + "')";

            assertThat(server.queryText("SELECT max(length(%s)) FROM t WHERE k < 2000".formatted(expansion)))
                    .isEqualTo("100004");
            assertThat(server.queryText("SELECT count(*) FROM t WHERE k < 2000 AND %s LIKE '%%7'".formatted(expansion)))
                    .isEqualTo("200");
            assertThat(server.queryText(
                            "SELECT max(length(concat(%sk))) FROM t WHERE k < 2000".formatted("s, ".repeat(50))))
                    .isEqualTo("100004");
        }
    }

    @Test
    void countsLongListTowardMemoryLimitWhileQueryRuns() throws Exception {
        try (SqlServerFixture server = startServer(MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT)) {
            String values =
                    IntStream.range(0, 50_000).mapToObj(Integer::toString).collect(Collectors.joining(","));

            assertThatThrownBy(() -> server.queryRows("SELECT count(*) FROM t WHERE k / 2 IN (" + values + ")"))
                    .hasMessageContaining("memory limit of " + MEMORY_LIMIT_BYTES + " bytes");
        }
    }

    @Test
    void streamsResultLargerThanMemoryLimit() throws Exception {
        try (SqlServerFixture server = startServer(MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT)) {
            List<List<Object>> rows = server.queryRows("SELECT k, s || k FROM t ORDER BY k");
            assertThat(rows).hasSize(ROW_COUNT);
            assertThat(rows).allMatch(row -> row.get(1).equals("x".repeat(2000) + row.get(0)));
        }
    }

    @Test
    void streamsResultOfFortyTimesTheMemoryLimit() throws Exception {
        try (SqlServerFixture server = startServer(MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT);
                FlightStream stream = server.flightClient.getStream(
                        SqlServerFixture.createTicket(
                                "SELECT s || k || d FROM t, (VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)) AS v (d)"),
                        SqlServerFixture.createHeaders("acme"))) {
            long sizeBytes = 0;
            long rowCount = 0;
            while (stream.next()) {
                sizeBytes += stream.getRoot().getVector(0).getBufferSize();
                rowCount += stream.getRoot().getRowCount();
            }
            assertThat(rowCount).isEqualTo(9L * ROW_COUNT);
            assertThat(sizeBytes).isGreaterThan(40L * MEMORY_LIMIT_BYTES);
        }
    }

    @Test
    void refusesQueryAboveTheMemoryOfTheNode() throws Exception {
        MemoryManager memory = new MemoryManager(32 << 20, 32 << 20, Runnable::run);
        try (SqlServerFixture server = new SqlServerFixture(
                new InMemoryWarehouse(), new SqlLimits(1L << 40, LONG_TIMEOUT, LONG_TIMEOUT), memory)) {
            writeRows(server);

            assertThatThrownBy(() -> server.queryRows("SELECT count(DISTINCT s || k) FROM t"))
                    .hasMessageContaining("memory");
            server.waitUntilReleased();
            assertThat(server.queryText("SELECT length(max(s || k)) FROM t")).isEqualTo("2004");
        }
    }

    @Test
    void countsSelectedKeysTowardMemoryLimit() throws Exception {
        try (SqlServerFixture server = startServer(MEMORY_LIMIT_BYTES, LONG_TIMEOUT, LONG_TIMEOUT)) {
            server.executeUpdate("CREATE TABLE pairs (x INT, y INT, PRIMARY KEY (x, y))");
            String values = IntStream.range(0, 300).mapToObj(Integer::toString).collect(Collectors.joining(","));

            assertThatThrownBy(() ->
                            server.queryRows("SELECT * FROM pairs WHERE x IN (%s) AND y IN (%1$s)".formatted(values)))
                    .hasMessageContaining("memory limit of " + MEMORY_LIMIT_BYTES + " bytes");
        }
    }

    static Stream<Arguments> listOversizedStatements() {
        String doublingQueries = IntStream.range(1, 40)
                .mapToObj(level ->
                        ", q%d AS (SELECT a.k FROM q%2$d a JOIN q%2$d b ON a.k = b.k)".formatted(level, level - 1))
                .collect(Collectors.joining());
        return Stream.of(
                Arguments.of("SELECT 1" + " ".repeat(SqlLimits.MAX_SQL_LENGTH), "the limit is 4194304"),
                Arguments.of("SELECT " + "(".repeat(65) + "1" + ")".repeat(65), "Parentheses are nested deeper"),
                Arguments.of("SELECT 1" + " + 1".repeat(300), "nested deeper than the limit of 256"),
                Arguments.of("SELECT 1" + " + 1".repeat(500_000), "limit of"),
                Arguments.of("SELECT " + "NOT ".repeat(5000) + "TRUE", "limit of"),
                Arguments.of(
                        "SELECT " + "CASE WHEN TRUE THEN ".repeat(2000) + "1" + " END".repeat(2000), "nested deeper"),
                Arguments.of(
                        "SELECT " + "nullif(".repeat(40) + "k" + ", 2)".repeat(40) + " FROM (SELECT 1 AS k)",
                        "expands to more than"),
                Arguments.of(
                        "SELECT " + "CASE ".repeat(40) + "1" + " WHEN 1 THEN 2 WHEN 2 THEN 1 END".repeat(40),
                        "expands to more than"),
                Arguments.of(
                        "WITH q0 AS (SELECT 1 AS k)" + doublingQueries + " SELECT * FROM q39", "1000 SELECT clauses"),
                Arguments.of("SELECT 1" + ", 1".repeat(SqlLimits.MAX_RESULT_COLUMN_COUNT), "4097 columns"),
                Arguments.of(
                        "SELECT " + "replace(".repeat(30) + "'a'" + ", 'a', 'aaaaaaaa')".repeat(30),
                        "A computed string"),
                Arguments.of("SELECT 1" + ", (SELECT max(1))".repeat(900), "limit of 256 tables and subqueries"),
                Arguments.of(
                        "SELECT 1" + ", EXISTS (SELECT 1)".repeat(900),
                        "nested deeper than the limit of 400 operators"),
                Arguments.of("SELECT 1 GROUP BY CUBE (1" + ", 1".repeat(40) + ")", "grouping sets; the limit is 64"),
                Arguments.of("SELECT 1e999999999 + 1", "range"),
                Arguments.of(
                        "CREATE TABLE " + "n".repeat(129) + " (k INT PRIMARY KEY)", "a name of 1 to 128 characters"),
                Arguments.of(
                        IntStream.range(0, 1024)
                                .mapToObj(index -> ", c" + index + " INT")
                                .collect(Collectors.joining("", "CREATE TABLE w (k INT PRIMARY KEY", ")")),
                        "the limit is 1024"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("listOversizedStatements")
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesOversizedStatement(String sql, String expectedMessage) throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            assertThatThrownBy(() -> server.queryRows(sql)).hasMessageContaining(expectedMessage);
        }
    }

    static Stream<Arguments> listLargeStatements() {
        return Stream.of(
                Arguments.of("parentheses", "SELECT " + "(".repeat(64) + "1" + ")".repeat(64)),
                Arguments.of("sum", "SELECT 1" + " + 0".repeat(250)),
                Arguments.of("subqueries", "SELECT * FROM (".repeat(60) + "SELECT 1" + ")".repeat(60)),
                Arguments.of("scalar subqueries", "SELECT (".repeat(30) + "SELECT 1" + ")".repeat(30)),
                Arguments.of(
                        "repeated columns",
                        "SELECT 1 FROM (" + "SELECT k * k AS k FROM (".repeat(50) + "SELECT k FROM t" + ")".repeat(51)
                                + " WHERE k = 1"),
                Arguments.of("unions", "SELECT k FROM t" + " UNION SELECT 1".repeat(900)),
                Arguments.of("functions", "SELECT " + "abs(".repeat(60) + "1" + ")".repeat(60)),
                Arguments.of(
                        "IN list",
                        IntStream.range(0, 10_000)
                                .mapToObj(Integer::toString)
                                .collect(Collectors.joining(", ", "SELECT k FROM t WHERE k IN (", ")"))),
                Arguments.of(
                        "OR chain",
                        IntStream.range(0, 1000)
                                .mapToObj(key -> "k = " + key)
                                .collect(Collectors.joining(" OR ", "SELECT k FROM t WHERE ", ""))),
                Arguments.of(
                        "joins",
                        IntStream.range(0, 60)
                                .mapToObj(index -> " JOIN t t%d ON t%1$d.k = t.k".formatted(index))
                                .collect(Collectors.joining("", "SELECT t.k FROM t", ""))));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listLargeStatements")
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void runsLargeStatementWithinLimits(String description, String sql) throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY)");
            server.executeUpdate("INSERT INTO t VALUES (1), (-1)");
            server.executeUpdate("DELETE FROM t WHERE k < 0");
            assertThat(server.queryText(sql)).as(description).isEqualTo("1");
        }
    }

    @Test
    void reservesBatchOfUnreadResultApartFromItsQuery() throws Exception {
        try (SqlServerFixture server = startServer(1 << 28, LONG_TIMEOUT, LONG_TIMEOUT)) {
            try (FlightStream stream = server.flightClient.getStream(
                    SqlServerFixture.createTicket("SELECT * FROM t"), SqlServerFixture.createHeaders("acme"))) {
                assertThat(stream.next()).isTrue();
                SqlServerFixture.waitUntil(() -> server.memory.getReservedBytes(MemoryUse.STATEMENT)
                                - server.queries
                                        .engine
                                        .selectQueries(QuerySelection.getDefaultInstance())
                                        .getQueries(0)
                                        .getMemoryBytes()
                        > 1 << 19);
            }
            server.waitUntilReleased();
        }
    }
}
