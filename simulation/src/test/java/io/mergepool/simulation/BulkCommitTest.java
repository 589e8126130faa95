package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The histories of bulk commits. A row's value is also its version. */
class BulkCommitTest {
    /** One bulk commit of {@link ScriptedCluster#SHARD}. */
    private final class Bulk {
        final SimulatedNode node;
        final BulkCommit commit;
        final CommitRequest.Builder header = CommitRequest.newBuilder();

        Bulk(SimulatedNode node) {
            this.node = node;
            this.commit = node.host.createBulkCommit(0, "tenant");
            header.getRecordBuilder()
                    .setTenantName("tenant")
                    .setRequest(
                            CommitRecords.createIdentity(ScriptedCluster.createRequestId("bulk", ++lastBatchNumber)))
                    .getOutcomeBuilder()
                    .setRowCount(1);
        }

        Bulk stageUpserts(long value, long... ids) {
            simulator.waitForResult(
                    commit.stageRows(SHARD, List.of(BatchCodec.encode(script.createUpserts(value, ids)))));
            return this;
        }

        Bulk takeSnapshot(BlindWriteRule rule) {
            readRows();
            header.getReadSetBuilder()
                    .setPosition(simulator.waitForResult(node.host.readCommitPosition(0)))
                    .setBlindWriteRule(rule)
                    .addTablesBuilder()
                    .setTableId(SHARD.getTableId());
            try (ShardSnapshot snapshot = script.owner.host.acquireSnapshot(SHARD)) {
                header.addWritesBuilder()
                        .setTableId(SHARD.getTableId())
                        .addBatchesBuilder()
                        .setSnapshotSequence(snapshot.getLastSequence());
            }
            return this;
        }

        CompletableFuture<CommitRequest> logBeginRecord() {
            CompletableFuture<CommitRequest> record = commit.prepareRecord(header.build(), () -> {});
            simulator.advanceTime(Duration.ofSeconds(2));
            return record;
        }

        CommitRequest sortRows() {
            return runJobsUntilDone(logBeginRecord());
        }

        void logCommitRecord(CommitRequest record) {
            assertThat(simulator
                            .waitForResult(node.host.commitRecord(0, record, _ -> {}))
                            .getRowCount())
                    .isEqualTo(1);
            commit.close();
        }
    }

    private ScriptedCluster script = new ScriptedCluster();
    private Simulator simulator = script.simulator;
    private long lastBatchNumber;

