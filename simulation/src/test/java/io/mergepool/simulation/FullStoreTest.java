package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.catalog.CatalogEditor;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullStoreTest {
    private static final BacklogBound BOUND = new BacklogBound(1000, 1L << 30, 10_000);

    private ScriptedCluster script = new ScriptedCluster(BOUND);

    @Test
    void dropsShardWhoseFlushCannotBeStored() {
        script.upsertRows(1, 1);
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.FAIL : Fault.NONE);

        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
    }

    @Test
    void refusesSmallWriteAndNeedsOnlyControlObjectsForTakeoverAndDrop() {
        script.upsertRows(1, 1);
        acceptOnlyControlObjects();

        CompletableFuture<Void> write =
                script.owner.writer.writeRows(SHARD, BatchCodec.encode(script.createUpserts(1, 1)), null);
        script.simulator.advanceTime(Duration.ofSeconds(20));

        assertThat(write.state()).isNotEqualTo(Future.State.SUCCESS);
        assertThat(script.cluster.bucket.listKeys("")).noneMatch(key -> key.endsWith(".delta"));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.owner.process.kill();
        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));
        assertThat(script.getManifest().getIsDropped()).isTrue();
    }

    @Test
    void stopsLoggingForStatementsThatChangeNoRow() {
        script.upsertRows(1, 1);
        script.compactFully();
        acceptOnlyControlObjects();
        repeatEmptyStatement();
        List<String> earlierSlotKeys = listSlotKeys();

        repeatEmptyStatement();

        assertThat(listSlotKeys()).isSubsetOf(earlierSlotKeys);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.cluster.bucket.releaseHeldRequests();
        script.simulator.advanceTime(ScriptedCluster.TIMEOUT);
        script.upsertRows(2, 2);
        script.verifyRows();
    }

    /** The entries of the claims exceed the size of a control object. */
    @Test
    void storesEntriesWithoutRowsInControlObjects() {
        List<ShardId> shards = IntStream.range(0, 100)
                .mapToObj(FullStoreTest::createOtherShardId)
                .toList();
        for (ShardId shard : shards) {
            script.createShard(shard, "tenant");
            script.simulator.waitForResult(script.owner.host.releaseShard(shard));
        }
        script.upsertRows(1, 1);
        script.compactFully();
        // A transient failure is no refusal, so the leader logs each claim as it arrives.
        script.cluster.bucket.setFaultScript(request -> request.key().contains("/slots/") ? Fault.FAIL : Fault.NONE);

        List<CompletableFuture<Void>> claims =
                shards.stream().map(script.owner::acquireShard).toList();
        script.simulator.advanceTime(Duration.ofSeconds(10));
        acceptOnlyControlObjects();
        script.simulator.advanceTime(Duration.ofSeconds(30));

        assertThat(claims).allMatch(CompletableFuture::isDone);
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void learnsRefusalFromLeaderOnAnotherNodeAndStillTruncates() {
        script.createTable();
        script.upsertRows(1, 1);
        script.compactFully();
        script.createShard(SHARD.toBuilder().setTableId(2).build(), "tenant");
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        acceptOnlyControlObjects();
        repeatEmptyStatement();
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("third");
        repeatEmptyStatement();
        List<String> earlierSlotKeys = listSlotKeys();

        repeatEmptyStatement();

        assertThat(listSlotKeys()).isSubsetOf(earlierSlotKeys);
        assertThatThrownBy(() -> script.simulator.waitForResult(script.changeRows(SHARD, _ -> false, Optional::of)))
                .hasMessageContaining("The object store refuses writes");
        script.dropPartitions(OptionalLong.empty());
        assertThat(script.queryRows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsPartitionsOfTableWithManyShardsAndColumns(boolean isTruncation) {
        TableEditor editor = script.owner.editor;
        script.simulator.waitForResult(editor.createTable(SHARD, CatalogEditor.MAX_SHARD_COUNT));
        script.createTable();
        script.upsertRows(1, 1, 17);
        script.compactFully();
        // The catalog stores each former name of a column, as it would the names of further columns.
        String columnName = script.cluster.table.schema().columns().getLast().name();
        for (int index = 0; index < 60; index++) {
            CatalogEdit.Builder edit = CatalogEdit.newBuilder();
            String newName = "c".repeat(60) + index;
            edit.getRenameColumnBuilder().setName(columnName).setNewName(newName);
            script.simulator.waitForResult(editor.commitEdit(SHARD, edit));
            columnName = newName;
        }
        TenantTable earlierTable = readTable();
        assertThat(earlierTable.getSerializedSize()).isGreaterThan(TransferClass.MAX_CONTROL_BYTES);
        script.cluster.bucket.setFaultScript(request -> request.smallUploadClass() != TransferClass.CRITICAL
                        && request.newObjectBytes() <= TransferClass.MAX_CONTROL_BYTES
                ? Fault.NONE
                : Fault.REFUSE);
        repeatEmptyStatement();

        CatalogEdit.Builder retention = CatalogEdit.newBuilder();
        retention.getSetRetentionBuilder().setRetentionDays(7);
        script.simulator.waitForResult(editor.commitEdit(SHARD, retention));
        script.dropPartitions(isTruncation ? OptionalLong.empty() : OptionalLong.of(0));

        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.owner.process.kill();
        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        assertThat(readTable().getRetentionDays()).isEqualTo(7);
        assertThat(readTable().getSchema()).isEqualTo(earlierTable.getSchema());
        assertThat(readTable().getColumnNamesList()).isEqualTo(earlierTable.getColumnNamesList());
        assertThat(readTable().getFormerColumnsList()).isEqualTo(earlierTable.getFormerColumnsList());
    }

    private TenantTable readTable() {
        return script.simulator
                .waitForResult(script.owner.host.getCatalogs().readCatalog(0))
                .listTenants()
                .getFirst()
                .findTable(SHARD.getTableId())
                .orElseThrow();
    }

    @Test
    void startsNodeAfterManyShardCreations() {
        limitControlObjects(50);

        for (int index = 0; index < 100; index++) {
            var _ = script.owner.host.createShard(
                    createOtherShardId(index), "tenant", "other", script.cluster.table.schema());
            script.simulator.advanceTime(Duration.ofMillis(100));
        }

        assertNodeStarts();
    }

    @Test
    void startsNodeAfterManyTruncations() {
        IntStream.range(0, 150).forEach(index -> script.createShard(createOtherShardId(index), "tenant"));
        script.createTable();
        limitControlObjects(50);

        for (int batchNumber = 1; batchNumber <= 100; batchNumber++) {
            var _ = script.commitPartitionDrop(OptionalLong.empty(), ScriptedCluster.createRequestId("p", batchNumber));
            script.simulator.advanceTime(Duration.ofSeconds(1));
        }

        assertNodeStarts();
    }

    private static ShardId createOtherShardId(int shardIndex) {
        return ShardId.newBuilder().setTableId(2).setShardIndex(shardIndex).build();
    }

    /** Simulates a full store without garbage, whose reserve has space for {@code objectCount} control objects. */
    private void limitControlObjects(int objectCount) {
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        SimulatedBucket bucket = script.cluster.bucket;
        int maxObjectCount = bucket.listKeys("").size() + objectCount;
        bucket.setFaultScript(request -> request.newObjectBytes() == 0
                        || (isControlRequest(request) && bucket.listKeys("").size() < maxObjectCount)
                ? Fault.NONE
                : Fault.REFUSE);
    }

    private void assertNodeStarts() {
        SimulatedNode node = script.cluster.startNode("second");
        script.simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(node.isRunning()).isTrue();
    }

    @Test
    void startsNodeWithinLimitedReserve() {
        limitControlObjects(50);

        assertNodeStarts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsPartitionsAndKeepsServing(boolean isTruncation) {
        script.upsertRows(1, 1, 17);
        script.compactFully();
        script.createTable();
        refuseDeltaFiles();
        script.upsertRows(2, 2, 18);
        script.simulator.advanceTime(Duration.ofSeconds(10));
        long epoch = script.getManifest().getEpoch();

        script.dropPartitions(isTruncation ? OptionalLong.empty() : OptionalLong.of(0));

        assertThat(script.getManifest().getEpoch()).isEqualTo(epoch);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));
    }

    @Test
    void reportsCompactionAsIncompleteUntilPartitionDropIsFlushed() {
        script.upsertRows(1, 1, 17);
        script.compactFully();
        script.createTable();
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith("/manifest") ? Fault.HOLD : Fault.NONE);
        script.dropPartitions(OptionalLong.of(0));

        assertThat(script.simulator
                        .waitForResult(script.owner.host.requestCompaction(SHARD, true, OptionalLong.empty()))
                        .isComplete())
                .isFalse();
        script.cluster.bucket.releaseHeldRequests();
        script.verifyRows();
    }

    /** Merges one row of each of two days in a table with a version column, and returns the file of the first day. */
    private String mergeRowsAndRefuseFlushes() {
        script = new ScriptedCluster(
                BOUND,
                TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY).addVersioning(Duration.ofDays(1)));
        script.upsertRows(5, 1, 17);
        script.compactFully();
        script.waitUntil(() -> script.listStoredFiles().equals(script.getLiveNames()));
        script.createTable();
        refuseDeltaFiles();
        assertThat(script.getLiveNames()).hasSize(2);
        return script.getLiveNames().getFirst();
    }

    private long readLastSequence() {
        try (ShardSnapshot snapshot = script.owner.host.acquireSnapshot(SHARD)) {
            return snapshot.getLastSequence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesFilesOfDroppedPartitionAlthoughAFlushIsRefused(boolean isOwnerRestarted) {
        String droppedName = mergeRowsAndRefuseFlushes();
        script.upsertRows(6, 1, 2, 18);
        script.simulator.advanceTime(Duration.ofSeconds(10));

        script.dropPartitions(OptionalLong.of(0));

        script.waitUntil(() -> !script.listStoredFiles().contains(droppedName));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        if (isOwnerRestarted) {
            script.restartOwner();
        }
        script.cluster.bucket.releaseHeldRequests();
        script.verifyRows();
    }

    /** The entry of a statement can name a sequence that an earlier owner has assigned. */
    @DetectsRemoval(SafetyRule.EARLY_DROP_KEEPS_SEQUENCES_OF_REPLAY)
    void keepsSequencesAfterDropOfFileThatHasMadeAnUnflushedRowLate() {
        mergeRowsAndRefuseFlushes();
        script.upsertRows(4, 1, 18);
        script.simulator.advanceTime(Duration.ofSeconds(10));
        script.dropPartitions(OptionalLong.of(0));
        script.simulator.advanceTime(Duration.ofSeconds(10));
        long lastSequence = readLastSequence();

        script.restartOwner();

        assertThat(readLastSequence()).isEqualTo(lastSequence);
        script.cluster.bucket.releaseHeldRequests();
        script.verifyRows();
    }

    @Test
    void deletesFileThatHasMadeAnUnflushedRowLate() {
        String droppedName = mergeRowsAndRefuseFlushes();
        script.upsertRows(4, 1, 18);

        script.dropPartitions(OptionalLong.of(0));

        script.simulator.advanceTime(ScriptedCluster.TIMEOUT);
        assertThat(script.listStoredFiles()).doesNotContain(droppedName);
    }

    @Test
    @ExpectedFailure("The file's other rows need a new file, which a full store refuses")
    void freesSpaceOfPartitionThatSharesItsFile() {
        script.upsertRows(1, 1, 17);
        script.requestCompaction(false);
        String sharedName = script.getLiveNames().getFirst();
        script.createTable();
        acceptOnlyControlObjects();

        script.dropPartitions(OptionalLong.of(0));

        script.simulator.advanceTime(ScriptedCluster.TIMEOUT);
        assertThat(script.listStoredFiles()).doesNotContain(sharedName);
    }

    /** The first flush ends before the drop, so its swap keeps only the selection of the later rows. */
    @Test
    void keepsSequencesAfterFlushOfSomeRowsBeforeDrop() {
        String droppedName = mergeRowsAndRefuseFlushes();
        // Unlike a refusal, a failure stops no writes.
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.FAIL : Fault.NONE);
        script.upsertRows(4, 1, 18, 19);
        script.simulator.advanceTime(Duration.ofSeconds(10));
        script.upsertRows(3, 2, 17, 1, 20, 18);
        script.dropPartitions(OptionalLong.of(0));
        refuseDeltaFiles();
        script.waitUntil(() -> !script.getLiveNames().contains(droppedName));
        long lastSequence = readLastSequence();
        Map<Long, TestTable.Row> rows = script.queryRows();
        long flushedSequence = script.getManifest().getFlushedSequence();

        script.cluster.bucket.setFaultScript(request ->
                request.key().endsWith(".delta") && script.getManifest().getFlushedSequence() > flushedSequence
                        ? Fault.REFUSE
                        : Fault.NONE);
        script.waitUntil(() -> script.getManifest().getFlushedSequence() > flushedSequence);
        assertThat(script.getManifest().getAppliedRows().getLoggedRowCount()).isEqualTo(5);
        script.restartOwner();

        assertThat(readLastSequence()).isEqualTo(lastSequence);
        assertThat(script.queryRows()).isEqualTo(rows);
        script.cluster.bucket.releaseHeldRequests();
        script.waitUntil(() -> !script.getManifest().hasAppliedRows());
        script.restartOwner();
        assertThat(script.queryRows()).isEqualTo(rows);
    }

    @Test
    void deletesTruncatedFilesAlthoughAFlushIsRefused() {
        script.upsertRows(1, 1);
        script.compactFully();
        // The fault refuses the deletion of the merged delta file too.
        script.waitUntil(() -> script.listStoredFiles().equals(script.getLiveNames()));
        script.createTable();
        refuseDeltaFiles();
        script.upsertRows(2, 2);
        script.simulator.advanceTime(Duration.ofSeconds(10));

        script.dropPartitions(OptionalLong.empty());

        script.waitUntil(() -> script.listStoredFiles().isEmpty());
    }

    @Test
    void movesShardWithItsUnflushedRowsInTheLog() {
        script.upsertRows(1, 1, 2);
        refuseDeltaFiles();

        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.acquireOnNewNode("second");

        assertThat(script.getManifest().getFlushedSequence()).isZero();
        script.cluster.bucket.releaseHeldRequests();
        script.verifyRows();
    }

    @Test
    void servesAndDropsShardWithoutVersionRecordAndLeavesReserveUnused() {
        String key = stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();

        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
        assertThat(script.cluster.bucket.readObject(key)).isEmpty();
    }

    @Test
    void createsVersionRecordOnceStoreHasSpace() {
        String key = stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();
        script.acquireOnNewNode("second");
        assertThat(script.cluster.bucket.readObject(key)).isEmpty();

        script.cluster.bucket.releaseHeldRequests();
        script.upsertRows(1, 2);
        script.requestCompaction(false);

        assertThat(script.cluster.bucket.readObject(key)).isPresent();
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.FLUSH_CREATES_VERSION_RECORD_IN_FULL_STORE)
    void createsVersionRecordWithFlush() {
        reportsRollbackOfFlushOrTruncationInFullStore(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRollbackOfFlushOrTruncationInFullStore(boolean isTruncation) {
        String manifestKey = BucketLayout.getManifestKey(SHARD);
        script.createTable();
        stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();
        script.acquireOnNewNode("second");
        byte[] earlierManifest = script.cluster.bucket.readObject(manifestKey).orElseThrow();
        if (isTruncation) {
            script.dropPartitions(OptionalLong.empty());
            script.waitUntil(() -> script.getLiveNames().isEmpty());
            script.simulator.advanceTime(Duration.ofSeconds(1));
            script.cluster.bucket.removeListener(script.cluster.bucketChecker);
        } else {
            script.upsertRows(1, 2);
            script.requestCompaction(false);
        }
        script.owner.process.kill();
        script.putObject(manifestKey, earlierManifest);

        SimulatedNode node = script.startNode("third");

        assertThatThrownBy(() -> script.simulator.waitForResult(node.acquireShard(SHARD)))
                .hasMessageContaining(manifestKey + " has been rolled back");
    }

    /** Leaves the shard as format version 2 stored it, and returns the record's key. */
    private String stopOwnerAndDeleteVersionRecord() {
        String key = BucketLayout.getManifestVersionKey(SHARD);
        script.upsertRows(1, 1);
        script.simulator.waitForResult(script.owner.host.stop());
        script.cluster.bucket.getContents().delete(List.of(key)).join();
        return key;
    }

    private void refuseObjectsOutsideReserve() {
        script.cluster.bucket.setFaultScript(
                request -> request.newObjectBytes() > TransferClass.MAX_CONTROL_BYTES ? Fault.REFUSE : Fault.NONE);
    }

    private void acceptOnlyControlObjects() {
        script.cluster.bucket.setFaultScript(request -> isControlRequest(request) ? Fault.NONE : Fault.REFUSE);
    }

    private static boolean isControlRequest(SimulatedBucket.Request request) {
        return request.smallUploadClass() == TransferClass.CONTROL
                && request.newObjectBytes() <= TransferClass.MAX_CONTROL_BYTES;
    }

    private List<String> listSlotKeys() {
        return script.cluster.bucket.listKeys("").stream()
                .filter(key -> key.contains("/slots/"))
                .toList();
    }

    private void repeatEmptyStatement() {
        for (int index = 0; index < 30; index++) {
            script.waitUntil(script.changeRows(SHARD, _ -> false, Optional::of)::isDone);
            script.simulator.advanceTime(Duration.ofSeconds(1));
        }
    }

    private void refuseDeltaFiles() {
        script.cluster.bucketChecker.allowEarlyDrops();
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.REFUSE : Fault.NONE);
    }
}
