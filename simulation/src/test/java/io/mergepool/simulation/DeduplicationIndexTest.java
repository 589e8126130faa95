package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most tests upsert row 1, delete it, and repeat the upserts, which must not revive it. */
class DeduplicationIndexTest {
    private static final String STREAM_PREFIX = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0);
    private static final String INDEX_PREFIX = STREAM_PREFIX + "index/";
    /** Enough for one checkpoint with a run of requests and a run of producers. */
    private static final int CHECKPOINT_REQUEST_COUNT = 2100;

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000_000, 1L << 32, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;

    @Test
    void remembersEveryRequestOfManyProducersAcrossTakeovers() {
        writeBatches(0, 30_000);
        verifyRepeatsOnNewLeader(30_000);
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);

        writeBatches(2, 0, 1000, index -> createRequestId("producer-" + index, 3));
        script.restartOwner();
        writeBatches(0, 1000);

        assertThat(script.queryRows()).containsOnlyKeys(2L);
        assertThat(findLastBatchNumber("producer-0")).isEqualTo(7);
        assertThat(findLastBatchNumber("unknown")).isEqualTo(-1);
        assertThat(readCheckpoint().getSerializedSize()).isLessThan(40_000);
    }

    @Test
    void remembersEveryBatchOfOneProducer() {
        writeBatches(1, 0, 15_000, index -> createRequestId("producer", index));
        script.deleteRows(1);
        writeBatches(1, 0, 15_000, index -> createRequestId("producer", index));
        assertThat(script.queryRows()).isEmpty();

        writeBatches(
                2,
                0,
                1000,
                index -> createRequestId("producer", index).toBuilder()
                        .setFingerprint(1)
                        .build());

        assertThat(script.queryRows()).containsOnlyKeys(2L);
        assertThat(readCheckpoint().getLedgers(0).getState().getRequestRunsList())
                .anyMatch(run -> run.getTier() == 1);
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @DetectsRemoval({
        SafetyRule.LOG_CHECKPOINT_HOLDS_RECENT_REQUESTS,
        SafetyRule.NEW_LEADER_INDEXES_RECORDS_AFTER_CHECKPOINT
    })
    void recoversRecentRequestsWithoutAnIndexObject() {
        writeBatches(0, 100);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        writeBatches(100, 200);

        verifyRepeatsOnNewLeader(200);
        assertThat(bucket.listKeys(INDEX_PREFIX)).isEmpty();
    }

    @DetectsRemoval(SafetyRule.REPEAT_AT_LEADER_WAITS_FOR_ORIGINAL)
    void answersRepeatWithOutcomeOfDurableOriginal() {
        simulator.advanceTime(Duration.ofSeconds(1));
        holdRequests(Operation.PUT, STREAM_PREFIX + "slots/");
        var _ = commitRows(SHARD, createRequestId("producer", 1), 1, 2, 3);
        simulator.advanceTime(Duration.ofMillis(100));
        CompletableFuture<CommitOutcome> repeat = commitRows(SHARD, createRequestId("producer", 1), 4);
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(repeat).isNotDone();

        releaseRequests();

        assertThat(simulator.waitForResult(repeat).getRowCount()).isEqualTo(3);
    }

    @Test
    void acknowledgesRepeatAtBacklogBound() {
        ScriptedCluster bounded = new ScriptedCluster(new BacklogBound(100, 1L << 32, 10_000));
        bounded.writeRows(bounded.createUpserts(1, 0), createRequestId("p", 1));
        bounded.upsertRows(1, LongStream.rangeClosed(1, 100).toArray());
        bounded.simulator.advanceTime(Duration.ofSeconds(1));

        assertThatThrownBy(() -> bounded.writeRows(bounded.createUpserts(1, 0), createRequestId("p", 2)))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
        bounded.writeRows(bounded.createUpserts(1, 0), createRequestId("p", 1));
    }

    @DetectsRemoval(SafetyRule.INDEX_KEEPS_REQUESTS_LOGGED_DURING_CHECKPOINT)
    void keepsRequestsThatArriveDuringCheckpoint() {
        holdRequests(Operation.PUT, INDEX_PREFIX);
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        writeBatches(CHECKPOINT_REQUEST_COUNT, 2200);
        releaseRequests();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        verifyRepeatsOnNewLeader(2200);
    }

    @DetectsRemoval(SafetyRule.INDEX_DELETION_WAITS_FOR_LOG_CHECKPOINT)
    void recoversFromCrashBeforeLogNamesNewCheckpoint() {
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        holdRequests(Operation.PUT, INDEX_PREFIX);
        writeBatches(CHECKPOINT_REQUEST_COUNT, 2 * CHECKPOINT_REQUEST_COUNT);
        bucket.setFaultScript(
                request -> request.operation() == Operation.PUT && request.key().matches(".*/(slots|copies)/.*")
                        ? Fault.FAIL
                        : Fault.NONE);
        bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(2));
        script.owner.process.kill();
        simulator.advanceTime(Duration.ofSeconds(1));
        releaseRequests();
        script.restartOwner();

        verifyRepeatsOnNewLeader(2 * CHECKPOINT_REQUEST_COUNT);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @DetectsRemoval(SafetyRule.INDEX_SWEEP_SKIPS_LATER_OBJECTS)
    void keepsCheckpointThatIsWrittenDuringSweep() {
        holdRequests(Operation.LIST, INDEX_PREFIX);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        releaseRequests();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        verifyRepeatsOnNewLeader(CHECKPOINT_REQUEST_COUNT);
    }

    @DetectsRemoval(SafetyRule.INDEX_OBJECTS_HAVE_COPIES)
    void readsAndMergesCopiesOfDamagedObjects() {
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        bucket.listKeys(INDEX_PREFIX).stream()
                .filter(key -> !key.endsWith(".copy"))
                .forEach(this::damageObject);

        verifyRepeatsOnNewLeader(CHECKPOINT_REQUEST_COUNT);
        writeBatches(0, 15_000);

        assertThat(readCheckpoint().getLedgers(0).getState().getRequestRuns(0).getTier())
                .isOne();
        verifyRepeatsOnNewLeader(CHECKPOINT_REQUEST_COUNT);
    }

    @Test
    void lostProducerRunRefusesNewProducerAndBlocksNoQuery() {
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        String name =
                readCheckpoint().getLedgers(0).getState().getProducerRuns(0).getName();
        bucket.getContents().delete(List.of(name, name + ".copy")).join();
        script.restartOwner();

        assertThatThrownBy(() -> simulator.waitForResult(commitRows(SHARD, createRequestId("new", 1), 2)))
                .hasMessageContaining(name)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).containsOnlyKeys(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesLostObjectUntilItIsRestored(boolean isRun) {
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        script.deleteRows(1);
        String name = isRun
                ? readCheckpoint().getLedgers(0).getState().getRequestRuns(0).getName()
                : readCheckpointName();
        byte[] content = bucket.readObject(name).orElseThrow();
        bucket.getContents().delete(List.of(name)).join();
        damageObject(name + ".copy");
        script.restartOwner();

        assertThatThrownBy(() -> writeBatches(0, 1))
                .hasMessageContaining(name)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));

        script.putObject(name, content);
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        assertThat(script.queryRows()).isEmpty();
    }

    @Test
    void delaysNoOtherTenantWhileReadingRuns() {
        writeBatches(0, CHECKPOINT_REQUEST_COUNT);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.restartOwner();
        ShardId otherShard = ShardId.newBuilder().setTableId(2).build();
        script.createShard(otherShard, "other");
        holdRequests(Operation.GET, INDEX_PREFIX);

        CompletableFuture<CommitOutcome> repeat = commitRows(SHARD, createRequestId("producer-0", 7), 1);
        simulator.advanceTime(Duration.ofMillis(100));

        assertThat(simulator
                        .waitForResult(commitRows(otherShard, createRequestId("producer-0", 7), 1, 2))
                        .getRowCount())
                .isEqualTo(2);
        assertThat(repeat).isNotDone();
    }

    @DetectsRemoval(SafetyRule.TRIMMING_KEEPS_SLOTS_OF_RECENT_REQUESTS)
    void trimsRowsOfDroppedShardOnFullStore() {
        writeBatches(0, 1000);
        script.deleteRows(1);
        ShardId droppedShard = ShardId.newBuilder().setTableId(2).build();
        script.createShard(droppedShard, "tenant");
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        simulator.waitForResult(commitRows(
                droppedShard,
                createRequestId("large", 1),
                LongStream.range(0, 10_000).toArray()));
        bucket.setFaultScript(request -> request.newObjectBytes() > TransferClass.MAX_CONTROL_BYTES
                        || (request.newObjectBytes() > 0 && request.smallUploadClass() != TransferClass.CONTROL)
                ? Fault.REFUSE
                : Fault.NONE);
        script.restartOwner();

        simulator.waitForResult(script.owner.host.dropShard(droppedShard));
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(bucket.listKeys(STREAM_PREFIX))
                .allMatch(key -> bucket.readObject(key).orElseThrow().length <= TransferClass.MAX_CONTROL_BYTES);
        script.restartOwner();
        writeBatches(0, 1000);
        assertThat(script.queryRows()).isEmpty();
    }

    @Test
    void reservesMemoryForRecentRequests() {
        writeBatches(0, 1000);

        assertThat(script.owner.memory.getReservedBytes(MemoryUse.LOG)).isGreaterThan(1000 * 128);
    }

    private void verifyRepeatsOnNewLeader(int producerCount) {
        script.deleteRows(1);
        script.restartOwner();
        writeBatches(0, producerCount);
        assertThat(script.queryRows()).isEmpty();
    }

    /** Upserts row 1 once for each producer from {@code startIndex} up to {@code endIndex}. */
    private void writeBatches(int startIndex, int endIndex) {
        writeBatches(1, startIndex, endIndex, index -> createRequestId("producer-" + index, 7));
    }

    private void writeBatches(long rowId, int startIndex, int endIndex, IntFunction<RequestId> requestIds) {
        for (List<Integer> indexes :
                Lists.partition(IntStream.range(startIndex, endIndex).boxed().toList(), 1000)) {
            indexes.stream()
                    .map(index -> commitRows(SHARD, requestIds.apply(index), rowId))
                    .toList()
                    .forEach(simulator::waitForResult);
            simulator.advanceTime(Duration.ofMillis(500));
        }
    }

    private CompletableFuture<CommitOutcome> commitRows(ShardId shard, RequestId requestId, long... rowIds) {
        return script.owner.writer.commitRows(
                Map.of(shard, BatchCodec.encode(script.createUpserts(1, rowIds))), requestId);
    }

    private void holdRequests(Operation operation, String prefix) {
        bucket.setFaultScript(request ->
                request.operation() == operation && request.key().startsWith(prefix) ? Fault.HOLD : Fault.NONE);
    }

    private void releaseRequests() {
        bucket.setFaultScript(_ -> Fault.NONE);
        bucket.releaseHeldRequests();
    }

    private void damageObject(String key) {
        script.putObject(key, new byte[bucket.readObject(key).orElseThrow().length]);
    }

    /** Waits until the log consists of one checkpoint. */
    private String readCheckpointName() {
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        String key = bucket.listKeys(STREAM_PREFIX + "slots/").getLast();
        return StoredMessages.decodeMessage(key, bucket.readObject(key).orElseThrow(), LogSlot.parser())
                .getCheckpoint()
                .getIndexName();
    }

    private IndexCheckpoint readCheckpoint() {
        String name = readCheckpointName();
        return StoredMessages.decodeMessage(name, bucket.readObject(name).orElseThrow(), IndexCheckpoint.parser());
    }

    private long findLastBatchNumber(String producerId) {
        return simulator.waitForResult(script.owner.host.queryIndex(
                0,
                IndexQuery.newBuilder()
                        .setTenantName("tenant")
                        .setTenantId("tenant".hashCode())
                        .setLastBatchNumber(IndexQuery.LastBatchNumber.newBuilder()
                                .setProducerHash(LedgerStates.hashProducerId(producerId))
                                .setTableId(SHARD.getTableId()))
                        .build()));
    }
}
