package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log stream is rolled back, so that it ends before the {@code next_slot} of a shard's manifest or owner. */
class LogRollbackTest {
    private static final String STREAM_PREFIX = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0);
    private static final ShardId OTHER_SHARD =
            SHARD.toBuilder().setShardIndex(1).build();
    private static final int LOST_SLOT_COUNT = 20;

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode firstLeader = script.owner;

    /** Writes and flushes rows, kills the leader, and restores the stream's objects from before those rows. */
    private void rollBackLog() {
        Map<String, byte[]> earlierObjects = copyLog();
        writeRows();
        script.requestCompaction(false);
        restoreLog(earlierObjects);
    }

    private Map<String, byte[]> copyLog() {
        simulator.advanceTime(Duration.ofSeconds(2));
        return bucket.listKeys(STREAM_PREFIX).stream()
                .collect(Collectors.toMap(
                        Function.identity(), key -> bucket.readObject(key).orElseThrow()));
    }

    private void writeRows() {
        for (int id = 0; id < LOST_SLOT_COUNT; id++) {
            script.upsertRows(1, id);
        }
    }

    private void restoreLog(Map<String, byte[]> earlierObjects) {
        firstLeader.process.kill();
        bucket.removeListener(script.cluster.bucketChecker);
        bucket.getContents().delete(bucket.listKeys(STREAM_PREFIX)).join();
        earlierObjects.forEach(script::putObject);
    }

    private void acquireShardRepeatedly() {
        for (int index = 0; index < 90; index++) {
            var _ = script.owner.acquireShard(SHARD);
            simulator.advanceTime(Duration.ofMillis(500));
        }
    }

    private void assertWriteIsRefused() {
        assertThatThrownBy(() -> simulator.waitForResult(script.commitRows(script.createUpserts(2, 0))))
                .hasMessageContaining("was rolled back");
    }

    private void assertRollbackIsReported() {
        acquireShardRepeatedly();
        assertThatThrownBy(script::queryRows)
                .hasMessageContainingAll(LogDamage.RECORD_KEY, "was rolled back")
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
    }

    @Test
    void failsShardUntilLogReachesManifestPosition() {
        rollBackLog();
        script.owner = script.startNode("second");

        assertRollbackIsReported();
        assertWriteIsRefused();

        script.createShard(OTHER_SHARD, "tenant");
        for (int id = 0; id < 2 * LOST_SLOT_COUNT; id++) {
            simulator.waitForResult(
                    script.owner.writer.writeRows(OTHER_SHARD, BatchCodec.encode(script.createUpserts(1, id)), null));
        }
        acquireShardRepeatedly();
        script.upsertRows(3, 1);
        script.owner.process.kill();
        script.owner = script.startNode("third");
        acquireShardRepeatedly();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @DetectsRemoval(SafetyRule.NO_ENTRY_BELOW_OWNER_POSITION)
    void acknowledgesNoWriteBelowPositionOfRunningOwner() {
        simulator.waitForResult(firstLeader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        rollBackLog();
        simulator.advanceTime(Duration.ofSeconds(5));

        assertWriteIsRefused();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        assertRollbackIsReported();
    }

    @Test
    void dropsShardWhosePositionIsBeyondLogEnd() {
        rollBackLog();
        script.owner = script.startNode("second");
        assertRollbackIsReported();

        simulator.waitForResult(script.owner.host.dropShard(SHARD));

        String key = BucketLayout.getManifestKey(SHARD);
        assertThat(StoredMessages.decodeMessage(key, bucket.readObject(key).orElseThrow(), Manifest.parser())
                        .getIsDropped())
                .isTrue();
    }

    /** Leaves an owner whose position is beyond the end of the log and is in no manifest, and returns it. */
    private SimulatedNode rollBackLogUnderUnflushedOwner() {
        simulator.waitForResult(firstLeader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        SimulatedNode owner = script.owner;
        SimulatedNode successor = script.startNode("third");
        Map<String, byte[]> earlierObjects = copyLog();
        // The owner can neither flush nor read the stream's record.
        bucket.setFaultScript(request ->
                request.processName().equals("second") && !request.key().contains("/leases/")
                        ? SimulatedBucket.Fault.FAIL
                        : SimulatedBucket.Fault.NONE);
        writeRows();
        restoreLog(earlierObjects);
        script.owner = successor;
        return owner;
    }

    @DetectsRemoval(SafetyRule.NEW_LEADER_QUERIES_MEMBER_POSITIONS)
    void acknowledgesNoWriteBelowPositionOfOwnerThatHasNotFoundNewLeader() {
        rollBackLogUnderUnflushedOwner();
        script.createShard(OTHER_SHARD, "tenant");

        assertWriteIsRefused();
    }

    /** Pauses the owner for less than its lease, and logs {@code slotCount} writes of new keys below and beyond its position. */
    private SimulatedNode writeBelowPositionOfPausedOwner(int slotCount) {
        SimulatedNode owner = rollBackLogUnderUnflushedOwner();
        owner.process.pause(false);
        script.createShard(OTHER_SHARD, "tenant");
        script.expectedRows.clear();
        for (long id = 100; id < 100 + slotCount; id++) {
            simulator.waitForResult(script.commitRows(script.createUpserts(2, id)));
            script.expectedRows.put(id, new TestTable.Row(2, 0));
        }
        return owner;
    }

    @DetectsRemoval(SafetyRule.POSITION_NAMES_ITS_HISTORY)
    void skipsNoWriteAlthoughBothHistoriesHaveEqualCounts() {
        pausedOwnerReloadsInsteadOfSkippingWrites(LOST_SLOT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, LOST_SLOT_COUNT + 5})
    void pausedOwnerReloadsInsteadOfSkippingWrites(int slotCount) {
        script.owner = writeBelowPositionOfPausedOwner(slotCount);
        bucket.setFaultScript(
                request -> request.key().endsWith(".delta") ? SimulatedBucket.Fault.FAIL : SimulatedBucket.Fault.NONE);
        script.owner.process.resume();

        assertThatThrownBy(() -> simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD))))
                .isInstanceOf(MergepoolException.class);
        assertThatThrownBy(script::queryRows).hasMessageContainingAll(LogDamage.RECORD_KEY, "was rolled back");

        bucket.releaseHeldRequests();
        acquireShardRepeatedly();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    /** The owner flushes before it reaches the new leader, so the manifest has a position of the lost history. */
    @ParameterizedTest
    @ValueSource(ints = {1, LOST_SLOT_COUNT, LOST_SLOT_COUNT + 5})
    void failsShardWhoseManifestWouldSkipWrites(int slotCount) {
        SimulatedNode owner = writeBelowPositionOfPausedOwner(slotCount);
        String slotKey = bucket.listKeys(LogDamage.SLOT_PREFIX).getLast();
        List<LogSection> sections = SlotCodec.decodeSlot(
                        slotKey, bucket.readObject(slotKey).orElseThrow())
                .getSectionsList();
        assertThat(sections).anyMatch(section -> section.getShard().equals(SHARD));
        script.cluster.network.blockLink("second", "third");
        bucket.setFaultScript(request ->
                request.processName().equals("second") && request.key().contains("/wal/")
                        ? SimulatedBucket.Fault.FAIL
                        : SimulatedBucket.Fault.NONE);
        owner.process.resume();
        String manifestKey = BucketLayout.getManifestKey(SHARD);
        script.waitUntil(() -> StoredMessages.decodeMessage(
                                manifestKey, bucket.readObject(manifestKey).orElseThrow(), Manifest.parser())
                        .getFlushedSequence()
                > 0);
        owner.process.kill();
        for (int id = 0; id < 2 * LOST_SLOT_COUNT; id++) {
            simulator.waitForResult(
                    script.owner.writer.writeRows(OTHER_SHARD, BatchCodec.encode(script.createUpserts(1, id)), null));
        }

        assertRollbackIsReported();
        String archiveKey = bucket.listKeys(LogDamage.ARCHIVE_PREFIX).getFirst();
        assertThat(StoredMessages.decodeMessage(
                                archiveKey, bucket.readObject(archiveKey).orElseThrow(), LogSlot.parser())
                        .getSectionsList())
                .containsAll(sections);
        script.owner.process.kill();
        script.owner = script.startNode("fourth");
        assertRollbackIsReported();
    }

    @DetectsRemoval(SafetyRule.NEW_LEADER_READS_MANIFEST_OF_SILENT_OWNER)
    void acknowledgesNoWriteBeforeOwnerReportsPosition() {
        rollBackLog();
        script.owner = script.startNode("second");
        script.createShard(OTHER_SHARD, "tenant");

        assertWriteIsRefused();
    }
}
