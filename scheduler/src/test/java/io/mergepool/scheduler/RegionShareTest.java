package io.mergepool.scheduler;

import static io.mergepool.scheduler.SchedulerFixture.createJob;
import static io.mergepool.scheduler.SchedulerFixture.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantStatus;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The share and limits of a tenant that is in several node groups. */
class RegionShareTest {
    private static final int JOB_COUNT = 20;

    private final SchedulerFixture pool = new SchedulerFixture();
    private final FakeExecutor executor = pool.new FakeExecutor("executor", 12);

    private FakeNode startGroup(String deploymentId, String groupName, TenantPolicy.Builder policy) {
        FakeNode node = pool.new FakeNode().setGroup(groupName, groupName, deploymentId);
        node.setPolicy(policy);
        node.submitJobs(IntStream.range(0, JOB_COUNT)
                .mapToObj(index -> createJob(policy.getTenantName(), groupName + index, 0))
                .toArray(JobDescriptor[]::new));
        return node;
    }

    private void assertRunningCount(String groupName, int expectedCount) {
        pool.advanceSeconds(10);
        assertThat(executor.listJobIds())
                .filteredOn(id -> id.startsWith(groupName))
                .hasSize(expectedCount);
    }

    @Test
    void givesTenantOfThreeGroupsOneShare() {
        for (int index = 0; index < 3; index++) {
            startGroup("bucket", "wide" + index + "-", createPolicy("wide", 1));
        }
        startGroup("bucket", "narrow", createPolicy("narrow", 1));

        assertRunningCount("narrow", 6);
        assertThat(pool.scheduler.listTenants())
                .extracting(TenantStatus::getEntitledSlotCount)
                .containsExactly(2.0, 2.0, 2.0, 6.0);
    }

    @Test
    void separatesEqualTenantNamesOfTwoDeployments() {
        startGroup("first", "east", createPolicy("tenant", 1));
        startGroup("second", "west", createPolicy("tenant", 1));

        assertRunningCount("west", 6);
    }

    @Test
    void appliesHighestWeightOfGroupsWithDemand() {
        startGroup("bucket", "east", createPolicy("wide", 9));
        FakeNode west = startGroup("bucket", "west", createPolicy("wide", 1).setWeight(3));
        startGroup("bucket", "narrow", createPolicy("narrow", 1));
        assertRunningCount("narrow", 3);

        west.setPolicy(createPolicy("wide", 2).setWeight(3).setIsCompactionPaused(true));
        assertRunningCount("narrow", 6);
    }

    @Test
    void appliesPauseAndSlotLimitOnlyToTheirGroup() {
        FakeNode east = startGroup("bucket", "east", createPolicy("tenant", 1));
        startGroup("bucket", "west", createPolicy("tenant", 1));

        east.setPolicy(createPolicy("tenant", 2).setMaxSlotCount(2));
        assertRunningCount("west", 10);
        east.setPolicy(createPolicy("tenant", 3).setIsCompactionPaused(true));
        east.submitJobs(createJob("tenant", "urgent", 1));
        assertRunningCount("west", 12);
        assertThat(pool.scheduler.getSummary().getPreemptionCount()).isEqualTo(12);
    }

    @Test
    void dividesOneQueueLimitBetweenGroups() {
        startGroup(
                "bucket",
                "east",
                createPolicy("tenant", 1).setMaxQueuedJobCount(6).setIsCompactionPaused(true));
        startGroup(
                "bucket",
                "west",
                createPolicy("tenant", 1).setMaxQueuedJobCount(6).setIsCompactionPaused(true));

        assertThat(pool.scheduler.listTenants())
                .extracting(TenantStatus::getQueuedJobCount)
                .containsExactly(3, 3);
    }

    @Test
    void runsJobAlthoughPausedGroupFillsQueue() {
        startGroup(
                "bucket",
                "east",
                createPolicy("tenant", 1).setMaxQueuedJobCount(1).setIsCompactionPaused(true));
        startGroup("bucket", "west", createPolicy("tenant", 1).setMaxQueuedJobCount(1));

        assertRunningCount("west", 1);
    }

    @Test
    void preemptsOtherGroupForUrgentJob() {
        startGroup("bucket", "east", createPolicy("tenant", 1));
        startGroup("bucket", "west", createPolicy("tenant", 1)).submitJobs(createJob("tenant", "urgent", 0.9));

        assertRunningCount("urgent", 1);
    }
}
