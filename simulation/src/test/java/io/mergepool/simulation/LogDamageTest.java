package io.mergepool.simulation;

import static io.mergepool.simulation.LogDamage.RECORD_KEY;
import static io.mergepool.simulation.LogDamage.SLOT_PREFIX;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.protocol.WalObject;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing, damaged or foreign object fails the shard with its name, and nothing is lost once it is restored. */
class LogDamageTest {
    private static final int ROW_COUNT = 40;

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;

    /** Logs each row in a slot of its own, kills the node before it flushes, and returns the keys of those slots. */
    private List<String> crashWithUnflushedRows(Duration idleDuration) {
        simulator.advanceTime(Duration.ofSeconds(1));
        List<String> earlierKeys = bucket.listKeys(SLOT_PREFIX);
        for (int id = 0; id < ROW_COUNT; id++) {
            script.upsertRows(1, id);
        }
        simulator.advanceTime(idleDuration);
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

    /** Asks for the shard for 45 s, as the node's reconciler does. */
    private void acquireShardRepeatedly() {
        for (int index = 0; index < 90; index++) {
            var _ = script.owner.host.acquireShard(SHARD);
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

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    @Test
    void reportsMissingLastSlotOfIdleStream() {
        String key = crashWithUnflushedRows(Duration.ofMillis(700)).getLast();

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    @Test
    @ExpectedFailure("No stored object records the commit of the last slot before a crash, so its loss is not detected")
    void reportsMissingLastSlotAfterImmediateCrash() {
        String key = crashWithUnflushedRows(Duration.ZERO).getLast();

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, ROW_COUNT - 1})
    void reportsDamagedSlot(int index) {
        String key = crashWithUnflushedRows(Duration.ZERO).get(index);

        assertFailsUntilRestored(key, () -> script.putObject(key, new byte[50]));
    }

    @Test
    void reportsSlotWithContentOfAnother() {
        List<String> keys = crashWithUnflushedRows(Duration.ZERO);

        assertFailsUntilRestored(
                keys.get(10),
                () -> script.putObject(
                        keys.get(10), bucket.readObject(keys.get(9)).orElseThrow()));
    }

    @Test
    void reportsMissingSlotOfFormatVersion2() {
        List<String> keys = crashWithUnflushedRows(Duration.ZERO);
        for (String key : keys) {
            LogSlot slot =
                    StoredMessages.decodeMessage(key, bucket.readObject(key).orElseThrow(), LogSlot.parser());
            script.putObject(
                    key,
                    StoredMessages.encodeMessage(
                            slot.toBuilder().clearCommittedEndSlot().build()));
        }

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
                ByteBuffer.allocate(StoredMessages.ENVELOPE_BYTES)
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
    void reportsMissingRecord() {
        crashWithUnflushedRows(Duration.ZERO);

        assertFailsUntilRestored(RECORD_KEY, () -> deleteObjects(List.of(RECORD_KEY)));
    }

    @Test
    void reportsDamagedRecord() {
        crashWithUnflushedRows(Duration.ZERO);

        assertFailsUntilRestored(RECORD_KEY, () -> script.putObject(RECORD_KEY, new byte[50]));
    }

    @Test
    void reportsMissingStreamOfFlushedShard() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        script.owner.process.kill();
        deleteObjects(bucket.listKeys(BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0)));

        assertFailsOnNewNode(RECORD_KEY);
    }

    @Test
    void reportsMissingManifest() {
        crashWithUnflushedRows(Duration.ZERO);
        String key = BucketLayout.getManifestKey(SHARD);

        assertFailsUntilRestored(key, () -> deleteObjects(List.of(key)));
    }

    @Test
    @ExpectedFailure("A manifest that is replaced by an earlier version of itself is taken for the current one")
    void reportsRolledBackManifest() {
        String key = BucketLayout.getManifestKey(SHARD);
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        byte[] earlierManifest = bucket.readObject(key).orElseThrow();
        script.upsertRows(1, 2);
        script.requestCompaction(false);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.owner.process.kill();
        // The checker would take the rollback for an invalid install, before any query.
        bucket.removeListener(script.cluster.bucketChecker);
        script.putObject(key, earlierManifest);

        assertFailsOnNewNode(key);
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
                StoredMessages.encodeMessage(LeaseRecord.newBuilder()
                        .setHolderId("old")
                        .setIsRevoked(true)
                        .build()));
        script.putObject(
                BucketLayout.getManifestKey(SHARD),
                StoredMessages.encodeMessage(script.getManifest().toBuilder()
                        .clearLog()
                        .setOwnerId("old")
                        .build()));
        String prefix = BucketLayout.getLogPrefix("old");
        byte[] slot = StoredMessages.encodeMessage(WalObject.newBuilder()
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
        deleteObjects(List.of(key));
        assertFailsOnNewNode(key);

        simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
        simulator.waitForResult(script.owner.host.stop());
    }

    @Test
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
        bucket.setFaultScript(
                request -> request.operation() == Operation.GET && request.key().startsWith(SLOT_PREFIX)
                        ? Fault.HOLD
                        : Fault.NONE);
        script.owner.process.pause(false);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        script.owner.process.resume();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        StreamRecord record = readRecord();
        assertThat(bucket.listKeys(SLOT_PREFIX)).hasSize(1);

        bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(5));

        // A leader rewrites its record before it reports damage.
        assertThat(readRecord()).isEqualTo(record);
        script.verifyRows();
    }
}
