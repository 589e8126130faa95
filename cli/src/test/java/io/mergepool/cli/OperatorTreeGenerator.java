package io.mergepool.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates tables of unequal size, and trees of operators without a sort on top. Every relation has the columns k, v and s. */
final class OperatorTreeGenerator {
    static final List<Integer> ROW_COUNTS = List.of(1000, 20_000, 70_000);

    private static final String DIGITS = "(VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9))";

    /** The query returns any {@code rowLimit} rows of {@code unlimitedSql}, or all of them. */
    record GeneratedQuery(String unlimitedSql, OptionalInt rowLimit) {
        String formatSql() {
            return rowLimit.isEmpty() ? unlimitedSql : unlimitedSql + " LIMIT " + rowLimit.getAsInt();
        }
    }

    private final SplittableRandom random;

    OperatorTreeGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    static String getTableName(int rowCount) {
        return "t" + rowCount;
    }

    /** A few values of s are long, so that the engine evaluates text functions on slices of a batch. */
    List<String> createTables() {
        List<String> statements = new ArrayList<>();
        String digitTables = IntStream.range(0, 5)
                .mapToObj(index -> DIGITS + " AS d%1$d (n%1$d)".formatted(index))
                .collect(Collectors.joining(", "));
        for (int rowCount : ROW_COUNTS) {
            statements.add(
                    "CREATE TABLE %s (k BIGINT PRIMARY KEY, v BIGINT, s VARCHAR)".formatted(getTableName(rowCount)));
            statements.add("""
                    INSERT INTO %s SELECT n, CASE WHEN n %% 11 <> 3 THEN n * 7919 %% %d END,
                    CASE WHEN n %% 13 <> 0 THEN 'S' || (n * 31 %% %d) || CASE WHEN n %% 499 = 1 THEN '%s' ELSE '' END END
                    FROM (SELECT n0 + 10 * n1 + 100 * n2 + 1000 * n3 + 10000 * n4 AS n FROM %s) AS numbers WHERE n < %d""".formatted(
                            getTableName(rowCount),
                            random.nextInt(rowCount / 4, rowCount),
                            random.nextInt(rowCount / 4, rowCount),
                            "X".repeat(3000),
                            digitTables,
                            rowCount));
        }
        return statements;
    }

    List<String> createModifications() {
        List<String> statements = new ArrayList<>();
        for (int rowCount : ROW_COUNTS) {
            statements.add("DELETE FROM %s WHERE k %% 23 = %d".formatted(getTableName(rowCount), random.nextInt(23)));
            statements.add("UPDATE %s SET v = v + 1, s = 'U' || s WHERE k %% 37 = %d"
                    .formatted(getTableName(rowCount), random.nextInt(37)));
        }
        return statements;
    }

    /** The top operator cycles through all kinds with {@code queryIndex}. */
    GeneratedQuery createQuery(int queryIndex) {
        int kindCount = Operator.values().length;
        if (queryIndex % (kindCount + 1) == kindCount) {
            return new GeneratedQuery(
                    "SELECT * FROM (%s) x".formatted(createRelation(random.nextInt(4) / 3)),
                    OptionalInt.of(pickOne(10, 2000, 5000)));
        }
        return new GeneratedQuery(
                createOperator(Operator.values()[queryIndex % (kindCount + 1)], random.nextInt(3) / 2),
                OptionalInt.empty());
    }

    private enum Operator {
        JOIN,
        SUBQUERY,
        AGGREGATION,
        SET_OPERATION,
        WINDOW,
        REUSED_SAMPLE
    }

    private String createRelation(int depth) {
        return depth > 0
                ? createOperator(pickOne(Operator.values()), depth - 1)
                : "SELECT k, v, s FROM %s x WHERE %s"
                        .formatted(getTableName(ROW_COUNTS.get(random.nextInt(ROW_COUNTS.size()))), createCondition());
    }

    private String createCondition() {
        return pickOne("TRUE", "TRUE", "TRUE", "x.k % 3 <> 1", "x.v IS NOT NULL", "x.s > 'S2'", "x.k < 9000");
    }

    private String createOperator(Operator operator, int inputDepth) {
        String left = createRelation(inputDepth);
        String right = createRelation(inputDepth);
        String keys = pickOne("x.k = y.k", "x.k = y.k", "x.k = y.v", "x.k = y.k AND x.s <= y.s");
        return switch (operator) {
            case JOIN ->
                "SELECT coalesce(x.k, y.k) AS k, y.v, x.s FROM (%s) x %s JOIN (%s) y ON %s"
                        .formatted(left, pickOne("INNER", "LEFT", "RIGHT", "FULL"), right, keys);
            case SUBQUERY ->
                "SELECT * FROM (%s) x WHERE %s %s"
                        .formatted(
                                left,
                                pickOne("", "NOT"),
                                pickOne(
                                        "EXISTS (SELECT 1 FROM (%s) y WHERE %s)".formatted(right, keys),
                                        "x.k IN (SELECT k FROM (%s) y)".formatted(right),
                                        "(x.k IN (SELECT v FROM (%s) y) OR x.v < 50)".formatted(right)));
            case AGGREGATION ->
                "SELECT min(k) AS k, count(*) AS v, max(lower(s)) AS s FROM (%s) x GROUP BY %s"
                        .formatted(left, pickOne("lower(x.s)", "x.k % 5", "x.v"));
            case SET_OPERATION ->
                "SELECT * FROM ((%s) %s (%s)) x"
                        .formatted(left, pickOne("UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL"), right);
            case WINDOW ->
                "SELECT k, %s OVER (PARTITION BY %s ORDER BY x.k) AS v, s FROM (%s) x"
                        .formatted(
                                pickOne("rank()", "count(*)", "count(DISTINCT x.v % 9)"),
                                pickOne("x.s", "x.v % 4"),
                                left);
            // Whichever rows the sample has, none of them is missing from its second use.
            case REUSED_SAMPLE -> """
                    SELECT * FROM (WITH w AS (SELECT * FROM (SELECT * FROM (%s) x ORDER BY k %% 2 LIMIT 300) x WHERE k IN (SELECT k FROM %s))
                    (SELECT * FROM w EXCEPT ALL SELECT * FROM w) UNION ALL (%s)) x""".formatted(left, getTableName(ROW_COUNTS.getLast()), right);
        };
    }

    @SafeVarargs
    private <T> T pickOne(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
