package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.testsupport.SlowTest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Removes 100 of 500 executors in the middle of their merges. The bucket checker fails any early deletion. */
@SlowTest
class ScaleDownTest {
    private static final int EXECUTOR_COUNT = 500;
    private static final int REMOVED_COUNT = 100;

    enum Removal {
        DRAIN,
        KILL,
        /** The executor goes on reading, unreachable, while its job is retried and installed elsewhere. */
        PARTITION
    }

    @ParameterizedTest
    @EnumSource
    void deletesNoFileThatRemovedExecutorStillReads(Removal removal) {
        ScriptedCluster script = new ScriptedCluster();
        SimulatedCluster cluster = script.cluster;
        Simulator simulator = script.simulator;
        List<ShardId> shards = IntStream.range(0, EXECUTOR_COUNT)
                .mapToObj(index ->
                        ShardId.newBuilder().setTableId(2).setShardIndex(index).build())
                .toList();
        shards.forEach(shard -> script.createShard(shard, "tenant" + shard.getShardIndex() % 50));
        RowBatch rows = script.createUpserts(1, 1, 20, 40, 60);
        shards.forEach(
                shard -> simulator.waitForResult(script.owner.writer.writeRows(shard, BatchCodec.encode(rows), null)));
        simulator.advanceTime(Duration.ofSeconds(10));
        cluster.setMergeDurationSource(() -> Duration.ofSeconds(40));
        cluster.startScheduler();
        List<SimulatedExecutor> executors = IntStream.range(0, EXECUTOR_COUNT)
                .mapToObj(index -> cluster.startExecutor("executor" + index, 1))
                .toList();
        simulator.advanceTime(Duration.ofSeconds(18));
        assertThat(executors).allMatch(executor -> executor.getRunningMergeCount() == 1);

        // Retries are quick and find free slots, so they install while the removed executors may still read.
        cluster.setMergeDurationSource(() -> Duration.ofMillis(10));
        IntStream.range(0, REMOVED_COUNT).forEach(index -> cluster.startExecutor("spare" + index, 1));
        for (SimulatedExecutor executor : executors.subList(0, REMOVED_COUNT)) {
            switch (removal) {
                case DRAIN -> executor.worker.drain();
                case KILL -> executor.process.kill();
                case PARTITION -> {
                    cluster.network.blockLink(executor.process.getName(), SimulatedCluster.SCHEDULER_NAME);
                    cluster.network.blockLink(executor.process.getName(), script.owner.process.getName());
                }
            }
        }
        script.waitUntil(() -> cluster.bucketChecker.getInstallCount() == EXECUTOR_COUNT);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(simulator.getEventCounts())
                .containsEntry("merge started", (long) EXECUTOR_COUNT)
                .containsEntry("merge resumed", (long) REMOVED_COUNT);
        assertThat(cluster.bucketChecker.listGarbage()).isEmpty();
        for (ShardId shard : shards) {
            assertThat(TestTable.readRows(simulator, script.owner.host.acquireSnapshot(shard)))
                    .containsOnlyKeys(1L, 20L, 40L, 60L);
        }
    }
}
