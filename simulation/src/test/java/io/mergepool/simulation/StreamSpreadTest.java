package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The streams of a group of more than eight nodes have different leaders. All durations are in virtual time. */
class StreamSpreadTest {
    private static final int STREAM_COUNT = 3;
    private static final int NODE_COUNT = 10;

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    /** Leads stream 0. */
    private final SimulatedNode first = script.owner;

    private final Map<ShardId, Integer> streamIndexes = new HashMap<>();
    private final List<SimulatedNode> otherNodes = new ArrayList<>();

    StreamSpreadTest() {
        script.cluster.homeStreams = shard -> streamIndexes.getOrDefault(shard, 0);
    }

    private void startOtherNodes() {
        while (otherNodes.size() < NODE_COUNT - 1) {
            otherNodes.add(script.startNode("node" + otherNodes.size()));
        }
        script.waitUntil(() -> first.host.getLiveNodes().size() == NODE_COUNT);
    }

    private ShardId createShard(SimulatedNode owner, int streamIndex) {
        ShardId shard =
                ShardId.newBuilder().setTableId(2 + streamIndexes.size()).build();
        streamIndexes.put(shard, streamIndex);
        simulator.waitForResult(
                first.host.createShard(shard, "tenant" + streamIndex, "table", script.cluster.table.schema()));
        simulator.waitForResult(owner.acquireShard(shard));
        simulator.advanceTime(Duration.ofMillis(500));
        return shard;
    }

    private List<ShardId> createShardInEachStream(SimulatedNode owner) {
        return IntStream.range(0, STREAM_COUNT)
                .mapToObj(streamIndex -> createShard(owner, streamIndex))
                .toList();
    }

    private List<String> listLeaderIds() {
        return IntStream.range(0, STREAM_COUNT)
                .mapToObj(streamIndex ->
                        BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, streamIndex) + "leader")
                .map(key -> StoredMessages.decodeMessage(
                        key, script.cluster.bucket.readObject(key).orElseThrow(), StreamRecord.parser()))
                .map(StreamRecord::getLeaderId)
                .toList();
    }

    /** The first node takes all streams while it is alone. Returns the shards of the last of {@code followerCount} other nodes. */
    private List<ShardId> concentrateStreams(int followerCount) {
        List<ShardId> shards = createShardInEachStream(first);
        startOtherNodes();
        for (SimulatedNode follower : otherNodes.subList(0, followerCount)) {
            shards = createShardInEachStream(follower);
        }
        simulator.advanceTime(Duration.ofSeconds(60));
        assertThat(listLeaderIds()).containsOnly(first.host.getNodeId());
        return shards;
    }

    private void killLeaderAndWriteRows(SimulatedNode writer, List<ShardId> shards) {
        long startNanos = simulator.loop.getNanoTime();
        first.process.kill();
        shards.stream()
                .map(shard ->
                        writer.writer.commitRows(Map.of(shard, BatchCodec.encode(script.createUpserts(1, 1))), null))
                .toList()
                .forEach(simulator::waitForResult);
        assertThat(Duration.ofNanos(simulator.loop.getNanoTime() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @DetectsRemoval(SafetyRule.LEADER_DEFERS_CLAIM_OF_FURTHER_STREAM)
    void streamsOfFailedLeaderGoToDifferentNodes() {
        List<ShardId> shards = concentrateStreams(NODE_COUNT - 1);

        killLeaderAndWriteRows(otherNodes.getLast(), shards);

        assertThat(listLeaderIds()).doesNotHaveDuplicates();
    }

    @Test
    void onlyFollowerClaimsAllStreams() {
        List<ShardId> shards = concentrateStreams(1);

        killLeaderAndWriteRows(otherNodes.getFirst(), shards);

        assertThat(listLeaderIds()).containsOnly(otherNodes.getFirst().host.getNodeId());
    }

    @DetectsRemoval(SafetyRule.LEADER_DEFERS_CLAIM_OF_FURTHER_STREAM)
    void streamsThatOneNodeStartsGoToDifferentNodes() {
        startOtherNodes();

        createShardInEachStream(first);

        assertThat(listLeaderIds()).doesNotHaveDuplicates();
    }

    @Test
    void nodeThatReachesNoPeerStartsStreamsItself() {
        startOtherNodes();
        otherNodes.forEach(node -> script.cluster.network.blockLink(first.process.getName(), node.process.getName()));

        createShardInEachStream(first);

        assertThat(listLeaderIds()).containsOnly(first.host.getNodeId());
    }
}