    private void useVersionColumn() {
        script = new ScriptedCluster(
                new BacklogBound(1_000_000, 1L << 30, 10_000),
                TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY).addVersioning(Duration.ofDays(1)));
        simulator = script.simulator;
    }

    private <T> T runJobsUntilDone(CompletableFuture<T> result) {
        for (int round = 0; round < 30 && !result.isDone(); round++) {
            script.owner.getStatus().getJobsList().stream()
                    .filter(job -> job.getState() == JobStatus.State.QUEUED
                            && job.getTrigger().equals("bulk_commit"))
                    .forEach(job -> script.beginAttempt(job.getJob().getJobId()).installResult());
            simulator.advanceTime(Duration.ofSeconds(1));
        }
        return simulator.waitForResult(result);
    }

    /** States which rows the next commit record changes. */
    private void expectUpserts(long value, long... ids) {
        List<Map.Entry<Long, Optional<Row>>> changes = TestTable.listChanges(script.createUpserts(value, ids));
        script.cluster.bucketChecker.expectBulkChanges(SHARD, changes);
        TestTable.applyChanges(script.expectedRows, changes);
    }

    private void commitFeed(RowBatch rows) {
        simulator.waitForResult(script.commitRows(rows));
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
    }

    private RowBatch createTombstone(long id) {
        return script.cluster.table.createBatch(List.of(Map.entry(id, Optional.empty())));
    }

    /** Repeats the read while the shard is being opened, as a coordinator does. */
    private Map<Long, Row> readRows() {
        Supplier<CompletableFuture<Void>> read = () -> script.owner.host.awaitAcknowledgedWrites(List.of(SHARD));
        simulator.waitForResult(read.get().exceptionallyCompose(_ -> read.get()));
        return script.queryRows();
    }

    private void verifyRows() {
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.verifyRows();
    }

    private static void assertConflict(ThrowingCallable call) {
        assertThat(GrpcErrors.toMergepoolException(Assertions.catchThrowable(call))
                        .getReason())
                .isEqualTo(ErrorReason.CONFLICT);
    }

    @Test
    void addsRowsOnlyAtCommitRecordAndWithoutMemtable() {
        commitFeed(script.createUpserts(1, 1, 2, 3));
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 2, 3, 40).stageUpserts(3, 3, 50);
        CommitRequest record = bulk.sortRows();
        assertThat(readRows()).isEqualTo(script.expectedRows);

        expectUpserts(2, 2, 40);
        expectUpserts(3, 3, 50);
        bulk.logCommitRecord(record);

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(script.owner
                        .host
                        .listTables()
                        .getFirst()
                        .getMemtable()
                        .sequences
                        .countSequences())
                .isEqualTo(3);
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.RESERVATION_RETAINS_LATER_TOMBSTONES)
    void keepsKeyDeletedThatFeedDeletedBeforeFullMerge() {
        commitFeed(script.createUpserts(1, 1, 2, 3));
        Bulk bulk = new Bulk(script.owner).takeSnapshot(BlindWriteRule.REFUSE).stageUpserts(2, 1, 2, 3);
        CommitRequest record = bulk.sortRows();
        commitFeed(createTombstone(2));
        commitFeed(script.createUpserts(7, 3));
        script.compactFully();

        expectUpserts(2, 1);
        bulk.logCommitRecord(record);

        verifyRows();
    }

    @DetectsRemoval(SafetyRule.STAGED_ROWS_SKIP_CHANGED_KEYS)
    void skipsKeysThatFeedChangedBeforeBeginRecord() {
        commitFeed(script.createUpserts(1, 1, 2, 3));
        Bulk bulk = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_READ_KEYS)
                .stageUpserts(2, 1, 2)
                .stageUpserts(2, 3);
        commitFeed(createTombstone(2));
        commitFeed(script.createUpserts(7, 3));
        script.compactFully();

        expectUpserts(2, 1);
        bulk.logCommitRecord(bulk.sortRows());

        verifyRows();
    }

    @Test
    void refusesBeginRecordAfterBlindWrite() {
        commitFeed(script.createUpserts(1, 1));
        Bulk bulk = new Bulk(script.owner).takeSnapshot(BlindWriteRule.REFUSE).stageUpserts(2, 1);
        commitFeed(script.createUpserts(7, 1));

        assertConflict(bulk::sortRows);
        bulk.commit.close();
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.BULK_COMMIT_NEEDS_OPEN_BEGIN_RECORD)
    void refusesCommitRecordAfterAbortRecord() {
        commitFeed(script.createUpserts(1, 1));
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1, 2);
        CommitRequest record = bulk.sortRows();
        bulk.commit.close();
        script.waitUntil(() -> !script.getManifest().hasBulk());

        assertThatThrownBy(() -> bulk.logCommitRecord(record)).hasMessageContaining("aborted");
        commitFeed(script.createUpserts(3, 3));
        verifyRows();
    }

    @Test
    void abortsCommitOfDeadCoordinator() {
        commitFeed(script.createUpserts(1, 1));
        SimulatedNode coordinator = script.startNode("coordinator");
        new Bulk(coordinator).stageUpserts(2, 1, 2).sortRows();

        coordinator.process.kill();

        script.waitUntil(() -> !script.getManifest().hasBulk());
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.SWEEP_SKIPS_FILES_OF_RESERVATION)
    void commitsAfterMovesOfShard() {
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1, 2);
        CompletableFuture<CommitRequest> preparation = bulk.logBeginRecord();
        moveShard("second");
        CommitRequest record = runJobsUntilDone(preparation);
        moveShard("third");
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        expectUpserts(2, 1, 2);
        bulk.logCommitRecord(record);

        verifyRows();
    }

    private void moveShard(String nodeName) {
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode(nodeName);
    }

    @DetectsRemoval(SafetyRule.UNAPPLIED_BULK_ENTRY_STAYS_IN_LOG)
    void replaysCommitRecordThatDeadOwnerHadNotStored() {
        SimulatedNode leader = script.owner;
        moveShard("second");
        Bulk bulk = new Bulk(leader).stageUpserts(2, 1, 2);
        CommitRequest record = bulk.sortRows();
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith("/manifest")
                ? Fault.FAIL
                : Fault.NONE);
        expectUpserts(2, 1, 2);
        bulk.logCommitRecord(record);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        script.owner.process.kill();

        script.owner = leader;
        script.waitUntil(() ->
                script.cluster.bucketChecker.isRevoked(script.getManifest().getOwnerId()));
        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
        assertThat(script.getManifest().hasBulk()).isTrue();
        // The replay of the commit record ends the first claim.
        simulator.waitForResult(leader.acquireShard(SHARD).exceptionally(_ -> null));

        verifyRows();
    }

    @Test
    void beginsAgainAfterChangeOfLeader() {
        Bulk bulk = new Bulk(script.startNode("coordinator")).stageUpserts(2, 1, 2);
        CommitRequest record = bulk.sortRows();
        script.restartOwner();

        assertThatThrownBy(() -> bulk.logCommitRecord(record)).hasMessageContaining("leader has changed");
        assertThat(readRows()).isEmpty();
        expectUpserts(2, 1, 2);
        bulk.logCommitRecord(bulk.sortRows());

        verifyRows();
    }

    @Test
    void delaysSecondBeginRecordOfShard() {
        Bulk first = new Bulk(script.owner).stageUpserts(2, 1, 2);
        Bulk second = new Bulk(script.owner).stageUpserts(3, 2, 3);
        CommitRequest firstRecord = first.sortRows();
        CompletableFuture<CommitRequest> preparation = second.logBeginRecord();

        expectUpserts(2, 1, 2);
        first.logCommitRecord(firstRecord);
        CommitRequest secondRecord = runJobsUntilDone(preparation);
        expectUpserts(3, 2, 3);
        second.logCommitRecord(secondRecord);

        verifyRows();
    }

    @Test
    void dropsRowsThatAreOlderThanStoredOrStagedVersions() {
        useVersionColumn();
        commitFeed(script.createUpserts(5, 1, 2));
        Bulk bulk = new Bulk(script.owner).stageUpserts(6, 2, 3).stageUpserts(4, 1, 3, 4);

        expectUpserts(6, 2, 3);
        expectUpserts(4, 4);
        bulk.logCommitRecord(bulk.sortRows());
        simulator.waitForResult(script.commitRows(script.createUpserts(5, 3)));

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void refusesCommitRecordWhoseHigherVersionFeedWouldHide() {
        useVersionColumn();
        Bulk bulk = new Bulk(script.owner).stageUpserts(6, 1);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(5, 1));

        assertConflict(() -> bulk.logCommitRecord(record));
    }
}
