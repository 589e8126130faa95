package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job is quarantined for lost attempts only if it ends executors itself. */
final class LostAttemptTest {
    private static final int ATTEMPT_COUNT = 12;

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;

    @DetectsRemoval(SafetyRule.ONLY_LOST_MERGE_COUNTS_AGAINST_JOB)
    void grantsThatNeverArriveAreNoFailures() {
        script.upsertRows(1, 1, 2, 3);
        String jobId = script.beginDeltaMerge().getJobId();

        for (int index = 0; index < ATTEMPT_COUNT; index++) {
            assertThat(script.beginAttempt(jobId).grant.getIsExclusive()).isFalse();
        }

        script.beginAttempt(jobId).installResult();
    }

    @Test
    void attemptsWhoseReportsArriveLateAreNoFailures() {
        script.upsertRows(1, 1, 2, 3);
        script.requestCompaction(false);

        for (int index = 0; index < ATTEMPT_COUNT; index++) {
            ScriptedCluster.Attempt attempt = script.beginQueuedJob();
            simulator.waitForResult(script.owner.jobOwner.renewAttempt(RenewAttemptRequest.newBuilder()
                    .setToken(attempt.grant.getToken())
                    .setIsMerging(true)
                    .build()));
            simulator.advanceTime(Duration.ofSeconds(7));
            simulator.waitForResult(
                    attempt.sendReport(ReportAttemptRequest.Outcome.INTERRUPTED, attempt.grant.getCheckpoint()));
        }

        assertThat(script.waitForJob(JobStatus.State.QUEUED).getFailureCount()).isZero();
    }

    /** The only executor exits half a second after it starts the first tenant's merge, and its restart takes 20 s. */
    @DetectsRemoval(SafetyRule.REPEATEDLY_LOST_JOB_MERGES_ALONE)
    void jobThatEndsExecutorsIsQuarantinedAlone() {
        List<ShardId> shards = IntStream.range(0, 4)
                .mapToObj(index -> ShardId.newBuilder().setTableId(2 + index).build())
                .toList();
        shards.forEach(shard -> script.createShard(shard, "tenant" + shard.getTableId()));
        RowBatch rows = script.createUpserts(1, 1);
        shards.forEach(
                shard -> simulator.waitForResult(script.owner.writer.writeRows(shard, BatchCodec.encode(rows), null)));
        simulator.advanceTime(Duration.ofSeconds(10));
        String fatalInput = script.cluster
                .bucketChecker
                .getManifest(shards.getFirst())
                .getFiles(0)
                .getName();
        script.cluster.setMergeDurationSource(() -> Duration.ofSeconds(2));
        script.cluster.startScheduler();

        for (int index = 0; index < ATTEMPT_COUNT; index++) {
            SimulatedExecutor executor = script.cluster.startExecutor("executor" + index, 4);
            simulator.loop.runUntil(() -> executor.isReading(fatalInput), Duration.ofSeconds(15));
            simulator.advanceTime(Duration.ofMillis(500));
            executor.process.kill();
            simulator.advanceTime(Duration.ofSeconds(20));
        }

        assertThat(script.owner.getStatus().getJobsList()).singleElement().satisfies(job -> {
            assertThat(job.getJob().getTenantName()).isEqualTo("tenant2");
            assertThat(job.getState()).isEqualTo(JobStatus.State.QUARANTINED);
        });
        assertThat(script.cluster.bucketChecker.getInstallCount()).isEqualTo(shards.size() - 1);
    }
}
