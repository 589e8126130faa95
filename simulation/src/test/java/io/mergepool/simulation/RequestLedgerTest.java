package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestLedgerTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000_000, 1L << 32, 10_000));
    private final Simulator simulator = script.simulator;

    @Test
    void remembersEveryRequestOfManyProducersAcrossATakeover() {
        Runnable firstBatches = () -> IntStream.range(0, 30)
                .forEach(round -> writeRows(1, index -> createRequestId("producer-" + (round * 1000 + index), 7)));
        firstBatches.run();
        script.deleteRows(1);
        script.restartOwner();
        firstBatches.run();
        assertThat(script.queryRows()).isEmpty();
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);

        writeRows(2, index -> createRequestId("producer-" + index, 3));
        script.restartOwner();
        writeRows(1, index -> createRequestId("producer-" + index, 7));

        assertThat(script.queryRows()).containsOnlyKeys(2L);
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);
        assertThat(findLastBatchNumber("unknown")).isEqualTo(-1);
        assertThat(script.getManifest().getLedger().getSerializedSize()).isLessThan(40_000);
    }

    @DetectsRemoval(SafetyRule.DISCARDED_BATCHES_COUNT_AS_UNFLUSHED)
    void nextOwnerReplaysBatchWhoseLedgerLookupOutlastsRelease() {
        IntStream.range(0, 30)
                .forEach(round -> writeRows(1, index -> createRequestId("producer-" + (round * 1000 + index), 7)));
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
        writeRows(1, index -> createRequestId("producer-" + index, 7));

        assertThat(script.owner.memory.getReservedBytes(MemoryUse.METADATA)).isGreaterThan(1000 * 64);
    }

    @Test
    void remembersEveryBatchOfOneProducer() {
        Runnable batches = () -> IntStream.range(0, 15)
                .forEach(round -> writeRows(1, index -> createRequestId("producer", round * 1000L + index)));
        batches.run();
        script.deleteRows(1);
        batches.run();
        assertThat(script.queryRows()).isEmpty();

        writeRows(
                2,
                index -> createRequestId("producer", index).toBuilder()
                        .setFingerprint(1)
                        .build());

        assertThat(script.queryRows()).containsOnlyKeys(2L);
        assertThat(script.getManifest().getLedger().getRequestRunsList()).anyMatch(run -> run.getTier() == 1);
    }

    @Test
    void acknowledgesRepeatOfUnfetchedDirectAppendAtBacklogBound() {
        ScriptedCluster bounded = new ScriptedCluster(new BacklogBound(100, 1L << 32, 10_000));
        bounded.simulator.advanceTime(Duration.ofSeconds(1));
        byte[] rows = BatchCodec.encode(
                bounded.createUpserts(1, LongStream.range(0, 100).toArray()));
        bounded.simulator.waitForResult(bounded.owner.writer.commitRows(Map.of(SHARD, rows), createRequestId("p", 1)));

        // No time passes, so the owner has yet to fetch the batch, which fills its backlog.
        CompletableFuture<Void> repeat = bounded.owner.writer.writeRows(SHARD, rows, createRequestId("p", 1));
        CompletableFuture<Void> newBatch = bounded.owner.writer.writeRows(SHARD, rows, createRequestId("p", 2));
        bounded.simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(repeat).isCompleted();
        assertThat(newBatch.exceptionNow()).matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
    }

    /** Sends 1,000 upserts of {@code rowId} and waits for their flush. */
    private void writeRows(long rowId, IntFunction<RequestId> requestIds) {
        byte[] rows = BatchCodec.encode(script.createUpserts(1, rowId));
        IntStream.range(0, 1000)
                .mapToObj(index -> script.owner.writer.writeRows(SHARD, rows, requestIds.apply(index)))
                .toList()
                .forEach(simulator::waitForResult);
        simulator.advanceTime(Duration.ofSeconds(4));
    }

    private long findLastBatchNumber(String producerId) {
        return simulator.waitForResult(script.owner.host.findLastBatchNumber(SHARD, producerId));
    }
}
