package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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
    void appliesTruncationOnConnectedNodeAfterIsolatedOwnerHasReleased() {
        script.createTable();
        script.upsertRows(2, 2);
        isolateOwner();

        simulator.waitForResult(leader.editor.commitRequest(
                SHARD,
                leader.editor.createPartitionDrop(SHARD, OptionalLong.empty(), leader.writer.createRequestId())));
        CompletableFuture<Void> staleRead = script.owner.host.awaitAcknowledgedWrites(List.of(SHARD));
        // Placement releases the serving shards of an isolated node.
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        simulator.waitForResult(leader.acquireShard(SHARD));

        assertThat(staleRead).isCompletedExceptionally();
        script.owner = leader;
        assertThat(script.queryRows()).isEmpty();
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
