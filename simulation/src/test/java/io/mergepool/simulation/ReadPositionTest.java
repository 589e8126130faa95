package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads at a commit position, with the leader, the coordinator and the shard's owner on three nodes. */
class ReadPositionTest {
    private static final ShardId COORDINATOR_SHARD =
            SHARD.toBuilder().setShardIndex(1).build();

    private record ExpectedState(long position, Map<Long, TestTable.Row> rows) {}

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNetwork network = script.cluster.network;
    private final SimulatedNode leader = script.owner;
    private final SimulatedNode coordinator = script.startNode("coordinator");

    @BeforeEach
    void placeShards() {
        simulator.waitForResult(
                coordinator.host.createShard(COORDINATOR_SHARD, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(coordinator.acquireShard(COORDINATOR_SHARD));
        moveShard("owner");
        script.upsertRows(0, 1, 2);
        simulator.advanceTime(Duration.ofMillis(300));
        assertReadEquals(captureState());
    }

    private void moveShard(String nodeName) {
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode(nodeName);
    }

    /** Returns when the rows are acknowledged, which does not involve their owner. */
    private void commitRows(SimulatedNode sender, long value, long... ids) {
        RowBatch rows = script.createUpserts(value, ids);
        simulator.waitForResult(sender.writer.commitRows(Map.of(SHARD, BatchCodec.encode(rows)), null));
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
    }

    private ExpectedState captureState() {
        return new ExpectedState(
                simulator.waitForResult(coordinator.host.readCommitPosition(0)), new TreeMap<>(script.expectedRows));
    }

    private ShardRead beginRead() {
        return script.owner.host.beginRead(List.of(SHARD));
    }

    private Map<Long, TestTable.Row> readRows(CompletableFuture<List<ShardSnapshot>> snapshots) {
        return TestTable.readRows(simulator, simulator.waitForResult(snapshots).getFirst());
    }

    private void assertReadEquals(ExpectedState expected) {
        try (ShardRead read = beginRead()) {
            assertThat(readRows(read.acquireSnapshots(expected.position))).isEqualTo(expected.rows);
        }
    }

    private void assertPositionIsUnavailable(long position) {
        try (ShardRead read = beginRead()) {
            Throwable failure = simulator.waitForResult(
                    read.acquireSnapshots(position).handle((_, error) -> HostContext.unwrapError(error)));
            assertThat(failure)
                    .isInstanceOfSatisfying(
                            MergepoolException.class,
                            error -> assertThat(error.getReason()).isEqualTo(ErrorReason.POSITION_UNAVAILABLE));
        }
    }

    @DetectsRemoval({SafetyRule.READ_WAITS_FOR_POSITION, SafetyRule.SNAPSHOT_EXCLUDES_LATER_SLOTS})
    void readsEachSlotBoundaryOfOnePublication() {
        script.owner.process.pause(false);
        commitRows(coordinator, 1, 1, 3);
        ExpectedState first = captureState();
        commitRows(coordinator, 2, 1, 2);
        ExpectedState second = captureState();
        commitRows(coordinator, 3, 3, 4);
        script.owner.process.resume();

        assertReadEquals(second);
        assertReadEquals(first);
        assertReadEquals(captureState());
    }

    @DetectsRemoval(SafetyRule.SNAPSHOT_NEEDS_STATE_AT_POSITION)
    void supersededStateIsChargedAndExpires() {
        ExpectedState earlier = captureState();
        simulator.advanceTime(Duration.ofSeconds(10));
        assertReadEquals(earlier);

        commitRows(coordinator, 1, 1);
        simulator.advanceTime(Duration.ofMillis(700));
        assertThat(script.owner.memory.getReservedBytes(MemoryUse.SNAPSHOT)).isPositive();
        simulator.advanceTime(Duration.ofSeconds(2));

        assertThat(script.owner.memory.getReservedBytes(MemoryUse.SNAPSHOT)).isZero();
        assertPositionIsUnavailable(earlier.position);
    }

    @DetectsRemoval(SafetyRule.HELD_STATES_DO_NOT_EXPIRE)
    void negotiatedPositionOutlastsFeedAndInstalls() {
        script.compactFully();
        List<String> inputNames = script.getLiveNames();
        try (ShardRead read = beginRead();
                ShardRead slowRead = coordinator.host.beginRead(List.of(COORDINATOR_SHARD))) {
            long heldPosition = simulator.waitForResult(read.holdPosition());
            commitRows(coordinator, 1, 1, 3);
            long position = simulator.waitForResult(slowRead.holdPosition());
            Map<Long, TestTable.Row> expectedRows = new TreeMap<>(script.expectedRows);
            for (int value = 2; value < 100; value++) {
                commitRows(coordinator, value, 1, 2, value);
                simulator.advanceTime(Duration.ofMillis(100));
            }
            script.compactFully();
            simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

            assertThat(position).isGreaterThan(heldPosition);
            assertThat(readRows(read.acquireSnapshots(position))).isEqualTo(expectedRows);
        }
        simulator.advanceTime(Duration.ofSeconds(3));
        assertThat(script.listStoredFiles()).doesNotContainAnyElementsOf(inputNames);
    }

    @Test
    void nextOwnerHasNoEarlierPosition() {
        ExpectedState earlier = captureState();
        commitRows(coordinator, 1, 1);
        moveShard("successor");
        assertPositionIsUnavailable(earlier.position);

        earlier = captureState();
        commitRows(coordinator, 2, 2);
        script.restartOwner();
        assertPositionIsUnavailable(earlier.position);
        assertReadEquals(captureState());
    }

    @Test
    void positionsOfFormerStreamDoNotCount() {
        for (int value = 1; value < 30; value++) {
            commitRows(coordinator, value, 1);
        }
        script.cluster.homeStreams = _ -> 1;
        script.restartOwner();

        assertReadEquals(new ExpectedState(
                simulator.waitForResult(script.owner.host.readCommitPosition(1)), script.expectedRows));
    }

    @Test
    void releaseFailsReadThatWaitsForItsPosition() {
        network.blockLink("owner", "first");
        commitRows(coordinator, 1, 1);
        try (ShardRead read = beginRead()) {
            CompletableFuture<?> snapshots = read.acquireSnapshots(captureState().position);
            simulator.advanceTime(Duration.ofMillis(10));

            var _ = script.owner.host.releaseShard(SHARD);

            assertThatThrownBy(() -> simulator.waitForResult(snapshots))
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.NOT_OWNER));
        }
    }

