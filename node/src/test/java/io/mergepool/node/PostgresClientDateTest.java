package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TimeZone;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends generated statements with pgjdbc's setDate to a node and to PostgreSQL, whose session has the JVM's zone. A calendar function of
 * stored instants alone is in UTC on the node, so no statement has one. The system property comparison.seed selects other statements.
 */
@SlowTest
@Isolated("Changes the JVM's time zone")
final class PostgresClientDateTest {
    private static final long SEED = Long.getLong("comparison.seed", 1);
    private static final int STATEMENT_COUNT = 500;
    private static final int ROW_COUNT = 24;
    private static final Pattern SYMBOL = Pattern.compile("<([A-Z]+)>");

    /** CLIENT is computed from a parameter, and PLAIN from none. */
    private static final List<String> CLIENT_TIMES = List.of(
            "coalesce(?, <PLAIN>)",
            "greatest(<CLIENT>, <PLAIN>)",
            "least(<PLAIN>, <CLIENT>)",
            "least(<CLIENT>, <CLIENT>)",
            "coalesce(<PLAIN>, <CLIENT>)",
            "nullif(<CLIENT>, <PLAIN>)",
            "CASE WHEN k % 2 = 0 THEN <CLIENT> ELSE <PLAIN> END",
            "(<CLIENT> + INTERVAL '1 day')",
            "(<CLIENT> - INTERVAL '1 month' + INTERVAL '30 days')",
            "(<CLIENT> + INTERVAL '20 hours')",
            "CAST(<CLIENT> AS DATE)",
            "CAST(<CLIENT> AS TIMESTAMP)",
            "CAST(<CLIENT> AS TIMESTAMPTZ)",
            "date_trunc('day', <CLIENT>)",
            "date_trunc('hour', <CLIENT>)",
            "(SELECT max(u) FROM (SELECT <CLIENT> AS u FROM dues WHERE k < 9) z)",
            "(SELECT min(u) FROM (SELECT <CLIENT> AS u FROM dues UNION ALL SELECT <PLAIN> FROM dues WHERE k > 20) z)");

    private static final List<String> PARAMETERS = List.of("?::DATE", "?::TIMESTAMP", "?::TIMESTAMPTZ");
    private static final List<String> PLAIN_TIMES = List.of(
            "d",
            "t",
            "(d + 1)",
            "(d + INTERVAL '1 day')",
            "(d + INTERVAL '20 hours')",
            "(t - INTERVAL '3 hours')",
            "coalesce(d, t)",
            "greatest(t, d - INTERVAL '1 day')",
            "DATE '<DAY>'",
            "(DATE '<DAY>' + INTERVAL '4 hours')",
            "TIMESTAMP '<DAY> 04:00'",
            "TIMESTAMPTZ '<DAY> 00:00+00'",
            "(TIMESTAMPTZ '<DAY> 23:00+00' + INTERVAL '1 hour')");
    private static final List<String> STATEMENTS = List.of(
            "SELECT k FROM dues WHERE <PLAIN> <OPERATOR> ? ORDER BY k",
            "SELECT k FROM dues WHERE <PLAIN> <OPERATOR> <CLIENT> ORDER BY k",
            "SELECT <CLIENT> <OPERATOR> <CLIENT> FROM dues ORDER BY k",
            "SELECT <CLIENT> <OPERATOR> <PLAIN> FROM dues ORDER BY k",
            "SELECT <CLIENT> FROM dues ORDER BY k",
            "SELECT extract(DAY FROM u)::INT * 100 + extract(HOUR FROM u::TIMESTAMP)::INT FROM (SELECT k, <CLIENT> AS u FROM dues) z ORDER BY k",
            "SELECT extract(EPOCH FROM <CLIENT>)::BIGINT FROM dues ORDER BY k",
            "SELECT extract(EPOCH FROM t - <CLIENT>)::BIGINT FROM dues ORDER BY k",
            "SELECT k FROM dues WHERE <PLAIN> BETWEEN ? AND <CLIENT> ORDER BY k",
            "SELECT k FROM dues WHERE <PLAIN> IN (?, ?, '2000-01-01') ORDER BY k",
            "SELECT k FROM dues WHERE <PLAIN> IN (SELECT <CLIENT> FROM dues WHERE k < 9) ORDER BY k",
            "SELECT <CLIENT> <OPERATOR> ALL (SELECT <PLAIN> FROM dues WHERE k IN (8, 9)) FROM dues ORDER BY k",
            "SELECT k FROM (SELECT k, <PLAIN> AS u FROM dues UNION SELECT k, <PLAIN> FROM dues) z WHERE u <OPERATOR> ? GROUP BY k ORDER BY k",
            "SELECT count(*) FROM dues GROUP BY coalesce(d, t) HAVING coalesce(d, t) <OPERATOR> ? ORDER BY 1",
            "WITH w AS (SELECT k, <CLIENT> AS u FROM dues) SELECT count(*) FROM w, w x, dues WHERE w.k = x.k AND x.u <OPERATOR> <PLAIN>",
            "SELECT count(*) FROM (SELECT <CLIENT> AS u FROM dues) x JOIN (SELECT <PLAIN> AS u FROM dues) y USING (u)",
            "SELECT count(*) FROM (SELECT <CLIENT> FROM dues INTERSECT SELECT <PLAIN> FROM dues) z",
            "SELECT lag(<CLIENT>) OVER (ORDER BY k) <OPERATOR> <PLAIN> FROM dues ORDER BY k",
            "INSERT INTO copies SELECT k, <CLIENT>, <CLIENT> FROM dues");

