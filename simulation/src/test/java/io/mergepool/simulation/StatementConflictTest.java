package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that commit as records, beside other statements and blind writes. */
class StatementConflictTest {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();
    private static final TestTable TABLE = TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY);
    private static final BacklogBound BOUND = new BacklogBound(1_000_000, 2 << 20, 10_000);
    private static final Duration LONG_EVALUATION = Duration.ofSeconds(1);

    private static final Duration LONG_PRIORITY = Duration.ofMinutes(1);

    private ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
    private int evaluationCount;

    private final class Evaluation {
        final SimulatedStatement statement;
        CommitRequest request;

        Evaluation(SimulatedStatement statement) {
            this.statement = statement;
            this.request = script.simulator.waitForResult(statement.evaluateStatement(LONG_EVALUATION));
        }

        Evaluation removeReads() {
            request = request.toBuilder()
                    .setReadSet(request.getReadSet().toBuilder().clearTables())
                    .build();
            return this;
        }

        Evaluation extendPriority() {
            request = request.toBuilder()
                    .setReadSet(request.getReadSet().toBuilder().setPriorityMillis(LONG_PRIORITY.toMillis()))
                    .build();
            return this;
        }

        void commitRecord() {
            script.simulator.waitForResult(statement.commitRequest(request));
        }

        void assertConflict() {
            assertThatThrownBy(this::commitRecord).matches(SimulatedStatement::isConflict);
        }
    }

    /** UPDATE table SET value = value + 10 */
    private SimulatedStatement createIncrement(SimulatedNode coordinator) {
        return new SimulatedStatement(script.cluster, coordinator, List.of(SHARD), false, snapshot -> {
            evaluationCount++;
            return Map.of(
                    SHARD,
                    script.cluster.table.createBatch(snapshot.get(SHARD).entrySet().stream()
                            .map(row -> Map.entry(
                                    row.getKey(),
                                    Optional.of(new Row(row.getValue().value() + 10, 1))))
                            .toList()));
        });
    }

    private SimulatedStatement createIncrement() {
        return createIncrement(script.owner);
    }

    private SimulatedStatement createInsert(List<ShardId> readShards, ShardId target, long... ids) {
        return new SimulatedStatement(
                script.cluster, script.owner, readShards, true, _ -> Map.of(target, script.createUpserts(100, ids)));
    }

    /** Overwrites id 1 with the value 1 during a first evaluation, and returns the second. */
    private Evaluation evaluateAsOfSnapshot(SimulatedStatement statement) {
        Evaluation first = new Evaluation(statement);
        script.upsertRows(1, 1);
        first.assertConflict();
        return new Evaluation(statement);
    }

    private Map<Long, Long> readValues() {
        script.simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        return Maps.transformValues(script.queryRows(), Row::value);
    }

    private void failFlushes() {
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith(".delta")
                ? Fault.FAIL
                : Fault.NONE);
    }

    /** Sends one request after another, and adds their latencies to {@code latencies}. */
    private void repeatRequest(Supplier<CompletableFuture<?>> request, List<Duration> latencies) {
        long startNanos = script.simulator.loop.getNanoTime();
        var _ = request.get().thenRun(() -> {
            latencies.add(Duration.ofNanos(script.simulator.loop.getNanoTime() - startNanos));
            repeatRequest(request, latencies);
        });
    }

    @DetectsRemoval(SafetyRule.STATEMENT_WRITE_CONFLICTS_WITH_READ)
    void refusesStatementWhoseSourceWasWritten() {
        script.createShard(OTHER_SHARD, "tenant");
        Evaluation reader = new Evaluation(createInsert(List.of(SHARD, OTHER_SHARD), SHARD, 1));
        new Evaluation(createInsert(List.of(OTHER_SHARD), OTHER_SHARD, 2)).commitRecord();
        reader.assertConflict();
    }

    @DetectsRemoval(SafetyRule.STATEMENT_READ_CONFLICTS_WITH_WRITE)
    void refusesStatementWhoseTargetWasReadAfterALaterBlindWrite() {
        script.createShard(OTHER_SHARD, "tenant");
        Evaluation writer = new Evaluation(createInsert(List.of(SHARD), SHARD, 1));
        script.upsertRows(1, 2);
        new Evaluation(createInsert(List.of(SHARD, OTHER_SHARD), OTHER_SHARD, 2)).commitRecord();
        writer.assertConflict();
    }

    @DetectsRemoval(SafetyRule.STATEMENT_WRITE_CONFLICTS_WITH_WRITE)
    void refusesOnlyTheInsertWhoseKeyALaterStatementHasWritten() {
        Evaluation sameKey = new Evaluation(createInsert(List.of(SHARD), SHARD, 1)).removeReads();
        Evaluation otherKey = new Evaluation(createInsert(List.of(SHARD), SHARD, 2)).removeReads();
        new Evaluation(createInsert(List.of(SHARD), SHARD, 1)).removeReads().commitRecord();
        otherKey.commitRecord();
        sameKey.assertConflict();
    }

    @DetectsRemoval(SafetyRule.BLIND_UPSERT_CONFLICTS_WITH_WRITE)
    void refusesStatementWhoseKeyWasUpserted() {
        script.upsertRows(0, 1, 2);
        evaluateAsOfSnapshot(createIncrement()).commitRecord();
        assertThat(readValues()).isEqualTo(Map.of(1L, 11L, 2L, 10L));
    }

    @Test
    void commitsBesideBlindWritesOfOtherKeys() {
        script.upsertRows(0, 1);
        Evaluation update = new Evaluation(createIncrement());
        script.upsertRows(0, 2, 3);
        script.deleteRows(3);
        update.commitRecord();
        assertThat(readValues()).isEqualTo(Map.of(1L, 10L, 2L, 0L));
    }

    @DetectsRemoval(SafetyRule.SNAPSHOT_BEFORE_TERM_CONFLICTS)
    void refusesSnapshotOfEarlierTerm() {
        script.upsertRows(0, 1);
        Evaluation update = new Evaluation(createIncrement(script.startNode("coordinator")));
        script.deleteRows(1);
        script.restartOwner();
        update.assertConflict();
    }

    @DetectsRemoval(SafetyRule.EXPIRED_SNAPSHOT_CONFLICTS)
    void refusesSnapshotBeforeALaterTombstoneCanExpire() {
        script.upsertRows(0, 1, 2);
        Evaluation update = evaluateAsOfSnapshot(createIncrement());
        script.deleteRows(2);
        script.simulator.advanceTime(Duration.ofHours(21));
        update.assertConflict();
        new Evaluation(update.statement).commitRecord();
        assertThat(readValues()).isEqualTo(Map.of(1L, 11L));
    }

    @DetectsRemoval(SafetyRule.EVICTED_ACCESS_CONFLICTS)
    void refusesSnapshotBeforeTheWindow() {
        script.createShard(OTHER_SHARD, "tenant");
        script.upsertRows(0, 1);
        Evaluation update = new Evaluation(createIncrement());
        Evaluation otherTable = new Evaluation(createInsert(List.of(OTHER_SHARD), OTHER_SHARD, 1));
        LongStream.range(1, 500).forEach(id -> script.upsertRows(1, id));
        update.assertConflict();
        otherTable.commitRecord();
    }

    @DetectsRemoval(SafetyRule.ROW_AS_OF_SNAPSHOT_PRECEDES_LATER_ROWS)
    void keepsNewerRowsInFilesAndInMemory() {
        script.upsertRows(0, 1, 2, 3, 4);
        Evaluation update = evaluateAsOfSnapshot(createIncrement());
        script.upsertRows(2, 2);
        script.compactFully();
        failFlushes();
        script.upsertRows(3, 3);
        update.commitRecord();

        Map<Long, Long> expectedValues = Map.of(1L, 11L, 2L, 2L, 3L, 3L, 4L, 10L);
        assertThat(readValues()).isEqualTo(expectedValues);
        script.restartOwner();
        assertThat(readValues()).isEqualTo(expectedValues);
    }

    @DetectsRemoval(SafetyRule.ROW_AS_OF_SNAPSHOT_SKIPS_DELETED_KEY)
    void keepsKeyDeletedWhoseTombstoneAMergeHasDropped() {
        script.upsertRows(0, 1, 2);
        Evaluation update = evaluateAsOfSnapshot(createIncrement());
        script.deleteRows(2);
        script.compactFully();
        update.commitRecord();
        assertThat(readValues()).isEqualTo(Map.of(1L, 11L));
    }

    /** A replay that left out the update of id 2 would give id 3 a sequence that the delta file's partition tombstone covers. */
    @Test
    void replaysWithoutFileThatWasDroppedInFullStore() {
        script.upsertRows(0, 1, 2, 17);
        script.compactFully();
        script.waitUntil(() -> script.listStoredFiles().equals(script.getLiveNames()));
        script.createTable();
        String droppedName = script.getLiveNames().getFirst();
        script.upsertRows(0, 1, 18);
        script.requestCompaction(false);
        failFlushes();
        evaluateAsOfSnapshot(createIncrement()).commitRecord();
        script.dropPartitions(OptionalLong.of(0));
        script.cluster.bucketChecker.allowEarlyDrops();
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.REFUSE : Fault.NONE);
        script.waitUntil(() -> !script.getLiveNames().contains(droppedName));
        script.restartOwner();
        script.cluster.bucket.releaseHeldRequests();
        script.simulator.advanceTime(Duration.ofSeconds(20));

        script.upsertRows(7, 3);
        script.requestCompaction(false);
        script.restartOwner();

        assertThat(readValues()).isEqualTo(Map.of(3L, 7L, 17L, 10L, 18L, 10L));
    }

    @Test
    void replaysOnFilesWithoutTheTombstone() {
        script.upsertRows(0, 1, 2);
        Evaluation update = evaluateAsOfSnapshot(createIncrement());
        script.deleteRows(2);
        script.requestCompaction(true);
        ScriptedCluster.Attempt merge = script.beginQueuedJob();
        failFlushes();
        update.commitRecord();
        merge.installResult();
        script.restartOwner();

        assertThat(script.getManifest().getFilesList()).singleElement().matches(file -> file.getRowCount() == 1);
        assertThat(readValues()).isEqualTo(Map.of(1L, 11L));
    }

    @DetectsRemoval(SafetyRule.BLIND_DELETE_CONFLICTS_WITH_WRITE)
    void insertsAsOfSnapshotUnlessOneOfItsKeysWasDeleted() {
        Evaluation second = evaluateAsOfSnapshot(createInsert(List.of(SHARD), SHARD, 1, 2, 3));
        script.deleteRows(2);
        second.assertConflict();

        Evaluation third = new Evaluation(second.statement);
        script.writeRows(
                TABLE.createBatch(List.of(Map.entry(3L, Optional.of(new Row(3, 0))), Map.entry(4L, Optional.empty()))),
                null);
        third.commitRecord();
        assertThat(readValues()).isEqualTo(Map.of(1L, 100L, 2L, 100L, 3L, 3L));
    }

    @Test
    void highestVersionWinsAndTheFeedWinsATie() {
        script = new ScriptedCluster(BOUND, TABLE.addVersioning(Duration.ofDays(1)));
        script.upsertRows(0, 1, 2, 3, 4);
        Evaluation update = evaluateAsOfSnapshot(createIncrement());
        script.upsertRows(9, 2);
        script.upsertRows(10, 3);
        script.upsertRows(11, 4);
        script.compactFully();
        update.commitRecord();

        assertThat(readValues()).isEqualTo(Map.of(1L, 11L, 2L, 10L, 3L, 10L, 4L, 11L));
        assertThat(script.queryRows().values()).extracting(Row::counter).containsExactly(1L, 1L, 0L, 0L);
    }

    @Test
    void concurrentIncrementsNeedAtMostTwoEvaluationsEach() {
        script.upsertRows(0, 1);
        Stream.generate(() -> createIncrement().executeStatement(Duration.ZERO))
                .limit(20)
                .toList()
                .forEach(script.simulator::waitForResult);

        assertThat(readValues()).isEqualTo(Map.of(1L, 200L));
        assertThat(evaluationCount).isLessThan(40);
    }

    @Test
    void longStatementCommitsBesideShortStatementsWithoutDelayingAFeed() {
        script.upsertRows(0, 1, 2);
        List<Duration> feedLatencies = new ArrayList<>();
        List<Duration> statementLatencies = new ArrayList<>();
        repeatRequest(() -> script.commitRows(script.createUpserts(0, 1)), feedLatencies);
        repeatRequest(() -> createInsert(List.of(SHARD), SHARD, 3).executeStatement(Duration.ZERO), statementLatencies);

        script.simulator.waitForResult(createIncrement().executeStatement(LONG_EVALUATION));
        statementLatencies.clear();
        script.waitUntil(() -> statementLatencies.size() > 1);

        assertThat(evaluationCount).isEqualTo(2);
        assertThat(readValues()).containsEntry(2L, 10L);
        assertThat(feedLatencies).isNotEmpty().allMatch(latency -> latency.compareTo(LONG_EVALUATION.dividedBy(2)) < 0);
    }

    @Test
    void longInsertCommitsWithoutDelayingAFeedThatDeletesItsKey() {
        RowBatch tombstone = TABLE.createBatch(List.of(Map.entry(1L, Optional.empty())));
        List<Duration> feedLatencies = new ArrayList<>();
        repeatRequest(() -> script.commitRows(tombstone), feedLatencies);

        script.simulator.waitForResult(createInsert(List.of(SHARD), SHARD, 1, 2).executeStatement(LONG_EVALUATION));
        script.simulator.advanceTime(LONG_EVALUATION);

        assertThat(readValues()).isEqualTo(Map.of(2L, 100L));
        assertThat(feedLatencies).isNotEmpty().allMatch(latency -> latency.compareTo(LONG_EVALUATION.dividedBy(2)) < 0);
        assertThat(script.simulator.getEventCounts()).containsEntry("statement conflict", 2L);
    }

    /** Returns the third evaluation of an INSERT of the ids 1 to 3, whose priority lasts for a minute. Id 3 is deleted before it. */
    private Evaluation evaluateInsertWithHold() {
        Evaluation second = evaluateAsOfSnapshot(createInsert(List.of(SHARD), SHARD, 1, 2, 3))
                .extendPriority();
        script.deleteRows(3);
        second.assertConflict();
        return new Evaluation(second.statement);
    }

    @DetectsRemoval(SafetyRule.MERGE_KEEPS_HELD_TOMBSTONES)
    void skipsInsertedKeyThatWasDeletedBeforeAMerge() {
        Evaluation insert = evaluateInsertWithHold();
        script.deleteRows(2);
        script.compactFully();
        failFlushes();
        insert.commitRecord();

        Map<Long, Long> expectedValues = Map.of(1L, 100L, 3L, 100L);
        assertThat(readValues()).isEqualTo(expectedValues);
        script.restartOwner();
        assertThat(readValues()).isEqualTo(expectedValues);
    }

    @DetectsRemoval(SafetyRule.TOMBSTONE_HOLD_PRECEDES_SNAPSHOT)
    void refusesCopyOfRecordWhoseRefusalBeganTheHold() {
        Evaluation second = evaluateAsOfSnapshot(createInsert(List.of(SHARD), SHARD, 1, 2));
        script.deleteRows(2);
        second.assertConflict();
        second.assertConflict();
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "expiry", "failover"})
    void mergesRemoveTombstonesOnceTheHoldHasEnded(String cause) {
        Evaluation insert = evaluateInsertWithHold();
        script.deleteRows(2);
        script.simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(script.getManifest().getTombstoneHoldSequence()).isPositive();

        switch (cause) {
            case "commit" -> insert.commitRecord();
            case "expiry" -> script.simulator.advanceTime(LONG_PRIORITY);
            default -> script.restartOwner();
        }
        script.simulator.advanceTime(Duration.ofSeconds(10));
        script.compactFully();

        assertThat(script.getManifest().getFilesList()).allMatch(file -> file.getTombstoneCount() == 0);
        if (cause.equals("expiry")) {
            insert.assertConflict();
        }
    }

    @Test
    void queuedStatementWaitsLongerThanTheTimeoutOfTheLog() {
        script.upsertRows(0, 1);
        Evaluation first = new Evaluation(createIncrement()).extendPriority();
        script.upsertRows(1, 1);
        first.assertConflict();
        Evaluation second = new Evaluation(first.statement);

        CompletableFuture<?> queued = createIncrement().executeStatement(Duration.ZERO);
        script.simulator.advanceTime(LONG_PRIORITY.minusSeconds(5));
        second.commitRecord();

        script.simulator.waitForResult(queued);
        assertThat(readValues()).isEqualTo(Map.of(1L, 21L));
    }

    @Test
    void priorityOfAbandonedStatementExpires() {
        script.upsertRows(0, 1);
        evaluateAsOfSnapshot(createIncrement());

        script.simulator.waitForResult(createIncrement().executeStatement(Duration.ZERO));

        assertThat(readValues()).isEqualTo(Map.of(1L, 11L));
    }

    /** Returns a record that sets id 1 to {@code value}, as if from the row of the record before it in the chain of {@code head}. */
    private Evaluation createChainedRecord(Evaluation head, int chainIndex, long value) {
        head.request = head.request.toBuilder()
                .mergeReadSet(ReadSet.newBuilder().setChainId(7).build())
                .build();
        Evaluation successor = new Evaluation(new SimulatedStatement(
                script.cluster,
                script.owner,
                List.of(SHARD),
                false,
                _ -> Map.of(SHARD, script.createUpserts(value, 1))));
        successor.request = successor.request.toBuilder()
                .setReadSet(ReadSet.newBuilder()
                        .setPosition(head.request.getReadSet().getPosition())
                        .addAllTables(head.request.getReadSet().getTablesList())
                        .setChainId(7)
                        .setChainIndex(chainIndex))
                .build();
        return successor;
    }

    @DetectsRemoval(SafetyRule.CHAINED_RECORD_FOLLOWS_ITS_PREDECESSOR)
    void logsChainInOrderWhateverTheOrderOfArrival() {
        script.upsertRows(0, 1);
        Evaluation head = new Evaluation(createIncrement());
        List<CompletableFuture<?>> commits = new ArrayList<>();
        for (Evaluation evaluation :
                List.of(createChainedRecord(head, 2, 30), createChainedRecord(head, 1, 20), head)) {
            commits.add(evaluation.statement.commitRequest(evaluation.request));
            script.simulator.advanceTime(Duration.ofMillis(50));
        }

        commits.forEach(script.simulator::waitForResult);

        assertThat(readValues()).isEqualTo(Map.of(1L, 30L));
    }

    @DetectsRemoval(SafetyRule.ENDED_CHAIN_TAKES_NO_RECORD)
    void refusesEveryCopyOfRecordWhosePredecessorWasLate() {
        script.upsertRows(0, 1);
        Evaluation head = new Evaluation(createIncrement());
        Evaluation successor = createChainedRecord(head, 1, 20);
        successor.assertConflict();

        head.commitRecord();

        successor.assertConflict();
        assertThat(readValues()).isEqualTo(Map.of(1L, 10L));
    }

    @Test
    void refusesRecordWhosePredecessorIsARepeat() {
        script.upsertRows(0, 1);
        SimulatedStatement statement = createIncrement();
        new Evaluation(statement).commitRecord();
        Evaluation repeat = new Evaluation(statement);
        Evaluation successor = createChainedRecord(repeat, 1, 30);

        repeat.commitRecord();

        successor.assertConflict();
        assertThat(readValues()).isEqualTo(Map.of(1L, 10L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesChainedRecordAfterAnotherWriteOfItsKey(boolean isBlind) {
        script.upsertRows(0, 1);
        Evaluation head = new Evaluation(createIncrement());
        Evaluation successor = createChainedRecord(head, 1, 20);
        head.commitRecord();
        if (isBlind) {
            script.upsertRows(100, 1);
        } else {
            new Evaluation(createInsert(List.of(SHARD), SHARD, 1)).commitRecord();
        }

        successor.assertConflict();
        assertThat(readValues()).isEqualTo(Map.of(1L, 100L));
    }
}
