package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.frontend.statement.ProducerPool;
import io.mergepool.frontend.statement.SessionCatalog;
import io.mergepool.frontend.statement.StatementStore;
import io.mergepool.frontend.statement.UpdateEvaluator;
import io.mergepool.frontend.statement.UpdateExecution;
import io.mergepool.frontend.statement.UpdateServices;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Warehouse;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts of a statement under a scripted clock, with scripted responses of the shards. */
class UpdateExecutionTest {
    private static final RequestId REQUEST_ID =
            RequestId.newBuilder().setProducerId("weekly").setBatchNumber(1).build();

    private static final String DIVISION_SQL = "INSERT INTO t (k) SELECT 10 / n FROM t";

    /** Its row is too large for the record, so it is staged as one part. */
    private static final String STAGED_SQL = "INSERT INTO texts SELECT k, '%s' FROM t".formatted("x".repeat(300_000));

    /** Supplies the error that replaces the response to the next applied change. */
    private final AtomicReference<Supplier<MergepoolException>> nextError = new AtomicReference<>();

    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private boolean failsProducerWrites;
    private final StatementStore store = new StatementStore(
            Reflection.newProxy(
                    ObjectStore.class,
                    (_, method, arguments) -> failsProducerWrites
                                    && method.getName().startsWith("put")
                                    && arguments[0].toString().contains("/producers/")
                            ? CompletableFuture.failedFuture(new IOException("The connection was reset"))
                            : method.invoke(bucket, arguments)),
            "statements/",
            () -> now);
    private SqlServerFixture server;
    private boolean isCancelled;

    /** If set, the next applied mutation reports one changed row and one skipped row, and then this runs. */
    private Runnable afterSkippedRow;

