package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.storage.ShardSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Plays the coordinator and the pool of bulk commits. A row's value is also its version. */
abstract class BulkScenario {
    /** One bulk commit. */
    final class Bulk {
        final SimulatedNode node;
        final BulkCommit commit;
        final CommitRequest.Builder header = CommitRequest.newBuilder();
        Runnable waitCheck = () -> {};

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
            return stageRows(SHARD, script.createUpserts(value, ids));
        }

        Bulk stageRows(ShardId shard, RowBatch rows) {
            simulator.waitForResult(commit.stageRows(shard, List.of(BatchCodec.encode(rows))));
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
            CompletableFuture<CommitRequest> record = new CompletableFuture<>();
            var _ = commitRows(request -> {
                        record.complete(request);
                        return CompletableFuture.completedFuture(CommitOutcome.getDefaultInstance());
                    })
                    .exceptionally(error -> {
                        record.completeExceptionally(error);
                        return null;
                    });
            simulator.advanceTime(Duration.ofSeconds(2));
            return record;
        }

        CompletableFuture<CommitOutcome> commitRows(Function<CommitRequest, CompletableFuture<CommitOutcome>> sender) {
            return commit.commitRows(
                    header.build(), script.cluster.table.schema().versioning() != null, waitCheck, sender);
        }

        /** Logs every record, and repeats them as a coordinator does. */
        CompletableFuture<CommitOutcome> commitRows() {
            CompletableFuture<CommitOutcome> outcome = commitRows(record -> node.host.commitRecord(0, record, _ -> {}));
            simulator.advanceTime(Duration.ofSeconds(2));
            return outcome;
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

    ScriptedCluster script = new ScriptedCluster();
    Simulator simulator = script.simulator;
    long lastBatchNumber;

    void useVersionColumn() {
        useVersionColumn(Duration.ofDays(1));
    }

    void useVersionColumn(Duration tombstoneRetention) {
        useVersionColumn(TestTable.Layout.PARTITIONED_BY_FIRST_KEY, tombstoneRetention);
    }

    void useVersionColumn(TestTable.Layout layout, Duration tombstoneRetention) {
        script = new ScriptedCluster(
                new BacklogBound(1_000_000, 1L << 30, 10_000),
                TestTable.createTable(layout).addVersioning(tombstoneRetention));
        simulator = script.simulator;
    }

    <T> T runJobsUntilDone(CompletableFuture<T> result) {
        for (int round = 0; round < 30 && !result.isDone(); round++) {
            beginBulkJobs().forEach(ScriptedCluster.Attempt::installResult);
            simulator.advanceTime(Duration.ofSeconds(1));
        }
        return simulator.waitForResult(result);
    }

    List<ScriptedCluster.Attempt> beginBulkJobs() {
        return script.owner.getStatus().getJobsList().stream()
                .filter(job -> job.getState() == JobStatus.State.QUEUED
                        && job.getTrigger().equals("bulk_commit"))
                .map(job -> script.beginAttempt(job.getJob().getJobId()))
                .toList();
    }

    ScriptedCluster.Attempt beginBulkJob() {
        simulator.advanceTime(Duration.ofSeconds(1));
        return Iterables.getOnlyElement(beginBulkJobs());
    }

    /** States which rows the next commit record changes. */
    void expectUpserts(long value, long... ids) {
        expectChanges(TestTable.listChanges(script.createUpserts(value, ids)));
    }

    void expectChanges(List<Map.Entry<Long, Optional<Row>>> changes) {
        script.cluster.bucketChecker.expectBulkChanges(SHARD, changes);
        TestTable.applyChanges(script.expectedRows, changes);
    }

    void commitFeed(RowBatch rows) {
        simulator.waitForResult(script.commitRows(rows));
        TestTable.applyChanges(script.expectedRows, TestTable.listChanges(rows));
    }

    RowBatch createTombstone(long id) {
        return script.cluster.table.createBatch(List.of(Map.entry(id, Optional.empty())));
    }

    /** Repeats the call while the shard is being opened, as a coordinator does. */
    void awaitWrites(ShardId shard) {
        Supplier<CompletableFuture<Void>> read = () -> script.owner.host.awaitAcknowledgedWrites(List.of(shard));
        simulator.waitForResult(read.get().exceptionallyCompose(_ -> read.get()));
    }

    Map<Long, Row> readRows() {
        awaitWrites(SHARD);
        return script.queryRows();
    }

    void verifyRows() {
        assertThat(readRows()).isEqualTo(script.expectedRows);
        script.verifyRows();
    }

    static void assertConflict(ThrowingCallable call) {
        assertThat(GrpcErrors.toMergepoolException(Assertions.catchThrowable(call))
                        .getReason())
                .isEqualTo(ErrorReason.CONFLICT);
    }
}
