package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardRead;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An owner that has handed its shard over answers queries until its successor is attached. */
class HandoverTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNode first = script.owner;
    private final SimulatedNode successor = script.startNode("successor");

    private void handOverShard() {
        script.createTable();
        script.upsertRows(1, 1, 2, 3);
        script.compactFully();
        script.upsertRows(2, 3, 4);
        simulator.waitForResult(first.host.handOverShard(SHARD));
    }

    private void commitRow(long value, long id) {
        simulator.waitForResult(script.commitRows(script.createUpserts(value, id)));
        script.expectedRows.put(id, new TestTable.Row(value, 0));
    }

    private CompletableFuture<Map<Long, TestTable.Row>> queryFirstNode() {
        ShardRead read = first.host.beginRead(List.of(SHARD));
        return read.acquireLatestSnapshots()
                .thenApply(snapshots -> TestTable.readRows(simulator, snapshots.getFirst()))
                .whenComplete((_, _) -> read.close());
    }

    private void acquireOnSuccessor() {
        simulator.waitForResult(successor.acquireShard(SHARD));
        script.owner = successor;
    }

    @Test
    void answersWithLaterWritesThatTheSuccessorReplays() {
        handOverShard();
        assertThat(script.getManifest().getOwnerId()).isEmpty();
        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(5);
        commitRow(3, 1);

        assertThat(simulator.waitForResult(queryFirstNode())).isEqualTo(script.expectedRows);

        acquireOnSuccessor();
        script.verifyRows();
    }

    @Test
    void failsQueriesOnceTheSuccessorIsAttached() {
        handOverShard();
        acquireOnSuccessor();
        commitRow(3, 1);

        CompletableFuture<?> query = queryFirstNode();
        simulator.advanceTime(Duration.ofMillis(500));

        assertThat(query).isCompletedExceptionally();
        assertThat(first.host.getReadableShards()).isEmpty();
    }

    @Test
    void releasesShardIfNoSuccessorComes() {
        handOverShard();
        commitRow(3, 1);

        script.waitUntil(() -> first.host.getReadableShards().isEmpty());

        simulator.waitForResult(first.acquireShard(SHARD));
        script.verifyRows();
    }

    @Test
    void storesBitmapsThatCoverAllFlushedRows() {
        script.upsertRows(1, LongStream.rangeClosed(1, 40).toArray());
        script.compactFully();
        script.upsertRows(2, 1);
        script.beginDeltaMerge().installResult();
        script.upsertRows(3, 2);

        simulator.waitForResult(first.host.handOverShard(SHARD));

        assertThat(script.getManifest().getVisibility().getMaxSequence()).isEqualTo(42);
        acquireOnSuccessor();
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.HANDED_OVER_SHARD_FLUSHES_NOTHING)
    void leavesTruncationInTheLog() {
        handOverShard();
        Manifest manifest = script.getManifest();
        simulator.waitForResult(script.commitPartitionDrop(OptionalLong.empty(), first.writer.createRequestId()));
        script.expectedRows.clear();
        commitRow(3, 7);

        assertThat(simulator.waitForResult(queryFirstNode())).isEqualTo(script.expectedRows);
        simulator.waitForResult(first.host.releaseShard(SHARD));
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(script.getManifest()).isEqualTo(manifest);
        acquireOnSuccessor();
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.TABLE_REFUSES_INSTALL_FROM_BEFORE_EDIT)
    void appliesPartitionDropWhileSwapOfInstallIsInFlight() {
        verifyDropDuringSwap(OptionalLong.of(0));
    }

    @Test
    void appliesTruncationWhileSwapOfInstallIsInFlight() {
        verifyDropDuringSwap(OptionalLong.empty());
    }

    private void verifyDropDuringSwap(OptionalLong day) {
        script.createTable();
        script.upsertRows(1, 1, 2, 17, 18);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        SimulatedBucket bucket = script.cluster.bucket;
        bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith("/manifest") ? Fault.HOLD : Fault.NONE);
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        CompletableFuture<?> handover = first.host.handOverShard(SHARD);

        simulator.waitForResult(script.commitPartitionDrop(day, first.writer.createRequestId()));
        script.expectedRows.keySet().removeIf(id -> TestTable.isInDay(id, day));
        assertThat(simulator.waitForResult(queryFirstNode())).isEqualTo(script.expectedRows);
        bucket.setFaultScript(_ -> Fault.NONE);
        bucket.releaseHeldRequests();
        simulator.waitForResult(handover);
        commitRow(2, 19);

        assertThat(simulator.waitForResult(queryFirstNode())).isEqualTo(script.expectedRows);
        acquireOnSuccessor();
        assertThat(script.getLiveNames()).doesNotContainAnyElementsOf(attempt.getInputNames());
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.HANDED_OVER_SHARD_IS_LISTED_AS_DRAINING)
    void pinsItsFilesBeforeTheSuccessorCanClaim() {
        handOverShard();
        String key = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + first.host.getNodeId();

        LeaseRecord lease = StoredMessages.decodeMessage(
                key, script.cluster.bucket.readObject(key).orElseThrow(), LeaseRecord.parser());

        assertThat(lease.getNode().getDrainingShardsList()).containsExactly(SHARD);
    }
}
