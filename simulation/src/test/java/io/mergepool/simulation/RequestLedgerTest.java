package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ledger of a shard, which has the requests from before format version 4. */
class RequestLedgerTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000_000, 1L << 32, 10_000));
    private final Simulator simulator = script.simulator;

    @DetectsRemoval(SafetyRule.OWNER_DROPS_REPEAT_OF_EARLIER_FORMAT)
    void completesRequestThatOnlyOneShardApplied() {
        ShardId otherShard = SHARD.toBuilder().setShardIndex(1).build();
        IntStream.range(0, 3)
                .forEach(round -> recordRequests(index -> createRequestId("producer-" + (round * 1000 + index), 7)));
        script.restartOwner();
        script.createShard(otherShard, "tenant");
        simulator.advanceTime(Duration.ofSeconds(2));

        byte[] rows = BatchCodec.encode(script.createUpserts(1, 1));
        simulator.waitForResult(script.owner.writer.commitRows(
                ImmutableMap.of(SHARD, rows, otherShard, rows), createRequestId("producer-0", 7)));
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(TestTable.readRows(simulator, script.owner.host.acquireSnapshot(otherShard)))
                .containsOnlyKeys(1L);
        assertThat(script.queryRows()).isEmpty();
        script.restartOwner();
        assertThat(script.queryRows()).isEmpty();
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);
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
    void nextOwnerReplaysBatchWhoseLedgerLookupOutlastsRelease() {
        script.upsertRows(1, 1);
        IntStream.range(0, 3)
                .forEach(round -> recordRequests(index -> createRequestId("producer-" + (round * 1000 + index), 7)));
        script.restartOwner();
        simulator.advanceTime(Duration.ofSeconds(2));
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.GET
                        && request.key().startsWith(BucketLayout.getFilePrefix(SHARD))
                ? SimulatedBucket.Fault.HOLD
                : SimulatedBucket.Fault.NONE);
        simulator.waitForResult(script.owner.writer.commitRows(
                Map.of(SHARD, BatchCodec.encode(script.createUpserts(1, 2))), createRequestId("producer-0", 3)));
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(script.queryRows()).containsOnlyKeys(1L);

        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.cluster.bucket.setFaultScript(_ -> SimulatedBucket.Fault.NONE);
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
