package io.mergepool.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client drops a partition after another, beside the owner's flushes, merges and statements. */
class RepeatedDropTest {
    private static final long FIRST_DROPPED_DAY = 100;
    private static final Duration DROP_INTERVAL = Duration.ofMillis(200);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private int dropCount;
    private int evaluationCount;

    @BeforeEach
    void createTable() {
        script.createTable();
        script.upsertRows(1, 1, 17);
    }

    private CompletableFuture<?> dropNextDay() {
        return script.commitPartitionDrop(
                        OptionalLong.of(FIRST_DROPPED_DAY + dropCount), script.owner.writer.createRequestId())
                .thenRun(() -> dropCount++);
    }

    private void repeatDrops(Duration interval) {
        var _ = dropNextDay().thenRun(() -> script.owner.process.schedule(interval, () -> repeatDrops(interval)));
    }

    /** Returns whether a queued job exists, and the owner accepts its result after {@code mergeDuration}. */
    private boolean tryMerge(Duration mergeDuration) {
        Optional<JobStatus> job = script.owner.getStatus().getJobsList().stream()
                .filter(status -> status.getState() == JobStatus.State.QUEUED)
                .findFirst();
        if (job.isEmpty()) {
            return false;
        }
        try {
            ScriptedCluster.Attempt attempt =
                    script.beginAttempt(job.get().getJob().getJobId());
            attempt.workFor(mergeDuration);
            return attempt.uploadOutputs().reportResult().getIsAccepted();
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.FENCED && error.getCode() != ErrorCode.NOT_OWNER) {
                throw error;
            }
            return false;
        }
    }

    private void assertMergeIsInstalled(Duration mergeDuration, Duration timeout) {
        long endNanos = simulator.loop.getNanoTime() + timeout.toNanos();
        while (simulator.loop.getNanoTime() < endNanos && !tryMerge(mergeDuration)) {
            simulator.advanceTime(POLL_INTERVAL);
        }
        // The preparation is a background task, which the simulated node delays by up to 1.5 s.
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(script.getManifest().getLastRunId()).isPositive();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    /** UPDATE table SET value = 2 WHERE id = 1, with a scan of the table. */
    private SimulatedStatement createUpdate() {
        List<ShardId> shards = List.of(SHARD);
        return new SimulatedStatement(
                script.cluster, script.owner, shards, false, script.owner.writer.createRequestId(), (_, _, _) -> {
                    evaluationCount++;
                    return SimulatedStatement.createEvaluation(shards, Map.of(SHARD, script.createUpserts(2, 1)));
                });
    }

    @Test
    void pacesDropsUntilOwnerHasFlushed() {
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith("/manifest") ? Fault.HOLD : Fault.NONE);

        repeatDrops(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(4));

        assertThat(dropCount).isBetween(1, 16);
    }

    @Test
    void installsShortMergeBetweenDrops() {
        repeatDrops(DROP_INTERVAL);

        assertMergeIsInstalled(Duration.ofSeconds(2), Duration.ofSeconds(30));
    }

    @DetectsRemoval(SafetyRule.TABLE_EDITS_PAUSE_FOR_MERGES)
    void installsShortMergeWhileFlushesOfDropsOverlap() {
        script.owner.backgroundDelay = () -> DROP_INTERVAL.multipliedBy(2);
        repeatDrops(DROP_INTERVAL);

        assertMergeIsInstalled(Duration.ofSeconds(2), Duration.ofSeconds(30));
    }

    @Test
    void installsLongMergeBesideBurstsOfDrops() {
        repeatDrops(DROP_INTERVAL);

        script.waitUntil(() -> dropCount > 0);

        long endNanos = simulator.loop.getNanoTime() + Duration.ofSeconds(30).toNanos();
        while (simulator.loop.getNanoTime() < endNanos && !tryMerge(Duration.ofSeconds(40))) {
            simulator.advanceTime(POLL_INTERVAL);
        }

        assertThat(simulator.runUntil(() -> script.getManifest().getLastRunId() > 0, Duration.ofSeconds(15)))
                .isTrue();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void boundsTombstonesOfFileWhileDropsRepeat() {
        repeatDrops(Duration.ZERO);

        while (dropCount < 300) {
            script.upsertRows(dropCount, 1);
            tryMerge(Duration.ZERO);
            simulator.advanceTime(POLL_INTERVAL);
            assertThat(script.getManifest().getFilesList()).allMatch(file -> file.getDroppedPartitionsCount() <= 128);
        }
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void continuesDropsWhileQueuedMergeHasNoExecutor() {
        repeatDrops(Duration.ZERO);

        for (int round = 0; round < 4; round++) {
            int earlierDropCount = dropCount;
            simulator.advanceTime(Duration.ofSeconds(6));
            assertThat(dropCount).isGreaterThan(earlierDropCount);
        }
    }

    @DetectsRemoval(SafetyRule.STARTED_MERGE_OUTLIVES_DROP)
    void installsMergeThatIsLongerThanDropInterval() {
        repeatDrops(Duration.ofSeconds(20));

        assertMergeIsInstalled(Duration.ofSeconds(30), Duration.ofMinutes(3));
    }

    @DetectsRemoval(SafetyRule.DROP_WAITS_FOR_REFUSED_STATEMENT)
    void commitsStatementWithSecondEvaluation() {
        assertSecondEvaluationCommits(createUpdate(), Duration.ofSeconds(8));
    }

    /** The leader refuses this one for a conflict, and the drop waits for longer than the timeout of the log. */
    @Test
    void commitsLongStatementWithoutCatalogPreconditionWithSecondEvaluation() {
        assertSecondEvaluationCommits(
                new SimulatedStatement(script.cluster, script.owner, List.of(SHARD), false, _ -> {
                    evaluationCount++;
                    return Map.of(SHARD, script.createUpserts(2, 1));
                }),
                Duration.ofSeconds(70));
    }

    @Test
    void logsDropOncePriorityOfAbandonedStatementHasExpired() {
        SimulatedStatement update = createUpdate();
        CommitRequest request = simulator.waitForResult(update.evaluateStatement(Duration.ofSeconds(1)));
        simulator.waitForResult(dropNextDay());
        assertThatThrownBy(() -> simulator.waitForResult(update.commitRequest(request)))
                .hasMessageContaining("were removed during the statement");

        CompletableFuture<?> drop = dropNextDay();

        assertThat(simulator.runUntil(drop::isDone, Duration.ofSeconds(1))).isFalse();
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(drop).isCompleted();
    }

    private void assertSecondEvaluationCommits(SimulatedStatement statement, Duration evaluationTime) {
        repeatDrops(DROP_INTERVAL);

        CompletableFuture<?> update = statement.executeStatement(evaluationTime);

        assertThat(simulator.runUntil(update::isDone, evaluationTime.multipliedBy(3)))
                .isTrue();
        simulator.waitForResult(update);
        assertThat(evaluationCount).isEqualTo(2);
        int earlierDropCount = dropCount;
        simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(dropCount).isGreaterThan(earlierDropCount);
    }

    /** Delays only the preparation of an install, as a slow download of its outputs does. Flushes stay fast. */
    private void delayPreparations(Duration delay) {
        script.owner.backgroundDelay = () -> StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("prepareOutputs")))
                ? delay
                : Duration.ZERO;
    }

    private boolean tryInstallBesideDrops(Duration preparationTime, Duration dropInterval) {
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        delayPreparations(preparationTime);
        checkState(attempt.reportResult().getIsAccepted(), "The owner has rejected the result");
        repeatDrops(dropInterval);
        return simulator.runUntil(() -> script.getManifest().getLastRunId() > 0, Duration.ofMinutes(5));
    }

    @Test
    void installsMergeWhosePreparationFitsBetweenDrops() {
        assertThat(tryInstallBesideDrops(Duration.ofSeconds(15), Duration.ofSeconds(20)))
                .isTrue();
    }

    @Test
    @ExpectedFailure("Each partition drop restarts the preparation of an install")
    void installsMergeWhosePreparationIsLongerThanDropInterval() {
        assertThat(tryInstallBesideDrops(Duration.ofSeconds(15), Duration.ofSeconds(10)))
                .as("whether the merge is installed")
                .isTrue();
    }
}
