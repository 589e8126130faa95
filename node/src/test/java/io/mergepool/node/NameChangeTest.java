package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change checks its table's name, its columns' names and its setting where it commits. */
@Timeout(120)
@SlowTest
class NameChangeTest {
    private static final String COLUMNS = " (d DATE, k INT, body VARCHAR, PRIMARY KEY (d, k)) PARTITION BY (d)";

    @AutoClose
    private TestGroup group;

    private StorageNode firstNode;
    private String token;
    private MergepoolClient first;
    private MergepoolClient second;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        firstNode = group.startNode("a");
        token = group.createTenant("shop");
        first = group.connect(firstNode, token);
        second = group.connect(group.startNode("b"), token);
    }

    @Test
    void statementDoesNotFollowRenameAfterItsEvaluation() {
        List<String> statements = List.of(
                "DROP TABLE staging",
                "TRUNCATE staging",
                "DELETE FROM staging",
                "UPDATE staging SET body = body || '!'",
                "ALTER TABLE staging DROP COLUMN body",
                "ALTER TABLE staging RENAME TO other",
                "ALTER TABLE staging SET (retention_days = 1)");
        first.execute("CREATE TABLE staging" + COLUMNS);
        first.execute("INSERT INTO staging VALUES (DATE '2000-01-01', 1, 'kept')");
        for (String sql : statements) {
            group.runBeforeNextStatementRecord(() -> second.execute("ALTER TABLE staging RENAME TO live"));

            assertThatThrownBy(() -> first.executeWithId("p", statements.indexOf(sql), sql), "%s", sql)
                    .isInstanceOfSatisfying(
                            MergepoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_FOUND));

            assertThat(second.queryRows("SELECT body FROM live")).containsExactly(List.of("kept"));
            second.execute("ALTER TABLE live RENAME TO staging");
        }
        group.runBeforeNextStatementRecord(() -> second.execute("ALTER TABLE staging RENAME TO live"));
        first.executeWithId("p", 100, "DROP TABLE IF EXISTS staging");
        group.runBeforeNextStatementRecord(() -> second.execute("ALTER TABLE live RENAME body TO note"));
        assertFails(
                ErrorCode.INVALID_ARGUMENT, () -> first.executeWithId("p", 101, "ALTER TABLE live DROP COLUMN body"));
        assertThat(first.queryRows("SELECT note FROM live")).containsExactly(List.of("kept"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | 6 | INSERT INTO t SELECT k + 10, n FROM t
            3 | 6 | UPDATE t SET n = n + 1
            1 | 2 | DELETE FROM t WHERE k = 1
            0 | 0 | TRUNCATE t
            """)
    void repeatOfAppliedRecordReturnsRowCountAfterRename(long expectedRowCount, long expectedSum, String sql) {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
        first.execute("INSERT INTO t VALUES (1, 1), (2, 1), (3, 1)");
        first.executeWithId("p", 1, sql);
        second.execute("ALTER TABLE t RENAME TO u");

        assertThat(second.executeWithId("p", 1, sql)).isEqualTo(expectedRowCount);

        assertThat(first.queryRows("SELECT CAST(coalesce(sum(n), 0) AS BIGINT) FROM u"))
                .containsExactly(List.of(expectedSum));
    }

    @Test
    void recordedStatementDoesNotFollowReplacedColumn() {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, is_obsolete BOOLEAN, is_next BOOLEAN)");
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t RENAME COLUMN is_obsolete TO was_obsolete");
            second.execute("ALTER TABLE t RENAME COLUMN is_next TO is_obsolete");
            second.execute("INSERT INTO t (k, was_obsolete, is_obsolete) VALUES (1, true, false)");
        });

        assertThat(first.executeWithId("p", 1, "DELETE FROM t WHERE is_obsolete"))
                .isZero();

        assertThat(first.queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }

    @Test
    void statementCompletesAfterUnusedColumnIsReplaced() {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT, note VARCHAR)");
        first.execute("CREATE TABLE s (k INT PRIMARY KEY, note INT)");
        first.execute("INSERT INTO t (k, n) VALUES (1, 0)");
        first.execute("INSERT INTO s VALUES (1, 10)");
        for (String sql : List.of(
                "UPDATE t SET n = n + 1",
                "UPDATE t SET n = n + (SELECT max(n) FROM t)",
                "UPDATE t SET n = n + (SELECT note FROM s WHERE s.k = t.k)",
                "UPDATE t SET n = n + s.note FROM s WHERE s.k = t.k",
                "INSERT INTO t (k, n) VALUES (2, 0)",
                "DELETE FROM t WHERE n = 0",
                "INSERT INTO t (k, n) SELECT k + 2, n FROM t")) {
            group.runBeforeNextStatementRecord(() -> {
                second.execute("ALTER TABLE t DROP COLUMN note");
                second.execute("ALTER TABLE t ADD COLUMN note VARCHAR");
                second.execute("UPDATE t SET note = 'kept'");
            });

            assertThat(first.executeWithId("p", 1, sql)).as(sql).isEqualTo(1);

            assertThat(first.queryRows("SELECT note FROM t WHERE k = 1")).containsExactly(List.of("kept"));
        }

        assertThat(first.queryRows("SELECT k, n FROM t ORDER BY k")).containsExactly(List.of(1, 22), List.of(3, 22));
    }

    /** Column c is 5 in the first evaluation, and NULL after its replacement. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [[1, 0, null]]                  | DELETE FROM t WHERE c IS NOT NULL
            [[1, 0, 1]]                     | UPDATE t SET c = 1
            [[1, 1, null]]                  | UPDATE t SET n = coalesce(c, 1)
            [[1, 1, null]]                  | UPDATE t SET n = (SELECT count(*) FROM s WHERE c IS NULL)
            [[1, 0, null]]                  | UPDATE t SET n = 1 FROM s WHERE c IS NOT NULL
            [[1, 1, null]]                  | UPDATE t SET n = (SELECT count(*) FROM t u WHERE coalesce(u.c, 0) = 0)
            [[1, 0, null]]                  | DELETE FROM t WHERE k IN (SELECT k FROM (SELECT * FROM t) u WHERE c IS NOT NULL)
            [[1, 0, null], [2, 2, 2]]       | INSERT INTO t VALUES (2, 2, 2)
            [[1, 0, null], [2, null, 2]]    | INSERT INTO t (k, c) VALUES (2, 2)
            [[1, 0, null], [2, 2, 2]]       | INSERT INTO t VALUES (2, 2, (SELECT 2))
            [[1, 0, null], [2, null, 2]]    | INSERT INTO t (k, c) VALUES (2, (SELECT 2))
            [[1, 0, null], [2, null, null]] | INSERT INTO t SELECT k + 1, c, c FROM t
            """)
    void statementIsPlannedAgainAfterUsedColumnIsReplaced(String expectedRows, String sql) {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT, c INT NOT NULL)");
        first.execute("CREATE TABLE s (k INT PRIMARY KEY)");
        first.execute("INSERT INTO t VALUES (1, 0, 5)");
        first.execute("INSERT INTO s VALUES (1)");
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t DROP COLUMN c");
            second.execute("ALTER TABLE t ADD COLUMN c INT");
        });

        first.executeWithId("p", 1, sql);

        assertThat(first.queryRows("SELECT k, n, c FROM t ORDER BY k")).hasToString(expectedRows);
    }

    @Test
    void partitionDropUsesOnlyItsPartitionColumn() {
        first.execute("CREATE TABLE t" + COLUMNS);
        first.execute("INSERT INTO t VALUES (DATE '2000-01-01', 1, 'kept')");
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t RENAME COLUMN d TO old_d");
            second.execute("ALTER TABLE t ADD COLUMN d DATE");
        });
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> first.executeWithId("p", 1, "ALTER TABLE t DROP PARTITION (d = DATE '2000-01-01')"));
        assertThat(first.queryRows("SELECT body FROM t")).containsExactly(List.of("kept"));
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t DROP COLUMN body");
            second.execute("ALTER TABLE t ADD COLUMN body INT");
        });

        first.executeWithId("p", 2, "ALTER TABLE t DROP PARTITION (old_d = DATE '2000-01-01')");

        assertThat(first.queryRows("SELECT body FROM t")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE t", "DROP TABLE t", "ALTER TABLE t DROP COLUMN n", "DELETE FROM t"})
    void runningAttemptChangesNothingAfterFailureWhenNameReturns(String sql) {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
        first.execute("INSERT INTO t VALUES (1, 0)");
        CompletableFuture<Void> finalError = new CompletableFuture<>();
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t RENAME TO u");
            assertFails(ErrorCode.NOT_FOUND, () -> second.executeWithId("p", 1, sql));
            second.execute("ALTER TABLE u RENAME TO t");
            finalError.complete(null);
        });

        assertThatThrownBy(() -> first.executeWithId("p", 1, sql)).hasMessageContaining("has received a final error");

        assertThat(finalError).isCompleted();
        assertThat(first.queryRows("SELECT n FROM t")).containsExactly(List.of(0));
    }

    @Test
    void statementCompletesAfterNamesReturn() {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
        first.execute("INSERT INTO t VALUES (1, 0)");
        group.runBeforeNextStatementRecord(() -> List.of(
                        "t RENAME n TO m",
                        "t ADD n INT",
                        "t RENAME TO u",
                        "u DROP n",
                        "u RENAME m TO n",
                        "u RENAME TO t")
                .forEach(change -> second.execute("ALTER TABLE " + change)));

        assertThat(first.executeWithId("p", 1, "UPDATE t SET n = n + 1")).isOne();

        assertThat(first.queryRows("SELECT n FROM t")).containsExactly(List.of(1));
    }

    /** Under either meaning of its names, the query reads 20 prices. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE items RENAME TO retired; ALTER TABLE staging RENAME TO items; DELETE FROM retired",
                "ALTER TABLE items RENAME price TO old; ALTER TABLE items RENAME next_price TO price; UPDATE items SET old = NULL"
            })
    void waitingQueryDoesNotFollowRename(String script) {
        String rows = IntStream.range(0, 20).mapToObj("(%d, 1, 1)"::formatted).collect(Collectors.joining(", "));
        for (String tableName : List.of("items", "staging", "copied")) {
            first.execute("CREATE TABLE %s (k INT PRIMARY KEY, price INT, next_price INT)".formatted(tableName));
            first.queryRows("SELECT * FROM " + tableName);
        }
        first.execute("INSERT INTO items VALUES " + rows);
        first.execute("INSERT INTO staging VALUES " + rows);
        // The query gets no snapshot of that shard until an owner has claimed it.
        StoreGate gate = group.holdRequests("putIfMatch", "manifest");
        CompletableFuture<Void> creation =
                startStatement(first, "CREATE TABLE blocked (k INT PRIMARY KEY) WITH (shard_count = 1)");
        gate.arrival().join();
        String sql = "SELECT k FROM items WHERE price = 1 UNION ALL SELECT k FROM blocked";
        List<CompletableFuture<Integer>> rowCounts = Stream.of(first, second)
                .map(client -> CompletableFuture.supplyAsync(
                        () -> client.queryRows(sql).size(), Thread::startVirtualThread))
                .toList();
        CompletableFuture<Void> insertion = startStatement(first, "INSERT INTO copied (k) " + sql);
        assertPending(insertion);

        Splitter.on("; ").split(script).forEach(second::execute);
        gate.release().complete(null);
        CompletableFuture.allOf(creation, insertion).join();

        assertThat(rowCounts).extracting(CompletableFuture::join).containsExactly(20, 20);
        assertThat(first.queryRows("SELECT k FROM copied")).hasSize(20);
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE FROM t WHERE legacy IS NULL, DROP COLUMN legacy",
        "UPDATE t SET n = legacy, DROP COLUMN legacy",
        "DELETE FROM t WHERE legacy IS NULL, RENAME COLUMN legacy TO unused",
        "UPDATE t SET n = legacy, RENAME COLUMN legacy TO unused"
    })
    void mutationIgnoresRowsWrittenAfterUsedColumnLosesItsName(String sql, String alteration) {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT, legacy INT)");
        group.runBeforeNextStatementRecord(() -> {
            second.execute("ALTER TABLE t " + alteration);
            second.execute("INSERT INTO t (k, n) VALUES (1, 7)");
        });

        assertThat(first.executeWithId("p", 1, sql)).isZero();

        assertThat(first.queryRows("SELECT k, n FROM t")).containsExactly(List.of(1, 7));
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE FROM t WHERE legacy IS NULL, DROP COLUMN legacy",
        "UPDATE t SET n = legacy, RENAME COLUMN legacy TO unused"
    })
    void mutationOfRowsFailsAfterUsedColumnLosesItsName(String sql, String alteration) {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT, legacy INT)");
        first.execute("INSERT INTO t (k, n) VALUES (1, 7)");
        group.runBeforeNextStatementRecord(() -> second.execute("ALTER TABLE t " + alteration));

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> first.executeWithId("p", 1, sql));

        assertThat(first.queryRows("SELECT k, n FROM t")).containsExactly(List.of(1, 7));
    }

    @Test
    void rowsThatFollowEndOfRetentionStay() throws Exception {
        first.execute("CREATE TABLE t" + COLUMNS + " WITH (shard_count = 4)");
        String insertion = "INSERT INTO t (d, k) VALUES "
                + IntStream.range(0, 100)
                        .mapToObj("(DATE '2000-01-01', %d)"::formatted)
                        .collect(Collectors.joining(", "));
        first.execute(insertion);
        first.execute("ALTER TABLE t SET (retention_days = 1)");
        while (first.queryRows("SELECT k FROM t").size() == 100) {
            Thread.yield();
        }
        assertThat(first.queryRows("SELECT k FROM t")).isEmpty();

        second.execute("ALTER TABLE t SET (retention_days = 0)");
        second.execute(insertion);
        // The enforcers of both nodes get this time for their next passes.
        Thread.sleep(3000);

        assertThat(first.queryRows("SELECT count(*) FROM t")).containsExactly(List.of(100L));
    }

    @Test
    void openIngestWritesToTableAndColumnThatHaveItsNamesAtItsEnd() throws Exception {
        first.execute("CREATE TABLE live (k INT PRIMARY KEY, body VARCHAR)");
        first.execute("CREATE TABLE rebuilt (k INT PRIMARY KEY, body VARCHAR)");
        for (List<String> swap : List.of(
                List.of("ALTER TABLE live RENAME TO retired", "ALTER TABLE rebuilt RENAME TO live"),
                List.of("ALTER TABLE live DROP COLUMN body", "ALTER TABLE live ADD COLUMN body VARCHAR"))) {
            try (OpenIngest ingest = new OpenIngest(firstNode, token, "live")) {
                swap.forEach(second::execute);
                ingest.finishIngest();
            }

            assertThat(second.queryRows("SELECT body FROM live")).containsExactly(List.of("ingested"));
            assertThat(second.queryRows("SELECT body FROM retired")).isEmpty();
        }
    }

    /** An ingest that converts more than 16 MiB does not retain its batches, so it cannot resolve its names again. */
    @Test
    void largeIngestDependsOnlyOnNamesOfItsColumns() throws Exception {
        first.execute("CREATE TABLE t (k INT PRIMARY KEY, body INT, note INT)");

        ingestWhileReplacingColumn("note");
        assertThat(second.queryRows("SELECT body FROM t WHERE note IS NULL")).containsExactly(List.of(7));

        assertThatThrownBy(() -> ingestWhileReplacingColumn("body"))
                .hasMessageContaining("A column of table t was dropped or renamed");
    }

    private void ingestWhileReplacingColumn(String columnName) throws Exception {
        try (OpenIngest ingest = new OpenIngest(firstNode, token, "t", "0")) {
            second.execute("ALTER TABLE t DROP COLUMN " + columnName);
            second.execute("ALTER TABLE t ADD COLUMN %s INT".formatted(columnName));
            Collections.nCopies(20, " ".repeat(1_000_000) + "1").forEach(ingest::sendRow);
            ingest.sendRow("7");
            ingest.finishIngest();
        }
    }

    private static CompletableFuture<Void> startStatement(MergepoolClient client, String sql) {
        return CompletableFuture.runAsync(() -> client.execute(sql), Thread::startVirtualThread);
    }

    private static void assertPending(CompletableFuture<?> statement) {
        assertThatThrownBy(() -> statement.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
}
