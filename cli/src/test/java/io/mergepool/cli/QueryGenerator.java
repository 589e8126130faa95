package io.mergepool.cli;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates tables and queries from a seed, in the SQL that both Mergepool and DuckDB accept with the same meaning. */
final class QueryGenerator {
    static final List<String> TABLE_NAMES = List.of("t1", "t2", "t3");

    private static final Map<String, String> KEYS = Map.of("t1", "d, k", "t2", "s, i, n", "t3", "k");
    private static final List<String> COMPARISONS = List.of("=", "=", "<>", "<", "<=", ">", ">=");

    private static final List<GeneratedColumn> COLUMNS = List.of(
            new GeneratedColumn(
                    "d",
                    "DATE",
                    Family.DATE,
                    "DATE '1969-12-31'",
                    "DATE '2026-11-01'",
                    "DATE '2026-11-02'",
                    "DATE '2028-02-29'"),
            new GeneratedColumn(
                    "k",
                    "BIGINT",
                    Family.EXACT,
                    "-3",
                    "0",
                    "1",
                    "2",
                    "3",
                    "5",
                    "8",
                    "3000000000",
                    "9223372036854775807",
                    "-9223372036854775807"),
            new GeneratedColumn(
                    "s",
                    "VARCHAR",
                    Family.TEXT,
                    "''",
                    "'a'",
                    "'a '",
                    "'ab'",
                    "'B'",
                    "'a%'",
                    "'é'",
                    "'中文'",
                    "'\uFF5E'",
                    "'😀'",
                    "'a😀b'",
                    "'it''s'"),
            new GeneratedColumn("i", "INT", Family.EXACT, "-2", "0", "1", "2", "3", "2147483647"),
            new GeneratedColumn(
                    "n", "DECIMAL(9, 2)", Family.EXACT, "-1.50", "0.00", "0.01", "1.00", "2.50", "9999999.99"),
            new GeneratedColumn(
                    "w",
                    "DECIMAL(30, 4)",
                    Family.EXACT,
                    "-12345678901234567890123.4567",
                    "-0.0001",
                    "1.0000",
                    "2.5000",
                    "12345678901234567890123.4567"),
            new GeneratedColumn(
                    "x",
                    "DOUBLE",
                    Family.DOUBLE,
                    "CAST(-1.5 AS DOUBLE)",
                    "CAST(0 AS DOUBLE)",
                    "CAST('-0.0' AS DOUBLE)",
                    "CAST(1 AS DOUBLE)",
                    "CAST(2.5 AS DOUBLE)",
                    "CAST(1024 AS DOUBLE)",
                    "CAST('NaN' AS DOUBLE)",
                    "CAST('Infinity' AS DOUBLE)",
                    "CAST('-Infinity' AS DOUBLE)"),
            new GeneratedColumn("b", "BOOLEAN", Family.BOOLEAN, "TRUE", "FALSE"),
            new GeneratedColumn(
                    "u",
                    "TIMESTAMP",
                    Family.TIMESTAMP,
                    "TIMESTAMP '1969-12-31 23:59:59.999999'",
                    "TIMESTAMP '2026-11-01 00:00:00'",
                    "TIMESTAMP '2026-11-01 00:00:00.000001'",
                    "TIMESTAMP '2026-11-02 13:14:15.5'"));

    private enum Family {
        EXACT,
        DOUBLE,
        TEXT,
        BOOLEAN,
        DATE,
        TIMESTAMP
    }

    private record GeneratedColumn(String name, String type, Family family, List<String> literals) {
        GeneratedColumn(String name, String type, Family family, String... literals) {
            this(name, type, family, List.of(literals));
        }
    }

    /** @param isOrdered whether the order of the rows is fully determined */
    record GeneratedQuery(String sql, boolean isOrdered) {}

    private final Random random;
    private int aliasCount;

    QueryGenerator(long seed) {
        random = new Random(seed);
    }

    static String createDefinition(String table) {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(
                        table,
                        joinText(COLUMNS.stream().map(column -> column.name() + " " + column.type()), ", "),
                        KEYS.get(table));
    }

