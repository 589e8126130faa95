package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ReservationRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the leader holds for other nodes' records, for replays, for slow owners and for table edits. */
class LeaderMemoryTest {
    /** Gives a budget of 64 KiB for records, a limit of 85 KiB for reads and one of 171 KiB for sections. */
    private static final long CAPACITY_BYTES = 1L << 20;

    private static final ShardId QUIET_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private long nextRowId;

    /** Returns the leader, which owns the shard. */
    private SimulatedNode restartWithSmallCapacity() {
        script.leaderCapacityBytes = CAPACITY_BYTES;
        script.restartOwner();
        return script.owner;
    }

    private RowBatch createRows(long sizeBytes) {
        long sampleBytes = BatchCodec.encode(
                        script.createUpserts(1, LongStream.range(0, 1000).toArray()))
                .length;
        long firstId = nextRowId;
        nextRowId += 1000 * sizeBytes / sampleBytes;
        return script.createUpserts(1, LongStream.range(firstId, nextRowId).toArray());
    }

    private CompletableFuture<?> commitRows(SimulatedNode sender, ShardId shard, long sizeBytes) {
        RowBatch rows = createRows(sizeBytes);
        CommitRequest.Builder request =
                sender.writer.createRequest(Map.of(shard, BatchCodec.encode(rows)), null).toBuilder();
        // The leader keeps key hashes under another limit.
        request.getWritesBuilder(0).getBatchesBuilder(0).clearKeyHashes();
        return sender.host.commitRecord(0, request.build(), _ -> {}).thenRun(() -> {
            if (shard.equals(SHARD)) {
                TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
            }
        });
    }

    private List<CompletableFuture<?>> commitRecords(SimulatedNode sender, int recordCount, long sizeBytes) {
        return Stream.<CompletableFuture<?>>generate(() -> commitRows(sender, SHARD, sizeBytes))
                .limit(recordCount)
                .toList();
    }

    private static boolean areDone(List<CompletableFuture<?>> futures) {
        return futures.stream().allMatch(CompletableFuture::isDone);
    }

    /** Returns the highest value of {@code gauge} until {@code isFinished}. */
    private long measurePeak(LongSupplier gauge, BooleanSupplier isFinished) {
        LongAccumulator peak = new LongAccumulator(Math::max, 0);
        script.waitUntil(() -> {
            peak.accumulate(gauge.getAsLong());
            return isFinished.getAsBoolean();
        });
        return peak.get();
    }

    private void verifyAcknowledgedRows() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    private static boolean isSlotKey(String key) {
        return key.contains("/slots/") || key.contains("/copies/");
    }

    private void delaySlots(SimulatedNode leader, Duration delay) {
        bucket.setResponseDelay(leader.process.getName(), delay, LeaderMemoryTest::isSlotKey);
    }

    @DetectsRemoval(SafetyRule.RECORD_WAITS_FOR_LEADER_MEMORY)
    void boundsRecordsInFlightFromAllSenders() {
        delaySlots(restartWithSmallCapacity(), Duration.ofMillis(150));
        List<SimulatedNode> senders = IntStream.range(0, 4)
                .mapToObj(index -> script.startNode("sender" + index))
                .toList();
        List<CompletableFuture<?>> writes = senders.stream()
                .flatMap(sender -> Stream.concat(
                        commitRecords(sender, 10, 4000).stream(), commitRecords(sender, 2, 40_000).stream()))
                .toList();

        long peakBytes = measurePeak(
                () -> senders.stream().mapToLong(node -> node.inFlightLogBytes).sum(), () -> areDone(writes));

        assertThat(peakBytes).isLessThan(CAPACITY_BYTES / 5);
        assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
        verifyAcknowledgedRows();
    }

    @Test
    void otherTenantAndRecordWithoutRowsPassQueuedRows() {
        SimulatedNode leader = restartWithSmallCapacity();
        script.createShard(QUIET_SHARD, "quiet");
        script.createTable();
        SimulatedNode sender = script.startNode("sender");
        delaySlots(leader, Duration.ofMillis(150));
        List<CompletableFuture<?>> writes = commitRecords(sender, 60, 10_000);
        simulator.advanceTime(Duration.ofMillis(100));

        CompletableFuture<?> quietWrite = commitRows(sender, QUIET_SHARD, 10_000);
        // The request id makes it exceed the sender's window.
        CommitRequest.Builder edit =
                sender.editor.createRetentionChange(SHARD, 0, ScriptedCluster.createRequestId("p".repeat(20_000), 1));
        CompletableFuture<?> retentionChange = sender.editor.commitRequest(SHARD, edit);
        simulator.waitForResult(quietWrite);
        simulator.waitForResult(retentionChange);

        assertThat(writes.stream().filter(CompletableFuture::isDone)).hasSizeLessThan(20);
    }

