package io.mergepool.simulation;

import static io.mergepool.simulation.LogDamage.RECORD_COPY_KEY;
import static io.mergepool.simulation.LogDamage.RECORD_KEY;
import static io.mergepool.simulation.LogDamage.SLOT_PREFIX;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.protocol.WalObject;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing, damaged or foreign object fails the shard with its name, and nothing is lost once it is restored. */
class LogDamageTest {
    private static final int ROW_COUNT = 40;
    private static final String MANIFEST_KEY = BucketLayout.getManifestKey(SHARD);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;

    /** Logs each row in a slot of its own, kills the node before it flushes, and returns the keys of those slots. */
    private List<String> crashWithUnflushedRows(Duration idleDuration) {
        return crashWithUnflushedRows(() -> simulator.advanceTime(idleDuration));
    }

    private List<String> crashWithUnflushedRows(Runnable taskBeforeCrash) {
        simulator.advanceTime(Duration.ofSeconds(1));
        List<String> earlierKeys = bucket.listKeys(SLOT_PREFIX);
        for (int id = 0; id < ROW_COUNT; id++) {
            script.upsertRows(1, id);
        }
        taskBeforeCrash.run();
        script.owner.process.kill();
        assertThat(script.getLiveNames()).isEmpty();
        return bucket.listKeys(SLOT_PREFIX).stream()
                .filter(key -> !earlierKeys.contains(key))
                .toList();
    }

    private Map<String, byte[]> readObjects(String prefix) {
        return bucket.listKeys(prefix).stream()
                .collect(Collectors.toMap(
                        Function.identity(), key -> bucket.readObject(key).orElseThrow()));
    }

    private void deleteObjects(List<String> keys) {
        bucket.getContents().delete(keys).join();
    }

    private void deleteSlot(String key) {
        deleteObjects(List.of(key, LogDamage.getCopyKey(key)));
    }

    private void replaceSlot(String key, byte[] body) {
        script.putObject(key, body);
        script.putObject(LogDamage.getCopyKey(key), body);
    }

    /** Asks for the shard for 45 s, as the node's reconciler does. */
    private void acquireShardRepeatedly() {
        for (int index = 0; index < 90; index++) {
            var _ = script.owner.acquireShard(SHARD);
            simulator.advanceTime(Duration.ofMillis(500));
        }
    }

    private void assertFailsOnNewNode(String key) {
        script.owner = script.startNode("second");
        acquireShardRepeatedly();

        assertThatThrownBy(script::queryRows)
                .hasMessageContaining(key)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
    }

