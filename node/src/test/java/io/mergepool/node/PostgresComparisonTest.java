package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergepool.node.NumericExpressions.Kind;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same seeded statements to a node and to PostgreSQL. The system property comparison.seed selects others. */
@SlowTest
final class PostgresComparisonTest {
    private static final long SEED = Long.getLong("comparison.seed", 1);
    private static final int ROW_COUNT = 60;

    /** pgjdbc keeps the RowDescription from the fifth execution on, and then asks for the binary format. */
    private static final int EXECUTION_COUNT = 14;

    /** The errors of docs/expressions.md for results that PostgreSQL computes with more than 38 digits. */
    private static final Pattern DIGIT_LIMIT_ERROR = Pattern.compile(
            "Type DECIMAL\\(38, \\d+\\) cannot hold|integer digits of DECIMAL\\(38|fewer than 9 significant|more than the 18 digits|The number \\S+ has more than the limit of 38 digits");

    private static final List<AutoCloseable> RESOURCES = new ArrayList<>();
    private static Connection node;
    private static Connection reference;
    private static List<String> uris;

    private final NumericExpressions generator = new NumericExpressions(SEED);
    private final List<String> mismatches = new ArrayList<>();
    private int comparisonCount;
    private int refusalCount;

    /** @param values the first column, with each number as a BigDecimal without zeros at its end if it is finite */
    private record Answer(
            List<@Nullable Object> values,
            String typeName,
            @Nullable String error) {}

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        ReferencePostgres postgres = addResource(new ReferencePostgres());
        TestGroup group = addResource(new TestGroup(directory));
        int port = group.startNode("a").getPostgresPort();
        uris = List.of(
                "postgresql://127.0.0.1:%d/mergepool?user=acme&password=%s".formatted(port, group.createTenant("acme")),
                "postgresql://127.0.0.1:%d/postgres?user=acme".formatted(postgres.getPort()));
        node = addResource(DriverManager.getConnection("jdbc:" + uris.getFirst()));
        // After a NULL, PostgreSQL announces the scale of n for coalesce(?, n), to which pgjdbc would round later
        // results.
        reference = addResource(DriverManager.getConnection("jdbc:" + uris.getLast() + "&prepareThreshold=0"));
        NumericExpressions generator = new NumericExpressions(~SEED);
        List<String> rows = new ArrayList<>();
        for (int key = 0; key < ROW_COUNT; key++) {
            rows.add(NumericExpressions.COLUMN_KINDS.stream()
                    .map(kind -> generator.createIndex(12) == 0
                            ? "NULL"
                            : "'" + generator.createValue(kind).toPlainString() + "'")
                    .collect(Collectors.joining(", ", "(" + key + ", ", ")")));
        }
        updateBoth("CREATE TABLE numbers (" + NumericExpressions.COLUMNS + ")");
        updateBoth("INSERT INTO numbers VALUES " + String.join(", ", rows));
        updateBoth("CREATE TABLE items (k INT PRIMARY KEY, price NUMERIC(12, 2), quantity INT, sold_at TIMESTAMPTZ)");
        updateBoth(
                "INSERT INTO items VALUES (1, 19.99, NULL, '2026-01-15 00:00+00'), (2, 0.01, 100000, '2026-01-16 00:00+00')");
    }

    private static <T extends AutoCloseable> T addResource(T resource) {
        RESOURCES.addFirst(resource);
        return resource;
    }

    @AfterAll
    static void stopServers() throws Exception {
        while (!RESOURCES.isEmpty()) {
            RESOURCES.removeFirst().close();
        }
    }

    @AfterEach
    void checkComparisons() {
        assertThat(String.join("\n", mismatches.subList(0, Math.min(20, mismatches.size()))))
                .as("%d mismatches with comparison.seed=%d", mismatches.size(), SEED)
                .isEmpty();
    }

    @Test
    void exactExpressionHasSameValueInEverySpelling() {
        for (int index = 0; index < 3000; index++) {
            compareSpellings(selectFromRow(generator.createExactExpression()));
        }
        assertThat(refusalCount).isLessThan(comparisonCount / 20);
    }

    @Test
    void castOfTextIsExactOrRefused() {
        for (int index = 0; index < 1500; index++) {
            compareSpellings(selectFromRow(generator.createCastExpression()));
        }
        assertThat(refusalCount).isLessThan(comparisonCount / 8);
    }

    @Test
    void quotientIsCorrectlyRounded() {
        for (int index = 0; index < 3000; index++) {
            String use = generator.selectOne(List.of(
                    "%s",
                    "%s",
                    "round(%s, 2)",
                    "floor(%s)",
                    "ceil(%s)",
                    "CAST(%s AS NUMERIC(38, 2))",
                    "CAST(%s AS NUMERIC(38, 24))"));
            String template = generator.createDividend() + " / " + generator.createDivisor();
            String quotient = spellNumbers(template, createValues(template), generator::spellRandomly);
            // The factor makes PostgreSQL compute 80 digits after the point.
            String exactQuotient = quotient.replace(" / ", " * 1." + "0".repeat(80) + " / ");
            String query = selectFromRow("%s");
            String sql = query.formatted(use.formatted(quotient));
            Answer actual = runQuery(node, sql);
            Answer expected = runQuery(reference, query.formatted(use.formatted(exactQuotient)));
            if (actual.error() == null && !actual.values().equals(expected.values())) {
                // As in PostgreSQL, a function of a quotient may get its rounded value.
                Answer rounded = runQuery(node, query.formatted(quotient));
                if (isRoundedQuotient(rounded, runQuery(reference, query.formatted(exactQuotient)))) {
                    expected = runQuery(
                            reference,
                            query.formatted(use.formatted("(" + rounded.values().getFirst() + ")::NUMERIC")));
                }
            }
            compareAnswers(sql, actual, expected);
        }
        assertThat(refusalCount).isLessThan(comparisonCount / 5);
    }

    /** A product keeps 9 significant digits. Only a DECIMAL result may be refused instead. */
    @ParameterizedTest
    @ValueSource(strings = {"%s", "CAST(%s AS FLOAT8)"})
    void productWithExponentKeepsSignificantDigits(String use) {
        for (int index = 0; index < 1000; index++) {
            String product = generator
                    .selectOne(List.of("%s * %s", "%s * %s * %s", "%2$s * %1$s * %3$s", "%s * (SELECT %s)"))
                    .formatted(
                            generator.selectOne(List.of("i", "l", "n", "p")),
                            createSmallLiteral(),
                            createSmallLiteral());
            String sql = selectFromRow(use.formatted(product));
            Answer actual = runQuery(node, sql);
            Answer expected = runQuery(reference, sql);
            boolean isClose = actual.error() == null
                    && actual.values().getFirst() instanceof BigDecimal value
                    && expected.values().getFirst() instanceof BigDecimal exact
                    && value.subtract(exact).abs().compareTo(exact.abs().movePointLeft(8)) <= 0;
            if (!use.equals("%s")) {
                assertThat(actual.error()).as(sql).isNull();
            }
            compareAnswers(sql, isClose ? expected : actual, expected);
        }
        assertThat(refusalCount).isLessThan(comparisonCount / 4);
    }

    private String createSmallLiteral() {
        return "%d.%de-%d"
                .formatted(1 + generator.createIndex(9), generator.createIndex(100), generator.createIndex(45));
    }

    private static boolean isRoundedQuotient(Answer actual, Answer expected) {
        return !actual.values().isEmpty()
                && !expected.values().isEmpty()
                && actual.values().getFirst() instanceof BigDecimal rounded
                && expected.values().getFirst() instanceof BigDecimal exact
                && IntStream.rangeClosed(0, 38)
                        .mapToObj(scale -> exact.setScale(scale, RoundingMode.HALF_UP))
                        .anyMatch(candidate -> candidate.precision() >= 9 && candidate.compareTo(rounded) == 0);
    }

    @Test
    void preparedExpressionHasOneTypeForAllValues() throws SQLException {
        for (int index = 0; index < 300; index++) {
            String template = "SELECT %s FROM numbers WHERE k = ?".formatted(generator.createExactExpression());
            List<Kind> kinds = NumericExpressions.listKinds(template);
            List<Integer> types =
                    new ArrayList<>(kinds.stream().map(kind -> kind.sqlType).toList());
            types.add(Types.INTEGER);
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                List<@Nullable Object> row = new ArrayList<>();
                kinds.forEach(kind -> row.add(generator.createIndex(8) == 0 ? null : generator.createValue(kind)));
                row.add(generator.createIndex(ROW_COUNT));
                rows.add(row);
            }
            String sql = NumericExpressions.fillTemplate(template, Collections.nCopies(kinds.size(), "?"));
            compareExecutions(sql, types, rows, true);
        }
        assertThat(refusalCount).isLessThan(comparisonCount / 20);
    }

    @Test
    void preparedQueryKeepsScaleBesideUndeclaredParameter() throws SQLException {
        List<Object> row = List.of(new BigDecimal("1.0825"), Timestamp.valueOf("2026-01-01 00:00:00"));
        compareExecutions(
                "SELECT price * ? FROM items WHERE sold_at >= ? ORDER BY k",
                List.of(Types.NUMERIC, Types.TIMESTAMP),
                Collections.nCopies(EXECUTION_COUNT, new ArrayList<>(row)),
                true);
    }

    /** Beside an exact number, a floating-point parameter is a DECIMAL, unlike in PostgreSQL. */
    @ParameterizedTest
    @ValueSource(strings = {"?", "coalesce(quantity, ?)", "greatest(?, price)", "(SELECT ?)", "abs(?)"})
    void floatParameterTakesEveryValue(String expression) throws SQLException {
        List<@Nullable Double> values = Arrays.asList(1.0, null, 0.4, Double.NaN, 1e300, 1e18, 5e-324, -1 / 0.0);
        for (int index = 0; index < values.size(); index++) {
            List<@Nullable Double> sequence = new ArrayList<>(Collections.nCopies(6, values.get(index)));
            sequence.addAll(values);
            compareExecutions(
                    "SELECT %s AS c%d FROM items ORDER BY k".formatted(expression, index),
                    List.of(Types.DOUBLE),
                    sequence.stream()
                            .map(value -> Arrays.<@Nullable Object>asList(value))
                            .toList(),
                    false);
        }
        assertThat(refusalCount).isZero();
    }

    @Test
    void textParameterTakesEveryNumber() throws SQLException {
        try (PreparedStatement query = node.prepareStatement("SELECT coalesce(quantity, ?) FROM items WHERE k = 1")) {
            for (String text : List.of("1", "1", "1", "1", "1", "1", "5000000000", "0.125")) {
                query.setString(1, text);
                assertThat(readAnswer(query))
                        .isEqualTo(new Answer(List.of(normalizeValue(new BigDecimal(text))), "NUMERIC", null));
            }
        }
    }

    @Test
    void preparedQueryNoticesChangedScale() throws SQLException {
        updateBoth("CREATE TABLE replaced (k INT PRIMARY KEY, x NUMERIC(9, 1)); INSERT INTO replaced VALUES (1, 0.5)");
        try (PreparedStatement query = node.prepareStatement("SELECT x FROM replaced WHERE k = ?")) {
            query.setInt(1, 1);
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                try (ResultSet rows = query.executeQuery()) {
                    assertThat(rows.getMetaData().getScale(1)).isEqualTo(1);
                }
            }
            try (Connection other = DriverManager.getConnection("jdbc:" + uris.getFirst());
                    Statement statement = other.createStatement()) {
                statement.execute("DROP TABLE replaced; CREATE TABLE replaced (k INT PRIMARY KEY, x NUMERIC(9, 3))");
                statement.execute("INSERT INTO replaced VALUES (1, 0.125)");
            }
            assertThat(readAnswer(query).values()).containsExactly(new BigDecimal("0.125"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE stored SET p = v.x FROM (VALUES (0, <LONG>), (1, <LONG>), (2, <SHORT>)) v (k, x) WHERE stored.k = v.k",
                "UPDATE stored SET p = greatest(p, <LONG>)",
                "UPDATE stored SET p = abs(p - <SHORT>)",
                "DELETE FROM stored WHERE (p, 1) IN ((<LONG>, 1), (<SHORT>, 1))",
                "INSERT INTO stored SELECT k + 100, n * <SHORT> FROM numbers WHERE abs(n) < 10"
            })
    void statementStoresSameValuesInEverySpelling(String template) throws SQLException {
        updateBoth("DROP TABLE IF EXISTS stored; CREATE TABLE stored (k INT PRIMARY KEY, p NUMERIC)");
        for (int index = 0; index < 15; index++) {
            updateBoth("DELETE FROM stored");
            updateBoth("INSERT INTO stored SELECT k, p FROM numbers");
            String sql = spellNumbers(template, createValues(template), generator::spellRandomly);
            updateBoth(sql);
            String query = "SELECT p FROM stored ORDER BY k";
            compareAnswers(sql, runQuery(node, query), runQuery(reference, query));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"America/New_York", "Europe/Berlin"})
    void dateParameterSelectsSameRowsInEveryZone(String zone) throws SQLException {
        updateBoth("DROP TABLE IF EXISTS dues; CREATE TABLE dues (k INT PRIMARY KEY, d DATE, t TIMESTAMPTZ)");
        updateBoth("""
                INSERT INTO dues VALUES (1, '2024-02-29', '2024-02-29 23:30+00'), (2, '2024-03-01', '2024-03-01 02:00+00'),
                (3, '2024-03-02', '2024-03-02 02:00+00'), (4, '2024-03-01', '2024-03-01 23:30+00')""");
        try (Statement statement = reference.createStatement()) {
            statement.execute("SET timezone = '" + zone + "'");
        }
        for (String condition : List.of(
                "d = ?",
                "t >= ?",
                "t - INTERVAL '1 day' < ?",
                "t - ? < INTERVAL '0 days'",
                "date_trunc('month', d) = ?",
                "d + INTERVAL '1 day' = ?",
                "d + INTERVAL '1 day' < ?",
                "d + INTERVAL '1 hour' > ?",
                "d + INTERVAL '1 day' IN (?, '2000-01-01')",
                "? IN (SELECT d + INTERVAL '1 day' FROM dues u WHERE u.k = dues.k)",
                "k IN (SELECT k FROM (SELECT k, max(date_trunc('month', d)) AS m FROM dues GROUP BY k) u WHERE m = ?)",
                "(SELECT u.d + INTERVAL '1 day' FROM dues u WHERE u.k = dues.k) = ?",
                "k IN (SELECT k FROM (SELECT k, d AS u FROM dues WHERE k = 1 UNION SELECT k, t FROM dues WHERE k > 1) z WHERE u >= ?)",
                "k IN (SELECT k FROM (VALUES (1, DATE '2024-02-01'), (2, TIMESTAMPTZ '2024-03-01 02:00+00'), (3, '2024-02-29 23:30+00')) v (k, u) WHERE u >= ?)",
                "t >= coalesce(?, TIMESTAMPTZ '2000-01-01 00:00+00')",
                "d >= coalesce(?, TIMESTAMPTZ '2000-01-01 00:00+00')",
                "t >= greatest(?, current_date - INTERVAL '100 years')",
                "d = greatest(?, current_date - INTERVAL '100 years')",
                "t >= coalesce(?, d + INTERVAL '1 day')",
                "d = coalesce(?, d + INTERVAL '1 day')",
                "t >= CASE WHEN k > 0 THEN ? ELSE TIMESTAMPTZ '2000-01-01 00:00+00' END",
                "t >= CAST(? AS TIMESTAMP)",
                "d = CAST(? AS TIMESTAMP)",
                "d IN (CAST(? AS TIMESTAMP), '2000-01-01')",
                "d = CAST(coalesce(?, d + INTERVAL '1 day') AS DATE)",
                "coalesce(d, t) = ?",
                "CASE WHEN k = 4 THEN d ELSE t END >= ?",
                "? > TIMESTAMPTZ '2024-03-01 00:00+00'",
                "? = DATE '2024-02-29' + INTERVAL '1 day'")) {
            compareDateConditions(zone, condition, condition);
        }
        compareDateConditions(zone, "t < ? + INTERVAL '1 day'", "t < ?::date + INTERVAL '1 day'");
        compareDateConditions(zone, "d < ? + INTERVAL '1 day'", "d < ?::date + INTERVAL '1 day'");
        compareDateConditions(zone, "t < timestampadd(DAY, 1, ?)", "t < ?::date + INTERVAL '1 day'");
        compareDateConditions(zone, "d = timestampadd(DAY, 1, ?)", "d = ?::date + INTERVAL '1 day'");
        compareDateConditions(zone, "timestampdiff(HOUR, ?, t) > 1", "t >= ?::date + INTERVAL '2 hours'");
        compareDateConditions(zone, "date_diff('day', d, ?) = 0", "d = ?");
    }

    private void compareDateConditions(String zone, String condition, String referenceCondition) throws SQLException {
        String sql = "SELECT k FROM dues WHERE %s ORDER BY k";
        Calendar calendar = Calendar.getInstance(TimeZone.getTimeZone(zone), Locale.ROOT);
        Date date = new Date(LocalDate.of(2024, 3, 1)
                .atStartOfDay(ZoneId.of(zone))
                .toInstant()
                .toEpochMilli());
        try (PreparedStatement query = node.prepareStatement(sql.formatted(condition));
                PreparedStatement referenceQuery = reference.prepareStatement(sql.formatted(referenceCondition))) {
            query.setDate(1, date, calendar);
            referenceQuery.setDate(1, date, calendar);
            Answer expected = readAnswer(referenceQuery);
            assertThat(expected.error()).as(referenceCondition).isNull();
            compareAnswers(condition, readAnswer(query), expected);
        }
    }

    @Test
    void timestampIsRoundedToMicroseconds() {
        for (int index = 0; index < 300; index++) {
            String fraction = index == 0
                    ? "9999995"
                    : "%06d%s"
                            .formatted(
                                    generator.createIndex(1_000_000),
                                    generator.selectOne(List.of("5", "499", "501", "9")));
            String sql = "SELECT CAST('%d-12-31 23:59:59.%s+00' AS TIMESTAMPTZ)".formatted(1960 + index, fraction);
            compareAnswers(sql, runQuery(node, sql), runQuery(reference, sql));
        }
    }

    @Test
    void psycopgGetsSameAnswers() throws Exception {
        assumeTrue(hasPythonDrivers(), "Needs python with psycopg and psycopg2 on PATH");
        ReferencePostgres.runProgram(new ProcessBuilder(
                "python",
                "src/test/resources/compare_psycopg.py",
                uris.getFirst(),
                uris.getLast(),
                Long.toString(SEED)));
    }

    private static boolean hasPythonDrivers() throws InterruptedException {
        try {
            return new ProcessBuilder("python", "-c", "import psycopg, psycopg2")
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }

    private String selectFromRow(String expression) {
        return "SELECT %s FROM numbers WHERE k = %d".formatted(expression, generator.createIndex(ROW_COUNT));
    }

    private List<BigDecimal> createValues(String template) {
        return NumericExpressions.listKinds(template).stream()
                .map(generator::createValue)
                .toList();
    }

    private static String spellNumbers(
            String template, List<BigDecimal> values, BiFunction<Kind, BigDecimal, String> speller) {
        List<Kind> kinds = NumericExpressions.listKinds(template);
        return NumericExpressions.fillTemplate(
                template,
                IntStream.range(0, kinds.size())
                        .mapToObj(index -> speller.apply(kinds.get(index), values.get(index)))
                        .toList());
    }

    private void compareSpellings(String template) {
        List<BigDecimal> values = createValues(template);
        for (String sql : List.of(
                spellNumbers(template, values, NumericExpressions::spellPlainly),
                spellNumbers(template, values, generator::spellRandomly))) {
            compareAnswers(sql, runQuery(node, sql), runQuery(reference, sql));
        }
    }

    private void compareExecutions(
            String sql, List<Integer> types, List<List<@Nullable Object>> rows, boolean comparesTypes)
            throws SQLException {
        Set<String> typeNames = new HashSet<>();
        try (PreparedStatement query = node.prepareStatement(sql);
                PreparedStatement referenceQuery = reference.prepareStatement(sql)) {
            for (List<@Nullable Object> row : rows) {
                for (int index = 0; index < row.size(); index++) {
                    query.setObject(index + 1, row.get(index), types.get(index));
                    referenceQuery.setObject(index + 1, row.get(index), types.get(index));
                }
                Answer actual = readAnswer(query);
                Answer expected = readAnswer(referenceQuery);
                compareAnswers(sql + " with " + row, actual, expected);
                if (actual.error() == null) {
                    typeNames.add(actual.typeName());
                }
                if (comparesTypes && expected.error() == null) {
                    typeNames.add(expected.typeName());
                }
            }
        }
        if (typeNames.size() > 1) {
            mismatches.add(sql + " has the types " + typeNames);
        }
    }

    /** Either server may skip a subexpression that fails on the other, so an error of PostgreSQL matches any answer. */
    private void compareAnswers(String description, Answer actual, Answer expected) {
        if (expected.error() != null) {
            assertThat(expected.error()).as(description).startsWith("22");
            return;
        }
        comparisonCount++;
        if (actual.error() != null && DIGIT_LIMIT_ERROR.matcher(actual.error()).find()) {
            refusalCount++;
        } else if (!actual.values().equals(expected.values())) {
            mismatches.add("%s: expected %s, found %s"
                    .formatted(
                            description,
                            expected.values(),
                            Objects.requireNonNullElse(actual.error(), actual.values())));
        }
    }

    private static void updateBoth(String sql) throws SQLException {
        for (Connection connection : List.of(node, reference)) {
            try (Statement statement = connection.createStatement()) {
                statement.execute(sql);
            }
        }
    }

    private static Answer runQuery(Connection connection, String sql) {
        try (PreparedStatement query = connection.prepareStatement(sql)) {
            return readAnswer(query);
        } catch (SQLException error) {
            throw new IllegalStateException(error);
        }
    }

    private static Answer readAnswer(PreparedStatement query) {
        try (ResultSet rows = query.executeQuery()) {
            List<@Nullable Object> values = new ArrayList<>();
            while (rows.next()) {
                Object value = rows.getObject(1);
                values.add(value == null ? null : normalizeValue(value));
            }
            return new Answer(
                    values,
                    JDBCType.valueOf(rows.getMetaData().getColumnType(1)).getName(),
                    null);
        } catch (SQLException error) {
            return new Answer(List.of(), "", error.getSQLState() + " " + error.getMessage());
        }
    }

    private static Object normalizeValue(Object value) {
        return value instanceof Number number && Double.isFinite(number.doubleValue())
                ? new BigDecimal(number.toString()).stripTrailingZeros()
                : value;
    }
}
