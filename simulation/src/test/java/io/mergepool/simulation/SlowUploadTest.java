package io.mergepool.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node leads the stream and owns its only shard. Leases and other small objects are never slow. Times are virtual. */
class SlowUploadTest {
    private static final String RECORD_KEY = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0) + "leader";
    private static final List<String> NODE_NAMES = List.of("first", "second", "third");
    private static final int MAX_FAST_BYTES = 1000;
    private static final int MAX_PROBE_BYTES = 1 << 20;
    private static final Duration STALL_DURATION = Duration.ofMinutes(10);
    private static final Duration MAX_GAP = Duration.ofSeconds(8);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode first = script.owner;
    private final SimulatedNode second = script.startNode("second");
    private final SimulatedNode third = script.startNode("third");
    private long lastValue;

    @BeforeEach
    void refreshMembers() {
        script.cluster.getNodes().forEach(node -> simulator.waitForResult(node.host.refreshLiveNodes()));
        simulator.advanceTime(Duration.ofSeconds(5));
    }

    private StreamRecord readRecord() {
        return StoredMessages.decodeMessage(
                RECORD_KEY, bucket.readObject(RECORD_KEY).orElseThrow(), StreamRecord.parser());
    }

    private CompletableFuture<?> commitLargeBatch() {
        RowBatch rows =
                script.createUpserts(++lastValue, LongStream.range(0, 1000).toArray());
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
        return second.writer.commitRows(Map.of(SHARD, BatchCodec.encode(rows)), null);
    }

    private void assertSucceedsWithin(CompletableFuture<?> result, Duration timeout) {
        assertThat(simulator.runUntil(result::isDone, timeout)).isTrue();
        result.join();
    }

    private void assertOwnerHasAllRows() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    private void delayUploads(String name, Duration delay) {
        bucket.setUploadDelay(name, MAX_FAST_BYTES, delay);
    }

    @DetectsRemoval(SafetyRule.LEADER_WITH_OVERDUE_WRITE_HANDS_OVER)
    void leaderWithSlowUploadsHandsOverToNodeWithoutShards() {
        delayUploads("first", STALL_DURATION);

        assertSucceedsWithin(commitLargeBatch(), MAX_GAP);

        assertThat(readRecord().getLeaderId()).isNotEqualTo(first.host.getNodeId());
        assertOwnerHasAllRows();
    }

    @ParameterizedTest
    @EnumSource(names = {"FAIL", "HOLD", "REFUSE"})
    void leaderHandsOverWhateverHappensToItsSlots(Fault fault) {
        bucket.setFaultScript(request -> request.processName().equals("first")
                        && request.operation() == Operation.PUT
                        && request.key().contains("/wal/")
                ? fault
                : Fault.NONE);

        assertSucceedsWithin(commitLargeBatch(), MAX_GAP);

        assertOwnerHasAllRows();
    }

    @Test
    void handoverSkipsPeerWhoseUploadsAreSlowToo() {
        for (String slowPeer : List.of("second", "third")) {
            long term = readRecord().getTerm();
            NODE_NAMES.forEach(name -> delayUploads(name, Duration.ZERO));
            delayUploads(readRecord().getLeaderAddress(), STALL_DURATION);
            delayUploads(slowPeer, STALL_DURATION);

            assertSucceedsWithin(commitLargeBatch(), MAX_GAP);

            assertThat(readRecord().getTerm()).isEqualTo(term + 1);
            simulator.advanceTime(Duration.ofMinutes(1));
        }
    }

    @Test
    void stoppingLeaderWithStalledSlotHandsOver() {
        delayUploads("first", STALL_DURATION);
        CompletableFuture<?> write = commitLargeBatch();
        simulator.advanceTime(Duration.ofMillis(500));

        assertSucceedsWithin(first.host.stop(), MAX_GAP);

        script.acquireOnNewNode("fourth");
        simulator.waitForResult(write);
        assertOwnerHasAllRows();
    }

    @DetectsRemoval(SafetyRule.HANDOVER_NEEDS_FASTER_PEER)
    void storeThatIsSlowForAllNodesCausesNoTakeover() {
        NODE_NAMES.forEach(name -> delayUploads(name, Duration.ofSeconds(12)));

        for (int index = 0; index < 5; index++) {
            CompletableFuture<?> write = commitLargeBatch();
            assertThat(simulator.runUntil(() -> first.getStatus().getHasSlowUploads(), Duration.ofSeconds(30)))
                    .isFalse();
            assertThat(write).isCompleted();
        }

        assertThat(readRecord().getTerm()).isEqualTo(1);
    }

    @DetectsRemoval(SafetyRule.SLOW_UPLOADS_ARE_RELATIVE_TO_PEER)
    void ownerThatIsOnlyALittleSlowerThanItsPeersIsNotSlow() {
        simulator.waitForResult(commitLargeBatch());
        NODE_NAMES.forEach(name -> delayUploads(name, Duration.ofMillis(name.equals("first") ? 4000 : 1500)));
        bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.HOLD : Fault.NONE);

        assertThat(simulator.runUntil(() -> first.getStatus().getHasSlowUploads(), Duration.ofMinutes(1)))
                .isFalse();
    }

    @DetectsRemoval(SafetyRule.HANDOVER_DOUBLES_WRITE_TIMEOUT)
    void loadThatSlowsDownEveryLeaderCausesFewTakeovers() {
        for (int index = 0; index < 200; index++) {
            String leaderName = readRecord().getLeaderAddress();
            NODE_NAMES.forEach(
                    name -> delayUploads(name, name.equals(leaderName) ? Duration.ofSeconds(6) : Duration.ZERO));
            var _ = commitLargeBatch();
            simulator.advanceTime(Duration.ofMillis(500));
        }

        assertThat(readRecord().getTerm()).isBetween(2L, 3L);
    }

    @DetectsRemoval(SafetyRule.RELEASE_CANCELS_OVERDUE_FLUSH)
    void releaseLeavesRowsInLogIfFlushStalls() {
        simulator.waitForResult(commitLargeBatch());
        assertOwnerHasAllRows();
        delayUploads("first", STALL_DURATION);

        assertSucceedsWithin(first.host.releaseShard(SHARD), Duration.ofSeconds(4));

        script.acquireOnNewNode("fourth");
        assertOwnerHasAllRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerRecoversWithoutProbesOfPeers(boolean arePeersKilled) {
        simulator.waitForResult(commitLargeBatch());
        delayUploads("first", Duration.ofSeconds(20));
        script.waitUntil(() -> first.getStatus().getHasSlowUploads());

        for (SimulatedNode peer : List.of(second, third)) {
            if (arePeersKilled) {
                peer.process.kill();
            } else {
                delayUploads("first", Duration.ZERO);
                script.cluster.network.blockLink("first", peer.process.getName());
            }
        }

        script.waitUntil(() -> !first.getStatus().getHasSlowUploads());
    }

    @Test
    void probeThatEndsDuringLaterComparisonIsNotTimely() {
        simulator.waitForResult(commitLargeBatch());
        delayUploads("first", Duration.ofSeconds(21));
        script.waitUntil(() -> first.getStatus().getHasSlowUploads());
        // The peers' probes time out, so no comparison finds the owner slow.
        List.of("second", "third").forEach(name -> delayUploads(name, Duration.ofSeconds(15)));
        simulator.advanceTime(Duration.ofSeconds(45));
        List.of("second", "third").forEach(name -> delayUploads(name, Duration.ZERO));

        assertThat(simulator.runUntil(() -> !first.getStatus().getHasSlowUploads(), Duration.ofMinutes(2)))
                .isFalse();
    }

    @DetectsRemoval(SafetyRule.OWNER_WITH_OVERDUE_WRITE_REPORTS_SLOW_UPLOADS)
    void ownerReportsSlowUploadsUntilItsProbesAreTimely() {
        simulator.waitForResult(commitLargeBatch());
        delayUploads("first", Duration.ofSeconds(20));
        script.waitUntil(() -> first.getStatus().getHasSlowUploads());

        assertThat(simulator.runUntil(() -> !first.getStatus().getHasSlowUploads(), Duration.ofMinutes(2)))
                .isFalse();
        assertThat(List.of(second, third)).noneMatch(node -> node.getStatus().getHasSlowUploads());

        delayUploads("first", Duration.ZERO);
        script.waitUntil(() -> !first.getStatus().getHasSlowUploads());
    }

    @Test
    @ExpectedFailure("Slots commit in order, so the entries of a takeover wait for the rows in earlier slots")
    void takeoverDoesNotWaitForRowsOfOtherTenant() {
        ShardId quietShard = ShardId.newBuilder().setTableId(2).build();
        script.createShard(quietShard, "quiet");
        simulator.waitForResult(first.host.releaseShard(quietShard));
        // No peer is faster, so the leader keeps its stream.
        NODE_NAMES.forEach(name -> delayUploads(name, Duration.ofSeconds(20)));
        CompletableFuture<?> write = commitLargeBatch();
        simulator.advanceTime(Duration.ofMillis(500));

        simulator.waitForResult(third.acquireShard(quietShard));

        assertThat(write)
                .as("the other tenant's write at the end of the takeover")
                .isNotDone();
    }

    /** Returns when the rows are logged. Their delta file exceeds {@link #MAX_PROBE_BYTES}. */
    private void commitRowsLargerThanProbe() {
        byte[] nameBytes = new byte[2 * MAX_PROBE_BYTES];
        new SplittableRandom(1).nextBytes(nameBytes);
        RowBatchBuilder rows = new RowBatchBuilder(script.cluster.table.schema().getColumnTypes());
        rows.appendUpsert(0L, 1L, Base64.getEncoder().encodeToString(nameBytes), 1L, 0L);
        simulator.waitForResult(script.commitRows(rows.build()));
    }

    @Test
    @ExpectedFailure("A probe has at most 1 MiB, so it misses a stall of only larger uploads")
    void ownerReportsStallOfUploadsLargerThanProbe() {
        commitRowsLargerThanProbe();
        bucket.setUploadDelay("first", MAX_PROBE_BYTES, STALL_DURATION);

        simulator.runUntil(() -> first.getStatus().getHasSlowUploads(), Duration.ofMinutes(2));

        checkState(script.getManifest().getFlushedSequence() == 0, "The flush has not stalled");
        assertThat(first.getStatus().getHasSlowUploads()).as("has_slow_uploads").isTrue();
    }

    @Test
    @ExpectedFailure("Three timely probes of 1 MiB end the report, although larger uploads still stall")
    void ownerReportsSlowUploadsWhileOnlyProbesAreTimely() {
        commitRowsLargerThanProbe();
        delayUploads("first", Duration.ofSeconds(20));
        bucket.setFaultScript(
                request -> request.processName().equals("first") && request.newObjectBytes() > MAX_PROBE_BYTES
                        ? Fault.HOLD
                        : Fault.NONE);
        script.waitUntil(() -> first.getStatus().getHasSlowUploads());
        delayUploads("first", Duration.ZERO);

        simulator.runUntil(() -> !first.getStatus().getHasSlowUploads(), Duration.ofMinutes(2));

        checkState(script.getManifest().getFlushedSequence() == 0, "The flush has not stalled");
        assertThat(first.getStatus().getHasSlowUploads()).as("has_slow_uploads").isTrue();
    }
}
