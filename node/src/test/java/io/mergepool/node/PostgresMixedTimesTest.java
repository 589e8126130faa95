package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** pgjdbc's setDate beside a value that is a date in some rows and an instant in others. Each query must count the one row of that date. */
@SlowTest
final class PostgresMixedTimesTest {
    private static final String SUBQUERY_SQL =
            "SELECT count(*) FROM (SELECT d AS u FROM dues UNION ALL SELECT t FROM dues) z WHERE u = ?";
    private static final String SELECT_LIST_SQL = "SELECT CASE WHEN coalesce(d, t) = ? THEN 1 ELSE 0 END FROM dues";
    private static final String HAVING_SQL =
            "SELECT count(*) FROM (SELECT d FROM dues GROUP BY d, t HAVING coalesce(d, t) = ?) z";
    private static final String IN_LIST_SQL = "SELECT count(*) FROM dues WHERE coalesce(d, t) IN (?, '2000-01-01')";
    private static final ZoneId WESTERN_ZONE = ZoneId.of("America/New_York");

    private static TestGroup group;
    private static Connection client;

    @BeforeAll
    static void createTable(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        int port = group.startNode("a").getPostgresPort();
        client = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/mergepool?socketTimeout=60",
                "any",
                group.createTenant("acme"));
        try (Statement statement = client.createStatement()) {
            statement.execute("CREATE TABLE dues (k INT PRIMARY KEY, d DATE, t TIMESTAMPTZ)");
            statement.execute("INSERT INTO dues VALUES (1, '2024-03-01', '2024-06-01 12:00+00')");
        }
    }

    @AfterAll
    static void stopGroup() throws Exception {
        client.close();
        group.close();
    }

    private static long countMatches(String sql, ZoneId zone) throws SQLException {
        try (PreparedStatement query = client.prepareStatement(sql)) {
            query.setDate(
                    1,
                    new Date(LocalDate.of(2024, 3, 1)
                            .atStartOfDay(zone)
                            .toInstant()
                            .toEpochMilli()),
                    Calendar.getInstance(TimeZone.getTimeZone(zone), Locale.ROOT));
            try (ResultSet rows = query.executeQuery()) {
                rows.next();
                return rows.getLong(1);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {SUBQUERY_SQL, SELECT_LIST_SQL, HAVING_SQL, IN_LIST_SQL})
    void matchesDateInUtc(String sql) throws SQLException {
        assertThat(countMatches(sql, ZoneId.of("UTC"))).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "d = date_trunc('day', coalesce(?, date_trunc('month', d)))",
                "date_diff('day', coalesce(?, date_trunc('month', d)), d) = 0",
                "d = date_trunc('month', CAST(? AS TIMESTAMP))",
                "extract(day FROM timestampadd(DAY, 1, ?)) = 2"
            })
    void readsFieldsOfNestedDate(String condition) throws SQLException {
        for (ZoneId zone : List.of(WESTERN_ZONE, ZoneId.of("Europe/Berlin"))) {
            assertThat(countMatches("SELECT count(*) FROM dues WHERE " + condition, zone))
                    .as(zone.getId())
                    .isOne();
        }
    }

    @Test
    void matchesDateInChoiceWithInterval() throws SQLException {
        String sql = "SELECT count(*) FROM dues WHERE d + 1 = coalesce(?, date_trunc('month', d)) + INTERVAL '1 day'";
        assertThat(countMatches(sql, WESTERN_ZONE)).isOne();
    }

    @Test
    void matchesDateInChoiceOfSubquery() throws SQLException {
        String sql = "SELECT count(*) FROM dues WHERE d = (SELECT greatest(?, max(d) - INTERVAL '1 year') FROM dues)";
        assertThat(countMatches(sql, WESTERN_ZONE)).isOne();
    }

    @Test
    void matchesDateInSubqueryColumn() throws SQLException {
        assertThat(countMatches(SUBQUERY_SQL, WESTERN_ZONE)).isOne();
    }

    @Test
    void matchesDateInSelectList() throws SQLException {
        assertThat(countMatches(SELECT_LIST_SQL, WESTERN_ZONE)).isOne();
    }

    @Test
    void matchesDateInHaving() throws SQLException {
        assertThat(countMatches(HAVING_SQL, WESTERN_ZONE)).isOne();
    }

    @Test
    void refusesMixedValueBetweenDatesOfDifferentOffsets() throws SQLException {
        try (PreparedStatement query =
                client.prepareStatement("SELECT k FROM dues WHERE coalesce(d, t) BETWEEN ? AND ?")) {
            Calendar calendar = Calendar.getInstance(TimeZone.getTimeZone("Australia/Lord_Howe"), Locale.ROOT);
            query.setDate(1, Date.valueOf("2024-02-01"), calendar);
            query.setDate(2, Date.valueOf("2024-07-01"), calendar);
            assertThatThrownBy(query::executeQuery).hasMessageContaining("different zone offsets");
        }
    }

    @Test
    void matchesDateInList() throws SQLException {
        assertThat(countMatches(IN_LIST_SQL, WESTERN_ZONE)).isOne();
    }
}
