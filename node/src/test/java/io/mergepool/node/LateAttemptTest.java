package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.SafetyRule;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest.TableDefinitionOptions;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt continues after another one has received a final error, and after that error's cause has ended. */
@Timeout(120)
@SlowTest
class LateAttemptTest {
    private TestGroup group;

    private MergepoolClient client;
    private LateResetProxy proxy;
    private FlightSqlClient flightClient;
    private String token;
    private CallOption headers;
    private CallOption headersWithoutId;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        StorageNode node = group.startNode("a");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        proxy = new LateResetProxy(GrpcChannels.parseAddress(node.getAddress()).getPort());
        flightClient = new FlightSqlClient(
                FlightClient.builder(client.getAllocator(), Location.forGrpcInsecure("127.0.0.1", proxy.getPort()))
                        .build());
        headers = new HeaderCallOption(createHeaders());
        FlightCallHeaders values = new FlightCallHeaders();
        values.insert("authorization", "Bearer " + token);
        headersWithoutId = new HeaderCallOption(values);
    }

    private FlightCallHeaders createHeaders() {
        FlightCallHeaders values = new FlightCallHeaders();
        values.insert("authorization", "Bearer " + token);

        values.insert("producer_id", "p");
        values.insert("batch_number", "1");
        return values;
    }

    @AfterEach
    void stopGroup() throws Exception {
        flightClient.close();
        proxy.close();
        group.close();
    }

    private static void assertStatus(FlightStatusCode expectedCode, LongSupplier attempt) {
        assertThatThrownBy(attempt::getAsLong)
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code()).isEqualTo(expectedCode));
    }

    /** The same bytes arrive twice: as a cancelled attempt, which must not write k = 1, and as a request that is sent again. */
    private void assertOnlyOpenCallApplies(LongSupplier attempt) throws InterruptedException {
        proxy.isCancelling = true;
        assertStatus(FlightStatusCode.CANCELLED, attempt);
        // The client sees nothing more of that attempt, which gets this time to write.
        Thread.sleep(1000);
        assertThat(client.queryRows("SELECT k FROM t")).isEmpty();

        assertThat(attempt.getAsLong()).isOne();
        assertThat(client.queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }

    @Test
    void cancelledStatementWithoutAttemptNumberChangesNothing() throws Exception {
        LongSupplier attempt = () -> flightClient.executeUpdate("INSERT INTO t VALUES (1)", headers);
        assertStatus(FlightStatusCode.NOT_FOUND, attempt);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertOnlyOpenCallApplies(attempt);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD added INT", "DROP amount", "RENAME amount TO total"})
    void cancelledAlterationChangesNothing(String alteration) throws Exception {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, amount INT)");
        List<List<Object>> initialColumns = client.queryRows("DESCRIBE t");
        LongSupplier attempt = () -> flightClient.executeUpdate("ALTER TABLE t " + alteration, headersWithoutId);

        proxy.isCancelling = true;
        assertStatus(FlightStatusCode.CANCELLED, attempt);
        // The client sees nothing more of that attempt, which gets this time to commit.
        Thread.sleep(1000);

        assertThat(client.queryRows("DESCRIBE t")).isEqualTo(initialColumns);
        assertThat(attempt.getAsLong()).isZero();
        assertThat(client.queryRows("DESCRIBE t")).isNotEqualTo(initialColumns);
    }

    @DetectsRemoval(SafetyRule.WRITE_WITHOUT_ID_FOLLOWS_PING)
    void cancelledInsertWithoutRequestIdChangesNothing() throws Exception {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");
        // The query returns once the shards are attached, so that a write needs no second attempt.
        assertThat(client.queryRows("SELECT k FROM t")).isEmpty();

        assertOnlyOpenCallApplies(() -> flightClient.executeUpdate("INSERT INTO t VALUES (1)", headersWithoutId));
    }

    @Test
    void cancelledStatementWithoutRequestIdChangesNothing() throws Exception {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertOnlyOpenCallApplies(
                () -> flightClient.executeUpdate("INSERT INTO t SELECT count(*) + 1 FROM t", headersWithoutId));
    }

    private long ingestRow(CallOption options) {
        IntVector keys = new IntVector("k", client.getAllocator());
        keys.setSafe(0, 1);
        keys.setValueCount(1);
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys)) {
            return flightClient.executeIngest(
                    rows,
                    new FlightSqlClient.ExecuteIngestOptions(
                            "t", TableDefinitionOptions.getDefaultInstance(), null, null, null),
                    options);
        }
    }

    @DetectsRemoval({SafetyRule.FINAL_ERROR_OF_BLIND_WRITE_IS_LOGGED, SafetyRule.LEADER_REPORTS_FAILED_ATTEMPTS})
    void finalErrorEndsIngestWithLowerAttemptNumber() {
        assertOnlyLaterAttemptApplies(this::ingestRow);
    }

    @Test
    void acknowledgedIngestEndsEarlierAttemptForLaterTable() {
        LongFunction<LongSupplier> attempts = attemptNumber -> {
            FlightCallHeaders values = createHeaders();
            values.insert("attempt_number", Long.toString(attemptNumber));
            values.insert("ends_earlier_attempts", Boolean.toString(attemptNumber == 2));
            return () -> ingestRow(new HeaderCallOption(values));
        };
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");
        assertThat(attempts.apply(2).getAsLong()).isOne();
        assertThat(attempts.apply(1).getAsLong()).isOne();
        client.execute("ALTER TABLE t RENAME TO published");
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertStatus(FlightStatusCode.INVALID_ARGUMENT, attempts.apply(1));

        assertThat(client.queryRows("SELECT k FROM t")).isEmpty();
        assertThat(attempts.apply(3).getAsLong()).isOne();
        assertThat(client.queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }

    @Test
    void finalErrorEndsInsertWithLowerAttemptNumber() {
        assertOnlyLaterAttemptApplies(options -> flightClient.executeUpdate("INSERT INTO t VALUES (1)", options));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = 10 / n",
                "DELETE FROM t WHERE 10 / n > 0",
                "INSERT INTO t SELECT k, 10 / n FROM t"
            })
    void finalErrorEndsCancelledAttemptOfStatementThatReadsRows(String sql) throws Exception {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
        client.execute("INSERT INTO t VALUES (1, 0)");
        LongSupplier attempt = () -> flightClient.executeUpdate(sql, headers);
        assertStatus(FlightStatusCode.INVALID_ARGUMENT, attempt);
        client.execute("UPDATE t SET n = 2");

        proxy.isCancelling = true;
        assertStatus(FlightStatusCode.CANCELLED, attempt);
        // The client sees nothing more of that attempt, which gets this time to write.
        Thread.sleep(1000);

        assertThat(client.queryRows("SELECT n FROM t")).containsExactly(List.of(2));
        assertThat(attempt.getAsLong()).isOne();
    }

    private void assertOnlyLaterAttemptApplies(ToLongFunction<CallOption> request) {
        LongFunction<LongSupplier> attempts = attemptNumber -> {
            FlightCallHeaders values = createHeaders();
            values.insert("attempt_number", Long.toString(Long.MAX_VALUE - 10 + attemptNumber));
            return () -> request.applyAsLong(new HeaderCallOption(values));
        };
        assertStatus(FlightStatusCode.NOT_FOUND, attempts.apply(4));
        assertStatus(FlightStatusCode.NOT_FOUND, attempts.apply(2));
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertStatus(FlightStatusCode.INVALID_ARGUMENT, attempts.apply(1));
        assertStatus(FlightStatusCode.INVALID_ARGUMENT, attempts.apply(3));

        assertThat(client.queryRows("SELECT k FROM t")).isEmpty();
        assertThat(attempts.apply(5).getAsLong()).isOne();
        assertThat(client.queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }

    @Test
    void cancelledIngestChangesNothing() throws Exception {
        LongSupplier attempt = () -> ingestRow(headers);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");
        assertThat(attempt.getAsLong()).isOne();
        client.execute("DROP TABLE t");
        assertStatus(FlightStatusCode.NOT_FOUND, attempt);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");

        assertOnlyOpenCallApplies(attempt);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE u (k INT PRIMARY KEY) | CREATE TABLE u (k INT PRIMARY KEY) | DROP TABLE u              | ALREADY_EXISTS
            ALTER TABLE t RENAME TO u          | CREATE TABLE u (k INT PRIMARY KEY) | DROP TABLE u              | ALREADY_EXISTS
            ALTER TABLE t ADD c INT            | ALTER TABLE t ADD c INT            | ALTER TABLE t DROP c      | ALREADY_EXISTS
            DROP TABLE t                       | ALTER TABLE t RENAME TO u          | ALTER TABLE u RENAME TO t | NOT_FOUND
            """)
    void definitionThatCatalogHasRefusedIsNotAppliedLater(
            String sql, String conflictSql, String correctionSql, ErrorCode expectedCode) {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY)");
        CompletableFuture<Void> finalError = new CompletableFuture<>();
        group.runBeforeNextStatementRecord(() -> {
            client.execute(conflictSql);
            assertFails(expectedCode, () -> client.executeWithId("p", 1, sql));
            client.execute(correctionSql);
            finalError.complete(null);
        });

        assertThatThrownBy(() -> client.executeWithId("p", 1, sql)).hasMessageContaining("has received a final error");

        assertThat(finalError).isCompleted();
        assertThat(client.queryRows("SHOW TABLES")).containsExactly(List.of("t"));
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.queryRows("SELECT c FROM t"));
        assertThat(client.executeWithId("p", 1, sql)).isZero();
    }
}
