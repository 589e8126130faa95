package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the spelling of a number nor a rewrite of the planner changes a value or an error. */
class ExactValuesTest {
    @AutoClose
    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate(
                "CREATE TABLE t (id INT PRIMARY KEY, amount NUMERIC, whole DECIMAL(38, 0), digits VARCHAR, x DOUBLE)");
        server.executeUpdate("""
                INSERT INTO t VALUES
                (1, 0.123456789012345678, 1, '0.99999999999999999999', 0.2),
                (2, 1.23e-16, 1e30, '0.49999999999999999999', -0.2),
                (3, 5e18, 5e18, '0.33333333333333333334', 1e-20),
                (4, NULL, 9e37, NULL, NULL)""");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '"', textBlock = """
            SELECT 7e0 / 2, 25e-1, round(25e-1), 1e2::VARCHAR => 3.5|2.5|3|100
            SELECT 1e300, -1e-300, abs(1e-300), 1e-20 * 1e-20, 1e30 * 1e30 => 1.0E300|-1.0E-300|1.0E-300|1.0E-40|1.0E60
            SELECT amount * 1e-20, amount * 1e-12 * 1e-9 FROM t WHERE id = 1 => 1.2345678901234568E-21|1.234567890123457E-22
            SELECT id * 1e30 * 1e30, 1.5e-20 * id * 2.5e-20, id * 6.62607015e-34, 1e-300 / 4 FROM t WHERE id = 1 => 1.0E60|3.75E-40|6.62607015E-34|2.5E-301
            SELECT id * 1::DOUBLE / 0, 1e-300, x < 1e-2 FROM t WHERE id = 1 => Infinity|1.0E-300|false
            SELECT (amount * amount * 1e0)::DOUBLE, ceil(amount * 1.5e-7), round(amount * 1.5e-7, 2) FROM t WHERE id = 2 => 1.5129E-32|1|0.00
            SELECT (whole * 1.1e0 * 3)::DOUBLE FROM t WHERE id IN (1, 4) ORDER BY id => 3.3;2.97E38
            SELECT round(1700000000000 * id + amount * 0.000000001) FROM t WHERE id = 1 => 1700000000000
            SELECT 1700000000000 * id + amount * 1e-9, amount * 1e-9 - 1700000000000 * id FROM t WHERE id = 1 => 1700000000000.00000000012345678901|-1699999999999.99999999987654321099
            SELECT whole * 1e12 - (amount * 1e-9 + amount * 1e-10), id + amount * 1e-9 FROM t WHERE id = 1 => 999999999999.99999999986419753209|1.00000000012345678901234568
            SELECT amount / 1e6 + amount * 1e-9 > 5e12, amount * 1e-20 + amount * 1e-20 > 0 FROM t WHERE id IN (1, 3) ORDER BY id => false|true;true|true
            SELECT var_samp(CAST(9007199254740992 + id AS DECIMAL(38, 18)) * 1e0), stddev((1e30 + id) * (1e3 + 0 * amount)) FROM t WHERE id < 4 => 1.0|1000.0
            SELECT var_samp(CAST(9007199254740992 + id AS DECIMAL(38, 18)) * 2e0) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id => null;2.0;2.0;2.0
            SELECT stddev_pop(DISTINCT amount * amount * 2e0) FILTER (WHERE id < 3) > 0.015, stddev_pop(amount * amount * id * 2e0) FILTER (WHERE id = 2) FROM t => true|0.0
            SELECT stddev_pop(CAST(id * 1e-18 AS DECIMAL(38, 18)) * CAST(2e-18 * (id / id) AS DECIMAL(38, 18))) FROM t WHERE id < 3 => 1.0E-36
            SELECT amount * amount FROM t WHERE id = 2 => 0E-20
            SELECT a, b + 1 FROM (VALUES (1e-50, 0.5), (0.25, 'NaN'::DOUBLE), (5e-324, 1)) v (a, b) ORDER BY a => 4.9E-324|2.0;1.0E-50|1.5;0.25|NaN
            SELECT x * CASE id WHEN 1 THEN 1e-50 ELSE 1 END, x * 2, x + id, x * whole FROM t WHERE id = 1 => 2.0E-51|0.4|1.2|0.2
            SELECT TIMESTAMP '9999-12-31 23:59:59.9999999' => 9999-12-31T23:59:59.999999
            SELECT round(var_pop(9007199254740992 + id), 9), stddev(9007199254740992 + id) FROM t WHERE id < 4 => 0.666666667|1.0
            SELECT var_pop(x) FROM (VALUES (9223372036854775807), (-9223372036854775807)) v (x) => 8.507059173023462E37
            SELECT var_samp(9007199254740992 + id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id => null;0.5;0.5;0.5
            SELECT round(var_pop(x), 9), stddev(x) FROM (SELECT 9007199254740992.0 + id AS x FROM t WHERE id < 4) v => 0.666666667|1.0
            SELECT var_samp(x), stddev(-x) FROM (SELECT CAST(9007199254740992 + id AS DECIMAL(18, 0)) AS x FROM t WHERE id < 4) v => 1.0|1.0
            SELECT var_samp(DISTINCT 1e30 + id * 0.5), stddev(-1e37 - id), stddev(id - 2.0) FROM t WHERE id < 4 => 0.25|1.0|1.0
            SELECT stddev(18446744073709551614 + id), stddev(CAST(9223372036854775806 AS DECIMAL(20, 0)) + id) FROM t WHERE id < 4 => 1.0|1.0
            SELECT round(stddev_pop(x) / 9e37::DOUBLE, 9) FROM (SELECT whole FROM t WHERE id = 4 UNION ALL SELECT -whole FROM t WHERE id = 4) v (x) => 1.0
            SELECT var_samp(1e30 + id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id => null;0.5;0.5;0.5
            SELECT stddev_pop(amount * amount * 1e0) FROM t WHERE id = 2 => 0.0
            SELECT x * 1e300, x > 1e-300, amount > 1e-300 FROM t WHERE id = 1 => 2.0E299|true|true
            SELECT x FROM (VALUES (1e-30), (1e20), (NULL)) v (x) WHERE x > 0 ORDER BY x => 1.0E-30;1.0E20
            SELECT greatest(amount, 0E-30), amount * 1.000000000000000000 FROM t WHERE id = 3 => 5000000000000000000.000000000000000000|5000000000000000000.000000000000000000
            SELECT CAST(amount / 1000000 AS DECIMAL(38, 30)) FROM t WHERE id = 1 => 1.23456789012345678000000E-7
            SELECT sum(whole) * 1.10, sum(whole) + 0.000 FROM t WHERE id = 1 => 1.10|1.000
            SELECT amount / 1000000 FROM t WHERE id = 2 => 1.23E-22
            SELECT round(amount / 4, 2), amount / 4 FROM t WHERE id = 3 => 1250000000000000000.00|1250000000000000000.000000000000000000
            SELECT round(whole / 4) FROM t WHERE id = 4 => 22500000000000000000000000000000000000
            SELECT floor(digits::NUMERIC), trunc(digits::NUMERIC), digits::NUMERIC < 1, digits::NUMERIC = 1 FROM t WHERE id = 1 => 0|0|true|false
            SELECT round(digits::NUMERIC), digits::NUMERIC::INT, round(digits::NUMERIC, 18) FROM t WHERE id = 2 => 0|0|0.500000000000000000
            SELECT ceil(x::NUMERIC), floor((-x)::NUMERIC) FROM t WHERE id = 3 => 1|-1
            SELECT ceil(amount / (id * 1000)), floor(-amount / (id * 1000)) FROM t WHERE id = 2 => 1|-1
            SELECT (SELECT t.id / z.x FROM t WHERE id = 1) FROM (SELECT id, round(x) AS x FROM t WHERE id < 3) z ORDER BY id => Infinity;-Infinity
            SELECT (SELECT max(z.x::VARCHAR || id) FROM t) FROM (SELECT id, round(x) AS x FROM t WHERE id < 3) z ORDER BY id => 0.04;-0.04
            SELECT (SELECT count(z.x)) FROM (SELECT NULL AS x FROM t) z => 0
            SELECT (SELECT count(z.x)) FROM (SELECT NULL AS x FROM t WHERE id < 0) z => 0
            SELECT (SELECT count(CASE WHEN id > 0 THEN NULL END)) FROM t => 0
            SELECT sum((SELECT u.id FROM t u WHERE u.id >= t.id)) FILTER (WHERE id = 4) FROM t => 4
            SELECT DISTINCT sum((SELECT 6 / (t.id - 1))) FILTER (WHERE id > 1) OVER () FROM t => 11
            SELECT TIMESTAMP '2026-12-31 23:59:59.9999996', TIMESTAMP '2026-01-01 00:00:00.0000014' => 2027-01-01T00:00|2026-01-01T00:00:00.000001
            SELECT timestampdiff(MONTH, '2024-01-31 10:00', '2024-03-01 09:00'), timestampdiff(YEAR, '2020-02-29 10:00', '2021-03-01 09:00') => 1|1
            SELECT timestampdiff(MONTH, '2024-03-01 09:00', '2024-01-31 10:00'), timestampdiff(MONTH, '2024-01-01 10:00', '2024-02-01 09:00') => -1|0
            SELECT a.id, b.id FROM t a JOIN t b ON a.amount = b.whole => 3|3
            SELECT amount = whole, amount IS DISTINCT FROM whole, whole NOT IN (SELECT amount FROM t) FROM t WHERE id > 1 ORDER BY id => false|true|null;true|false|false;null|true|null
            """)
    void returnsExactValue(String sql, String expected) throws Exception {
        assertThat(server.queryText(sql)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            SELECT 1e0 / 0 => by zero
            SELECT amount * v.x FROM t, (VALUES (1.5e-7)) v (x) WHERE id = 2 => fewer than 9 significant digits
            SELECT whole * 0 + amount * 1e-9 FROM t WHERE id = 2 => fewer than 9 significant digits
            SELECT whole % 1e-300 FROM t => limit of 38 digits
            UPDATE t SET amount = amount * 1e-300 => limit of 38 digits
            SELECT greatest(amount, 1e-300) FROM t => limit of 38 digits
            SELECT greatest(amount, abs(1e-300)) FROM t => limit of 38 digits
            SELECT amount + v.x FROM t, (VALUES (1e-30), (1e20)) v (x) => limit of 38 digits
            UPDATE t SET whole = CASE id WHEN 1 THEN 1e-30 ELSE 1e23 END => limit of 38 digits
            UPDATE t SET amount = amount / 1000000 WHERE id = 2 => fewer than 9 significant digits
            SELECT floor(digits::NUMERIC * 3) FROM t WHERE id = 3 => more than the 18 digits
            SELECT trunc(digits::NUMERIC, 18) FROM t WHERE id = 1 => more than the 18 digits
            """)
    void refusesToRound(String sql, String expectedMessage) {
        assertThatThrownBy(() -> server.queryRows(sql)).hasMessageContaining(expectedMessage);
    }

    @Test
    void assignedQuotientHasScaleOfColumnForEveryDivisor() throws Exception {
        server.executeUpdate("CREATE TABLE shares (id INT PRIMARY KEY, amount NUMERIC)");
        server.executeUpdate("INSERT INTO shares VALUES (1, 0.333333333333333333)");
        server.executeUpdate("UPDATE shares SET amount = amount / 100");

        assertThat(server.queryText("SELECT amount FROM shares")).isEqualTo("0.003333333333333333");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t a JOIN t b ON a.amount = b.whole",
                "t a LEFT JOIN t b ON a.amount IS NOT DISTINCT FROM b.whole",
                "t a JOIN t b ON a.amount = b.amount * 1.5",
                "t WHERE amount IN (SELECT sum(whole) FROM t GROUP BY x)",
                "t a WHERE EXISTS (SELECT 1 FROM t b WHERE a.amount = b.whole)"
            })
    void equalityOfTwoDecimalTypesIsJoinKey(String source) throws Exception {
        assertThat(server.queryText("EXPLAIN SELECT count(*) FROM " + source)).containsPattern("Join \\w+ \\[[^]]");
    }

    @Test
    void parameterizedQueryUsesOnlyCurrentTime() throws Exception {
        assertThat(server.queryText(
                        "SELECT id FROM t WHERE id > ? ORDER BY id LIMIT current_date - DATE '2020-01-01'", 2L))
                .isEqualTo("3;4");
    }
}