    private boolean isTokenRotated;

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate("CREATE TABLE t (k BIGINT PRIMARY KEY, n INT, at TIMESTAMP)");
        server.executeUpdate("INSERT INTO t (k, n) VALUES (1, 0)");
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
    }

    private long executeUpdate(String sql, RequestId requestId) {
        return createAttempt(sql, requestId).executeUpdate();
    }

    /** The attempt has read the statement's record when this returns. */
    private UpdateExecution createAttempt(String sql, RequestId requestId) {
        Warehouse warehouse = Reflection.newProxy(Warehouse.class, (_, method, arguments) -> {
            if (isTokenRotated && method.getName().equals("findTable")) {
                throw new MergepoolException(ErrorCode.UNAUTHENTICATED, "The token was rotated");
            }
            Object result;
            try {
                result = method.invoke(server.warehouse, arguments);
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
            if (afterSkippedRow != null && method.getName().equals("mutateShards")) {
                afterSkippedRow.run();
                afterSkippedRow = null;
                return CompletableFuture.completedFuture(
                        Map.of(0, new ShardOutcome(1, true, null, 1, List.of(ByteString.copyFromUtf8("key")))));
            }
            Supplier<MergepoolException> error =
                    method.getName().matches("write|mutateShards") ? nextError.getAndSet(null) : null;
            return error == null ? result : CompletableFuture.failedFuture(error.get());
        });
        Session session = new Session(
                warehouse, server.queries, SqlLimits.createDefault(), server.memory, "acme", () -> isCancelled);
        return new UpdateExecution(
                session,
                new UpdateServices(store, new ProducerPool()),
                requestId,
                OptionalLong.empty(),
                () -> CompletableFuture.completedFuture(null),
                time -> new UpdateEvaluator(session, sql)
                        .toPlannedUpdate(StatementPlanner.planStatement(
                                SqlParser.parseStatement(sql),
                                new SessionCatalog(session),
                                Collections.singletonList(new Object[0]),
                                time)));
    }

    private static void assertFails(ErrorCode expectedCode, Runnable call) {
        assertThatThrownBy(call::run)
                .matches(error -> MergepoolException.hasCode(error, expectedCode), "has code " + expectedCode);
    }

    /** The router reports only the refusal of its second call if the response to the first one is lost. */
    @ParameterizedTest
    @ValueSource(strings = {"UPDATE t SET n = n + 1", "INSERT INTO t (k, n) SELECT k, n + 1 FROM t"})
    void statementWithoutRequestIdWaitsOutARefusalThatHidesItsChange(String sql) throws Exception {
        nextError.set(() -> new MergepoolException(ErrorCode.RETRY_LATER, "The backlog is at its bound"));

        executeUpdate(sql, null);

        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
    }

    @Test
    void statementIsNotPlannedAgainAfterItsChange() throws Exception {
        nextError.set(() -> new MergepoolException(ErrorCode.NOT_FOUND, "The table was replaced by its copy"));

        assertFails(ErrorCode.NOT_FOUND, () -> executeUpdate("UPDATE t SET n = n + 1", null));

        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renameBeforeSecondEvaluationIsAppliedReportsChangedRows(boolean hasRequestId) {
        afterSkippedRow = this::renameTable;

        assertThatThrownBy(() -> executeUpdate("UPDATE t SET n = n + 1", hasRequestId ? REQUEST_ID : null))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.PARTLY_APPLIED))
                .hasMessageContainingAll("changed at least 1 rows", "was renamed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenRotationBeforeSecondEvaluationIsAppliedReportsChangedRows(boolean hasRequestId) {
        afterSkippedRow = () -> isTokenRotated = true;

        assertThatThrownBy(() -> executeUpdate("UPDATE t SET n = n + 1", hasRequestId ? REQUEST_ID : null))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE))
                .hasMessageContainingAll("changed at least 1 rows", "was rotated");
    }

    @Test
    void repeatOfFullyAppliedRecordReturnsRowCountAfterRename() throws Exception {
        String sql = "INSERT INTO t (k, n) SELECT k, n + 1 FROM t";
        nextError.set(() -> new MergepoolException(ErrorCode.UNAVAILABLE, "The response was lost"));
        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(sql, REQUEST_ID));
        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
        renameTable();

        assertThat(executeUpdate(sql, REQUEST_ID)).isEqualTo(1);
    }

    @Test
    void guardIsNotEvaluatedForRowThatNoLongerMatches() throws Exception {
        server.warehouse.afterScan = _ -> {
            server.warehouse.afterScan = _ -> {};
            executeUpdate("INSERT INTO t (k, n) VALUES (1, 50)", null);
        };

        assertThat(executeUpdate("""
                UPDATE t SET n = CASE WHEN 100 / (50 - n) > 1 THEN (SELECT max(7 / u.k) FROM t u WHERE u.k = t.k) END
                WHERE n <> 50""", null)).isZero();
        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("50");
    }

    /** Makes each lookup return table t under another name. */
    private void renameTable() {
        TableDefinition table = server.warehouse.findTable("acme", "t").orElseThrow();
        server.warehouse.staleTable = new TableDefinition("acme", "renamed", table.tableId(), table.schema(), 1);
    }

    @Test
    void repeatOfAnInterruptedUpdateKeepsItsTime() throws Exception {
        String sql = "UPDATE t SET at = now()";
        server.warehouse.writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "The owner has stopped");
        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(sql, REQUEST_ID));
        server.warehouse.writeError = null;
        server.warehouse.appliedRequestIds.clear();
        now = now.plusSeconds(60);

        executeUpdate(sql, REQUEST_ID);

        assertThat(server.queryText("SELECT at FROM t")).isEqualTo("2027-01-01T00:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO t (k, n) SELECT k, n + 1 FROM t", "UPDATE t SET at = now()"})
    void lastBatchNumberCoversCommittedStatementThatWasNotApplied(String sql) {
        server.warehouse.writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "The owner has stopped");

        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(sql, REQUEST_ID));

        assertThat(findLastBatchNumber()).hasValue(REQUEST_ID.getBatchNumber());
    }

    @DetectsRemoval(SafetyRule.BATCH_NUMBER_IS_STORED_BEFORE_RECORD)
    void recordIsNotCommittedUnlessBatchNumberIsStored() throws Exception {
        String sql = "INSERT INTO t (k, n) SELECT 2, n FROM t WHERE k = 1";
        failsProducerWrites = true;
        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(sql, REQUEST_ID));
        failsProducerWrites = false;
        assertThat(findLastBatchNumber()).isEmpty();
        executeUpdate("UPDATE t SET n = 5 WHERE k = 1", null);

        executeUpdate(sql, REQUEST_ID);

        assertThat(server.queryText("SELECT n FROM t WHERE k = 2")).isEqualTo("5");
    }

    private OptionalLong findLastBatchNumber() {
        return store.readProducerNumbers("acme", REQUEST_ID.getProducerId()).findLastBatchNumber("t");
    }

    /** Leaves the committed record of {@link #STAGED_SQL} unapplied, and returns the key of its part. */
    private String interruptStagedStatement() throws Exception {
        server.executeUpdate("CREATE TABLE texts (k BIGINT PRIMARY KEY, content VARCHAR)");
        server.warehouse.writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "The owner has stopped");
        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(STAGED_SQL, REQUEST_ID));
        server.warehouse.writeError = null;
        server.warehouse.appliedRequestIds.clear();
        return bucket.list("statements/").join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/parts/"))
                .findFirst()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsMissingOrDamagedPartAsFinalError(boolean isMissing) throws Exception {
        String key = interruptStagedStatement();
        (isMissing ? bucket.delete(List.of(key)) : bucket.put(key, ByteBuffer.allocate(50))).join();

        for (int index = 0; index < 2; index++) {
            assertThatThrownBy(() -> executeUpdate(STAGED_SQL, REQUEST_ID))
                    .hasMessageContainingAll(key, "0 of its 1 parts", "may have applied more")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.PARTLY_APPLIED));
        }
        assertThat(server.queryText("SELECT count(*) FROM texts")).isEqualTo("0");
    }

    @Test
    void returnsRowCountOfAnotherAttemptThatHasDeletedThePart() throws Exception {
        String key = interruptStagedStatement();
        UpdateExecution slowAttempt = createAttempt(STAGED_SQL, REQUEST_ID);
        executeUpdate(STAGED_SQL, REQUEST_ID);
        assertThat(bucket.get(key).join()).isEmpty();

        assertThat(slowAttempt.executeUpdate()).isEqualTo(1);
        assertThat(executeUpdate(STAGED_SQL, REQUEST_ID)).isEqualTo(1);
    }

    /** The warehouse never forgets a request id. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredRequestIdStartsANewRequest(boolean isRecordDeleted) throws Exception {
        String sql = "INSERT INTO t (k, n) SELECT k, n + 1 FROM t";
        for (int expectedValue = 1; expectedValue <= 3; expectedValue++) {
            executeUpdate(sql, REQUEST_ID);
            now = now.plus(Duration.ofHours(24));
            executeUpdate(sql, REQUEST_ID);
            assertThat(server.queryText("SELECT n FROM t")).isEqualTo(Integer.toString(expectedValue));

            now = now.plus(Duration.ofHours(1));
            for (int index = 0; isRecordDeleted && index < 256; index++) {
                store.deleteExpiredObjects(now.plus(StatementStore.SWEEP_INTERVAL.multipliedBy(index))
                        .toEpochMilli());
            }
        }
    }

    /** The warehouse has the id as format version 2 stored it. That version kept a record of this statement for a day. */
    @Test
    void expiredIdOfFormatVersion2StartsNewInsertOfQuery() throws Exception {
        server.warehouse.appliedRequestIds.add(REQUEST_ID);

        executeUpdate("INSERT INTO t (k, n) SELECT k, n + 1 FROM t", REQUEST_ID);

        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
    }

    @Test
    @ExpectedFailure("Format version 2 stored neither a record of this statement nor the time of its id")
    void expiredIdOfFormatVersion2StartsNewUpdate() throws Exception {
        server.warehouse.appliedRequestIds.add(REQUEST_ID);

        executeUpdate("UPDATE t SET n = n + 1", REQUEST_ID);

        assertThat(server.queryText("SELECT n FROM t")).isEqualTo("1");
    }

    @Test
    void abandonedAttemptWithoutNumberStaysAbortedIfItsCallIsCancelled() throws Exception {
        failStatementAndRemoveTheCause();
        isCancelled = true;

        assertFails(ErrorCode.UNAVAILABLE, () -> executeUpdate(DIVISION_SQL, REQUEST_ID));

        assertThat(server.queryText("SELECT count(*) FROM t")).isEqualTo("1");
    }

    @Test
    @ExpectedFailure(
            "Without attempt_number, a late attempt whose call stays open cannot be told from a request that is sent again")
    void abandonedAttemptWithoutNumberStaysAborted() throws Exception {
        failStatementAndRemoveTheCause();

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> executeUpdate(DIVISION_SQL, REQUEST_ID));
    }

    private void failStatementAndRemoveTheCause() throws Exception {
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> executeUpdate(DIVISION_SQL, REQUEST_ID));
        server.executeUpdate("UPDATE t SET n = 1");
    }
}
