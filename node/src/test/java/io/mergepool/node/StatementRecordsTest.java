package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.routing.BatchRouter;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.TableRows;
import io.mergepool.shard.ShardHost;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All attempts of a statement agree, whatever happens to names, schema and time between them. */
@Timeout(120)
@SlowTest
class StatementRecordsTest {
    @TempDir
    private Path directory;

    private TestGroup group;
    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory);
        node = group.startNode("a");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (1, 100)");
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE t SET n = n + 10 WHERE k = 1", "DELETE FROM t", "INSERT INTO t VALUES (1, 7)"})
    void repeatAfterTableSwapChangesNothing(String sql) {
        assertThat(client.executeWithId("p", 1, sql)).isOne();
        Stream.of(
                        "CREATE TABLE rebuilt (k BIGINT PRIMARY KEY, n INT)",
                        "INSERT INTO rebuilt VALUES (1, 500)",
                        "ALTER TABLE t RENAME TO retired",
                        "ALTER TABLE rebuilt RENAME TO t")
                .forEach(client::execute);

        assertThat(client.executeWithId("p", 1, sql)).isOne();
        assertThat(client.queryRows("SELECT n FROM t")).containsExactly(List.of(500));
    }

    @Test
    void rerunOfScriptSkipsItsCompletedStatementsAndRunsTheRest() {
        List<String> script = List.of(
                "INSERT INTO t VALUES (2, 200)",
                "ALTER TABLE t ADD COLUMN note VARCHAR",
                "CREATE TABLE scratch (k BIGINT PRIMARY KEY)",
                "INSERT INTO scratch SELECT k FROM t",
                "TRUNCATE scratch",
                "UPDATE t SET n = n + 1 WHERE k = 1",
                "DROP TABLE scratch",
                "ALTER TABLE t RENAME n TO amount",
                "UPDATE t SET amount = amount * 2");
        for (int statementCount : List.of(script.size() - 1, script.size())) {
            for (int index = 0; index < statementCount; index++) {
                client.executeWithId("p", index, script.get(index));
            }
        }

        assertThat(client.queryRows("SELECT amount FROM t ORDER BY k")).containsExactly(List.of(202), List.of(400));
    }

    @Test
    void repeatAfterAddColumnRevivesNoRow() {
        client.execute(IntStream.range(0, 180)
                .mapToObj("c%d BIGINT"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE pages (k BIGINT PRIMARY KEY, ", ")")));
        // The rows fill one part almost completely, and exceed it with further columns.
        String sql = IntStream.range(0, 10_000)
                .mapToObj("(%d)"::formatted)
                .collect(Collectors.joining(", ", "INSERT INTO pages (k) VALUES ", ""));
        client.executeWithId("p", 1, sql);
        client.execute("DELETE FROM pages");
        IntStream.range(180, 212).forEach(index -> client.execute("ALTER TABLE pages ADD c%d BIGINT".formatted(index)));

        assertThat(client.executeWithId("p", 1, sql)).isEqualTo(10_000);
        assertThat(client.queryRows("SELECT count(*) FROM pages")).containsExactly(List.of(0L));
    }

    @Test
    void overlappingAttemptsWriteOneVersion() {
        client.execute(
                "CREATE TABLE feed (k BIGINT PRIMARY KEY, at TIMESTAMP, writer VARCHAR) WITH (version_column = at)");
        String sql = "INSERT INTO feed VALUES (1, now(), (SELECT 'first'))";
        group.runBeforeNextStatementRecord(() -> {
            client.executeWithId("p", 1, sql);
            client.execute("INSERT INTO feed SELECT k, at, 'second' FROM feed");
        });
        client.executeWithId("p", 1, sql);

        assertThat(client.queryRows("SELECT writer FROM feed")).containsExactly(List.of("second"));
    }

    @Test
    void unknownOutcomeStaysUnknownAfterTheDropOfOneWrittenTable() {
        client.execute("CREATE TABLE staging (k BIGINT PRIMARY KEY, n INT)");
        ShardHost hostWithLostResponse = Reflection.newProxy(ShardHost.class, (_, _, _) -> {
            client.execute("DROP TABLE staging");
            return CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, "No response"));
        });
        TenantCredential caller = node.getCatalog()
                .getSnapshot()
                .findCredential(Secrets.hashToken(token))
                .orElseThrow();
        List<TableRows> writes =
                node.getWarehouse().authenticateTenant(token).getWarehouse().readCatalog().listTables().stream()
                        .map(table -> new TableRows(
                                table, new RowBatchBuilder(table.schema().getColumnTypes()).build()))
                        .toList();

        CompletableFuture<CommitOutcome> outcome = new BatchRouter(
                        node.getCatalog(), hostWithLostResponse, null, Duration.ofMinutes(1), Runnable::run)
                .commitRecord(
                        caller,
                        writes,
                        RequestId.newBuilder().setProducerId("p").build(),
                        CommitRequest.getDefaultInstance());

        assertThat(writes).hasSize(2);
        assertThat(client.queryRows("SHOW TABLES")).containsExactly(List.of("t"));
        assertThat(GrpcErrors.toMergepoolException(outcome.exceptionNow()).getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void statementWhoseTableIsDroppedBeforeItsCommitIsPlannedAgain() {
        group.runBeforeNextStatementRecord(() -> Stream.of(
                        "DROP TABLE t", "CREATE TABLE t (k BIGINT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)")
                .forEach(client::execute));

        assertThat(client.execute("UPDATE t SET n = n + 1")).isOne();
        assertThat(client.queryRows("SELECT n FROM t")).containsExactly(List.of(1));
    }

    @Test
    void updateFailsWhileStoreOutageLasts() {
        group.runBeforeNextStatementRecord(() -> group.disconnectedNodeNames.add("a"));

        assertThatThrownBy(() -> client.executeWithId("p", 1, "UPDATE t SET n = n + 1"))
                .hasMessageContaining("log was unavailable")
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
    }

    @Test
    void refusedRenameIsEvaluatedAgain() {
        client.execute("CREATE TABLE live (k BIGINT PRIMARY KEY, n INT)");
        String sql = "ALTER TABLE t RENAME TO live";
        assertFails(ErrorCode.ALREADY_EXISTS, () -> client.executeWithId("p", 1, sql));
        Stream.of(
                        "ALTER TABLE t RENAME TO archive",
                        "CREATE TABLE t (k BIGINT PRIMARY KEY, n INT)",
                        "INSERT INTO t VALUES (1, 7)",
                        "DROP TABLE live")
                .forEach(client::execute);
        client.executeWithId("p", 1, sql);

        assertThat(client.queryRows("SELECT live.n, archive.n FROM live, archive"))
                .containsExactly(List.of(7, 100));
    }

    @Test
    void lastBatchNumberCoversRequestsThatWroteNoRow() {
        List<String> statements = List.of(
                "INSERT INTO t SELECT * FROM t WHERE k < 0",
                "ALTER TABLE t ADD COLUMN note VARCHAR",
                "CREATE TABLE u (k BIGINT PRIMARY KEY)",
                "INSERT INTO u VALUES (1)",
                "DROP TABLE u",
                "DROP TABLE IF EXISTS u");
        for (int index = 0; index < statements.size(); index++) {
            client.executeWithId("p", index, statements.get(index));
            assertThat(client.findLastBatchNumber("p"))
                    .as(statements.get(index))
                    .hasValue(index);
        }
        assertThat(client.findLastBatchNumber("p", "T")).hasValue(1);

        try (VectorSchemaRoot noRows = VectorSchemaRoot.of(new BigIntVector("k", client.getAllocator()))) {
            client.ingest("t", noRows, "p", 9);
        }
        assertThat(client.findLastBatchNumber("p")).hasValue(9);
    }

    @Test
    void updateThatMakesOneRowTooLargeChangesNothing() {
        client.execute(IntStream.range(0, 90)
                .mapToObj("c%d VARCHAR"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (k BIGINT PRIMARY KEY, a VARCHAR, ", ")")));
        client.execute("INSERT INTO wide (k, a) VALUES (0, ?)", "x".repeat(1_000_000));
        for (long key = 1; key < 10; key++) {
            client.execute("INSERT INTO wide (k, a) VALUES (?, 'a')", key);
        }
        String sql = IntStream.range(0, 90)
                .mapToObj("c%d = a"::formatted)
                .collect(Collectors.joining(", ", "UPDATE wide SET ", ""));

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.execute(sql));
        assertThat(client.queryRows("SELECT count(c0) FROM wide")).containsExactly(List.of(0L));
    }

    @Test
    void updateThatMultipliesSizeOfEveryRowIsAppliedInSlices() {
        client.execute(IntStream.range(0, 20)
                .mapToObj("c%d VARCHAR"::formatted)
                .collect(Collectors.joining(
                        ", ", "CREATE TABLE copies (k BIGINT PRIMARY KEY, a VARCHAR, ", ") WITH (shard_count = 1)")));
        client.execute(IntStream.range(0, 100)
                .mapToObj(key -> "(%1$d, '%1$d%2$s')".formatted(key, "x".repeat(10_000)))
                .collect(Collectors.joining(", ", "INSERT INTO copies (k, a) VALUES ", "")));

        client.execute(IntStream.range(0, 20)
                .mapToObj("c%d = a"::formatted)
                .collect(Collectors.joining(", ", "UPDATE copies SET ", "")));

        assertThat(client.queryRows("SELECT count(*) FROM copies WHERE c0 = a AND c19 = a"))
                .containsExactly(List.of(100L));
    }

    @Test
    void deleteThatExceedsALimitForOneRowChangesNothing() {
        client.execute("CREATE TABLE rules (k BIGINT PRIMARY KEY, pattern VARCHAR) WITH (shard_count = 4)");
        client.execute("INSERT INTO rules VALUES (0, ?)", "%" + "x".repeat(2000) + "%");
        for (long key = 1; key < 10; key++) {
            client.execute("INSERT INTO rules VALUES (?, 'a%')", key);
        }

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.execute("DELETE FROM rules WHERE 'abc' LIKE pattern"));
        assertThat(client.queryRows("SELECT count(*) FROM rules")).containsExactly(List.of(10L));
    }
}
