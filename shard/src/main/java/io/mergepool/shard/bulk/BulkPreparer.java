package io.mergepool.shard.bulk;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.MergePlanner;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.write.FileReservation;
import io.mergepool.storage.file.BaseFileMemory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the leader's demand for the commit record of a bulk commit in one shard. Before it grants the record, it obtains all that
 * applying it needs, so that the record itself costs one manifest swap and no store space:
 *
 * <ol>
 *   <li>It reserves the sorted runs and the metadata of the new files.
 *   <li>It flushes the shard once. Later rows stay in memory and in the log, so they make no step invalid.
 *   <li>It stores the files of the {@link HiddenVersionWriter}, and reserves those too.
 *   <li>It opens the next epoch's table, while queries still read this one.
 * </ol>
 *
 * <p>The leader repeats its demand in every fetch, and each repetition starts the next step. Event loop only.
 */
public final class BulkPreparer {
    /** Longer than a sender takes to repeat a record that has timed out at the leader, and shorter than after a refusal. */
    private static final Duration RETENTION_WITHOUT_DEMAND = Duration.ofMillis(2500);

    /** Of one commit on one node. Hundreds of comparisons at once would delay the renewal of the node's lease. */
    private static final int MAX_RUNNING_STEP_COUNT = 16;

    /** Lasts from the first demand to the end of the reopening, or until the demands have ended without a commit record. */
    private static final class Preparation {
        boolean isCommitted;
        boolean isReopening;
        boolean hasSuspendedFlushes;

        /** The reservation for which the shard was flushed. The next one can be demanded before the preparation has ended. */
        long flushedBeginSlot = -1;

        long reservedVersion = -1;
        List<FileMetadata> prefetchedFiles = List.of();

        /** Completes when the prefetched table is no longer needed. */
        CompletableFuture<Void> prefetchEnd = CompletableFuture.completedFuture(null);

        @Nullable
        MergepoolException failure;
    }

    private final HostContext context;
    private final OwnedShard shard;
    private final FileReservation files;
    private @Nullable Preparation preparation;
    private boolean isStepRunning;
    private int demandCount;
    private long lastDemandNanos;

    public BulkPreparer(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.files = shard.getBacklog().createFileReservation();
    }

    /** Returns whether further rows leave the preparation as it is. */
    public boolean hasSuspendedFlushes() {
        return preparation != null && preparation.hasSuspendedFlushes;
    }

    /** What is prepared remains until {@link #removeDemand}. */
    public void addDemand() {
        demandCount++;
    }

    /** Call it once the demand's record is refused, or the shard has received it. */
    public void removeDemand() {
        demandCount--;
        lastDemandNanos = context.loop.getNanoTime();
    }

    /**
     * Returns whether the commit record of {@code beginSlot} is granted. Throws a MergepoolException if it is refused.
     *
     * @param preparers of all shards of this node that the record has
     */
    public static boolean prepareCommit(List<BulkPreparer> preparers, long beginSlot) {
        if (!preparers.stream().allMatch(preparer -> preparer.hasSortedFiles(beginSlot))) {
            return false;
        }
        preparers.forEach(BulkPreparer::checkPreparation);
        FileReservation.reserveFiles(
                preparers.stream().map(preparer -> preparer.files).toList(), preparers.getFirst()::sumReclaimableBytes);
        boolean isPrepared = true;
        long runningCount =
                preparers.stream().filter(preparer -> preparer.isStepRunning).count();
        for (BulkPreparer preparer : preparers) {
            boolean wasRunning = preparer.isStepRunning;
            isPrepared &= preparer.continuePreparation(beginSlot, runningCount);
            runningCount += preparer.isStepRunning && !wasRunning ? 1 : 0;
        }
        return isPrepared;
    }

    /** The coordinator may have read the sorted files from a swap whose response is still in flight. */
    private boolean hasSortedFiles(long beginSlot) {
        return BulkManifests.hasReservation(shard.getManifest(), beginSlot)
                && shard.getManifest().getBulk().getIsSorted();
    }

    private Preparation getPreparation() {
        if (preparation == null) {
            preparation = new Preparation();
        }
        return preparation;
    }

    /** Throws if the store refuses writes, the shard is unloaded or a step has failed, and otherwise updates the size of the files to reserve. */
    private void checkPreparation() {
        Preparation current = getPreparation();
        shard.getLog().findStoreRefusal().ifPresent(cause -> {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The object store refuses writes: " + cause);
        });
        try {
            shard.getBacklog().checkLoaded();
        } catch (MergepoolException error) {
            throw BulkCommit.createNotReadyError(error);
        }
        MergepoolException failure = current.failure;
        if (failure != null) {
            current.failure = null;
            throw failure.getCode() == ErrorCode.CORRUPT_DATA ? failure : BulkCommit.createNotReadyError(failure);
        }
        Manifest manifest = shard.getManifest();
        if (manifest.getVersion() != current.reservedVersion) {
            current.reservedVersion = manifest.getVersion();
            List<FileMetadata> committedFiles =
                    BulkManifests.commitReservation(manifest).getFilesList();
            MergePlanner planner = shard.getJobs().getPlanner();
            files.setNeededSize(
                    planner.countExtraRuns(committedFiles) - planner.countExtraRuns(manifest.getFilesList()),
                    BaseFileMemory.estimateFileBytes(committedFiles)
                            - BaseFileMemory.estimateFileBytes(manifest.getFilesList()));
        }
    }

