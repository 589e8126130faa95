package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import org.junit.jupiter.api.Test;

/** An executor announces the end of an assignment before it releases the slot. */
class HandoverTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final FakeNode node = fixture.new FakeNode();
    private final FakeExecutor executor = fixture.new FakeExecutor("executor", 1);

    @Test
    void assignsOneSuccessorAndRequeuesJobThatThenDoesNotFinish() {
        node.submitJobs("tenant", 3);
        announceEnd();
        announceEnd();
        assertThat(executor.listJobIds()).containsExactly("tenant0", "tenant1");

        executor.endOldestJob(AssignmentEnd.Reason.INTERRUPTED);
        assertThat(executor.listJobIds()).containsExactly("tenant1");
        executor.endOldestJob(AssignmentEnd.Reason.FINISHED);
        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void assignsNoSuccessorEarlyForTenantWithSlotLimit() {
        node.setPolicy(SchedulerFixture.createPolicy("tenant", 1).setMaxSlotCount(1));
        node.submitJobs("tenant", 2);
        announceEnd();

        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void countsSlotForEndingJobAgainWhenSuccessorReturns() {
        node.submitJobs("slow", 1);
        node.submitJobs("other", 1);
        announceEnd();

        executor.endAssignment(2, AssignmentEnd.Reason.SLOT_BUSY);
        fixture.advanceSeconds(0.5);

        assertThat(executor.listJobIds()).containsExactly("slow0");
        assertThat(fixture.getTenant("slow").getHeldSlotCount()).isOne();
        assertThat(fixture.getTenant("other").getQueuedJobCount()).isOne();
    }

    private void announceEnd() {
        executor.updates.onNext(
                ExecutorUpdate.newBuilder().addEndingAssignmentIds(1).build());
        fixture.advanceSeconds(0);
    }
}
