package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeated requests on two nodes without a pool. Node b has a small backlog bound, and draining it ends its refusals. */
@Timeout(120)
@SlowTest
class RetriesTest {
    private static final String TOTALS = "SELECT count(*), count(DISTINCT k), coalesce(sum(n), 0) FROM t";

    @TempDir
    private Path directory;

    private TestGroup group;
    private MergepoolClient first;
    private MergepoolClient second;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory);
        StorageNode firstNode = group.startNode("a");
        StorageNode secondNode = group.startNode("b", new ListenerOptions(), 20_000);
        String token = group.createTenant("shop");
        first = group.connect(firstNode, token);
        second = group.connect(secondNode, token);
        first.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT, body VARCHAR, at TIMESTAMP)");
        first.execute("INSERT INTO t (k, n) VALUES " + formatRows("(%d, 1)"));
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t (k, n) SELECT k + 1000, 1 FROM t                  | 100 | 200 | 200
            DELETE FROM t WHERE k IN (SELECT k FROM t ORDER BY k LIMIT 20)  | 20  | 80  | 80
            UPDATE t SET n = (SELECT max(n) + 1 FROM t)                     | 100 | 100 | 200
            UPDATE t SET n = n + (SELECT sum(n) FROM t u WHERE u.k = t.k)   | 100 | 100 | 200
            DELETE FROM t USING t u WHERE u.k = t.k + 90                    | 10  | 90  | 90
            UPDATE t SET n = n + 2000000000                                 | 100 | 100 | 200000000100
            DELETE FROM t WHERE k < 30                                      | 30  | 70  | 70
            """)
    void appliesARefusedStatementOnce(String sql, long changedCount, long rowCount, long sum) {
        interruptStatement(sql);

        for (MergepoolClient client : List.of(second, first, second)) {
            assertThat(client.executeWithId("p", 1, sql)).isEqualTo(changedCount);
            assertTotals(rowCount, sum);
        }
    }

    @Test
    void repeatOfConstantInsertKeepsItsTimeAndOutlivesItsTable() {
        String create = "CREATE TABLE u (k BIGINT PRIMARY KEY, at TIMESTAMP)";
        String insert = "INSERT INTO u VALUES (1, now()), (2, now())";
        first.execute(create);
        assertThat(first.executeWithId("p", 7, insert)).isEqualTo(2);
        List<List<Object>> rows = first.queryRows("SELECT * FROM u ORDER BY k");

        assertThat(second.executeWithId("p", 7, insert)).isEqualTo(2);
        first.execute("ALTER TABLE u RENAME TO v");
        assertThat(second.executeWithId("p", 7, insert)).isEqualTo(2);
        assertThat(first.queryRows("SELECT * FROM v ORDER BY k")).isEqualTo(rows);
        assertThat(second.findLastBatchNumber("p", "v")).hasValue(7);

        first.execute("DROP TABLE v");
        assertThat(second.executeWithId("p", 7, insert)).isEqualTo(2);
        first.execute(create);
        assertThat(second.executeWithId("p", 7, insert)).isEqualTo(2);
        assertThat(first.queryRows("SELECT * FROM u")).isEmpty();
        assertThat(second.findLastBatchNumber("p")).hasValue(7);
        assertThat(second.findLastBatchNumber("p", "U")).hasValue(7);
        assertThat(second.findLastBatchNumber("p", "t")).isEmpty();
    }

    @Test
    void recognizesRepeatsAcrossAlterations() {
        List<String> statements = List.of(
                "ALTER TABLE t DROP body",
                "ALTER TABLE t ADD body INT",
                "UPDATE t SET body = n + 1",
                "ALTER TABLE t RENAME at TO old_at",
                "ALTER TABLE t RENAME body TO at",
                "ALTER TABLE t RENAME TO u",
                "ALTER TABLE u RENAME TO t");
        ingestKeys(first, 100, 1000, 2000);
        first.execute("DELETE FROM t WHERE k >= 1000");
        for (int index = 0; index < statements.size(); index++) {
            (index % 2 == 0 ? first : second).executeWithId("p", index, statements.get(index));
        }
        group.drainNode("b");

        statements.reversed().forEach(sql -> first.executeWithId("p", statements.indexOf(sql), sql));
        ingestKeys(first, 100, 1000, 2000);

        assertTotals(100, 100);
        assertThat(second.queryRows("SELECT * FROM t WHERE k = 0 AND at = 2"))
                .containsExactly(Arrays.asList(0L, 1, null, 2));
    }

    @Test
    void evaluatesTheCurrentTimeOnce() {
        first.execute("CREATE TABLE events (id BIGINT, at TIMESTAMP, PRIMARY KEY (id, at))");
        List<String> statements = List.of(
                "INSERT INTO events VALUES " + formatRows("(%d, now())"),
                "INSERT INTO t (k, at) VALUES " + formatRows("(%d, now())"));
        fillBacklog();
        statements.forEach(sql -> assertFails(ErrorCode.RETRY_LATER, () -> first.executeWithId("p", 1, sql)));
        group.drainNode("b");
        for (int index = 0; index < 8; index++) {
            statements.forEach(sql -> second.executeWithId("p", 1, sql));
            first.executeWithId("p", 2, "INSERT INTO events VALUES (100, now())");
        }

        assertThat(first.queryRows("SELECT count(*), count(DISTINCT at) FROM events"))
                .containsExactly(List.of(101L, 2L));
        assertThat(first.queryRows("SELECT count(at), count(DISTINCT at) FROM t"))
                .containsExactly(List.of(100L, 1L));
    }

    @Test
    void concurrentAttemptsShareOneEvaluation() {
        for (int round = 0; round < 5; round++) {
            long batchNumber = round;
            List<CompletableFuture<Long>> attempts = Stream.of(first, second, first, second)
                    .map(client -> CompletableFuture.supplyAsync(
                            () -> client.executeWithId(
                                    "p",
                                    batchNumber,
                                    "INSERT INTO t (k, n) SELECT k + (SELECT count(*) FROM t), 1 FROM t"),
                            Thread::startVirtualThread))
                    .toList();
            assertThat(attempts).extracting(CompletableFuture::join).containsOnly(100L << round);
        }

        assertTotals(3200, 3200);
    }

    @Test
    void repeatsAnEmptyResultAndSurvivesTheDropOfASourceTable() {
        first.execute("CREATE TABLE excluded (k BIGINT PRIMARY KEY)");
        String insert = "INSERT INTO t (k) SELECT k + 500 FROM excluded";
        String update = "UPDATE t SET n = n + 1 WHERE k NOT IN (SELECT k FROM excluded)";
        assertThat(first.executeWithId("p", 0, insert)).isZero();
        first.execute("INSERT INTO excluded VALUES (7)");
        assertThat(second.executeWithId("p", 0, insert)).isZero();
        interruptStatement(update);
        assertThat(first.executeWithId("p", 1, update)).isEqualTo(99);
        first.execute("DROP TABLE excluded");

        assertThat(second.executeWithId("p", 1, update)).isEqualTo(99);
        assertTotals(100, 199);
    }

    @Test
    void finalErrorChangesNothing() {
        first.execute("UPDATE t SET n = 2147483647 WHERE k = 50");
        List<String> statements = List.of(
                "UPDATE t SET n = n + 1",
                "DELETE FROM t WHERE 1000 / (k - 50) <> 0",
                "UPDATE t SET n = 5 WHERE n + 1 > 0",
                "INSERT INTO t (k, n) SELECT k + 1000, n + 1 FROM t");
        for (String sql : statements) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> first.executeWithId("p", 1, sql));
            assertTotals(100, 99L + Integer.MAX_VALUE);
        }
        first.execute("UPDATE t SET n = 1 WHERE k = 50");

        assertThat(second.executeWithId("p", 1, statements.getFirst())).isEqualTo(100);
    }

    @Test
    void reportsRowThatBecomesInvalidAfterTheCheck() {
        group.runBeforeNextStatementRecord(() -> second.execute("INSERT INTO t (k, n) VALUES (50, 2147483647)"));

        for (MergepoolClient client : List.of(first, second)) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 1, "UPDATE t SET n = n + 1"));
        }
        assertTotals(100, 99L + Integer.MAX_VALUE);
    }

    @Test
    void finalErrorStopsAnEarlierAttemptThatHasPassedItsCheck() {
        String sql = "UPDATE t SET n = n + 1";
        group.runBeforeNextStatementRecord(() -> {
            second.execute("INSERT INTO t (k, n) VALUES (50, 2147483647)");
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> second.executeWithId("p", 1, sql));
        });

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> first.executeWithId("p", 1, sql));
        assertTotals(100, 99L + Integer.MAX_VALUE);
    }

    @Test
    void appliesStatementsOfManyMegabytes() {
        group.drainNode("b");
        first.execute("CREATE TABLE pages (k BIGINT PRIMARY KEY, n INT, body VARCHAR) WITH (shard_count = 1)");
        String body = "x".repeat(200_000);
        String insert = "INSERT INTO pages SELECT k, 1 + 0 / (k - ?), CAST(? AS VARCHAR) FROM t ORDER BY k";
        String update = "UPDATE pages SET n = n + 1 + 0 / (k - ?), body = ?";
        String keyedUpdate =
                "UPDATE pages SET n = pages.n + 1 + 0 / (t.k - ?), body = u.body || ? FROM t, pages u WHERE t.k = pages.k AND u.k = t.k";
        for (String sql : List.of(insert, update, keyedUpdate)) {
            assertFails(ErrorCode.INVALID_ARGUMENT, () -> first.execute(sql, 99L, body));
            assertThat(first.executeWithId("p", 1, sql, 100L, body)).isEqualTo(100);
            assertThat(second.executeWithId("p", 1, sql, 100L, body)).isEqualTo(100);
        }

        assertThat(first.queryRows("SELECT count(*), min(n), max(n) FROM pages"))
                .containsExactly(List.of(100L, 3, 3));
        assertThat(first.execute("DELETE FROM pages WHERE body || k IN (SELECT body || k FROM pages WHERE k < 60)"))
                .isEqualTo(60);
    }

    @Test
    void storesEveryRequestThatIsNotARepeat() {
        assertThat(first.findLastBatchNumber("p")).isEmpty();
        for (int batchNumber = 1; batchNumber <= 5; batchNumber++) {
            ingestKeys(first, batchNumber, 100, 101);
        }
        ingestKeys(second, 1, 1000, 2000);
        ingestKeys(first, 5, 2000, 3000);
        assertThat(second.executeWithId("p", 5, "UPDATE t SET n = 2 WHERE k = 0"))
                .isOne();
        assertTotals(2101, 101);
        first.execute("DELETE FROM t WHERE k >= 100");
        group.drainNode("b");
        ingestKeys(first, 1, 1000, 2000);
        ingestKeys(second, 3, 100, 101);

        assertTotals(100, 101);
        assertThat(second.findLastBatchNumber("p", "t")).hasValue(5);
    }

    @Test
    void completesARefusedBatchAfterLaterOnes() {
        fillBacklog();
        assertFails(ErrorCode.RETRY_LATER, () -> ingestKeys(first, 1, 1000, 2000));
        group.drainNode("b");
        ingestKeys(first, 2, 2000, 3000);
        ingestKeys(first, 1, 1000, 2000);

        assertTotals(2100, 100);
    }

    @Test
    void lateRepeatLeavesARecreatedTableAlone() {
        List<String> statements = List.of("DELETE FROM t WHERE k IN (SELECT k FROM t)", "TRUNCATE t");
        statements.forEach(sql -> first.executeWithId("p", 1, sql));
        first.execute("DROP TABLE t");
        first.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT)");
        first.execute("INSERT INTO t VALUES (1, 1)");

        assertThat(statements).map(sql -> second.executeWithId("p", 1, sql)).containsExactly(100L, 0L);

        assertTotals(1, 1);
    }

    @Test
    void keyedUpdateKeepsConcurrentWrites() {
        group.runBeforeNextStatementRecord(() -> second.execute("UPDATE t SET n = 10 WHERE k = 0"));
        assertThat(first.executeWithId("p", 1, "UPDATE t SET n = n + (SELECT count(*) FROM t u WHERE u.k = t.k)"))
                .isEqualTo(100);
        assertTotals(100, 99 * 2 + 11);

        group.runBeforeNextStatementRecord(() -> second.execute("UPDATE t SET n = 1000 WHERE k = 0"));
        assertThat(first.executeWithId("p", 2, "DELETE FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.k = t.n)"))
                .isEqualTo(99);
        assertTotals(1, 1000);
    }

    @Test
    void acknowledgesARepeatAtTheBacklogBound() {
        String sql = "UPDATE t SET n = n + 2000000000";
        first.executeWithId("p", 1, sql);
        fillBacklog();

        assertThat(second.executeWithId("p", 1, sql)).isEqualTo(100);
        assertTotals(100, 200_000_000_100L);
    }

    @Test
    void stalledAttemptLeavesARecreatedTableAlone() {
        group.runBeforeNextStatementRecord(() -> {
            second.executeWithId("p", 1, "TRUNCATE t");
            second.execute("DROP TABLE t");
            second.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT)");
            second.execute("INSERT INTO t VALUES (1, 1)");
        });

        assertThat(first.executeWithId("p", 1, "TRUNCATE t")).isZero();
        assertTotals(1, 1);
    }

    @Test
    void recognizesARepeatAfterItsColumnIsDroppedAndAdded() {
        BigIntVector keys = new BigIntVector("k", first.getAllocator());
        BigIntVector values = new BigIntVector("n", first.getAllocator());
        keys.setSafe(0, 500);
        values.setSafe(0, 7);
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys, values)) {
            rows.setRowCount(1);
            first.ingest("t", rows, "p", 1);
            Stream.of("DELETE FROM t", "ALTER TABLE t DROP COLUMN n", "ALTER TABLE t ADD COLUMN n INT")
                    .forEach(first::execute);
            second.ingest("t", rows, "p", 1);
        }

        assertTotals(0, 0);
    }

    /** INT, the first type of n, accepts no fraction. Its 15000 has the representation of 1.5 in the second type. */
    @ParameterizedTest
    @CsvSource({"7, 8", "1.5, 1.75", "15000, 1.5"})
    void recognizesARepeatAfterItsColumnGetsOtherTypes(double value, double otherValue) {
        BigIntVector keys = new BigIntVector("k", first.getAllocator());
        Float8Vector values = new Float8Vector("n", first.getAllocator());
        keys.setSafe(0, 500);
        values.setSafe(0, value);
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys, values)) {
            rows.setRowCount(1);
            if (value != Math.rint(value)) {
                replaceColumn("DECIMAL(12, 2)");
            }
            first.ingest("t", rows, "p", 1);
            first.execute("DELETE FROM t");
            for (String type : List.of("DECIMAL(18, 4)", "DOUBLE", "DECIMAL(30, 2)", "DECIMAL(12, 2)")) {
                replaceColumn(type);
                second.ingest("t", rows, "p", 1);
                assertThat(first.queryRows("SELECT k FROM t")).as(type).isEmpty();
            }

            values.setSafe(0, otherValue);
            second.ingest("t", rows, "p", 1);
        }

        assertThat(first.queryRows("SELECT CAST(n AS DOUBLE) FROM t")).containsExactly(List.of(otherValue));
    }

    @Test
    void ingestsThatAreEqualOnlyInFormerTypeAreTwoRequests() {
        first.execute("DELETE FROM t");
        ingestText(1, "08");
        first.execute("DELETE FROM t");
        replaceColumn("VARCHAR");
        ingestText(1, "08");
        assertThat(first.queryRows("SELECT n FROM t")).isEmpty();

        for (String text : List.of("7", "007", "7")) {
            ingestText(2, text);
        }
        assertThat(first.queryRows("SELECT n FROM t")).containsExactly(List.of("007"));

        first.execute("DELETE FROM t");
        replaceColumn("DECIMAL(12, 2)");
        ingestText(2, "007");
        assertThat(first.queryRows("SELECT n FROM t")).isEmpty();
    }

    private void ingestText(long batchNumber, String text) {
        BigIntVector keys = new BigIntVector("k", first.getAllocator());
        VarCharVector values = new VarCharVector("n", first.getAllocator());
        keys.setSafe(0, 500);
        values.setSafe(0, text.getBytes(StandardCharsets.UTF_8));
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys, values)) {
            rows.setRowCount(1);
            first.ingest("t", rows, "p", batchNumber);
        }
    }

    private void replaceColumn(String type) {
        Stream.of(
                        "ALTER TABLE t ADD replacement " + type,
                        "ALTER TABLE t DROP n",
                        "ALTER TABLE t RENAME replacement TO N")
                .forEach(first::execute);
    }

    @Test
    void repeatedDefinitionsLeaveLaterTablesAlone() {
        String create = "CREATE TABLE u (k BIGINT PRIMARY KEY)";
        for (MergepoolClient client : List.of(first, second)) {
            client.executeWithId("p", 1, "DROP TABLE IF EXISTS u");
            client.executeWithId("p", 2, create);
        }
        first.executeWithId("p", 3, "DROP TABLE u");
        second.executeWithId("p", 2, create);
        assertFails(ErrorCode.NOT_FOUND, () -> first.queryRows("SELECT * FROM u"));
        first.execute(create);
        first.execute("INSERT INTO u VALUES (1)");
        second.executeWithId("p", 3, "DROP TABLE u");

        assertThat(first.queryRows("SELECT * FROM u")).hasSize(1);
    }

    /** Has node b refuse {@code sql}, and then ends the backpressure. */
    private void interruptStatement(String sql) {
        List<List<Object>> totals = first.queryRows(TOTALS);
        group.runBeforeNextStatementRecord(this::fillBacklog);
        assertFails(ErrorCode.RETRY_LATER, () -> first.executeWithId("p", 1, sql));
        assertThat(first.queryRows(TOTALS)).isEqualTo(totals);
        group.drainNode("b");
    }

    /** Writes tombstones of absent keys until node b refuses even a single one. */
    private void fillBacklog() {
        for (int rowCount = 4096; rowCount >= 16; ) {
            if (!tryDeleteKeys(LongStream.range(-rowCount, 0))) {
                rowCount /= 4;
            }
        }
        long key = -1;
        while (tryDeleteKeys(LongStream.of(key))) {
            key--;
        }
    }

    /** Returns false if the batch is refused with RETRY_LATER. */
    private boolean tryDeleteKeys(LongStream keys) {
        try (BatchWriter writer = new BatchWriter(first, "t")) {
            keys.forEach(key -> writer.deleteRow(Map.of("k", key)));
        } catch (MergepoolException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.RETRY_LATER);
            return false;
        }
        return true;
    }

    private static void ingestKeys(MergepoolClient client, long batchNumber, int startKey, int endKey) {
        BigIntVector keys = new BigIntVector("k", client.getAllocator());
        IntStream.range(startKey, endKey).forEach(key -> keys.setSafe(key - startKey, key));
        keys.setValueCount(endKey - startKey);
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys)) {
            client.ingest("t", rows, "p", batchNumber);
        }
    }

    private static String formatRows(String rowFormat) {
        return IntStream.range(0, 100).mapToObj(rowFormat::formatted).collect(Collectors.joining(", "));
    }

    private void assertTotals(long rowCount, long sum) {
        assertThat(first.queryRows(TOTALS)).containsExactly(List.of(rowCount, rowCount, sum));
    }
}
