package io.mergepool.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.merge.MergeBudget;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd.Reason;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.ReportAttemptRequest.Outcome;
import io.mergepool.protocol.ReportAttemptResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.model.S3Exception;

class AttemptTest {
    private static final Checkpoint PARTIAL =
            Checkpoint.newBuilder().setInputRowCount(5).build();
    private static final Checkpoint COMPLETE =
            Checkpoint.newBuilder().setInputRowCount(9).setIsComplete(true).build();

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final FakeOwner owner = new FakeOwner();
    private final FakeMerge merge = new FakeMerge();
    private final List<Reason> endReasons = new ArrayList<>();
    private int announcementCount;
    private int completionCount;

    private Attempt attempt = createAttempt("default");

    private Attempt createAttempt(String groupName) {
        return new Attempt(
                loop,
                Assignment.newBuilder()
                        .setJob(JobDescriptor.newBuilder().setGroupName(groupName))
                        .build(),
                owner,
                merge,
                new Attempt.Listener() {
                    @Override
                    public void acquireExclusiveUse(Runnable mergeStarter) {}

                    @Override
                    public void releaseExclusiveUse() {}

                    @Override
                    public void handleHungMerge(CompletableFuture<?> computationEnd) {}

                    @Override
                    public void announceEnd() {
                        announcementCount++;
                    }

                    @Override
                    public void releaseSlot(Reason reason, String failureCause) {
                        endReasons.add(reason);
                    }

                    @Override
                    public void handleCompletion() {
                        completionCount++;
                    }
                });
    }

    /** A node of release 0.3.0 requires format_version 3, and its grant names no version. */
    @ParameterizedTest
    @CsvSource({"0, true, false", "4, false, true", "5, false, false"})
    void writesTheFilesThatItsNodeReads(int grantVersion, boolean expectsVersion2Files, boolean expectsVersion3Files) {
        owner.grant.setFormatVersion(grantVersion);
        beginAttempt();

        assertThat(owner.beginRequest.getFormatVersion()).isEqualTo(3);
        assertThat(owner.beginRequest.getMaxFormatVersion()).isEqualTo(5);
        assertThat(merge.startedGrant.getSpecification().getWritesVersion2Files())
                .isEqualTo(expectsVersion2Files);
        assertThat(merge.startedGrant.getSpecification().getWritesVersion3Files())
                .isEqualTo(expectsVersion3Files);
    }

