package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.frontend.statement.Transaction;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CancelOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.value.Batches;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement never commits after its cancellation has been confirmed. */
@Timeout(120)
@SlowTest
class StatementCancellationTest {
    private static final String DELETE = "DELETE FROM t";

    @AutoClose
    private TestGroup group;

    private StorageNode node;
    private MergepoolClient client;
    private SqlServices services;
    private Session session;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        node = group.startNode("a");
        String token = group.createTenant("shop");
        client = group.connect(node, token);
        services = node.getSqlServices();
        session = services.createSession(node.getWarehouse().authenticateTenant(token), _ -> {}, () -> false);
        client.execute("CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (1)");
    }

    private List<QueryStatus> selectQueries(QuerySelection.Builder selection) {
        return group.getAdmin()
                .callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), selection.build())
                .getQueriesList();
    }

    private Optional<QueryStatus> findCommittingStatement() {
        return selectQueries(QuerySelection.newBuilder()).stream()
                .filter(status -> status.getProgress().getIsCommitting())
                .findAny();
    }

    private QueryStatus waitForCommittingStatement() throws InterruptedException {
        Optional<QueryStatus> status = findCommittingStatement();
        for (; status.isEmpty(); status = findCommittingStatement()) {
            Thread.sleep(20);
        }
        return status.get();
    }

    private CancelOutcome cancelStatement(QueryStatus status) {
        return selectQueries(QuerySelection.newBuilder()
                        .setQueryId(status.getQueryId())
                        .setCancels(true))
                .getFirst()
                .getCancelOutcome();
    }

    /** Sends a statement with an outdated snapshot, for whose next evaluation all others of table t then wait. */
    private void takePriority() {
        TableDefinition table =
                node.getCatalogLog().readTenant("shop").listTables().getFirst().definition();
        CommitRequest.Builder header = CommitRequest.newBuilder();
        header.getReadSetBuilder()
                .setStatementId(1)
                .setPriorityMillis(Duration.ofMinutes(10).toMillis())
                .addTablesBuilder()
                .setTableId(table.tableId())
                .setTableVersion(table.version())
                .addShardIndexes(0);
        RowBatch rows = new RowBatch(1, List.of(Batches.computeColumn(ColumnType.BIGINT, 1, _ -> 1L)), null);
        assertThatThrownBy(() -> session.commitRecord(List.of(new TableRows(table, rows)), null, header.build())
                        .join())
                .hasMessageContaining("conflicts");
    }

    private void releasePriority() {
        CommitRequest.Builder header = CommitRequest.newBuilder();
        header.getReadSetBuilder().setStatementId(1);
        session.commitRecord(List.of(), null, header.build()).join();
    }

    private void deleteInTransaction() {
        try (Transaction transaction = new Transaction(session)) {
            services.statements().addToTransaction(session, transaction, DELETE, new Object[0]);
            transaction.commitChanges();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DELETE, "COMMIT"})
    void withdrawsRecordThatWaitsAtLeader(String listedSql) throws InterruptedException {
        takePriority();
        CompletableFuture<?> deletion = CompletableFuture.runAsync(
                listedSql.equals(DELETE) ? () -> client.execute(DELETE) : this::deleteInTransaction,
                Thread::startVirtualThread);
        QueryStatus status = waitForCommittingStatement();
        assertThat(status.getSql()).isEqualTo(listedSql);

        // A busy machine may not confirm it in time.
        if (cancelStatement(status) != CancelOutcome.CANCEL_STOPPED) {
            deletion.exceptionally(_ -> null).join();
        }
        releasePriority();

        assertThatThrownBy(deletion::join).hasMessageContaining("query cancel");
        assertThat(client.queryRows("SELECT k FROM t")).hasSize(1);
        assertThat(client.execute(DELETE)).isOne();
    }

    @Test
    void sendsNoRecordAfterCancellation() {
        AtomicReference<CancelOutcome> outcome = new AtomicReference<>();
        group.runBeforeNextStatementRecord(
                () -> outcome.set(cancelStatement(findCommittingStatement().orElseThrow())));

        assertFails(ErrorCode.QUERY_LIMIT_EXCEEDED, () -> client.execute(DELETE));
        // The statement waited for the cancellation's answer, so it could still have ended with a retriable error.
        assertThat(outcome).hasValue(CancelOutcome.CANCEL_UNCONFIRMED);
        assertThat(client.queryRows("SELECT k FROM t")).hasSize(1);
    }

    @Test
    void doesNotConfirmCancellationOfLoggedRecord() throws InterruptedException {
        CompletableFuture<StoreGate> gate = new CompletableFuture<>();
        group.runBeforeNextStatementRecord(() -> gate.complete(group.holdRequests("putIfAbsent", "/slots/")));
        CompletableFuture<Long> rowCount =
                CompletableFuture.supplyAsync(() -> client.execute(DELETE), Thread::startVirtualThread);
        gate.join().arrival().join();

        CancelOutcome outcome = cancelStatement(waitForCommittingStatement());
        gate.join().release().complete(null);

        // The held slot may have been one without the record.
        boolean hasCommitted = rowCount.handle((_, error) -> error == null).join();
        assertThat(client.queryRows("SELECT k FROM t")).hasSize(hasCommitted ? 0 : 1);
        assertThat(outcome).isEqualTo(CancelOutcome.CANCEL_UNCONFIRMED);
    }
}