    /** Returns the most file metadata that merges of the tenant's shards can free on this node. */
    private long sumReclaimableBytes() {
        return shard.listTenantShards().stream()
                .mapToLong(BulkPreparer::estimateReclaimableBytes)
                .sum();
    }

    /** Each un-compacted row may supersede a stored one. A merge of small files frees metadata without removing a row. */
    private static long estimateReclaimableBytes(OwnedShard shard) {
        List<FileMetadata> baseFiles = KeyRanges.selectFiles(shard.getManifest().getFilesList(), FileKind.BASE);
        long deadRowCount = shard.getBacklog().getRowCount()
                + shard.getTable().getDeadRowCounts().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
        double deadFraction = Math.min(1, (double) deadRowCount / Math.max(1, KeyRanges.sumRows(baseFiles)));
        return shard.getBacklog().estimateRowKeyBytes()
                + shard.getBacklog().estimateRemovedFileBytes()
                + Math.max(
                        (long) (deadFraction * BaseFileMemory.estimateFileBytes(baseFiles)),
                        BaseFileMemory.estimateFileBytes(
                                shard.getJobs().getPlanner().listActiveInputs()));
    }

    /**
     * Returns whether every step is done, and otherwise starts the next one.
     *
     * @param runningCount the steps of other shards, the end of each of which repeats the demand
     */
    private boolean continuePreparation(long beginSlot, long runningCount) {
        Preparation current = getPreparation();
        if (isStepRunning) {
            return false;
        }
        if (current.flushedBeginSlot != beginSlot) {
            current.flushedBeginSlot = beginSlot;
            current.hasSuspendedFlushes = true;
            CompletableFuture<Void> flush = new CompletableFuture<>();
            shard.getApplier()
                    .runAfterDeliveries(() -> HostContext.forwardOutcome(
                            current.equals(preparation)
                                    ? shard.getFlusher().suspendFlushes()
                                    : CompletableFuture.completedFuture(null),
                            flush));
            runStep(current, flush);
        } else if (shard.getFlusher().isFlushing() || runningCount >= MAX_RUNNING_STEP_COUNT) {
            return false;
        } else if (BulkManifests.hasUncomparedRows(shard.getManifest())) {
            if (runningCount > 0 && !HiddenVersionWriter.hasFreeMemory(context)) {
                return false;
            }
            runStep(current, HiddenVersionWriter.storeRepeatedFiles(context, shard, () -> current.equals(preparation)));
        } else {
            prefetchTable(current);
        }
        return !isStepRunning;
    }

    private void runStep(Preparation current, CompletableFuture<Void> step) {
        isStepRunning = true;
        context.handleResult(step, _ -> finishStep(), error -> {
            current.failure = GrpcErrors.toMergepoolException(error);
            finishStep();
        });
    }

    private void finishStep() {
        isStepRunning = false;
        shard.getLog().requestFetch();
    }

    /** A table without delta files opens without a search for keys. */
    private void prefetchTable(Preparation current) {
        Manifest committed = BulkManifests.commitReservation(shard.getManifest());
        if (committed.getFilesList().equals(current.prefetchedFiles)
                || KeyRanges.selectFiles(committed.getFilesList(), FileKind.DELTA)
                        .isEmpty()) {
            return;
        }
        CompletableFuture<Void> previousEnd = current.prefetchEnd;
        current.prefetchEnd = new CompletableFuture<>();
        current.prefetchedFiles = committed.getFilesList();
        previousEnd.complete(null);
        CompletableFuture<Void> opening = shard.prefetchTable(committed, current.prefetchEnd);
        Set<String> names = KeyRanges.getNames(committed.getFilesList());
        names.add(committed.getVisibility().getName());
        shard.getCollector().pinFiles(names, CompletableFuture.allOf(opening, current.prefetchEnd));
        runStep(current, opening);
    }

    /** Runs {@code install} once no prefetched table waits for the commit record, because it would make that table useless. */
    public void runAfterPrefetch(Runnable install) {
        if (preparation == null || preparation.prefetchEnd.isDone()) {
            install.run();
        } else {
            context.handleResult(preparation.prefetchEnd, _ -> runAfterPrefetch(install));
        }
    }

    void handleCommitRecord() {
        if (preparation != null) {
            preparation.isCommitted = true;
        }
    }

    /** Swaps in the {@code edit} of the commit record, and opens the shard again. A replayed record has no preparation. */
    void commitFiles(UnaryOperator<Manifest> edit) {
        // The shard's backlog counts the live files in the same task.
        shard.getManifestWriter().editManifest(edit, files::releaseFiles);
        if (preparation != null) {
            preparation.isReopening = true;
        }
        context.handleResult(shard.reopenShard(/* isAdmitted= */ preparation != null), _ -> endPreparation());
    }

    public void handleTick() {
        if (preparation != null
                && !preparation.isCommitted
                && demandCount == 0
                && context.hasElapsed(lastDemandNanos, RETENTION_WITHOUT_DEMAND)) {
            endPreparation();
        }
    }

    /** The leader may still use a grant, and a flush would make the next owner compare versions again after the record. */
    public void handleRelease() {
        if (preparation != null && !preparation.isReopening) {
            if (preparation.hasSuspendedFlushes && shard.getSchema().versioning() != null) {
                shard.getFlusher().cancelFlushes();
            }
            endPreparation();
        }
    }

    private void endPreparation() {
        if (preparation != null) {
            preparation.prefetchEnd.complete(null);
            preparation = null;
            files.releaseFiles();
            shard.getFlusher().resumeFlushes();
        }
    }
}
