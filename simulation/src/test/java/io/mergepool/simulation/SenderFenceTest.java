package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.wal.CommitSender;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node without shards sends rows to the leader. It cannot reach the store, so it neither renews nor loses its lease. */
class SenderFenceTest {
    private static final Duration LEASE_EXPIRY = Duration.ofSeconds(3);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNode leader = script.owner;
    private final SimulatedNode sender = script.startNode("sender");
    private final String leaseKey = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + sender.host.getNodeId();

    @BeforeEach
    void writeFirstRow() {
        do {
            sendRow(1);
        } while (readIds().isEmpty());
        script.cluster.network.blockLink("sender", SimulatedNetwork.STORE_NAME);
    }

    private void sendRow(long id) {
        var _ = sender.writer.commitRows(
                Map.of(SHARD, BatchCodec.encode(script.createUpserts(0, id))),
                ScriptedCluster.createRequestId("p", id),
                Duration.ZERO);
    }

    private Set<Long> readIds() {
        simulator.advanceTime(Duration.ofMillis(500));
        simulator.waitForResult(leader.host.awaitAcknowledgedWrites(List.of(SHARD)));
        return script.queryRows().keySet();
    }

    private void revokeSender() {
        script.revokeLease(sender.host.getNodeId());
    }

    @DetectsRemoval({SafetyRule.RECEIVER_REFUSES_REVOKED_SENDER, SafetyRule.EXPIRED_STAMP_REQUIRES_LEASE_READ})
    void refusesSenderBeforeSeeingItsRevocation() {
        simulator.advanceTime(LEASE_EXPIRY);
        revokeSender();

        sendRow(2);

        assertThat(readIds()).containsExactly(1L);
    }

    @DetectsRemoval(SafetyRule.EXPIRED_STAMP_REQUIRES_LEASE_READ)
    void refusesCallThatWasSentUnderValidLease() {
        leader.process.pause(true);
        assertThat(sender.host.isLeaseValid()).isTrue();
        sendRow(2);
        simulator.advanceTime(LEASE_EXPIRY);
        revokeSender();

        leader.process.resume();

        assertThat(readIds()).containsExactly(1L);
    }

    @DetectsRemoval(SafetyRule.LEASE_RELEASE_WAITS_FOR_STAMPED_CALLS)
    void stoppingSenderKeepsItsLeaseWhileCallIsInFlight() {
        script.cluster.network.unblockLink("sender", SimulatedNetwork.STORE_NAME);
        leader.process.pause(true);
        sendRow(2);
        CompletableFuture<Void> stop = sender.host.stop();
        simulator.advanceTime(Duration.ofMillis(500));
        assertThat(script.cluster.bucketChecker.isRevoked(sender.host.getNodeId()))
                .isFalse();

        leader.process.resume();
        simulator.waitForResult(stop);

        assertThat(script.cluster.bucketChecker.isRevoked(sender.host.getNodeId()))
                .isTrue();
        assertThat(readIds()).containsExactly(1L, 2L);
    }

    private void sendRowWithDeadline(long id) {
        long deadlineNanos =
                sender.process.getNanoTime() + Duration.ofMillis(200).toNanos();
        var _ = sender.host.commitRecord(
                0,
                sender.writer.createRequest(Map.of(SHARD, BatchCodec.encode(script.createUpserts(0, id))), null),
                new CommitSender.RetryCheck() {
                    @Override
                    public void checkRetry(Optional<ShardId> unavailableShard) {}

                    @Override
                    public CompletableFuture<OptionalLong> startAttempt(Runnable withdrawal) {
                        return CompletableFuture.completedFuture(OptionalLong.of(deadlineNanos));
                    }
                });
    }

    @DetectsRemoval(SafetyRule.LEADER_CHECKS_DEADLINE)
    void logsRecordOfValidSenderOnlyBeforeItsDeadline() {
        sendRowWithDeadline(2);
        simulator.advanceTime(Duration.ofMillis(100));
        leader.process.pause(true);
        sendRowWithDeadline(3);
        simulator.advanceTime(Duration.ofMillis(210));

        leader.process.resume();

        assertThat(readIds()).containsExactly(1L, 2L);
    }

    @Test
    void admitsSenderWhoseLeaseIsOverdueButNotRevoked() {
        simulator.advanceTime(LEASE_EXPIRY);
        assertThat(sender.host.isLeaseValid()).isFalse();

        sendRow(2);
        sendRow(3);
        sendRow(4);

        assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void admitsValidSenderWithoutReadingItsLease() {
        script.cluster.bucket.setFaultScript(
                request -> request.key().equals(leaseKey) ? SimulatedBucket.Fault.FAIL : SimulatedBucket.Fault.NONE);

        sendRow(2);

        assertThat(readIds()).containsExactly(1L, 2L);
    }
}
