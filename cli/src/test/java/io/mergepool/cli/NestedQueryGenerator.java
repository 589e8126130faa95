package io.mergepool.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates deeply nested queries over few values and few names, so that names shadow each other. They cover name
 * resolution, untyped literals, operator precedence, correlation, grouping sets and windows, in the SQL that PostgreSQL
 * and DuckDB both accept with the same meaning. That excludes what DuckDB refuses or gets wrong: outer joins, grouping sets and windows over
 * aggregates in a correlated subquery, subqueries in the condition of an outer join, and a correlated IN of several columns.
 */
final class NestedQueryGenerator {
    private static final List<String> TABLE_NAMES = List.of("p", "q", "r");
    private static final List<String> COLUMN_NAMES = List.of("k", "g", "x");
    private static final List<String> COMPARISONS = List.of("=", "=", "=", "<>", "<", "<=", ">", ">=");
    private static final List<String> DIRECTIONS =
            List.of(" NULLS LAST", " DESC NULLS LAST", " NULLS FIRST", " DESC NULLS FIRST");
    private static final int ROW_COUNT = 6;
    private static final int MAX_QUERY_LENGTH = 2000;

    private final Random random;
    private int aliasCount;

    /**
     * What an expression may refer to.
     *
     * @param values the columns of the current query, or its group keys and aggregates
     * @param exportedColumns qualified columns that a subquery may use, of this query and the enclosing ones
     */
    private record Names(List<String> values, List<String> exportedColumns) {}

    NestedQueryGenerator(long seed) {
        random = new Random(seed);
    }

    List<String> createTables() {
        List<String> statements = new ArrayList<>();
        for (String table : TABLE_NAMES) {
            statements.add(
                    "CREATE TABLE %s (k INT PRIMARY KEY, g %s, x INT)".formatted(table, pickOne("INT", "BIGINT")));
            int firstKey = random.nextInt(3);
            statements.add(IntStream.range(firstKey, firstKey + ROW_COUNT)
                    .mapToObj(key -> "(%d, %s, %s)"
                            .formatted(
                                    key,
                                    pickOne("0", "1", "1", "2", "NULL"),
                                    pickOne("1", "2", "3", "9", "10", "NULL")))
                    .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
        }
        return statements;
    }

    /** Returns a query whose rows, but not their order, are determined. */
    String createQuery() {
        return Stream.generate(() -> createQuery(List.of(), 3, 1 + random.nextInt(3)))
                .filter(sql -> sql.length() <= MAX_QUERY_LENGTH)
                .findFirst()
                .orElseThrow();
    }

    private String createQuery(List<String> outerColumns, int columnCount, int depth) {
        if (depth > 0 && random.nextInt(10) == 0) {
            return "(%s) %s (%s)"
                    .formatted(
                            createQuery(outerColumns, columnCount, depth - 1),
                            pickOne(
                                    "UNION",
                                    "UNION ALL",
                                    "UNION ALL",
                                    "INTERSECT",
                                    "EXCEPT",
                                    "INTERSECT ALL",
                                    "EXCEPT ALL"),
                            createQuery(outerColumns, columnCount, depth - 1));
        }
        String namedQuery = depth > 0 && outerColumns.isEmpty() && random.nextInt(8) == 0
                ? "WITH %s AS (%s) ".formatted(pickOne("p", "Q", "R"), createQuery(List.of(), 3, 0))
                : "";
        return namedQuery + createSelect(outerColumns, columnCount, depth, false);
    }

    private String createSelect(List<String> outerColumns, int columnCount, int depth, boolean isScalar) {
        List<String> columns = new ArrayList<>();
        List<String> values = new ArrayList<>();
        StringBuilder clauses = new StringBuilder(" FROM " + createFrom(outerColumns, columns, values, depth));
        Names input = new Names(values, concatenateLists(outerColumns, columns));
        List<String> conjuncts = new ArrayList<>();
        if (!outerColumns.isEmpty() && random.nextInt(4) > 0) {
            conjuncts.add("%s %s %s".formatted(pickOne(values), pickOne(COMPARISONS), pickOne(outerColumns)));
        }
        if (random.nextBoolean()) {
            conjuncts.add(createPredicate(input, depth));
        }
        clauses.append(conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts));
        boolean isAggregated = random.nextInt(isScalar ? 2 : 4) == 0;
        Names names = isAggregated ? addGrouping(input, columns, outerColumns, clauses, depth) : input;
        List<String> aliases = new ArrayList<>(COLUMN_NAMES);
        Collections.shuffle(aliases, random);
        String items = aliases.stream()
                .limit(columnCount)
                .map(alias -> ((outerColumns.isEmpty() || !isAggregated) && random.nextInt(10) == 0
                                ? createWindow(names)
                                : createValue(names, depth))
                        + " AS " + alias)
                .collect(Collectors.joining(", "));
        boolean isDistinct = random.nextInt(8) == 0;
        boolean hasOneRow = isAggregated && names.exportedColumns().equals(outerColumns);
        if ((isScalar && !hasOneRow) || random.nextInt(6) == 0) {
            // A bare name is an output column, and the same name in an expression is an input column.
            String firstKey =
                    isDistinct || random.nextBoolean() ? aliases.getFirst() : "100 - " + pickOne(names.values());
            clauses.append(Stream.concat(
                                    Stream.of(firstKey),
                                    IntStream.rangeClosed(1, columnCount).mapToObj(Integer::toString))
                            .map(key -> key + pickOne(DIRECTIONS))
                            .collect(Collectors.joining(", ", " ORDER BY ", " LIMIT ")))
                    .append(isScalar ? 1 : 1 + random.nextInt(4))
                    .append(pickOne("", "", " OFFSET 1"));
        }
        return "SELECT " + (isDistinct ? "DISTINCT " : "") + items + clauses;
    }

