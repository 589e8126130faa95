package io.mergepool.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExecutorWorkerTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final FakeOwner owner = new FakeOwner();
    private final FakeMerge merge = new FakeMerge();
    private final List<ExecutorUpdate> updates = new ArrayList<>();
    private StreamObserver<ExecutorDirective> directives;
    private final ExecutorWorker worker = new ExecutorWorker(
            loop, new SplittableRandom(1), List.of(this::openStream), "executor", 2, 2, _ -> owner, merge);

    @ParameterizedTest
    @CsvSource({"BASE, 500", "DELTA, 20000"})
    void drainsAfterGracePeriodOfInputKind(FileKind inputKind, long expectedGraceMillis) {
        owner.grant
                .getSpecificationBuilder()
                .addInputs(FileMetadata.newBuilder().setKind(inputKind).setRowCount(1));
        worker.start();
        loop.advanceTime(Duration.ZERO);
        assignJob(1);
        worker.drain();
        assignJob(2);

        assertThat(loop.runUntil(() -> merge.isInterrupted, Duration.ofMinutes(1)))
                .isTrue();
        assertThat(loop.getEpochMillis()).isEqualTo(expectedGraceMillis);
        assertThat(worker.getTermination()).isNotDone();
        merge.result.complete(Checkpoint.getDefaultInstance());
        loop.advanceTime(Duration.ZERO);

        assertThat(worker.getTermination()).isDone();
        assertThat(owner.reports).hasSize(1);
        assertThat(updates.getLast().getIsDraining()).isTrue();
        assertThat(updates)
                .flatMap(ExecutorUpdate::getEndedAssignmentsList)
                .allMatch(end -> end.getReason() == AssignmentEnd.Reason.INTERRUPTED)
                .map(AssignmentEnd::getAssignmentId)
                .containsExactly(2L, 1L);
    }

    @Test
    void beginsAssignmentBeyondSlotCountOnlyWhenSlotIsFree() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        LongStream.rangeClosed(1, 3).forEach(this::assignJob);
        assertThat(worker.getBusySlotCount()).isEqualTo(2);

        merge.result.complete(Checkpoint.newBuilder().setIsComplete(true).build());
        loop.advanceTime(Duration.ZERO);
        assertThat(owner.reports).hasSize(3);
    }

    @Test
    void returnsSuccessorWhoseSlotStaysBusy() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        LongStream.rangeClosed(1, 3).forEach(this::assignJob);

        loop.advanceTime(Duration.ofSeconds(3));

        assertThat(updates)
                .flatMap(ExecutorUpdate::getEndedAssignmentsList)
                .containsExactly(AssignmentEnd.newBuilder()
                        .setAssignmentId(3)
                        .setReason(AssignmentEnd.Reason.SLOT_BUSY)
                        .build());
        merge.result.complete(Checkpoint.newBuilder().setIsComplete(true).build());
        loop.advanceTime(Duration.ZERO);
        assertThat(owner.reports).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 24", "false, 0"})
    void abortsMergeAtEndOfDrainOrOnRequest(boolean isDrain, int waitSeconds) {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        assignJob(1);

        directives.onNext((isDrain
                        ? ExecutorDirective.newBuilder().setShouldDrain(true)
                        : ExecutorDirective.newBuilder().addAbortedAssignmentIds(1))
                .build());
        loop.advanceTime(Duration.ofSeconds(waitSeconds));

        assertThat(merge.lease.isValid()).isFalse();
    }

    @Test
    void beginsOverlappedAssignmentBesideFullSlots() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        LongStream.rangeClosed(1, 2).forEach(this::assignJob);
        assignJob(3, /* isOverlapped= */ true);
        assertThat(worker.getOverlappedJobCount()).isEqualTo(1);

        loop.advanceTime(Duration.ofMillis(100));
        merge.storeWaits = new MergeRunner.StoreWaits(40_000_000, 30_000_000);
        merge.result.complete(Checkpoint.newBuilder().setIsComplete(true).build());
        loop.advanceTime(Duration.ZERO);

        assertThat(worker.getOverlappedJobCount()).isZero();
        assertThat(worker.getBusySlotCount()).isZero();
        assertThat(updates)
                .flatMap(ExecutorUpdate::getEndedAssignmentsList)
                .map(AssignmentEnd::getBusyFraction)
                .containsExactly(0.3f, 0.3f, 0.3f);
    }

    @Test
    void reportsSchedulersDrainWhileMergeDoesNotStop() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        assignJob(1);

        directives.onNext(ExecutorDirective.newBuilder().setShouldDrain(true).build());
        loop.advanceTime(Duration.ofSeconds(1));

        assertThat(worker.getDrainStart()).isDone();
        assertThat(worker.getTermination()).isNotDone();
    }

    @Test
    void mergesExclusiveAttemptAloneUntilItsFirstCheckpoint() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        owner.grant.setIsExclusive(true);
        assignJob(1);
        owner.grant.setIsExclusive(false);
        assignJob(2, /* isOverlapped= */ true);
        assertThat(listRefusedAssignmentIds()).containsExactly(2L);

        merge.progress = new MergeRunner.MergeProgress(
                1, 0.5, Checkpoint.newBuilder().setInputRowCount(1).build(), 0);
        loop.advanceTime(Duration.ofSeconds(2));
        assignJob(3);

        assertThat(merge.startCount).isEqualTo(2);
    }

    @Test
    void startsExclusiveMergeOnlyAfterOthersHaveStopped() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        assignJob(1);
        owner.grant.setIsExclusive(true);
        assignJob(2);
        assertThat(merge.isInterrupted).isTrue();
        assertThat(merge.startCount).isOne();

        merge.result.complete(Checkpoint.getDefaultInstance());
        loop.advanceTime(Duration.ZERO);

        assertThat(merge.startCount).isEqualTo(2);
    }

    @Test
    void refusesJobAndSlotOfHungMergeUntilItStops() {
        worker.start();
        loop.advanceTime(Duration.ZERO);
        assignJob(1, "hung", false);
        owner.renewalError = ErrorCode.FENCED;
        loop.advanceTime(Duration.ofSeconds(5));
        owner.renewalError = null;

        assignJob(2, "hung", false);
        assignJob(3);
        assignJob(4);
        assertThat(listRefusedAssignmentIds()).containsExactly(1L, 2L, 4L);

        merge.result.complete(Checkpoint.getDefaultInstance());
        loop.advanceTime(Duration.ZERO);
        assignJob(5, "hung", false);
        assertThat(merge.startCount).isEqualTo(3);
    }

    private List<Long> listRefusedAssignmentIds() {
        return updates.stream()
                .flatMap(update -> update.getEndedAssignmentsList().stream())
                .filter(end -> end.getReason() == AssignmentEnd.Reason.UNREACHABLE)
                .map(AssignmentEnd::getAssignmentId)
                .toList();
    }

    private void assignJob(long assignmentId) {
        assignJob(assignmentId, /* isOverlapped= */ false);
    }

    private void assignJob(long assignmentId, boolean isOverlapped) {
        assignJob(assignmentId, "job-" + assignmentId, isOverlapped);
    }

    private void assignJob(long assignmentId, String jobId, boolean isOverlapped) {
        directives.onNext(ExecutorDirective.newBuilder()
                .addAssignments(Assignment.newBuilder()
                        .setAssignmentId(assignmentId)
                        .setIsOverlapped(isOverlapped)
                        .setJob(JobDescriptor.newBuilder().setJobId(jobId).setGroupName("default")))
                .build());
        loop.advanceTime(Duration.ZERO);
    }

    private StreamObserver<ExecutorUpdate> openStream(StreamObserver<ExecutorDirective> newDirectives) {
        directives = newDirectives;
        return new StreamObserver<>() {
            @Override
            public void onNext(ExecutorUpdate update) {
                updates.add(update);
                newDirectives.onNext(ExecutorDirective.getDefaultInstance());
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {}
        };
    }
}
