package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs generated statements on the cluster and in DuckDB, before and after compactions. -Dsql.seedCount and -Dsql.firstSeed select a longer run. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class DuckDbComparisonTest {
    private static final int ROW_COUNT = 25;
    private static final int QUERY_COUNT = 400;
    private static final int NESTED_QUERY_COUNT = 100;
    private static final int LARGE_TABLE_QUERY_COUNT = 30;

    /** DuckDB's optimizer fails on two row comparisons joined by AND. */
    private static final String DUCKDB_SETTINGS =
            "PRAGMA disable_optimizer; SET threads = 1; SET autoinstall_known_extensions = false";

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("sql.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("sql.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsSameRowsAsDuckDb(long seed, TestCluster cluster) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        QueryGenerator generator = new QueryGenerator(seed);
        List<String> differences = new ArrayList<>();
        int nonEmptyCount = 0;
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            duckDb.execute(DUCKDB_SETTINGS);
            for (String table : QueryGenerator.TABLE_NAMES) {
                client.execute(QueryGenerator.createDefinition(table));
                duckDb.execute(QueryGenerator.createDefinition(table));
            }
            for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
                for (int rowIndex = 0; rowIndex < (queryIndex == 0 ? 3 * ROW_COUNT : 1); rowIndex++) {
                    String row = generator.createRow(QueryGenerator.TABLE_NAMES.get((queryIndex + rowIndex) % 3));
                    if (queryIndex % 5 == 0) {
                        client.execute("INSERT INTO " + row);
                        duckDb.execute("INSERT OR REPLACE INTO " + row);
                    }
                }
                if (queryIndex % 100 == 99) {
                    String table = QueryGenerator.TABLE_NAMES.get(queryIndex / 100 % 3);
                    cluster.runCommand("compact", "--tenant", tenantName, "--table", table, "--wait")
                            .requireOutput();
                }
                if (queryIndex % 10 == 9) {
                    String sql = generator.createModification();
                    assertThat(client.execute(sql)).as(sql).isEqualTo(duckDb.executeUpdate(sql));
                }
                QueryGenerator.GeneratedQuery query = generator.createQuery();
                List<String> expected = formatRows(readRows(duckDb, query.sql()), query.isOrdered());
                List<String> actual;
                try {
                    actual = formatRows(client.queryRows(query.sql()), query.isOrdered());
                } catch (MergepoolException error) {
                    actual = List.of(error.getMessage());
                }
                nonEmptyCount += expected.isEmpty() ? 0 : 1;
                if (!actual.equals(expected)) {
                    differences.add("%n%s%n  expected %s%n  actual   %s".formatted(query.sql(), expected, actual));
                }
            }
        }
        assertThat(differences).as("seed " + seed).isEmpty();
        assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT / 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resolvesNestedQueriesAsDuckDb(long seed, TestCluster cluster) throws Exception {
        NestedQueryGenerator generator = new NestedQueryGenerator(seed);
        String token = cluster.getLocalCluster().loadTenantToken(cluster.createTenantWithOrders());
        int nonEmptyCount = 0;
        try (MergepoolClient client = cluster.getLocalCluster().connect(token);
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            duckDb.execute(DUCKDB_SETTINGS);
            for (String sql : generator.createTables()) {
                client.execute(sql);
                duckDb.execute(sql);
            }
            for (int queryIndex = 0; queryIndex < NESTED_QUERY_COUNT; queryIndex++) {
                String sql = generator.createQuery();
                List<String> expected = formatRows(readRows(duckDb, sql), false);
                assertThat(formatRows(client.queryRows(sql), false))
                        .as("seed %d: %s", seed, sql)
                        .isEqualTo(expected);
                nonEmptyCount += expected.isEmpty() ? 0 : 1;
            }
        }
        assertThat(nonEmptyCount).isGreaterThan(NESTED_QUERY_COUNT / 2);
    }

    /** The rounds read rows in memory, then base files with dead rows beside rows in memory, then merged files. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsSameRowsFromLargeTables(long seed, TestCluster cluster) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        QueryGenerator generator = new QueryGenerator(seed);
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            duckDb.execute(DUCKDB_SETTINGS);
            for (int round = 0; round < 3; round++) {
                for (String table : QueryGenerator.TABLE_NAMES) {
                    List<String> statements = new ArrayList<>();
                    if (round == 0) {
                        statements.add(QueryGenerator.createDefinition(table));
                        Stream.generate(() -> "INSERT INTO " + generator.createRow(table))
                                .limit(ROW_COUNT)
                                .forEach(statements::add);
                        statements.add("INSERT INTO " + QueryGenerator.createCopies(table, 4, 100));
                    } else {
                        cluster.runCommand("compact", "--tenant", tenantName, "--table", table, "--wait")
                                .requireOutput();
                    }
                    if (round == 1) {
                        statements.add("INSERT INTO " + QueryGenerator.createCopies(table, 3, 30_000));
                        statements.add("DELETE FROM " + table + " WHERE k % 7 = 6 OR i % 7 = 6");
                        statements.add("UPDATE " + table + " SET b = NOT b, w = -w WHERE k % 11 = 10 OR i % 11 = 10");
                    }
                    for (String sql : statements) {
                        client.execute(sql);
                        duckDb.execute(sql.replace("INSERT", "INSERT OR REPLACE"));
                    }
                }
                for (int queryIndex = 0; queryIndex < LARGE_TABLE_QUERY_COUNT; queryIndex++) {
                    QueryGenerator.GeneratedQuery query = generator.createLargeTableQuery();
                    assertThat(formatRows(client.queryRows(query.sql()), true))
                            .as("seed %d, round %d: %s", seed, round, query.sql())
                            .isEqualTo(formatRows(readRows(duckDb, query.sql()), true));
                }
            }
        }
    }

    static List<List<Object>> readRows(Statement statement, String sql) {
        List<List<Object>> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int position = 1; position <= result.getMetaData().getColumnCount(); position++) {
                    Object value = result.getObject(position);
                    row.add(
                            value instanceof Timestamp
                                    ? result.getObject(position, LocalDateTime.class)
                                            .toInstant(ZoneOffset.UTC)
                                    : value);
                }
                rows.add(row);
            }
        } catch (SQLException error) {
            throw new AssertionError("DuckDB refused " + sql, error);
        }
        return rows;
    }

    static List<String> formatRows(List<List<Object>> rows, boolean isOrdered) {
        Stream<String> lines = rows.stream()
                .map(row -> row.stream().map(DuckDbComparisonTest::formatValue).collect(Collectors.joining("|")));
        return (isOrdered ? lines : lines.sorted()).toList();
    }

    private static String formatValue(Object value) {
        return switch (value) {
            // Twelve digits leave room for the order of summation.
            case Double number -> "%.11e".formatted(number + 0.0);
            case Number number ->
                new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
            case null, default -> String.valueOf(value);
        };
    }
}
