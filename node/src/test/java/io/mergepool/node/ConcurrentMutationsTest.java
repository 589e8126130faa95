package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A write changes a row after an UPDATE or DELETE has read it, and before the statement commits. */
@Timeout(120)
@SlowTest
class ConcurrentMutationsTest {
    @TempDir
    private Path directory;

    private TestGroup group;
    private MergepoolClient client;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory);
        client = group.connect(group.startNode("a"), group.createTenant("shop"));
        client.execute("CREATE TABLE bonuses (k BIGINT PRIMARY KEY, amount INT)");
        client.execute("INSERT INTO bonuses VALUES " + formatRows("(%d, 1)") + ", (50, 7)");
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    private static String formatRows(String rowFormat) {
        return IntStream.range(0, 20).mapToObj(rowFormat::formatted).collect(Collectors.joining(", "));
    }

    private void createTable(int shardCount) {
        client.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT) WITH (shard_count = %d)".formatted(shardCount));
        client.execute("INSERT INTO t VALUES " + formatRows("(%d, 0)"));
    }

    /** Row 3 is set to 50 meanwhile, and each statement would add 1 to a row with 0. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4 | 51 | UPDATE t SET n = coalesce(n + (SELECT amount FROM bonuses b WHERE b.k = t.k), n)
            4 | 51 | UPDATE t SET n = least(n + (SELECT amount FROM bonuses b WHERE b.k = t.k), 1000)
            4 | 51 | UPDATE t SET n = n + 1 WHERE n < 0 OR EXISTS (SELECT 1 FROM t u WHERE u.k = t.k)
            4 | 51 | UPDATE t SET n = n + 1 WHERE (SELECT amount FROM bonuses b WHERE b.k = t.k) BETWEEN -n AND 1
            4 | 57 | UPDATE t SET n = n + (SELECT amount FROM bonuses b WHERE b.k = t.n)
            4 | 57 | UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n
            4 | 51 | UPDATE t SET n = n + 1 WHERE EXISTS (SELECT 1 FROM bonuses b WHERE b.k = t.n)
            4 | 7  | UPDATE t SET n = CASE WHEN n = 0 THEN 1 ELSE (SELECT 7 / amount FROM bonuses b WHERE b.k = t.k) END
            1 | 7  | UPDATE t SET n = coalesce(nullif(n + 1, 51), (SELECT 7 / amount FROM bonuses b WHERE b.k = t.k))
            1 | 57 | UPDATE t SET n = n + (SELECT amount FROM bonuses b WHERE b.k = t.n)
            1 | 51 | UPDATE t SET n = 1 + (SELECT max(u.n) FROM t u WHERE u.n = t.n)
            """)
    void changesTheCurrentVersionOfEveryRowOnce(int shardCount, int expectedValue, String sql) {
        createTable(shardCount);
        group.runBeforeNextStatementRecord(() -> client.execute("UPDATE t SET n = 50 WHERE k = 3"));

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(client.executeWithId("p", 1, sql)).isEqualTo(20);
            assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, expectedValue));
        }
    }

    /** Returns a statement that reads bonuses, and a script that alters or replaces that table. */
    static Stream<Arguments> listSourceChanges() {
        String deletion = "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM bonuses b WHERE b.amount = t.n)";
        String subquery = "UPDATE t SET n = n + (SELECT amount FROM bonuses b WHERE b.k = t.n)";
        String join = "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n";
        String creation =
                "CREATE TABLE bonuses (k BIGINT PRIMARY KEY, amount INT); INSERT INTO bonuses VALUES (50, 50)";
        return Stream.of(
                Arguments.of(deletion, "ALTER TABLE bonuses RENAME TO old; " + creation, 19),
                Arguments.of(join, "ALTER TABLE bonuses RENAME TO old; " + creation, 1),
                Arguments.of(subquery, "DROP TABLE bonuses; " + creation, 20),
                Arguments.of(
                        subquery, "ALTER TABLE bonuses RENAME amount TO old; ALTER TABLE bonuses ADD amount INT", 20));
    }

    @Test
    void statementIsRepeatedAfterUnrelatedWriteToSource() {
        createTable(4);
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 0); INSERT INTO t VALUES (3, 50)"));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n"))
                .isEqualTo(20);

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, 57));
    }

    @Test
    void statementDoesNotCombineTwoStatesOfSource() {
        createTable(4);
        group.runBeforeNextStatementRecord(
                () -> executeScript("UPDATE bonuses SET amount = 2 * amount; INSERT INTO t VALUES (3, 50)"));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n"))
                .isEqualTo(20);
        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 2")).containsExactly(List.of(3L, 64));
    }

    /** Every evaluation is followed by a write of row 3, until one commits as of its snapshot. */
    @Test
    void newerRowsOfConstantFeedWin() throws IOException {
        group.startNode("b");
        createTable(4);
        AtomicInteger feedValue = new AtomicInteger(100);
        group.runBeforeNextStatementRecord(new Runnable() {
            @Override
            public void run() {
                client.execute("INSERT INTO t VALUES (3, %d)".formatted(feedValue.addAndGet(100)));
                group.runBeforeNextStatementRecord(this);
            }
        });

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = n + 1")).isEqualTo(20);
        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, feedValue.get()));
    }

    private void executeScript(String script) {
        Splitter.on("; ").split(script).forEach(client::execute);
    }

    @ParameterizedTest
    @MethodSource("listSourceChanges")
    void statementIsPlannedAgainAfterSourceChange(String sql, String script, long expectedRowCount) {
        createTable(4);
        group.runBeforeNextStatementRecord(() -> executeScript(script + "; INSERT INTO t VALUES (3, 50)"));

        assertThat(client.executeWithId("p", 1, sql)).isEqualTo(expectedRowCount);
        assertThat(client.queryRows("SELECT k FROM t WHERE n = 1 OR k = 3")).containsExactly(List.of(3L));
    }

    @Test
    void subqueryResultDoesNotApplyToRowWrittenAfterSourceChange() {
        createTable(1);
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 50); INSERT INTO t VALUES (3, 50)"));

        client.executeWithId("p", 1, "DELETE FROM t WHERE n NOT IN (SELECT amount FROM bonuses)");

        assertThat(client.queryRows("SELECT k, n FROM t")).containsExactly(List.of(3L, 50));
    }

    /** Rows 20 and 21 have no bonus. Row 20 gets one meanwhile, and is then written again with equal values. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4 | INSERT INTO t VALUES (20, 70)   | DELETE FROM t WHERE n NOT IN (SELECT k FROM bonuses)
            1 | INSERT INTO t VALUES (20, 70)   | DELETE FROM t WHERE n NOT IN (SELECT k FROM bonuses)
            4 | UPDATE t SET n = n WHERE k = 20 | DELETE FROM t WHERE n NOT IN (SELECT k FROM bonuses)
            4 | INSERT INTO t VALUES (20, 70)   | DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM bonuses b WHERE b.k = t.k)
            4 | INSERT INTO t VALUES (20, 70)   | DELETE FROM t USING missing m WHERE m.k = t.k
            4 | INSERT INTO t VALUES (20, 70)   | UPDATE t SET n = -1 WHERE n NOT IN (SELECT k FROM bonuses)
            4 | INSERT INTO t VALUES (20, 70)   | DELETE FROM t WHERE k IN (SELECT k FROM t JOIN missing USING (k))
            4 | INSERT INTO t VALUES (20, 70)   | UPDATE t SET n = -1 WHERE k IN (SELECT k FROM t JOIN missing USING (k))
            1 | UPDATE t SET n = n WHERE k = 20 | UPDATE t SET n = -1 WHERE k IN (SELECT k FROM t JOIN missing USING (k))
            4 | UPDATE t SET n = n WHERE k = 20 | UPDATE t SET n = -1 FROM missing m WHERE m.k = t.k
            """)
    void keepsRowRewrittenWithEqualValues(int shardCount, String rewrite, String sql) {
        createTable(shardCount);
        executeScript("INSERT INTO t VALUES (20, 70), (21, 71); CREATE TABLE missing (k BIGINT PRIMARY KEY)");
        client.execute("INSERT INTO missing VALUES (20), (21)");
        group.runBeforeNextStatementRecord(() -> executeScript(
                "INSERT INTO bonuses VALUES (20, 1), (70, 1); DELETE FROM missing WHERE k = 20; " + rewrite));

        long changedRowCount = client.executeWithId("p", 1, sql);

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n > 0")).containsExactly(List.of(20L, 70));
        assertThat(changedRowCount).isOne();
    }

    /** Only row 20 has no bonus. Row 3 is changed and row 99 is inserted meanwhile, each after its bonus. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM t WHERE n NOT IN (SELECT k FROM bonuses)
            DELETE FROM t WHERE k NOT IN (SELECT k FROM bonuses)
            DELETE FROM t WHERE n > (SELECT max(k) FROM bonuses)
            DELETE FROM t WHERE k NOT IN (SELECT k FROM t WHERE n <> 70)
            UPDATE t SET n = -1 WHERE n NOT IN (SELECT k FROM bonuses)
            UPDATE t SET n = -1 WHERE n > ALL (SELECT k FROM bonuses)
            UPDATE t SET n = -1 WHERE k NOT IN (SELECT k FROM bonuses)
            UPDATE t SET n = CASE WHEN n IN (SELECT k FROM bonuses) THEN n END WHERE k >= 20
            UPDATE t SET n = least(n, (SELECT max(k) FROM bonuses)) WHERE n > 0
            """)
    void changesOnlyRowsThatMatchedInSnapshot(String sql) {
        createTable(4);
        client.execute("INSERT INTO t VALUES (20, 70)");
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 1); INSERT INTO t VALUES (3, 99), (99, 99)"));

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(client.executeWithId("p", 1, sql)).isEqualTo(1);
            assertThat(client.queryRows("SELECT k, n FROM t WHERE n > 50 ORDER BY k"))
                    .containsExactly(List.of(3L, 99), List.of(99L, 99));
        }
    }

    /** Each order is inserted after its parent in {@code sourceName}. SnapshotOrderTest forces the interleavings. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            customers | DELETE FROM orders WHERE parent_id NOT IN (%s)
            customers | DELETE FROM orders WHERE NOT EXISTS (SELECT 1 FROM (%s) p WHERE p.id = orders.parent_id)
            customers | DELETE FROM orders USING (SELECT count(*) AS n FROM (%s) p) c WHERE parent_id >= c.n
            customers | UPDATE orders SET parent_id = NULL WHERE parent_id NOT IN (%s)
            orders    | DELETE FROM orders WHERE parent_id NOT IN (%s)
            orders    | UPDATE orders SET parent_id = NULL WHERE parent_id NOT IN (%s)
            """)
    void rowInsertedBetweenSnapshotsOfTwoNodesIsNotDeleted(String sourceName, String sqlFormat) throws Exception {
        group.startNode("b");
        executeScript("CREATE TABLE customers (id INT PRIMARY KEY, parent_id INT) WITH (shard_count = 3); "
                + "CREATE TABLE orders (id INT PRIMARY KEY, parent_id INT) WITH (shard_count = 4); "
                + "CREATE TABLE blocked (id INT PRIMARY KEY) WITH (shard_count = 1)");
        String sql = sqlFormat.formatted("SELECT id FROM " + sourceName + " UNION ALL SELECT id FROM blocked");
        // Nothing signals that the other node has taken its snapshots, so each iteration gives it more time.
        for (int delayMillis = 200; delayMillis < 1000; delayMillis *= 2) {
            executeScript("DELETE FROM orders; DELETE FROM customers; INSERT INTO blocked VALUES (-1); " + sql);
            // The owner of blocked takes no snapshot for the statement until the TRUNCATE ends.
            StoreGate gate = group.holdRequests("putIfMatch", "manifest");
            CompletableFuture<Long> truncation = startStatement("TRUNCATE blocked");
            gate.arrival().join();
            CompletableFuture<Long> mutation = startStatement(sql);
            Thread.sleep(delayMillis);

            client.execute("INSERT INTO " + sourceName + " VALUES " + formatRows("(%1$d, %1$d)"));
            client.execute("INSERT INTO orders VALUES " + formatRows("(100 + %1$d, %1$d)"));
            gate.release().complete(null);
            truncation.join();

            assertThat(mutation.join()).isZero();
        }
    }

    private CompletableFuture<Long> startStatement(String sql) {
        return CompletableFuture.supplyAsync(() -> client.execute(sql), Thread::startVirtualThread);
    }

    @Test
    void updateWithoutMatchInSnapshotChangesNothing() {
        createTable(4);
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 1); INSERT INTO t VALUES (99, 99)"));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = -1 WHERE n NOT IN (SELECT k FROM bonuses)"))
                .isZero();

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 0")).containsExactly(List.of(99L, 99));
    }

    /** Row 3 still matches after the concurrent write, and row 4 does not. The subquery's table changes too. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n IN (SELECT k FROM bonuses)
            n IN (SELECT k FROM t)
            (k, n) NOT IN (SELECT k, 70 FROM t)
            n < ANY (SELECT k FROM t) AND n < (SELECT k + 10 FROM t LIMIT 1)
            n < (SELECT count(*) FROM t)
            """)
    void incrementRechecksCurrentVersion(String condition) {
        createTable(4);
        group.runBeforeNextStatementRecord(
                () -> executeScript(
                        "INSERT INTO bonuses VALUES (99, 1); UPDATE t SET n = CASE k WHEN 3 THEN 5 ELSE 70 END WHERE k IN (3, 4)"));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = n + 1 WHERE " + condition))
                .isEqualTo(19);

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1 ORDER BY k"))
                .containsExactly(List.of(3L, 6), List.of(4L, 70));

        // A blind write of its keys precedes the statement too.
        group.runBeforeNextStatementRecord(() -> client.execute("INSERT INTO t VALUES (3, 5), (4, 70)"));
        assertThat(client.executeWithId("p", 2, "UPDATE t SET n = n + 1 WHERE " + condition))
                .isEqualTo(19);
        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 2 ORDER BY k"))
                .containsExactly(List.of(3L, 6), List.of(4L, 70));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            k = (SELECT min(k) FROM t WHERE n = 0) AND n = 0
            k IN (SELECT k FROM t WHERE n = 0 ORDER BY k LIMIT 1) AND n = 0
            (k, n) IN (SELECT k, n FROM t WHERE n = 0 ORDER BY k LIMIT 1)
            """)
    void concurrentClaimsAreExclusive(String condition) {
        createTable(4);
        group.runBeforeNextStatementRecord(() -> client.execute("UPDATE t SET n = 2 WHERE " + condition));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = 1 WHERE " + condition))
                .isOne();

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 0 ORDER BY k"))
                .containsExactly(List.of(0L, 2), List.of(1L, 1));
    }

    /** The keys need several parts. The larger subquery exceeds the limit of results that become constants. */
    @ParameterizedTest
    @CsvSource({"1000", "30000"})
    void updateWithSubqueryChangesEachMatchOnce(int excludedRowCount) {
        createTable(4);
        client.execute("""
                INSERT INTO t SELECT i, i
                FROM (SELECT a.k + 20 * b.k + 400 * c.k + 8000 * d.k AS i FROM t a, t b, t c, t d) numbers""");
        client.execute("INSERT INTO t SELECT k + 160000, n + 160000 FROM t");
        client.execute("INSERT INTO t SELECT k + 320000, n + 320000 FROM t WHERE k < 30000");

        assertThat(client.execute("UPDATE t SET n = n + 1 WHERE n NOT IN (SELECT k FROM t WHERE k < %d)"
                        .formatted(excludedRowCount)))
                .isEqualTo(350_000 - excludedRowCount);

        assertThat(client.queryRows("SELECT n - k, min(k), max(k) FROM t GROUP BY 1 ORDER BY 1"))
                .containsExactly(
                        List.of(0L, 0L, excludedRowCount - 1L), List.of(1L, (long) excludedRowCount, 349_999L));
    }

    @ParameterizedTest
    @CsvSource({"1", "4"})
    void overflowChangesNothing(int shardCount) {
        createTable(shardCount);
        String sql = "UPDATE t SET n = n + 1";
        group.runBeforeNextStatementRecord(() -> client.execute("UPDATE t SET n = n + 2147483647 WHERE k = 3"));

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 1, sql));
            assertThat(client.queryRows("SELECT k FROM t WHERE n <> 0")).containsExactly(List.of(3L));
        }
        client.execute("UPDATE t SET n = 0");
        assertThat(client.executeWithId("p", 1, sql)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CASE WHEN (SELECT count(*) FROM bonuses WHERE k < 0) > 0 THEN (SELECT 100 / count(*) FROM bonuses WHERE k < 0) ELSE 5 END
            CASE WHEN n = 0 THEN 5 ELSE (SELECT amount FROM bonuses) END
            coalesce(n + 5, (SELECT amount FROM bonuses b WHERE b.k >= t.k))
            """)
    void skipsASubqueryThatWouldFail(String value) {
        createTable(4);

        assertThat(client.execute("UPDATE t SET n = " + value)).isEqualTo(20);
        assertThat(client.queryRows("SELECT DISTINCT n FROM t")).containsExactly(List.of(5));
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.execute("UPDATE t SET n = (SELECT amount FROM bonuses)"));
    }
}
