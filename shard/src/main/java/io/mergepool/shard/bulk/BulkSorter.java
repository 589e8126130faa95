package io.mergepool.shard.bulk;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.BulkFailure;
import io.mergepool.protocol.BulkReservation;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.MergeJob;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.GroupLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

    /** A bulk commit fails once the store has refused its owner's writes for this long. */
    private static final Duration STORE_REFUSAL_TIMEOUT = Duration.ofSeconds(2);

    /** It also fails once the store had no space for this many attempts in a row. */
    private static final int MAX_FULL_STORE_REPORT_COUNT = 2;

    private final HostContext context;
    private final OwnedShard shard;
    private final GroupLog log;

    /** The reservations up to this begin slot have ended, although the durable manifest may still have one. */
    private long endedBeginSlot = -1;

    /** The slot of the last begin record, whose reservation enters the manifest with the next flush. */
    private long lastBeginSlot;

    /** The begin slot of the last failure, which the durable manifest may still lack. */
    private long failedBeginSlot;

    private long lastUnrefusedNanos;

    /** Whether rows are being filtered, or the result of that is being stored. */
    private boolean isBusy;

    private boolean isReportingProgress;
    private boolean isCheckingAbort;
    private long lastAbortCheckNanos;

    public BulkSorter(HostContext context, OwnedShard shard, GroupLog log) {
        this.context = context;
        this.shard = shard;
        this.log = log;
        Manifest manifest = shard.getManifest();
        this.lastBeginSlot = manifest.hasBulk() ? manifest.getBulk().getBeginSlot() : -1;
        this.failedBeginSlot =
                manifest.hasBulkFailure() ? manifest.getBulkFailure().getBeginSlot() : -1;
        this.lastAbortCheckNanos = context.loop.getNanoTime();
        this.lastUnrefusedNanos = lastAbortCheckNanos;
    }

    /** Returns whether the object {@code name} is a file that the reservation needs. */
    public boolean isInUse(String name) {
        Manifest manifest = shard.getManifest();
        return manifest.hasBulk()
                && (name.startsWith(BulkManifests.getDeltaPrefix(manifest))
                        || Stream.concat(
                                        manifest.getBulk().getSortedFilesList().stream(),
                                        manifest.getBulk().getRepeatedFilesList().stream())
                                .anyMatch(file -> file.getName().equals(name)));
    }

    /** Call it when the record is received, which is before its flush. */
    void handleBeginRecord(long slot) {
        endReservations(slot - 1);
        lastBeginSlot = slot;
    }

    /** Call it before the edit that removes or replaces a reservation whose begin slot is at most {@code beginSlot}. */
    void endReservations(long beginSlot) {
        endedBeginSlot = Math.max(endedBeginSlot, beginSlot);
        if (shard.getManifest().getBulk().getBeginSlot() <= endedBeginSlot) {
            shard.getJobs().removeBulkJob();
        }
    }

    private boolean isOpen(long beginSlot) {
        return shard.isServing() && beginSlot > endedBeginSlot;
    }

    private boolean maySort(long beginSlot) {
        return isOpen(beginSlot) && beginSlot != failedBeginSlot;
    }

    public void handleTick() {
        failIfStoreRefuses();
        BulkReservation reservation = shard.getManifest().getBulk();
        long beginSlot = reservation.getBeginSlot();
        if (!shard.getManifest().hasBulk() || !isOpen(beginSlot)) {
            return;
        }
        if (!isCheckingAbort && context.hasElapsed(lastAbortCheckNanos, ABORT_CHECK_INTERVAL)) {
            abortIfUnstaged(reservation);
            reportProgress(reservation);
        }
        if (isBusy || reservation.getIsSorted() || !maySort(beginSlot)) {
            return;
        }
        Optional<MergeJob> job = shard.getJobs().findBulkJob();
        if (job.isEmpty() && shard.isLoaded()) {
            startSort(beginSlot);
        }
        job.ifPresent(sort -> failIfJobCannotEnd(beginSlot, sort));
    }

    private void failIfJobCannotEnd(long beginSlot, MergeJob job) {
        JobStatus status = job.getStatus();
        if (status.getState() == JobStatus.State.QUARANTINED) {
            storeSortFailure(beginSlot, status.getFailureCause());
        } else if (job.getFullStoreReportCount() >= MAX_FULL_STORE_REPORT_COUNT) {
            storeFailure(beginSlot, "The object store refuses writes: " + status.getFailureCause());
        }
    }

    /** The staged files may be what fills the store, and only their coordinator deletes them. */
    private void failIfStoreRefuses() {
        boolean needsSpace =
                maySort(lastBeginSlot) && (isBusy || !BulkManifests.hasReservation(shard.getManifest(), lastBeginSlot));
        Optional<String> refusal = needsSpace ? context.store.findRefusal() : Optional.empty();
        if (refusal.isEmpty()) {
            lastUnrefusedNanos = context.loop.getNanoTime();
        } else if (context.hasElapsed(lastUnrefusedNanos, STORE_REFUSAL_TIMEOUT)) {
            storeFailure(lastBeginSlot, "The object store refuses writes: " + refusal.get());
        }
    }

    private void startSort(long beginSlot) {
        isBusy = true;
        context.handleResult(
                new StagedRowFilter(context, shard, () -> maySort(beginSlot)).filterFiles(),
                files -> {
                    isBusy = false;
                    if (maySort(beginSlot) && files.isEmpty()) {
                        isBusy = true;
                        shard.getManifestWriter()
                                .editManifest(
                                        manifest -> BulkManifests.recordSortedFiles(manifest, List.of()),
                                        () -> isBusy = false);
                    } else if (maySort(beginSlot)) {
                        shard.getJobs().addBulkJob(files);
                    }
                },
                error -> {
                    if (maySort(beginSlot) && !MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE)) {
                        isBusy = false;
                        storeSortFailure(beginSlot, error.toString());
                    } else {
                        LOGGER.warn(
                                "Cannot filter the staged rows of {}",
                                StoredManifest.describeShard(shard.getManifest()),
                                error);
                        context.scheduleTask(RETRY_DELAY, () -> isBusy = false);
                    }
                });
    }

    private void storeSortFailure(long beginSlot, String cause) {
        storeFailure(
                beginSlot,
                "The pool cannot sort the rows of %s: %s"
                        .formatted(StoredManifest.describeShard(shard.getManifest()), cause));
    }

    private void storeFailure(long beginSlot, String cause) {
        failedBeginSlot = beginSlot;
        shard.getManifestWriter()
                .editManifest(
                        manifest -> manifest.toBuilder()
                                .setBulkFailure(BulkFailure.newBuilder()
                                        .setBeginSlot(beginSlot)
                                        .setCause(cause))
                                .build(),
                        () -> {});
    }

    /** The leader orders the abort record against a commit record in flight, and the later one has no effect. */
    private void abortIfUnstaged(BulkReservation reservation) {
        isCheckingAbort = true;
        CompletableFuture<?> check = context.store
                .getAttributes(reservation.getRows().getFiles(0).getName())
                .thenCompose(attributes -> attributes.isPresent() || !isOpen(reservation.getBeginSlot())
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
