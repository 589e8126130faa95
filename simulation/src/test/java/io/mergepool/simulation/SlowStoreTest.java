package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.SimulatedProcess.MAX_CLOCK_DRIFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node leads the log stream, and the second owns the shard. */
class SlowStoreTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode leader = script.owner;

    @BeforeEach
    void moveShard() {
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        simulator.waitForResult(leader.host.refreshLiveNodes());
    }

    private void assertServesReadsAndWrites() {
        for (int value = 0; value < 10; value++) {
            script.upsertRows(value, 1);
            simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
            assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        }
    }

    @ParameterizedTest
    @CsvSource({"450, 0", "1800, 0", "0, 1500", "0, 2600", "450, 450", "1800, 1800", "0, 3500"})
    void servesReadsAndWritesOnSlowStore(long leaderDelayMillis, long ownerDelayMillis) {
        bucket.setResponseDelay("first", Duration.ofMillis(leaderDelayMillis));
        bucket.setResponseDelay("second", Duration.ofMillis(ownerDelayMillis));
        simulator.advanceTime(Duration.ofSeconds(12));

        assertThat(simulator.runUntil(() -> !script.owner.host.isLeaseValid(), Duration.ofSeconds(30)))
                .isFalse();
        assertServesReadsAndWrites();
    }

    @ParameterizedTest
    @ValueSource(longs = {450, 2600, 3500})
    void replacesLeaderAndOwnerOnSlowStore(long delayMillis) {
        script.upsertRows(1, 2);
        bucket.setResponseDelay("third", Duration.ofMillis(delayMillis));
        leader.process.kill();
        script.owner.process.kill();
        SimulatedNode node = script.startNode("third");
        script.waitUntil(
                () -> node.host.isLeaseValid() && node.host.getLiveNodes().size() == 1);

        simulator.waitForResult(node.acquireShard(SHARD));

        script.owner = node;
        assertServesReadsAndWrites();
    }

    @DetectsRemoval(SafetyRule.LEASE_MARGIN_GROWS_WITH_TIMEOUT)
    void storesExtendedTimeoutThatCoversClockDrift() {
        SimulatedNode node = script.owner;
        bucket.setResponseDelay("second", Duration.ofMillis(3500));
        simulator.advanceTime(Duration.ofSeconds(30));
        String key = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + node.host.getNodeId();
        List<Long> renewalNanos = new ArrayList<>();
        bucket.setFaultScript(request -> {
            if (request.operation() != Operation.PUT || !request.key().equals(key)) {
                return Fault.NONE;
            }
            renewalNanos.add(node.process.getNanoTime());
            return renewalNanos.size() == 1 ? Fault.NONE : Fault.HOLD;
        });

        while (node.host.isLeaseValid()) {
            simulator.advanceTime(Duration.ofMillis(1));
        }

        long trustedMillis = Duration.ofNanos(node.process.getNanoTime() - renewalNanos.getFirst())
                .toMillis();
        long storedMillis = StoredMessages.decodeMessage(
                        key, bucket.readObject(key).orElseThrow(), LeaseRecord.parser())
                .getTimeoutMillis();
        assertThat(trustedMillis)
                .isGreaterThan(
                        2 * ShardHostConfiguration.DEFAULT_LEASE.timeout().toMillis());
        // The holder has the slowest clock, and the observer the fastest.
        assertThat(trustedMillis / (1 - MAX_CLOCK_DRIFT))
                .isLessThanOrEqualTo((storedMillis
                                + ShardHostConfiguration.DEFAULT_LEASE.margin().toMillis())
                        / (1 + MAX_CLOCK_DRIFT));
    }

    @DetectsRemoval(SafetyRule.OVERDUE_LEASE_RESTARTS_SILENCE_TIMEOUT)
    void restartsSilenceTimeoutWhileOwnLeaseIsOverdue() {
        revokesNoLeaseWhileOnlyWritesFail(12);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 12, 90})
    void revokesNoLeaseWhileOnlyWritesFail(int outageSeconds) {
        for (int index = 0; index < 5; index++) {
            bucket.setFaultScript(request -> request.operation() == Operation.PUT ? Fault.FAIL : Fault.NONE);
            simulator.advanceTime(Duration.ofSeconds(outageSeconds));
            bucket.setFaultScript(_ -> Fault.NONE);
            simulator.advanceTime(Duration.ofSeconds(10));

            assertThat(script.cluster.getNodes()).allMatch(node -> node.host.isLeaseValid());
        }
        assertServesReadsAndWrites();
    }
}