    /** Adds the qualified names to {@code columns}, and those and the unambiguous bare names to {@code values}. */
    private String createFrom(List<String> outerColumns, List<String> columns, List<String> values, int depth) {
        StringBuilder from = new StringBuilder(createTable(outerColumns, columns, depth, false));
        List<String> bareNames = COLUMN_NAMES;
        while (columns.size() < 9 && random.nextInt(3) == 0) {
            String join = !outerColumns.isEmpty()
                    ? " JOIN "
                    : pickOne(" JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ");
            boolean allowsLateral = !join.contains("RIGHT") && !join.contains("FULL");
            String leftColumn = pickOne(columns);
            boolean isLateral = allowsLateral && depth > 0 && random.nextInt(8) == 0;
            from.append(join).append(createTable(outerColumns, columns, depth, isLateral));
            if (!isLateral && !bareNames.isEmpty() && random.nextBoolean()) {
                bareNames = List.of(pickOne(bareNames));
                from.append(" USING (%s)".formatted(bareNames.getFirst()));
                continue;
            }
            bareNames = List.of();
            from.append(
                    isLateral
                            ? " ON TRUE"
                            : " ON %s = %s"
                                    .formatted(
                                            leftColumn,
                                            pickOne(columns.reversed().subList(0, 3))));
            if (!isLateral && random.nextInt(3) == 0) {
                from.append(" AND (%s)"
                        .formatted(createPredicate(new Names(columns, columns), join.equals(" JOIN ") ? depth : 0)));
            }
        }
        values.addAll(concatenateLists(columns, concatenateLists(bareNames, bareNames)));
        return from.toString();
    }

    private String createTable(List<String> outerColumns, List<String> columns, int depth, boolean isLateral) {
        String table = isLateral
                ? "LATERAL (" + createQuery(concatenateLists(outerColumns, columns), 3, depth - 1) + ")"
                : depth > 0 && random.nextInt(4) == 0
                        ? "(" + createQuery(outerColumns, 3, depth - 1) + ")"
                        : pickOne(TABLE_NAMES);
        String alias = "a" + aliasCount++;
        COLUMN_NAMES.forEach(name -> columns.add(alias + "." + name));
        return table + " " + alias;
    }

    private Names addGrouping(
            Names input, List<String> columns, List<String> outerColumns, StringBuilder clauses, int depth) {
        List<String> keys = Stream.generate(() -> pickOne(columns))
                .limit(random.nextInt(3))
                .distinct()
                .toList();
        List<String> values = new ArrayList<>(keys);
        values.add(createAggregate(input));
        values.add(createAggregate(input));
        if (!keys.isEmpty()) {
            String keyList = String.join(", ", keys);
            boolean hasSets = outerColumns.isEmpty() && random.nextInt(3) == 0;
            clauses.append(" GROUP BY ")
                    .append(hasSets ? pickOne("ROLLUP", "CUBE", "GROUPING SETS") + " (" + keyList + ")" : keyList);
            values.add(hasSets ? "grouping(" + keyList + ")" : "(SELECT max(" + pickOne(columns) + "))");
        }
        Names names = new Names(values, concatenateLists(outerColumns, keys));
        clauses.append(
                random.nextInt(3) == 0
                        ? " HAVING count(*) >= 0 AND (" + createPredicate(names, depth) + ")"
                        : keys.isEmpty() && random.nextInt(4) == 0 ? " HAVING count(*) > 0" : "");
        return names;
    }

