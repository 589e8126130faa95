package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.file.BaseFileMemory;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bulk commit reserves before its commit record, and what continues while it waits. */
class BulkAdmissionTest extends BulkScenario {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    /** One id in each of 20 partitions, which the first run of a shard stores in 20 files with about 72 KB of metadata. */
    private static final long[] SPREAD_IDS =
            LongStream.range(0, 20).map(day -> day * TestTable.IDS_PER_DAY).toArray();

    /** A tenant's share of file metadata is then 113 KB. */
    private static final long SMALL_HEAP_BYTES = 300_000;

    private void useSmallHeap() {
        script.cluster.memoryFactory = () -> new MemoryManager(SMALL_HEAP_BYTES, 1 << 20, Runnable::run);
        script.restartOwner();
    }

    private void commitUpserts(long value, long... ids) {
        Bulk bulk = new Bulk(script.owner).stageUpserts(value, ids);
        expectUpserts(value, ids);
        bulk.logCommitRecord(bulk.sortRows());
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    private MergepoolException awaitError(CompletableFuture<?> result) {
        Throwable error = runJobsUntilDone(result.handle((_, failure) -> failure));
        assertThat(error).isNotNull();
        return GrpcErrors.toMergepoolException(error);
    }

    private void assertMetadataRefusal(CompletableFuture<CommitOutcome> outcome) {
        MergepoolException error = awaitError(outcome);
        assertThat(error).hasMessageContaining("The metadata of the tenant's files is at its limit");
        assertThat(error.getCode()).isEqualTo(ErrorCode.RETRY_LATER);
    }

    private Bulk stageSpreadRows(Bulk bulk, ShardId shard) {
        RowBatch rows = script.createUpserts(2, SPREAD_IDS);
        script.cluster.bucketChecker.expectBulkChanges(shard, TestTable.listChanges(rows));
        return bulk.stageRows(shard, rows);
    }

    /** A full store still takes replacements and, from its reserve, the slots of removals. */
    private void refuseShardFiles() {
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().contains("/files/") ? Fault.REFUSE : Fault.NONE);
    }

