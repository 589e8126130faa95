package io.mergepool.scheduler;

import static io.mergepool.scheduler.SchedulerFixture.createJob;
import static io.mergepool.scheduler.SchedulerFixture.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.NodeUpdate;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short jobs, which run beside the jobs in the slots and count as a part of one. */
final class OverlapTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final SchedulerFixture.FakeNode node = fixture.new FakeNode();
    private int shortJobCount;

    @Test
    void overlapsFourShortJobsForEachSlot() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 2, 8);
        submitShortJobs("sale", 20);
        replaceShortJobsPeriodically(executor);
        fixture.advanceSeconds(1);

        assertThat(listAssignments(executor, "sale")).hasSize(8).allMatch(Assignment::getIsOverlapped);
        assertThat(fixture.getTenant("sale").getHeldSlotCount()).isEqualTo(2);
    }

    @Test
    void startsShortJobAtOnceWhileLongJobsHoldEverySlot() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 4, 16);
        node.submitJobs("sale", 2);
        node.submitJobs("burst", 100);
        fixture.advanceSeconds(5);

        submitShortJobs("sale", 3);
        submitShortJobs("other", 1);

        assertThat(listAssignments(executor, "sale")).hasSize(5);
        assertThat(listAssignments(executor, "other")).hasSize(1);
        assertThat(fixture.scheduler.getSummary().getPreemptionCount()).isZero();
    }

    @Test
    void givesWholeSlotToJobThatExecutorFindsTooLarge() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 2, 8);
        submitShortJobs("sale", 1);
        Assignment overlapped = listAssignments(executor, "sale").getFirst();
        assertThat(overlapped.getIsOverlapped()).isTrue();

        executor.endAssignment(overlapped.getAssignmentId(), AssignmentEnd.Reason.NEEDS_SLOT);
        fixture.advanceSeconds(1);

        assertThat(listAssignments(executor, "sale")).singleElement().matches(each -> !each.getIsOverlapped());
        assertThat(fixture.scheduler.getSummary().getFailingJobCount()).isZero();
    }

    @Test
    void givesShortJobWholeSlotIfNoExecutorCanOverlap() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 2, 0);
        node.submitJobs("burst", 100);
        fixture.advanceSeconds(5);

        submitShortJobs("sale", 1);
        fixture.advanceSeconds(3.5);

        assertThat(listAssignments(executor, "sale")).singleElement().matches(each -> !each.getIsOverlapped());
    }

    /** The long jobs never end, so the tenant of the short ones gets its share only by preemption. */
    @ParameterizedTest
    @CsvSource({"1, 0.1, 4", "3, 0.1, 6", "1, 0.6, 4", "3, 1, 6", "0.02, 0.1, 0.157"})
    void dividesSlotTimeByWeightBetweenShortAndLongJobs(double weight, float busyFraction, double expectedSlots) {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 8, 32);
        executor.busyFraction = busyFraction;
        node.submitJobs("burst", 100);
        node.setPolicy(createPolicy("sale", 1).setWeight(weight));
        submitShortJobs("sale", 100);
        replaceShortJobsPeriodically(executor);
        fixture.advanceSeconds(30);
        double saleSeconds = fixture.getTenant("sale").getUsedSlotSeconds();
        double burstSeconds = fixture.getTenant("burst").getUsedSlotSeconds();
        long preemptionCount = fixture.scheduler.getSummary().getPreemptionCount();

        fixture.advanceSeconds(120);

        assertThat((fixture.getTenant("sale").getUsedSlotSeconds() - saleSeconds) / 120)
                .isCloseTo(expectedSlots, within(0.05 * expectedSlots));
        assertThat((fixture.getTenant("burst").getUsedSlotSeconds() - burstSeconds) / 120)
                .isCloseTo(Math.ceil(8 - expectedSlots), within(0.1));
        assertThat(fixture.scheduler.getSummary().getPreemptionCount()).isEqualTo(preemptionCount);
    }

    @Test
    void countsShortJobAsThePartOfCoreThatItsPredecessorsNeeded() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 2, 8);
        executor.busyFraction = 1;
        submitShortJobs("sale", 20);
        replaceShortJobsPeriodically(executor);
        fixture.advanceSeconds(10);

        assertThat(listAssignments(executor, "sale")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void startsUrgentLongJobOfTenantWhoseShortJobsFillItsShare(int maxSlotCount) {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 4, 16);
        node.submitJobs("burst", 100);
        node.setPolicy(createPolicy("sale", 1).setMaxSlotCount(maxSlotCount));
        submitShortJobs("sale", 100);
        replaceShortJobsPeriodically(executor);
        fixture.advanceSeconds(30);

        node.submitJobs(createJob("sale", "runs", 0.6));
        fixture.advanceSeconds(10);

        assertThat(executor.listJobIds()).contains("runs");
    }

    @Test
    void appliesSlotLimitAndPauseToShortJobs() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 4, 16);
        node.setPolicy(createPolicy("sale", 1).setMaxSlotCount(1));
        submitShortJobs("sale", 20);
        fixture.advanceSeconds(2);
        assertThat(executor.assignments).hasSize(4);

        node.setPolicy(createPolicy("sale", 2).setIsCompactionPaused(true));
        fixture.advanceSeconds(0.2);
        assertThat(executor.assignments).isEmpty();
    }

    @Test
    void claimsNoSlotForLongJobOfPausedGroup() {
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 1, 4);
        SchedulerFixture.FakeNode pausedNode = fixture.new FakeNode().setGroup("east", "east", "bucket");
        node.setGroup("west", "west", "bucket");
        pausedNode.setPolicy(createPolicy("sale", 1).setIsCompactionPaused(true));
        pausedNode.submitJobs(createJob("sale", "runs", 0.6));
        submitShortJobs("sale", 20);
        replaceShortJobsPeriodically(executor);
        fixture.advanceSeconds(5);

        assertThat(listAssignments(executor, "sale")).hasSize(4);
    }

    @Test
    void reassignsOverlappedJobsOfLostExecutorAtOnce() {
        SchedulerFixture.FakeExecutor lostExecutor = fixture.new FakeExecutor("lost", 1, 4);
        submitShortJobs("sale", 4);
        SchedulerFixture.FakeExecutor executor = fixture.new FakeExecutor("executor", 1, 4);

        lostExecutor.updates.onError(new IllegalStateException("Connection reset"));
        fixture.advanceSeconds(0);

        assertThat(executor.assignments).hasSize(4);
        assertThat(fixture.scheduler.getSummary().getHeldSlotCount()).isEqualTo(1);
    }

    @Test
    void givesNewExecutorOneShortJobUntilThatHasEnded() {
        SchedulerFixture.FakeExecutor warmExecutor =
                fixture.new FakeExecutor("warm", 2, 8, createJob("sale", "runs", 0));
        SchedulerFixture.FakeExecutor newExecutor = fixture.new FakeExecutor("new", 2, 8);
        submitShortJobs("sale", 4);
        assertThat(newExecutor.assignments).hasSize(1);

        newExecutor.endOldestJob(AssignmentEnd.Reason.FINISHED);
        submitShortJobs("sale", 4);

        assertThat(newExecutor.assignments).hasSize(4);
        assertThat(warmExecutor.assignments).hasSize(4);
    }

    private void submitShortJobs(String tenantName, int jobCount) {
        node.submitJobs(IntStream.range(0, jobCount)
                .mapToObj(_ -> createShortJob(tenantName))
                .toArray(JobDescriptor[]::new));
    }

    private JobDescriptor createShortJob(String tenantName) {
        return createJob(tenantName, "short" + shortJobCount++, 0.5).toBuilder()
                .setIsShort(true)
                .build();
    }

    /** Ends the executor's short jobs every 237 ms, and submits as many new ones. A tick at the same instant would see none. */
    private void replaceShortJobsPeriodically(SchedulerFixture.FakeExecutor executor) {
        for (Assignment assignment : List.copyOf(executor.assignments.values())) {
            JobDescriptor job = assignment.getJob();
            if (job.getIsShort()) {
                executor.endAssignment(assignment.getAssignmentId(), AssignmentEnd.Reason.FINISHED);
                node.updates.onNext(NodeUpdate.newBuilder()
                        .addWithdrawnJobIds(job.getJobId())
                        .addSubmittedJobs(createShortJob(job.getTenantName()))
                        .build());
            }
        }
        fixture.loop.schedule(Duration.ofMillis(237), () -> replaceShortJobsPeriodically(executor));
    }

    private static List<Assignment> listAssignments(SchedulerFixture.FakeExecutor executor, String tenantName) {
        return executor.assignments.values().stream()
                .filter(assignment -> assignment.getJob().getTenantName().equals(tenantName))
                .toList();
    }
}
