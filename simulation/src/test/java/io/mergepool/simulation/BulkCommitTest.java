package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The histories of bulk commits. */
class BulkCommitTest extends BulkScenario {
    private static final Duration SHORT_RETENTION = Duration.ofSeconds(30);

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

    @DetectsRemoval(SafetyRule.BLIND_BULK_ROWS_FOLLOW_EARLIER_WRITES)
    void appliesBlindRowsAfterWritesBeforeCommitRecord() {
        commitFeed(script.createUpserts(1, 1, 2, 3));
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1, 2, 3, 4).stageRows(SHARD, createTombstone(5));
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(7, 1, 5, 6));
        commitFeed(createTombstone(2));
        script.compactFully();
        commitFeed(script.createUpserts(7, 3));
        assertThat(readRows()).isEqualTo(script.expectedRows);

        expectUpserts(2, 1, 2, 3, 4);
        expectChanges(TestTable.listChanges(createTombstone(5)));
        bulk.logCommitRecord(record);
        assertThat(readRows()).isEqualTo(script.expectedRows);
        commitFeed(script.createUpserts(8, 4));

        verifyRows();
    }

    @DetectsRemoval(SafetyRule.BLIND_BULK_ROWS_WIN_EQUAL_VERSIONS)
    void appliesBlindRowsAfterEqualVersionsBeforeCommitRecord() {
        useVersionColumn();
        Bulk bulk = new Bulk(script.owner).stageUpserts(6, 1, 2, 3);
        CommitRequest record = bulk.sortRows();
        commitFeed(
                createBatch(List.of(new Write(1, 6, 9, false), new Write(2, 6, 0, true), new Write(3, 7, 9, false))));

        expectUpserts(6, 1);
        bulk.logCommitRecord(record);

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void appliesStatementBeforeEqualVersionAfterBeginRecord() {
        useVersionColumn();
        commitFeed(script.createUpserts(5, 1, 2));
        Bulk bulk = new Bulk(script.owner).takeSnapshot(BlindWriteRule.REFUSE).stageUpserts(6, 1, 2);
        CommitRequest record = bulk.sortRows();
        commitFeed(createBatch(List.of(new Write(1, 6, 9, false))));

        expectUpserts(6, 2);
        bulk.logCommitRecord(record);

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    /** After an expiry before the commit record, version 3 would be accepted, and the staged version 5 would have to replace it. */
    @DetectsRemoval(SafetyRule.RESERVATION_SUSPENDS_TOMBSTONE_EXPIRY)
    void expiresNoTombstoneBetweenBeginAndCommitRecord() {
        useVersionColumn(SHORT_RETENTION);
        commitFeed(createBatch(List.of(new Write(1, 9, 0, true))));
        Bulk bulk = new Bulk(script.owner).stageUpserts(5, 1, 2);
        CommitRequest record = bulk.sortRows();
        simulator.advanceTime(SHORT_RETENTION.multipliedBy(2));
        moveShard("second");
        simulator.advanceTime(SHORT_RETENTION.multipliedBy(2));
        simulator.waitForResult(script.commitRows(script.createUpserts(3, 1)));

        expectUpserts(5, 2);
        bulk.logCommitRecord(record);
        assertThat(readRows()).isEqualTo(script.expectedRows);

        simulator.advanceTime(SHORT_RETENTION.multipliedBy(2));
        commitFeed(script.createUpserts(3, 1));
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @DetectsRemoval(SafetyRule.BULK_TOMBSTONE_RETENTION_STARTS_AT_COMMIT)
    void retainsTombstoneFromCommitRecordOn() {
        useVersionColumn(SHORT_RETENTION);
        Bulk bulk = new Bulk(script.owner).stageRows(SHARD, createBatch(List.of(new Write(1, 9, 0, true))));
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(1, 2));
        simulator.advanceTime(SHORT_RETENTION.multipliedBy(2));
        // Its flush stores the ledger's clock.
        commitFeed(script.createUpserts(2, 2));
        bulk.logCommitRecord(record);

        simulator.advanceTime(SHORT_RETENTION.minusSeconds(2));
        simulator.waitForResult(script.commitRows(script.createUpserts(3, 1)));
        assertThat(readRows()).isEqualTo(script.expectedRows);

        simulator.advanceTime(SHORT_RETENTION);
        commitFeed(script.createUpserts(3, 1));
        assertThat(readRows()).isEqualTo(script.expectedRows);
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

    @DetectsRemoval(SafetyRule.TOMBSTONE_HOLD_OUTLASTS_BEGIN_RECORD)
    void skipsInsertedKeyThatFeedDeletedBeforeBeginRecord() {
        Bulk refused = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_UPSERTED_KEYS)
                .stageUpserts(2, 1, 2);
        refused.header.getReadSetBuilder().setStatementId(1).setPriorityMillis(60_000);
        commitFeed(createTombstone(1));
        assertConflict(refused::sortRows);
        refused.commit.close();
        Bulk bulk = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_UPSERTED_KEYS)
                .stageUpserts(2, 1, 2);
        bulk.header.getReadSetBuilder().setStatementId(1);
        commitFeed(createTombstone(2));
        script.requestCompaction(false);

        // The owner filters the staged rows only after the statement's priority has ended and a merge has run.
        script.owner.backgroundDelay = () -> Duration.ofSeconds(30);
        CompletableFuture<CommitRequest> record = bulk.logBeginRecord();
        script.owner.backgroundDelay = () -> Duration.ZERO;
        CommitRequest.Builder release = CommitRequest.newBuilder();
        release.getRecordBuilder().setTenantName("tenant");
        release.getReadSetBuilder().setStatementId(1);
        simulator.waitForResult(script.owner.host.commitRecord(0, release.build(), _ -> {}));
        simulator.advanceTime(Duration.ofSeconds(10));
        script.compactFully();
        expectUpserts(2, 1);
        bulk.logCommitRecord(runJobsUntilDone(record));

        assertThat(readRows()).isEqualTo(script.expectedRows);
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

    /** After UNAVAILABLE the statement would not be evaluated again, and its priority would delay others until it expires. */
    @Test
    void reportsConflictOfBeginRecordAfterLostResponse() {
        SimulatedNode coordinator = script.startNode("coordinator");
        simulator.waitForResult(
                coordinator.writer.commitRows(Map.of(SHARD, BatchCodec.encode(script.createUpserts(1, 1))), null));
        Bulk bulk = new Bulk(coordinator).takeSnapshot(BlindWriteRule.REFUSE).stageUpserts(2, 1);
        commitFeed(script.createUpserts(7, 1));

        script.cluster.network.blockLink("first", "coordinator");
        simulator.loop.schedule(Duration.ofMillis(100), script.cluster.network::unblockAllLinks);

        assertConflict(bulk::sortRows);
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

    /** Returns a merge of two runs of three partitions, which has stored the checkpoint after its first output. */
    private ScriptedCluster.Attempt beginMergeWithCheckpoint() {
        script.upsertRows(1, 1, 20, 40);
        ScriptedCluster.Attempt firstRun = script.beginDeltaMerge();
        script.upsertRows(2, 1, 2, 20, 21, 40, 41);
        ScriptedCluster.Attempt secondRun = script.beginDeltaMerge();
        firstRun.installResult();
        secondRun.installResult();
        script.requestCompaction(true);
        ScriptedCluster.Attempt merge = script.beginQueuedJob().uploadOutputs();
        assertThat(merge.steps).hasSizeGreaterThan(1);
        merge.renewLease(1, merge.steps.getFirst().checkpoint());
        return merge;
    }

    @Test
    void resumesRunningMergeFromItsCheckpointAfterEachCommit() {
        ScriptedCluster.Attempt interrupted = beginMergeWithCheckpoint();
        Checkpoint checkpoint = interrupted.steps.getFirst().checkpoint();

        for (long value = 3; value < 5; value++) {
            Bulk bulk = new Bulk(script.owner).stageUpserts(value, 1, 21);
            expectUpserts(value, 1, 21);
            bulk.logCommitRecord(bulk.sortRows());
            assertThat(readRows()).isEqualTo(script.expectedRows);
        }
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        ScriptedCluster.Attempt resumed = script.beginQueuedJob();
        resumed.installResult();

        assertThat(resumed.grant.getCheckpoint()).isEqualTo(checkpoint);
        assertThat(script.getLiveNames()).contains(checkpoint.getOutputs(0).getName());
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.RESUMED_JOB_HAS_UNCHANGED_INPUTS)
    void resumesNoMergeWhosePartitionWasDroppedWhileShardWasReleased() {
        script.createTable();
        beginMergeWithCheckpoint();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        simulator.waitForResult(script.commitPartitionDrop(OptionalLong.of(0), script.owner.writer.createRequestId()));
        script.expectedRows.keySet().removeAll(List.of(1L, 2L));

        simulator.waitForResult(script.owner.acquireShard(SHARD));
        script.compactFully();

        verifyRows();
    }

    private void moveShard(String nodeName) {
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode(nodeName);
    }

    private void failManifestWrites() {
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith("/manifest")
                ? Fault.FAIL
                : Fault.NONE);
    }

    /** Gives the leader time to trim its log, and then gives it the shard. */
    private void killOwner(SimulatedNode leader) {
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.owner.process.kill();
        script.owner = leader;
        script.waitUntil(() ->
                script.cluster.bucketChecker.isRevoked(script.getManifest().getOwnerId()));
        script.cluster.bucket.setFaultScript(_ -> Fault.NONE);
    }

    @Test
    void replaysBeginRecordThatDeadOwnerHadNotStored() {
        SimulatedNode leader = script.owner;
        moveShard("second");
        failManifestWrites();
        Bulk bulk = new Bulk(leader).stageUpserts(2, 1, 2);
        CompletableFuture<CommitRequest> preparation = bulk.logBeginRecord();

        killOwner(leader);

        assertThat(script.getManifest().hasBulk()).isFalse();
        simulator.waitForResult(leader.acquireShard(SHARD));
        CommitRequest record = runJobsUntilDone(preparation);
        expectUpserts(2, 1, 2);
        bulk.logCommitRecord(record);
        verifyRows();
    }

    @DetectsRemoval(SafetyRule.UNAPPLIED_BULK_ENTRY_STAYS_IN_LOG)
    void replaysCommitRecordThatDeadOwnerHadNotStored() {
        SimulatedNode leader = script.owner;
        moveShard("second");
        commitFeed(script.createUpserts(1, 1));
        Bulk bulk = new Bulk(leader).stageUpserts(2, 1, 2);
        CommitRequest record = bulk.sortRows();
        failManifestWrites();
        // The commit record waits for the swap that stores this request, while its owner keeps fetching.
        script.requestCompaction(true);
        expectUpserts(2, 1, 2);
        bulk.logCommitRecord(record);

        killOwner(leader);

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

    @DetectsRemoval(SafetyRule.BULK_COMMIT_REPEATS_HIDDEN_VERSIONS)
    void keepsHigherVersionThanThatOfLaterFeedRow() {
        useVersionColumn();
        Bulk bulk = new Bulk(script.owner).stageUpserts(6, 1, 2, 3, 4);
        CommitRequest record = bulk.sortRows();
        commitFeed(script.createUpserts(5, 1, 2));
        script.compactFully();
        commitFeed(script.createUpserts(7, 2));
        commitFeed(createTombstone(3));

        expectUpserts(6, 1, 3, 4);
        bulk.logCommitRecord(record);

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @DetectsRemoval(SafetyRule.BACKGROUND_READS_PIN_THEIR_FILES)
    void readsLaterRowsWhileMergeReplacesTheirFile() {
        useVersionColumn();
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        Bulk bulk = new Bulk(script.owner).stageUpserts(6, 1, 2);
        CompletableFuture<CommitOutcome> outcome = bulk.commitRows();
        ScriptedCluster.Attempt sort = beginBulkJob();
        commitFeed(script.createUpserts(5, 1));
        ScriptedCluster.Attempt merge = script.beginDeltaMerge();

        script.owner.backgroundDelay = () -> Duration.ofSeconds(20);
        sort.installResult();
        simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> Duration.ZERO;
        merge.installResult();

        expectUpserts(6, 1, 2);
        simulator.waitForResult(outcome);
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void beginsInsertIntoTableWithVersionColumnAfterFeedHasDeletedKeys() {
        useVersionColumn();
        commitFeed(script.createUpserts(1, 1, 2));
        Bulk bulk = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_UPSERTED_KEYS)
                .stageUpserts(6, 1, 2, 3);
        commitFeed(createBatch(List.of(new Write(1, 5, 0, true), new Write(2, 7, 0, true))));
        script.compactFully();

        expectUpserts(6, 1, 3);
        bulk.logCommitRecord(bulk.sortRows());

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    /** @param number tells rows with one version apart */
    private record Write(long id, long version, long number, boolean isTombstone) {
        static final Comparator<Write> VERSION_ORDER =
                Comparator.comparingLong(Write::version).thenComparing(Write::isTombstone);

        Map.Entry<Long, Optional<Row>> toChange() {
            return Map.entry(id, isTombstone ? Optional.empty() : Optional.of(new Row(version, number)));
        }
    }

    private RowBatch createBatch(List<Write> writes) {
        return script.cluster.table.createBatch(
                writes.stream().map(Write::toChange).toList(), index -> writes.get(index).version);
    }

    /** A feed, merges and moves surround each record. The bulk commit's rows apply as if they were in its commit record. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsReferenceBesideRandomFeed(int seed) {
        boolean hasVersionColumn = seed % 2 == 0;
        if (hasVersionColumn) {
            useVersionColumn();
        }
        SplittableRandom random = new SplittableRandom(seed);
        Supplier<List<Write>> createWrites = () -> Stream.generate(() ->
                        new Write(random.nextInt(24), random.nextInt(8), random.nextInt(), random.nextInt(4) == 0))
                .limit(random.nextInt(1, 16))
                .toList();
        BinaryOperator<Write> selectWinner = (earlier, later) ->
                hasVersionColumn && Write.VERSION_ORDER.compare(earlier, later) > 0 ? earlier : later;
        Map<Long, Write> visibleWrites = new TreeMap<>();
        Runnable runFeed = () -> {
            for (int count = random.nextInt(4); count > 0; count--) {
                List<Write> writes = createWrites.get();
                simulator.waitForResult(script.commitRows(createBatch(writes)));
                writes.forEach(write -> visibleWrites.merge(write.id, write, selectWinner));
                TestTable.applyChanges(
                        script.expectedRows,
                        visibleWrites.values().stream().map(Write::toChange).toList());
                assertThat(readRows()).isEqualTo(script.expectedRows);
                switch (random.nextInt(5)) {
                    case 0 -> moveShard("node-" + ++lastBatchNumber);
                    case 1, 2 -> mergeLiveFiles(random.nextBoolean());
                    default -> {}
                }
            }
        };

        for (int round = 0; round < 3; round++) {
            runFeed.run();
            Bulk bulk = new Bulk(script.owner);
            List<Write> stagedWrites = new ArrayList<>();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                List<Write> writes = createWrites.get();
                bulk.stageRows(SHARD, createBatch(writes));
                stagedWrites.addAll(writes);
            }
            CompletableFuture<CommitRequest> preparation = bulk.logBeginRecord();
            runFeed.run();
            CommitRequest record = runJobsUntilDone(preparation);
            runFeed.run();
            stagedWrites.forEach(write -> visibleWrites.merge(write.id, write, selectWinner));
            expectChanges(visibleWrites.values().stream().map(Write::toChange).toList());
            bulk.logCommitRecord(record);
            assertThat(readRows()).isEqualTo(script.expectedRows);
        }

        script.restartOwner();
        script.compactFully();
        assertThat(readRows()).isEqualTo(script.expectedRows);
        simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    private static IntStream listSeeds() {
        return IntStream.range(0, 30);
    }

    private void mergeLiveFiles(boolean isFull) {
        script.requestCompaction(isFull);
        script.owner.getStatus().getJobsList().stream()
                .filter(job -> job.getState() == JobStatus.State.QUEUED
                        && !job.getTrigger().equals("bulk_commit"))
                .findFirst()
                .ifPresent(job -> script.beginAttempt(job.getJob().getJobId()).installResult());
    }

    /** Sends a statement that has read the table at the current position, and upserts one row. */
    private CompletableFuture<CommitOutcome> sendStatement(long value, long id) {
        CommitRequest.Builder request = CommitRequest.newBuilder();
        request.getRecordBuilder().setTenantName("tenant").getOutcomeBuilder().setRowCount(1);
        request.getReadSetBuilder()
                .setPosition(simulator.waitForResult(script.owner.host.readCommitPosition(0)))
                .setStatementId(++lastBatchNumber)
                .addTablesBuilder()
                .setTableId(SHARD.getTableId());
        byte[] rows = BatchCodec.encode(script.createUpserts(value, id));
        request.addWritesBuilder()
                .setTableId(SHARD.getTableId())
                .addBatchesBuilder()
                .setRowCount(1)
                .setExpandedBytes(rows.length)
                .setRows(ByteString.copyFrom(rows));
        return script.owner.host.commitRecord(0, request.build(), _ -> {});
    }

    /** Returns the outcome of a bulk statement for the ids 1 and 2, whose second begin record waits for the pool. */
    private CompletableFuture<CommitOutcome> startBulkCommitWithConflict() {
        CompletableFuture<CommitOutcome> outcome = new SimulatedStatement(
                        script.cluster,
                        script.owner,
                        List.of(SHARD),
                        true,
                        _ -> Map.of(SHARD, script.createUpserts(2, 1, 2)))
                .setUsesBulkCommit(true)
                .executeStatement(Duration.ZERO);
        script.waitUntil(() -> script.getManifest().hasBulk());
        long firstBeginSlot = script.getManifest().getBulk().getBeginSlot();
        simulator.waitForResult(sendStatement(1, 1));
        beginBulkJob().installResult();
        script.waitUntil(() -> script.getManifest().getBulk().getBeginSlot() > firstBeginSlot);
        return outcome;
    }

    @Test
    void delaysStatementsButNoFeedWhilePoolSortsAfterConflict() {
        CompletableFuture<CommitOutcome> outcome = startBulkCommitWithConflict();
        ScriptedCluster.Attempt attempt = beginBulkJob();
        CompletableFuture<CommitOutcome> statement = sendStatement(3, 1);

        attempt.workFor(BulkCommit.PRIORITY_WITHOUT_PROGRESS.multipliedBy(3));
        commitFeed(script.createUpserts(7, 2));

        assertThat(statement).isNotDone();
        expectUpserts(2, 1);
        attempt.installResult();
        simulator.waitForResult(outcome);
        assertConflict(() -> simulator.waitForResult(statement));
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void delaysNoStatementWhilePoolMakesNoProgress() {
        CompletableFuture<CommitOutcome> outcome = startBulkCommitWithConflict();
        CompletableFuture<CommitOutcome> statement = sendStatement(3, 3);

        simulator.advanceTime(BulkCommit.PRIORITY_WITHOUT_PROGRESS.plusSeconds(3));

        assertThat(statement).isCompleted();
        script.expectedRows.put(3L, new Row(3, 0));
        expectUpserts(2, 1, 2);
        runJobsUntilDone(outcome);
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void commitsRowsWithoutReadSetAcrossChangeOfLeader() {
        Bulk bulk = new Bulk(script.startNode("coordinator")).stageUpserts(2, 1, 2);
        CompletableFuture<CommitOutcome> outcome = bulk.commitRows();
        script.restartOwner();

        expectUpserts(2, 1, 2);
        runJobsUntilDone(outcome);
        bulk.commit.close();

        verifyRows();
    }

    private void commitEdit(CatalogEdit.Builder edit) {
        CatalogTenant tenant = CatalogTenant.newBuilder()
                .setPolicy(TenantPolicy.newBuilder().setTenantName("tenant"))
                .setTenantId("tenant".hashCode())
                .build();
        CommitRequest request = CommitRequest.newBuilder()
                .setRecord(CommitRecords.createIngestRecord(
                        tenant, SHARD.getTableId(), ScriptedCluster.createRequestId("edits", ++lastBatchNumber), 0))
                .setCatalogEdit(edit.setTableName("table"))
                .build();
        simulator.waitForResult(script.owner.host.commitRecord(0, request, _ -> {}));
    }

    private void createCatalog() {
        commitEdit(CatalogEdit.newBuilder()
                .setCreateTenant(CatalogEdit.CreateTenant.newBuilder()
                        .setTokenHash(ByteString.copyFrom(new byte[32]))
                        .addImportedTables(TenantTable.newBuilder()
                                .setTableId(SHARD.getTableId())
                                .setName("table")
                                .setShardCount(1)
                                .setSchema(script.cluster.table.schema().toMessage()))));
    }

    private enum Phase {
        STAGED,
        SORTING,
        INSTALLING,
        SORTED
    }

    /** Returns the commit record. */
    private CommitRequest sortRowsAround(Bulk bulk, Phase phase, Runnable action) {
        Consumer<Phase> enterPhase = current -> {
            if (current == phase) {
                action.run();
                simulator.advanceTime(Duration.ofSeconds(2));
            }
        };
        enterPhase.accept(Phase.STAGED);
        CompletableFuture<CommitRequest> preparation = bulk.logBeginRecord();
        if (!preparation.isDone()) {
            ScriptedCluster.Attempt attempt = beginBulkJob().uploadOutputs();
            enterPhase.accept(Phase.SORTING);
            script.injectManifestFault(Fault.HOLD);
            assertThat(attempt.reportResult().getIsAccepted()).isTrue();
            enterPhase.accept(Phase.INSTALLING);
            script.cluster.bucket.releaseHeldRequests();
        }
        CommitRequest record = simulator.waitForResult(preparation);
        enterPhase.accept(Phase.SORTED);
        return record;
    }

    @ParameterizedTest
    @EnumSource
    void commitsAcrossAddedColumn(Phase phase) {
        useVersionColumn();
        createCatalog();
        commitFeed(script.createUpserts(1, 1, 2));
        Bulk bulk = new Bulk(script.owner)
                .takeSnapshot(BlindWriteRule.SKIP_READ_KEYS)
                .stageUpserts(6, 1, 2);
        TestTable widerTable = script.cluster.table.addColumn();

        CommitRequest record = sortRowsAround(
                bulk,
                phase,
                () -> commitEdit(CatalogEdit.newBuilder()
                        .setAddColumn(CatalogEdit.AddColumn.newBuilder()
                                .setColumn(widerTable
                                        .schema()
                                        .toMessage()
                                        .getColumnsList()
                                        .getLast()))));
        commitFeed(widerTable.createBatch(List.of(
                new Write(1, 5, 0, false).toChange(), new Write(3, TestTable.VALUES_PER_WIDTH, 0, false).toChange())));
        expectUpserts(6, 1, 2);
        bulk.logCommitRecord(record);

        verifyRows();
    }

    @ParameterizedTest
    @EnumSource
    void conflictsWithTruncationAndPartitionDrop(Phase phase) {
        createCatalog();
        for (PartitionRange range : List.of(
                new PartitionRanges(script.cluster.table.schema()).selectValue(Values.createScalar(0)),
                PartitionRange.getDefaultInstance())) {
            commitFeed(script.createUpserts(1, 1, 2));
            Bulk bulk = new Bulk(script.owner)
                    .takeSnapshot(BlindWriteRule.SKIP_READ_KEYS)
                    .stageUpserts(2, 1, 2);
            Runnable dropRows = () -> commitEdit(CatalogEdit.newBuilder()
                    .setDropPartitions(CatalogEdit.DropPartitions.newBuilder().setPartitions(range)));

            assertConflict(() -> bulk.logCommitRecord(sortRowsAround(bulk, phase, dropRows)));

            bulk.commit.close();
            script.expectedRows.clear();
            script.waitUntil(() -> !script.getManifest().hasBulk());
            assertThat(readRows()).isEmpty();
        }
        verifyRows();
    }

    @ParameterizedTest
    @EnumSource
    void leavesNoObjectAfterCancellation(Phase phase) {
        commitFeed(script.createUpserts(1, 1));
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1, 2);
        if (phase != Phase.STAGED) {
            var _ = bulk.logBeginRecord();
            ScriptedCluster.Attempt attempt = beginBulkJob().uploadOutputs();
            if (phase == Phase.INSTALLING) {
                script.injectManifestFault(Fault.HOLD);
            }
            if (phase != Phase.SORTING) {
                assertThat(attempt.reportResult().getIsAccepted()).isTrue();
                simulator.advanceTime(Duration.ofSeconds(1));
            }
        }

        bulk.commit.close();
        simulator.advanceTime(Duration.ofSeconds(3));
        script.cluster.bucket.releaseHeldRequests();

        script.waitUntil(() -> !script.getManifest().hasBulk());
        verifyRows();
        assertThat(script.cluster.bucket.listKeys(BucketLayout.getStagingPrefix(SimulatedCluster.GROUP_NAME)))
                .isEmpty();
    }

    @Test
    void commitsSeveralTablesAtOnePosition() {
        ShardId other = ShardId.newBuilder().setTableId(2).build();
        script.createShard(other, "tenant");
        RowBatch otherRows = script.createUpserts(3, 5);
        Bulk bulk = new Bulk(script.owner).stageUpserts(2, 1).stageRows(other, otherRows);
        Supplier<Map<Long, Row>> readOtherRows = () -> {
            awaitWrites(other);
            return TestTable.readRows(simulator, script.owner.host.acquireSnapshot(other));
        };
        CompletableFuture<CommitRequest> preparation = bulk.logBeginRecord();
        List<ScriptedCluster.Attempt> attempts = beginBulkJobs();
        attempts.getFirst().installResult();
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(preparation).isNotDone();
        attempts.getLast().installResult();
        CommitRequest record = simulator.waitForResult(preparation);
        assertThat(readRows()).isEmpty();
        assertThat(readOtherRows.get()).isEmpty();

        expectUpserts(2, 1);
        script.cluster.bucketChecker.expectBulkChanges(other, TestTable.listChanges(otherRows));
        bulk.logCommitRecord(record);

        assertThat(readRows()).isEqualTo(script.expectedRows);
        assertThat(readOtherRows.get()).isEqualTo(Map.of(5L, new Row(3, 0)));
    }
}