    private String createAggregate(Names input) {
        Names local = new Names(input.values(), List.of());
        return pickOne("count(*)", "count(#)", "count(DISTINCT #)", "sum(#)", "min(#)", "max(#)")
                        .replace("#", createValue(local, 0))
                + (random.nextInt(8) == 0 ? " FILTER (WHERE " + createPredicate(local, 0) + ")" : "");
    }

    /** Every result is the same for any order among rows with equal keys. */
    private String createWindow(Names names) {
        List<String> values = names.values().stream()
                .filter(value -> !value.startsWith("(SELECT"))
                .toList();
        String key = pickOne(values);
        String window = (random.nextBoolean() ? "PARTITION BY " + pickOne(values) : "") + " ORDER BY " + key
                + pickOne(DIRECTIONS);
        if (random.nextInt(3) == 0) {
            return pickOne("rank", "dense_rank") + "() OVER (" + window + ")";
        }
        String frame = pickOne(
                "",
                " RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING",
                " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
                " RANGE BETWEEN 7 PRECEDING AND 1 PRECEDING");
        String call = random.nextInt(4) == 0
                ? pickOne("first_value(", "last_value(") + key
                : pickOne("sum(", "count(", "min(", "max(") + pickOne(values);
        return call + ") OVER (" + window + frame + ")";
    }

    /** Returns an integer expression, without parentheses around its operators, that uses one of the query's values. */
    private String createValue(Names names, int depth) {
        String value = pickOne(names.values());
        return switch (random.nextInt(16)) {
            case 0, 1 -> value + pickOne(" + ", " - ", " * ", " % 3 * ", " - - ") + createValue(names, depth);
            case 2 -> "coalesce(%s, '%d')".formatted(value, random.nextInt(11));
            case 3 ->
                "CASE WHEN %s THEN %s ELSE %s END"
                        .formatted(createPredicate(names, depth), value, pickOne("'10'", "NULL", "2"));
            case 4 -> "nullif(%s, '1')".formatted(value);
            case 5 -> "CAST(abs(%s) %% 5 + 1 || '0' AS INT)".formatted(value);
            case 6 -> names.exportedColumns().isEmpty() ? value : value + " + " + pickOne(names.exportedColumns());
            case 7, 8 ->
                depth == 0
                        ? value
                        : "coalesce((%s), -%s)"
                                .formatted(createSelect(names.exportedColumns(), 1, depth - 1, true), value);
            default -> value;
        };
    }

    private String createPredicate(Names names, int depth) {
        String value = createValue(names, 0);
        List<String> columns = names.exportedColumns();
        return switch (random.nextInt(depth > 0 ? 16 : 10)) {
            case 0, 1 ->
                pickOne("", "NOT ")
                        + createPredicate(names, depth)
                        + pickOne(" AND ", " OR ", " OR ")
                        + createPredicate(names, depth);
            case 2 -> "(" + createPredicate(names, depth) + ")" + pickOne(" IS NULL", " IS NOT TRUE", " IS NOT FALSE");
            case 3 ->
                value
                        + pickOne(
                                " IS NULL",
                                " IS NOT NULL",
                                " IN (1, '2', 9.0, 2.5)",
                                " NOT IN (0, 3)",
                                " IN (1, NULL)",
                                " NOT BETWEEN 1 + 1 AND '9'");
            case 4 -> value + pickOne(" IS DISTINCT FROM ", " IS NOT DISTINCT FROM ") + createValue(names, 0);
            case 5, 6 -> "%s %s %s".formatted(value, pickOne(COMPARISONS), createValue(names, 0));
            case 7, 8, 9 ->
                "%s %s %s"
                        .formatted(
                                value,
                                pickOne("=", "<>", "<", "<=", ">", ">="),
                                pickOne("1", "2", "'3'", "2.5", "CAST(1 AS DOUBLE)", "7 / 2."));
            case 10 -> pickOne("EXISTS (", "NOT EXISTS (") + createQuery(columns, 1, depth - 1) + ")";
            case 11 -> value + pickOne(" IN (", " NOT IN (") + createQuery(columns, 1, depth - 1) + ")";
            case 12 ->
                "%s %s %s (%s)"
                        .formatted(
                                value, pickOne(COMPARISONS), pickOne("ANY", "ALL"), createQuery(columns, 1, depth - 1));
            case 13 ->
                "((%s, %s) IN (%s)) IS TRUE"
                        .formatted(value, pickOne(names.values()), createQuery(List.of(), 2, depth - 1));
            default -> "%s %s (%s)".formatted(value, pickOne(COMPARISONS), createSelect(columns, 1, depth - 1, true));
        };
    }

    private static List<String> concatenateLists(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private String pickOne(String... choices) {
        return pickOne(List.of(choices));
    }

    private String pickOne(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