    @Test
    void leavesJobOfFormatVersion1NodeToOtherExecutors() {
        attempt = createAttempt("");
        beginAttempt();

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "6, 1"})
    void announcesEndOfLongMergeAtFinalUpload(int mergeSeconds, int expectedCount) {
        beginAttempt();
        loop.advanceTime(Duration.ofSeconds(mergeSeconds));
        merge.finalUploadStart.complete(null);
        loop.advanceTime(Duration.ZERO);

        assertThat(announcementCount).isEqualTo(expectedCount);
        assertThat(endReasons).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5, 2300", "0, 0"})
    void reportsOnlyWorkThatCheckpointPreserves(long checkpointRowCount, long expectedWorkMillis) {
        beginAttempt();
        loop.advanceTime(Duration.ofSeconds(3));
        merge.progress = new MergeRunner.MergeProgress(7, 0.5, Checkpoint.getDefaultInstance(), 700);
        attempt.interrupt();
        merge.result.complete(
                Checkpoint.newBuilder().setInputRowCount(checkpointRowCount).build());
        loop.advanceTime(Duration.ZERO);

        assertThat(owner.reports.getLast().getWorkMillis()).isEqualTo(expectedWorkMillis);
    }

    @Test
    void renewsWithProgressAndSendsEachCheckpointOnce() {
        beginAttempt();
        merge.progress = new MergeRunner.MergeProgress(7, 0.5, PARTIAL, 0);
        advanceSeconds(20);

        assertThat(merge.lease.isValid()).isTrue();
        assertThat(owner.renewals).allMatch(renewal -> renewal.getProgressCounter() == 7);
        assertThat(owner.renewals)
                .filteredOn(RenewAttemptRequest::hasCheckpoint)
                .hasSize(1);
        merge.result.complete(COMPLETE);
        assertEnded(Outcome.COMPLETED, COMPLETE, Reason.FINISHED);
    }

    @Test
    void countsTransferInFlightAsProgress() {
        beginAttempt();
        merge.isTransferring = true;
        advanceSeconds(20);

        assertThat(owner.renewals)
                .extracting(RenewAttemptRequest::getProgressCounter)
                .hasSizeGreaterThan(10)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void releasesSlotOfFencedMergeThatDoesNotStop() {
        beginAttempt();
        owner.renewalError = ErrorCode.FENCED;
        advanceSeconds(5);

        assertThat(endReasons).containsExactly(Reason.UNREACHABLE);
        assertThat(owner.reports).isEmpty();
        merge.result.completeExceptionally(FakeOwner.createError(ErrorCode.FENCED));
        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
    }

    @Test
    void returnsExclusiveAttemptIfOtherMergesDoNotStop() {
        owner.grant.setIsExclusive(true);
        beginAttempt();

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
        assertThat(owner.renewals).isNotEmpty().noneMatch(RenewAttemptRequest::getIsMerging);
    }

    @Test
    void keepsSlotUntilOwnerHasCheckpointOfPreemptedMerge() {
        beginAttempt();
        owner.reportResponse = new CompletableFuture<>();
        attempt.interrupt();
        assertThat(merge.isInterrupted).isTrue();
        merge.result.complete(PARTIAL);
        advanceSeconds(1);
        assertThat(endReasons).isEmpty();

        owner.reportResponse.complete(ReportAttemptResponse.getDefaultInstance());
        assertEnded(Outcome.INTERRUPTED, PARTIAL, Reason.INTERRUPTED);
    }

    @Test
    void endsLeaseWhenOwnerIsUnreachableAndReportsOnlyAfterMergeStops() {
        beginAttempt();
        owner.renewalError = ErrorCode.UNAVAILABLE;
        advanceSeconds(4.9);
        assertThat(merge.lease.isValid()).isTrue();
        advanceSeconds(0.1);
        assertThat(merge.lease.isValid()).isFalse();
        owner.renewalError = null;
        advanceSeconds(5);
        assertThat(merge.lease.isValid()).isFalse();
        assertThat(owner.reports).isEmpty();

        merge.result.completeExceptionally(FakeOwner.createError(ErrorCode.FENCED));
        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"DELTA, 2000000, false", "DELTA, 2000001, true", "BASE, 1000, true"})
    void letsOnlySmallDeltaMergeFinishWhenPreempted(FileKind kind, long rowCount, boolean expectsInterrupt) {
        owner.grant
                .getSpecificationBuilder()
                .addInputs(FileMetadata.newBuilder().setKind(kind).setRowCount(rowCount));
        beginAttempt();
        attempt.preempt();

        assertThat(merge.isInterrupted).isEqualTo(expectsInterrupt);
    }

    @Test
    void interruptsSmallDeltaMergeTenSecondsAfterPreemption() {
        owner.grant
                .getSpecificationBuilder()
                .addInputs(FileMetadata.newBuilder().setKind(FileKind.DELTA).setRowCount(1000));
        beginAttempt();
        attempt.preempt();

        advanceSeconds(9.9);
        assertThat(merge.isInterrupted).isFalse();
        advanceSeconds(0.1);
        assertThat(merge.isInterrupted).isTrue();
    }

    @Test
    void reportsStoredCheckpointOfAbortedMergeWithoutFailure() {
        beginAttempt();
        merge.progress = new MergeRunner.MergeProgress(7, 0.5, PARTIAL, 0);
        attempt.preempt();

        attempt.abort();

        assertThat(merge.lease.isValid()).isFalse();
        merge.result.completeExceptionally(FakeOwner.createError(ErrorCode.FENCED));
        assertEnded(Outcome.INTERRUPTED, PARTIAL, Reason.INTERRUPTED);
        assertThat(owner.reports.getLast().getFailureCause()).isEmpty();
    }

    @Test
    void releasesSlotAfterOneReportThatTimesOut() {
        beginAttempt();
        owner.reportResponse = new CompletableFuture<>();
        attempt.interrupt();
        merge.result.complete(PARTIAL);
        advanceSeconds(0);
        advanceSeconds(10);

        owner.reportResponse.completeExceptionally(FakeOwner.createError(ErrorCode.UNAVAILABLE));
        advanceSeconds(1);

        assertThat(owner.reports).hasSize(1);
        assertThat(endReasons).containsExactly(Reason.INTERRUPTED);
    }

    @Test
    void leavesFencedJobToItsOwner() {
        beginAttempt();
        owner.renewalError = ErrorCode.FENCED;
        advanceSeconds(1);
        assertThat(merge.lease.isValid()).isFalse();

        merge.result.completeExceptionally(FakeOwner.createError(ErrorCode.FENCED));
        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.FINISHED);
    }

    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE, INTERRUPTED, UNREACHABLE",
        "RETRY_LATER, INTERRUPTED, UNREACHABLE",
        "CORRUPT_DATA, FAILED, FINISHED",
        "NOT_FOUND, FAILED, FINISHED",
        "PERMISSION_DENIED, FAILED, FINISHED"
    })
    void failsJobOnlyForPermanentError(ErrorCode code, Outcome expectedOutcome, Reason expectedReason) {
        beginAttempt();
        merge.progress = new MergeRunner.MergeProgress(1, 0.5, PARTIAL, 0);
        merge.result.completeExceptionally(FakeOwner.createError(code));

        assertEnded(expectedOutcome, PARTIAL, expectedReason);
        assertThat(owner.reports.getLast().getFailureCause()).contains("Injected");
    }

    @ParameterizedTest
    @CsvSource({"FENCED, FINISHED", "UNAVAILABLE, UNREACHABLE"})
    void releasesSlotWhenAttemptCannotBegin(ErrorCode code, Reason expectedReason) {
        owner.beginError = code;
        beginAttempt();

        assertThat(endReasons).containsExactly(expectedReason);
        assertThat(completionCount).isOne();
        assertThat(owner.reports).isEmpty();
    }

    @Test
    void returnsJobThatExceedsBudgetWithoutFailingIt() {
        beginAttempt();
        merge.result.completeExceptionally(new MergeBudget.ExceededException("Injected"));

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.NEEDS_SLOT);
    }

    @Test
    void doesNotFailJobWhenStoreDeniesFirstRequest() {
        beginAttempt();
        merge.result.completeExceptionally(FakeOwner.createError(ErrorCode.PERMISSION_DENIED));

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"507, true", "503, false"})
    void reportsWhetherStoreIsFull(int statusCode, boolean expectsFullStore) {
        beginAttempt();
        merge.result.completeExceptionally(new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Injected",
                S3Exception.builder().statusCode(statusCode).build()));

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.UNREACHABLE);
        assertThat(owner.reports.getLast().getIsStoreFull()).isEqualTo(expectsFullStore);
    }

    @Test
    void repeatsReportBoundedNumberOfTimes() {
        owner.reportResponse = CompletableFuture.failedFuture(FakeOwner.createError(ErrorCode.UNAVAILABLE));
        beginAttempt();
        merge.result.complete(COMPLETE);

        assertEnded(Outcome.COMPLETED, COMPLETE, Reason.FINISHED);
        assertThat(owner.reports).hasSize(4);
    }

    @Test
    void reportsWorkOfPreemptedSyntheticJob() {
        owner.grant.clearSpecification().setMinimumDurationMillis(60_000);
        beginAttempt();
        advanceSeconds(12);
        attempt.interrupt();

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.INTERRUPTED);
        assertThat(owner.reports.getLast().getWorkMillis()).isEqualTo(12_000);
    }

    @Test
    void showsProgressDuringMinimumDurationAndMergesAfterIt() {
        owner.grant.setMinimumDurationMillis(10_500);
        beginAttempt();
        advanceSeconds(10);
        assertThat(merge.lease).isNull();
        advanceSeconds(1);

        assertThat(merge.lease).isNotNull();
        assertThat(owner.renewals)
                .extracting(RenewAttemptRequest::getProgressCounter)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void startsNoMergeWhenInterruptedBeforeGrant() {
        attempt.begin("executor");
        attempt.interrupt();

        assertEnded(Outcome.INTERRUPTED, Checkpoint.getDefaultInstance(), Reason.INTERRUPTED);
        assertThat(merge.lease).isNull();
    }

    private void beginAttempt() {
        attempt.begin("executor");
        advanceSeconds(0);
    }

    private void advanceSeconds(double seconds) {
        loop.advanceTime(Duration.ofMillis(Math.round(seconds * 1000)));
    }

    private void assertEnded(Outcome expectedOutcome, Checkpoint expectedCheckpoint, Reason expectedReason) {
        advanceSeconds(120);
        assertThat(owner.reports.getLast().getOutcome()).isEqualTo(expectedOutcome);
        assertThat(owner.reports.getLast().getCheckpoint()).isEqualTo(expectedCheckpoint);
        assertThat(endReasons).containsExactly(expectedReason);
        assertThat(completionCount).isOne();
    }
}
