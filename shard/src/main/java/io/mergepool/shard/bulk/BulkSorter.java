package io.mergepool.shard.bulk;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.BulkReservation;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.MergeJob;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.GroupLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the pool sort the rows of a shard's reservation, and logs an abort record once its staged files are deleted. All durable
 * state is in the manifest, so the next owner continues. Event loop only.
 */
public final class BulkSorter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkSorter.class);
    private static final Duration ABORT_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private final GroupLog log;

    /** The reservations up to this begin slot have ended, although the durable manifest may still have one. */
    private long endedBeginSlot = -1;

    /** Whether rows are being filtered, or the result of that is being stored. */
    private boolean isBusy;

    private boolean isReportingProgress;
    private boolean isCheckingAbort;
    private long lastAbortCheckNanos;

    public BulkSorter(HostContext context, OwnedShard shard, GroupLog log) {
        this.context = context;
        this.shard = shard;
        this.log = log;
        this.lastAbortCheckNanos = context.loop.getNanoTime();
    }

    /** Returns whether the object {@code name} is a delta file or a sorted file that the reservation needs. */
    public boolean isInUse(String name) {
        Manifest manifest = shard.getManifest();
        return manifest.hasBulk()
                && (name.startsWith(BulkManifests.getDeltaPrefix(manifest))
                        || KeyRanges.getNames(manifest.getBulk().getSortedFilesList())
                                .contains(name));
    }

    /** Call it before the edit that removes or replaces the reservation. */
    void cancelSort() {
        if (shard.getManifest().hasBulk()) {
            endedBeginSlot = shard.getManifest().getBulk().getBeginSlot();
            shard.getJobs().removeBulkJob();
        }
    }

    private boolean isOpen(BulkReservation reservation) {
        return shard.isServing() && reservation.getBeginSlot() > endedBeginSlot;
    }

    public void handleTick() {
        BulkReservation reservation = shard.getManifest().getBulk();
        if (!shard.getManifest().hasBulk() || !isOpen(reservation)) {
            return;
        }
        if (!isCheckingAbort && context.hasElapsed(lastAbortCheckNanos, ABORT_CHECK_INTERVAL)) {
            abortIfUnstaged(reservation);
            reportProgress(reservation);
        }
        if (isBusy
                || reservation.getIsSorted()
                || !reservation.getFailureCause().isEmpty()) {
            return;
        }
        Optional<JobStatus> job = shard.getJobs().findBulkJob().map(MergeJob::getStatus);
        if (job.isEmpty() && shard.isLoaded()) {
            startSort(reservation);
        } else if (job.isPresent() && job.get().getState() == JobStatus.State.QUARANTINED) {
            storeFailure(job.get().getFailureCause());
        }
    }

    private void startSort(BulkReservation reservation) {
        isBusy = true;
        context.handleResult(
                new StagedRowFilter(context, shard, () -> isOpen(reservation)).filterFiles(),
                files -> {
                    isBusy = false;
                    if (isOpen(reservation) && files.isEmpty()) {
                        storeResult(manifest -> BulkManifests.recordSortedFiles(manifest, List.of()));
                    } else if (isOpen(reservation)) {
                        shard.getJobs().addBulkJob(files);
                    }
                },
                error -> {
                    if (isOpen(reservation) && !MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE)) {
                        storeFailure(error.toString());
                    } else {
                        LOGGER.warn(
                                "Cannot filter the staged rows of {}",
                                StoredManifest.describeShard(shard.getManifest()),
                                error);
                        context.scheduleTask(RETRY_DELAY, () -> isBusy = false);
                    }
                });
    }

    private void storeFailure(String cause) {
        storeResult(manifest -> manifest.toBuilder()
                .setBulk(manifest.getBulk().toBuilder().setFailureCause(cause))
                .build());
    }

    private void storeResult(UnaryOperator<Manifest> edit) {
        isBusy = true;
        shard.getManifestWriter().editManifest(edit, () -> isBusy = false);
    }

    /** The leader orders the abort record against a commit record in flight, and the later one has no effect. */
    private void abortIfUnstaged(BulkReservation reservation) {
        isCheckingAbort = true;
        CompletableFuture<?> check = context.store
                .getAttributes(reservation.getRows().getFiles(0).getName())
                .thenCompose(attributes -> attributes.isPresent() || !isOpen(reservation)
                        ? CompletableFuture.completedFuture(null)
                        : log.commitRecord(
                                shard.getStreamIndex(),
                                createRecord(BulkStep.newBuilder().setAbortedBeginSlot(reservation.getBeginSlot())),
                                _ -> {}));
        // The next check repeats a call that has failed.
        context.handleResult(check.exceptionally(_ -> null), _ -> {
            isCheckingAbort = false;
            lastAbortCheckNanos = context.loop.getNanoTime();
        });
    }

    /** Reports nothing while the job waits for the pool, so that other statements then stop waiting for this one. */
    private void reportProgress(BulkReservation reservation) {
        boolean isJobRunning = shard.getJobs()
                .findBulkJob()
                .map(job -> job.getStatus().getState())
                .filter(state -> state == JobStatus.State.RUNNING || state == JobStatus.State.INSTALLING)
                .isPresent();
        if (!isReportingProgress && (isBusy || isJobRunning)) {
            isReportingProgress = true;
            CommitRequest report =
                    createRecord(BulkStep.newBuilder().setProgressingBeginSlot(reservation.getBeginSlot()));
            context.handleResult(
                    log.commitRecord(shard.getStreamIndex(), report, _ -> {}).exceptionally(_ -> null),
                    _ -> isReportingProgress = false);
        }
    }

    private CommitRequest createRecord(BulkStep.Builder step) {
        CommitRequest.Builder request = CommitRequest.newBuilder();
        request.getRecordBuilder().setTenantName(shard.getTenantName());
        request.addWritesBuilder()
                .setTableId(shard.getId().getTableId())
                .addBatchesBuilder()
                .setShardIndex(shard.getId().getShardIndex())
                .setBulk(step);
        return request.build();
    }
}
