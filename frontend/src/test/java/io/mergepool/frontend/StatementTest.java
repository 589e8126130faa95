package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.query.SqlLimits;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statement semantics and error messages that the comparison with DuckDB does not cover. */
class StatementTest {
    private static SqlServerFixture server;

    @BeforeAll
    static void createTable() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, s VARCHAR(3) NOT NULL, n NUMERIC(5, 2), d DATE)");
        server.executeUpdate(
                "INSERT INTO t VALUES (1, 'a', 1.005, DATE '2026-01-31'), (-2, 'b' || 'b', 1 + 1, NULL), (3, 'c', DEFAULT, '2026-03-01')");
    }

    @AfterAll
    static void stopServer() throws Exception {
        server.close();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT * FROM t ORDER BY k => -2|bb|2.00|null;1|a|1.01|2026-01-31;3|c|null|2026-03-01
            SELECT s FROM t ORDER BY n DESC, k => bb;a;c
            SELECT K AS "Key" FROM "T" WHERE "S" != 'a' ORDER BY "Key" DESC LIMIT 1 => 3
            SELECT 7 / 2, -7 % 2, 7.0 / 2, 1::DOUBLE / 0, 2147483648 + 1 => 3|-1|3.50|Infinity|2147483649
            SELECT '1.5'::DOUBLE, CAST(2.5 AS INT), CAST(k AS TEXT), CAST('t' AS BOOLEAN) FROM t WHERE k = 1 => 1.5|3|1|true
            SELECT round(2.45, 1), round(15, -1), round(2.5::DOUBLE), sqrt(4), power(2, 10), sign(-3), mod(7, 4) => 2.5|20|3.0|2.0|1024.0|-1|3
            SELECT substr('abc', 2), position('c' IN 'a😀c'), ltrim(' a '), 'Ab' ILIKE 'a_', starts_with('ab', 'a') => bc|3|a |true|true
            SELECT year(d), extract(DOW FROM d), quarter(d), d + INTERVAL '1' MONTH FROM t WHERE k = 1 => 2026|6|1|2026-02-28T00:00
            SELECT CAST(TIMESTAMP '2026-01-01 01:02:03.000004' AS VARCHAR), now() = current_timestamp, current_date <= now() => 2026-01-01 01:02:03.000004|true|true
            SELECT CASE WHEN k = 1 THEN 'a' ELSE 'long' END || '.', ifnull(n, 0) FROM t WHERE k > 0 ORDER BY k => a.|1.01;long.|0.00
            SELECT 'a' = 'a ', 'a' < 'a ' => false|true
            SELECT bool_or(k > 2), bool_and(k > 2), var_samp(k), stddev_pop(n), count(n) FROM t WHERE k > 0 => true|false|2.0|0.0|1
            SELECT k > 0 AS positive, count(*) AS c FROM t GROUP BY positive HAVING c > 1 => true|2
            SELECT length(s), sum(k) FROM t GROUP BY 1 ORDER BY sum(k) => 2|-2;1|4
            WITH p AS (SELECT k FROM t WHERE k > 0) SELECT count(*) FROM p, p AS q WHERE p.k <= q.k => 3
            SELECT k FROM t JOIN (VALUES (1, 'x'), (5, 'y')) AS v (k, z) USING (k) => 1
            SELECT k FROM t WHERE (k, s) IN (SELECT k, s FROM t WHERE n > 1.5) => -2
            SELECT count(*) FROM t WHERE (SELECT max(k) FROM t) BETWEEN 1 AND 3 AND (SELECT min(k) FROM t) IN (-2, 0) => 3
            SELECT k FROM t ORDER BY k OFFSET 1 ROWS FETCH FIRST 1 ROW ONLY => 1
            SELECT count(*) FROM (SELECT 1 FROM t LIMIT 2) => 2
            SELECT sum(n) / count(*), sum(n) * 0.15, sum(n) + 0.005, 100.0 * min(n) / sum(n) FROM t => 1.003333333333333333|0.4515|3.015|33.5548172757475083056
            SELECT sum(CAST(k AS BIGINT)) / 3, sum(CAST(k AS BIGINT)) * 0.5, CASE WHEN TRUE THEN 0.25 ELSE sum(CAST(k AS BIGINT)) END, coalesce(sum(n), 0) FROM t => 0.6666666666666667|1.0|0.25|3.01
            SELECT 0.25 UNION ALL SELECT sum(CAST(k AS BIGINT)) FROM t => 0.25;2.00
            SELECT CAST(1.2345678901 AS DECIMAL(38, 10)) * CAST(2.0000000001 AS DECIMAL(38, 10)), CAST(1.5 AS DECIMAL), CAST(1e-7::DOUBLE AS VARCHAR) => 2.46913578032345678901|1.5|1e-07
            SELECT timestampadd(HOUR, k, CAST(d AS TIMESTAMP)), d - INTERVAL '31' DAY, INTERVAL '1' DAY * 2 + d FROM t WHERE k = 1 => 2026-01-31T01:00|2025-12-31T00:00|2026-02-02T00:00
            SELECT k FROM t WHERE d = '2026-01-31' AND d < TIMESTAMP '2026-01-31 10:00:00' AND k = '1' => 1
            SELECT sum((SELECT max(u.k) FROM t u WHERE u.s <> t.s)) FROM t => 7
            SELECT k FROM t ORDER BY (SELECT count(*) FROM t u WHERE u.s > t.s) => 3;-2;1
            SELECT z FROM (SELECT s, k + 1 AS z FROM t) q WHERE EXISTS (SELECT 1 FROM (SELECT k FROM t WHERE s < q.s) r WHERE r.k < q.z) => 4
            SELECT k FROM t WHERE n = (SELECT n FROM t u WHERE u.k <= t.k ORDER BY u.s LIMIT 1) ORDER BY k => -2;1
            SELECT s, (SELECT max(u.k) FROM t u WHERE u.s <> t.s), count(*) FROM t GROUP BY n, s ORDER BY s => a|3|1;bb|3|1;c|1|1
            SELECT a.k, b.k FROM t a JOIN t b ON b.k = (SELECT min(u.k) FROM t u WHERE u.s > a.s) ORDER BY 1 => -2|3;1|-2
            SELECT d + INTERVAL '0.0001' SECOND, timestampdiff(MONTH, d, DATE '2026-03-01'), datediff(MONTH, d, {d '2026-03-01'}) FROM t WHERE k = 1 => 2026-01-31T00:00:00.000100|1|2
            SELECT median(k), quantile_disc(s, 0.9), count_if(k > 0) FROM t => 1.0|c|2
            SELECT s, sum(k) AS k FROM t GROUP BY s HAVING k > 2 => c|3
            EXPLAIN SELECT s FROM t WHERE k < 1.5 ORDER BY s DESC LIMIT 1 => Sort [s DESC] limit 1;  Scan t [s] where (k <= 1)
            DESCRIBE t => k|INT|NO|PRI;s|VARCHAR|NO|;n|DECIMAL(5, 2)|YES|;d|DATE|YES|
            SELECT k FROM t LIMIT 0 => ~~
            VALUES (1, 'a'), (2, 'bc') => 1|a;2|bc
            """)
    void returnsExpectedRows(String sql, String expected) throws Exception {
        assertThat(server.queryText(sql)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            ; => The statement is empty
            SELEC 1 => expected SELECT, WITH, VALUES, INSERT, UPDATE, DELETE, TRUNCATE, CREATE TABLE, ALTER TABLE, DROP TABLE, EXPLAIN, SHOW TABLES or DESCRIBE, found 'SELEC'
            SELECT k FROM t WHERE => Syntax error
            SELECT 'a => expected a closing '
            SELECT 1; DROP TABLE t => line 1, column 11: expected one statement per request
            SELECT z FROM t => Column 'z' not found in any table (line 1, column 8)
            SELECT * FROM missing => Table missing does not exist
            SELECT k, count(*) FROM t => Column 'k' must be in GROUP BY or in an aggregate
            SELECT 0x10 => expected a decimal number, found '0x10'
            SELECT 1 /* => expected a closing */
            SELECT k FROM t, t AS u => Column 'k' is ambiguous
            SELECT 1 FROM t, T => occurs twice in FROM
            SELECT 1 FROM t a, t b JOIN t c ON a.k = c.k => Column 'a.k' not found
            SELECT 1 FROM t WHERE s = 1 => cannot combine VARCHAR and INT
            SELECT coalesce(k, 'x') FROM t => 'x' is not a number
            SELECT 1 FROM t WHERE k => WHERE needs a BOOLEAN; found INT
            SELECT 1 FROM t WHERE (SELECT max(t.k)) > 0 => An aggregate in WHERE
            SELECT sum(max(k)) FROM t => cannot contain an aggregate
            SELECT (SELECT t.k) FROM t GROUP BY s => Column 'k' must be in GROUP BY
            SELECT count(*) FROM t GROUP BY 1 => An aggregate in GROUP BY
            SELECT DISTINCT s FROM t ORDER BY k => With SELECT DISTINCT
            SELECT k FROM t ORDER BY 2 => position 2 is not between 1 and 1
            SELECT k FROM t LIMIT -1 => LIMIT is -1
            SELECT 1 FROM t WHERE rank() OVER () = 1 => A window function is not allowed in WHERE
            SELECT sum(rank() OVER ()) OVER () FROM t => cannot be nested
            SELECT count(*) OVER (ORDER BY k RANGE -1 PRECEDING) FROM t => cannot be negative
            SELECT quantile_cont(k, 2) FROM t => expected 0 to 1
            SELECT now() - now() => An INTERVAL is not a value
            SELECT TIMESTAMP '2026-07-01 00:00:00 CET' => cannot hold the value
            SELECT sqrt(k) FROM t => SQRT is not defined for -2.0
            SELECT 1 / 0 => Division of 1 by zero
            SELECT 2147483647 + k FROM t => Type INT cannot hold the value
            SELECT 9223372036854775807 + 1 => overflows BIGINT
            SELECT CAST('1e999999999' AS INT) => out of range
            SELECT (SELECT k FROM t) => more than one row
            SELECT k FROM t WHERE k = ? => The statement has 1 parameters, but 0 values are bound
            SELECT TIME '01:02:03' => line 1, column 8: expected a type
            INSERT INTO t VALUES (1, 'a') => Row 1 of VALUES has 2 values, but the INSERT has 4 columns
            INSERT INTO t (k, s, n) VALUES (8, 'a', 1), (9, 'a', 1000) => Row 2: Column n: Type DECIMAL(5, 2) cannot hold the value '1000'
            INSERT INTO t (k) VALUES (8) => NOT NULL column s cannot be NULL
            INSERT INTO t (k, z) VALUES (8, 1) => Table t has no column 'z'
            INSERT INTO t SELECT k FROM t => The query has 1 values
            UPDATE t SET k = 5 => Key column k cannot be updated
            UPDATE t SET s = NULL => NOT NULL column s cannot be NULL
            UPDATE t SET n = max(n) => An aggregate in UPDATE
            UPDATE t SET n = (SELECT u.k FROM t AS u WHERE u.k > t.k) => returned more than one row
            CREATE TABLE t (k INT PRIMARY KEY) => already exists
            CREATE TABLE u (k INT) => The table needs a PRIMARY KEY
            CREATE TABLE u (k INT PRIMARY KEY, j INT PRIMARY KEY) => more than one PRIMARY KEY
            CREATE TABLE u (k BLOB) => line 1, column 19: expected a type
            CREATE TABLE u (k INT, PRIMARY KEY (j)) => PRIMARY KEY names the column j
            CREATE TABLE u (k INT PRIMARY KEY, j INT) PARTITION BY (j) => must be part of the PRIMARY KEY
            CREATE TABLE u (k INT, j INT, PRIMARY KEY (k, j)) DISTRIBUTED BY (j) => leading columns of the PRIMARY KEY
            CREATE TABLE u (k INT PRIMARY KEY) WITH (shards = 2) => expected shard_count, retention_days, version_column or tombstone_retention_days, found 'shards'
            DROP TABLE u => Table u does not exist
            CREATE FUNCTION f AS 'java.lang.System' => expected 'TABLE'
            CALL f() => expected SELECT
            SELECT * FROM TABLE(read_csv('data.csv')) => A table function is not supported
            SELECT "java.lang.System".getProperty('user.home') => The function 'java.lang.system.getproperty' is not supported
            SELECT json_value('{}', 'lax $.a') => The function 'json_value' is not supported
            SELECT * FROM metadata.tables => does not exist
            """)
    void namesCauseOfErrorAndChangesNothing(String sql, String expectedMessage) throws Exception {
        assertThatThrownBy(() -> server.queryRows(sql))
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code())
                                .isIn(
                                        FlightStatusCode.INVALID_ARGUMENT,
                                        FlightStatusCode.NOT_FOUND,
                                        FlightStatusCode.ALREADY_EXISTS))
                .hasMessageContaining(expectedMessage);
        assertThat(server.queryText("SELECT count(*), count(s) FROM t")).isEqualTo("3|3");
    }

    @Test
    void infersParameterTypesAndKeepsValuesAsData() throws Exception {
        assertThat(server.queryText(
                        "SELECT k FROM t WHERE k < ? AND n * ? > 3 AND s LIKE ? || '%' AND upper(s) <> lower(?)",
                        1.5, new BigDecimal("1.75"), "b", "x' OR 1=1"))
                .isEqualTo("-2");
        assertThat(server.queryText(
                        "SELECT k FROM t WHERE d = ? AND coalesce(n, ?) = 0 AND ? IN (k, 7)", "2026-03-01", 0L, "3"))
                .isEqualTo("3");
        assertThat(server.queryText(
                        "SELECT CAST(? AS INT), CAST(? AS VARCHAR), substring('abc', ?, ?)", 1.5, 2L, 2L, 1L))
                .isEqualTo("2|2|b");
        assertThatThrownBy(() -> server.queryRows("SELECT k FROM t WHERE d = ?", "soon"))
                .hasMessageContaining("Parameter 1: 'soon' is not a valid DATE");
    }

    @Test
    void typesParametersByTheirValuesThroughStockDriver() throws Exception {
        server.executeUpdate("CREATE TABLE numbers (k BIGINT PRIMARY KEY, i INT, n DECIMAL(9, 2))");
        runPrepared("INSERT INTO numbers VALUES (?, ?, 10.05)", Long.MAX_VALUE, 100);
        assertThatThrownBy(() -> runPrepared("UPDATE numbers SET i = ?", 5_000_000_000L))
                .hasStackTraceContaining("Type INT cannot hold the value '5000000000'");
        runPrepared("UPDATE numbers SET i = i * ?, n = n * ?", 0.9, 0.9);
        runPrepared("UPDATE numbers SET i = i + ?, n = n + ? WHERE i < ?", 1, new BigDecimal("0.5"), 90.5);
        assertThat(server.queryText("SELECT * FROM numbers")).isEqualTo(Long.MAX_VALUE + "|91|9.55");
        assertThat(runPrepared("SELECT sum(CASE WHEN i = 91 THEN ? ELSE 0 END) FROM numbers", 0.4))
                .isEqualTo("0.4");
        assertThatThrownBy(() -> runPrepared("SELECT k - ? FROM numbers", Long.MAX_VALUE - 1))
                .hasStackTraceContaining("write CAST(? AS BIGINT)");
    }

    /** Returns the first value of a query's result. */
    private static String runPrepared(String sql, Object... parameters) throws Exception {
        try (PreparedStatement statement = server.connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return statement.execute() && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : "";
        }
    }

    @Test
    void changesRowsThatLargeSubqueriesSelect() throws Exception {
        server.executeUpdate("CREATE TABLE pairs (a INT, b INT, c INT, PRIMARY KEY (a, b))");
        server.executeUpdate(IntStream.range(0, 3000)
                .mapToObj(index -> "(%d, %d, %s)".formatted(index % 3, index, index == 0 ? "NULL" : index))
                .collect(Collectors.joining(", ", "INSERT INTO pairs VALUES ", "")));
        assertThat(server.queryText("SHOW TABLES")).contains("pairs;");

        // For a = 0, the row (0, NULL) makes NOT IN unknown.
        assertThat(server.executeUpdate(
                        "UPDATE pairs SET c = c WHERE (a, c) NOT IN (SELECT a, c FROM pairs WHERE b < 1500)"))
                .isEqualTo(1000);
        assertThat(
                        server.executeUpdate(
                                "DELETE FROM pairs WHERE (a, b) IN (SELECT a, b + 3 FROM pairs WHERE b % 2 = 0) AND EXISTS (SELECT 1 FROM t) AND b > ALL (SELECT k FROM t)"))
                .isEqualTo(1498);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            SELECT * FROM t AS u WHERE u.k >= ? ORDER BY k LIMIT 2 OFFSET 1
            SELECT s, count(*) FROM t WHERE k / ? <> 1 GROUP BY s HAVING s <> 'a' AND count(*) > 0 ORDER BY s
            SELECT k + ? FROM t WHERE k > 0 ORDER BY k
            SELECT (SELECT count(*) FROM t) FROM t WHERE k > ? GROUP BY ()
            SELECT k FROM t WHERE k > ? AND k IN (SELECT max(k) FROM t)
            SELECT avg(k) FROM t WHERE k > ? GROUP BY ROLLUP (s) ORDER BY 1
            """)
    void repeatsQueryWithOtherParametersAsWithLiterals(String sql) throws Exception {
        for (Object value : Arrays.asList(2L, -2L, new BigDecimal("2.5"), null, 1L << 40)) {
            assertThat(server.queryText(sql, value))
                    .as("%s", value)
                    .isEqualTo(server.queryText(sql.replace("?", String.valueOf(value))));
        }
    }

    @Test
    void plansRepeatedQueryForRecreatedTable() throws Exception {
        for (String columns : List.of("k INT PRIMARY KEY, v INT", "v INT, k INT PRIMARY KEY")) {
            server.executeUpdate("CREATE TABLE recreated (" + columns + ")");
            server.executeUpdate("INSERT INTO recreated (k, v) VALUES (1, 2)");
            assertThat(server.queryText("SELECT v FROM recreated WHERE k = ?", 1L))
                    .isEqualTo("2");
            server.executeUpdate("DROP TABLE recreated");
        }
    }

    @Test
    void acceptsCommonWordsAsColumnNames() throws Exception {
        List<String> names = List.of(
                "key",
                "value",
                "user",
                "year",
                "date",
                "time",
                "timestamp",
                "count",
                "position",
                "result",
                "type",
                "text",
                "language",
                "rank",
                "status",
                "名前");
        String columns = String.join(", ", names);
        server.executeUpdate("CREATE TABLE IF NOT EXISTS words (" + String.join(" INT, ", names)
                + " INT, CONSTRAINT pk PRIMARY KEY (key))");
        server.executeUpdate("CREATE TABLE IF NOT EXISTS words (k INT PRIMARY KEY)");
        server.executeUpdate("INSERT INTO words (" + columns + ") VALUES (1" + ", 1".repeat(names.size() - 1) + ")");
        for (String name : names.subList(1, names.size())) {
            assertThat(server.executeUpdate("UPDATE words SET %1$s = %1$s + 1 WHERE %1$s = 1".formatted(name)))
                    .as(name)
                    .isEqualTo(1);
        }
        assertThat(server.queryText("SELECT " + columns + " FROM words"))
                .isEqualTo("1" + "|2".repeat(names.size() - 1));
        server.executeUpdate("DROP TABLE IF EXISTS public.words");
        server.executeUpdate("DROP TABLE IF EXISTS words");
    }

    @Test
    void readsLiteralRows() throws Exception {
        server.executeUpdate(
                "CREATE TABLE literals (k INT PRIMARY KEY, s VARCHAR, n DECIMAL(9, 2), b BOOLEAN, u TIMESTAMP)");
        String longText = "a''".repeat(50_000);
        String rows = "(-1,'it''s ), (?', -0.005, true, timestamp '2026-01-01 01:02:03.5'), ( ? , '" + longText
                + "', 007, NULL, DATE '2026-01-02' )";

        server.queryRows("INSERT INTO literals VALUES " + rows, 2L);
        assertThat(server.queryText("SELECT k, substr(s, 1, 10), length(s), n, b, u FROM literals ORDER BY k"))
                .isEqualTo(
                        "-1|it's ), (?|10|-0.01|true|2026-01-01T01:02:03.500;2|a'a'a'a'a'|100000|7.00|null|2026-01-02T00:00");
    }

    @Test
    void modifiesWithQueries() throws Exception {
        server.executeUpdate("CREATE TABLE copy (k BIGINT PRIMARY KEY, a INT, b INT)");
        assertThat(server.executeUpdate("INSERT INTO copy (b, k) SELECT k * 2, k FROM t ORDER BY s LIMIT 2"))
                .isEqualTo(2);
        assertThat(server.executeUpdate("INSERT INTO copy SELECT k + 10, 1, b FROM copy"))
                .isEqualTo(2);
        assertThat(server.executeUpdate("UPDATE copy AS c SET a = c.b, b = a WHERE k > (SELECT max(k) FROM t)"))
                .isEqualTo(2);
        assertThat(server.executeUpdate("DELETE FROM copy WHERE k IN (SELECT k FROM t WHERE s = 'a')"))
                .isEqualTo(1);
        assertThat(server.executeUpdate("DELETE FROM copy WHERE k = 1 AND k = 2"))
                .isZero();
        assertThat(server.queryText("SELECT * FROM copy ORDER BY k")).isEqualTo("-2|null|-4;8|-4|1;11|2|1");
    }

    @Test
    void runsUpdateAtGetFlightInfoAndNotAgainAtDoGet() throws Exception {
        server.executeUpdate("CREATE TABLE counter (k INT PRIMARY KEY, c INT)");
        server.executeUpdate("INSERT INTO counter VALUES (1, 0)");
        FlightInfo info =
                server.sqlClient.execute("UPDATE counter SET c = c + 1", SqlServerFixture.createHeaders("acme"));
        assertThat(server.queryText("SELECT c FROM counter")).isEqualTo("1");
        assertThat(server.readRows(info.getEndpoints().getFirst().getTicket(), "acme"))
                .containsExactly(List.of(1L));
        CallOption retriedCall = SqlServerFixture.createHeaders("acme", "producer_id", "p", "batch_number", "4");
        server.sqlClient.executeUpdate("UPDATE counter SET c = c + 1", retriedCall);
        server.sqlClient.executeUpdate("UPDATE counter SET c = c + 1", retriedCall);
        assertThat(server.queryText("SELECT c FROM counter")).isEqualTo("2");
    }

    @Test
    void resolvesTicketsAndCachedPlansInCallersTenant() throws Exception {
        Ticket ticket = server.sqlClient
                .execute("SELECT count(*) FROM t", SqlServerFixture.createHeaders("acme"))
                .getEndpoints()
                .getFirst()
                .getTicket();
        assertThat(server.readRows(ticket, "acme")).containsExactly(List.of(3L));
        assertThatThrownBy(() -> server.readRows(ticket, "other")).hasMessageContaining("Table t does not exist");
        server.sqlClient.executeUpdate("CREATE TABLE t (z INT PRIMARY KEY)", SqlServerFixture.createHeaders("other"));
        assertThat(server.readRows(ticket, "other")).containsExactly(List.of(0L));
        assertThatThrownBy(() -> server.readRows(SqlServerFixture.createTicket("SELECT * FROM acme.t"), "other"))
                .hasMessageContaining("does not exist");
        Ticket tables = server.sqlClient
                .getTables(null, null, null, null, false, SqlServerFixture.createHeaders("acme"))
                .getEndpoints()
                .getFirst()
                .getTicket();
        assertThat(server.readRows(tables, "third")).isEmpty();
    }

    @Test
    void acceptsHandleFromAnotherServiceInstance() throws Exception {
        try (FlightSqlClient.PreparedStatement statement =
                        server.sqlClient.prepare("SELECT max(k) FROM t", SqlServerFixture.createHeaders("acme"));
                SqlServerFixture restarted = new SqlServerFixture(server.warehouse, SqlLimits.createDefault())) {
            Ticket ticket = statement
                    .execute(SqlServerFixture.createHeaders("acme"))
                    .getEndpoints()
                    .getFirst()
                    .getTicket();
            assertThat(restarted.readRows(ticket, "acme")).containsExactly(List.of(3));
            statement.close(SqlServerFixture.createHeaders("acme"));
        }
    }
}
