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
                    first.writer.writeRows(shard, BatchCodec.encode(script.createUpserts(index, 1)), null));
        }
    }

    private static boolean isSlotRead(Request request) {
        return request.operation() == Operation.GET
                && LogDamage.getSlotKey(request.key()).startsWith(LogDamage.SLOT_PREFIX);
    }

    /** Leaves a row unflushed while its owner fetches 100 slots of another shard, and then releases the row's shard. */
    private void releaseShardWithOldRow() {
        bucket.setFaultScript(
                request -> request.key().startsWith(BucketLayout.getFilePrefix(SHARD)) ? Fault.HOLD : Fault.NONE);
        script.upsertRows(1, 1);
        createShardWithSlots(1, 100);
        assertThat(script.getManifest().getFlushedSequence()).isZero();
        var release = first.host.releaseShard(SHARD);
        script.waitUntil(() -> !first.host.getOwnedShards().contains(SHARD) && bucket.getHeldRequestCount() > 0);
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
}
