package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Direct appends, leader failover and the cost of the group log, in virtual time. The first node leads at first. */
class GroupLogTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedNode first = script.owner;
    private final SimulatedNode second = script.startNode("second");
    private long batchNumber;

    private CommitRequest createAppend(RowBatch rows) {
        return first.writer.createRequest(
                Map.of(SHARD, BatchCodec.encode(rows)), createRequestId("producer", ++batchNumber));
    }

    private boolean tryAppend(SimulatedNode node, int streamIndex, CommitRequest request) {
        return simulator.waitForResult(node.host
                .commitRecord(streamIndex, request, _ -> {
                    throw new MergepoolException(ErrorCode.UNAVAILABLE, "The first call has failed");
                })
                .handle((_, error) -> error == null));
    }

    @Test
    void holdsAtMostOneCopyOfEachRecordInFlightDuringStoreOutage() {
        ScriptedCluster large = new ScriptedCluster();
        SimulatedNode sender = large.startNode("sender");
        large.simulator.waitForResult(
                sender.writer.commitRows(Map.of(SHARD, BatchCodec.encode(large.createUpserts(1, 1))), null));
        large.cluster.network.blockLink("first", SimulatedNetwork.STORE_NAME);
        large.cluster.network.blockLink("sender", SimulatedNetwork.STORE_NAME);
        large.simulator.advanceTime(Duration.ofSeconds(4));
        // The leader refuses each record, and its responses are late.
        large.cluster.network.setLatency(Duration.ofMillis(400));
        Map<ShardId, byte[]> rows = Map.of(
                SHARD,
                BatchCodec.encode(
                        large.createUpserts(1, LongStream.range(0, 2000).toArray())));
        long recordBytes = sender.writer.createRequest(rows, null).getSerializedSize();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            writes.add(sender.writer.commitRows(rows, null));
            large.simulator.advanceTime(Duration.ofMillis(50));
        }

        assertThat(sender.inFlightLogBytes).isGreaterThan(recordBytes);
        assertThat(large.simulator.runUntil(
                        () -> sender.inFlightLogBytes > (writes.size() + 1) * recordBytes, Duration.ofSeconds(20)))
                .isFalse();

        large.cluster.network.setLatency(Duration.ZERO);
        large.cluster.network.unblockAllLinks();
        writes.forEach(large.simulator::waitForResult);
    }

    /** Repeats the append until the leader accepts it, and returns how long that took. */
    private Duration appendRows(SimulatedNode node, long value, long... ids) {
        long startNanos = simulator.loop.getNanoTime();
        RowBatch rows = script.createUpserts(value, ids);
        CommitRequest append = createAppend(rows);
        for (int attemptCount = 1;
                !tryAppend(node, script.getManifest().getLog().getStreamIndex(), append);
                attemptCount++) {
            assertThat(attemptCount).isLessThan(200);
            simulator.advanceTime(Duration.ofMillis(20));
        }
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
        return Duration.ofNanos(simulator.loop.getNanoTime() - startNanos);
    }

    private void followStream(SimulatedNode node, int shardIndex) {
        ShardId shard = SHARD.toBuilder().setShardIndex(shardIndex).build();
        simulator.waitForResult(node.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(node.acquireShard(shard));
    }

    private void moveShard(String nodeName) {
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode(nodeName);
    }

    private void assertReadHasAllRows() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void acknowledgesSoonAfterLeaderAndOwnerPause() {
        followStream(second, 1);
        appendRows(second, 1, 1);
        first.process.pause(false);

        assertThat(appendRows(second, 2, 2)).isLessThan(Duration.ofMillis(1500));
        assertThat(appendRows(second, 3, 1)).isLessThan(Duration.ofMillis(100));

        script.acquireOnNewNode("third");
        assertReadHasAllRows();
    }

    @Test
    void countsAShardOnlyOnceItsLoggedRowsAreInTheBacklog() {
        appendRows(second, 1, 1, 2, 3);
        first.process.kill();
        simulator.waitUntil(
                () -> second.host.getLiveNodes().size() == 1, Duration.ofSeconds(8), () -> "the lease is revoked");

        var _ = second.acquireShard(SHARD);
        simulator.waitUntil(
                () -> second.host.getStatus().getOwnedShardCount() == 1,
                Duration.ofSeconds(8),
                () -> "the shard is counted");

        assertThat(second.host.getStatus().getBacklogRowCount()).isEqualTo(3);
    }

    @DetectsRemoval(SafetyRule.NEW_LEADER_WAITS_FOR_PREVIOUS_LEASE)
    void deposedLeaderConfirmsNoRead() {
        moveShard("third");
        followStream(second, 1);
        appendRows(second, 1, 1);
        assertReadHasAllRows();
        script.cluster.network.blockLink("second", "first");
        script.cluster.bucket.setFaultScript(request -> {
            if (request.processName().equals("second")
                    && request.operation() == Operation.PUT
                    && request.key().endsWith("/leader")) {
                script.cluster.network.blockLink("first", SimulatedNetwork.STORE_NAME);
            }
            return Fault.NONE;
        });

        appendRows(second, 2, 1);

        assertReadHasAllRows();
    }

    @Test
    void isolatedNodeLeavesStreamToOtherSide() {
        moveShard("third");
        followStream(first, 1);
        script.cluster.network.blockLink("first", "third");
        script.cluster.network.blockLink("third", "first");
        simulator.advanceTime(Duration.ofSeconds(8));

        first.host.setIsolated(true);

        assertThat(appendRows(script.owner, 0, 1)).isLessThan(Duration.ofMillis(1500));
        for (int value = 1; value < 40; value++) {
            simulator.advanceTime(Duration.ofMillis(500));
            assertThat(appendRows(script.owner, value, 1)).isLessThan(Duration.ofMillis(100));
        }
        assertReadHasAllRows();
    }

    @Test
    void staysWithinBacklogBoundWhileOwnerFetches() {
        appendRows(second, 1, 0);
        long rowCount = 1;
        for (int index = 0; index < 300; index++) {
            rowCount += tryAppend(second, 0, createAppend(script.createUpserts(1, 1, 2, 3, 4, 5))) ? 5 : 0;
            simulator.advanceTime(Duration.ofMillis(10));
        }

        assertThat(rowCount)
                .isBetween(500L, 1000L)
                .isEqualTo(simulator.waitForResult(first.host.readStatus()).getBacklogRowCount());
    }

    @Test
    void declinesAppendsToFormerStreamAndToDroppedShard() {
        appendRows(second, 1, 1, 2);
        first.process.kill();
        script.cluster.homeStreams = _ -> 1;
        script.restartOwner();
        assertThat(script.getManifest().getLog().getStreamIndex()).isEqualTo(1);
        // Stream 0 has lost its leader, so only the next leader's refusal shows that the shard has left it.
        assertThatThrownBy(() -> simulator.waitForResult(second.host.commitRecord(
                        0, createAppend(script.createUpserts(2, 1)), unavailableShard -> {
                            if (unavailableShard.filter(SHARD::equals).isPresent()) {
                                throw new MergepoolException(ErrorCode.UNAVAILABLE, "The leader has refused the shard");
                            }
                        })))
                .hasMessageContaining("The leader has refused the shard");
        appendRows(second, 3, 2);
        assertReadHasAllRows();

        simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(tryAppend(second, 1, createAppend(script.createUpserts(4, 1))))
                .isFalse();
    }

    @Test
    void leavesShardUnloadedWhoseLogDoesNotFitInMemory() {
        ScriptedCluster small = new ScriptedCluster(new BacklogBound(1_000_000, 2 << 20, 10_000));
        SimulatedNode successor = small.startNode("successor");
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        small.simulator.waitForResult(
                successor.host.createShard(otherShard, "tenant", "table", small.cluster.table.schema()));
        small.simulator.waitForResult(successor.acquireShard(otherShard));
        byte[] rows = BatchCodec.encode(
                small.createUpserts(1, LongStream.range(0, 14_000).toArray()));
        small.simulator.waitForResult(successor.writer.writeRows(otherShard, rows, null));
        small.simulator.waitForResult(small.owner.writer.writeRows(SHARD, rows, null));
        small.owner.process.kill();
        assertThat(small.getLiveNames()).isEmpty();
        small.waitUntil(() -> small.cluster.bucketChecker.isRevoked(small.owner.host.getNodeId()));

        assertThatThrownBy(() -> small.simulator.waitForResult(successor.acquireShard(SHARD)))
                .hasMessageContaining("does not serve");
        small.simulator.waitForResult(successor.acquireShard(SHARD));

        assertThat(small.getManifest().getFlushedSequence()).isEqualTo(14_000);
        assertThatThrownBy(() -> successor.host.acquireSnapshot(SHARD)).hasMessageContaining("does not fit");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 48})
    void idleNodeCostsUnder20DollarsAMonth(int nodeCount) {
        script.cluster.homeStreams = shard -> shard.getShardIndex() / 8;
        followStream(second, 1);
        for (int index = 2; index < nodeCount; index++) {
            SimulatedNode node = script.startNode("node" + index);
            followStream(node, index);
        }
        simulator.advanceTime(Duration.ofSeconds(20));
        List<SimulatedBucket.Request> requests = new ArrayList<>();
        script.cluster.bucket.setFaultScript(request -> {
            requests.add(request);
            return Fault.NONE;
        });

        // As a dashboard does.
        for (int elapsedSeconds = 0; elapsedSeconds < 60; elapsedSeconds++) {
            var _ = second.host.readStatus();
            simulator.advanceTime(Duration.ofSeconds(1));
        }

        double dollars = requests.stream()
                // This cluster sweeps every 10 s, and a real one every hour.
                .filter(request ->
                        !request.key().endsWith("/files/") && !request.key().endsWith("/slots/"))
                .mapToDouble(request -> request.operation() == Operation.GET || request.operation() == Operation.HEAD
                        ? 0.0004 / 1000
                        : 0.005 / 1000)
                .sum();
        assertThat(dollars * Duration.ofDays(30).toMinutes() / nodeCount).isBetween(13.0, 17.5);
    }

    @Test
    void refusesToJoinWhileNodeOfVersion1Renews() {
        String key = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + "old";
        LeaseRecord.Builder lease = LeaseRecord.newBuilder()
                .setHolderId("old")
                .setNode(NodeLeaseState.newBuilder().setNodeName("old"));
        SimulatedNode refused = script.cluster.startNode("third");
        for (int version = 1; version < 6; version++) {
            script.putObject(
                    key,
                    StoredMessages.encodeVersion4Message(
                            lease.setVersion(version).build()));
            simulator.advanceTime(Duration.ofSeconds(1));
        }

        assertThat(refused.startup.exceptionNow()).hasMessageContaining("Node old", "format version 1");
        assertThat(script.cluster.bucket.listKeys("")).noneMatch(name -> name.contains("third"));
        script.startNode("fourth");
        assertThat(script.cluster.bucketChecker.isRevoked("old")).isTrue();
    }

    @DetectsRemoval(SafetyRule.NODE_WAITS_FOR_EARLIER_FORMAT_VERSIONS)
    void waitsForNodeOfEarlierFormatVersion() {
        refusesToJoinWhileNodeOfVersion2Renews(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToJoinWhileNodeOfVersion2Renews(boolean startsAfterFirstCheck) {
        String prefix = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME);
        LeaseRecord.Builder lease = LeaseRecord.newBuilder()
                .setHolderId("old")
                .setTimeoutMillis(2400)
                .setNode(NodeLeaseState.newBuilder().setNodeName("old").setUsesGroupLog(true));
        SimulatedNode refused = script.cluster.startNode("third");
        if (startsAfterFirstCheck) {
            script.waitUntil(
                    () -> !script.cluster.bucket.listKeys(prefix + "third").isEmpty());
        }
        for (int version = 1; version < 6; version++) {
            script.putObject(
                    prefix + "old",
                    StoredMessages.encodeVersion4Message(
                            lease.setVersion(version).build()));
            simulator.advanceTime(Duration.ofSeconds(1));
        }

        assertThat(refused.startup.exceptionNow()).hasMessageContainingAll("Node old", "format version 2");
    }

    /** Returns how many of 300 appends of 5 rows the leader accepts. */
    private long appendManyRows(SimulatedNode node) {
        long rowCount = 0;
        for (int index = 0; index < 300; index++) {
            rowCount += tryAppend(node, 0, createAppend(script.createUpserts(1, 1, 2, 3, 4, 5))) ? 5 : 0;
        }
        return rowCount;
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 900, 1000})
    void staysWithinBacklogBoundAfterLeaderChangeWithSilentOwner(int backlogRowCount) {
        followStream(second, 1);
        script.upsertRows(1, LongStream.range(0, backlogRowCount).toArray());
        simulator.advanceTime(Duration.ofMillis(500));

        first.process.pause(false);

        assertThat(backlogRowCount + appendManyRows(second)).isLessThanOrEqualTo(1000);
    }

    /** The first node owns the shard, and the second accepts a batch for it that the first cannot fetch. */
    private NodeStatus readStatusOfPartitionedOwner(boolean isOwnerDeposedLeader) {
        followStream(second, 1);
        appendRows(second, 1, 0);
        if (!isOwnerDeposedLeader) {
            first.process.pause(false);
            appendRows(second, 1, 1);
            first.process.resume();
            simulator.advanceTime(Duration.ofSeconds(1));
        }
        NodeStatus earlierStatus = simulator.waitForResult(first.host.readStatus());
        assertThat(earlierStatus.getIsBacklogStale()).isFalse();
        assertThat(earlierStatus.getMaxUnfetchedRowCount()).isZero();
        assertThat(earlierStatus.getBacklogRowCount()).isEqualTo(script.expectedRows.size());

        for (String name : List.of("second", SimulatedNetwork.STORE_NAME)) {
            script.cluster.network.blockLink("first", name);
            script.cluster.network.blockLink(name, "first");
        }
        appendRows(second, 1, 2);
        return simulator.waitForResult(first.host.readStatus());
    }

    @Test
    @ExpectedFailure("An owner that no leader answers cannot count the rows that the leader has accepted for it")
    void partitionedOwnerReportsAllAcknowledgedRows() {
        NodeStatus status = readStatusOfPartitionedOwner(false);

        assertThat(status.getBacklogRowCount()).isGreaterThanOrEqualTo(script.expectedRows.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionedOwnerReportsRangeWithAllAcknowledgedRows(boolean isOwnerDeposedLeader) {
        NodeStatus status = readStatusOfPartitionedOwner(isOwnerDeposedLeader);

        long acknowledgedRowCount = script.expectedRows.size() + appendManyRows(second);

        assertThat(acknowledgedRowCount).isGreaterThan(700);
        assertThat(status.getBacklogRowCount() + status.getMaxUnfetchedRowCount())
                .isBetween(acknowledgedRowCount, 2 * status.getAdmissionLimitRowCount());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksBacklogAsStaleWhileAcknowledgedRowsCannotBeFetched(boolean isOwnerDeposedLeader) {
        NodeStatus status = readStatusOfPartitionedOwner(isOwnerDeposedLeader);

        assertThat(status.getOwnedShardCount()).isEqualTo(1);
        assertThat(status.getBacklogRowCount()).isLessThan(script.expectedRows.size());
        assertThat(status.getIsBacklogStale()).isTrue();
    }

    @DetectsRemoval(SafetyRule.NEW_LEADER_RESTORES_OVERCOMMIT)
    void acceptsRoomOfSilentOwnerOnceAcrossLeaderChanges() {
        followStream(second, 1);
        appendRows(second, 1, 0);
        first.process.pause(false);
        // The log records 80% of the room that the owner reported for the tenant.
        assertThat(appendManyRows(second)).isEqualTo(750);

        second.process.kill();
        SimulatedNode third = script.startNode("third");
        followStream(third, 2);

        assertThat(appendManyRows(third)).isZero();
    }

    @DetectsRemoval(SafetyRule.SLOW_STREAM_WRITES_CHECKPOINTS)
    void deletesFlushedRowsFromLogThatIsNeverIdle() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        followStream(first, 1);
        appendRows(second, 1, 1);
        String slotKey = script.cluster.bucket.listKeys(LogDamage.SLOT_PREFIX).getLast();

        // The shards take turns, so one always has unflushed rows, in too few slots for a regular checkpoint.
        for (int index = 0; index < 11; index++) {
            simulator.advanceTime(Duration.ofSeconds(2));
            simulator.waitForResult(first.writer.writeRows(
                    index % 2 == 0 ? otherShard : SHARD, BatchCodec.encode(script.createUpserts(2, 2)), null));
        }

        assertThat(script.cluster.bucket.readObject(slotKey)).isEmpty();
    }

    @DetectsRemoval({SafetyRule.REFUSED_SLOT_ENDS_TERM, SafetyRule.SLOTS_STAY_SMALL_WHILE_STORE_IS_FULL})
    void takesOverAndDropsManyShardsInFullStoreAndResumesWrites() {
        List<ShardId> shards = IntStream.range(0, 600)
                .mapToObj(index -> SHARD.toBuilder().setShardIndex(index).build())
                .toList();
        callForShards(shards, shard -> first.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
        callForShards(shards, first::acquireShard);
        script.cluster.bucket.setFaultScript(
                request -> request.newObjectBytes() > TransferClass.MAX_CONTROL_BYTES ? Fault.REFUSE : Fault.NONE);
        first.process.kill();
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(first.host.getNodeId()));
        script.owner = second;

        callForShards(shards, second::acquireShard);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        callForShards(shards.subList(1, 400), second.host::dropShard);
        assertReadHasAllRows();

        script.cluster.bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(6));
        appendRows(second, 1, 1);
        assertReadHasAllRows();
        assertThat(script.cluster.bucket.listKeys("")).noneMatch(key -> key.endsWith("space-check"));
    }

    private void callForShards(List<ShardId> shards, Function<ShardId, CompletableFuture<Void>> call) {
        shards.stream().map(call).toList().forEach(simulator::waitForResult);
    }
}
