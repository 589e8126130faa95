package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ledger of a shard, which has the requests from before format version 4. */
class RequestLedgerTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000_000, 1L << 32, 10_000));
    private final Simulator simulator = script.simulator;

    @DetectsRemoval(SafetyRule.OWNER_DROPS_REPEAT_OF_EARLIER_FORMAT)
    void replayDropsRepeatThatLeaderOfFormatVersion4HasLogged() {
        recordRequestsInRuns();
        Version4Slots.logRowAndKillOwner(script, 1, createRequestId("producer-0", 7));
        script.acquireOnNewNode("second");
        Version4Slots.logRowAndKillOwner(script, 2, createRequestId("producer-0", 6));
        script.acquireOnNewNode("third");

        assertThat(script.queryRows()).containsOnlyKeys(2L);
        script.restartOwner();
        assertThat(script.queryRows()).containsOnlyKeys(2L);
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);
    }

    @Test
    void reportsRequestOnlyInShardThatHasAppliedIt() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        recordRequestsInRuns();
        script.restartOwner();
        script.createShard(otherShard, "tenant");

        assertThat(findOutcome(SHARD, 7).getState()).isEqualTo(LedgerOutcome.State.APPLIED);
        assertThat(findOutcome(SHARD, 6))
                .isEqualTo(LedgerOutcome.newBuilder().setLastBatchNumber(7).build());
        assertThat(findOutcome(otherShard, 7).getState()).isEqualTo(LedgerOutcome.State.ABSENT);
        assertThat(findOutcome(otherShard, 7).getIsLedgerEmpty()).isTrue();
    }

    @Test
    void ownerDropsNothingThatLeaderHasLogged() {
        recordRequestsInRuns();

        script.writeRows(script.createUpserts(1, 1), createRequestId("producer-0", 7));

        assertThat(script.queryRows()).containsOnlyKeys(1L);
        script.restartOwner();
        assertThat(script.queryRows()).containsOnlyKeys(1L);
    }

    private LedgerOutcome findOutcome(ShardId shard, long batchNumber) {
        return simulator.waitForResult(
                script.owner.host.findLedgerOutcome(shard, createRequestId("producer-0", batchNumber)));
    }

    private void recordRequestsInRuns() {
        IntStream.range(0, 3)
                .forEach(round -> recordRequests(index -> createRequestId("producer-" + (round * 1000 + index), 7)));
    }

    @DetectsRemoval(SafetyRule.SWEEP_SKIPS_LEDGER_RUNS)
    void findsProducerInRunAfterSweeps() {
        IntStream.range(0, 3)
                .forEach(round -> recordRequests(index -> createRequestId("producer-" + (round * 1000 + index), 7)));

        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.restartOwner();

        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);
    }

    @Test
    void recordsNoBlindWrite() {
        script.writeRows(script.createUpserts(1, 1), createRequestId("producer", 1));
        script.requestCompaction(false);

        assertThat(script.getManifest().getLedger().getRequests().getKeysList()).isEmpty();
        assertThat(findLastBatchNumber("producer")).isEqualTo(-1);
    }

    @DetectsRemoval(SafetyRule.DISCARDED_BATCHES_COUNT_AS_UNFLUSHED)
    void nextOwnerReplaysBatchWhoseLedgerLookupEndsInRelease() {
        script.upsertRows(1, 1);
        recordRequestsInRuns();
        script.requestCompaction(true);
        Version4Slots.logRowAndKillOwner(script, 2, createRequestId("producer-0", 3));
        String formerOwnerId = script.getManifest().getOwnerId();
        SimulatedNode replayer = script.startNode("replayer");
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(formerOwnerId));
        Map<String, byte[]> runs = Maps.toMap(
                LedgerStates.listRunNames(script.getManifest().getLedger()),
                name -> script.cluster.bucket.readObject(name).orElseThrow());
        runs.forEach((name, content) -> script.putObject(name, new byte[content.length]));
        CompletableFuture<?> acquisition = replayer.acquireShard(SHARD);
        simulator.advanceTime(Duration.ofSeconds(3));
        assertThat(acquisition).isCompletedExceptionally();

        runs.forEach(script::putObject);
        script.acquireOnNewNode("second");

        assertThat(script.queryRows()).containsOnlyKeys(1L, 2L);
    }

    @Test
    void reservesMemoryForRecentProducers() {
        recordRequests(index -> createRequestId("producer-" + index, 7));

        assertThat(script.owner.memory.getReservedBytes(MemoryUse.METADATA)).isGreaterThan(1000 * 64);
    }

    /** Stores 1,000 requests, and waits for a flush, which moves the older ones to runs. */
    private void recordRequests(IntFunction<RequestId> requestIds) {
        script.storeLegacyRequests(IntStream.range(0, 1000).mapToObj(requestIds).toList());
        script.deleteRows(100);
        script.requestCompaction(false);
        simulator.advanceTime(Duration.ofSeconds(4));
    }

    private long findLastBatchNumber(String producerId) {
        return simulator.waitForResult(script.owner.host.findLastBatchNumber(SHARD, producerId));
    }
}
