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
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ForwardedSections;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.RequestId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node leads the stream, owns the shard and sends the records. Every other node is an assembler at any load. */
class SlotAssemblyTest {
    private static final int BOUND_ROW_COUNT = 1000;

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(BOUND_ROW_COUNT, 1L << 30, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    /** The node that has sent the latest PUT of each slot. */
    private final Map<String, String> writersBySlotKey = new TreeMap<>();

    private SimulatedBucket.Fault assemblerFault = SimulatedBucket.Fault.NONE;
    private SimulatedNode leader;
    private SimulatedNode assembler;
    private long nextId;
    private int slotReadCount;
    private boolean isStoreStalled;

    @BeforeEach
    void startNodes() {
        script.assembly = new LogConfiguration.Assembly(1, 1, 1);
        script.restartOwner();
        leader = script.owner;
        assembler = script.startNode("assembler");
        bucket.setFaultScript(this::recordRequest);
        writeUntilAssembledBy("assembler");
    }

    private SimulatedBucket.Fault recordRequest(SimulatedBucket.Request request) {
        if (request.operation() == SimulatedBucket.Operation.GET
                && request.key().contains("/slots/")) {
            slotReadCount++;
        }
        if (request.operation() != SimulatedBucket.Operation.PUT
                || !request.key().contains("/wal/")) {
            return SimulatedBucket.Fault.NONE;
        }
        if (request.key().contains("/slots/")) {
            writersBySlotKey.put(request.key(), request.processName());
        }
        if (isStoreStalled) {
            return SimulatedBucket.Fault.HOLD;
        }
        return request.processName().equals("assembler") ? assemblerFault : SimulatedBucket.Fault.NONE;
    }

    private void releaseHeldRequests() {
        isStoreStalled = false;
        assemblerFault = SimulatedBucket.Fault.NONE;
        bucket.releaseHeldRequests();
        bucket.setFaultScript(this::recordRequest);
    }

    private void writeUntilAssembledBy(String nodeName) {
        for (int attempt = 0; !writersBySlotKey.containsValue(nodeName); attempt++) {
            assertThat(attempt).isLessThan(100);
            simulator.waitForResult(leader.host.refreshLiveNodes());
            simulator.advanceTime(Duration.ofMillis(200));
            simulator.waitForResult(commitNewRows(1, null));
        }
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        writersBySlotKey.clear();
        slotReadCount = 0;
    }

    private RowBatch createNewRows(int rowCount) {
        nextId += rowCount;
        return script.createUpserts(
                1, LongStream.range(nextId - rowCount, nextId).toArray());
    }

    private CompletableFuture<CommitOutcome> commitRows(RowBatch rows, RequestId requestId) {
        return leader.writer
                .commitRows(Map.of(SHARD, BatchCodec.encode(rows)), requestId)
                .thenApply(outcome -> {
                    TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
                    return outcome;
                });
    }

    private CompletableFuture<CommitOutcome> commitNewRows(int rowCount, RequestId requestId) {
        return commitRows(createNewRows(rowCount), requestId);
    }

    private CompletableFuture<Void> commitConcurrently(int recordCount) {
        return HostContext.combineFutures(
                Stream.generate(() -> commitNewRows(2, null)).limit(recordCount).toList());
    }

    private List<LogSlot> readSlotsOf(String nodeName) {
        return writersBySlotKey.entrySet().stream()
                .filter(entry -> entry.getValue().equals(nodeName))
                .map(entry -> SlotCodec.decodeSlot(
                        entry.getKey(), bucket.readObject(entry.getKey()).orElseThrow()))
                .toList();
    }

    /** Each test writes every key once, so the last sequence equals the row count unless a record was logged twice. */
    private void assertRowsAreLoggedOnce() {
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.requestCompaction(false);
        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(script.expectedRows.size());
    }

    private Duration measureLatency(CompletableFuture<?> commit) {
        long startNanos = simulator.loop.getNanoTime();
        simulator.waitForResult(commit);
        return Duration.ofNanos(simulator.loop.getNanoTime() - startNanos);
    }

    @Test
    void assemblerStoresManyRecordsAsFewEntries() {
        simulator.waitForResult(commitConcurrently(30));

        List<LogSlot> slots = readSlotsOf("assembler");
        assertThat(slots.stream().mapToInt(LogSlot::getRecordsCount).sum()).isEqualTo(30);
        assertThat(slots).hasSizeLessThan(5).allSatisfy(slot -> {
            assertThat(slot.getSections(0).getEntriesCount()).isEqualTo(1);
            assertThat(slot.getSections(0).getEntries(0).getRowCount()).isEqualTo(2 * slot.getRecordsCount());
            assertThat(slot.getSections(0).hasForwardedAttachment()).isFalse();
        });
        assertRowsAreLoggedOnce();
        assertThat(slotReadCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "100, REFUSE, true",
        "103, REFUSE, true",
        "200, REFUSE, false",
        "103, SKIP_UPSERTED_KEYS, true",
        "102, SKIP_UPSERTED_KEYS, false"
    })
    void statementConflictsWithKeysOfCombinedRecords(long id, ReadSet.BlindWriteRule rule, boolean expectsConflict) {
        CommitRequest.Builder statement =
                leader
                        .writer
                        .createRequest(Map.of(SHARD, BatchCodec.encode(script.createUpserts(2, id))), null)
                        .toBuilder();
        statement.getWritesBuilder(0).getBatchesBuilder(0).setSnapshotSequence(0);
        statement
                .getReadSetBuilder()
                .setPosition(simulator.waitForResult(leader.host.readCommitPosition(0)))
                .setStatementId(1)
                .setBlindWriteRule(rule);
        // Each record upserts an even key and deletes the next one.
        simulator.waitForResult(HostContext.combineFutures(LongStream.range(50, 60)
                .mapToObj(index -> commitRows(
                        script.cluster.table.createBatch(List.of(
                                Map.entry(2 * index, Optional.of(new TestTable.Row(1, 0))),
                                Map.entry(2 * index + 1, Optional.empty()))),
                        null))
                .toList()));

        boolean hasConflict = simulator.waitForResult(leader.host
                .commitRecord(0, statement.build(), _ -> {})
                .handle((_, error) -> error != null && SimulatedStatement.isConflict(error)));

        assertThat(readSlotsOf("assembler")).hasSizeLessThan(5).isNotEmpty();
        assertThat(hasConflict).isEqualTo(expectsConflict);
    }

    @Test
    void groupGetsAssemblersOnlyAtItsMinimumSize() {
        script.assembly = new LogConfiguration.Assembly(1, 1, 3);
        assembler.process.kill();
        script.restartOwner();
        leader = script.owner;
        script.waitUntil(() -> leader.host.getLiveNodes().size() == 1);
        script.startNode("second");
        writersBySlotKey.clear();
        for (int index = 0; index < 10; index++) {
            simulator.waitForResult(leader.host.refreshLiveNodes());
            simulator.waitForResult(commitNewRows(1, null));
            simulator.advanceTime(Duration.ofMillis(200));
        }
        assertThat(writersBySlotKey.values()).containsOnly("first");

        script.startNode("third");
        for (int index = 0; index < 10; index++) {
            simulator.waitForResult(leader.host.refreshLiveNodes());
            simulator.waitForResult(commitNewRows(1, null));
            simulator.advanceTime(Duration.ofMillis(200));
        }

        assertThat(writersBySlotKey.values()).containsAnyOf("second", "third");
    }

    @Test
    void nextLeaderAndOwnerRecoverAssembledSlots() {
        simulator.waitForResult(commitConcurrently(30));

        script.restartOwner();

        assertRowsAreLoggedOnce();
    }

    @DetectsRemoval(SafetyRule.COMBINED_RECORDS_ARE_NO_REPEATS_OF_EACH_OTHER)
    void concurrentAttemptsOfOneRequestAreLoggedOnce() {
        RowBatch rows = createNewRows(3);
        // The attempts then wait together for the assembler's next proposal.
        var _ = commitNewRows(1, null);
        script.waitUntil(() -> writersBySlotKey.containsValue("assembler"));

        simulator.waitForResult(HostContext.combineFutures(
                Stream.generate(() -> commitRows(rows, ScriptedCluster.createRequestId("producer", 1)))
                        .limit(10)
                        .toList()));

        assertRowsAreLoggedOnce();
    }

    @Test
    void repeatDoesNotSendOtherRecordsToLeader() {
        RowBatch rows = createNewRows(3);
        RequestId requestId = ScriptedCluster.createRequestId("producer", 1);
        simulator.waitForResult(commitRows(rows, requestId));
        writersBySlotKey.clear();

        CompletableFuture<CommitOutcome> repeat = commitRows(rows, requestId);
        simulator.waitForResult(commitConcurrently(30));

        assertThat(simulator.waitForResult(repeat).getRowCount()).isEqualTo(3);
        assertThat(readSlotsOf("assembler").stream()
                        .mapToInt(LogSlot::getRecordsCount)
                        .sum())
                .isEqualTo(30);
        assertRowsAreLoggedOnce();
    }

    @Test
    void returnedRecordGetsOwnersRefusal() {
        simulator.waitForResult(commitNewRows(BOUND_ROW_COUNT * 6 / 10, null));

        assertThatThrownBy(() -> simulator.waitForResult(commitNewRows(BOUND_ROW_COUNT * 6 / 10, null)))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));

        assertRowsAreLoggedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderOutlastsAssemblerThatStopsDuringUpload(boolean isKilled) {
        assemblerFault = SimulatedBucket.Fault.HOLD;
        CompletableFuture<Void> commits = commitConcurrently(10);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);

        if (isKilled) {
            assembler.process.kill();
        } else {
            assembler.process.pause(false);
        }

        assertThat(measureLatency(commits)).isLessThan(Duration.ofSeconds(3));
        releaseHeldRequests();
        assembler.process.resume();
        simulator.waitForResult(commitConcurrently(10));
        assertThat(readSlotsOf("first")).isNotEmpty();
        assertRowsAreLoggedOnce();
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "FAIL", "REFUSE"})
    void leaderOutlastsAssemblerThatCannotUpload(SimulatedBucket.Fault fault) {
        assemblerFault = fault;

        assertThat(measureLatency(commitConcurrently(10))).isLessThan(Duration.ofSeconds(5));

        assertThat(measureLatency(commitConcurrently(10))).isLessThan(Duration.ofSeconds(1));
        releaseHeldRequests();
        assertRowsAreLoggedOnce();
    }

    @Test
    void stoppingAssemblerFinishesItsSlots() {
        bucket.setResponseDelay("assembler", Duration.ofMillis(300), key -> key.contains("/slots/"));
        CompletableFuture<Void> commits = commitConcurrently(10);
        script.waitUntil(() -> writersBySlotKey.containsValue("assembler"));

        simulator.waitForResult(assembler.host.resignStreams());
        simulator.advanceTime(Duration.ofMillis(10));

        assertThat(commits).isCompleted();
        writersBySlotKey.clear();
        assertThat(measureLatency(commitConcurrently(10))).isLessThan(Duration.ofMillis(300));
        assertThat(writersBySlotKey).doesNotContainValue("assembler");
        assertRowsAreLoggedOnce();
    }

    @Test
    void shortStallOfStoreEndsNoTerm() {
        assemblerFault = SimulatedBucket.Fault.HOLD;
        CompletableFuture<Void> commits = commitConcurrently(10);
        simulator.advanceTime(Duration.ofSeconds(2));
        releaseHeldRequests();

        simulator.waitForResult(commits);

        assertThat(readSlotsOf("assembler").stream()
                        .mapToInt(LogSlot::getRecordsCount)
                        .sum())
                .isEqualTo(10);
        assertThat(writersBySlotKey).doesNotContainValue("first");
        assertRowsAreLoggedOnce();
    }

    @Test
    void longStallOfStoreExcludesOnlyOneAssembler() {
        List<String> names = List.of("assembler", "second", "third");
        for (String name : names.subList(1, 3)) {
            script.startNode(name);
            writeUntilAssembledBy(name);
        }
        isStoreStalled = true;
        CompletableFuture<Void> commits = commitConcurrently(10);
        simulator.advanceTime(Duration.ofMillis(3800));
        releaseHeldRequests();
        simulator.waitForResult(commits);

        writersBySlotKey.clear();
        for (int index = 0; index < 10; index++) {
            simulator.waitForResult(commitConcurrently(6));
            simulator.advanceTime(Duration.ofMillis(200));
        }

        assertThat(names).filteredOn(writersBySlotKey::containsValue).hasSize(2);
        assertRowsAreLoggedOnce();
    }

    @Test
    void statementOutlastsFailedAssembler() {
        CommitRequest.Builder statement = leader
                .writer
                .createRequest(Map.of(SHARD, BatchCodec.encode(script.createUpserts(2, 10_000))), null)
                .toBuilder();
        statement
                .getReadSetBuilder()
                .setPosition(simulator.waitForResult(leader.host.readCommitPosition(0)))
                .setStatementId(1);
        simulator.waitForResult(commitConcurrently(4));
        assemblerFault = SimulatedBucket.Fault.HOLD;
        simulator.waitForResult(commitConcurrently(4));

        Throwable error = simulator.waitForResult(
                leader.host.commitRecord(0, statement.build(), _ -> {}).handle((_, failure) -> failure));

        assertThat(error).isNull();
    }

    @Test
    void slowAssemblerIsReplaced() {
        script.startNode("fast");
        writeUntilAssembledBy("fast");
        bucket.setResponseDelay("assembler", Duration.ofMillis(300), key -> key.contains("/slots/"));

        for (int index = 0; index < 60; index++) {
            simulator.waitForResult(commitNewRows(1, null));
            simulator.advanceTime(Duration.ofMillis(200));
        }
        writersBySlotKey.clear();
        simulator.waitForResult(commitConcurrently(10));

        assertThat(writersBySlotKey).containsValue("fast").doesNotContainValue("assembler");
        assertRowsAreLoggedOnce();
    }

    @Test
    void senderPrefersAssemblerThatAnswers() {
        script.startNode("responsive");
        writeUntilAssembledBy("responsive");
        assembler.process.pause(false);

        List<CompletableFuture<CommitOutcome>> commits = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            commits.add(commitNewRows(1, null));
            simulator.advanceTime(Duration.ofMillis(100));
        }

        assertThat(commits).filteredOn(commit -> !commit.isDone()).hasSize(1);
        assembler.process.resume();
        simulator.waitForResult(HostContext.combineFutures(commits));
        assertRowsAreLoggedOnce();
    }

    @Test
    void ownerGetsLostSectionsFromLeader() {
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("owner");
        writeUntilAssembledBy("assembler");
        script.cluster.network.blockLink("assembler", "owner");

        for (int index = 0; index < 10; index++) {
            simulator.waitForResult(commitConcurrently(4));
        }

        assertThat(measureLatency(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD))))
                .isLessThan(Duration.ofSeconds(1));
        assertThat(slotReadCount).isPositive();
        assertRowsAreLoggedOnce();
    }

    @DetectsRemoval(SafetyRule.FORWARDED_SECTION_MATCHES_HISTORY)
    void ownerIgnoresSectionsOfAnotherTerm() {
        long position = simulator.waitForResult(leader.host.readCommitPosition(0));
        ForwardedSections.Builder forwarded = ForwardedSections.newBuilder().setHistoryId(1);
        for (long slot = position; slot < position + 10; slot++) {
            LogSection.Builder section = LogSection.newBuilder().setShard(SHARD).setSlot(slot);
            section.addEntriesBuilder()
                    .setRowCount(1)
                    .setRows(ByteString.copyFrom(BatchCodec.encode(script.createUpserts(1, 10_000))));
            forwarded.addSections(section.build().toByteString());
        }
        simulator.waitForResult(leader.host.handleLogRequest(
                LogRequest.newBuilder().setForwardedSections(forwarded).build()));

        simulator.waitForResult(commitConcurrently(4));

        assertThat(readSlotsOf("assembler")).isNotEmpty();
        assertRowsAreLoggedOnce();
    }
}
