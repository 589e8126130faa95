package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second node owns the shard, and loses its link to the first, which leads the log. Both keep the store. */
class IsolatedNodeTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNode leader = script.owner;

    @BeforeEach
    void moveShardToSecondNode() {
        script.upsertRows(1, 1);
        script.createShard(ShardId.newBuilder().setTableId(1).setShardIndex(1).build(), "tenant");
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
    }

    @Test
    void releasesShardWhoseTruncationWaitsForWrite() {
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().contains("/slots/") ? Fault.HOLD : Fault.NONE);
        var _ = script.logEmptyStatement(1);
        simulator.advanceTime(Duration.ofSeconds(2));
        CompletableFuture<Void> truncation = script.owner.host.dropPartitions(
                SHARD, PartitionRange.getDefaultInstance(), ScriptedCluster.createRequestId("p", 1));
        script.waitUntil(() -> script.owner.host.getOwnedShards().isEmpty());

        isolateOwner();
        script.cluster.bucket.releaseHeldRequests();

        script.waitUntil(truncation::isCompletedExceptionally);
        script.waitUntil(() -> script.getManifest().getOwnerId().isEmpty());
        simulator.waitForResult(leader.acquireShard(SHARD));
        script.owner = leader;
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void leavesDropToConnectedNode() {
        isolateOwner();

        CompletableFuture<Void> drop = script.owner.host.dropShard(SHARD);
        simulator.advanceTime(Duration.ofSeconds(3));

        simulator.waitForResult(leader.host.dropShard(SHARD));
        assertThat(drop).isCompletedExceptionally();
        assertThat(script.getManifest().getIsDropped()).isTrue();
    }

    private void isolateOwner() {
        script.cluster.network.blockLink("first", "second");
        script.cluster.network.blockLink("second", "first");
        script.owner.host.setIsolated(true);
    }
}
