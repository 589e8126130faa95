package io.mergepool.scheduler;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import io.mergepool.testsupport.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One tenant holds every slot with merges that reach no checkpoint, as during a long sort or a slow upload. */
class AbortTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final FakeNode node = fixture.new FakeNode();

    @ParameterizedTest
    @CsvSource({"8, 1, 1, 1", "8, 20, 1, 4", "2, 20, 1, 1", "4, 20, 100, 3"})
    void abortsOnlyForMissingShareAndNeverOldestMerge(
            int slotCount, int otherJobCount, int otherWeight, int expectedSlotCount) {
        FakeExecutor executor = startExecutor(slotCount);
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

    private FakeExecutor startExecutor(int slotCount) {
        FakeExecutor executor = fixture.new FakeExecutor("executor", slotCount);
        executor.ignoresPreemption = true;
        fixture.advanceSeconds(20);
        return executor;
    }

    /** Submits one job of {@code tenantName}, and ends it once it has a slot. */
    private void assertJobRunsWithin30Seconds(FakeExecutor executor, String tenantName) {
        node.submitJobs(tenantName, 1);
        for (int second = 0; second < 30 && !executor.listJobIds().contains(tenantName + 0); second++) {
            fixture.advanceSeconds(1);
        }
        assertThat(executor.listJobIds()).contains(tenantName + 0);
        node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds(tenantName + 0));
        executor.endAssignment(Collections.max(executor.assignments.keySet()), AssignmentEnd.Reason.FINISHED);
        fixture.advanceSeconds(5);
    }

    @Test
    void assignsOnlySlotToWaitingTenant() {
        FakeExecutor executor = startExecutor(1);
        node.submitJobs("slow", 1);
        fixture.advanceSeconds(5);

        assertJobRunsWithin30Seconds(executor, "other");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void assignsSlotRepeatedlyWhileEachHoldsOnlyMergeOfATenant(int slotCount) {
        FakeExecutor executor = startExecutor(slotCount);
        IntStream.range(0, slotCount).forEach(index -> node.submitJobs("slow" + index, 1));
        fixture.advanceSeconds(5);

        for (int round = 0; round < 2 * slotCount; round++) {
            assertJobRunsWithin30Seconds(executor, "other" + round);
        }

        assertThat(executor.abortCount).isEqualTo(2 * slotCount);
    }

    /** Each merge needs 60 s without a checkpoint. An aborted attempt holds its slot for about 20 s. */
    @ParameterizedTest
    @CsvSource({"1, 2", "1, 5", "2, 3", "2, 8", "8, 30"})
    void completesLongMergesOfMoreTenantsThanSlots(int slotCount, int tenantCount) {
        FakeExecutor executor = startExecutor(slotCount);
        IntStream.range(0, tenantCount).forEach(index -> node.submitJobs("slow" + index, 1));
        Multiset<Long> secondsByAssignmentId = HashMultiset.create();
        int completedCount = 0;

        for (int second = 0; second < 100 * Math.ceilDiv(tenantCount, slotCount); second++) {
            fixture.advanceSeconds(1);
            for (Assignment assignment : List.copyOf(executor.assignments.values())) {
                if (secondsByAssignmentId.add(assignment.getAssignmentId(), 1) == 60) {
                    node.sendUpdate(NodeUpdate.newBuilder()
                            .addWithdrawnJobIds(assignment.getJob().getJobId()));
                    executor.endAssignment(assignment.getAssignmentId(), AssignmentEnd.Reason.FINISHED);
                    completedCount++;
                }
            }
        }

        assertThat(completedCount).isEqualTo(tenantCount);
    }

    @Test
    @ExpectedFailure(
            "In a pool of one slot, a merge that was aborted before keeps it, because it would never end otherwise")
    void assignsOnlySlotToWaitingTenantTwice() {
        FakeExecutor executor = startExecutor(1);
        node.submitJobs("slow", 1);
        fixture.advanceSeconds(5);
        node.submitJobs("first", 1);
        fixture.advanceSeconds(30);
        checkState(executor.listJobIds().equals(List.of("first0")));
        executor.endOldestJob(AssignmentEnd.Reason.FINISHED);
        node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds("first0"));
        fixture.advanceSeconds(5);

        assertJobRunsWithin30Seconds(executor, "second");
    }
}