    @Test
    void smallWriteTakesOneRoundTripBesideQueuedRowsOfOtherTenant() {
        restartWithSmallCapacity();
        script.createShard(QUIET_SHARD, "quiet");
        SimulatedNode sender = script.startNode("sender");
        simulator.waitForResult(commitRows(sender, QUIET_SHARD, 100));
        Duration latency = Duration.ofMillis(100);
        script.cluster.network.setLatency(latency);
        commitRecords(sender, 100, 1000);

        CompletableFuture<?> write = commitRows(sender, QUIET_SHARD, 100);

        assertThat(simulator.runUntil(write::isDone, latency.multipliedBy(3))).isTrue();
        assertThat(write).isCompleted();
    }

    private static CompletableFuture<LogResponse> reserveBudget(SimulatedNode leader, Duration waitedDuration) {
        return leader.host.handleLogRequest(LogRequest.newBuilder()
                .setReservationRequest(ReservationRequest.newBuilder()
                        .setTenantName("tenant")
                        .setSizeBytes(CAPACITY_BYTES)
                        .setHasRows(true)
                        .setWaitedNanos(waitedDuration.toNanos()))
                .build());
    }

    @Test
    void reservationOfStoppedSenderExpires() {
        SimulatedNode leader = restartWithSmallCapacity();
        assertThat(simulator.waitForResult(reserveBudget(leader, Duration.ZERO)).hasReservationId())
                .isTrue();

        CompletableFuture<?> write = commitRows(leader, SHARD, 40_000);

        assertThat(simulator.runUntil(write::isDone, Duration.ofMillis(900))).isFalse();
        assertThat(simulator.runUntil(write::isDone, Duration.ofSeconds(1))).isTrue();
        verifyAcknowledgedRows();
    }

    @Test
    void writeThatNeverGetsItsTurnEndsWithRetryLaterAndStoresNothing() {
        SimulatedNode leader = restartWithSmallCapacity();
        simulator.waitForResult(reserveBudget(leader, Duration.ZERO));
        CompletableFuture<?> write = commitRows(leader, SHARD, 40_000);

        for (int index = 0; index < 70 && !write.isDone(); index++) {
            var _ = reserveBudget(leader, Duration.ofHours(1));
            simulator.advanceTime(Duration.ofMillis(500));
        }

        assertThatThrownBy(() -> simulator.waitForResult(write))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
        verifyAcknowledgedRows();
    }

    @Test
    void ownerEntryDoesNotWaitBehindUnstoredRows() {
        bucket.setFaultScript(
                request -> request.operation() == Operation.PUT && isSlotKey(request.key()) ? Fault.HOLD : Fault.NONE);
        CommitRequest.Builder request =
                script.owner.writer.createRequest(Map.of(SHARD, BatchCodec.encode(createRows(100))), null).toBuilder();
        // No owner decodes these rows, because their slot is never stored.
        request.getWritesBuilder(0).getBatchesBuilder(0).setRows(ByteString.copyFrom(new byte[64 << 20]));
        var _ = script.owner.host.commitRecord(0, request.build(), _ -> {});
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        LogRequest.Builder append = LogRequest.newBuilder();
        append.getSenderLeaseBuilder().setNodeId(script.owner.host.getNodeId());
        append.getOwnerAppendBuilder()
                .setShard(SHARD)
                .addEntriesBuilder()
                .setKind(LogEntry.Kind.CLOSE)
                .setAttachment(script.getManifest().getEpoch()
                        + script.getManifest().getLog().getGeneration())
                .setAppendNumber(2);

        CompletableFuture<?> call = script.owner.host.handleLogRequest(append.build());
        simulator.advanceTime(Duration.ofMillis(200));

        assertThat(call).as("The append waits for its slot, and is not refused").isNotDone();
    }