    private static ReferencePostgres postgres;
    private static TestGroup group;
    private static List<String> urls;

    private final Random random = new Random(SEED);

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        postgres = new ReferencePostgres();
        group = new TestGroup(directory);
        int port = group.startNode("a").getPostgresPort();
        urls = List.of(
                "jdbc:postgresql://127.0.0.1:%d/mergepool?user=acme&password=%s"
                        .formatted(port, group.createTenant("acme")),
                "jdbc:postgresql://127.0.0.1:%d/postgres?user=acme".formatted(postgres.getPort()));
    }

    @AfterAll
    static void stopServers() throws Exception {
        if (group != null) {
            group.close();
            postgres.close();
        }
    }

    /** The offset changes on each of the days but the first two. In Santiago, that day has no midnight. */
    @ParameterizedTest
    @CsvSource({
        "UTC, 2024-03-01",
        "Asia/Kathmandu, 2024-03-01",
        "America/New_York, 2024-03-10",
        "Europe/Berlin, 2024-10-27",
        "Europe/London, 2024-03-31",
        "America/Santiago, 2024-09-08"
    })
    void generatedStatementHasSameResult(String zone, LocalDate day) throws SQLException {
        TimeZone originalZone = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        try (Connection node = DriverManager.getConnection(urls.getFirst());
                Connection reference = DriverManager.getConnection(urls.getLast())) {
            createTables(List.of(node, reference), day);
            Supplier<LocalDate> days = () -> day.plusDays(random.nextInt(4) - 2);
            List<String> mismatches = new ArrayList<>();
            for (int index = 0; index < STATEMENT_COUNT; index++) {
                String sql = expandSymbols(selectOne(STATEMENTS), 2, days);
                // For a day without midnight, PostgreSQL reads pgjdbc's text as 23:00 of the day before.
                List<LocalDate> dates = Stream.generate(days)
                        .filter(date -> date.atStartOfDay(ZoneId.of(zone)).getHour() == 0)
                        .limit(CharMatcher.is('?').countIn(sql))
                        .toList();
                List<String> expected = runStatement(reference, sql, dates);
                List<String> actual;
                try {
                    actual = runStatement(node, sql, dates);
                } catch (SQLException error) {
                    actual = List.of(error.toString());
                }
                if (!actual.equals(expected)) {
                    mismatches.add("%s with %s:%n expected %s%n    found %s".formatted(sql, dates, expected, actual));
                }
            }
            assertThat(String.join("\n", mismatches.subList(0, Math.min(5, mismatches.size()))))
                    .as("%d mismatches with comparison.seed=%d", mismatches.size(), SEED)
                    .isEmpty();
        } finally {
            TimeZone.setDefault(originalZone);
        }
    }

    private static void createTables(List<Connection> connections, LocalDate day) throws SQLException {
        List<String> rows = new ArrayList<>();
        for (int key = 0; key < ROW_COUNT; key++) {
            rows.add("(%d, %s, '%s')"
                    .formatted(
                            key,
                            key % 7 == 6 ? "NULL" : "'" + day.plusDays(key % 5 - 2) + "'",
                            day.atStartOfDay(ZoneOffset.UTC)
                                    .plusHours(4L * key - 48)
                                    .toInstant()));
        }
        for (Connection connection : connections) {
            try (Statement statement = connection.createStatement()) {
                for (String table : List.of("dues", "copies")) {
                    statement.execute("DROP TABLE IF EXISTS " + table);
                    statement.execute("CREATE TABLE %s (k INT PRIMARY KEY, d DATE, t TIMESTAMPTZ)".formatted(table));
                }
                statement.execute("INSERT INTO dues VALUES " + String.join(", ", rows));
            }
        }
    }

    private String expandSymbols(String template, int depth, Supplier<LocalDate> days) {
        return SYMBOL.matcher(template)
                .replaceAll(symbol -> Matcher.quoteReplacement(expandSymbols(
                        switch (symbol.group(1)) {
                            case "CLIENT" ->
                                selectOne(depth <= 0 || random.nextInt(5) == 0 ? PARAMETERS : CLIENT_TIMES);
                            case "PLAIN" -> selectOne(PLAIN_TIMES);
                            case "DAY" -> days.get().toString();
                            default -> selectOne(List.of("=", "<", ">=", "<="));
                        },
                        depth - 1,
                        days)));
    }

    private String selectOne(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Returns the values of a query, or those that an INSERT has stored. */
    private static List<String> runStatement(Connection connection, String sql, List<LocalDate> dates)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < dates.size(); index++) {
                statement.setDate(index + 1, Date.valueOf(dates.get(index)));
            }
            if (statement.execute()) {
                return readValues(statement.getResultSet());
            }
        }
        try (Statement statement = connection.createStatement()) {
            List<String> values = readValues(statement.executeQuery("SELECT d, t FROM copies ORDER BY k"));
            statement.execute("DELETE FROM copies");
            return values;
        }
    }

    private static List<String> readValues(ResultSet rows) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                Object value = rows.getObject(column);
                values.add(value instanceof Timestamp time ? time.toInstant().toString() : Objects.toString(value));
            }
        }
        return values;
    }
}
