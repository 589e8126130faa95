package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.testsupport.ExpectedFailure;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The digits of a DECIMAL whose scale no statement declares: of a column, a cast or a quotient. */
class DecimalDigitsTest {
    /** Has 20 digits after the point, and is the shortest form of a DOUBLE. */
    private static final String LONG_FRACTION = "0.00000123456789012345";

    @AutoClose
    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate(
                "CREATE TABLE rates (id DECIMAL PRIMARY KEY, rate NUMERIC NOT NULL, declared NUMERIC(38, 18))");
        server.executeUpdate("CREATE TABLE inputs (id INT PRIMARY KEY, digits VARCHAR, x DOUBLE)");
        server.executeUpdate("INSERT INTO inputs VALUES (1, '1.08345', 1::DOUBLE / 300), (2, '%s', 1.5e-20)"
                .formatted(LONG_FRACTION));
        server.executeUpdate(
                "CREATE TABLE balances (id INT PRIMARY KEY, large DECIMAL(38, 2), small DECIMAL(12, 2), share DECIMAL(3, 1))");
        server.executeUpdate("INSERT INTO balances VALUES (1, 9000000000000000000000, 1, 7), (2, 0.01, 1, 99.9)");
    }

    @BeforeEach
    void resetRate() throws Exception {
        server.executeUpdate("INSERT INTO rates (id, rate) VALUES (1, 1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO rates (id, rate) VALUES (1, %s)",
                "INSERT INTO rates (id, rate) VALUES (1, '%s')",
                "INSERT INTO rates (id, rate) VALUES (1, %se0)",
                "INSERT INTO rates (id, rate) SELECT id, id * %s FROM inputs WHERE id = 1",
                "INSERT INTO rates (id, rate) SELECT id, CAST(id * %s AS VARCHAR) FROM inputs WHERE id = 1",
                "INSERT INTO rates (id, rate) SELECT id, id * %se0 FROM inputs WHERE id = 1",
                "UPDATE rates SET rate = %s",
                "UPDATE rates SET rate = rate * %s",
                "UPDATE rates SET rate = CASE WHEN id = 1 THEN %s ELSE rate END",
                "UPDATE rates SET rate = (SELECT min(id) * %s FROM inputs)",
                "UPDATE rates SET rate = i.id * %s FROM inputs i WHERE i.id = rates.id"
            })
    void statementKeepsDigitsOrRefusesValue(String sql) throws Exception {
        assertThatThrownBy(() -> server.queryRows(sql.formatted(LONG_FRACTION)))
                .hasMessageContaining("more than the 18 digits after the point");
        assertThat(queryDecimal("SELECT rate FROM rates")).isEqualByComparingTo("1");

        server.queryRows(sql.formatted("1.08345"));
        assertThat(queryDecimal("SELECT rate FROM rates")).isEqualByComparingTo("1.08345");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO rates (id, rate) VALUES (1, ?)",
                "UPDATE rates SET rate = ?",
                "UPDATE rates SET rate = CAST(? AS NUMERIC)"
            })
    void parameterKeepsDigitsOrIsRefused(String sql) throws Exception {
        String oversized = "1." + "0".repeat(40) + "1";
        for (Object value : List.of(
                LONG_FRACTION,
                new BigDecimal(LONG_FRACTION),
                Double.valueOf(LONG_FRACTION),
                oversized,
                new BigDecimal(oversized),
                1e-300)) {
            assertThatThrownBy(() -> server.queryRows(sql, value), "%s", value).hasMessageContaining("digits");
        }
        for (Object value : List.of("0.004", new BigDecimal("1.08345").setScale(45), 0.1 + 0.2)) {
            server.queryRows(sql, value);
            assertThat(queryDecimal("SELECT rate FROM rates")).isEqualByComparingTo(value.toString());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            INSERT INTO rates (id, rate) VALUES (1, 1.23456789012345678E+18) => 1234567890123456780
            INSERT INTO rates (id, rate) VALUES (1, -1.2345678901234568E+18) => -1234567890123456800
            INSERT INTO rates (id, rate) SELECT 1, 1.23456789012345678E+18 => 1234567890123456780
            INSERT INTO rates (id, rate) SELECT 1, 1.2345678901234568E+18::BIGINT => 1234567890123456800
            UPDATE rates SET rate = rate * 12345.123456789012345678 * 1E+2 => 1234512.3456789012345678
            UPDATE rates SET rate = coalesce(CASE WHEN id = 1 THEN 12345.1234567890123456 / 1E+2 END, 0) => 123.451234567890123456
            UPDATE rates SET rate = 2 WHERE id + 1000000000000000000 = 1E+18 => 1
            UPDATE rates SET rate = 2 WHERE id + 1000000000000000000 NOT IN (1E+18, 2E+18) => 2
            UPDATE rates SET rate = 2 WHERE (id + 1000000000000000000, 1) IN ((1E+18, 1)) => 1
            UPDATE rates SET rate = greatest(rate + 9007199254740992, 0E-18) => 9007199254740993
            UPDATE rates SET rate = v.x FROM (VALUES (0, 0E-18), (1, 9007199254740993)) v (id, x) WHERE v.id = rates.id => 9007199254740993
            INSERT INTO rates (id, rate) SELECT id, id * 12345.123456789012345678 * 1E+2 FROM inputs WHERE id = 1 => 1234512.3456789012345678
            """)
    void exponentLiteralKeepsDigits(String sql, String expectedRate) throws Exception {
        server.queryRows(sql);

        assertThat(queryDecimal("SELECT rate FROM rates")).isEqualByComparingTo(expectedRate);
    }

    @Test
    void keyIsNotRounded() {
        assertThatThrownBy(() -> server.queryRows("INSERT INTO rates (id, rate) VALUES (1.0000000000000000001, 2)"))
                .hasMessageContaining("Column id");
    }

    @Test
    void declaredScaleAndQuotientStillRound() throws Exception {
        server.executeUpdate("UPDATE rates SET rate = rate * 1.00 / 3, declared = " + LONG_FRACTION);

        assertThat(server.queryText("SELECT rate, declared FROM rates"))
                .isEqualTo("0.333333333333333333|0.000001234567890123");
    }

    @Test
    void castKeepsDigitsOrFails() throws Exception {
        assertThat(server.queryText("SELECT digits::NUMERIC, x::NUMERIC FROM inputs WHERE id = 1"))
                .isEqualTo("1.083450000000000000|0.003333333333333334");
        assertThatThrownBy(() -> server.queryRows("SELECT digits::NUMERIC FROM inputs"))
                .hasMessageContaining("more than the 18 digits after the point");
        assertThatThrownBy(() -> server.queryRows("SELECT id FROM inputs WHERE x::NUMERIC > 0"))
                .hasMessageContaining("fewer than 9 significant digits");
        assertThat(server.queryText(
                        "SELECT round(digits::NUMERIC, 6), round(x::NUMERIC * 100, 2) FROM inputs WHERE id = 2"))
                .isEqualTo("0.000001|0.00");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            SELECT round(sum(large) / count(*), 2) FROM balances => 4500000000000000000000.01
            SELECT round(large / small) FROM balances WHERE id = 1 => 9000000000000000000000
            SELECT round(large / small, 3) FROM balances WHERE id = 2 GROUP BY large / small => 0.010
            SELECT sum(small) / 7 FROM balances => 0.285714285714285714
            SELECT DISTINCT sum(small) OVER () / 7 FROM balances => 0.285714285714285714
            SELECT (SELECT sum(small) FROM balances) / 7 => 0.285714285714285714
            WITH t AS (SELECT sum(small) + 0 AS total FROM balances) SELECT total / 7 FROM t => 0.285714285714285714
            """)
    void onlyRoundedQuotientHasMoreIntegerDigits(String sql, String expectedQuotient) throws Exception {
        assertThat(queryDecimal(sql)).isEqualTo(expectedQuotient);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s / 7", "round(%s / 3, 15)", "%s / 7 * 1000000000000", "%s / 65536", "sum(%s) / 3"})
    void quotientDoesNotDependOnDeclaredPrecision(String expression) throws Exception {
        String sql = "SELECT " + expression + " FROM balances WHERE id = 2";

        assertThat(queryDecimal(sql.formatted("large")))
                .isEqualByComparingTo(queryDecimal(sql.formatted("CAST(large AS DECIMAL(18, 2))")));
    }

    @Test
    @ExpectedFailure("38 digits cannot hold both the largest and the smallest quotient of these types")
    void dividesSumOfMoreThan20IntegerDigits() {
        assertThatCode(() -> server.queryRows("SELECT sum(large) / 7, sum(large) / count(*) FROM balances"))
                .doesNotThrowAnyException();
    }

    private static BigDecimal queryDecimal(String sql) throws Exception {
        return new BigDecimal(server.queryText(sql));
    }
}
