package io.mergepool.scheduler;

import static io.mergepool.scheduler.SchedulerFixture.createJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.AssignmentEnd.Reason;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailureRecoveryTest {
    @ParameterizedTest
    @CsvSource({"0, 4, 1", "1, 4, 1", "1, 4, 2", "1, 4, 4", "1, 1, 1", "2, 2, 3"})
    void finishesJobsAndRemovesFaultyExecutors(int minCount, int maxCount, int faultyCount) {
        ScaledPool pool = new ScaledPool(minCount, maxCount, false, index -> index < faultyCount);

        pool.runJobs(300);

        assertThat(pool.pendingJobCount).isZero();
        assertThat(pool.listConnectedIndexes()).hasSize(Math.max(1, minCount));
        assertThat(pool.listConnectedIndexes().getLast()).isEqualTo(pool.executors.size() - 1);
        assertThat(pool.maxDesiredCount).isLessThanOrEqualTo(maxCount);
    }

    @Test
    void addsExecutorWithinSecondsAndKeepsItAtScaleDown() {
        ScaledPool pool = new ScaledPool(1, 4, false, index -> index == 0);

        pool.runJobs(10);
        assertThat(pool.pendingJobCount).isZero();
        pool.runWithoutNewJobs(200);

        assertThat(pool.executors).hasSize(2);
        assertThat(pool.listConnectedIndexes()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsGrowthAndReplacementsWhileEveryExecutorFails(boolean isExternal) {
        ScaledPool pool = new ScaledPool(1, 100, isExternal, _ -> true);

        pool.runJobs(4);
        pool.runWithoutNewJobs(1200);

        assertThat(pool.maxDesiredCount).isEqualTo(3);
        assertThat(pool.decreaseCount).isZero();
        // The replacement delays are 30, 60, 120, 240 and 480 s.
        assertThat(pool.executors).hasSize(isExternal ? 3 : 3 + 5);

        pool.isFaulty = _ -> false;
        pool.runJobs(100);
        assertThat(pool.pendingJobCount).isZero();
        assertThat(pool.listConnectedIndexes()).hasSize(1);
    }

    @Test
    void requestsSpareFromExternalProviderUntilFaultyExecutorLeaves() {
        ScaledPool pool = new ScaledPool(1, 4, true, index -> index == 0);

        pool.runJobs(200);
        pool.runWithoutNewJobs(200);

        assertThat(pool.pendingJobCount).isZero();
        assertThat(pool.listConnectedIndexes()).containsExactly(0, 1);
        assertThat(pool.decreaseCount).isZero();

        pool.stopExecutor(pool.executors.getFirst());
        pool.runWithoutNewJobs(70);
        assertThat(pool.desiredCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shrinksToZeroOnceFailingJobsAreWithdrawn(boolean isExternal) {
        ScaledPool pool = new ScaledPool(0, 4, isExternal, _ -> true);
        pool.runJobs(1);
        pool.runWithoutNewJobs(100);
        assertThat(pool.desiredCount).isEqualTo(3);

        pool.node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds("job-0"));
        pool.runWithoutNewJobs(200);

        assertThat(pool.desiredCount).isZero();
    }

    @Test
    void appliesCapToSpareExecutors() {
        ScaledPool pool = new ScaledPool(1, 4, false, _ -> true);
        pool.fixture.scheduler.capPoolSize(1, Duration.ofMinutes(1));

        pool.runJobs(20);

        assertThat(pool.maxDesiredCount).isOne();
    }

    /** Follows the desired count. Its executors end every attempt within a step. */
    private static final class ScaledPool {
        private static final int STEPS_PER_SECOND = 10;

        final SchedulerFixture fixture;
        final FakeNode node;
        final List<FakeExecutor> executors = new ArrayList<>();
        private final boolean isExternal;

        /** Takes an index of {@link #executors}. */
        IntPredicate isFaulty;

        int pendingJobCount;
        int desiredCount;
        int maxDesiredCount;
        int decreaseCount;
        private int submittedJobCount;

        ScaledPool(int minCount, int maxCount, boolean isExternal, IntPredicate isFaulty) {
            this.fixture = new SchedulerFixture(
                    SchedulerConfig.createDefault(minCount, maxCount, 8),
                    isExternal ? ExecutorProvider.EXTERNAL : new ManagedProvider());
            this.node = fixture.new FakeNode();
            this.isExternal = isExternal;
            this.isFaulty = isFaulty;
        }

        /** Submits a short job each second, unless 4 are pending. */
        void runJobs(int durationSeconds) {
            for (int second = 0; second < durationSeconds; second++) {
                if (pendingJobCount < 4) {
                    pendingJobCount++;
                    node.submitJobs(createJob("tenant", "job-" + submittedJobCount++, 0).toBuilder()
                            .setEstimatedWorkSeconds(0.1)
                            .build());
                }
                runWithoutNewJobs(1);
            }
        }

        void runWithoutNewJobs(int durationSeconds) {
            for (int step = 0; step < durationSeconds * STEPS_PER_SECOND; step++) {
                fixture.advanceSeconds(1.0 / STEPS_PER_SECOND);
                listConnectedIndexes().forEach(this::endAttempts);
                followDesiredCount();
            }
        }

        List<Integer> listConnectedIndexes() {
            return executors.stream()
                    .filter(executor -> !executor.isPaused)
                    .map(executors::indexOf)
                    .toList();
        }

        void stopExecutor(FakeExecutor executor) {
            executor.isPaused = true;
            executor.updates.onCompleted();
        }

        private void endAttempts(int index) {
            FakeExecutor executor = executors.get(index);
            for (String jobId : executor.listJobIds()) {
                if (isFaulty.test(index)) {
                    executor.endOldestJob(Reason.UNREACHABLE);
                } else {
                    executor.endOldestJob(Reason.FINISHED);
                    node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds(jobId));
                    pendingJobCount--;
                }
            }
            if (executor.isDrainRequested) {
                stopExecutor(executor);
            }
        }

        private void followDesiredCount() {
            int previousCount = desiredCount;
            desiredCount = fixture.scheduler.getSummary().getDesiredExecutorCount();
            maxDesiredCount = Math.max(maxDesiredCount, desiredCount);
            decreaseCount += desiredCount < previousCount ? 1 : 0;
            List<Integer> indexes = listConnectedIndexes();
            if (indexes.size() < desiredCount) {
                executors.add(fixture.new FakeExecutor("executor-" + executors.size(), 8));
            } else if (isExternal && indexes.size() > desiredCount) {
                // A Kubernetes ReplicaSet prefers to delete its newest Pod.
                stopExecutor(executors.get(indexes.getLast()));
            }
        }
    }

    private static final class ManagedProvider implements ExecutorProvider {
        @Override
        public void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
            // ScaledPool starts the executors, outside the scheduler's tick.
        }

        @Override
        public boolean isExternal() {
            return false;
        }
    }
}
