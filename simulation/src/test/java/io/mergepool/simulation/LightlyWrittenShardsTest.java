package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LightlyWrittenShardsTest {
    private final ScriptedCluster script = new ScriptedCluster();

    /** The configured age is 3 s. */
    @ParameterizedTest
    @CsvSource({"99, 3", "400, 12"})
    void flushAgeGrowsWithTheWrittenShardsOfANode(int shardCount, int expectedSeconds) {
        List<ShardId> shards = IntStream.range(0, shardCount)
                .mapToObj(index ->
                        ShardId.newBuilder().setTableId(2).setShardIndex(index).build())
                .toList();
        shards.forEach(shard -> script.createShard(shard, "tenant"));
        shards.stream()
                .map(shard -> script.owner.writer.commitRows(
                        Map.of(shard, BatchCodec.encode(script.createUpserts(1, 1))), null))
                .toList()
                .forEach(script.simulator::waitForResult);

        script.simulator.advanceTime(Duration.ofSeconds(expectedSeconds - 1));
        assertThat(shards).allMatch(shard -> getFlushedSequence(shard) == 0);
        script.simulator.advanceTime(Duration.ofSeconds(3));
        assertThat(shards).allMatch(shard -> getFlushedSequence(shard) == 1);
    }

    private long getFlushedSequence(ShardId shard) {
        return script.cluster.bucketChecker.getManifest(shard).getFlushedSequence();
    }
}
