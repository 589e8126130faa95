package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import io.mergepool.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One tenant holds every slot with merges that reach no checkpoint, as during a long sort or a slow upload. */
class AbortTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final FakeNode node = fixture.new FakeNode();

    @ParameterizedTest
    @CsvSource({"8, 1, 1, 1", "8, 20, 1, 4", "2, 20, 1, 1", "4, 20, 100, 3", "1, 20, 1, 0"})
    void abortsOnlyForMissingShareAndNeverOldestMerge(
            int slotCount, int otherJobCount, int otherWeight, int expectedSlotCount) {
        FakeExecutor executor = fixture.new FakeExecutor("executor", slotCount);
        executor.ignoresPreemption = true;
        fixture.advanceSeconds(20);
        node.submitJobs("slow", 20);
        fixture.advanceSeconds(5);
        node.setPolicy(SchedulerFixture.createPolicy("other", 1).setWeight(otherWeight));

        node.submitJobs("other", otherJobCount);
        fixture.advanceSeconds(25);

        assertThat(fixture.getTenant("other").getHeldSlotCount()).isEqualTo(expectedSlotCount);
        fixture.advanceSeconds(60);
        assertThat(executor.abortCount).isEqualTo(expectedSlotCount);
        assertThat(executor.assignments).containsKey(1L);
    }

    @Test
    @ExpectedFailure("A tenant's oldest merge is never aborted, even if it holds the only slot")
    void assignsOnlySlotToWaitingTenant() {
        FakeExecutor executor = fixture.new FakeExecutor("executor", 1);
        executor.ignoresPreemption = true;
        fixture.advanceSeconds(20);
        node.submitJobs("slow", 1);
        fixture.advanceSeconds(5);

        node.submitJobs("other", 1);

        int heldSeconds = 0;
        for (int second = 0; second < 120; second++) {
            fixture.advanceSeconds(1);
            heldSeconds += fixture.getTenant("other").getHeldSlotCount() > 0 ? 1 : 0;
        }
        assertThat(heldSeconds)
                .as("seconds in which the waiting tenant held the slot")
                .isPositive();
    }
}