    private void assertFailsUntilRestored(String key, Runnable damage) {
        byte[] content = bucket.readObject(key).orElseThrow();
        damage.run();
        assertFailsOnNewNode(key);

        script.putObject(key, content);
        acquireShardRepeatedly();
        script.verifyRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 30, ROW_COUNT - 2})
    void reportsMissingSlot(int index) {
        String key = crashWithUnflushedRows(Duration.ZERO).get(index);

        assertFailsUntilRestored(key, () -> deleteSlot(key));
    }

    @DetectsRemoval(SafetyRule.STREAM_RECORD_PROVES_GAP_COMMITTED)
    void reportsMissingLastSlotOfIdleStream() {
        String key = crashWithUnflushedRows(Duration.ofMillis(700)).getLast();

        assertFailsUntilRestored(key, () -> deleteSlot(key));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, ROW_COUNT})
    void recoversMissingLastSlotsAfterImmediateCrash(int slotCount) {
        deleteObjects(crashWithUnflushedRows(Duration.ZERO).subList(ROW_COUNT - slotCount, ROW_COUNT));

        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @Test
    @ExpectedFailure("The bucket equals one in which the crash preceded the slot")
    void reportsLossOfBothObjectsOfLastSlotAfterImmediateCrash() {
        String key = crashWithUnflushedRows(Duration.ZERO).getLast();
        deleteSlot(key);

        assertFailsOnNewNode(key);
    }

    /** Waits until the log is trimmed, kills the owner, and leaves {@code earlierManifest} without a version record. */
    private void assertRollbackWithVersionRecordFails(byte[] earlierManifest) {
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.owner.process.kill();
        bucket.removeListener(script.cluster.bucketChecker);
        List<String> fileNames = script.listStoredFiles();
        script.putObject(MANIFEST_KEY, earlierManifest);
        deleteObjects(List.of(BucketLayout.getManifestVersionKey(SHARD)));

        assertFailsOnNewNode(MANIFEST_KEY);
        assertThat(script.listStoredFiles()).containsAll(fileNames);
    }

    @DetectsRemoval(SafetyRule.OWNER_COUNTS_CHANGES)
    void reportsManifestThatIsRolledBackWithItsVersionRecord() {
        assertRollbackWithVersionRecordFails(flushTwice());
    }

    @Test
    void reportsManifestFromBeforePartitionDropWithoutVersionRecord() {
        script.upsertRows(1, 1, 17);
        script.requestCompaction(false);
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        script.dropPartitions(OptionalLong.of(0));

        assertRollbackWithVersionRecordFails(earlierManifest);
    }

    /** The next claim has the attachment of the last owner, whose entries the leader takes its own for. */
    @DetectsRemoval(SafetyRule.LEADER_COMPARES_CHANGE_COUNT)
    void reportsManifestOfPreviousEpochWithoutVersionRecord() {
        reportsManifestOfEarlierEpochWithoutVersionRecord(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void reportsManifestOfEarlierEpochWithoutVersionRecord(int restartCount) {
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        for (int index = 0; index < restartCount; index++) {
            script.restartOwner();
        }
        flushTwice();

        assertRollbackWithVersionRecordFails(earlierManifest);
    }

    @Test
    @ExpectedFailure("Format version 2 stored no copy, so the bucket equals one in which the crash preceded the slot")
    void reportsLossOfLastSlotOfFormatVersion2() {
        String key = crashWithLogOfFormatVersion2().getLast();
        deleteObjects(List.of(key));

        assertFailsOnNewNode(key);
    }

    @Test
    void reportsManifestThatIsRolledBackBeforeFullStoreAcceptsItsVersionRecord() {
        String versionKey = BucketLayout.getManifestVersionKey(SHARD);
        simulator.waitForResult(script.owner.host.stop());
        deleteObjects(List.of(versionKey));
        bucket.setFaultScript(request ->
                request.key().equals(versionKey) && request.newObjectBytes() > 0 ? Fault.REFUSE : Fault.NONE);
        script.acquireOnNewNode("upgraded");
        byte[] earlierManifest = flushTwice();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.owner.process.kill();
        bucket.removeListener(script.cluster.bucketChecker);
        script.putObject(MANIFEST_KEY, earlierManifest);

        assertFailsOnNewNode(MANIFEST_KEY);
    }

    @Test
    void recoversDamagedSlotsFromTheirCopies() {
        crashWithUnflushedRows(Duration.ZERO).forEach(key -> script.putObject(key, new byte[50]));

        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @Test
    void recoversSlotWhoseReadsKeepFailing() {
        String key = crashWithUnflushedRows(Duration.ZERO).getLast();
        bucket.setFaultScript(
                request -> request.operation() == Operation.GET && request.key().equals(key) ? Fault.FAIL : Fault.NONE);

        script.acquireOnNewNode("second");

        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    /** Fails each GET of {@code keys}, and returns the number of those requests. */
    private AtomicInteger failReads(List<String> keys) {
        AtomicInteger requestCount = new AtomicInteger();
        bucket.setFaultScript(request -> {
            if (request.operation() != Operation.GET || !keys.contains(request.key())) {
                return Fault.NONE;
            }
            requestCount.incrementAndGet();
            return Fault.FAIL;
        });
        return requestCount;
    }

    /** A failing read proves no damage, even if the slot's other object is missing. */
    @DetectsRemoval(SafetyRule.FAILED_SLOT_READ_IS_NOT_DAMAGE)
    void reportsNoDamageForFailedSlotRead() {
        leaderEndsItsTermIfRecoveryCannotReadSlot(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderEndsItsTermIfRecoveryCannotReadSlot(boolean isCopyMissing) {
        String key = crashWithUnflushedRows(Duration.ZERO).getLast();
        String copyKey = LogDamage.getCopyKey(key);
        deleteObjects(isCopyMissing ? List.of(copyKey) : List.of());
        failReads(isCopyMissing ? List.of(key) : List.of(key, copyKey));
        CompletableFuture<Void> acquisition = startTakeover();

        simulator.advanceTime(Duration.ofSeconds(30));

        assertThat(readRecord().getTerm()).isGreaterThan(2);
        assertThat(acquisition).isNotDone();
        bucket.releaseHeldRequests();
        simulator.waitForResult(acquisition);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.UNREADABLE_SLOT_BLOCKS_NO_OTHER_REPLAY)
    void unreadableSlotBlocksOnlyShardsThatReplayIt() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        script.createShard(otherShard, "tenant");
        List<String> keys = crashWithUnflushedRows(() -> simulator.waitForResult(
                script.owner.writer.writeRows(otherShard, BatchCodec.encode(script.createUpserts(1, 1)), null)));
        AtomicInteger requestCount = failReads(List.of(keys.get(1), LogDamage.getCopyKey(keys.get(1))));
        CompletableFuture<Void> acquisition = startTakeover();
        script.waitUntil(() -> requestCount.get() > 0);

        simulator.waitForResult(script.owner.acquireShard(otherShard));
        requestCount.set(0);
        simulator.advanceTime(Duration.ofSeconds(30));

        assertThat(TestTable.readRows(simulator, script.owner.host.acquireSnapshot(otherShard)))
                .containsOnlyKeys(1L);
        // Two objects every 2 s, each with up to two hedges.
        assertThat(requestCount.get()).isBetween(2, 90);
        assertThat(readRecord().getTerm()).isEqualTo(2);
        assertThat(acquisition).isNotDone();
        bucket.releaseHeldRequests();
        simulator.waitForResult(acquisition);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    private CompletableFuture<Void> startTakeover() {
        String ownerId = script.getManifest().getOwnerId();
        script.owner = script.startNode("second");
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(ownerId));
        return script.owner.acquireShard(SHARD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesMissingObjectOfAdoptedSlot(boolean isCopyMissing) {
        String slotKey = crashWithUnflushedRows(Duration.ZERO).getLast();
        List<String> keys = List.of(slotKey, LogDamage.getCopyKey(slotKey));
        deleteObjects(List.of(isCopyMissing ? keys.getLast() : keys.getFirst()));
        script.acquireOnNewNode("second");
        script.owner.process.kill();
        assertThat(script.getLiveNames()).isEmpty();

        deleteObjects(List.of(isCopyMissing ? keys.getFirst() : keys.getLast()));
        script.acquireOnNewNode("third");

        script.verifyRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesLossOfAdoptedSlotWhoseOtherKeyHeldFence(boolean isCopyFenced) {
        String slotKey = crashWithUnflushedRows(Duration.ZERO).getLast();
        String copyKey = LogDamage.getCopyKey(slotKey);
        script.putObject(
                isCopyFenced ? copyKey : slotKey, StoredMessages.encodeVersion4Message(LogSlot.getDefaultInstance()));
        script.acquireOnNewNode("successor");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.owner.process.kill();
        assertThat(script.getLiveNames()).isEmpty();

        deleteObjects(List.of(isCopyFenced ? slotKey : copyKey));
        script.acquireOnNewNode("third");

        script.verifyRows();
    }

    @Test
    void acknowledgesNoWriteBeforeItsCopyIsStored() {
        bucket.setFaultScript(request -> request.key().startsWith(LogDamage.COPY_PREFIX) ? Fault.HOLD : Fault.NONE);
        CompletableFuture<Void> write =
                script.owner.writer.writeRows(SHARD, BatchCodec.encode(script.createUpserts(1, 1)), null);

        assertThat(simulator.runUntil(write::isDone, Duration.ofSeconds(2))).isFalse();

        bucket.releaseHeldRequests();
        simulator.waitForResult(write);
    }

    @Test
    void ignoresObjectsThatAreNotSlots() {
        String key = crashWithUnflushedRows(Duration.ZERO).getLast();
        script.putObject(SLOT_PREFIX, new byte[0]);
        script.putObject(key + ".backup", bucket.readObject(key).orElseThrow());

        script.acquireOnNewNode("second");
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(readRecord().getTerm()).isEqualTo(2);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, ROW_COUNT - 1})
    void reportsDamagedSlot(int index) {
        String key = crashWithUnflushedRows(Duration.ZERO).get(index);

        assertFailsUntilRestored(key, () -> replaceSlot(key, new byte[50]));
    }

    @DetectsRemoval(SafetyRule.SLOT_HOLDS_ITS_OWN_SECTIONS)
    void reportsSlotOfEarlierFormatVersionWithContentOfAnother() {
        List<String> keys = crashWithLogOfFormatVersion2();

        assertFailsUntilRestored(
                keys.get(10),
                () -> replaceSlot(keys.get(10), bucket.readObject(keys.get(9)).orElseThrow()));
    }

    @Test
    void reportsSlotWithContentOfAnother() {
        List<String> keys = crashWithUnflushedRows(Duration.ZERO);

        assertFailsUntilRestored(
                keys.get(10),
                () -> replaceSlot(keys.get(10), bucket.readObject(keys.get(9)).orElseThrow()));
    }

    private List<String> crashWithLogOfFormatVersion2() {
        List<String> keys = crashWithUnflushedRows(Duration.ZERO);
        deleteObjects(bucket.listKeys(LogDamage.COPY_PREFIX));
        for (String key : keys) {
            LogSlot slot =
                    StoredMessages.decodeMessage(key, bucket.readObject(key).orElseThrow(), LogSlot.parser());
            script.putObject(
                    key,
                    StoredMessages.encodeVersion4Message(
                            slot.toBuilder().clearCommittedEndSlot().build()));
        }
        return keys;
    }

    @DetectsRemoval(SafetyRule.IN_FLIGHT_LIMIT_PROVES_GAP_COMMITTED)
    void reportsMissingSlotOfFormatVersion2() {
        List<String> keys = crashWithLogOfFormatVersion2();

        assertFailsUntilRestored(keys.get(10), () -> deleteObjects(List.of(keys.get(10))));
    }

    @Test
    void endsLogAtFenceOfFormatVersion2() {
        String lastKey = crashWithUnflushedRows(Duration.ZERO).getLast();
        long endSlot = BucketLayout.parseSlot(lastKey) + 1;
        CRC32C checksum = new CRC32C();
        checksum.update(2);
        script.putObject(
                BucketLayout.getSlotKey(lastKey.substring(0, lastKey.lastIndexOf('-') + 1), endSlot),
                ByteBuffer.allocate(StoredMessages.FENCE_BYTES)
                        .put((byte) 2)
                        .putInt((int) checksum.getValue())
                        .array());

        script.acquireOnNewNode("second");

        assertThat(readRecord().getSegmentsList().getLast().getFirstSlot()).isEqualTo(endSlot);
        script.verifyRows();
    }

    private StreamRecord readRecord() {
        return StoredMessages.decodeMessage(
                RECORD_KEY, bucket.readObject(RECORD_KEY).orElseThrow(), StreamRecord.parser());
    }

    @Test
    void reportsMissingRecordAndCopy() {
        crashWithUnflushedRows(Duration.ZERO);

        assertFailsUntilRestored(RECORD_KEY, () -> deleteObjects(List.of(RECORD_KEY, RECORD_COPY_KEY)));
    }

    @Test
    void reportsDamagedRecordWithoutCopy() {
        crashWithUnflushedRows(Duration.ZERO);
        deleteObjects(List.of(RECORD_COPY_KEY));

        assertFailsUntilRestored(RECORD_KEY, () -> script.putObject(RECORD_KEY, new byte[50]));
    }

    @DetectsRemoval(SafetyRule.OUTDATED_STREAM_RECORD_IS_REFUSED)
    void reportsRecordThatIsRolledBackWithItsCopy() {
        Map<String, byte[]> earlierRecords = readObjects(RECORD_KEY);
        script.restartOwner();
        SimulatedNode successor = script.startNode("successor");
        crashWithUnflushedRows(Duration.ZERO);
        earlierRecords.forEach(script::putObject);
        script.owner = successor;

        acquireShardRepeatedly();

        assertThatThrownBy(script::queryRows).hasMessageContainingAll(RECORD_KEY, "newer than");
    }

    @Test
    void refusesToStartOnRecordFromBackupOfFormatVersion4() {
        byte[] earlierRecord = StoredMessages.encodeVersion4Message(readRecord());
        script.restartOwner();
        simulator.waitForResult(script.owner.host.stop());
        script.putObject(RECORD_KEY, earlierRecord);
        script.cluster.logDamage.expectDamage(RECORD_KEY);

        assertThatThrownBy(() -> simulator.waitForResult(script.cluster.startNode("third").startup))
                .hasMessageContainingAll(RECORD_KEY, "empty bucket");
    }

    @Test
    void reportsDamagedHomeStreamAndKeepsRowsOfFormerStream() {
        String recordKey = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 1) + "leader";
        script.upsertRows(1, 1);
        script.putObject(recordKey, new byte[50]);

        script.cluster.homeStreams = _ -> 1;
        script.owner.process.kill();
        assertFailsOnNewNode(recordKey);

        deleteObjects(List.of(recordKey));
        script.restartOwner();
        assertThat(script.getManifest().getLog().getStreamIndex()).isEqualTo(1);
        script.upsertRows(1, 2);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.STREAM_WITHOUT_FLUSHED_SHARD_IS_REFUSED)
    void reportsMissingStreamOfFlushedShard() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        script.owner.process.kill();
        // A later manifest proves the loss in two more ways.
        Manifest.Builder manifest = script.getManifest().toBuilder().clearLogChangeCount();
        manifest.getLogBuilder().clearHistoryId();
        script.putObject(MANIFEST_KEY, StoredMessages.encodeVersion4Message(manifest.build()));
        deleteObjects(bucket.listKeys(BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0)));

        assertFailsOnNewNode(RECORD_KEY);
    }

    @Test
    void opensShardWhoseOwnerFlushedAnEditBeforeItsFirstEntryWasLost() {
        ShardId shard = ShardId.newBuilder().setTableId(2).build();
        simulator.waitForResult(script.owner.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(script.owner.editor.createTable(shard, 1));
        simulator.waitForResult(script.owner.editor.commitRequest(
                shard,
                script.owner.editor.createPartitionDrop(
                        shard, OptionalLong.empty(), ScriptedCluster.createRequestId("truncation", 1))));
        bucket.setFaultScript(request -> request.operation() != SimulatedBucket.Operation.GET
                        && request.key().matches(".*/(slots|copies)/.*")
                ? SimulatedBucket.Fault.FAIL
                : SimulatedBucket.Fault.NONE);
        var _ = script.owner.acquireShard(shard);
        script.waitUntil(
                () -> script.cluster.bucketChecker.getManifest(shard).getLog().getNextSlot() > 0);
        script.owner.process.kill();
        bucket.setFaultScript(_ -> SimulatedBucket.Fault.NONE);
        script.restartOwner();

        assertThatCode(() -> simulator.waitForResult(script.owner.acquireShard(shard)))
                .doesNotThrowAnyException();
    }

    @Test
    void reportsMissingManifest() {
        crashWithUnflushedRows(Duration.ZERO);
        String key = BucketLayout.getManifestKey(SHARD);

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    /** The leader would forget a shard whose manifest is a dropped one, and trim its rows. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void reportsManifestOfAnotherShard(boolean isFormatVersion4, boolean isDropped) {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        script.createShard(otherShard, "tenant");
        if (isDropped) {
            simulator.waitForResult(script.owner.host.dropShard(otherShard));
        }
        crashWithUnflushedRows(Duration.ZERO);
        byte[] otherBody = isFormatVersion4
                ? StoredMessages.encodeVersion4Message(script.cluster.bucketChecker.getManifest(otherShard))
                : bucket.readObject(BucketLayout.getManifestKey(otherShard)).orElseThrow();
        byte[] body = bucket.readObject(MANIFEST_KEY).orElseThrow();
        script.putObject(MANIFEST_KEY, otherBody);

        assertFailsOnNewNode(MANIFEST_KEY);

        script.putObject(MANIFEST_KEY, body);
        acquireShardRepeatedly();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    /** Flushes two rows one after the other, and returns the manifest that has only the first. */
    private byte[] flushTwice() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        script.upsertRows(1, 2);
        script.requestCompaction(false);
        return earlierManifest;
    }

    @Test
    void reportsRolledBackManifest() {
        byte[] earlierManifest = flushTwice();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.owner.process.kill();

        assertFailsUntilRestored(MANIFEST_KEY, () -> script.putObject(MANIFEST_KEY, earlierManifest));
    }

    @Test
    void reportsManifestFromBeforeTruncation() {
        flushTwice();
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        script.dropPartitions(OptionalLong.empty());
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        bucket.removeListener(script.cluster.bucketChecker);
        script.owner.process.kill();
        script.putObject(MANIFEST_KEY, earlierManifest);

        assertFailsOnNewNode(MANIFEST_KEY);

        assertThat(bucket.readObject(MANIFEST_KEY)).contains(earlierManifest);
    }

    @DetectsRemoval(SafetyRule.SWAP_WAITS_FOR_VERSION_RECORD)
    void keepsRowsInLogUntilManifestVersionIsRecorded() {
        script.upsertRows(1, 1);
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        bucket.setFaultScript(request -> request.key().endsWith("/version") ? Fault.FAIL : Fault.NONE);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(1);
        script.owner.process.kill();
        bucket.releaseHeldRequests();
        bucket.removeListener(script.cluster.bucketChecker);
        script.putObject(MANIFEST_KEY, earlierManifest);

        script.owner = script.startNode("second");
        acquireShardRepeatedly();

        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @DetectsRemoval(SafetyRule.LEADER_RECORDS_MANIFEST_VERSION)
    void recordsManifestVersionBeforeTrimmingForCrashedOwner() {
        SimulatedNode leader = script.owner;
        script.createShard(SHARD.toBuilder().setShardIndex(1).build(), "tenant");
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("owner");
        script.upsertRows(1, 1);
        byte[] earlierManifest = bucket.readObject(MANIFEST_KEY).orElseThrow();
        bucket.setFaultScript(request ->
                request.processName().equals("owner") && request.key().endsWith("/version") ? Fault.FAIL : Fault.NONE);
        script.waitUntil(() -> script.getManifest().getFlushedSequence() == 1);
        script.owner.process.kill();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertFailsUntilRestored(MANIFEST_KEY, () -> script.putObject(MANIFEST_KEY, earlierManifest));
    }

    @DetectsRemoval(SafetyRule.OWNER_REPLACES_ROLLED_BACK_MANIFEST)
    void replacesRolledBackManifest() {
        runningOwnerReplacesRolledBackOrMissingManifest(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningOwnerReplacesRolledBackOrMissingManifest(boolean isMissing) {
        script.putObject(MANIFEST_KEY, flushTwice());
        deleteObjects(isMissing ? List.of(MANIFEST_KEY) : List.of());

        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @Test
    void dropsShardWhoseManifestIsRolledBack() {
        byte[] earlierManifest = flushTwice();
        script.owner.process.kill();
        script.putObject(MANIFEST_KEY, earlierManifest);
        assertFailsOnNewNode(MANIFEST_KEY);

        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION.multipliedBy(2));

        assertThat(script.getManifest().getIsDropped()).isTrue();
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesDamagedOrMissingVersionRecord(boolean isMissing) {
        String key = BucketLayout.getManifestVersionKey(SHARD);
        byte[] earlierManifest = flushTwice();
        script.putObject(key, new byte[50]);
        deleteObjects(isMissing ? List.of(key) : List.of());

        script.restartOwner();
        script.owner.process.kill();

        assertFailsUntilRestored(MANIFEST_KEY, () -> script.putObject(MANIFEST_KEY, earlierManifest));
    }

    /** Fails each GET of the version record until it is replaced, as a store does that has lost the body. */
    private void failVersionRecordReads() {
        String key = BucketLayout.getManifestVersionKey(SHARD);
        byte[] damagedBody = bucket.readObject(key).orElseThrow();
        bucket.setFaultScript(request -> request.operation() == Operation.GET
                        && request.key().equals(key)
                        && Arrays.equals(bucket.readObject(key).orElse(null), damagedBody)
                ? Fault.FAIL
                : Fault.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimsShardWhoseVersionRecordReadsKeepFailing(boolean isPadded) {
        if (isPadded) {
            script.upsertRows(1, 1);
        } else {
            flushTwice();
        }
        script.owner.process.kill();
        assertThat(bucket.readObject(BucketLayout.getManifestVersionKey(SHARD)).orElseThrow().length
                        > TransferClass.MAX_CONTROL_BYTES)
                .isEqualTo(isPadded);
        failVersionRecordReads();

        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.UNREADABLE_VERSION_RECORD_MATCHES_CHECKSUM)
    void claimsNoRolledBackManifestWhileVersionRecordReadsKeepFailing() {
        byte[] earlierManifest = flushTwice();
        script.owner.process.kill();
        script.putObject(MANIFEST_KEY, earlierManifest);
        failVersionRecordReads();

        script.owner = script.startNode("second");
        acquireShardRepeatedly();

        assertThat(bucket.readObject(MANIFEST_KEY)).contains(earlierManifest);
        assertThat(script.owner.host.getOwnedShards()).isEmpty();
    }

    @Test
    void checksManifestOfSilentShardOnceAtATime() {
        script.createShard(SHARD.toBuilder().setShardIndex(1).build(), "tenant");
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        String key = BucketLayout.getManifestVersionKey(SHARD);
        bucket.setFaultScript(request -> request.key().equals(key) ? Fault.HOLD : Fault.NONE);
        simulator.advanceTime(Duration.ofSeconds(30));
        int heldRequestCount = bucket.getHeldRequestCount();

        simulator.advanceTime(Duration.ofSeconds(30));

        assertThat(bucket.getHeldRequestCount()).isPositive().isEqualTo(heldRequestCount);
    }

    @Test
    void reportsMissingLeaseOfOwner() {
        crashWithUnflushedRows(Duration.ZERO);
        String key = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + script.owner.host.getNodeId();

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    @Test
    void reportsMissingSlotOfFormatVersion1() {
        script.owner.process.kill();
        script.putObject(
                BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + "old",
                StoredMessages.encodeVersion4Message(LeaseRecord.newBuilder()
                        .setHolderId("old")
                        .setIsRevoked(true)
                        .build()));
        script.putObject(
                BucketLayout.getManifestKey(SHARD),
                StoredMessages.encodeVersion4Message(script.getManifest().toBuilder()
                        .clearLog()
                        .setOwnerId("old")
                        .build()));
        deleteObjects(List.of(BucketLayout.getManifestVersionKey(SHARD)));
        String prefix = BucketLayout.getLogPrefix("old");
        byte[] slot = StoredMessages.encodeVersion4Message(WalObject.newBuilder()
                .addSections(WalSection.newBuilder().setShard(SHARD))
                .build());
        for (int index = 1; index <= 16; index++) {
            script.putObject(BucketLayout.getSlotKey(prefix, index), slot);
        }

        assertFailsOnNewNode(BucketLayout.getSlotKey(prefix, 0));

        assertThat(bucket.listKeys(prefix)).hasSize(16);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, ROW_COUNT - 2})
    void dropsShardWhoseSlotIsMissing(int index) {
        String key = crashWithUnflushedRows(Duration.ZERO).get(index);
        deleteSlot(key);
        assertFailsOnNewNode(key);

        simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
        simulator.waitForResult(script.owner.host.stop());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesNewShardAfterUnreadableStreamIsDeleted(boolean isRecordLost) {
        String slotKey = crashWithUnflushedRows(Duration.ZERO).get(ROW_COUNT - 2);
        deleteObjects(
                isRecordLost ? List.of(RECORD_KEY, RECORD_COPY_KEY) : List.of(slotKey, LogDamage.getCopyKey(slotKey)));
        assertFailsOnNewNode(isRecordLost ? RECORD_KEY : slotKey);
        ShardId failingShard = SHARD.toBuilder().setShardIndex(1).build();
        assertThatThrownBy(() -> script.createShard(failingShard, "tenant")).isInstanceOf(RuntimeException.class);

        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        simulator.waitForResult(script.owner.host.dropShard(failingShard));
        simulator.waitForResult(script.owner.host.stop());
        deleteObjects(bucket.listKeys(BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0)));
        script.owner = script.startNode("third");

        ShardId newShard = SHARD.toBuilder().setShardIndex(2).build();
        script.createShard(newShard, "tenant");
        simulator.waitForResult(
                script.owner.writer.writeRows(newShard, BatchCodec.encode(script.createUpserts(1, 1)), null));
        assertThat(TestTable.readRows(simulator, script.owner.host.acquireSnapshot(newShard)))
                .containsOnlyKeys(1L);
    }

    @DetectsRemoval(SafetyRule.NODE_CHECKS_STREAM_RECORDS_AT_START)
    void refusesToStartOnBackupThatIsMixedWithLaterObjects() {
        script.upsertRows(1, 1);
        simulator.waitForResult(script.owner.host.stop());
        Map<String, byte[]> backup = readObjects("");
        script.acquireOnNewNode("second");
        simulator.waitForResult(script.owner.host.stop());
        backup.forEach(script::putObject);
        List<String> keys = bucket.listKeys("");
        script.cluster.logDamage.expectDamage(RECORD_KEY);

        assertThatThrownBy(() -> simulator.waitForResult(script.cluster.startNode("third").startup))
                .hasMessageContainingAll(SLOT_PREFIX, RECORD_KEY, "empty bucket");
        assertThat(bucket.listKeys("")).isEqualTo(keys);

        deleteObjects(keys);
        backup.forEach(script::putObject);
        script.acquireOnNewNode("fourth");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void reportsNoDamageForSlotThatIsTrimmedWhileItIsReadAhead() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        SimulatedNode leader = script.owner;
        script.createShard(otherShard, "tenant");
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        script.upsertRows(1, 1);
        simulator.advanceTime(Duration.ofMillis(300));
        script.owner.process.pause(false);
        // Only a new term lacks the sections that the owner has fetched.
        long term = readRecord().getTerm();
        leader.host.setIsolated(true);
        leader.host.setIsolated(false);
        script.waitUntil(() -> readRecord().getSegmentsList().getLast().getTerm() > term);
        bucket.setFaultScript(
                request -> request.operation() == Operation.GET && request.key().startsWith(SLOT_PREFIX)
                        ? Fault.HOLD
                        : Fault.NONE);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        script.owner.process.resume();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        StreamRecord record = readRecord();
        // The first term's fence stays.
        assertThat(bucket.listKeys(SLOT_PREFIX)).hasSize(2);

        bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(5));

        // A leader rewrites its record before it reports damage.
        assertThat(readRecord()).isEqualTo(record);
        script.verifyRows();
    }
}
