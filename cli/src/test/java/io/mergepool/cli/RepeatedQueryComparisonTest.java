package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.Role;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares with DuckDB what {@link DuckDbComparisonTest} cannot reach: races between workers, exchanges between nodes
 * other than the coordinator, and the block summaries of a repeated aggregation. It has the same seeds.
 */
@SlowTest
class RepeatedQueryComparisonTest {
    private static final int QUERY_COUNT = 28;
    private static final int RUN_COUNT = 3;

    /** More than the splits that a node has of any table. */
    private static final int QUERY_THREAD_COUNT = 16;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster(
                TestCluster.createDirectory("comparison"),
                TestCluster.createConfiguration()
                        .setStorageNodeCount(3)
                        .setBlobServerCount(1)
                        .updateRole(
                                Role.STORAGE_NODE,
                                settings -> settings.addJvmOptions("-XX:ActiveProcessorCount=" + QUERY_THREAD_COUNT))
                        .build());
        cluster.runCommand("cluster", "start").requireOutput();
    }

    /** The first round reads base files, and the second also their dead rows and rows in memory. */
    @ParameterizedTest
    @MethodSource("io.mergepool.cli.DuckDbComparisonTest#listSeeds")
    void returnsSameRowsInEveryRun(long seed) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        OperatorTreeGenerator generator = new OperatorTreeGenerator(seed);
        List<OperatorTreeGenerator.GeneratedQuery> queries =
                IntStream.range(0, QUERY_COUNT).mapToObj(generator::createQuery).toList();
        List<String> differences = new ArrayList<>();
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            duckDb.execute("SET threads = 1; SET autoinstall_known_extensions = false");
            for (String sql : generator.createTables()) {
                client.execute(sql);
                duckDb.execute(sql);
            }
            for (int rowCount : OperatorTreeGenerator.ROW_COUNTS) {
                cluster.runCommand(
                                "compact",
                                "--tenant",
                                tenantName,
                                "--table",
                                OperatorTreeGenerator.getTableName(rowCount),
                                "--wait")
                        .requireOutput();
            }
            queries.forEach(query -> compareRuns(query, client, duckDb, differences));
            for (String sql : generator.createModifications()) {
                assertThat(client.execute(sql)).as(sql).isEqualTo(duckDb.executeUpdate(sql));
            }
            queries.forEach(query -> compareRuns(query, client, duckDb, differences));
        }
        assertThat(differences).as("seed " + seed).isEmpty();
    }

    private static void compareRuns(
            OperatorTreeGenerator.GeneratedQuery query,
            MergepoolClient client,
            Statement duckDb,
            List<String> differences) {
        Multiset<String> allowedRows = countRows(DuckDbComparisonTest.readRows(duckDb, query.unlimitedSql()));
        int expectedRowCount = Math.min(allowedRows.size(), query.rowLimit().orElse(Integer.MAX_VALUE));
        for (int run = 0; run < RUN_COUNT; run++) {
            try {
                Multiset<String> rows = countRows(client.queryRows(query.formatSql()));
                Multiset<String> unexpectedRows = Multisets.difference(rows, allowedRows);
                if (rows.size() != expectedRowCount || !unexpectedRows.isEmpty()) {
                    differences.add("%n%s%n  run %d has %d rows instead of %d; unexpected: %s"
                            .formatted(
                                    query.formatSql(),
                                    run,
                                    rows.size(),
                                    expectedRowCount,
                                    Ascii.truncate(unexpectedRows.toString(), 200, "...")));
                }
            } catch (MergepoolException error) {
                differences.add("%n%s%n  run %d failed: %s".formatted(query.formatSql(), run, error.getMessage()));
            }
        }
    }

    private static Multiset<String> countRows(List<List<Object>> rows) {
        return HashMultiset.create(DuckDbComparisonTest.formatRows(rows, true));
    }
}
