package io.mergepool.scheduler;

import static io.mergepool.scheduler.SchedulerFixture.createJob;
import static io.mergepool.scheduler.SchedulerFixture.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.AssignmentEnd.Reason;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulerTest {
    private final SchedulerFixture pool = new SchedulerFixture();
    private final FakeNode node = pool.new FakeNode();

    @Test
    void dividesSlotsByWeightAndLendsUnusedShare() {
        node.setPolicy(createPolicy("heavy", 1).setWeight(3));
        node.submitJobs("heavy", 100);
        node.submitJobs("light", 100);
        node.submitJobs("small", 2);
        startExecutor(22);

        assertThat(getRunningCounts("heavy", "light", "small")).containsExactly(15, 5, 2);
    }

    @Test
    void preemptsYoungestJobsAfterDelayAndResumesThemFirst() {
        FakeExecutor executor = startExecutor(2);
        node.submitJobs(createJob("burst", "old", 0));
        pool.advanceSeconds(1);
        node.submitJobs(createJob("burst", "young", 0), createJob("burst", "waiting", 0));
        pool.advanceSeconds(5);

        node.submitJobs(createJob("other", "new", 0));
        pool.advanceSeconds(2.5);
        assertThat(executor.listJobIds()).containsExactly("old", "young");
        pool.advanceSeconds(1);
        assertThat(executor.listJobIds()).containsExactly("old", "new");

        executor.endOldestJob(Reason.FINISHED);
        assertThat(executor.listJobIds()).containsExactly("new", "young");
    }

    @Test
    void preemptsElsewhereWhenVictimDoesNotStop() {
        FakeExecutor responsiveExecutor = pool.new FakeExecutor("responsive", 2);
        node.submitJobs("burst", 10);
        pool.advanceSeconds(1);
        pool.new FakeExecutor("stuck", 1).ignoresPreemption = true;
        pool.advanceSeconds(2);

        node.submitJobs(createJob("other", "new", 0));
        pool.advanceSeconds(9);

        assertThat(responsiveExecutor.listJobIds()).contains("new");
    }

    @Test
    void appliesEachGroupsPolicyOnlyToThatGroupsJobs() {
        FakeNode east = pool.new FakeNode();
        FakeNode west = pool.new FakeNode();
        east.sendUpdate(
                createGroupUpdate("east").addPolicies(createPolicy("tenant", 2).setIsCompactionPaused(true)));
        west.sendUpdate(
                createGroupUpdate("west").addPolicies(createPolicy("tenant", 1).setWeight(3)));
        FakeExecutor executor = pool.new FakeExecutor("executor", 4);
        pool.advanceSeconds(10);
        assertThat(executor.listJobIds()).hasSize(4).allMatch(jobId -> jobId.startsWith("west"));

        east.setPolicy(createPolicy("tenant", 3));
        pool.advanceSeconds(10);
        assertThat(executor.listJobIds())
                .hasSize(4)
                .filteredOn(jobId -> jobId.startsWith("east"))
                .hasSize(1);
    }

    private static NodeUpdate.Builder createGroupUpdate(String groupName) {
        NodeUpdate.Builder update = NodeUpdate.newBuilder().setGroupName(groupName);
        for (int index = 0; index < 8; index++) {
            update.addSubmittedJobs(
                    createJob("tenant", groupName + index, 0).toBuilder().setGroupName(groupName));
        }
        return update;
    }

    @Test
    void reportsJobThatExecutorsCannotRunUntilItIsWithdrawn() {
        FakeExecutor executor = pool.new FakeExecutor("executor", 1);
        node.submitJobs("tenant", 1);
        executor.endOldestJob(AssignmentEnd.Reason.UNREACHABLE);
        pool.advanceSeconds(1);
        executor.endOldestJob(AssignmentEnd.Reason.UNREACHABLE);
        assertThat(pool.scheduler.getSummary().getFailingJobCount()).isEqualTo(1);
        assertThat(pool.scheduler.getSummary().getFailureCause()).isEqualTo("executor: AccessDenied");

        node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds("tenant0"));
        assertThat(pool.scheduler.getSummary().getFailingJobCount()).isZero();
        assertThat(pool.scheduler.getSummary().getFailureCause()).isEmpty();
    }

    @Test
    void appliesNewerPolicyWithoutRestartAndIgnoresOlderOrInvalidOne() {
        node.submitJobs("first", 100);
        node.submitJobs("second", 100);
        startExecutor(8);

        node.setPolicy(createPolicy("first", 5).setWeight(3));
        node.setPolicy(createPolicy("first", 4).setWeight(100));
        node.setPolicy(createPolicy("first", 6).setWeight(Double.NaN));
        pool.advanceSeconds(4);
        assertThat(getRunningCounts("first", "second")).containsExactly(6, 2);

        node.setPolicy(createPolicy("first", 7).setMaxSlotCount(1));
        pool.advanceSeconds(1.5);
        assertThat(getRunningCounts("first", "second")).containsExactly(1, 7);

        node.setPolicy(createPolicy("second", 1).setIsCompactionPaused(true));
        pool.advanceSeconds(1.5);
        assertThat(getRunningCounts("first", "second")).containsExactly(1, 0);
    }

    @Test
    void assignsMostUrgentJobFirstWithUpdatedUrgency() {
        node.submitJobs(
                createJob("tenant", "low", 0.1), createJob("tenant", "high", 0.4), createJob("tenant", "raised", 0));
        node.submitJobs(createJob("tenant", "raised", 0.9));

        assertThat(startExecutor(3).listJobIds()).containsExactly("raised", "high", "low");
    }

    @Test
    void preemptsWithinTenantOnlyForMuchMoreUrgentJob() {
        FakeExecutor executor = startExecutor(1);
        node.submitJobs(createJob("tenant", "synthetic", -1));
        node.submitJobs(createJob("tenant", "merge", 0.1));
        pool.advanceSeconds(3);
        assertThat(executor.listJobIds()).containsExactly("merge");

        node.submitJobs(createJob("tenant", "similar", 0.4));
        pool.advanceSeconds(30);
        assertThat(executor.listJobIds()).containsExactly("merge");
    }

    @Test
    void refusesLeastUrgentJobAtQueueLimit() {
        FakeNode otherNode = pool.new FakeNode();
        node.setPolicy(createPolicy("tenant", 1).setMaxQueuedJobCount(2));
        node.submitJobs("tenant", 3);
        otherNode.submitJobs(createJob("tenant", "urgent", 0.5), createJob("other", "unaffected", 0));

        assertThat(node.listRefusedJobIds()).containsExactly("tenant2", "tenant1");
        assertThat(node.directives.messages.getLast().getRetryAfterMillis()).isPositive();
        assertThat(otherNode.listRefusedJobIds()).isEmpty();
    }

    @Test
    void countsRefusedJobsAsDemandUntilNodeDisconnects() {
        startExecutor(10);
        node.sendUpdate(NodeUpdate.newBuilder()
                .addDeferredDemands(
                        DeferredDemand.newBuilder().setTenantName("tenant").setJobCount(7)));
        assertThat(pool.getTenant("tenant").getEntitledSlotCount()).isEqualTo(7);

        node.updates.onCompleted();
        assertThat(pool.getTenant("tenant").getEntitledSlotCount()).isZero();
    }

    @Test
    void lendsNoSlotThatRefusedJobsWillClaim() {
        FakeExecutor executor = startExecutor(10);
        node.submitJobs("other", 100);
        node.setPolicy(createPolicy("refused", 1).setMaxQueuedJobCount(3));
        node.sendUpdate(NodeUpdate.newBuilder()
                .addDeferredDemands(
                        DeferredDemand.newBuilder().setTenantName("refused").setJobCount(100)));
        pool.advanceSeconds(1);

        IntStream.range(0, 10).forEach(_ -> executor.endOldestJob(Reason.FINISHED));

        assertThat(getRunningCounts("other")).containsExactly(7);
    }

    @Test
    void reassignsJobOfKilledExecutorWithinHalfSecond() {
        FakeExecutor killedExecutor = pool.new FakeExecutor("killed", 1);
        node.submitJobs("tenant", 1);
        FakeExecutor executor = startExecutor(1);

        killedExecutor.updates.onError(new IOException("Connection reset"));
        pool.advanceSeconds(0.5);

        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void keepsJobForExecutorThatEndedItsStreamToReconnect() {
        FakeExecutor reconnectingExecutor = pool.new FakeExecutor("reconnecting", 1);
        node.submitJobs("tenant", 1);
        FakeExecutor executor = startExecutor(1);

        reconnectingExecutor.updates.onCompleted();
        pool.advanceSeconds(5);
        pool.new FakeExecutor("reconnecting", 1, createJob("tenant", "tenant0", 0));
        pool.advanceSeconds(30);

        assertThat(executor.listJobIds()).isEmpty();
    }

    @Test
    void reassignsJobOfPausedExecutorAfterHeartbeatTimeout() {
        FakeExecutor pausedExecutor = pool.new FakeExecutor("paused", 1);
        node.submitJobs("tenant", 1);
        FakeExecutor executor = startExecutor(1);

        pausedExecutor.isPaused = true;
        pool.advanceSeconds(3);
        assertThat(executor.listJobIds()).isEmpty();
        pool.advanceSeconds(2);
        assertThat(pausedExecutor.isClosed).isTrue();
        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void holdsRunningJobForItsExecutorAfterFailover() {
        JobDescriptor claimedJob = createJob("tenant", "claimed", 0);
        FakeExecutor executor = startExecutor(2);
        node.sendUpdate(NodeUpdate.newBuilder()
                .addSubmittedJobs(claimedJob)
                .addSubmittedJobs(createJob("tenant", "orphaned", 0))
                .addAllRunningJobIds(List.of("claimed", "orphaned")));
        pool.advanceSeconds(5);
        pool.new FakeExecutor("late", 1, claimedJob);
        assertThat(executor.listJobIds()).isEmpty();

        pool.advanceSeconds(30);
        assertThat(executor.listJobIds()).containsExactly("orphaned");
    }

    @Test
    void runsFinishedJobAgainOnlyForHigherSubmissionNumber() {
        JobDescriptor job = createJob("tenant", "job", 0);
        FakeExecutor executor = startExecutor(1);
        node.submitJobs(job);
        executor.endOldestJob(Reason.FINISHED);

        node.submitJobs(job.toBuilder().setUrgency(0.5).build());
        assertThat(executor.listJobIds()).isEmpty();
        node.submitJobs(job.toBuilder().setSubmissionNumber(1).build());
        assertThat(executor.listJobIds()).containsExactly("job");
    }

    @Test
    void backsOffWhenOwnerIsUnreachable() {
        FakeExecutor executor = startExecutor(1);
        node.submitJobs("tenant", 1);
        executor.endOldestJob(Reason.UNREACHABLE);
        assertThat(executor.listJobIds()).isEmpty();

        pool.advanceSeconds(0.4);
        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void avoidsIdleExecutorThatCouldNotReachOwner() {
        FakeExecutor loadedExecutor = startExecutor(2);
        node.submitJobs("other", 1);
        FakeExecutor isolatedExecutor = pool.new FakeExecutor("isolated", 2);
        node.submitJobs("tenant", 1);

        isolatedExecutor.endOldestJob(Reason.UNREACHABLE);
        pool.advanceSeconds(0.4);

        assertThat(loadedExecutor.listJobIds()).containsExactly("other0", "tenant0");
    }

    @Test
    void avoidsExecutorThatFailsRepeatedlyForTenSeconds() {
        FakeExecutor loadedExecutor = startExecutor(8);
        node.submitJobs("other", 1);
        FakeExecutor failingExecutor = pool.new FakeExecutor("failing", 8);
        for (int index = 0; index < 3; index++) {
            node.submitJobs("tenant-" + index + "-", 1);
            failingExecutor.endOldestJob(Reason.UNREACHABLE);
        }

        node.submitJobs("early", 1);
        pool.advanceSeconds(10);
        node.submitJobs("late", 1);

        assertThat(loadedExecutor.listJobIds()).contains("early0");
        assertThat(failingExecutor.listJobIds()).containsExactly("late0");
    }

    @Test
    void preemptsOnWorkingExecutorWhileAnotherFailsEveryJob() {
        FakeExecutor workingExecutor = startExecutor(2);
        node.submitJobs("long", 2);
        FakeExecutor faultyExecutor = pool.new FakeExecutor("faulty", 2);
        node.submitJobs("short", 1);

        for (int step = 0; step < 300; step++) {
            while (!faultyExecutor.listJobIds().isEmpty()) {
                faultyExecutor.endOldestJob(Reason.UNREACHABLE);
            }
            pool.advanceSeconds(0.1);
        }

        assertThat(workingExecutor.listJobIds()).contains("short0");
    }

    @Test
    void assignsJobToOnlyExecutorOfItsGroupThatFailsAnotherGroupsJobs() {
        FakeExecutor busyGroupExecutor = startExecutor(1);
        FakeExecutor quietGroupExecutor = pool.new FakeExecutor("quiet", 1);
        node.setGroup("busy", "first").submitJobs("busy", 1000);
        FakeNode quietNode = pool.new FakeNode().setGroup("quiet", "second");

        for (int step = 0; step < 50 && !quietGroupExecutor.listJobIds().contains("quiet0"); step++) {
            if (step == 10) {
                assertThat(pool.scheduler.getSummary().getSlotCount()).isEqualTo(1);
                quietNode.submitJobs("quiet", 1);
            }
            // A refusal takes less time than a merge.
            if (quietGroupExecutor.listJobIds().stream().anyMatch(jobId -> jobId.startsWith("busy"))) {
                quietGroupExecutor.endOldestJob(Reason.UNREACHABLE);
            }
            boolean isRefused = busyGroupExecutor.listJobIds().contains("quiet0");
            busyGroupExecutor.endOldestJob(isRefused ? Reason.UNREACHABLE : Reason.FINISHED);
            pool.advanceSeconds(0.1);
        }

        assertThat(quietGroupExecutor.listJobIds()).containsExactly("quiet0");
    }

    @Test
    void keepsSlotsOfExecutorsThatAllFailOneNodesJobs() {
        List<FakeExecutor> executors =
                List.of(pool.new FakeExecutor("a", 2), pool.new FakeExecutor("b", 2), pool.new FakeExecutor("c", 2));
        node.submitJobs("tenant", 2);

        for (int step = 0; step < 300; step++) {
            for (FakeExecutor executor : executors) {
                while (!executor.listJobIds().isEmpty()) {
                    executor.endOldestJob(Reason.UNREACHABLE);
                }
            }
            pool.advanceSeconds(0.1);
            assertThat(pool.scheduler.getSummary().getSlotCount()).isEqualTo(6);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresLateMessagesOfNodesEarlierStream(boolean isRegistrationLate) {
        FakeNode early = isRegistrationLate ? null : pool.new FakeNode(1);
        pool.new FakeNode(2).submitJobs("tenant", 4);
        FakeNode abandoned = isRegistrationLate ? pool.new FakeNode(1) : early;

        abandoned.submitJobs("tenant", 4);
        abandoned.updates.onCompleted();

        assertThat(pool.scheduler.getSummary().getQueuedJobCount()).isEqualTo(4);
    }

    @Test
    void appliesLowerPolicyVersionOfRestoredCatalog() {
        FakeExecutor executor = startExecutor(1);
        node.setPolicy(createPolicy("tenant", 9).setIsCompactionPaused(true));
        node.updates.onCompleted();

        FakeNode restoredNode = pool.new FakeNode();
        restoredNode.setPolicy(createPolicy("tenant", 3));
        restoredNode.submitJobs("tenant", 1);

        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void ignoresPauseOfGroupWithSameNameInAnotherBucket() {
        FakeExecutor executor = startExecutor(1);
        FakeNode pausedNode = pool.new FakeNode().setGroup("default", "first");
        pausedNode.setPolicy(createPolicy("tenant", 9).setIsCompactionPaused(true));
        pausedNode.submitJobs(createJob("tenant", "paused", 1));

        node.setGroup("default", "second").setPolicy(createPolicy("tenant", 3));
        node.submitJobs("tenant", 1);

        assertThat(executor.listJobIds()).containsExactly("tenant0");
        assertThat(listRunningJobCounts()).containsExactly("default=0", "default#2=1");
    }

    @Test
    void labelsGroupWithItsNameOnceOtherGroupHasLeft() {
        FakeExecutor executor = startExecutor(1);
        FakeNode pausedNode = pool.new FakeNode().setGroup("default", "first");
        pausedNode.setPolicy(createPolicy("tenant", 9).setIsCompactionPaused(true));
        node.setGroup("default", "second").submitJobs("tenant", 1);

        pausedNode.updates.onCompleted();

        assertThat(pool.scheduler.getSummary().getNodeCount()).isZero();
        FakeNode reconnectedNode = pool.new FakeNode().setGroup("default", "second");
        reconnectedNode.setPolicy(createPolicy("tenant", 3));
        reconnectedNode.submitJobs("tenant", 1);
        pool.advanceSeconds(3);
        assertThat(listRunningJobCounts()).containsExactly("default=1", "default#2=0");
        assertThat(pool.scheduler.getSummary().getAssignmentCount()).isEqualTo(1);
        assertThat(executor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void closesStreamWhoseGroupIdChanges() {
        node.setGroup("default", "first");
        pool.new FakeNode().setGroup("default", "first");

        node.setGroup("default", "second");

        assertThat(pool.scheduler.getSummary().getNodeCount()).isEqualTo(1);
    }

    private List<String> listRunningJobCounts() {
        return pool.scheduler.listTenants().stream()
                .map(tenant -> tenant.getGroupName() + "=" + tenant.getRunningJobCount())
                .toList();
    }

    @Test
    void drainsLeastLoadedExecutorsAboveCapAndAssignsThemNothing() {
        FakeExecutor busyExecutor = pool.new FakeExecutor("busy", 1);
        node.submitJobs("tenant", 1);
        FakeExecutor idleExecutor = startExecutor(1);

        pool.scheduler.capPoolSize(1, Duration.ofSeconds(20));
        node.submitJobs("other", 100);
        pool.advanceSeconds(2);

        assertThat(idleExecutor.isDrainRequested).isTrue();
        assertThat(idleExecutor.listJobIds()).isEmpty();
        assertThat(busyExecutor.isDrainRequested).isFalse();
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isEqualTo(1);
        pool.advanceSeconds(20);
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isGreaterThan(1);
    }

    @Test
    void addsExecutorWhileAllFailAndDrainsFailingOneFirst() {
        FakeExecutor faulty = pool.new FakeExecutor("faulty", 8);
        node.submitJobs(createJob("tenant", "job", 0).toBuilder()
                .setEstimatedWorkSeconds(0.1)
                .build());
        for (int index = 0; index < 3; index++) {
            pool.advanceSeconds(4.5);
            assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isOne();
            faulty.endOldestJob(Reason.UNREACHABLE);
        }
        pool.advanceSeconds(4.5);
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isEqualTo(2);

        // The idle executor is the least loaded.
        FakeExecutor working = pool.new FakeExecutor("working", 8);
        pool.scheduler.capPoolSize(1, Duration.ofMinutes(1));
        pool.advanceSeconds(2);
        assertThat(faulty.isDrainRequested).isTrue();
        assertThat(working.isDrainRequested).isFalse();
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isOne();
    }

    @Test
    void growsEmptyPoolForSmallestJobAndShrinksToZero() {
        node.submitJobs(createJob("tenant", "job", 0).toBuilder()
                .setEstimatedWorkSeconds(0)
                .build());
        pool.advanceSeconds(1);
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isOne();

        node.sendUpdate(NodeUpdate.newBuilder().addWithdrawnJobIds("job"));
        pool.advanceSeconds(80);
        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isZero();
    }

    @Test
    void growsForJobsThatKeepWaitingWhateverTheirEstimates() {
        startExecutor(2);
        for (int index = 0; index < 8; index++) {
            node.submitJobs(createJob("tenant-" + index, "job-" + index, 0).toBuilder()
                    .setEstimatedWorkSeconds(0.1)
                    .build());
        }
        pool.advanceSeconds(10);

        assertThat(pool.scheduler.getSummary().getDesiredExecutorCount()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void rejectsUnknownExecutorAndInvalidRegistration() {
        assertThatThrownBy(() -> pool.scheduler.drainExecutor("missing")).hasMessageContaining("executorName=missing");
        assertThat(pool.new FakeExecutor("no-slots", 0).isClosed).isTrue();
    }

    private FakeExecutor startExecutor(int slotCount) {
        return pool.new FakeExecutor("executor", slotCount);
    }

    private List<Integer> getRunningCounts(String... tenantNames) {
        return Stream.of(tenantNames)
                .map(name -> pool.getTenant(name).getRunningJobCount())
                .toList();
    }
}
