package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.frontend.statement.PlannedUpdate;
import io.mergepool.frontend.statement.SessionCatalog;
import io.mergepool.frontend.statement.UpdateEvaluator;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes of the parts in which an UPDATE or DELETE with a subquery or join becomes visible. */
@SlowTest
class KeyedPartsTest {
    private static final int ROW_COUNT = 350_000;

    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate("CREATE TABLE rates (id BIGINT PRIMARY KEY, step BIGINT)");
        server.executeUpdate("INSERT INTO rates VALUES (1, 1)");
        server.executeUpdate("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT, body VARCHAR)");
        server.executeUpdate("INSERT INTO t (k, n) VALUES (0, 1)");
        for (int rowCount = 1; rowCount < ROW_COUNT; rowCount *= 2) {
            server.executeUpdate("INSERT INTO t (k, n) SELECT k + %d, n FROM t WHERE k < %d"
                    .formatted(rowCount, ROW_COUNT - rowCount));
        }
    }

    @AfterAll
    static void stopServer() throws Exception {
        server.close();
    }

    private static List<Integer> countKeysByPart(String sql) {
        return countKeysByPart(sql, 600 << 20);
    }

    private static List<Integer> countKeysByPart(String sql, long queryMemoryBytes) {
        SqlLimits limits = new SqlLimits(queryMemoryBytes, Duration.ofMinutes(5), Duration.ofMinutes(5));
        Session session = new Session(server.warehouse, server.queries, limits, server.memory, "acme", () -> false);
        PlannedUpdate.Mutation mutation = (PlannedUpdate.Mutation) new UpdateEvaluator(session, sql)
                .toPlannedUpdate(StatementPlanner.planStatement(
                        SqlParser.parseStatement(sql),
                        new SessionCatalog(session),
                        Collections.singletonList(new Object[0]),
                        Instant.EPOCH));
        List<Integer> keyCounts = new ArrayList<>();
        mutation.evaluator()
                .accept(part -> keyCounts.add(part.getEntriesList().stream()
                        .mapToInt(MutationMessage.Entry::getKeysCount)
                        .sum()));
        return keyCounts;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n + (SELECT step FROM rates WHERE id = 1) WHERE k < %d",
                "UPDATE t SET n = 2 WHERE n IN (SELECT id FROM rates) AND k < %d",
                "DELETE FROM t WHERE n IN (SELECT id FROM rates) AND k < %d",
                "DELETE FROM t WHERE EXISTS (SELECT 1 FROM rates WHERE id = n) AND k < %d",
                "UPDATE t SET n = n + step FROM rates WHERE id = n AND k < %d"
            })
    void splitsNarrowRowsOnlyAboveDocumentedRowCount(String sqlTemplate) {
        assertThat(countKeysByPart(sqlTemplate.formatted(300_000))).containsExactly(300_000);

        List<Integer> keyCounts = countKeysByPart(sqlTemplate.formatted(ROW_COUNT));
        assertThat(keyCounts).hasSize(2);
        assertThat(keyCounts.getFirst() + keyCounts.getLast()).isEqualTo(ROW_COUNT);
    }

    @Test
    void limitsKeyCountOnSmallNode() {
        assertThat(countKeysByPart("DELETE FROM t WHERE n IN (SELECT id FROM rates)", (512 << 20) / 3))
                .hasSize(4)
                .allMatch(keyCount -> keyCount < 100_000);
    }

    @Test
    @ExpectedFailure("A node with less than 600 MiB of query memory splits a statement below 300,000 narrow rows")
    void keepsDocumentedRowCountInOnePartOnSmallNode() {
        assertThat(countKeysByPart("DELETE FROM t WHERE n IN (SELECT id FROM rates) AND k < 300000", (512 << 20) / 3))
                .hasSize(1);
    }

    /** The values have about 3 MiB. */
    @Test
    void limitsEncodedBytesOnSmallNode() {
        String sql =
                "UPDATE t SET body = u.body FROM (SELECT k, '%s' || k AS body FROM t WHERE k < 25000) u WHERE u.k = t.k"
                        .formatted("x".repeat(100));

        assertThat(countKeysByPart(sql, (1024 << 20) / 3)).hasSize(1);
        assertThat(countKeysByPart(sql, (512 << 20) / 3)).hasSize(2);
    }

    /** Each row has about 1 KiB. Distinct values reach the encoded limit of 4 MiB, and equal ones the decoded limit of 16 MiB. */
    @ParameterizedTest
    @CsvSource({"k, 4000, 8400", "step, 16000, 21000"})
    void limitsBytesOfPartWithWideValues(String suffixColumn, int minKeyCount, int maxKeyCount) {
        List<Integer> keyCounts = countKeysByPart(
                "UPDATE t SET body = u.body FROM (SELECT k, '%s' || %s AS body FROM t, rates WHERE k < 25000) u WHERE u.k = t.k"
                        .formatted("x".repeat(1000), suffixColumn));

        assertThat(keyCounts.subList(0, keyCounts.size() - 1))
                .isNotEmpty()
                .allSatisfy(keyCount -> assertThat(keyCount).isBetween(minKeyCount, maxKeyCount));
        assertThat(keyCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(25_000);
    }
}
