package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.shard.write.BacklogBound;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard's merges of runs, on a node whose uploads slow down. */
final class RunMergeThrottleTest {
    private static final int BATCH_ROW_COUNT = 10;
    private static final Duration NORMAL_DURATION = Duration.ofMillis(300);
    private static final Duration SLOW_DURATION = Duration.ofMillis(2000);

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));
    private long nextId;

    @BeforeEach
    void measureBaseline() {
        script.owner.backgroundDelay = () -> Duration.ZERO;
        for (int index = 0; index < 40 || countRuns(BATCH_ROW_COUNT) != 3; index++) {
            mergeBatch(NORMAL_DURATION);
            findRunMerge().ifPresent(this::installJob);
        }
    }

    /** Its rows stay in the backlog, because no attempt takes its job. */
    private void addBusyShard() {
        var shard = ScriptedCluster.SHARD.toBuilder().setTableId(2).build();
        script.createShard(shard, "other");
        script.simulator.waitForResult(script.owner.writer.writeRows(
                shard,
                BatchCodec.encode(
                        script.createUpserts(1, LongStream.range(0, 300).toArray())),
                null));
    }

    private Optional<JobStatus> findJob(boolean isRunMerge) {
        return script.simulator.waitForResult(script.owner.host.readStatus()).getJobsList().stream()
                .filter(job -> job.getJob().getTenantName().equals("tenant")
                        && List.of("size_tier", "run_count").contains(job.getTrigger()) == isRunMerge)
                .findFirst();
    }

    private Optional<JobStatus> findRunMerge() {
        return findJob(true);
    }

    private void installJob(JobStatus job) {
        script.beginAttempt(job.getJob().getJobId()).installResult();
        waitForEnd(job.getJob().getJobId());
    }

    private void waitForEnd(String jobId) {
        for (int pollIndex = 0; hasJob(jobId); pollIndex++) {
            assertThat(pollIndex).isLessThan(1000);
            script.simulator.advanceTime(Duration.ofMillis(10));
        }
    }

    private boolean hasJob(String jobId) {
        return script.simulator.waitForResult(script.owner.host.readStatus()).getJobsList().stream()
                .anyMatch(job -> job.getJob().getJobId().equals(jobId));
    }

    private void mergeBatch(Duration uploadDuration) {
        script.upsertRows(1, LongStream.range(nextId, nextId + BATCH_ROW_COUNT).toArray());
        nextId += BATCH_ROW_COUNT;
        script.simulator.waitForResult(
                script.owner.host.requestCompaction(ScriptedCluster.SHARD, false, OptionalLong.empty()));
        while (findJob(false).isEmpty()) {
            script.simulator.advanceTime(Duration.ofMillis(10));
        }
        ScriptedCluster.Attempt attempt = script.beginAttempt(
                        findJob(false).orElseThrow().getJob().getJobId())
                .uploadOutputs();
        script.simulator.waitForResult(script.owner.jobOwner.reportAttempt(ReportAttemptRequest.newBuilder()
                .setToken(attempt.grant.getToken())
                .setOutcome(ReportAttemptRequest.Outcome.COMPLETED)
                .setCheckpoint(attempt.getResult())
                .setUploadWaitNanos(uploadDuration.toNanos())
                .build()));
        waitForEnd(attempt.getJobId());
    }

    private long countRuns(long maxRowCount) {
        return script.getManifest().getFilesList().stream()
                .filter(file -> file.getKind() == FileKind.BASE)
                .collect(Collectors.groupingBy(
                        FileMetadata::getRunId, Collectors.summingLong(FileMetadata::getRowCount)))
                .values()
                .stream()
                .filter(rowCount -> rowCount <= maxRowCount)
                .count();
    }

    private void fillTierSlowly() {
        while (countRuns(BATCH_ROW_COUNT) < 6) {
            mergeBatch(SLOW_DURATION);
        }
    }

    @Test
    void delaysMergeUntilDeltaMergesRecover() {
        addBusyShard();
        fillTierSlowly();
        assertThat(findRunMerge()).isEmpty();

        while (countRuns(Long.MAX_VALUE) < 18) {
            mergeBatch(NORMAL_DURATION);
        }

        assertThat(findRunMerge()).isPresent();
    }

    @Test
    void endsDelayAfterTimeout() {
        addBusyShard();
        fillTierSlowly();
        script.simulator.advanceTime(Duration.ofSeconds(15));
        assertThat(findRunMerge()).isEmpty();

        script.simulator.advanceTime(Duration.ofSeconds(11));

        assertThat(findRunMerge()).isPresent();
    }

    @Test
    void endsDelayAtRunCountLimit() {
        addBusyShard();
        while (countRuns(Long.MAX_VALUE) < 19) {
            mergeBatch(SLOW_DURATION);
        }
        assertThat(findRunMerge()).isEmpty();

        mergeBatch(SLOW_DURATION);

        assertThat(findRunMerge()).isPresent();
    }

    @Test
    void delaysNoMergeAtLowBacklog() {
        fillTierSlowly();

        assertThat(findRunMerge()).isPresent();
    }
}
