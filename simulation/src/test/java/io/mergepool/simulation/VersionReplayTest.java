package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Every owner must find the same late rows in the log of a table with a version column. */
class VersionReplayTest {
    private static final Duration RETENTION = Duration.ofSeconds(10);

    private final ScriptedCluster script = new ScriptedCluster(
            new BacklogBound(1_000_000, 2 << 20, 10_000),
            TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY).addVersioning(RETENTION));
    private final Simulator simulator = script.simulator;

    private void commitRows(long version, long... ids) {
        simulator.waitForResult(script.commitRows(script.createUpserts(version, ids)));
    }

    private Map<Long, Row> readRows() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        return script.queryRows();
    }

    private void createMergedTombstone(long version, long id) {
        commitRows(version, id);
        simulator.waitForResult(script.changeRows(SHARD, _ -> true, _ -> Optional.empty()));
        script.compactFully();
    }

    private void failFlushes() {
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith(".delta")
                ? Fault.FAIL
                : Fault.NONE);
    }

    @DetectsRemoval(SafetyRule.EXPIRED_TOMBSTONE_REJECTS_NO_ROW)
    void replaysOnFilesWithoutTheExpiredTombstone() {
        createMergedTombstone(5, 1);
        simulator.advanceTime(RETENTION.multipliedBy(2));
        failFlushes();
        script.requestCompaction(true);
        ScriptedCluster.Attempt merge = script.beginQueuedJob();
        commitRows(4, 1);
        Map<Long, Row> expectedRows = readRows();

        merge.installResult();
        script.restartOwner();

        assertThat(script.getLiveNames()).isEmpty();
        assertThat(readRows()).isEqualTo(expectedRows).containsOnlyKeys(1L);
    }

    @DetectsRemoval(SafetyRule.MERGE_DROPS_TOMBSTONES_ONLY_AFTER_LOGGED_EXPIRY)
    void replaysLateRowThatWasLoggedBeforeTheExpiry() {
        createMergedTombstone(5, 1);
        commitRows(1, 2);
        long flushedSequence = script.getManifest().getFlushedSequence();
        script.waitUntil(() -> script.getManifest().getFlushedSequence() > flushedSequence);
        simulator.advanceTime(
                Duration.ofMillis(script.getManifest().getSequenceExpiries(0).getExpiryMillis()
                        - script.getManifest().getLedger().getClockMillis()
                        - 1000));
        commitRows(2, 2);
        readRows();

        // A flush starts after the retention, while the late row is on its way into the log.
        script.cluster.bucket.setFaultScript(request -> request.key().contains("/slots/") ? Fault.HOLD : Fault.NONE);
        CompletableFuture<?> lateWrite = script.commitRows(script.createUpserts(4, 1));
        script.waitUntil(() -> script.getManifest().getFlushedSequence() > flushedSequence + 1);
        script.cluster.bucket.releaseHeldRequests();
        failFlushes();
        simulator.waitForResult(lateWrite);
        assertThat(readRows()).containsOnlyKeys(2L);
        script.restartOwner();

        assertThat(readRows()).containsOnlyKeys(2L);
    }

    @DetectsRemoval(SafetyRule.UNFILTERED_ENTRIES_STAY_IN_LOG)
    void keepsRowsInTheLogWhileAFileCannotBeRead() {
        commitRows(5, 1, 2);
        script.compactFully();
        String name = Iterables.getOnlyElement(script.getLiveNames());
        byte[] content = script.cluster.bucket.readObject(name).orElseThrow();
        script.putObject(name, new byte[content.length]);

        commitRows(4, 1, 3);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThatThrownBy(() -> simulator.waitForResult(script.owner.acquireShard(SHARD)))
                .hasMessageContaining(name);
        script.putObject(name, content);
        script.acquireOnNewNode("successor");

        assertThat(readRows()).isEqualTo(Map.of(1L, new Row(5, 0), 2L, new Row(5, 0), 3L, new Row(4, 0)));
    }

    @DetectsRemoval(SafetyRule.UNLOADED_SHARD_FILTERS_LATE_ROWS)
    void filtersTheLogOfAnUnloadedShard() {
        SimulatedNode successor = script.startNode("successor");
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        long[] manyIds = LongStream.range(100, 14_100).toArray();
        simulator.waitForResult(
                successor.host.createShard(otherShard, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(successor.acquireShard(otherShard));
        simulator.waitForResult(
                successor.writer.writeRows(otherShard, BatchCodec.encode(script.createUpserts(1, manyIds)), null));
        commitRows(5, 1, 2);
        script.compactFully();
        commitRows(5, manyIds);
        script.requestCompaction(false);
        long flushedSequence = script.getManifest().getFlushedSequence();

        // The higher versions are in a base file, in the log and in a delta file.
        commitRows(6, 2, 3, 101);
        commitRows(4, 1, 3, 4, 100);
        script.owner.process.kill();
        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(flushedSequence);
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(script.owner.host.getNodeId()));
        simulator.waitForResult(successor.acquireShard(SHARD));
        assertThatThrownBy(() -> successor.host.acquireSnapshot(SHARD)).hasMessageContaining("does not fit");
        simulator.waitForResult(successor.host.releaseShard(SHARD));
        script.acquireOnNewNode("third");

        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(flushedSequence + 4);
        Map<Long, Row> rows = readRows();
        assertThat(LongStream.of(1, 2, 3, 4, 100, 101)
                        .map(id -> rows.getOrDefault(id, new Row(0, 0)).value()))
                .containsExactly(5L, 6L, 6L, 4L, 5L, 6L);
    }

    @DetectsRemoval(SafetyRule.LATE_ROWS_LEAVE_BACKLOG)
    void givesLateRowsNoSequenceAndNoBacklog() {
        commitRows(5, 1, 2);
        commitRows(4, 1, 2);
        commitRows(4, 2, 3);

        script.compactFully();
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(3);
        assertThat(script.owner.getStatus().getBacklogRowCount()).isZero();
        assertThat(script.owner.getStatus().getBacklogBytes()).isZero();
    }
}