    @DetectsRemoval(SafetyRule.POSITION_CALL_IS_SENT_AFTER_QUERY_BEGAN)
    void queryDoesNotShareEarlierPositionCall() {
        CompletableFuture<Long> earlierCall = coordinator.host.readCommitPosition(0);
        network.setLatency(Duration.ofMillis(300));
        simulator.advanceTime(Duration.ofMillis(10));
        network.setLatency(Duration.ZERO);
        commitRows(leader, 1, 1);
        assertThat(earlierCall).isNotDone();

        assertReadEquals(captureState());
    }

    @DetectsRemoval(SafetyRule.POSITION_CALL_NEEDS_LEADER_LEASE)
    void deposedLeaderReturnsNoPosition() {
        network.blockLink("coordinator", "first");
        script.cluster.bucket.setFaultScript(request -> {
            if (request.processName().equals("coordinator")
                    && request.operation() == Operation.PUT
                    && request.key().endsWith("/leader")) {
                network.blockLink("first", SimulatedNetwork.STORE_NAME);
            }
            return Fault.NONE;
        });
        commitRows(coordinator, 1, 1);

        assertThatThrownBy(() -> simulator.waitForResult(leader.host.readCommitPosition(0)))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
    }

    /** The successor flushes entries that the paused owner lacks, and the log loses the successor's attachment with its leader. */
    @DetectsRemoval(SafetyRule.FETCH_SKIPS_NO_FLUSHED_SLOT)
    void pausedOwnerCannotFetchAcrossTrimmedEntries() {
        Manifest manifest = script.getManifest();
        FetchPosition pausedPosition = FetchPosition.newBuilder()
                .setShard(SHARD)
                .setAttachment(manifest.getEpoch() + manifest.getLog().getGeneration())
                .setNextSlot(captureState().position)
                .build();
        script.owner.process.pause(false);
        commitRows(coordinator, 1, 1);
        SimulatedNode successor = script.startNode("successor");
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(script.owner.host.getNodeId()));
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().contains("/wal/") ? Fault.FAIL : Fault.NONE);
        network.blockLink("successor", "coordinator");
        var _ = successor.acquireShard(SHARD);
        script.waitUntil(() -> script.getManifest().getLog().getNextSlot() > pausedPosition.getNextSlot());
        successor.process.kill();
        leader.process.kill();
        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
        simulator.advanceTime(Duration.ofSeconds(30));
        long position = captureState().position;

        LogRequest fetch = LogRequest.newBuilder()
                .setFetch(LogFetch.newBuilder().addPositions(pausedPosition))
                .build();
        assertThat(simulator
                        .waitForResult(coordinator.host.handleLogRequest(fetch))
                        .getEndSlotsList())
                .containsExactly(-1L);
        script.owner.process.resume();
        try (ShardRead read = beginRead()) {
            CompletableFuture<?> snapshots = read.acquireSnapshots(position);
            simulator.advanceTime(Duration.ofSeconds(10));
            assertThat(snapshots).isCompletedExceptionally();
        }
    }
}
