package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

/** A write changes a row after an UPDATE or DELETE has read and checked it, and before the statement is applied. */
@Timeout(120)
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

    @Test
    void repeatEvaluatesSkippedRowsWithTimeOfFirstAttempt() {
        createTable(4);
        client.execute("ALTER TABLE t ADD COLUMN at TIMESTAMP");
        String sql = "UPDATE t SET n = n + amount, at = now() FROM bonuses b WHERE b.k = t.n";
        interruptAfterFirstEvaluation(sql);

        assertThat(client.executeWithId("p", 1, sql)).isEqualTo(20);

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, 57));
        assertThat(client.queryRows("SELECT DISTINCT at FROM t")).hasSize(1);
    }

    /** Leaves the record of {@code sql} applied to all rows but row 3, which is set to 50 meanwhile. */
    private void interruptAfterFirstEvaluation(String sql) {
        group.runBeforeNextStatementRecord(() -> {
            client.execute("UPDATE t SET n = 50 WHERE k = 3");
            group.holdRequests("putIfMatch", "/statements/").release().completeExceptionally(new IOException("reset"));
        });
        assertFails(ErrorCode.UNAVAILABLE, () -> client.executeWithId("p", 1, sql));
        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, 50));
        group.holdRequests("", "");
    }

    /** Returns a statement that reads bonuses, and a script that alters or replaces that table. */
    static Stream<Arguments> listSourceChanges() {
        String deletion = "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM bonuses b WHERE b.amount = t.n)";
        String subquery = "UPDATE t SET n = n + (SELECT amount FROM bonuses b WHERE b.k = t.n)";
        String join = "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n";
        String creation =
                "CREATE TABLE bonuses (k BIGINT PRIMARY KEY, amount INT); INSERT INTO bonuses VALUES (50, 50)";
        return Stream.of(
                Arguments.of(deletion, "ALTER TABLE bonuses RENAME TO old; " + creation),
                Arguments.of(join, "ALTER TABLE bonuses RENAME TO old; " + creation),
                Arguments.of(subquery, "DROP TABLE bonuses; " + creation),
                Arguments.of(subquery, "ALTER TABLE bonuses RENAME amount TO old; ALTER TABLE bonuses ADD amount INT"));
    }

    @Test
    void skippedRowIsEvaluatedAfterUnrelatedWriteToSource() {
        createTable(4);
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 0); INSERT INTO t VALUES (3, 50)"));

        assertThat(client.executeWithId("p", 1, "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n"))
                .isEqualTo(20);

        assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, 57));
    }

    @Test
    @ExpectedFailure("A skipped row is evaluated on the current rows of the source")
    void statementDoesNotCombineTwoStatesOfSource() {
        skippedRowIsNotEvaluatedAfterSourceChange(
                "UPDATE t SET n = n + amount FROM bonuses b WHERE b.k = t.n", "UPDATE bonuses SET amount = 2 * amount");
    }

    private void executeScript(String script) {
        Splitter.on("; ").split(script).forEach(client::execute);
    }

    private void assertRowStaysSkipped(String sql) {
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThatThrownBy(() -> client.executeWithId("p", 1, sql))
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.PARTLY_APPLIED))
                    .hasMessageContaining("changed 19 rows, but not 1 rows");
            assertThat(client.queryRows("SELECT k, n FROM t WHERE n <> 1")).containsExactly(List.of(3L, 50));
        }
    }

    @ParameterizedTest
    @MethodSource("listSourceChanges")
    void skippedRowIsNotEvaluatedAfterSourceChange(String sql, String script) {
        createTable(4);
        group.runBeforeNextStatementRecord(() -> executeScript(script + "; INSERT INTO t VALUES (3, 50)"));

        assertRowStaysSkipped(sql);
    }

    @ParameterizedTest
    @MethodSource("listSourceChanges")
    void repeatDoesNotEvaluateSkippedRowAfterSourceChange(String sql, String script) {
        createTable(4);
        interruptAfterFirstEvaluation(sql);
        executeScript(script);

        assertRowStaysSkipped(sql);
    }

    @Test
    @ExpectedFailure("An owner applies the result of a subquery to the current version of each row")
    void subqueryResultDoesNotApplyToRowWrittenAfterSourceChange() {
        createTable(1);
        group.runBeforeNextStatementRecord(
                () -> executeScript("INSERT INTO bonuses VALUES (99, 50); INSERT INTO t VALUES (3, 50)"));

        client.executeWithId("p", 1, "DELETE FROM t WHERE n NOT IN (SELECT amount FROM bonuses)");

        assertThat(client.queryRows("SELECT k, n FROM t")).containsExactly(List.of(3L, 50));
    }

    @Test
    void overflowOnOneShardChangesNothing() {
        createTable(1);
        String sql = "UPDATE t SET n = n + 1";
        group.runBeforeNextStatementRecord(() -> client.execute("UPDATE t SET n = n + 2147483647 WHERE k = 3"));

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 1, sql));
            assertThat(client.queryRows("SELECT k FROM t WHERE n <> 0")).containsExactly(List.of(3L));
        }
        client.execute("UPDATE t SET n = 0");
        assertThat(client.executeWithId("p", 1, sql)).isEqualTo(20);
    }

    @Test
    void overflowAfterAChangeOnOtherShardsSaysWhatIsApplied() {
        createTable(4);
        group.runBeforeNextStatementRecord(() -> client.execute("UPDATE t SET n = n + 2147483647 WHERE k = 3"));

        assertThatThrownBy(() -> client.execute("UPDATE t SET n = n + 1"))
                .hasMessageContaining("changed 19 rows, but not 1 rows that other writes changed meanwhile: Type INT");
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
