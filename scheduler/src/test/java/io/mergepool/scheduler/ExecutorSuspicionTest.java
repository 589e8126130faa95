package io.mergepool.scheduler;

import static io.mergepool.scheduler.SchedulerFixture.createJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job that fails twice on one executor takes that executor's free slots out of the pool, unless its tenant is to blame. */
class ExecutorSuspicionTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final FakeNode node = fixture.new FakeNode();
    private int jobCount;

    @BeforeEach
    void startExecutors() {
        List.of("a", "b", "c").forEach(name -> fixture.new FakeExecutor(name, 10));
        fixture.advanceSeconds(10);
    }

    private void submitFailedJob(String tenantName, String... executorNames) {
        node.submitJobs(createJob(tenantName, "job" + ++jobCount, 0).toBuilder()
                .addAllFailedExecutorNames(List.of(executorNames))
                .build());
    }

    private int getSlotCount() {
        return fixture.scheduler.getSummary().getSlotCount();
    }

    @Test
    void restoresSlotsOnceJobOfSameTenantFailsOnSeveralExecutors() {
        submitFailedJob("damaged", "a", "a");
        assertThat(getSlotCount()).isEqualTo(20);

        submitFailedJob("damaged", "b", "c");
        assertThat(getSlotCount()).isEqualTo(30);
        submitFailedJob("damaged", "c", "c");
        assertThat(getSlotCount()).isEqualTo(30);
    }

    @Test
    void keepsSuspicionThatAnotherTenantHasRaised() {
        submitFailedJob("healthy", "a", "a");

        submitFailedJob("damaged", "b", "c");

        assertThat(getSlotCount()).isEqualTo(20);
        fixture.advanceSeconds(31);
        assertThat(getSlotCount()).isEqualTo(30);
    }

    @Test
    void suspectsExecutorAgainAfterFailuresOfTenantHaveEnded() {
        submitFailedJob("tenant", "a", "b");
        fixture.advanceSeconds(31);

        submitFailedJob("tenant", "a", "a");

        assertThat(getSlotCount()).isEqualTo(20);
    }
}