    /** Returns the part of an INSERT after INTO. */
    String createRow(String table) {
        return table + " VALUES ("
                + joinText(
                        COLUMNS.stream()
                                .map(column -> !isKey(table, column) && random.nextInt(5) == 0
                                        ? "NULL"
                                        : pickOne(column.literals())),
                        ", ")
                + ")";
    }

    /** Returns the part of an INSERT after INTO that adds 10^digitCount copies of a table's first rows, with keys from {@code firstKey}. */
    static String createCopies(String table, int digitCount, int firstKey) {
        String key = "%d + row_number() OVER (ORDER BY %s)".formatted(firstKey, KEYS.get(table));
        String numberedColumn = isKey(table, findColumn("k")) ? "k" : "i";
        return "%1$s SELECT %2$s FROM (SELECT * FROM %1$s ORDER BY %3$s, %4$s LIMIT 8) AS original%5$s"
                .formatted(
                        table,
                        joinText(
                                COLUMNS.stream()
                                        .map(column -> column.name().equals(numberedColumn) ? key : column.name()),
                                ", "),
                        numberedColumn,
                        KEYS.get(table),
                        joinText(
                                IntStream.range(0, digitCount)
                                        .mapToObj(index ->
                                                ", (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)) AS digits"
                                                        + index),
                                ""));
    }

    /** Returns a query whose work is linear in the size of its tables and whose result is small. */
    GeneratedQuery createLargeTableQuery() {
        return Stream.generate(this::createQuery)
                .filter(query -> query.sql().contains("LIMIT")
                        && !query.sql().contains("JOIN")
                        && !query.sql().contains("(SELECT"))
                .findFirst()
                .orElseThrow();
    }

    String createModification() {
        String table = pickOne(TABLE_NAMES);
        List<String> scope = List.of(table);
        String predicate = createPredicate(scope, 1, false) + " AND "
                + (random.nextInt(3) == 0 ? createSubqueryPredicate(scope, false) : createPredicate(scope, 1, false));
        GeneratedColumn column = pickOne(COLUMNS);
        return isKey(table, column)
                ? "DELETE FROM %s WHERE %s".formatted(table, predicate)
                : "UPDATE %s SET %s = CASE WHEN %s THEN %s END WHERE %s"
                        .formatted(
                                table,
                                column.name(),
                                createPredicate(scope, 0, false),
                                pickOne(column.literals()),
                                predicate);
    }

