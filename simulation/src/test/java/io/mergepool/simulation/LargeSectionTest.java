package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner is in the middle of fetching a section of many parts from another node. */
class LargeSectionTest {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private SimulatedNode leader;
    private CompletableFuture<Void> largeRead;

    @BeforeEach
    void commitLargeSection() {
        script.sectionPartBytes = 100;
        script.restartOwner();
        leader = script.owner;
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("owner");
        script.createShard(OTHER_SHARD, "other");
        script.cluster.network.setLatency(Duration.ofMillis(10));
        RowBatch rows = script.createUpserts(1, LongStream.range(0, 1000).toArray());
        simulator.waitForResult(script.commitRows(rows));
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
        largeRead = script.owner.host.awaitAcknowledgedWrites(List.of(SHARD));
        simulator.advanceTime(Duration.ofMillis(300));
    }

    @Test
    void readsAnotherShardBetweenTheParts() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(OTHER_SHARD)));
        assertThat(largeRead).isNotDone();

        simulator.waitForResult(largeRead);
        script.verifyRows();
    }

    @Test
    void receivesTheSectionOnceFromTheNextLeader() {
        script.startNode("successor");
        assertThat(largeRead).isNotDone();
        leader.process.kill();

        simulator.waitForResult(largeRead);
        script.upsertRows(2, 1, 2, 3);
        script.verifyRows();
    }
}