    @DetectsRemoval(SafetyRule.LOG_READS_ARE_LIMITED_BY_BYTES)
    void boundsReadsAndHedgesOfLargeSlotsThatFollowSmallOnes() {
        bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith(".delta") ? Fault.HOLD : Fault.NONE);
        for (int index = 0; index < 57; index++) {
            simulator.waitForResult(commitRows(script.owner, SHARD, index < 45 ? 100 : 30_000));
        }
        assertThat(script.getManifest().getFlushedSequence()).isZero();
        // Each read is hedged twice and then sent for the copy too. Whatever the clock's drift, an attempt takes this
        // long.
        Duration delay = Duration.ofMillis(1500);
        bucket.setResponseDelay("second", delay.plusMillis(100), LeaderMemoryTest::isSlotKey);
        AtomicLong inFlightBytes = new AtomicLong();
        LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
        bucket.setFaultScript(request -> {
            if (request.operation() == Operation.GET && isSlotKey(request.key())) {
                long sizeBytes = bucket.readObject(request.key())
                        .map(body -> body.length)
                        .orElse(0);
                peakBytes.accumulate(inFlightBytes.addAndGet(sizeBytes));
                simulator.loop.schedule(delay, () -> inFlightBytes.addAndGet(-sizeBytes));
            }
            return Fault.NONE;
        });
        script.leaderCapacityBytes = CAPACITY_BYTES;

        script.owner.process.kill();
        script.acquireOnNewNode("second");

        assertThat(peakBytes.get()).isLessThan(CAPACITY_BYTES / 10);
        verifyAcknowledgedRows();
    }

    @DetectsRemoval(SafetyRule.LEADER_EVICTS_SECTIONS_OF_SLOW_OWNERS)
    void rereadsSectionsThatOwnerIsSlowToFetch() {
        SimulatedNode leader = restartWithSmallCapacity();
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        simulator.advanceTime(Duration.ofSeconds(1));
        script.cluster.network.setLatency(Duration.ofMillis(200));
        simulator.advanceTime(Duration.ofSeconds(1));
        List<CompletableFuture<?>> writes = commitRecords(leader, 40, 30_000);

        long peakBytes = measurePeak(() -> leader.memory.getReservedBytes(MemoryUse.LOG), () -> areDone(writes));

        assertThat(peakBytes).isLessThan(CAPACITY_BYTES / 2);
        assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
        verifyAcknowledgedRows();
    }

    private CompletableFuture<?> addColumn(int index) {
        CatalogEdit.Builder edit = CatalogEdit.newBuilder();
        edit.getAddColumnBuilder()
                .setColumn(ColumnMessage.newBuilder()
                        .setName("c".repeat(60) + index)
                        .setKind(script.cluster
                                .table
                                .schema()
                                .toMessage()
                                .getColumns(0)
                                .getKind())
                        .setIsNullable(true));
        return script.owner.editor.commitEdit(SHARD, edit);
    }

    /** The table's other shards have no owner, so the leader keeps their entries, and its successor reads them ahead. */
    @DetectsRemoval(SafetyRule.TABLE_EDIT_IS_HELD_ONCE)
    void holdsSchemaOnceForAllShardsAlsoInReplay() {
        int shardCount = 200;
        int editCount = 30;
        int initialColumnCount = script.getManifest().getSchema().getColumnsCount();
        simulator.waitForResult(script.owner.editor.createTable(SHARD, shardCount));
        for (int index = 0; index < editCount; index++) {
            simulator.waitForResult(addColumn(index));
        }
        long maxBytes = 400L * shardCount * editCount;
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(script.owner.memory.getReservedBytes(MemoryUse.LOG)).isLessThan(maxBytes);

        script.restartOwner();
        simulator.advanceTime(Duration.ofSeconds(3));

        assertThat(script.owner.memory.getReservedBytes(MemoryUse.LOG)).isBetween(maxBytes / 4, maxBytes);
        assertThat(script.getManifest().getSchema().getColumnsCount()).isEqualTo(initialColumnCount + editCount);
    }

    private CompletableFuture<?> truncateTable() {
        return script.commitPartitionDrop(OptionalLong.empty(), script.owner.writer.createRequestId());
    }

    @DetectsRemoval(SafetyRule.TABLE_EDIT_WAITS_FOR_EARLIER_ONES)
    void pacesEditsOfManyShardsUntilOwnerHasFlushed() {
        simulator.waitForResult(script.owner.editor.createTable(SHARD, 1024));
        bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith("/manifest") ? Fault.HOLD : Fault.NONE);
        simulator.waitForResult(truncateTable());
        List<CompletableFuture<?>> edits = new ArrayList<>(List.of(truncateTable(), truncateTable()));

        simulator.advanceTime(Duration.ofSeconds(4));
        assertThat(edits).noneMatch(CompletableFuture::isDone);
        // An owner that cannot flush delays an edit, but does not prevent it.
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(edits).filteredOn(CompletableFuture::isDone).hasSize(1);

        bucket.releaseHeldRequests();
        assertThat(simulator.runUntil(() -> areDone(edits), Duration.ofSeconds(1)))
                .isTrue();
        assertThat(edits).noneMatch(CompletableFuture::isCompletedExceptionally);
    }
}
