package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that arrive while a commit record is prepared stay in the log, and the next epoch orders them against the bulk rows. */
class BulkOverlapTest extends BulkScenario {
    private static final Duration TASK_DURATION = Duration.ofSeconds(5);

    /** Sends {@code record}, and returns during the first background task after the flush of its preparation. */
    private CompletableFuture<CommitOutcome> startPreparation(CommitRequest record, Duration taskDuration) {
        script.requestCompaction(false);
        simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> taskDuration;
        CompletableFuture<CommitOutcome> outcome = script.owner.host.commitRecord(0, record, _ -> {});
        simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> Duration.ZERO;
        return outcome;
    }

    /** Commits rows that the bulk rows will replace. */
    private void commitLosingRows(RowBatch rows) {
        simulator.waitForResult(script.commitRows(rows));
    }

    /** Refuses only the owner's delta files, so that merges continue. */
    private void refuseFlushes() {
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith(".delta") ? Fault.REFUSE : Fault.NONE);
    }

    private void requestCompaction(boolean isFull, long targetSequence) {
        simulator.waitForResult(script.owner.host.requestCompaction(SHARD, isFull, OptionalLong.of(targetSequence)));
    }

    private void verifyFlushedRows() {
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
        script.waitUntil(() -> !script.getManifest().hasBulkOverlap());
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.ROWS_BEFORE_BLIND_BULK_COMMIT_LOSE_TIES)
    void blindRowsReplaceUnflushedRows() {
        commitFeed(script.createUpserts(1, 1));
        CommitRequest record = new Bulk(script.owner).stageUpserts(2, 2, 3).sortRows();
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION);
        commitFeed(script.createUpserts(7, 1, 2, 4));
        commitFeed(createTombstone(3));
        commitFeed(script.createUpserts(8, 4));
        refuseFlushes();
        expectUpserts(2, 2, 3);
        simulator.waitForResult(outcome);

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(script.getManifest().hasBulkOverlap()).isTrue();
        script.restartOwner();
        verifyFlushedRows();
        commitFeed(script.createUpserts(9, 2));
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.BULK_COMMIT_RENUMBERS_NO_SNAPSHOT)
    void keepsStatementWhoseSnapshotHasUnflushedRow() {
        commitFeed(script.createUpserts(1, 1));
        CommitRequest record = new Bulk(script.owner).stageUpserts(2, 2, 3).sortRows();
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION);
        SimulatedStatement statement = new SimulatedStatement(
                script.cluster, script.owner, List.of(SHARD), false, _ -> Map.of(SHARD, script.createUpserts(8, 1)));
        CommitRequest firstEvaluation = simulator.waitForResult(statement.evaluateStatement(Duration.ofMillis(100)));
        commitFeed(script.createUpserts(7, 1));
        assertConflict(() -> simulator.waitForResult(statement.commitRequest(firstEvaluation)));
        simulator.waitForResult(statement.executeStatement(Duration.ZERO));
        script.expectedRows.put(1L, new TestTable.Row(8, 0));
        assertThat(outcome).isNotDone();
        expectUpserts(2, 2, 3);
        simulator.waitForResult(outcome);

        verifyFlushedRows();
    }

    @DetectsRemoval(SafetyRule.BULK_OVERLAP_RETAINS_TOMBSTONES)
    void mergeKeepsBulkTombstoneOfUnflushedRow() {
        commitFeed(script.createUpserts(1, 1));
        CommitRequest record = new Bulk(script.owner)
                .stageUpserts(2, 2)
                .stageRows(SHARD, createTombstone(3))
                .sortRows();
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION);
        commitFeed(script.createUpserts(7, 3, 4));
        refuseFlushes();
        expectUpserts(2, 2);
        expectChanges(TestTable.listChanges(createTombstone(3)));
        simulator.waitForResult(outcome);
        assertThat(readRows()).isEqualTo(script.expectedRows);
        requestCompaction(true, script.getManifest().getFlushedSequence());
        for (int index = 0; index < 2; index++) {
            script.beginQueuedJob().installResult();
        }
        assertThat(script.getManifest().hasBulkOverlap()).isTrue();
        script.restartOwner();

        verifyFlushedRows();
    }

    @Test
    void unflushedRowsReplaceRowsOfStatement() {
        commitFeed(script.createUpserts(1, 1, 2));
        CommitRequest record = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_READ_KEYS)
                .stageUpserts(2, 1, 2)
                .sortRows();
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION);
        expectUpserts(2, 1, 2);
        commitFeed(script.createUpserts(7, 2));
        simulator.waitForResult(outcome);

        verifyFlushedRows();
    }

    /** The flushed row of key 2 makes the owner repeat its bulk row. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void highestVersionWins(boolean isOwnerRestarted) {
        useVersionColumn();
        CommitRequest record = new Bulk(script.owner).stageUpserts(6, 1, 2, 3).sortRows();
        commitFeed(script.createUpserts(1, 2));
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION);
        expectUpserts(6, 1, 2, 3);
        commitLosingRows(script.createUpserts(5, 1, 2));
        commitFeed(script.createUpserts(7, 3, 4));
        refuseFlushes();
        simulator.waitForResult(outcome);
        assertThat(readRows()).isEqualTo(script.expectedRows);
        if (isOwnerRestarted) {
            script.restartOwner();
        }

        verifyFlushedRows();
    }

    /** With the partition as the second key column, the sorted files of the three days overlap. */
    @ParameterizedTest
    @EnumSource
    void repeatsHiddenRowsOfSeveralPartitionsInKeyOrder(TestTable.Layout layout) {
        useVersionColumn(layout, Duration.ofDays(1));
        long[] ids = LongStream.range(0, 3 * TestTable.IDS_PER_DAY).toArray();
        CommitRequest record = new Bulk(script.owner).stageUpserts(6, ids).sortRows();
        commitFeed(script.createUpserts(1, ids));
        expectUpserts(6, ids);

        simulator.waitForResult(script.owner.host.commitRecord(0, record, _ -> {}));

        verifyRows();
    }

    /** The second record is demanded while the owner still retains the preparation of the first. */
    @Test
    void flushesForEachReservation() {
        Bulk aborted = new Bulk(script.owner).stageUpserts(2, 1);
        Bulk bulk = new Bulk(script.owner).stageUpserts(3, 1);
        CommitRequest abortedRecord = aborted.sortRows();
        commitFeed(script.createUpserts(1, 2));
        CompletableFuture<CommitOutcome> abortedOutcome = startPreparation(abortedRecord, Duration.ofSeconds(2));
        aborted.commit.close();
        script.waitUntil(abortedOutcome::isDone);
        assertThat(abortedOutcome).isCompletedExceptionally();
        List<Map<Long, TestTable.Row>> storedRows = new ArrayList<>();
        script.cluster.bucketChecker.setBulkCommitChecker((_, rows) -> storedRows.add(rows));

        CompletableFuture<CommitRequest> record = new CompletableFuture<>();
        var _ = bulk.commitRows(request -> {
            record.complete(request);
            return new CompletableFuture<>();
        });
        for (int round = 0; round < 100 && !record.isDone(); round++) {
            beginBulkJobs().forEach(ScriptedCluster.Attempt::installResult);
            simulator.advanceTime(Duration.ofMillis(20));
        }
        commitFeed(script.createUpserts(4, 3));
        awaitWrites(SHARD);
        expectUpserts(3, 1);
        bulk.logCommitRecord(record.resultNow());

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(storedRows).containsExactly(script.expectedRows);
    }

    /** The request for a merge makes a flush due, which would make the comparison of versions invalid. */
    @DetectsRemoval(SafetyRule.BULK_PREPARATION_SUSPENDS_FLUSHES)
    void flushesNothingDuringLongPreparation() {
        useVersionColumn();
        CommitRequest record = new Bulk(script.owner).stageUpserts(6, 1, 2).sortRows();
        commitFeed(script.createUpserts(1, 2));
        CompletableFuture<CommitOutcome> outcome = startPreparation(record, TASK_DURATION.plusSeconds(3));
        long flushedSequence = script.getManifest().getFlushedSequence();
        expectUpserts(6, 1, 2);
        commitFeed(script.createUpserts(7, 3));
        requestCompaction(false, Long.MAX_VALUE);
        simulator.advanceTime(Duration.ofSeconds(3));

        assertThat(script.getManifest().getFlushedSequence()).isEqualTo(flushedSequence);
        simulator.waitForResult(outcome);
        verifyFlushedRows();
    }
}
