package io.mergepool.shard.write;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.protocol.AppliedRows;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.TableEdits;
import io.mergepool.storage.ShardSnapshot;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the files of dropped partitions from the manifest while the store refuses the flush that would do so. The manifest keeps
 * its position, so the next owner applies the drops again before it serves. That replay lacks the dropped rows, so the
 * manifest also stores which of the logged rows were accepted. Event loop only.
 */
public final class EarlyDropApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(EarlyDropApplier.class);

    /** Limits the bitmap in the manifest to 8 MiB. */
    private static final long MAX_LOGGED_ROW_COUNT = 1 << 26;

    private final HostContext context;
    private final OwnedShard shard;
    private List<PartitionTombstone> handledTombstones = List.of();
    private boolean isRunning;

    public EarlyDropApplier(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    public void handleTick() {
        if (isRunning
                || !shard.getApplier().hasUnflushedEdits()
                || context.store.findRefusal().isEmpty()) {
            return;
        }
        long nextSlot = shard.getManifest().getLog().getNextSlot();
        List<Commit> commits = shard.getFlusher().listCommitsUpToLastDrop();
        List<PartitionTombstone> tombstones = TableEdits.collectEdits(commits).tombstones();
        // The flush of a truncation needs no file.
        if (!tombstones.isEmpty()
                && !tombstones.equals(handledTombstones)
                && tombstones.stream().noneMatch(DroppedPartitions::isTruncation)
                && RowSelections.countLoggedRows(commits) <= MAX_LOGGED_ROW_COUNT
                && canEditFiles(nextSlot)) {
            findDroppedFiles(tombstones, RowSelections.concatenateRows(commits), nextSlot);
        }
    }

    private boolean canEditFiles(long nextSlot) {
        return shard.isServing()
                && shard.isLoaded()
                && shard.getManifest().getLog().getNextSlot() == nextSlot;
    }

    private void findDroppedFiles(List<PartitionTombstone> tombstones, AppliedRows appliedRows, long nextSlot) {
        isRunning = true;
        ManifestEdits edits = new ManifestEdits(new TableEdits(List.of(), tombstones));
        List<FileMetadata> files = shard.getManifest().getFilesList();
        context.handleResult(
                context.computeInBackground(() -> {
                    try (ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
                        edits.computeOverlaps(snapshot, files);
                        return edits;
                    }
                }),
                _ -> {
                    isRunning = false;
                    if (canEditFiles(nextSlot)) {
                        handledTombstones = tombstones;
                        removeDroppedFiles(edits, appliedRows, nextSlot);
                    }
                },
                error -> {
                    isRunning = false;
                    LOGGER.warn(
                            "Cannot find the dropped files of {}",
                            StoredManifest.describeShard(shard.getManifest()),
                            error);
                });
    }

    private void removeDroppedFiles(ManifestEdits edits, AppliedRows appliedRows, long nextSlot) {
        if (shard.getManifest().getFilesList().stream().noneMatch(edits::hasOnlyDroppedRows)) {
            return;
        }
        // The installs that are queued already have been committed to the table with the drop.
        var _ = shard.getJobs().getTableEdits().fenceJobs(/* hasOnlyPartitionDrops= */ false);
        Set<String> replacedNames = shard.getFlusher().getReplacedFileNames();
        shard.getManifestWriter()
                .editManifest(
                        manifest -> manifest.getLog().getNextSlot() == nextSlot
                                ? setAppliedRows(edits.applyEdits(manifest, replacedNames), appliedRows)
                                : manifest,
                        () -> {
                            shard.getCollector().addCandidates(KeyRanges.getNames(edits.getRemovedFiles()));
                            var _ = shard.getApplier().removeDroppedFiles(edits.getRemovedFiles());
                        });
    }

    private static Manifest setAppliedRows(Manifest manifest, AppliedRows appliedRows) {
        return SafetyRule.EARLY_DROP_KEEPS_SEQUENCES_OF_REPLAY.isEnforced()
                ? manifest.toBuilder().setAppliedRows(appliedRows).build()
                : manifest;
    }
}
