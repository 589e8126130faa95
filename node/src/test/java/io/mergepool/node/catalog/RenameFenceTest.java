package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.Column;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.ColumnNameReservation;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.protocol.TableWrite;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.testsupport.DetectsRemoval;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RenameFenceTest {
    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

    private final Catalog catalog = new Catalog("g", new InMemoryObjectStore(), loop);
    private final RunningOperations operations = new RunningOperations();
    private final CompletableFuture<ShardResults> ownerResults = new CompletableFuture<>();
    private final RenameFence fence = new RenameFence(_ -> ownerResults, catalog, operations);

    @BeforeEach
    void createTable() {
        StatementSyntax.CreateTable creation = (StatementSyntax.CreateTable)
                SqlParser.parseStatement("CREATE TABLE t (k INT PRIMARY KEY, state INT, new_state INT)")
                        .syntax();
        catalog.applyUpdate(
                null,
                (_, builder) -> builder.addTables(CatalogTable.newBuilder()
                        .setTableId(1)
                        .setName("live")
                        .setSchema(creation.schema().toMessage())));
        catalog.enableLookups(() -> true);
    }

    @Test
    void awaitsOperationDuringRenameAndRefusesOldNameAfterIt() {
        CatalogSnapshot pending =
                updateEntry(entry -> entry.setPendingRenameId(7).setPreviousName("staging"));

        assertAwaited(fence.executeOperations(createRequest("staging")), pending);
        updateEntry(entry -> entry.clearPreviousName().clearPendingRenameId());

        assertRefused(ErrorCode.PARTLY_APPLIED, createRequest("staging"));
        assertAccepted(createRequest("LIVE"));
    }

    @DetectsRemoval(SafetyRule.PREVIOUS_TABLE_NAME_ENDS_WITH_FIRST_ROUND)
    void refusesOlderNameDuringRenameAndPreviousNameInItsSecondRound() {
        ownerResults.complete(ShardResults.getDefaultInstance());

        updateEntry(entry -> entry.setPendingRenameId(7).setPreviousName("staging"));
        assertRefused(ErrorCode.PARTLY_APPLIED, createRequest("first"));
        updateEntry(CatalogTable.Builder::clearPreviousName);
        assertRefused(ErrorCode.PARTLY_APPLIED, createRequest("staging"));
    }

    @DetectsRemoval(SafetyRule.OWNER_REFUSES_FENCED_COLUMN_NAME)
    void awaitsAndRefusesColumnNameOnceItsReservationIsFenced() {
        ShardOperations request = createRequest("live", "k", "state");
        updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "new_state")));
        reserveName(false);

        assertAwaited(fence.executeOperations(request), reserveName(true));

        assertRefused(ErrorCode.PARTLY_APPLIED, request);
        assertAccepted(createRequest("live", "k", Column.createHiddenName(1), "state"));
        updateEntry(entry -> entry.clearColumnNameReservations().setColumnNames(2, "state"));
        assertRefused(ErrorCode.PARTLY_APPLIED, request);
        assertAccepted(createRequest("live", "k", Column.createHiddenName(1), "new_state"));
    }

    @DetectsRemoval({
        SafetyRule.FENCED_RESERVATION_REMOVES_COMPETITORS,
        SafetyRule.COLUMN_NAME_REQUIRES_FENCED_RESERVATION
    })
    void onlyLastFencedRenameGetsContestedColumnName() {
        ownerResults.complete(ShardResults.getDefaultInstance());
        CatalogSnapshot snapshot =
                updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "new_state")));
        TableAlteration reversal = createRename(1, "old_state");
        TableAlteration replacement = createRename(2, "new_state");

        updateEntry(entry -> TableAlterations.reserveName(snapshot, entry, reversal, true));
        updateEntry(entry -> TableAlterations.reserveName(snapshot, entry, replacement, true));

        assertRefused(ErrorCode.PARTLY_APPLIED, createRequest("live", "k", "state"));
        assertThatThrownBy(() -> updateEntry(
                        entry -> TableAlterations.completeAlteration(snapshot, entry, reversal, Long.MAX_VALUE)))
                .hasMessageContaining("conflicts with the column name state");
        CatalogSnapshot altered =
                updateEntry(entry -> TableAlterations.completeAlteration(snapshot, entry, replacement, Long.MAX_VALUE));
        assertThat(altered.getMessage().getTables(0).getColumnNamesList()).containsExactly("k", "old_state", "state");
    }

    @Test
    void ownReservationDoesNotOverrideReservationOfAnotherColumn() {
        ownerResults.complete(ShardResults.getDefaultInstance());
        TableDefinition resolved =
                catalog.getSnapshot().findTable(1).orElseThrow().definition();
        CatalogSnapshot snapshot =
                updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "new_state")));
        updateEntry(entry -> TableAlterations.reserveName(snapshot, entry, createRename(1, "old_state"), false));
        assertThat(catalog.getSnapshot().getActiveTable(resolved).findStaleName(resolved))
                .isEmpty();

        assertThat(reserveName(false).getActiveTable(resolved).findStaleName(resolved))
                .isPresent();
        reserveName(true);
        assertRefused(ErrorCode.PARTLY_APPLIED, createRequest("live", "k", "state"));
    }

    @Test
    void restoredReservationRequiresAnotherConfirmation() {
        updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "new_state")));
        TableAlteration replacement = createRename(2, "new_state");
        long firstVersion = fenceName(replacement);
        fenceName(createRename(1, "old_state"));
        long secondVersion = fenceName(replacement);

        assertThatThrownBy(() -> completeAlteration(replacement, firstVersion))
                .hasMessageContaining("conflicts with the column name state");
        // A concurrent attempt keeps the existing reservation.
        fenceName(replacement);
        assertThat(completeAlteration(replacement, secondVersion)
                        .getMessage()
                        .getTables(0)
                        .getColumnNamesList())
                .containsExactly("k", "old_state", "state");
    }

    /** Returns the resulting version of the catalog. */
    private long fenceName(TableAlteration alteration) {
        return updateEntry(entry -> TableAlterations.reserveName(catalog.getSnapshot(), entry, alteration, true))
                .getMessage()
                .getVersion();
    }

    private CatalogSnapshot completeAlteration(TableAlteration alteration, long confirmedVersion) {
        return updateEntry(entry ->
                TableAlterations.completeAlteration(catalog.getSnapshot(), entry, alteration, confirmedVersion));
    }

    @DetectsRemoval(SafetyRule.LEADER_CHECKS_COLUMN_NAMES)
    void leaderDeclinesAppendWithReplacedColumn() {
        updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "state")));
        LogRequest request = LogRequest.newBuilder()
                .setCommit(CommitRequest.newBuilder()
                        .addWrites(TableWrite.newBuilder()
                                .setTableId(1)
                                .setTableName("live")
                                .addAllColumnNames(List.of("k", "state"))
                                .addBatches(ShardBatch.newBuilder().setShardIndex(3))))
                .build();

        assertThat(fence.handleLogRequest(
                                request, _ -> CompletableFuture.completedFuture(LogResponse.getDefaultInstance()))
                        .join()
                        .getRefusal()
                        .getErrorCode())
                .isEqualTo(ErrorCode.NOT_FOUND.name());
    }

    @Test
    void awaitsAndRefusesFencedRequest() {
        ShardOperations request = createRequest("live");
        long requestHash = LedgerStates.createRequest(request.getRequestId()).getRequestHash();

        assertAwaited(
                fence.executeOperations(request), updateEntry(entry -> entry.addFencedRequestHashes(requestHash)));

        assertRefused(ErrorCode.PARTLY_APPLIED, request);
    }

    @Test
    void awaitsAndRefusesMutationOfDroppedColumnButAcceptsWrite() {
        ShardOperations write = createRequest("live", "k", "state");
        ShardOperations mutation = write.toBuilder()
                .setOperations(0, ShardOperation.newBuilder().setCheckedMutation(ByteString.EMPTY))
                .build();

        assertAwaited(
                fence.executeOperations(mutation),
                updateEntry(entry -> entry.addAllColumnNames(List.of("k", "", "new_state"))));

        assertRefused(ErrorCode.PARTLY_APPLIED, mutation);
        assertAccepted(write);
    }

    @Test
    void acceptsMutationWhoseSenderHasSeenRenameComplete() {
        ownerResults.complete(ShardResults.getDefaultInstance());
        ShardOperations mutation = createRequest("live", "k", "old_state", "state").toBuilder()
                .setOperations(0, ShardOperation.newBuilder().setCheckedMutation(ByteString.EMPTY))
                .build();
        updateEntry(entry -> entry.addAllColumnNames(List.of("k", "old_state", "new_state")));
        reserveName(false);
        assertRefused(ErrorCode.PARTLY_APPLIED, mutation);

        reserveName(true);

        assertAccepted(mutation);
    }

    @Test
    void acceptsWriteWhoseSenderHasSeenOneOfConcurrentAdditionsComplete() {
        ownerResults.complete(ShardResults.getDefaultInstance());
        for (int alterationId : List.of(1, 2)) {
            TableAlteration addition = TableAlteration.newBuilder()
                    .setAlterationId(alterationId)
                    .setNewName("added")
                    .setIgnoresExisting(true)
                    .setAddedColumn(
                            ColumnMessage.newBuilder().setKind(TypeKind.INT).setIsNullable(true))
                    .build();
            updateEntry(entry -> {
                TableAlterations.reserveColumn(entry, addition);
                TableAlterations.reserveName(catalog.getSnapshot(), entry, addition, true);
            });
        }

        assertAccepted(createRequest("live", "k", "state", "new_state", "added"));
    }

    @Test
    void refusalWithoutLeaseIsNotFinal() {
        ownerResults.complete(ShardResults.getDefaultInstance());
        catalog.enableLookups(() -> false);

        assertRefused(ErrorCode.UNAVAILABLE, createRequest("newer_name"));
    }

    private CatalogSnapshot updateEntry(Consumer<CatalogTable.Builder> change) {
        return catalog.applyUpdate(null, (_, builder) -> change.accept(builder.getTablesBuilder(0)));
    }

    private CatalogSnapshot reserveName(boolean isFenced) {
        return updateEntry(entry -> entry.putColumnNameReservations(
                2,
                ColumnNameReservation.newBuilder()
                        .setName("state")
                        .setIsFenced(isFenced)
                        .build()));
    }

    private void assertAwaited(CompletableFuture<ShardResults> running, CatalogSnapshot snapshot) {
        CompletableFuture<Void> confirmation = operations.awaitOutdatedOperations(_ -> true, snapshot);
        assertThat(confirmation).isNotDone();
        ownerResults.complete(ShardResults.getDefaultInstance());
        assertThat(confirmation).isDone();
        assertThat(running.join().getResultsList()).isEmpty();
    }

    private void assertAccepted(ShardOperations request) {
        assertThat(fence.executeOperations(request).join().getResultsList()).isEmpty();
    }

    private void assertRefused(ErrorCode expectedCode, ShardOperations request) {
        assertThat(fence.executeOperations(request).join().getResultsList())
                .extracting(ShardResult::getErrorCode)
                .containsExactly(expectedCode.name());
    }

    private static TableAlteration createRename(int columnIndex, String columnName) {
        return TableAlteration.newBuilder()
                .setAlterationId(columnIndex)
                .setRenamedColumnIndex(columnIndex)
                .setColumnName(columnName)
                .setNewName("state")
                .build();
    }

    private static ShardOperations createRequest(String tableName, String... columnNames) {
        return ShardOperations.newBuilder()
                .setTableId(1)
                .setTableName(tableName)
                .addAllColumnNames(List.of(columnNames))
                .setRequestId(RequestId.getDefaultInstance())
                .addOperations(ShardOperation.getDefaultInstance())
                .build();
    }
}
