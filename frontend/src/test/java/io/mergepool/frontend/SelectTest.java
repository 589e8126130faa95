package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Results of single queries on the real engine. */
class SelectTest {
    @AutoClose
    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate(
                "CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR, divisor INT, joined_at TIMESTAMP, left_at TIMESTAMP)");
        server.executeUpdate("""
                INSERT INTO customers VALUES (1, 'ann', 0, '2020-01-01', '2024-03-01'), (2, 'bob', 2, '2021-01-01', NULL),
                (3, 'cyd', NULL, '2022-01-01', '2022-01-03')""");
        server.executeUpdate("CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, amount INT)");
        server.executeUpdate("INSERT INTO orders VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30), (4, 3, 50)");
        server.executeUpdate(
                "CREATE TABLE parcels (id INT PRIMARY KEY, weight DOUBLE, street VARCHAR, quantity BIGINT)");
        server.executeUpdate("INSERT INTO parcels VALUES (1, 2.5, 'Hauptstraße', NULL)");
        server.executeUpdate("CREATE TABLE extremes (id INT PRIMARY KEY, n BIGINT, x DOUBLE)");
        server.executeUpdate("""
                INSERT INTO extremes VALUES (1, -9223372036854775808, '-Infinity'), (2, 1800000000000000001, 1),
                (3, 9223372036854775807, 'Infinity'), (4, NULL, 'NaN')""");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT customer_id, (SELECT name FROM customers c WHERE c.id = o.customer_id) AS name, sum(amount) FROM orders o GROUP BY customer_id HAVING name <> 'cyd' ORDER BY 1 => 1|ann|30;2|bob|30
            SELECT id, (SELECT sum(amount) FROM orders WHERE customer_id = c.id) AS total FROM customers c QUALIFY rank() OVER (ORDER BY total DESC) = 1 => 3|50
            SELECT sum(total) FROM (SELECT id, (SELECT sum(amount) FROM orders WHERE customer_id = c.id) AS total FROM customers c GROUP BY id HAVING total > 0) t => 110
            SELECT (SELECT max(amount) FROM orders WHERE customer_id = c.id) AS top FROM customers c GROUP BY id HAVING top IN (SELECT amount FROM orders WHERE id > 2) QUALIFY rank() OVER (ORDER BY top) = 1 ORDER BY top + 1 => 30
            SELECT id, CASE WHEN divisor <> 0 THEN (SELECT sum(amount / c.divisor) FROM orders) END AS share FROM customers c GROUP BY id, divisor HAVING share > 0 => 2|55
            """)
    void aliasOfSubqueryKeepsEachRowOnce(String sql, String expectedRows) throws Exception {
        assertThat(server.queryText(sql)).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            CASE WHEN divisor <> 0 THEN 100 / divisor IN (SELECT amount FROM orders) END => null;true;null
            CASE WHEN divisor <> 0 THEN 100 / divisor NOT IN (SELECT amount FROM orders WHERE customer_id = c.id) END => null;true;null
            CASE WHEN divisor = 0 THEN NULL ELSE 100 / divisor >= ALL (SELECT amount FROM orders) END => null;true;null
            CASE WHEN divisor <> 0 THEN 15 IN (SELECT amount / c.divisor FROM orders) END => null;true;null
            CASE WHEN divisor <> 0 THEN (SELECT sum(amount / c.divisor) FROM orders WHERE customer_id = c.id) END => null;15;null
            CASE WHEN divisor <> 0 THEN (SELECT amount / c.divisor FROM orders WHERE id = c.id) END => null;10;null
            CASE WHEN divisor <> 0 THEN (SELECT id FROM orders WHERE amount = 100 / c.divisor) END => null;4;null
            CASE WHEN divisor <> 0 THEN (SELECT amount / c.divisor FROM orders ORDER BY 1 DESC LIMIT 1) END => null;25;null
            CASE WHEN divisor = 0 THEN 0 WHEN EXISTS (SELECT 1 FROM orders WHERE amount / c.divisor = 5) THEN 1 ELSE 2 END => 0;1;2
            CASE WHEN id > 0 THEN CASE WHEN divisor <> 0 THEN (SELECT count(*) FROM orders WHERE amount / c.divisor > 9) END END => null;3;null
            coalesce(CASE WHEN divisor = 0 THEN -1 END, (SELECT max(amount / c.divisor) FROM orders)) => -1;25;null
            CASE WHEN (SELECT min(divisor) FROM customers) > 0 THEN (SELECT sum(100 / divisor) FROM customers) ELSE id END => 1;2;3
            CASE WHEN (SELECT min(amount) FROM orders) > 0 THEN (SELECT sum(100 / amount) FROM orders) ELSE id END => 20;20;20
            CASE WHEN (SELECT divisor FROM customers WHERE id = c.id) <> 0 THEN (SELECT sum(amount / c.divisor) FROM orders) END => null;55;null
            CASE WHEN id > 1 THEN (SELECT 100 / amount FROM orders WHERE customer_id = c.id) END => null;3;2
            CASE WHEN id > 1 THEN 5 IN (SELECT 100 / amount FROM orders) END => null;true;true
            CASE WHEN id > 3 THEN (SELECT sum(amount / 0) FROM orders) ELSE id END => 1;2;3
            CASE WHEN id > 3 THEN (SELECT sum(amount / 0.0) FROM orders WHERE customer_id = c.id) END => null;null;null
            CASE WHEN id > 3 THEN id % 0 IN (SELECT amount FROM orders) END => null;null;null
            CASE WHEN id > 3 THEN (SELECT max(substring(name, 1, -1)) FROM customers) END => null;null;null
            CASE WHEN id > 3 THEN (SELECT max(split_part(name, 'n', 0)) FROM customers) END => null;null;null
            CASE WHEN divisor <> 0 THEN (SELECT sum(amount / c.divisor) FROM orders) IN (SELECT 55) END => null;true;null
            (SELECT max(o.id + CASE WHEN c.divisor <> 0 THEN (SELECT min(p.id) FROM (SELECT * FROM orders WHERE id >= c.id ORDER BY id LIMIT 3) p WHERE p.amount = 100 / c.divisor) END) FROM orders o) => null;8;null
            (SELECT max(CASE WHEN c.divisor <> 0 THEN o.id IN (SELECT amount / 5 / c.divisor FROM orders ORDER BY 1 LIMIT 2) END) FROM orders o) => null;true;null
            (SELECT max(CASE WHEN c.divisor <> 0 THEN (SELECT sum(p.amount / c.divisor) FROM orders p WHERE p.id = o.id) END) FROM orders o) => null;25;null
            """)
    void conditionalGuardsSubquery(String expression, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT " + expression + " FROM customers c ORDER BY c.id"))
                .isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            (SELECT (SELECT count(*) FROM orders u WHERE u.amount > m.mean) FROM (SELECT avg(amount) AS mean FROM orders WHERE customer_id = c.id) m) => 3;1;0
            (SELECT (SELECT count(*) FROM orders u WHERE u.amount < m.amount) FROM (SELECT amount FROM orders WHERE customer_id = c.id ORDER BY id DESC LIMIT 1) m) => 1;2;3
            (WITH m AS (SELECT amount FROM orders WHERE customer_id >= c.id ORDER BY id LIMIT 2) SELECT sum(a.amount * b.amount) FROM m a, m b) => 900;6400;2500
            2 NOT IN (SELECT divisor FROM customers WHERE id >= c.id ORDER BY id LIMIT 1) => true;false;null
            (SELECT sum(mean) FROM (SELECT avg(amount) AS mean FROM (SELECT * FROM orders WHERE id >= c.id ORDER BY id LIMIT 2) t GROUP BY ROLLUP (id)) t) => 45.0;75.0;120.0
            """)
    void correlatedSharedSubplanHasRowsOfEachOuterRow(String expression, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT " + expression + " FROM customers c ORDER BY c.id"))
                .isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            extract(YEAR FROM left_at - joined_at) => 0;null;0
            extract(MONTH FROM left_at - joined_at) => 0;null;0
            extract(HOUR FROM divisor * INTERVAL '1 day') => 0;0;null
            extract(DAY FROM divisor * INTERVAL '0 days') => 0;0;null
            extract(DAY FROM INTERVAL '1 day' + (left_at - joined_at)) => 1522;null;3
            extract(YEAR FROM joined_at + divisor * INTERVAL '0 days') => 2020;2021;null
            rank() OVER (ORDER BY left_at - joined_at) => 2;3;1
            count(*) OVER (PARTITION BY (left_at - joined_at) * 0) => 2;1;2
            count(*) OVER (ORDER BY left_at - joined_at RANGE INTERVAL '2000 days' PRECEDING) => 2;1;1
            'axb' ILIKE 'axb' ESCAPE 'X' AND 'A%' ILIKE 'aX%' ESCAPE 'X' AND name NOT ILIKE 'aX%' ESCAPE 'X' => true;true;true
            'a\\b' ILIKE 'A\\B' ESCAPE '!' AND 'a\\' ILIKE 'A\\\\' ESCAPE '\\' AND name ILIKE 'B!O_' ESCAPE '!' => false;true;false
            power(id, CAST('Infinity' AS DOUBLE)) => 1.0;Infinity;Infinity
            power(1, CAST('NaN' AS DOUBLE)) + power(-1, CAST('-Infinity' AS DOUBLE)) => 2.0;2.0;2.0
            CAST(1 / 3.0 AS DECIMAL(38, 22)) * id => 0.3333333333333333333333;0.6666666666666666666666;0.9999999999999999999999
            CAST(CAST(id / 3.0 AS DECIMAL(38, 20)) AS DECIMAL(38, 22)) => 0.3333333333333333333300;0.6666666666666666666700;1.0000000000000000000000
            """)
    void computesExpression(String expression, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT " + expression + " FROM customers ORDER BY customers.id"))
                .isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            count(DISTINCT customer_id) OVER () => 3;3;3;3
            sum(DISTINCT customer_id) OVER (ORDER BY id) => 1;1;3;6
            count(DISTINCT customer_id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) => 1;2;2;1
            count(DISTINCT customer_id) FILTER (WHERE id > 1) OVER (ORDER BY id) => 0;1;2;3
            count(DISTINCT 'x' || nullif(customer_id, 3)) OVER (PARTITION BY id % 2) => 2;1;2;1
            """)
    void windowAggregatesDistinctValues(String expression, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT " + expression + " FROM orders ORDER BY orders.id"))
                .isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            customers c LEFT JOIN orders o ON o.amount = CASE WHEN divisor <> 0 THEN (SELECT max(amount * 2 / c.divisor) FROM orders) END => null;4;null
            orders o RIGHT JOIN customers c ON CASE WHEN divisor <> 0 THEN (SELECT max(p.amount / c.divisor) FROM orders p WHERE p.id = o.id) END = 5 => null;1;null
            customers c FULL JOIN (SELECT * FROM orders WHERE id = 4) o ON o.id > 0 AND CASE WHEN divisor <> 0 THEN 100 / divisor IN (SELECT amount FROM orders) END => null;4;null
            customers c LEFT JOIN orders o ON CASE WHEN o.amount <> 10 THEN (SELECT max(p.id * 20 / (o.amount - 10)) FROM orders p) END = 2 * c.id => 4;3;null
            """)
    void conditionalGuardsSubqueryOfOuterJoin(String tables, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT o.id FROM " + tables + " ORDER BY c.id"))
                .isEqualTo(expectedRows);
    }

    @Test
    void conditionalGuardsConditionOfSubquery() {
        assertThatCode(() -> server.queryRows("""
                SELECT CASE WHEN (SELECT min(divisor) FROM customers) > 0
                            THEN (SELECT count(*) FROM customers WHERE 100 / divisor > 1) END
                FROM customers""")).doesNotThrowAnyException();
    }

    @Test
    void conditionalGuardsOverflowInSubquery() {
        assertThatCode(() -> server.queryRows("""
                SELECT CASE WHEN id = 1 THEN (SELECT count(*) FROM orders WHERE amount = c.id + 2147483646) END
                FROM customers c""")).doesNotThrowAnyException();
    }

    @Test
    void conditionalGuardsNamedQuery() {
        assertThatCode(() -> server.queryRows("""
                WITH totals AS (SELECT sum(100 / divisor) AS total FROM customers)
                SELECT CASE WHEN id > 3 THEN (SELECT total FROM totals) END FROM customers""")).doesNotThrowAnyException();
    }

    @Test
    void conditionalOverBothSidesOfFullJoinGuardsSubquery() {
        assertThatCode(() -> server.queryRows("""
                SELECT count(*) FROM customers c FULL JOIN orders o ON o.customer_id = c.id
                AND CASE WHEN c.divisor <> 0 THEN (SELECT max(p.amount / c.divisor) FROM orders p) ELSE o.id END > 0""")).doesNotThrowAnyException();
    }

    /** Each row of the outer query has another combination of NULLs, and the reference compares it with each row by itself. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void rowValuedInOfNullableColumnsNeedsNoNestedLoop(int columnCount) throws Exception {
        String table = "tuples" + columnCount;
        List<String> columns =
                IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
        server.executeUpdate(
                "CREATE TABLE %s (id INT PRIMARY KEY, %s INT)".formatted(table, String.join(" INT, ", columns)));
        List<List<String>> rows = Lists.cartesianProduct(Collections.nCopies(columnCount, List.of("NULL", "1", "2")));
        server.executeUpdate("INSERT INTO %s VALUES %s"
                .formatted(
                        table,
                        IntStream.range(0, rows.size())
                                .mapToObj(id -> "(%d, %s)".formatted(id, String.join(", ", rows.get(id))))
                                .collect(Collectors.joining(", "))));
        String query = "SELECT (%s) IN (%%s) FROM %s ORDER BY id".formatted(String.join(", ", columns), table);
        String subquery = "SELECT %s FROM %s WHERE id IN (%%d, %%d)".formatted(String.join(", ", columns), table);

        for (int id = 0; id < rows.size(); id++) {
            String list = "(%s), (%s)".formatted(String.join(", ", rows.get(id)), String.join(", ", rows.getLast()));
            assertThat(server.queryText(query.formatted(subquery.formatted(id, rows.size() - 1))))
                    .as(list)
                    .isEqualTo(server.queryText(query.formatted(list)));
        }

        assertThat(server.queryText("EXPLAIN " + query.formatted(subquery.formatted(0, 1)))
                        .split(";"))
                .filteredOn(line -> line.contains("Join MARK") && line.contains(" where "))
                .isNotEmpty()
                .noneMatch(line -> line.contains(" [] "));
    }

    @Test
    void fortyRowValuedNotInPredicatesFitPlanDepthLimit() throws Exception {
        server.executeUpdate("CREATE TABLE triples (id INT PRIMARY KEY, a INT, b INT, c INT)");
        server.executeUpdate("INSERT INTO triples VALUES (1, 1, 5, 5), (2, 30, 5, 5), (3, NULL, 5, 5), (4, 31, 5, 5)");
        String condition = IntStream.range(0, 40)
                .mapToObj("(a + %d, b, c) NOT IN (SELECT a, b, c FROM triples WHERE id = 2)"::formatted)
                .collect(Collectors.joining(" AND "));

        assertThat(server.queryText("SELECT id FROM triples WHERE " + condition))
                .isEqualTo("4");
    }

    @Test
    void rowValuedNotInKeepsNoDistinctCopiesOfItsSubquery() throws Exception {
        String plan = server.queryText("""
                EXPLAIN SELECT id FROM customers
                WHERE (divisor, length(name)) NOT IN (SELECT customer_id, amount FROM orders)""");

        assertThat(plan).doesNotContain("Aggregate");
        assertThat(plan.split(";"))
                .filteredOn(line -> line.contains("Scan orders"))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            id AS p, id AS q, count(*) => ROLLUP (p, q) => 4|4|1;4|null|1;null|null|1
            id AS p, id AS q, count(DISTINCT amount) => CUBE (1, 2) => 4|4|1;4|null|1;null|4|1;null|null|1
            id + 1 AS p, id + 1 AS q, id + 1 AS r => ROLLUP (r, q, p) => 5|5|5;null|5|5;null|null|5;null|null|null
            7 AS p, 7 AS q, sum(id) => GROUPING SETS (p, q) => 7|null|4;null|7|4
            id AS p, id AS q, sum(id) => ROLLUP (q, 2) => 4|4|4;4|4|4;null|null|4
            id, id AS q, count(*) => ROLLUP (id, q) => 4|4|1;4|null|1;null|null|1
            id + 1, id + 1 AS q, count(*) => ROLLUP (q, id + 1) => 5|5|1;null|5|1;null|null|1
            id AS p, id, count(*) => ROLLUP (id, p) => 4|4|1;4|4|1;null|null|1
            id, id AS q, count(*) => GROUPING SETS (id, (q, (SELECT 1))) => 4|null|1;null|4|1
            id AS p, id AS q, grouping(id) => ROLLUP (p, q) => 4|4|0;4|null|0;null|null|1
            id AS p, id AS q, grouping(id) => ROLLUP (q, p) => 4|4|0;null|4|0;null|null|1
            id + 1, id + 1, grouping(id + 1) => GROUPING SETS (2, 1) => 5|null|1;null|5|0
            id AS p, id AS q, grouping(id) => GROUPING SETS ((), q), p => 4|4|0;4|null|1
            id AS p, id AS q, count(*) => ROLLUP (q, p) HAVING grouping(id) = 0 => 4|4|1;null|4|1
            id AS p, id AS q, grouping(id) => ROLLUP (q, p) HAVING grouping(p, q) = 2 => null|4|0
            """)
    void equalOutputColumnsAreSeparateGroupingKeys(String outputs, String grouping, String expectedRows)
            throws Exception {
        assertThat(server.queryText(
                        "SELECT %s FROM orders WHERE id = 4 GROUP BY %s ORDER BY 1, 2, 3".formatted(outputs, grouping)))
                .isEqualTo(expectedRows);
    }

    @Test
    void castOfLargeQuotientKeepsItsIntegerDigits() throws Exception {
        String quotient = "sum(CAST(id * 1000000000000000000000.0 AS DECIMAL(38, 2))) / (count(*) + 4)";
        assertThat(server.queryText("SELECT CAST(%s AS DECIMAL(38, 2)), CAST(%1$s AS DECIMAL(30, 0)) FROM customers"
                        .formatted(quotient)))
                .isEqualTo("857142857142857142857.14|857142857142857142857");
        assertThatThrownBy(() -> server.queryRows("SELECT %s FROM customers".formatted(quotient)))
                .hasMessageContaining("more than the 20 integer digits of DECIMAL(38, 18); cast it");
    }

    /** The upgrade steps of release 0.2.0 in CHANGELOG.md state these values. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            CAST(weight AS BIGINT), CAST(weight + 1 AS BIGINT), CAST(-weight AS INT) => 2|4|-2
            CAST(CAST(weight AS DECIMAL) AS DOUBLE) => 2.5
            CAST(weight / 10000000 AS VARCHAR) => 2.5e-07
            upper(street) => HAUPTSTRAßE
            """)
    void convertsValuesAsChangelogStates(String expressions, String expectedRow) throws Exception {
        assertThat(server.queryText("SELECT " + expressions + " FROM parcels"))
                .as("columns")
                .isEqualTo(expectedRow);
        assertThat(server.queryText("SELECT "
                        + expressions.replace("weight", "CAST(2.5 AS DOUBLE)").replace("street", "'Hauptstraße'")))
                .as("constants")
                .isEqualTo(expectedRow);
    }

    @Test
    void assignmentRoundsDoubleHalfToEven() throws Exception {
        server.executeUpdate("UPDATE parcels SET quantity = weight");

        assertThat(server.queryText("SELECT quantity FROM parcels")).isEqualTo("2");
    }

    @Test
    void longChainOfGuardedSubqueriesKeepsConditionsOnOuterRow() throws Exception {
        assertThat(server.queryText(
                        "SELECT CASE WHEN divisor = 0 THEN -1 ELSE coalesce(%s) END FROM customers c ORDER BY id"
                                .formatted(joinLookups(
                                        "(SELECT amount / c.divisor FROM orders WHERE id = c.id + 8 - %d)"))))
                .isEqualTo("-1;25;null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s THEN CASE WHEN divisor <> 0 THEN %s END",
                "%s AND divisor <> 0 THEN %s",
                "%s AND abs(divisor) > 0 THEN %s",
                "CAST(divisor || '' AS INT) > 0 AND %s THEN %s",
                "divisor = 0 OR NOT %s THEN NULL ELSE %s",
                "NOT (NOT %s OR divisor = 0) THEN %s",
                "NOT %s THEN NULL WHEN divisor = 0 THEN NULL ELSE %s"
            })
    void conditionOnOuterRowGuardsAfterConditionOnSubquery(String branchFormat) throws Exception {
        String branches = branchFormat.formatted(
                "EXISTS (SELECT 1 FROM orders WHERE id = c.id)",
                "(SELECT amount / c.divisor FROM orders WHERE id = c.id)");

        assertThat(server.queryText("SELECT "
                        + joinLookups("CASE WHEN " + branches + " END").replace("END, ", "END + ")
                        + " FROM customers c ORDER BY id"))
                .isEqualTo("null;100;null");
    }

    @Test
    void longChainOfGuardedSubqueriesKeepsConditionsOnSubqueries() {
        assertThatCode(() -> server.queryRows("SELECT coalesce(%s) FROM customers c"
                        .formatted(joinLookups("(SELECT amount / (c.id + 3 - %d) FROM orders WHERE id = c.id)"))))
                .doesNotThrowAnyException();
    }

    /** The operand of each subquery fails for a row that an earlier branch takes. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            IN (SELECT amount FROM orders) => -1;25;null
            >= ALL (SELECT amount FROM orders) => -1;25;null
            > ANY (SELECT amount + 35 FROM orders) => -1;21;null
            NOT IN (SELECT divisor + 50 FROM customers) => -1;null;null
            IN (SELECT amount FROM orders WHERE id > c.id) => -1;25;null
            """)
    void longChainOfGuardedOperandsStaysWithinLimits(String comparison, String expectedRows) throws Exception {
        String branches = IntStream.range(6, 36)
                .mapToObj(index -> "WHEN 50 / divisor + %d %s THEN %1$d".formatted(index, comparison))
                .collect(Collectors.joining(" "));

        assertThat(server.queryText(
                        "SELECT CASE WHEN divisor = 0 THEN -1 " + branches + " END FROM customers c ORDER BY id"))
                .isEqualTo(expectedRows);
    }

    private static String joinLookups(String format) {
        return IntStream.range(0, 10).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }

    /** All rows of the subquery tie, and their values differ. */
    @Test
    void subqueryHasOneValueUnderTwoGuards() throws Exception {
        String sql = """
                SELECT (SELECT amount / id FROM orders LIMIT 1) AS price FROM customers GROUP BY id
                HAVING CASE WHEN id > 0 THEN price END <> CASE WHEN id < 9 THEN price END""";

        assertThat(server.queryText(sql)).isEmpty();
        // Two evaluations rarely differ on one node, so the plan must show that there is one.
        assertThat(server.queryText("EXPLAIN " + sql)).containsOnlyOnce("Scan orders");
    }

    @Test
    void guardedInOfKeyColumnsNeedsNoJoinWithoutKey() throws Exception {
        String sql = """
                SELECT CASE WHEN amount > 45 THEN 0
                            WHEN id - id / id IN (SELECT p.id FROM orders p WHERE p.amount < o.amount) THEN 1 ELSE 2 END
                FROM orders o ORDER BY id""";

        assertThat(server.queryText(sql)).isEqualTo("2;1;1;0");
        assertThat(server.queryText("EXPLAIN " + sql)).containsOnlyOnce("Join MARK");
    }

    @Test
    void plansManyCorrelatedSubqueriesThatCanOnlyOverflow() throws Exception {
        String lookups = IntStream.range(0, 12)
                .mapToObj("(SELECT max(amount) FROM orders o WHERE o.id = c.id + 10 - %d)"::formatted)
                .collect(Collectors.joining(", "));

        assertThat(server.queryText("SELECT coalesce(" + lookups + ") FROM customers c"))
                .isEqualTo("50;50;50");
    }

    @Test
    void quotientOfProductFromSubqueryKeepsItsDigits() throws Exception {
        assertThat(server.queryText("""
                WITH t AS (SELECT CAST(id * 2999.99 AS DECIMAL(18, 2)) * CAST(id AS BIGINT) AS amount,
                                  CAST(id * 1000 AS DECIMAL(18, 2)) AS threshold FROM customers WHERE id = 1)
                SELECT floor(amount / threshold), round(amount / (threshold + 7700), 2), amount / 7 > threshold FROM t""")).isEqualTo("2|0.34|false");
    }

    @Test
    void smallQuotientKeepsItsDigitsOrFails() throws Exception {
        String from =
                " FROM (SELECT CAST(id * 0.000000000001 AS DECIMAL(38, 18)) AS x, id FROM customers) t WHERE id = ";
        assertThatThrownBy(() -> server.queryRows("SELECT x / 3" + from + 1))
                .hasMessageContaining("fewer than 9 significant digits");
        assertThatThrownBy(() -> server.queryRows("SELECT round(x / 3 * 1000000000000, 10)" + from + 1))
                .hasMessageContaining("significant digits");
        assertThatThrownBy(() -> server.queryRows("SELECT x / 3000000000 > 0" + from + 1))
                .hasMessageContaining("significant digits");
        assertThat(server.queryText("SELECT x / 3" + from + 3)).isEqualTo("1.000000E-12");
        assertThat(server.queryText(
                        "SELECT CAST(x / 3 AS DECIMAL(38, 22)), round(x / 3 * 100, 2), x / 3 < 0.5, CAST(x / 3 AS INT)"
                                + from + 1))
                .isEqualTo("3.333333333E-13|0.00|true|0");
    }

    @Test
    void decimalOfMoreThan38DigitsIsExactOrRefused() throws Exception {
        server.executeUpdate("CREATE TABLE balances (id BIGINT PRIMARY KEY, amount DECIMAL(38, 18))");
        BigDecimal amount = new BigDecimal("1234567.123456789012345678");
        BigDecimal longAmount = amount.add(new BigDecimal("4e-40"));
        BigDecimal id = new BigDecimal("1800000000000000002");
        server.queryRows(
                "INSERT INTO balances VALUES (1800000000000000001, ?), (?, ?), (1800000000000000003, '%s'), (4, %1$s)"
                        .formatted(longAmount),
                amount.setScale(36),
                id,
                longAmount);
        server.queryRows("UPDATE balances SET amount = amount + ?", new BigDecimal(100).setScale(36));

        assertThat(server.queryText("SELECT DISTINCT amount - 100 FROM balances"))
                .isEqualTo(amount.toString());
        String count = "SELECT count(*) FROM balances WHERE ";
        assertThat(server.queryText(count + "id = ?", id.setScale(20))).isEqualTo("1");
        assertThat(server.queryText(count + "id IN (?, 5)", id.add(new BigDecimal("1e-30"))))
                .isEqualTo("0");
        assertThat(server.queryText(count + "id < ?", id.add(new BigDecimal("1e-30"))))
                .isEqualTo("3");
        assertThat(server.queryText(count + "amount - 100 < ? AND id > ?", longAmount, new BigDecimal("-1e50")))
                .isEqualTo("4");
        for (String expression : List.of("amount + ?", "round(?, 2)", "coalesce(amount, ?)", "?")) {
            assertThatThrownBy(
                            () -> server.queryRows("SELECT " + expression + " FROM balances", longAmount), expression)
                    .hasMessageContaining("limit of 38 digits");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"nullif(%s, 2)", "nullif('%s', 2)", "%s IN ('1.5', 2)", "'%s' IN (%1$s, 2)"})
    void decimalOfMoreThan38DigitsIsNotReplacedByAnotherValue(String expression) {
        for (String number : List.of("1." + "0".repeat(40) + "1", "1" + "0".repeat(40))) {
            assertThatThrownBy(() -> server.queryRows("SELECT " + expression.formatted(number)))
                    .hasMessageContaining("limit of 38 digits");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            '1800000000000000001' IN (n, x) => true
            '1800000000000000002' IN (n, x) => false
            '1' IN (n, x) => true
            1800000000000000001.00000000000000000000001 IN (n, x) => false
            1800000000000000001.00000000000000000000001 IN (n, NULL) => null
            """)
    void untypedOperandOfInIsComparedInTypeOfEachElement(String condition, String expected) throws Exception {
        assertThat(server.queryText("SELECT " + condition + " FROM extremes WHERE id = 2"))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            nullif(3, 1.0) / id => 1.5
            7 / nullif(id, 0.0) => 3.5
            7 / nullif(id, x) => 3.5
            7 / nullif(id, 100000000000000000000000000000000000000001) => 3.5
            7 / nullif(id, 0) => 3.0
            7 / nullif(id, 2.0) => null
            nullif(id, n) * 2000000000 => 4.0E9
            nullif(n, 0.00000000000000000000000000000001) % 10 => 1.0
            round(7) / id => 3.5
            round(id, 1) / 4 => 0.5
            trunc(id) / 4 => 0.5
            sign(id) / 2 => 0.5
            """)
    void functionOfIntegerIsPromotedAsInPostgresql(String expression, String expected) throws Exception {
        assertThat(server.queryText("SELECT CAST(" + expression + " AS DOUBLE) FROM extremes WHERE id = 2"))
                .isEqualTo(expected);
    }

    /** The expected counts are those of PostgreSQL 15. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            n RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING => 1;1;1;1
            n RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING => 3;2;1;1
            n DESC RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING => 0;0;0;1
            n DESC NULLS LAST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING => 2;1;0;4
            n NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING => 1;2;3;1
            id RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING => 4;3;2;1
            x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING => 3;3;3;1
            x DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING => 3;3;3;1
            x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING => 1;1;3;1
            """)
    void rangeFrameExtendsBeyondLimitsOfType(String window, String expectedRows) throws Exception {
        assertThat(server.queryText("SELECT count(*) OVER (ORDER BY " + window + ") FROM extremes ORDER BY id"))
                .isEqualTo(expectedRows);
    }

    @Test
    void preparesArithmeticWhoseUseGivesItsParametersTheirType() throws Exception {
        try (PreparedStatement statement = server.connection.prepareStatement(
                "SELECT id FROM customers WHERE CAST(joined_at AS DATE) > ? - 7 AND id < ? + 1 ORDER BY id LIMIT 1 OFFSET ? * ?")) {
            statement.setDate(1, Date.valueOf("2020-06-01"));
            statement.setInt(2, 3);
            statement.setInt(3, 1);
            statement.setInt(4, 1);
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(3);
            }
        }
    }

    @Test
    void substringDoesNotReadPatternAsPosition() throws Exception {
        for (String arguments : List.of("FROM '7'", ", '7'", "FROM '2' FOR '3'", "FROM '[0-9]+'")) {
            assertThatThrownBy(() -> server.queryRows("SELECT substring('a7cdefgh' " + arguments + ")"))
                    .hasMessageContaining("substring with a pattern is not supported");
        }
        assertThatThrownBy(() -> server.queryRows("SELECT substring('a7cdefgh' FROM ?)", "7"))
                .hasMessageContaining("substring with a pattern is not supported");
        assertThat(server.queryText(
                        "SELECT substr('abc', '2'), substring('abc', '2', 1), substring('abc' FOR '1'), substring('abc', ?)",
                        3L))
                .isEqualTo("bc|b|a|c");
    }

    @Test
    void nullParameterBeforeIntervalHasTypeThatStatementNeeds() throws Exception {
        for (String condition : List.of(
                "joined_at + (? + INTERVAL 1 HOUR) > joined_at",
                "joined_at - joined_at < ? - INTERVAL 1 HOUR",
                "joined_at < ? + INTERVAL 1 HOUR")) {
            assertThat(server.queryText("SELECT id FROM customers WHERE " + condition, new Object[] {null}))
                    .as(condition)
                    .isEmpty();
        }
    }

    @Test
    void nullParameterAfterTimeHasTypeThatStatementNeeds() throws Exception {
        server.executeUpdate("CREATE TABLE loans (id INT PRIMARY KEY, due_on DATE)");
        server.executeUpdate("INSERT INTO loans VALUES (1, '2020-01-10'), (2, '2020-01-10'), (3, '2020-01-10')");

        for (String sql : List.of(
                "SELECT id FROM loans WHERE due_on > due_on - ?",
                "SELECT id FROM loans WHERE due_on - ? > 7",
                "SELECT id FROM customers WHERE joined_at < now() - ?")) {
            assertThat(server.queryText(sql, new Object[] {null})).as(sql).isEmpty();
        }
        assertThat(server.queryText(
                        "SELECT count(*) FROM loans WHERE due_on - ? > ? OR due_on > due_on - ?", null, 5L, 7L))
                .isEqualTo("3");
        try (PreparedStatement update =
                server.connection.prepareStatement("UPDATE loans SET due_on = due_on - ? WHERE id = ?")) {
            for (int id = 1; id <= 3; id++) {
                update.setObject(1, id == 2 ? null : id);
                update.setInt(2, id);
                update.addBatch();
            }
            update.executeBatch();
        }
        assertThat(server.queryText("SELECT due_on FROM loans ORDER BY id")).isEqualTo("2020-01-09;null;2020-01-07");
    }

    /** A query joins the subquery, whereas an UPDATE compares with its values as constants. */
    @ParameterizedTest
    @ValueSource(strings = {"=", "<>", "<", "<=", ">", ">="})
    void quantifiedComparisonOfUpdateEqualsThatOfQuery(String operator) throws Exception {
        server.executeUpdate("CREATE TABLE IF NOT EXISTS levels (id INT PRIMARY KEY, value DOUBLE, result BOOLEAN)");
        server.executeUpdate(
                "INSERT INTO levels (id, value) VALUES (1, 2), (2, 3), (3, 1), (4, 0), (5, 'NaN'), (6, NULL)");

        for (String quantifier : List.of("ANY", "ALL")) {
            for (String ids : List.of("0", "1", "6", "1, 6", "1, 2, 3", "1, 2, 3, 6", "1, 2, 3, 4, 5")) {
                String comparison =
                        "value %s %s (SELECT value FROM levels WHERE id IN (%s))".formatted(operator, quantifier, ids);
                server.executeUpdate("UPDATE levels SET result = " + comparison);

                assertThat(server.queryText("SELECT result FROM levels ORDER BY id"))
                        .as(comparison)
                        .isEqualTo(server.queryText("SELECT " + comparison + " FROM levels ORDER BY id"));
            }
        }
    }

    @Test
    void describesConstantAtCurrentTime() throws Exception {
        server.executeUpdate("CREATE TABLE scores (id INT PRIMARY KEY, score DOUBLE)");

        assertThat(server.executeUpdate("INSERT INTO scores VALUES (1, ln(extract(EPOCH FROM now())))"))
                .isEqualTo(1);
    }

    @Test
    void planForNullParameterIsNotReusedForSubquery() throws Exception {
        String sql = "SELECT id, amount FROM orders WHERE id = (SELECT ?)";
        assertThat(server.queryText(sql, new Object[] {null})).isEmpty();
        assertThat(server.queryText(sql, 3L)).isEqualTo("3|30");
    }

    /** The key filter of the outer join passes 95% of the events, so their scan skips it on some pages. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT amount, 100 / (SELECT count(*) FROM prices p WHERE p.amount = e.amount) AS share FROM events e => 50|50
            SELECT amount, 1000 / (count(*) / 40) AS share FROM events GROUP BY amount => 1000|1000
            """)
    void joinFilterDoesNotMakeExpressionFail(String shares, String expectedRows) throws Exception {
        try (SqlServerFixture otherServer = new SqlServerFixture()) {
            otherServer.executeUpdate("CREATE TABLE listed (id INT PRIMARY KEY)");
            otherServer.executeUpdate("CREATE TABLE prices (id INT PRIMARY KEY, amount INT)");
            otherServer.executeUpdate("CREATE TABLE events (id INT PRIMARY KEY, amount INT)");
            otherServer.executeUpdate(IntStream.range(0, 1000)
                    .mapToObj(id -> "(" + id + ")")
                    .collect(Collectors.joining(", ", "INSERT INTO listed VALUES ", "")));
            otherServer.executeUpdate(
                    "INSERT INTO prices SELECT a.id * 1000 + b.id, b.id FROM listed a, listed b WHERE a.id < 2");
            otherServer.executeUpdate(
                    "INSERT INTO events SELECT a.id * 1000 + b.id, b.id FROM listed a, listed b WHERE a.id < 40");

            assertThat(otherServer.queryText(
                            "SELECT min(share), max(share) FROM (%s) t JOIN listed ON t.amount = listed.id AND listed.id %% 20 <> 10"
                                    .formatted(shares)))
                    .isEqualTo(expectedRows);
        }
    }
}
