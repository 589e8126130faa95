package io.mergepool.executor;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.merge.MergeBudget;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.store.StoreHealth;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One assignment, from BeginAttempt to ReportAttempt. Confined to the event loop.
 *
 * <p>States: BEGINNING, then DELAYING if the grant has a minimum duration or is exclusive, then MERGING unless the job is synthetic,
 * then REPORTING.
 */
final class Attempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);
    private static final int RENEWALS_PER_LEASE = 5;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int MAX_REPORT_COUNT = 4;

    /** The owner has either received the first report by then, or has expired the attempt. */
    private static final Duration REPORT_RETRY_TIMEOUT = Duration.ofSeconds(10);

    /** After the end of its lease or of its computation, a merge keeps its slot for at most this long. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    /** The wait of an exclusive attempt for the other merges to stop. It is shorter than the owner's progress timeout. */
    private static final Duration EXCLUSIVE_WAIT_TIMEOUT = Duration.ofSeconds(30);

    /** About a second of merging. */
    private static final long MAX_UNPREEMPTED_ROW_COUNT = 2_000_000;

    /** Wide rows, a slow store or a shortage of CPU can stretch such a merge, and a tenant is due its share in 30 s. */
    private static final Duration PREEMPTION_GRACE_PERIOD = Duration.ofSeconds(10);

    /** A shorter attempt does not announce its end, which bounds the rate of those messages at one per slot in this time. */
    private static final long MIN_ANNOUNCED_ATTEMPT_MILLIS = 5000;
    /** A synthetic job has no final upload, so it announces its end this much earlier. */
    private static final long SYNTHETIC_ANNOUNCEMENT_MILLIS = 200;

    private enum State {
        BEGINNING,
        DELAYING,
        MERGING,
        REPORTING
    }

    /** The methods are called in this order, each at most once. Only releaseSlot and handleCompletion are always called. */
    interface Listener {
        /** Stops the executor's other merges, and then runs {@code mergeStarter}. */
        void acquireExclusiveUse(Runnable mergeStarter);

        void announceEnd();

        /** The owner has a checkpoint of the exclusive attempt. Also implied by releaseSlot, and harmless after it. */
        void releaseExclusiveUse();

        /** The slot is about to be released, but its thread and memory are in use until {@code computationEnd}. */
        void handleHungMerge(CompletableFuture<?> computationEnd);

        void releaseSlot(AssignmentEnd.Reason reason, String failureCause);

        void handleCompletion();
    }

    private final EventLoop loop;
    private final JobDescriptor job;
    private final boolean isOverlapped;
    private final JobOwner owner;
    private final MergeRunner runner;
    private final Listener listener;

    private State state = State.BEGINNING;
    private AttemptGrant grant = AttemptGrant.getDefaultInstance();
    private Checkpoint renewedCheckpoint = Checkpoint.getDefaultInstance();
    private @Nullable AttemptLease lease;
    private MergeRunner.@Nullable MergeTask merge;
    private EventLoop.@Nullable Timer delayTimer;
    private EventLoop.@Nullable Timer announcementTimer;
    private EventLoop.@Nullable Timer renewalTimer;
    private EventLoop.@Nullable Timer stopTimer;
    private long beganAtNanos;
    private long grantedAtNanos;
    private long interruptedAtNanos;
    private long firstReportNanos;
    private boolean isInterruptRequested;
    private boolean isAborted;
    private boolean isFenced;
    private boolean isSlotReleased;
    private boolean isRenewing;
    /** The renewals at which the merge had a request to the store in flight. */
    private long transferRenewalCount;

    Attempt(EventLoop loop, Assignment assignment, JobOwner owner, MergeRunner runner, Listener listener) {
        this.loop = loop;
        this.job = assignment.getJob();
        this.isOverlapped = assignment.getIsOverlapped();
        this.owner = owner;
        this.runner = runner;
        this.listener = listener;
    }

    void begin(String executorName) {
        beganAtNanos = loop.getNanoTime();
        AttemptLease.ClockReading requestTime = AttemptLease.ClockReading.readClocks(loop);
        handleOnLoop(
                owner.beginAttempt(BeginAttemptRequest.newBuilder()
                        .setJobId(job.getJobId())
                        .setExecutorName(executorName)
                        .setIsOverlapped(isOverlapped)
                        .setFormatVersion(StoredMessages.MIN_MERGE_OUTPUT_FORMAT_VERSION)
                        .setMaxFormatVersion(StoredMessages.MERGE_OUTPUT_FORMAT_VERSION)
                        .build()),
                newGrant -> startWork(newGrant, requestTime),
                error -> {
                    boolean isJobGone = error.getCode() == ErrorCode.FENCED;
                    if (!isJobGone) {
                        LOGGER.warn("Cannot begin an attempt: {}, cause={}", describeAttempt(), error.getMessage());
                    }
                    state = State.REPORTING;
                    releaseSlot(
                            isJobGone ? AssignmentEnd.Reason.FINISHED : AssignmentEnd.Reason.UNREACHABLE,
                            "Cannot reach the shard's owner: " + error.getMessage());
                    listener.handleCompletion();
                });
    }

    /** Returns the busy fraction and the transfers since {@link #begin}. */
    AssignmentEnd.Builder measureUsage() {
        if (merge == null) {
            return AssignmentEnd.newBuilder();
        }
        MergeRunner.StoreWaits waits = merge.getStoreWaits();
        long nowNanos = loop.getNanoTime();
        long busyNanos = nowNanos - grantedAtNanos - waits.downloadNanos() - waits.uploadNanos();
        MergeRunner.StoreTransfers transfers = merge.getStoreTransfers();
        return AssignmentEnd.newBuilder()
                .setBusyFraction((float) Math.max(0, busyNanos) / (float) Math.max(1, nowNanos - beganAtNanos))
                .setReadBytes(transfers.readBytes())
                .setWrittenBytes(transfers.writtenBytes());
    }

    /** Returns whether a merge is running in the attempt's slot. */
    boolean isMerging() {
        return state == State.MERGING && !isSlotReleased;
    }

    /** Returns whether a merge is running whose sort of delta rows the next attempt would have to repeat. */
    boolean isMergingDeltas() {
        return state == State.MERGING && StoreMerge.countDeltaRows(grant) > 0;
    }

    /** Interrupts, except that a small merge of delta files gets time to finish, which loses no sort. */
    void preempt() {
        long inputRowCount = grant.getSpecification().getInputsList().stream()
                .mapToLong(FileMetadata::getRowCount)
                .sum();
        if (!isMergingDeltas() || inputRowCount > MAX_UNPREEMPTED_ROW_COUNT) {
            interrupt();
        } else {
            loop.schedule(PREEMPTION_GRACE_PERIOD, this::interrupt);
        }
    }

    /** Stops at a checkpoint. */
    void interrupt() {
        isInterruptRequested = true;
        interruptedAtNanos = loop.getNanoTime();
        if (state == State.DELAYING) {
            reportInterruption(grant.getCheckpoint());
        } else if (state == State.MERGING) {
            requireNonNull(merge).interrupt();
        }
    }

    /** Stops at once, and keeps only the checkpoint that is already stored. */
    void abort() {
        if (state == State.MERGING) {
            isAborted = true;
            abortWork();
        } else {
            interrupt();
        }
    }

    private void startWork(AttemptGrant newGrant, AttemptLease.ClockReading requestTime) {
        grant = newGrant;
        grantedAtNanos = loop.getNanoTime();
        renewedCheckpoint = grant.getCheckpoint();
        lease = new AttemptLease(loop, requestTime, grant.getLeaseMillis());
        state = State.DELAYING;
        if (grant.hasSpecification() && grant.getToken().getAttemptNumber() > 1) {
            LOGGER.info("Retrying: {}, checkpointRowCount={}", describeAttempt(), renewedCheckpoint.getInputRowCount());
        }
        if (grant.hasSpecification() && job.getGroupName().isEmpty()) {
            // Only release 0.1.0 names no group. It does not check the executor's format, and would refuse the outputs.
            reportError(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The storage node reads only format version 1, but this executor writes version "
                            + StoredMessages.MIN_MERGE_OUTPUT_FORMAT_VERSION));
            return;
        }
        if (isInterruptRequested) {
            reportInterruption(grant.getCheckpoint());
            return;
        }
        scheduleRenewal(lease.getDuration().dividedBy(RENEWALS_PER_LEASE));
        long delayMillis = grant.getMinimumDurationMillis();
        if (!grant.hasSpecification() && delayMillis >= MIN_ANNOUNCED_ATTEMPT_MILLIS) {
            announcementTimer = loop.schedule(
                    Duration.ofMillis(delayMillis - SYNTHETIC_ANNOUNCEMENT_MILLIS), listener::announceEnd);
        }
        if (delayMillis > 0) {
            delayTimer = loop.schedule(Duration.ofMillis(delayMillis), this::requestMerge);
        } else {
            requestMerge();
        }
    }

    private void requestMerge() {
        if (state != State.DELAYING || !grant.getIsExclusive()) {
            startMerge();
            return;
        }
        delayTimer = loop.schedule(EXCLUSIVE_WAIT_TIMEOUT, () -> {
            if (state == State.DELAYING) {
                reportError(new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "The executor's other merges did not stop within %d s"
                                .formatted(EXCLUSIVE_WAIT_TIMEOUT.toSeconds())));
            }
        });
        listener.acquireExclusiveUse(this::startMerge);
    }

    private void startMerge() {
        if (state != State.DELAYING) {
            return;
        }
        if (!grant.hasSpecification() || grant.getCheckpoint().getIsComplete()) {
            reportResult(grant.getCheckpoint().toBuilder().setIsComplete(true).build());
            return;
        }
        state = State.MERGING;
        AttemptGrant.Builder mergeGrant = grant.toBuilder();
        mergeGrant
                .getSpecificationBuilder()
                .setWritesVersion2Files(grant.getFormatVersion() <= StoredMessages.MIN_MERGE_OUTPUT_FORMAT_VERSION)
                .setWritesVersion3Files(grant.getFormatVersion() == 4)
                .setIsOverlapped(isOverlapped);
        merge = runner.startMerge(mergeGrant.build(), requireNonNull(lease));
        var _ = merge.getFinalUploadStart().thenRunAsync(this::announceEnd, loop);
        handleOnLoop(merge.getResult(), this::reportResult, this::reportError);
        var _ = merge.getComputationEnd().thenRunAsync(this::scheduleSlotRelease, loop);
        if (grant.getToken().getAttemptNumber() > 1 && !isRenewing) {
            // The owner must learn that the merge has started, even if it ends the executor at once.
            requireNonNull(renewalTimer).cancel();
            renewLease();
        }
    }

    /** The report still waits for the merge and its requests, because it releases the attempt's pins. */
    private void scheduleSlotRelease() {
        if (!isMerging() || stopTimer != null) {
            return;
        }
        stopTimer = loop.schedule(STOP_TIMEOUT, () -> {
            CompletableFuture<?> computationEnd = requireNonNull(merge).getComputationEnd();
            boolean isHung = !computationEnd.isDone();
            String cause =
                    (isHung ? "A fenced merge has not stopped" : "The store has not ended a stopped merge's requests")
                            + " within %d s".formatted(STOP_TIMEOUT.toSeconds());
            LOGGER.warn("Releasing the slot: {}, cause={}", describeAttempt(), cause);
            if (isHung) {
                listener.handleHungMerge(computationEnd);
            }
            releaseSlot(
                    isAborted && !isHung ? AssignmentEnd.Reason.INTERRUPTED : AssignmentEnd.Reason.UNREACHABLE, cause);
        });
    }

    private void releaseSlot(AssignmentEnd.Reason reason, String failureCause) {
        if (!isSlotReleased) {
            isSlotReleased = true;
            listener.releaseSlot(reason, failureCause);
        }
    }

    private void announceEnd() {
        if (isMerging() && getElapsedMillis() >= MIN_ANNOUNCED_ATTEMPT_MILLIS) {
            listener.announceEnd();
        }
    }

    private void scheduleRenewal(Duration delay) {
        isRenewing = false;
        if (state != State.REPORTING) {
            renewalTimer = loop.schedule(delay, this::renewLease);
        }
    }

    private void renewLease() {
        AttemptLease currentLease = requireNonNull(lease);
        if (state == State.REPORTING) {
            return;
        }
        isRenewing = true;
        if (!currentLease.isValid()) {
            abortWork();
            return;
        }
        RenewAttemptRequest request = createRenewal();
        AttemptLease.ClockReading requestTime = AttemptLease.ClockReading.readClocks(loop);
        handleOnLoop(
                owner.renewAttempt(request),
                response -> {
                    currentLease.extend(requestTime, response.getLeaseMillis());
                    if (request.hasCheckpoint()) {
                        renewedCheckpoint = request.getCheckpoint();
                    }
                    if (grant.getIsExclusive()
                            && renewedCheckpoint.getInputRowCount()
                                    > grant.getCheckpoint().getInputRowCount()) {
                        grant = grant.toBuilder().clearIsExclusive().build();
                        listener.releaseExclusiveUse();
                    }
                    scheduleRenewal(currentLease.getDuration().dividedBy(RENEWALS_PER_LEASE));
                },
                error -> {
                    if (error.getCode() == ErrorCode.FENCED) {
                        isFenced = true;
                        abortWork();
                    } else {
                        scheduleRenewal(RETRY_DELAY);
                    }
                });
    }

    /** The delay counts as progress, one unit a millisecond, and so does a transfer in flight, one unit a renewal. */
    private RenewAttemptRequest createRenewal() {
        RenewAttemptRequest.Builder request = RenewAttemptRequest.newBuilder().setToken(grant.getToken());
        long delayMillis = grant.getMinimumDurationMillis();
        if (merge == null) {
            long elapsedMillis = Math.min(getElapsedMillis(), delayMillis);
            return request.setProgressCounter(elapsedMillis)
                    .setProgressFraction(grant.hasSpecification() ? 0 : elapsedMillis / (double) delayMillis)
                    .build();
        }
        MergeRunner.MergeProgress progress = merge.getProgress();
        if (!progress.checkpoint().equals(renewedCheckpoint)) {
            request.setCheckpoint(progress.checkpoint());
        }
        transferRenewalCount += merge.isTransferring() ? 1 : 0;
        return request.setIsMerging(true)
                .setProgressCounter(delayMillis + progress.counter() + transferRenewalCount)
                .setProgressFraction(progress.fraction())
                .build();
    }

    /** A running merge notices the revoked lease and fails with FENCED, which leads to the report. */
    private void abortWork() {
        requireNonNull(lease).revoke();
        if (state == State.DELAYING) {
            reportError(new MergepoolException(ErrorCode.FENCED, "The attempt's lease has ended"));
        } else if (state == State.MERGING) {
            requireNonNull(merge).cancelRequests();
            scheduleSlotRelease();
        }
    }

    private void reportResult(Checkpoint checkpoint) {
        if (!checkpoint.getIsComplete()) {
            reportInterruption(checkpoint);
            return;
        }
        // The owner verifies the outputs before it answers, and the slot need not wait for that.
        releaseSlot(AssignmentEnd.Reason.FINISHED, "");
        sendReport(createReport(ReportAttemptRequest.Outcome.COMPLETED, checkpoint, ""), 1, listener::handleCompletion);
    }

    private void reportInterruption(Checkpoint checkpoint) {
        if (merge != null) {
            LOGGER.info(
                    "Stopped at a checkpoint: {}, attemptMillis={}, stopMillis={}, lostMillis={}, mergedRowCount={}",
                    describeAttempt(),
                    getElapsedMillis(),
                    (loop.getNanoTime() - interruptedAtNanos) / 1_000_000,
                    computeLostMillis(checkpoint),
                    checkpoint.getInputRowCount() - grant.getCheckpoint().getInputRowCount());
        }
        reportAndRelease(
                createReport(ReportAttemptRequest.Outcome.INTERRUPTED, checkpoint, ""),
                AssignmentEnd.Reason.INTERRUPTED);
    }

    /** Only an error that another attempt would repeat counts as a failure of the job. */
    private void reportError(MergepoolException error) {
        Checkpoint checkpoint =
                merge == null ? grant.getCheckpoint() : merge.getProgress().checkpoint();
        String cause = String.valueOf(error.getMessage());
        boolean isTransient = !requireNonNull(lease).isValid()
                || error.getCode() == ErrorCode.UNAVAILABLE
                || error.getCode() == ErrorCode.RETRY_LATER
                || isExecutorDenied(error);
        if (error.getCause() instanceof MergeBudget.ExceededException exceeded) {
            LOGGER.info("Returning a job that is not short: {}, cause={}", describeAttempt(), exceeded.getMessage());
            reportAndRelease(
                    createReport(ReportAttemptRequest.Outcome.INTERRUPTED, checkpoint, ""),
                    AssignmentEnd.Reason.NEEDS_SLOT);
        } else if (isAborted) {
            reportInterruption(checkpoint);
        } else if (isTransient) {
            if (!isFenced) {
                LOGGER.warn("Attempt interrupted: {}, cause={}", describeAttempt(), cause);
            }
            reportAndRelease(
                    createReport(ReportAttemptRequest.Outcome.INTERRUPTED, checkpoint, cause).toBuilder()
                            .setIsStoreFull(StoreHealth.isStoreFull(error))
                            .build(),
                    isFenced ? AssignmentEnd.Reason.FINISHED : AssignmentEnd.Reason.UNREACHABLE);
        } else {
            LOGGER.error("Attempt failed: {}", describeAttempt(), error);
            reportAndRelease(
                    createReport(ReportAttemptRequest.Outcome.FAILED, checkpoint, error.getCode() + ": " + cause),
                    AssignmentEnd.Reason.FINISHED);
        }
    }

    /** A store that denies the very first request objects to this executor's clock or credentials, not to the job. */
    private boolean isExecutorDenied(MergepoolException error) {
        return error.getCode() == ErrorCode.PERMISSION_DENIED
                && merge != null
                && merge.getProgress().counter() == 0;
    }

    /** The slot is released after the report, because the job's next attempt would fence the checkpoint. */
    private void reportAndRelease(ReportAttemptRequest report, AssignmentEnd.Reason reason) {
        sendReport(report, 1, () -> {
            releaseSlot(reason, report.getFailureCause());
            listener.handleCompletion();
        });
    }

    private ReportAttemptRequest createReport(
            ReportAttemptRequest.Outcome outcome, Checkpoint checkpoint, String cause) {
        MergeRunner.StoreWaits waits = merge == null ? new MergeRunner.StoreWaits(0, 0) : merge.getStoreWaits();
        return ReportAttemptRequest.newBuilder()
                .setDownloadWaitNanos(waits.downloadNanos())
                .setUploadWaitNanos(waits.uploadNanos())
                .setToken(grant.getToken())
                .setOutcome(outcome)
                .setCheckpoint(checkpoint)
                .setFailureCause(cause)
                .setWorkMillis(cause.isEmpty() ? getElapsedMillis() - computeLostMillis(checkpoint) : 0)
                .build();
    }

    /** Returns the slot time of this attempt that the next one repeats, if it resumes at {@code checkpoint}. */
    private long computeLostMillis(Checkpoint checkpoint) {
        if (merge == null || checkpoint.getIsComplete()) {
            return 0;
        }
        boolean hasAdvanced =
                checkpoint.getInputRowCount() > grant.getCheckpoint().getInputRowCount();
        return hasAdvanced ? Math.min(merge.getProgress().startupMillis(), getElapsedMillis()) : getElapsedMillis();
    }

    /** If the owner stays unreachable, it expires the attempt by itself. */
    private void sendReport(ReportAttemptRequest report, int reportCount, Runnable completionHandler) {
        state = State.REPORTING;
        if (reportCount == 1) {
            firstReportNanos = loop.getNanoTime();
        }
        Stream.of(delayTimer, announcementTimer, renewalTimer, stopTimer)
                .filter(Objects::nonNull)
                .forEach(EventLoop.Timer::cancel);
        handleOnLoop(
                owner.reportAttempt(report),
                response -> {
                    if (!response.getIsAccepted() && report.getOutcome() == ReportAttemptRequest.Outcome.COMPLETED) {
                        LOGGER.warn("Result rejected: {}, cause={}", describeAttempt(), response.getRejectionCause());
                    }
                    completionHandler.run();
                },
                error -> {
                    if (error.getCode() == ErrorCode.UNAVAILABLE
                            && reportCount < MAX_REPORT_COUNT
                            && loop.getNanoTime() - firstReportNanos < REPORT_RETRY_TIMEOUT.toNanos()) {
                        loop.schedule(RETRY_DELAY, () -> sendReport(report, reportCount + 1, completionHandler));
                    } else {
                        LOGGER.warn("Cannot report: {}, cause={}", describeAttempt(), error.getMessage());
                        completionHandler.run();
                    }
                });
    }

    private long getElapsedMillis() {
        return (loop.getNanoTime() - grantedAtNanos) / 1_000_000;
    }

    private String describeAttempt() {
        return "tenant=%s, table=%s, shard=%d, job=%s, attempt=%d"
                .formatted(
                        job.getTenantName(),
                        job.getTableName(),
                        job.getShardIndex(),
                        job.getJobId(),
                        grant.getToken().getAttemptNumber());
    }

    private <T> void handleOnLoop(
            CompletableFuture<T> future, Consumer<T> resultHandler, Consumer<MergepoolException> errorHandler) {
        var _ = future.whenComplete((result, error) -> loop.execute(() -> {
            if (error == null) {
                resultHandler.accept(result);
            } else {
                errorHandler.accept(GrpcErrors.toMergepoolException(error));
            }
        }));
    }
}