    @DetectsRemoval(SafetyRule.BULK_COMMIT_NEEDS_GRANTS)
    void refusesFilesAboveMetadataShare() {
        useSmallHeap();
        script.createShard(OTHER_SHARD, "tenant");
        commitUpserts(1, SPREAD_IDS);
        Bulk bulk = stageSpreadRows(new Bulk(script.owner), OTHER_SHARD);

        assertMetadataRefusal(bulk.commitRows());

        bulk.commit.close();
        awaitWrites(OTHER_SHARD);
        assertThat(TestTable.readRows(simulator, script.owner.host.acquireSnapshot(OTHER_SHARD)))
                .isEmpty();
        commitUpserts(3, 1);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @Test
    void judgesAllShardsOfNodeAsOneWriteAndKeepsNoReservation() {
        useSmallHeap();
        script.createShard(OTHER_SHARD, "tenant");
        Bulk bulk = stageSpreadRows(new Bulk(script.owner), OTHER_SHARD).stageUpserts(2, SPREAD_IDS);

        assertMetadataRefusal(bulk.commitRows());

        bulk.commit.close();
        commitUpserts(1, SPREAD_IDS);
    }

    @DetectsRemoval(SafetyRule.ADMITTED_FILES_STAY_COUNTED_DURING_REOPENING)
    void refusesSecondCommitWhileFirstShardIsBetweenClaims() {
        useSmallHeap();
        script.createShard(OTHER_SHARD, "tenant");
        Bulk first = new Bulk(script.owner).stageUpserts(1, SPREAD_IDS);
        CommitRequest firstRecord = first.sortRows();
        CommitRequest secondRecord =
                stageSpreadRows(new Bulk(script.owner), OTHER_SHARD).sortRows();
        script.cluster.bucket.setFaultScript(request -> request.key().equals(BucketLayout.getManifestKey(SHARD))
                        && request.operation() == Operation.PUT
                        && script.getManifest().getOwnerId().isEmpty()
                ? Fault.HOLD
                : Fault.NONE);
        expectUpserts(1, SPREAD_IDS);
        first.logCommitRecord(firstRecord);
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() > 0);

        assertMetadataRefusal(script.owner.host.commitRecord(0, secondRecord, _ -> {}));

        script.cluster.bucket.releaseHeldRequests();
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void waitsForMergeThatFreesMetadata() {
        useSmallHeap();
        script.createShard(OTHER_SHARD, "tenant");
        commitUpserts(1, SPREAD_IDS);
        script.deleteRows(SPREAD_IDS);
        CompletableFuture<CommitOutcome> outcome =
                stageSpreadRows(new Bulk(script.owner), OTHER_SHARD).commitRows();
        beginBulkJob().installResult();
        simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(outcome).isNotDone();

        script.compactFully();

        simulator.waitForResult(outcome);
        assertThat(BaseFileMemory.estimateFileBytes(script.getManifest().getFilesList()))
                .isZero();
    }

    /** Returns the outcome of a commit that would add the shard's third sorted run, at a bound of two files. */
    private CompletableFuture<CommitOutcome> startCommitAtFileBound(Runnable waitCheck) {
        script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 2));
        simulator = script.simulator;
        commitUpserts(1, 1, 2);
        commitUpserts(2, 1, 2);
        Bulk bulk = new Bulk(script.owner).stageUpserts(4, 1, 2);
        bulk.waitCheck = waitCheck;
        CompletableFuture<CommitOutcome> outcome = bulk.commitRows();
        beginBulkJob().installResult();
        simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(outcome).isNotDone();
        assertThat(readRows()).isEqualTo(script.expectedRows);
        return outcome;
    }

    @Test
    void waitsForMergeOfRunsAtFileBound() {
        CompletableFuture<CommitOutcome> outcome = startCommitAtFileBound(() -> {});

        script.beginQueuedJob().installResult();

        expectUpserts(4, 1, 2);
        simulator.waitForResult(outcome);
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void namesFileBoundAtTimeout() {
        CompletableFuture<Void> timeout = new CompletableFuture<>();
        CompletableFuture<CommitOutcome> outcome = startCommitAtFileBound(() -> {
            if (timeout.isDone()) {
                throw new MergepoolException(ErrorCode.UNAVAILABLE, "The timeout has passed");
            }
        });

        timeout.complete(null);

        MergepoolException error = awaitError(outcome);
        assertThat(error).hasMessageContaining("backlog is at its bound").hasMessageContaining("files");
        assertThat(error.getCode()).isEqualTo(ErrorCode.RETRY_LATER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatsHiddenVersionsOutsideBacklog(boolean hasGrant) {
        useVersionColumn();
        Bulk bulk = new Bulk(script.owner).stageUpserts(10, SPREAD_IDS);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(5, SPREAD_IDS));
        script.compactFully();

        expectUpserts(10, SPREAD_IDS);
        // A leader of format version 4 logged the record without one.
        SafetyRule.setRemovedRule(hasGrant ? null : SafetyRule.BULK_COMMIT_NEEDS_GRANTS);
        try {
            bulk.logCommitRecord(record);
        } finally {
            SafetyRule.setRemovedRule(null);
        }

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(script.owner.getStatus().getBacklogRowCount()).isZero();
        simulator.waitForResult(script.commitRows(script.createUpserts(9, SPREAD_IDS)));
        verifyRows();
    }

    @Test
    void comparesVersionsInGroupsOfSortedFiles() {
        useVersionColumn();
        useSmallHeap();
        Bulk bulk = new Bulk(script.owner).stageUpserts(10, SPREAD_IDS);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(5, SPREAD_IDS));

        expectUpserts(10, SPREAD_IDS);
        bulk.logCommitRecord(record);

        verifyRows();
    }

    @Test
    void readsAndTruncatesWhileStoreRefusesFlushOfBeginRecord() {
        script.createTable();
        Bulk bulk = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_READ_KEYS)
                .stageUpserts(2, 3, 4);
        commitFeed(script.createUpserts(1, 1, 2));
        refuseShardFiles();

        CompletableFuture<CommitOutcome> outcome = bulk.commitRows();

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(awaitError(outcome)).hasMessageContaining("The object store refuses writes");
        bulk.commit.close();
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.restartOwner();
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.dropPartitions(OptionalLong.empty());
        assertThat(readRows()).isEmpty();
        script.waitUntil(() -> script.getManifest().getFlushedSequence() == 4);

        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
        commitFeed(script.createUpserts(3, 3));
        commitUpserts(4, 4);
        verifyRows();
    }

    @Test
    void readsWhileStoreRefusesFlushOfAbortRecord() {
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 3, 4);
        bulk.sortRows();
        commitFeed(script.createUpserts(1, 1, 2));
        refuseShardFiles();

        bulk.commit.close();

        simulator.advanceTime(Duration.ofSeconds(5));
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
        script.waitUntil(() -> !script.getManifest().hasBulk());
        verifyRows();
    }

    @Test
    void failsWhenFullStoreRefusesSortedFiles() {
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(script.owner).stageUpserts(2, 1).commitRows();

        for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
            ScriptedCluster.Attempt attempt = beginBulkJob();
            assertThat(outcome).isNotDone();
            simulator.waitForResult(script.owner.jobOwner.reportAttempt(ReportAttemptRequest.newBuilder()
                    .setToken(attempt.grant.getToken())
                    .setOutcome(ReportAttemptRequest.Outcome.INTERRUPTED)
                    .setFailureCause("InsufficientStorage")
                    .setIsStoreFull(true)
                    .build()));
        }

        assertThatThrownBy(() -> simulator.waitForResult(outcome))
                .hasMessageContaining("The object store refuses writes: InsufficientStorage");
    }

    /** Without a version column the store refuses the flush, and with one the repeated rows. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesCommitRecordThatNeedsSpaceOfFullStore(boolean hasVersionColumn) {
        if (hasVersionColumn) {
            useVersionColumn();
        }
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1, 3);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(1, 1, 2));
        if (hasVersionColumn) {
            script.requestCompaction(false);
        }
        refuseShardFiles();

        assertThatThrownBy(() -> bulk.logCommitRecord(record)).hasMessageContaining("The object store refuses writes");

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void appliesGrantedRecordOnFullStoreAfterTakeover() {
        useVersionColumn();
        SimulatedNode leader = script.owner;
        simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        Bulk bulk = new Bulk(leader).stageUpserts(2, 1, 3);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(1, 1, 2));

        expectUpserts(2, 1, 3);
        bulk.logCommitRecord(record);
        script.owner.process.kill();
        refuseShardFiles();

        assertThat(script.getManifest().hasBulk()).isTrue();
        script.owner = leader;
        script.waitUntil(() ->
                script.cluster.bucketChecker.isRevoked(script.getManifest().getOwnerId()));
        // The replay of the commit record ends the first claim.
        simulator.waitForResult(leader.acquireShard(SHARD).exceptionally(_ -> null));
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    /** The other owner is silent, so the rows follow the grant of this one. */
    @Test
    void needsNoSpaceForRowsAfterGrant() {
        SimulatedNode second = script.startNode("second");
        simulator.waitForResult(second.host.createShard(OTHER_SHARD, "tenant", "other", script.cluster.table.schema()));
        simulator.waitForResult(second.acquireShard(OTHER_SHARD));
        CompletableFuture<CommitRequest> sort = stageSpreadRows(new Bulk(script.owner), OTHER_SHARD)
                .stageUpserts(2, 3)
                .logBeginRecord();
        script.new Attempt(second, second.getStatus().getJobs(0).getJob().getJobId()).installResult();
        CommitRequest record = runJobsUntilDone(sort);
        second.process.pause(false);
        CompletableFuture<CommitOutcome> outcome = script.owner.host.commitRecord(0, record, _ -> {});
        simulator.advanceTime(Duration.ofMillis(650));

        commitFeed(script.createUpserts(1, 1, 2));
        refuseShardFiles();
        second.process.resume();
        expectUpserts(2, 3);

        assertThat(simulator.waitForResult(outcome).getRowCount()).isOne();
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void commitsBesideContinuousFeed() {
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 2, 3);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(1, 1));
        expectUpserts(2, 2, 3);

        CompletableFuture<CommitOutcome> outcome = script.owner.host.commitRecord(0, record, _ -> {});
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int index = 0; index < 500 && !outcome.isDone(); index++) {
            writes.add(script.commitRows(script.createUpserts(1, 1)));
            simulator.advanceTime(Duration.ofMillis(10));
        }

        assertThat(outcome).isCompleted();
        writes.forEach(simulator::waitForResult);
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void readsDuringLongPreparationAndReadsNoFileAfterIt() {
        commitFeed(script.createUpserts(1, 1, 2));
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(script.owner).stageUpserts(2, 2, 3).commitRows();
        ScriptedCluster.Attempt sort = beginBulkJob();
        ScriptedCluster.Attempt merge = script.beginDeltaMerge().uploadOutputs();
        script.owner.backgroundDelay = () -> Duration.ofSeconds(40);
        sort.installResult();
        simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> Duration.ZERO;

        // Its install would make the prefetched table useless.
        assertThat(merge.reportResult().getIsAccepted()).isTrue();
        simulator.advanceTime(Duration.ofSeconds(35));

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(script.owner.getStatus().getJobsList())
                .extracting(JobStatus::getState)
                .containsExactly(JobStatus.State.INSTALLING);
        expectUpserts(2, 2, 3);
        simulator.waitForResult(outcome);
        script.owner.fileCache.setFailing(true);
        awaitWrites(SHARD);
        script.owner.fileCache.setFailing(false);
        verifyRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void beginsNextCommitAlthoughStagedFileRemains(boolean isCoordinatorKilled) {
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.DELETE && request.key().contains("/staged/")
                        ? Fault.REFUSE
                        : Fault.NONE);
        Bulk abandoned = new Bulk(script.startNode("coordinator")).stageUpserts(1, 1, 2);
        abandoned.sortRows();

        if (isCoordinatorKilled) {
            abandoned.node.process.kill();
            script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(abandoned.node.host.getNodeId()));
        } else {
            abandoned.commit.close();
        }

        commitUpserts(2, 2, 3);
    }

    @Test
    void failsWithStaleCatalogAfterDropOfShard() {
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(script.owner).stageUpserts(2, 1).commitRows();

        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        script.waitUntil(outcome::isDone);

        assertThat(awaitError(outcome).getReason()).isEqualTo(ErrorReason.STALE_CATALOG);
    }
}
