package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.SimulatedNetwork.STORE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The first node leads, owns SHARD and is read constantly. The second and third are its witnesses. Only the successor has another shard
 * in the stream, so only it claims. Times are virtual.
 */
class LeaseWitnessTest {
    private static final String RECORD_KEY = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0) + "leader";
    private static final ShardId OTHER_SHARD =
            SHARD.toBuilder().setShardIndex(1).build();

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNetwork network = script.cluster.network;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode leader = script.owner;
    private final SimulatedNode second = addWitness("second");
    private final SimulatedNode third = addWitness("third");
    private final SimulatedNode successor = script.startNode("successor");

    private SimulatedNode addWitness(String name) {
        SimulatedNode node = script.startNode(name);
        simulator.waitForResult(leader.host.refreshLiveNodes());
        script.waitUntil(() -> listWitnessNames().contains(name));
        return node;
    }

    @BeforeEach
    void startReads() {
        simulator.waitForResult(
                successor.host.createShard(OTHER_SHARD, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(successor.acquireShard(OTHER_SHARD));
        simulator.waitForResult(leader.host.refreshLiveNodes());
        simulator.waitForResult(commitRow(OTHER_SHARD));
        readPeriodically();
        simulator.advanceTime(Duration.ofSeconds(5));
    }

    private void readPeriodically() {
        var _ = leader.host.readCommitPosition(0);
        leader.process.schedule(Duration.ofMillis(50), this::readPeriodically);
    }

    private StreamRecord readRecord() {
        return StoredMessages.decodeMessage(
                RECORD_KEY, bucket.readObject(RECORD_KEY).orElseThrow(), StreamRecord.parser());
    }

    private List<String> listWitnessNames() {
        return readRecord().getWitnessesList().stream().map(LogPeer::getAddress).toList();
    }

    private CompletableFuture<?> commitRow(ShardId shard) {
        return successor.writer.commitRows(Map.of(shard, BatchCodec.encode(script.createUpserts(1, 1))), null);
    }

    private Duration measureDuration(CompletableFuture<?> operation) {
        long startNanos = simulator.loop.getNanoTime();
        simulator.waitForResult(operation);
        return Duration.ofNanos(simulator.loop.getNanoTime() - startNanos);
    }

    private void assertFastReadsFor(Duration duration) {
        long endNanos = simulator.loop.getNanoTime() + duration.toNanos();
        while (simulator.loop.getNanoTime() < endNanos) {
            assertThat(measureDuration(successor.host.awaitAcknowledgedWrites(List.of(OTHER_SHARD))))
                    .isLessThan(Duration.ofMillis(30));
            simulator.advanceTime(Duration.ofMillis(20));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmsReadsDuringStoreStall(boolean isWitnessPaused) {
        bucket.setFaultScript(_ -> Fault.HOLD);
        if (isWitnessPaused) {
            second.process.pause(false);
        }

        assertFastReadsFor(Duration.ofMillis(1300));
    }

    @Test
    void replacesFailedWitnessWithoutDelayingReads() {
        second.process.kill();

        assertFastReadsFor(Duration.ofSeconds(2));

        assertThat(listWitnessNames()).containsExactly("third", "successor");
    }

    @Test
    void usesStoreAloneOnceAllWitnessesHaveFailed() {
        List.of(second, third, successor).forEach(node -> node.process.kill());
        simulator.advanceTime(Duration.ofSeconds(2));

        assertThat(listWitnessNames()).isEmpty();
        assertThat(measureDuration(leader.host.readCommitPosition(0))).isZero();
    }

    @Test
    void successorOfPausedLeaderWaitsForNoLease() {
        leader.process.pause(false);

        assertThat(measureDuration(commitRow(OTHER_SHARD))).isLessThan(Duration.ofMillis(900));
    }

    @DetectsRemoval(SafetyRule.CLAIM_WAITS_WHILE_LEADER_CALLS_WITNESSES)
    void nodeThatAloneGetsNoResponseClaimsLate() {
        network.blockLink("successor", "first");

        simulator.advanceTime(Duration.ofMillis(1800));
        assertThat(readRecord().getLeaderId()).isEqualTo(leader.host.getNodeId());

        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(readRecord().getLeaderId()).isEqualTo(successor.host.getNodeId());
    }

    @DetectsRemoval(SafetyRule.HEARTBEAT_PASSES_QUEUED_TASKS)
    void leaderWithLongQueueKeepsItsTerm() {
        leader.leaderLoop.queueDelay = Duration.ofMillis(900);

        simulator.advanceTime(Duration.ofMillis(2500));

        assertThat(readRecord().getLeaderId()).isEqualTo(leader.host.getNodeId());
    }

    @Test
    void deliversRowsWhileReadWaitsForLease() {
        bucket.setResponseDelay("first", Duration.ofMillis(2500), RECORD_KEY::equals);
        simulator.advanceTime(Duration.ofSeconds(8));
        CompletableFuture<Void> read = leader.host.awaitAcknowledgedWrites(List.of(SHARD));

        simulator.waitForResult(commitRow(SHARD));
        simulator.advanceTime(Duration.ofMillis(500));

        assertThat(script.queryRows()).hasSize(1);
        assertThat(read).isNotDone();
        simulator.waitForResult(read);
    }

    /** The leader loses the store when the successor claims, and so does not learn of that. */
    private void cutOffLeader() {
        network.blockLink("successor", "first");
        bucket.setFaultScript(request -> {
            if (request.processName().equals("successor")
                    && request.operation() == Operation.PUT
                    && request.key().equals(RECORD_KEY)) {
                network.blockLink("first", STORE_NAME);
            }
            return Fault.NONE;
        });
    }

    private void assertLeaderConfirmsNoRead() {
        assertThat(readRecord().getLeaderId()).isEqualTo(successor.host.getNodeId());
        List<CompletableFuture<?>> reads =
                List.of(leader.host.readCommitPosition(0), leader.host.awaitAcknowledgedWrites(List.of(SHARD)));
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(reads).noneMatch(read -> read.state() == CompletableFuture.State.SUCCESS);
    }

    @DetectsRemoval({
        SafetyRule.WITNESS_REFUSES_EARLIER_TERM,
        SafetyRule.EXTENDED_LEASE_NEEDS_GRANT,
        SafetyRule.NEW_LEADER_WAITS_FOR_LAST_GRANT,
        SafetyRule.UNCONFIRMED_FETCH_CONFIRMS_NO_READ
    })
    void deposedLeaderThatReachesItsWitnessesConfirmsNoRead() {
        cutOffLeader();

        simulator.waitForResult(commitRow(OTHER_SHARD));

        assertLeaderConfirmsNoRead();
    }

    @DetectsRemoval({SafetyRule.NEW_LEADER_CALLS_ALL_WITNESSES, SafetyRule.GRANT_NEEDS_RECENT_RECORD_READ})
    void deposedLeaderWhoseWitnessIsUnreachableConfirmsNoRead() {
        network.blockLink("successor", "third");
        cutOffLeader();

        simulator.waitForResult(commitRow(OTHER_SHARD));

        assertLeaderConfirmsNoRead();
    }

    @DetectsRemoval(SafetyRule.WITNESSES_STAY_UNTIL_TERM_SERVES)
    void keepsUnreachableWitnessInRecordUntilEarlierLeaseEnds() {
        network.blockLink("successor", "third");
        cutOffLeader();
        script.waitUntil(() -> readRecord().getLeaderId().equals(successor.host.getNodeId()));

        simulator.advanceTime(Duration.ofMillis(1500));

        assertThat(listWitnessNames()).containsExactly("second", "third");
    }

    @DetectsRemoval(SafetyRule.GRANT_COUNTS_FROM_SEND_TIME)
    void grantThatArrivesAfterPauseConfirmsNoRead() {
        // A round trip then outlasts the interval between calls, so one is always in flight.
        network.setLatency(Duration.ofMillis(60));
        simulator.advanceTime(Duration.ofSeconds(1));
        leader.process.pause(false);
        network.blockLink("first", STORE_NAME);
        network.setLatency(Duration.ZERO);
        simulator.waitForResult(commitRow(OTHER_SHARD));

        leader.process.resume();

        assertLeaderConfirmsNoRead();
    }

    @DetectsRemoval(SafetyRule.EXPIRED_LEASE_READS_RECORD_COPY)
    void recordThatIsRolledBackToPausedLeaderConfirmsNoRead() {
        leader.process.pause(false);
        byte[] earlierRecord = bucket.readObject(RECORD_KEY).orElseThrow();
        simulator.advanceTime(Duration.ofSeconds(1));
        simulator.waitForResult(commitRow(OTHER_SHARD));
        long position = simulator.waitForResult(successor.host.readCommitPosition(0));
        successor.process.kill();
        script.putObject(RECORD_KEY, earlierRecord);
        // A fence would end the term too.
        bucket.setFaultScript(request -> request.operation() == Operation.PUT ? Fault.HOLD : Fault.NONE);

        leader.process.resume();
        CompletableFuture<Long> read = leader.host.readCommitPosition(0).exceptionally(_ -> position);

        assertThat(simulator.waitForResult(read)).isGreaterThanOrEqualTo(position);
    }

    @DetectsRemoval(SafetyRule.LEASE_NEEDS_WITNESSES_OF_EDIT_IN_FLIGHT)
    void grantOfRemovedWitnessConfirmsNoRead() {
        network.blockLink("successor", "first");
        // The successor then claims soon after the edit.
        simulator.advanceTime(Duration.ofMillis(900));
        network.blockLink("first", "second");
        network.blockLink("successor", "second");
        script.waitUntil(() -> !listWitnessNames().contains("second"));
        // The leader gets no response to the edit of the record's copy.
        network.blockLink(STORE_NAME, "first");
        network.unblockLink("first", "second");
        network.blockLink("successor", "first");
        script.waitUntil(() -> readRecord().getLeaderId().equals(successor.host.getNodeId()));

        simulator.waitForResult(commitRow(OTHER_SHARD));

        assertLeaderConfirmsNoRead();
    }
}
