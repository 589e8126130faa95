package io.mergepool.simulation;

import static io.mergepool.simulation.LogDamage.ARCHIVE_PREFIX;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard that no node can open can be dropped, keeps no other slots in the log, and has all its rows once it is restored. */
final class DamagedShardTest {
    enum Damage {
        MISSING_MANIFEST,
        DAMAGED_MANIFEST,
        UNREADABLE_MANIFEST,
        ROLLED_BACK_MANIFEST,
        ROLLED_BACK_MANIFEST_AND_UNREADABLE_VERSION_RECORD,
        MISSING_MANIFEST_AND_UNREADABLE_VERSION_RECORD,
        UNREADABLE_MANIFEST_AND_VERSION_RECORD,
        MISSING_LEASE,
        DAMAGED_FILE,
        MISSING_SLOT,
        UNREADABLE_SLOT
    }

    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();
    private static final String MANIFEST_KEY = BucketLayout.getManifestKey(SHARD);
    private static final String VERSION_KEY = BucketLayout.getManifestVersionKey(SHARD);

    /** More than a leader's recovery reads. */
    private static final int UNFLUSHED_ROW_COUNT = 40;

    /** What a node allows a DROP TABLE. */
    private static final Duration DROP_TIMEOUT = Duration.ofSeconds(30);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final Map<String, byte[]> originalBodies = new HashMap<>();
    private final Map<String, byte[]> unreadableBodies = new HashMap<>();
    private CompletableFuture<Void> acquisition = CompletableFuture.completedFuture(null);

    DamagedShardTest() {
        bucket.setFaultScript(request -> request.operation() == Operation.GET
                        && unreadableBodies.containsKey(request.key())
                        && Arrays.equals(
                                bucket.readObject(request.key()).orElse(null), unreadableBodies.get(request.key()))
                ? Fault.FAIL
                : Fault.NONE);
    }

    private byte[] readBody(String key) {
        return bucket.readObject(key).orElseThrow();
    }

    private void replaceObject(String key, byte[] body) {
        originalBodies.put(key, readBody(key));
        script.putObject(key, body);
    }

    private void deleteObject(String key) {
        originalBodies.put(key, readBody(key));
        bucket.getContents().delete(List.of(key)).join();
    }

    /** Fails each GET of the object until it is replaced, as a store does that has lost the body. */
    private void failReads(String key) {
        unreadableBodies.put(key, readBody(key));
    }

    private void restoreObjects() {
        originalBodies.forEach(script::putObject);
        unreadableBodies.clear();
    }

    /** Kills the owner of a shard with a base file and unflushed rows, applies {@code damage}, and starts another node. */
    private void crashWithDamage(Damage damage) {
        script.createTable();
        script.createShard(OTHER_SHARD, "other");
        script.upsertRows(1, 100, 101);
        script.compactFully();
        byte[] earlierManifest = readBody(MANIFEST_KEY);
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        simulator.waitForResult(script.owner.acquireShard(SHARD));
        script.upsertRows(2, 100);
        script.upsertRows(2, 0);
        String slotKey = bucket.listKeys(LogDamage.SLOT_PREFIX).getLast();
        for (int id = 0; id < UNFLUSHED_ROW_COUNT; id++) {
            script.upsertRows(3, id + 1);
        }
        simulator.waitForResult(script.owner.host.releaseShard(OTHER_SHARD));
        script.owner.process.kill();
        List<String> slotKeys = List.of(slotKey, LogDamage.getCopyKey(slotKey));
        switch (damage) {
            case MISSING_MANIFEST, MISSING_MANIFEST_AND_UNREADABLE_VERSION_RECORD -> deleteObject(MANIFEST_KEY);
            case DAMAGED_MANIFEST -> replaceObject(MANIFEST_KEY, new byte[100]);
            case UNREADABLE_MANIFEST, UNREADABLE_MANIFEST_AND_VERSION_RECORD -> failReads(MANIFEST_KEY);
            case ROLLED_BACK_MANIFEST, ROLLED_BACK_MANIFEST_AND_UNREADABLE_VERSION_RECORD ->
                replaceObject(MANIFEST_KEY, earlierManifest);
            case MISSING_LEASE -> deleteObject(getLeaseKey(script.owner));
            case DAMAGED_FILE ->
                script.getLiveNames().forEach(name -> replaceObject(name, new byte[readBody(name).length]));
            case MISSING_SLOT -> slotKeys.forEach(this::deleteObject);
            case UNREADABLE_SLOT -> slotKeys.forEach(this::failReads);
        }
        if (damage.name().endsWith("VERSION_RECORD")) {
            failReads(VERSION_KEY);
        }
        startSuccessor();
        acquireRepeatedly(Duration.ofSeconds(10));
        assertThat(script.owner.host.getOwnedShards()).containsExactly(OTHER_SHARD);
    }

