package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.simulation.SimulatedBucket.Request;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which slots a leader reads from the store before a new owner can serve. The first node leads at first. */
class LogReplayTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode first = script.owner;

    private void createShardWithSlots(int shardIndex, int slotCount) {
        ShardId shard = SHARD.toBuilder().setShardIndex(shardIndex).build();
        script.createShard(shard, "tenant");
        for (int index = 0; index < slotCount; index++) {
            simulator.waitForResult(
                    script.owner.writer.writeRows(shard, BatchCodec.encode(script.createUpserts(index, 1)), null));
        }
    }

    private static boolean isSlotRead(Request request) {
        return request.operation() == Operation.GET
                && LogDamage.getSlotKey(request.key()).startsWith(LogDamage.SLOT_PREFIX);
    }

    private void holdFlushes() {
        bucket.setFaultScript(
                request -> request.key().startsWith(BucketLayout.getFilePrefix(SHARD)) ? Fault.HOLD : Fault.NONE);
    }

    private void moveShardOffLeader() {
        simulator.waitForResult(first.host.releaseShard(SHARD));
        script.acquireOnNewNode("follower");
    }

    /**
     * Leaves a row unflushed while the leader changes, so that only the store has it, and while its owner fetches 100 slots of another
     * shard. Then releases the row's shard.
     */
    private void releaseShardWithOldRow() {
        moveShardOffLeader();
        holdFlushes();
        script.upsertRows(1, 1);
        first.process.kill();
        // The new leader's first repair pass reads slots too.
        simulator.advanceTime(Duration.ofSeconds(10));
        createShardWithSlots(1, 100);
        assertThat(script.getManifest().getFlushedSequence()).isZero();
        var release = script.owner.host.releaseShard(SHARD);
        script.waitUntil(() -> !script.owner.host.getOwnedShards().contains(SHARD) && bucket.getHeldRequestCount() > 0);
        bucket.releaseHeldRequests();
        simulator.waitForResult(release);
    }

    private List<Long> recordSlotReads() {
        List<Long> slots = new ArrayList<>();
        bucket.setFaultScript(request -> {
            if (isSlotRead(request)) {
                slots.add(BucketLayout.parseSlot(request.key()));
            }
            return Fault.NONE;
        });
        return slots;
    }

    @DetectsRemoval(SafetyRule.RELEASE_REPORTS_FINAL_POSITION)
    void gracefulMoveReadsNoSlotThatThePreviousOwnerReceived() {
        releaseShardWithOldRow();
        List<Long> readSlots = recordSlotReads();

        // The leader reads ahead for a shard whose owner is silent.
        simulator.advanceTime(Duration.ofMillis(1500));
        script.acquireOnNewNode("second");

        assertThat(readSlots).isEmpty();
        script.verifyRows();
    }

    @Test
    void takeoverReadsNoSlotWhileTheLeaderSurvives() {
        moveShardOffLeader();
        script.upsertRows(1, 1);
        script.upsertRows(2, 2);
        assertThat(script.getManifest().getFlushedSequence()).isZero();
        List<Long> readSlots = recordSlotReads();

        script.restartOwner();

        assertThat(readSlots).isEmpty();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void ownerThatLacksFewSlotsDoesNotWaitForLongReplay() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        SimulatedNode second = script.startNode("second");
        simulator.waitForResult(second.host.createShard(otherShard, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(second.acquireShard(otherShard));
        holdFlushes();
        for (int index = 0; index < 400; index++) {
            script.upsertRows(index, 1);
        }
        second.process.pause(false);
        simulator.waitForResult(
                first.writer.commitRows(Map.of(otherShard, BatchCodec.encode(script.createUpserts(0, 1))), null));
        first.process.kill();
        second.process.resume();
        bucket.setFaultScript(request ->
                (isSlotRead(request) && BucketLayout.parseSlot(request.key()) < 100) ? Fault.HOLD : Fault.NONE);

        CompletableFuture<Void> read = second.host.awaitAcknowledgedWrites(List.of(otherShard));

        assertThat(simulator.runUntil(read::isDone, Duration.ofSeconds(5))).isTrue();
        assertThat(read).isCompleted();
        assertThat(bucket.getHeldRequestCount()).isPositive();
    }
}
