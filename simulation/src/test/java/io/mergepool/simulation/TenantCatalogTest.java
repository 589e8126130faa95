package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogPrecondition;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardRead;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.DetectsRemoval;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The catalog starts with the table "orders", whose only shard is that of the scripted cluster. */
class TenantCatalogTest {
    private static final String STREAM_PREFIX = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0);
    private static final String PART_PREFIX = STREAM_PREFIX + "catalog/";
    private static final long TENANT_ID = "tenant".hashCode();

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private long editCount;

    TenantCatalogTest() {
        commitEdit("", edit -> edit.getCreateTenantBuilder().setTokenHash(CatalogClient.createTokenHash(1)));
        createTable("orders", 1);
    }

    @DetectsRemoval(SafetyRule.NEW_LEADER_REPLAYS_CATALOG_CHANGES)
    void recoversFromPartsCheckpointAndSlots() {
        createTables(2, 40);
        createTables(40, 41);
        createTable("last", 41);

        verifyCatalogOnNewLeader(41);
    }

    @Test
    void keepsLargePartDuringSmallEdits() {
        createTables(2, 300);
        String largeKey = bucket.listKeys(PART_PREFIX).getFirst();

        createTables(300, 310);

        assertThat(bucket.listKeys(PART_PREFIX)).startsWith(largeKey).hasSizeBetween(4, 6);
        verifyCatalogOnNewLeader(309);
    }

    @DetectsRemoval(SafetyRule.CATALOG_PARTS_HAVE_COPIES)
    void survivesLossOfOnePart() {
        createTables(2, 40);
        bucket.getContents().delete(bucket.listKeys(PART_PREFIX).subList(0, 1)).join();

        verifyCatalogOnNewLeader(39);
    }

    @Test
    void namesLostPartUntilItIsRestored() {
        createTables(2, 40);
        String key = bucket.listKeys(PART_PREFIX).getFirst();
        byte[] content = bucket.readObject(key).orElseThrow();
        bucket.getContents().delete(List.of(key, key + ".copy")).join();
        replaceLeader();

        assertThatThrownBy(this::readTenant)
                .hasMessageContaining(key)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        script.putObject(key, content);
        simulator.advanceTime(Duration.ofSeconds(5));
        assertThat(readTenant().getTablesCount()).isEqualTo(39);
    }

    @DetectsRemoval(SafetyRule.CATALOG_SWEEP_SKIPS_LATER_PARTS)
    void keepsPartThatIsWrittenDuringSweep() {
        bucket.setFaultScript(request ->
                request.operation() == Operation.LIST && request.key().startsWith(PART_PREFIX)
                        ? Fault.HOLD
                        : Fault.NONE);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        createTables(2, 40);
        bucket.setFaultScript(_ -> Fault.NONE);
        bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(1));

        verifyCatalogOnNewLeader(39);
    }

    @Test
    void erasesDeletedTenantAndRefusesItsCreation() {
        createTables(2, 40);
        commitEdit("", CatalogEdit.Builder::getDeleteTenantBuilder);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(bucket.listKeys(STREAM_PREFIX))
                .noneMatch(key -> new String(bucket.readObject(key).orElseThrow(), StandardCharsets.ISO_8859_1)
                        .contains("orders"));
        script.restartOwner();
        assertThatThrownBy(() -> commitEdit(
                        "", edit -> edit.getCreateTenantBuilder().setTokenHash(CatalogClient.createTokenHash(1))))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.NOT_FOUND));
    }

    @Test
    void dropsTablesAndDeletesTenantOnFullStore() {
        createTables(2, 200);
        bucket.setFaultScript(request -> request.newObjectBytes() > TransferClass.MAX_CONTROL_BYTES
                        || (request.newObjectBytes() > 0 && request.smallUploadClass() != TransferClass.CONTROL)
                ? Fault.REFUSE
                : Fault.NONE);
        script.restartOwner();

        IntStream.range(2, 200)
                .mapToObj(tableId -> sendEdit("table" + tableId, CatalogEdit.Builder::getDropTableBuilder))
                .toList()
                .forEach(simulator::waitForResult);
        verifyCatalogOnNewLeader(1);
        commitEdit("", CatalogEdit.Builder::getDeleteTenantBuilder);
        assertThat(script.owner.host.getCatalogs().getCatalog(0).isTenantDeleted("tenant", TENANT_ID))
                .isTrue();
    }

    @DetectsRemoval(SafetyRule.LEADER_CHECKS_CATALOG_PRECONDITION)
    void refusesWriteThatWasPlannedBeforeRename() {
        long plannedVersion = readTenant().getVersion();
        simulator.waitForResult(sendRow(1, plannedVersion));
        commitEdit("orders", edit -> edit.getRenameTableBuilder().setNewName("archive"));

        assertThatThrownBy(() -> simulator.waitForResult(sendRow(2, plannedVersion)))
                .hasMessageContaining("was renamed");
        // A repeat succeeds, because its original precedes the rename.
        simulator.waitForResult(sendRow(1, plannedVersion));
        simulator.waitForResult(sendRow(3, readTenant().getVersion()));
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(script.queryRows()).containsOnlyKeys(1L, 3L);
    }

    @DetectsRemoval(SafetyRule.SENDER_CONFIRMS_CATALOG_OF_REPEAT)
    void refusesClientRepeatThatWasPlannedBeforeRename() {
        long plannedVersion = readTenant().getVersion();
        simulator.waitForResult(sendClientRow(1, plannedVersion));
        commitEdit("orders", edit -> edit.getRenameTableBuilder().setNewName("archive"));

        assertThatThrownBy(() -> simulator.waitForResult(sendClientRow(1, plannedVersion)))
                .hasMessageContaining("was renamed");
        assertThat(simulator
                        .waitForResult(sendClientRow(1, readTenant().getVersion()))
                        .hasRowCount())
                .isTrue();
    }

    /** A final error would deny the rows that the lost call has stored. */
    @Test
    void reportsUnknownOutcomeIfTableIsRenamedBeforeResend() {
        long plannedVersion = readTenant().getVersion();
        SimulatedNode leader = script.owner;
        simulator.waitForResult(sendClientRow(1, plannedVersion));
        commitEdit("orders", edit -> edit.getRenameTableBuilder().setNewName("archive"));
        script.owner = script.startNode("second");
        readTenant();
        leader.process.kill();

        assertThatThrownBy(() -> simulator.waitForResult(sendClientRow(1, plannedVersion)))
                .hasMessageContaining("was renamed")
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
    }

    @DetectsRemoval(SafetyRule.CATALOG_REFUSAL_WAITS_FOR_EDITS)
    void revealsNoEditBeforeItIsDurable() {
        long plannedVersion = readTenant().getVersion();
        bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().contains("/slots/") ? Fault.HOLD : Fault.NONE);
        var _ = sendEdit("orders", CatalogEdit.Builder::getDropTableBuilder);
        simulator.advanceTime(Duration.ofMillis(200));
        CompletableFuture<CommitOutcome> write = sendRow(1, plannedVersion);
        simulator.advanceTime(Duration.ofMillis(500));

        assertThat(write).isNotDone();
        assertThat(readTenant().getTablesCount()).isOne();
        bucket.setFaultScript(_ -> Fault.NONE);
        bucket.releaseHeldRequests();
        assertThatThrownBy(() -> simulator.waitForResult(write)).hasMessageContaining("was dropped");
    }

    @DetectsRemoval(SafetyRule.POSITION_WAITS_FOR_CATALOG_REPLICA)
    void ownerHasEveryEditBelowItsReadPosition() {
        SimulatedNode leader = script.owner;
        simulator.waitForResult(leader.host.releaseShard(ScriptedCluster.SHARD));
        script.acquireOnNewNode("second");
        ShardHost owner = script.owner.host;
        script.owner = leader;

        for (int tableId = 2; tableId < 10; tableId++) {
            createTable("table" + tableId, tableId);
            try (ShardRead read = owner.beginRead(List.of(ScriptedCluster.SHARD))) {
                assertThat(simulator.<Long>waitForResult(read.holdPosition()
                                .thenApply(
                                        _ -> owner.getCatalogs().getCatalog(0).getVersion())))
                        .isEqualTo(editCount);
            }
        }
    }

    @Test
    void nodeWithoutShardsLearnsOfEditWithinOneSecond() {
        TenantCatalogs catalogs = script.startNode("second").host.getCatalogs();
        simulator.waitForResult(catalogs.readCatalog(0));
        List<Long> versions = new ArrayList<>();
        catalogs.addChangeListener(
                streamIndex -> versions.add(catalogs.getCatalog(streamIndex).getVersion()));

        commitEdit("", edit -> edit.getSetTokenBuilder().setTokenHash(CatalogClient.createTokenHash(2)));
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(versions).containsExactly(3L);
    }

    private CompletableFuture<CommitOutcome> sendRow(long rowId, long catalogVersion) {
        return script.owner.host.commitRecord(
                0, createRowRequest(rowId, catalogVersion).build(), _ -> {});
    }

    /** The record of an ingest with a client's request id has a table_name. */
    private CompletableFuture<CommitOutcome> sendClientRow(long rowId, long catalogVersion) {
        CommitRequest.Builder request = createRowRequest(rowId, catalogVersion);
        request.getRecordBuilder().setTableName("orders");
        return script.owner.host.commitRecord(0, request.build(), _ -> {});
    }

    private CommitRequest.Builder createRowRequest(long rowId, long catalogVersion) {
        CommitRequest request = script.owner.writer.createRequest(
                Map.of(ScriptedCluster.SHARD, BatchCodec.encode(script.createUpserts(1, rowId))),
                ScriptedCluster.createRequestId("producer", rowId));
        return request.toBuilder()
                .setCatalogPrecondition(CatalogPrecondition.newBuilder().setCatalogVersion(catalogVersion));
    }

    private CompletableFuture<CommitOutcome> sendEdit(String tableName, Function<CatalogEdit.Builder, ?> change) {
        CommitRequest.Builder request = CommitRequest.newBuilder();
        var _ = change.apply(request.getCatalogEditBuilder().setTableName(tableName));
        request.getRecordBuilder()
                .setTenantName("tenant")
                .setTenantId(TENANT_ID)
                .setRequest(RequestIdentity.newBuilder().setBatchNumber(++editCount))
                .setOutcome(CommitOutcome.newBuilder().setRowCount(0));
        return script.owner.host.commitRecord(0, request.build(), _ -> {});
    }

    private void commitEdit(String tableName, Function<CatalogEdit.Builder, ?> change) {
        simulator.waitForResult(sendEdit(tableName, change));
    }

    private void createTable(String name, long tableId) {
        simulator.waitForResult(sendCreation(name, tableId));
    }

    private CompletableFuture<CommitOutcome> sendCreation(String name, long tableId) {
        return sendEdit(
                name,
                edit -> edit.getCreateTableBuilder()
                        .setTableId(tableId)
                        .setShardCount(1)
                        .setSchema(script.cluster.table.schema().toMessage()));
    }

    /** Also waits for a checkpoint. */
    private void createTables(int startTableId, int endTableId) {
        IntStream.range(startTableId, endTableId)
                .mapToObj(tableId -> sendCreation("table" + tableId, tableId))
                .toList()
                .forEach(simulator::waitForResult);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
    }

    private TenantCatalog readTenant() {
        return simulator
                .waitForResult(script.owner.host.getCatalogs().readCatalog(0))
                .findTenant("tenant", TENANT_ID)
                .orElseThrow()
                .getMessage();
    }

    /** The new node has no shard. */
    private void replaceLeader() {
        script.owner.process.kill();
        script.owner = script.startNode("successor");
    }

    private void verifyCatalogOnNewLeader(int expectedTableCount) {
        TenantCatalog expected = readTenant();
        replaceLeader();
        assertThat(readTenant()).isEqualTo(expected);
        assertThat(expected.getTablesCount()).isEqualTo(expectedTableCount);
    }
}