    private static String getLeaseKey(SimulatedNode node) {
        return BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + node.host.getNodeId();
    }

    private void startSuccessor() {
        script.owner.process.kill();
        script.owner = script.startNode("second");
        acquisition = CompletableFuture.completedFuture(null);
        simulator.advanceTime(Duration.ofSeconds(10));
        simulator.waitForResult(script.owner.acquireShard(OTHER_SHARD));
    }

    /** Asks for the shard as the node's reconciler does. */
    private void acquireRepeatedly(Duration duration) {
        for (long second = 0; second < duration.toSeconds(); second++) {
            if (acquisition.isDone()) {
                acquisition = script.owner.acquireShard(SHARD);
            }
            simulator.advanceTime(Duration.ofSeconds(1));
        }
    }

    private void assertOtherRowsLeaveLog() {
        simulator.waitForResult(
                script.owner.writer.writeRows(OTHER_SHARD, BatchCodec.encode(script.createUpserts(1, 1)), null));
        String slotKey = bucket.listKeys(LogDamage.SLOT_PREFIX).getLast();

        acquireRepeatedly(Duration.ofSeconds(45));

        assertThat(bucket.listKeys(LogDamage.SLOT_PREFIX)).doesNotContain(slotKey);
    }

    private void assertRowsAfterRestoration() {
        restoreObjects();
        acquireRepeatedly(Duration.ofSeconds(35));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(listLogGarbage()).isEmpty();
    }

    private List<String> listLogGarbage() {
        return script.cluster.bucketChecker.listGarbage().stream()
                .filter(key -> key.contains("/wal/"))
                .toList();
    }

    @ParameterizedTest
    @EnumSource
    void dropsShardAndDeletesItsObjects(Damage damage) {
        crashWithDamage(damage);

        CompletableFuture<Void> drop = script.owner.host.dropShard(SHARD);

        assertThat(simulator.runUntil(drop::isDone, DROP_TIMEOUT)).isTrue();
        assertThat(drop).isCompleted();
        assertThat(script.getManifest().getIsDropped()).isTrue();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION.multipliedBy(2));
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void trimsLogAndKeepsUnflushedRowsThroughChangesOfLeader(Damage damage) {
        crashWithDamage(damage);
        assertOtherRowsLeaveLog();
        startSuccessor();
        assertOtherRowsLeaveLog();
        startSuccessor();

        assertRowsAfterRestoration();
    }

    @ParameterizedTest
    @EnumSource
    void trimsLogBeyondTruncationAndAppliesItAfterRestoration(Damage damage) {
        crashWithDamage(damage);
        assertOtherRowsLeaveLog();

        simulator.waitForResult(
                script.commitPartitionDrop(OptionalLong.empty(), script.owner.writer.createRequestId()));
        script.expectedRows.clear();

        assertOtherRowsLeaveLog();
        assertRowsAfterRestoration();
    }

    @DetectsRemoval(SafetyRule.SECTIONS_OF_UNSERVED_SHARD_ARE_ARCHIVED)
    void trimsLogBesideMissingManifest() {
        trimsLogAndKeepsUnflushedRowsThroughChangesOfLeader(Damage.MISSING_MANIFEST);
    }

    @DetectsRemoval(SafetyRule.UNREADABLE_SLOT_OF_ARCHIVE_IS_NOT_TRIMMED)
    void keepsUnreadableSlotBelowStartOfLog() {
        trimsLogAndKeepsUnflushedRowsThroughChangesOfLeader(Damage.UNREADABLE_SLOT);
    }