    GeneratedQuery createQuery() {
        aliasCount = 0;
        if (random.nextInt(6) == 0) {
            String table = pickOne(TABLE_NAMES);
            return new GeneratedQuery(
                    "SELECT * FROM %s WHERE %s ORDER BY %s LIMIT %d"
                            .formatted(table, createKeyPredicate(table, 2), KEYS.get(table), random.nextInt(12)),
                    true);
        }
        List<GeneratedColumn> columns = Stream.generate(() -> pickOne(COLUMNS))
                .limit(1 + random.nextInt(3))
                .toList();
        String sql = random.nextInt(3) == 0 ? createAggregation(columns) : createSelect(columns);
        if (random.nextInt(8) == 0) {
            String operator =
                    pickOne(List.of("UNION", "UNION ALL", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"));
            sql = createSelect(columns) + " " + operator + " " + createSelect(columns);
        }
        if (random.nextBoolean()) {
            return new GeneratedQuery(sql, false);
        }
        String order = joinText(
                IntStream.rangeClosed(1, columns.size())
                        .mapToObj(position ->
                                position + pickOne(List.of("", " DESC", " NULLS FIRST", " DESC NULLS FIRST"))),
                ", ");
        return new GeneratedQuery(
                sql + " ORDER BY " + order + pickOne(List.of("", " LIMIT 5", " LIMIT 4 OFFSET 3")), true);
    }

    private String createSelect(List<GeneratedColumn> columns) {
        List<String> scope = new ArrayList<>();
        String from = createFrom(scope);
        return "SELECT %s%s FROM %s WHERE %s"
                .formatted(
                        random.nextInt(5) == 0 ? "DISTINCT " : "",
                        joinText(
                                columns.stream()
                                        .map(column -> random.nextInt(8) == 0
                                                ? createScalarSubquery(scope, column, true)
                                                : createValue(scope, column, 2)),
                                ", "),
                        from,
                        createPredicate(scope, 2, true));
    }

    /** Returns a query with one output per entry of {@code columns}, of which the last is an aggregate. */
    private String createAggregation(List<GeneratedColumn> columns) {
        List<String> scope = new ArrayList<>();
        String from = createFrom(scope);
        List<String> groups = columns.subList(1, columns.size()).stream()
                .map(column -> createReference(scope, column))
                .toList();
        String having = switch (random.nextInt(8)) {
            case 0 -> " HAVING count(*) > 1";
            case 1 -> " HAVING max(%s) >= 2".formatted(createReference(scope, findColumn("i")));
            case 2 ->
                groups.isEmpty()
                        ? ""
                        : " HAVING count(*) <= (SELECT count(*) FROM t3 AS h WHERE h.%s = %s)"
                                .formatted(columns.getLast().name(), groups.getLast());
            default -> "";
        };
        return "SELECT %s FROM %s%s%s%s"
                .formatted(
                        joinText(
                                Stream.concat(groups.stream(), Stream.of(createAggregate(scope, columns.getFirst()))),
                                ", "),
                        from,
                        random.nextBoolean() ? " WHERE " + createPredicate(scope, 1, true) : "",
                        groups.isEmpty() ? "" : " GROUP BY " + String.join(", ", groups),
                        having);
    }

    private String createAggregate(List<String> scope, GeneratedColumn column) {
        List<String> forms =
                new ArrayList<>(List.of("count(*)", "count(%s)", "count(DISTINCT %s)", "min(%s)", "max(%s)"));
        if (column.family() == Family.EXACT || column.family() == Family.DOUBLE) {
            forms.addAll(List.of("sum(%s)", "sum(%s)", "avg(%s)", "sum(DISTINCT %s)"));
        }
        return pickOne(forms).formatted(createValue(scope, column, 1))
                + (random.nextInt(8) == 0 ? " FILTER (WHERE " + createPredicate(scope, 0, false) + ")" : "");
    }

    private String createFrom(List<String> scope) {
        StringBuilder from = new StringBuilder(createSource(scope));
        while (scope.size() < 3 && random.nextInt(3) == 0) {
            List<String> leftScope = List.copyOf(scope);
            from.append(pickOne(List.of(" JOIN ", " JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ")))
                    .append(createSource(scope));
            GeneratedColumn column = pickOne(COLUMNS);
            from.append(" ON %s = %s.%s"
                    .formatted(
                            createReference(leftScope, column),
                            scope.getLast(),
                            pickComparable(column).name()));
            from.append(random.nextBoolean() ? " AND " + createPredicate(scope, 0, false) : "");
        }
        return from.toString();
    }

    private String createSource(List<String> scope) {
        String table = pickOne(TABLE_NAMES);
        scope.add("a" + aliasCount++);
        String source = switch (random.nextInt(10)) {
            case 0 -> "(SELECT * FROM %s WHERE %s)".formatted(table, createPredicate(List.of(table), 1, false));
            case 1 -> "(SELECT * FROM %s ORDER BY %s LIMIT 7)".formatted(table, KEYS.get(table));
            default -> table;
        };
        return source + " AS " + scope.getLast();
    }

    private String createKeyPredicate(String table, int depth) {
        if (depth > 0 && random.nextInt(3) > 0) {
            return "(%s %s %s)"
                    .formatted(
                            createKeyPredicate(table, depth - 1),
                            pickOne(List.of("AND", "AND", "OR", "AND NOT")),
                            createKeyPredicate(table, depth - 1));
        }
        List<GeneratedColumn> key = Splitter.on(", ")
                .splitToStream(KEYS.get(table))
                .map(QueryGenerator::findColumn)
                .toList();
        if (key.size() > 1 && random.nextBoolean()) {
            return "(%s) %s (%s)"
                    .formatted(
                            KEYS.get(table),
                            pickOne(COMPARISONS),
                            joinText(key.stream().map(column -> pickOne(column.literals())), ", "));
        }
        GeneratedColumn column = pickOne(key);
        return "%s %s %s".formatted(column.name(), pickOne(COMPARISONS), createLiteral(column));
    }

    private String createPredicate(List<String> scope, int depth, boolean allowsSubquery) {
        if (depth > 0 && random.nextBoolean()) {
            return "%s(%s %s %s)"
                    .formatted(
                            random.nextInt(6) == 0 ? "NOT " : "",
                            createPredicate(scope, depth - 1, allowsSubquery),
                            pickOne(List.of("AND", "OR")),
                            createPredicate(scope, depth - 1, allowsSubquery));
        }
        if (allowsSubquery && random.nextInt(5) == 0) {
            return createSubqueryPredicate(scope, true);
        }
        GeneratedColumn column = pickOne(COLUMNS);
        String value = createValue(scope, column, depth);
        String negation = random.nextInt(3) == 0 ? "NOT " : "";
        return switch (random.nextInt(10)) {
            case 0 -> value + " IS " + negation + "NULL";
            case 1 ->
                "%s %sIN (%s)"
                        .formatted(
                                value,
                                negation,
                                joinText(
                                        Stream.generate(() -> createLiteral(column))
                                                .limit(1 + random.nextInt(10)),
                                        ", "));
            case 2 -> "%s %sBETWEEN %s AND %s".formatted(value, negation, createLiteral(column), createLiteral(column));
            case 3 ->
                "%s %sLIKE %s"
                        .formatted(
                                createReference(scope, findColumn("s")),
                                negation,
                                pickOne(List.of(
                                        "'a%'", "'_'", "'%b'", "'a_b'", "'%😀%'", "'a!%' ESCAPE '!'", "'%'", "''")));
            case 4 -> "(%s IS %sDISTINCT FROM %s)".formatted(value, negation, createValue(scope, column, 0));
            case 5 -> "%s %s %s".formatted(value, pickOne(COMPARISONS), createValue(scope, pickComparable(column), 0));
            case 6 ->
                "(%s%s%s)"
                        .formatted(
                                negation,
                                createReference(scope, findColumn("b")),
                                pickOne(List.of("", " IS TRUE", " IS NOT FALSE")));
            default -> "%s %s %s".formatted(value, pickOne(COMPARISONS), createLiteral(column));
        };
    }

    private String createSubqueryPredicate(List<String> scope, boolean allowsCorrelation) {
        GeneratedColumn column = pickOne(COLUMNS);
        String value = createReference(scope, column);
        String alias = "a" + aliasCount++;

        String subquery = "(SELECT %s.%s %s)"
                .formatted(alias, pickComparable(column).name(), createSubqueryTail(scope, alias, allowsCorrelation));
        return switch (random.nextInt(5)) {
            case 0 -> pickOne(List.of("EXISTS ", "NOT EXISTS ")) + subquery;
            case 1, 2 -> value + pickOne(List.of(" IN ", " NOT IN ")) + subquery;
            case 3 -> "%s %s %s %s".formatted(value, pickOne(COMPARISONS), pickOne(List.of("ANY", "ALL")), subquery);
            default ->
                "%s %s %s"
                        .formatted(value, pickOne(COMPARISONS), createScalarSubquery(scope, column, allowsCorrelation));
        };
    }

    private String createScalarSubquery(List<String> scope, GeneratedColumn column, boolean allowsCorrelation) {
        String alias = "a" + aliasCount++;
        return "(SELECT %s(%s.%s) %s)"
                .formatted(
                        pickOne(List.of("min", "max")),
                        alias,
                        column.name(),
                        createSubqueryTail(scope, alias, allowsCorrelation));
    }

    private String createSubqueryTail(List<String> outerScope, String alias, boolean allowsCorrelation) {
        boolean isCorrelated = allowsCorrelation && random.nextBoolean();
        List<String> scope = new ArrayList<>(isCorrelated ? outerScope : List.of());
        scope.add(alias);
        GeneratedColumn column = pickOne(COLUMNS);
        return "FROM %s AS %s WHERE %s%s"
                .formatted(
                        pickOne(TABLE_NAMES),
                        alias,
                        createPredicate(scope, 0, allowsCorrelation && aliasCount < 5),
                        isCorrelated
                                ? " AND %s.%s %s %s"
                                        .formatted(
                                                alias,
                                                column.name(),
                                                pickOne(COMPARISONS),
                                                createReference(outerScope, column))
                                : "");
    }

    private String createValue(List<String> scope, GeneratedColumn column, int depth) {
        String value = createReference(scope, column);
        if (depth == 0 || random.nextInt(3) > 0) {
            return value;
        }
        List<String> forms = new ArrayList<>(List.of(
                "coalesce(%1$s, %2$s)",
                "nullif(%1$s, %2$s)", "greatest(%1$s, %2$s)", "CASE WHEN %3$s THEN %1$s ELSE %2$s END"));
        forms.addAll(
                switch (column.name()) {
                    case "k" -> List.of("(%s %% 3)", "abs(%s)", "(-%s)");
                    case "i" -> List.of("(%s - 1)", "(CAST(%s AS BIGINT) * 3)", "(%s * 1.5)");
                    case "n", "w" ->
                        List.of(
                                "(%1$s + %2$s)",
                                "(%s * 2.5)", "round(%s, 1)", "floor(%s)", "ceil(%s)", "CAST(%s AS DECIMAL(28, 1))");
                    case "x" -> List.of("(%1$s + %2$s)", "(%s * 2)", "(-%s)", "abs(%s)");
                    case "s" ->
                        List.of(
                                "(%1$s || %2$s)",
                                "upper(%s)",
                                "substring(%s, 2, 1)",
                                "trim(%s)",
                                "replace(%s, 'a', '中')",
                                "CAST(length(%s) AS VARCHAR)",
                                "concat(%1$s, %2$s)");
                    case "u" ->
                        List.of("(%s + INTERVAL '1' MONTH)", "(%s - INTERVAL '90' MINUTE)", "date_trunc('hour', %s)");
                    case "d" ->
                        List.of("CAST(%s + INTERVAL '1' YEAR AS DATE)", "CAST(date_trunc('month', %s) AS DATE)");
                    default -> List.of("(NOT %s)");
                });
        return pickOne(forms)
                .formatted(
                        value,
                        random.nextBoolean() ? pickOne(column.literals()) : createValue(scope, column, depth - 1),
                        createPredicate(scope, 0, false));
    }

    private String createLiteral(GeneratedColumn column) {
        if (column.family() == Family.EXACT && random.nextInt(4) == 0) {
            return pickOne(List.of("1.5", "0.005", "-0.5", "99999999999999999999", "-99999999999999999999"));
        }
        return random.nextInt(25) == 0 ? "NULL" : pickOne(pickComparable(column).literals());
    }

    private GeneratedColumn pickComparable(GeneratedColumn column) {
        if (random.nextInt(3) > 0) {
            return column;
        }
        return switch (column.family()) {
            case EXACT -> findColumn(pickOne(List.of("k", "i", "n", "w")));
            case DOUBLE -> findColumn(pickOne(List.of("i", "n")));
            case DATE, TIMESTAMP -> findColumn(pickOne(List.of("d", "u")));
            default -> column;
        };
    }

    private String createReference(List<String> scope, GeneratedColumn column) {
        return pickOne(scope) + "." + column.name();
    }

    private static boolean isKey(String table, GeneratedColumn column) {
        return KEYS.get(table).contains(column.name());
    }

    private static GeneratedColumn findColumn(String name) {
        return COLUMNS.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static String joinText(Stream<String> parts, String separator) {
        return parts.collect(Collectors.joining(separator));
    }

    private <T> T pickOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
