package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightRuntimeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A subquery in a branch of CASE fails only for a row that takes the branch, and no error changes a result. */
class DeferredErrorTest {
    private static final int OUTER_ROW_COUNT = 4;

    @AutoClose
    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        for (String table : List.of("outers", "inners")) {
            server.executeUpdate("CREATE TABLE %s (id INT PRIMARY KEY, k INT, v INT)".formatted(table));
        }
        server.executeUpdate("INSERT INTO outers VALUES (1, 1, 0), (2, 2, 2), (3, 3, NULL), (4, 0, 1)");
        server.executeUpdate(
                "INSERT INTO inners VALUES (1, 1, 2), (2, 1, 3), (3, 2, 0), (4, 2, 6), (5, 3, 1), (6, NULL, 2), (7, 3, NULL)");
        server.executeUpdate(
                "CREATE TABLE texts (id INT PRIMARY KEY, digits VARCHAR, n BIGINT, amount DECIMAL(38, 2))");
        server.executeUpdate("INSERT INTO texts VALUES "
                + IntStream.range(0, 9000)
                        .mapToObj(id -> id % 3 == 0
                                ? "(%d, 'x%d', 0, 0)".formatted(id, id % 30)
                                : "(%d, '%d', 2, 2)".formatted(id, id % 3))
                        .collect(Collectors.joining(", ")));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            CAST(digits AS INT) => 9000 => x
            CAST(digits AS INT) * n => 18000 => x
            CASE WHEN id >= 0 THEN 10 / n ELSE 0 END => 30000 => by zero
            coalesce(10 % n, 1) => 0 => by zero
            CAST(10 / amount AS INT) => 30000 => by zero
            9223372036854775807 + (2 - n) - 9223372036854775806 => 6000 => overflows
            CAST(sqrt(n - 1) AS INT) => 6000 => SQRT is not defined
            (SELECT 1 FROM outers WHERE id > n + 1) => 6000 => more than one row
            """)
    void raisesErrorOfUsedRowOnly(String expression, String expectedSum, String expectedError) throws Exception {
        String sql = "SELECT sum(CASE WHEN %s THEN (SELECT max(%s) FROM texts WHERE id = t.id) END) FROM texts t";

        assertThat(server.queryText(sql.formatted("t.n <> 0", expression))).isEqualTo(expectedSum);
        assertThatThrownBy(() -> server.queryRows(sql.formatted("t.n <> 0 OR t.id = 8997", expression)))
                .hasMessageContaining(expectedError);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            (SELECT count(*) FROM inners t WHERE t.k = c.k AND 6 / t.v > 2) => 1;1;0
            (SELECT count(*) FROM inners t WHERE t.k = c.k AND 6 / t.v IN (SELECT v FROM inners)) => 2;1;0
            (SELECT count(*) FROM inners t JOIN outers u ON 6 / t.v = u.id WHERE t.k = c.k) => 2;0;0
            (SELECT count(*) FROM inners t LEFT JOIN outers u ON 6 / t.v = u.id WHERE t.k = c.k AND u.id IS NULL) => 0;2;0
            (SELECT count(*) FROM inners t WHERE t.k = c.k AND NOT EXISTS (SELECT 1 FROM outers u WHERE u.id = 6 / t.v)) => 0;2;0
            (SELECT count(*) FROM inners t WHERE t.k = c.k AND (SELECT count(*) FROM inners u WHERE t.v + 1 < u.v + 1 AND 6 / t.v > 0) > 0) => 2;1;0
            (SELECT id FROM inners t WHERE t.k = c.k ORDER BY 6 / t.v LIMIT 1) => 2;5;null
            (SELECT max(total) FROM (SELECT k, sum(6 / v) OVER (PARTITION BY k) AS total FROM inners) t WHERE t.k = c.k) => 5;6;null
            (SELECT max(q) FROM (SELECT k, 6 / v AS q FROM inners UNION ALL SELECT 0, 9) t WHERE t.k = c.k) => 3;6;9
            EXISTS (SELECT 1 FROM inners t WHERE t.k = c.k AND 6 / t.v = 3) => true;false;false
            3 NOT IN (SELECT 6 / t.v FROM inners t WHERE t.k = c.k) => false;null;true
            """)
    void errorOfOtherOuterRowIsNotRaised(String subquery, String expectedRows) throws Exception {
        String sql = "SELECT r FROM (SELECT c.id, CASE WHEN c.id <> %d THEN %s END AS r FROM outers c) t ORDER BY id";

        assertThat(server.queryText(sql.formatted(2, subquery))).isEqualTo(expectedRows.replaceFirst(";", ";null;"));
        assertThatThrownBy(() -> server.queryRows(sql.formatted(1, subquery))).hasMessageContaining("by zero");
    }

    @Test
    void namedQueryIsComputedOnceForUsesInsideAndOutsideBranch() throws Exception {
        String sql = """
                WITH w AS (SELECT id, 6 / v AS quotient FROM inners ORDER BY id LIMIT 4)
                SELECT CASE WHEN w.id <> 3 THEN (SELECT quotient FROM w u WHERE u.id = w.id) END%s FROM w ORDER BY w.id""";

        assertThat(server.queryText(sql.formatted(""))).isEqualTo("3;2;null;1");
        assertThat(Pattern.compile("Shared \\d+")
                        .matcher(server.queryText("EXPLAIN " + sql.formatted("")))
                        .results()
                        .map(MatchResult::group))
                .hasSize(2)
                .containsOnly("Shared 1");
        assertThatThrownBy(() -> server.queryRows(sql.formatted(", quotient"))).hasMessageContaining("by zero");
    }

    /** For all outer rows, the subquery would compare 81 million pairs of rows. */
    @Test
    void domainOfSubqueryHasOnlyRowsOfItsBranch() throws Exception {
        String sql = "SELECT max(CASE WHEN id = 7 THEN (SELECT sum(u.n / t.id + 1) FROM texts u) END) FROM texts t";

        assertThat(server.queryText(sql)).isEqualTo("9000");
        assertThat(server.queryText("EXPLAIN " + sql)).containsPattern("Scan texts[^;]*\\(id = 7\\)");
    }

    @Test
    void subqueryInTwoBranchesHasValueInBoth() throws Exception {
        String sql = """
                SELECT (SELECT sum(t.v / c.id) FROM inners t) AS total FROM outers c GROUP BY id
                HAVING CASE WHEN id < 3 THEN total ELSE 0 END + CASE WHEN id > 1 THEN total ELSE 0 END IN (14, 12, 3) ORDER BY 1""";

        assertThat(server.queryText(sql)).isEqualTo("3;6;14");
    }

    private static String repeatNumbered(String format, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> format.formatted(index + 1, index))
                .collect(Collectors.joining(" "));
    }

    /** Each step has an expression that can fail, and its error query reads the earlier steps. */
    static Stream<String> listLongSubqueries() {
        return Stream.of(
                        "LEFT JOIN inners t%1$d ON t%1$d.id = t0.id AND t%1$d.k * t0.v > 0",
                        "LEFT JOIN inners t%1$d ON t%1$d.id = t%2$d.id AND t%1$d.k * t%2$d.v > 0",
                        "LEFT JOIN inners t%1$d ON t%1$d.id + 1 = t%2$d.id + 1 AND t%1$d.k <= t%2$d.v")
                .map(join ->
                        "(SELECT count(t24.v) FROM inners t0 %s WHERE t0.k = c.k)".formatted(repeatNumbered(join, 24)));
    }

    static Stream<String> listDeepSubqueries() {
        String prefix = "(SELECT count(*) FROM inners t0 WHERE t0.k = c.k ";
        return Stream.concat(
                Stream.of(prefix
                        + repeatNumbered(
                                "AND EXISTS (SELECT 1 FROM inners u WHERE u.k = t0.k AND u.v * t0.id > -%d)", 24)
                        + ")"),
                Stream.of(
                                "AND id IN (SELECT id + 0 * k FROM inners t%d WHERE k > 0",
                                "AND v NOT IN (SELECT v + 1 FROM inners t%d WHERE v > 0",
                                "AND EXISTS (SELECT 1 FROM inners t%1$d WHERE t%1$d.k = t%2$d.k AND t%1$d.v * t%2$d.id > 0")
                        .map(level -> prefix + repeatNumbered(level, 30) + ")".repeat(31)));
    }

    @ParameterizedTest(name = "[{index}]")
    @MethodSource({"listLongSubqueries", "listDeepSubqueries"})
    void largeSubqueryHasSameResultInBranch(String subquery) throws Exception {
        assertThat(server.queryText("SELECT coalesce(nullif(v, v), %s) FROM outers c ORDER BY id".formatted(subquery)))
                .isEqualTo(server.queryText("SELECT %s FROM outers c ORDER BY id".formatted(subquery)));
    }

    /** Each query is evaluated again for the domain of the next one's subquery. */
    @Test
    void chainOfCorrelatedQueriesHasLinearPlan() throws Exception {
        String queries = repeatNumbered(
                ", q%d AS (SELECT id, (SELECT max(u.id) FROM inners u WHERE u.id <= q.v) AS v FROM q%d q)", 24);
        String sql = "WITH q0 AS (SELECT id, v FROM outers) %s SELECT v FROM q24 ORDER BY id".formatted(queries);

        assertThat(server.queryText(sql)).isEqualTo("null;2;null;1");
        assertThat(server.queryRows("EXPLAIN " + sql)).hasSizeLessThan(24 * 50);
    }

    /** Each level reads the next twice, for the matches and for the NULLs. */
    @Test
    void nestedNullableInHasLinearPlan() throws Exception {
        String sql = "SELECT " + "NULL IN (SELECT ".repeat(40) + "TRUE" + ")".repeat(40);

        assertThat(server.queryText(sql)).isEqualTo("null");
        assertThat(server.queryRows("EXPLAIN " + sql)).hasSizeLessThan(40 * 50);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 60));
    }

    /** A result must be the one that the subquery has outside a CASE, whatever value stands for a division by zero. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultDoesNotDependOnFailedValue(int seed) throws Exception {
        String template = new SubqueryGenerator(new Random(seed)).createSubquery("c", 2);
        String subquery = template.replace("[", "(6 / ").replace("]", ")");
        // A condition on a subquery does not restrict the outer rows for which the other one is computed.
        String sql = "SELECT max(CASE WHEN c.id = " + (seed % 2 == 0 ? "%d" : "(SELECT min(id) * %d FROM outers)")
                + " THEN %s END) FROM outers c";
        List<List<List<Object>>> references = new ArrayList<>();
        for (String substitute : List.of("NULL", "1", "3", "-9")) {
            references.add(server.queryRows("SELECT %s FROM outers c ORDER BY c.id"
                    .formatted(template.replaceAll(
                            "\\[([\\w.]+)]",
                            "(CASE WHEN $1 = 0 THEN " + substitute + " ELSE 6 / nullif($1, 0) END)"))));
        }

        assertThat(tryQuery(sql.formatted(0, subquery))).as(subquery).contains("null");
        for (int id = 1; id <= OUTER_ROW_COUNT; id++) {
            Optional<String> result = tryQuery(sql.formatted(id, subquery));
            for (List<List<Object>> reference : references) {
                String expected = String.valueOf(reference.get(id - 1).getFirst());
                assertThat(result.orElse(expected))
                        .as("id=%d: %s", id, subquery)
                        .isEqualTo(expected);
            }
        }
    }

    /** Returns nothing for a division by zero. */
    private static Optional<String> tryQuery(String sql) throws Exception {
        try {
            return Optional.of(server.queryText(sql));
        } catch (FlightRuntimeException error) {
            assertThat(error).as(sql).hasMessageContaining("by zero");
            return Optional.empty();
        }
    }

    /** Generates deterministic subqueries, in which "[x]" stands for a division by x. Each table has the columns id, k and v. */
    private static final class SubqueryGenerator {
        private final Random random;
        private int aliasCount;

        SubqueryGenerator(Random random) {
            this.random = random;
        }

        private String selectOne(String... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private String createValue(String... aliases) {
            String column = selectOne(aliases) + "." + selectOne("k", "v", "v", "id");
            return selectOne(column, column, "[" + column + "]", column + " + 1", "coalesce([" + column + "], 2)");
        }

        private String createCondition(String left, String right) {
            return switch (random.nextInt(5)) {
                case 0 -> createValue(left) + " = " + createValue(right);
                case 1 -> createValue(left, right) + selectOne(" < ", " >= ") + createValue(left, right);
                case 2 -> "%s.k = %s.k AND %s > 1".formatted(left, right, createValue(left, right));
                case 3 -> "(%s IS NULL OR %s.k = %s.k)".formatted(createValue(left), left, right);
                default -> "%s.k = %s.k".formatted(left, right);
            };
        }

        String createSubquery(String outer, int depth) {
            String alias = "t" + aliasCount++;
            String source = "FROM %s %s WHERE %s".formatted(createTable(depth), alias, createCondition(alias, outer));
            String value = createValue(alias, alias, outer) + " + " + alias + ".id * 0";
            return switch (random.nextInt(6)) {
                case 0 -> "CAST(EXISTS (SELECT 1 %s) AS INT)".formatted(source);
                case 1 ->
                    "CAST(%s %s (SELECT %s %s) AS INT)"
                            .formatted(
                                    createValue(outer),
                                    selectOne("IN", "NOT IN", "> ALL"),
                                    createValue(alias),
                                    random.nextBoolean() ? source : source.substring(0, source.lastIndexOf(" WHERE ")));
                case 2 ->
                    "(SELECT %s %s ORDER BY %s, 1 LIMIT 1%s)"
                            .formatted(value, source, createValue(alias), selectOne("", "", " OFFSET 1"));
                case 3 -> "(SELECT count(*) FILTER (WHERE %s > 1) %s)".formatted(createValue(alias), source);
                default -> "(SELECT %s(%s) %s)".formatted(selectOne("min", "count", "max"), value, source);
            };
        }

        private String createTable(int depth) {
            if (depth == 0 || random.nextInt(4) == 0) {
                return "inners";
            }
            String alias = "t" + aliasCount++;
            String other = "t" + aliasCount++;
            String input = createTable(depth - 1);
            String from = " FROM " + input + " " + alias;
            String value = createValue(alias);
            String prefix = "(SELECT %s.id, %1$s.k, ".formatted(alias);
            return switch (random.nextInt(9)) {
                case 0 -> prefix + value + " AS v" + from + " WHERE " + createCondition(alias, alias) + ")";
                case 1 ->
                    "(SELECT count(*) AS id, %s AS k, max(%s) AS v%s GROUP BY 2)"
                            .formatted(createValue(alias), value, from);
                case 2 ->
                    prefix
                            + "max(%s) OVER (PARTITION BY %s ORDER BY %s) AS v%s)"
                                    .formatted(value, createValue(alias), createValue(alias), from);
                case 3 -> prefix + "%s AS v%s ORDER BY %s, 1, 2, 3 LIMIT 4)".formatted(value, from, createValue(alias));
                case 4 -> prefix + value + " AS v" + from + " UNION ALL SELECT id, k, v FROM outers)";
                case 5 ->
                    prefix
                            + "%s.v%s WHERE %s %s)"
                                    .formatted(
                                            alias, from, createSubquery(alias, depth - 1), selectOne("> 0", "IS NULL"));
                case 6 ->
                    prefix
                            + "%s.v%s WHERE %s EXISTS (SELECT 1 FROM %s %s WHERE %s))"
                                    .formatted(
                                            alias,
                                            from,
                                            selectOne("", "NOT"),
                                            createTable(depth - 1),
                                            other,
                                            createCondition(other, alias));
                case 7 ->
                    "(WITH w%s AS (SELECT count(*) AS id, %s AS k, max(%s) AS v%s GROUP BY 2) SELECT a.id, b.k, a.v FROM w%1$s a JOIN w%1$s b ON a.id = b.id)"
                            .formatted(alias, createValue(alias), value, from);
                default ->
                    prefix
                            + "%s AS v%s %s JOIN %s %s ON %s)"
                                    .formatted(
                                            createValue(other),
                                            from,
                                            selectOne("INNER", "LEFT", "FULL"),
                                            createTable(depth - 1),
                                            other,
                                            createCondition(alias, other));
            };
        }
    }
}