    @DetectsRemoval(SafetyRule.REPLACED_ARCHIVE_STAYS_UNTIL_CHECKPOINT)
    void keepsReplacedArchiveWhileNoCheckpointNamesItsSuccessor() {
        crashWithDamage(Damage.MISSING_MANIFEST);
        assertOtherRowsLeaveLog();
        List<String> firstKeys = bucket.listKeys(ARCHIVE_PREFIX);
        simulator.waitForResult(script.commitPartitionDrop(OptionalLong.of(0), script.owner.writer.createRequestId()));
        script.expectedRows.keySet().removeIf(id -> TestTable.isInDay(id, OptionalLong.of(0)));
        script.waitUntil(() -> bucket.listKeys(ARCHIVE_PREFIX).size() > firstKeys.size());

        bucket.setFaultScript(request -> request.operation() == Operation.PUT
                        && LogDamage.getSlotKey(request.key()).startsWith(LogDamage.SLOT_PREFIX)
                ? Fault.FAIL
                : Fault.NONE);
        simulator.advanceTime(Duration.ofSeconds(15));
        script.owner.process.kill();
        bucket.releaseHeldRequests();
        startSuccessor();

        assertRowsAfterRestoration();
    }

    @Test
    void rewritesLostCopyOfArchiveAndReportsLossOfBoth() {
        crashWithDamage(Damage.MISSING_MANIFEST);
        assertOtherRowsLeaveLog();
        List<String> keys = bucket.listKeys(ARCHIVE_PREFIX);
        deleteObject(keys.getFirst());
        script.waitUntil(() -> bucket.readObject(keys.getFirst()).isPresent());

        restoreObjects();
        originalBodies.clear();
        keys.forEach(this::deleteObject);
        startSuccessor();
        acquireRepeatedly(Duration.ofSeconds(10));

        assertThatThrownBy(script::queryRows)
                .hasMessageContaining(keys.getFirst())
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        assertRowsAfterRestoration();
    }

    /** The leader does not know of the last flush, whose position names a term of which no slot is left. */
    @Test
    void continuesFromManifestThatIsAheadOfArchive() {
        script.createShard(OTHER_SHARD, "other");
        script.upsertRows(1, 1);
        script.waitUntil(() -> script.getManifest().getFlushedSequence() > 0);
        script.owner.process.kill();
        deleteObject(MANIFEST_KEY);
        startSuccessor();
        assertOtherRowsLeaveLog();
        assertThat(bucket.listKeys(ARCHIVE_PREFIX)).isNotEmpty();

        assertRowsAfterRestoration();
    }

    @Test
    void runningOwnerReplacesDamagedManifest() {
        script.upsertRows(1, 1);
        script.putObject(MANIFEST_KEY, new byte[100]);

        script.compactFully();

        script.verifyRows();
    }

    @Test
    void claimsShardWhoseUnreadableVersionRecordPrecedesItsManifest() {
        script.upsertRows(1, 1);
        byte[] earlierRecord = readBody(VERSION_KEY);
        bucket.addListener(new SimulatedBucket.Listener() {
            @Override
            public void handleWrite(String key, byte[] body) {
                if (key.equals(MANIFEST_KEY) && unreadableBodies.isEmpty()) {
                    script.owner.process.kill();
                    failReads(VERSION_KEY);
                }
            }

            @Override
            public void handleDelete(String key) {}
        });
        script.waitUntil(() -> !script.owner.process.isAlive());
        assertThat(readBody(VERSION_KEY)).isEqualTo(earlierRecord);

        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @Test
    void startsAndTakesOverBesideUnreadableLease() {
        script.upsertRows(1, 1);
        script.owner.process.kill();
        simulator.advanceTime(Duration.ofSeconds(1));
        failReads(getLeaseKey(script.owner));

        script.acquireOnNewNode("second");

        script.verifyRows();
    }

    @Test
    void takesOverFromNodeWhoseLeaseDisappears() {
        script.upsertRows(1, 1);
        SimulatedNode firstOwner = script.owner;
        script.owner = script.startNode("second");
        deleteObject(getLeaseKey(firstOwner));

        script.waitUntil(() -> script.owner.host.getLiveNodes().size() == 1);
        simulator.waitForResult(script.owner.acquireShard(SHARD));

        assertThat(firstOwner.process.isAlive()).isFalse();
        script.verifyRows();
    }
}
