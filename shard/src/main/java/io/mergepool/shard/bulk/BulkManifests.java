package io.mergepool.shard.bulk;

import static com.google.common.base.Preconditions.checkState;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkOverlap;
import io.mergepool.protocol.BulkReservation;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.SequenceRange;
import io.mergepool.protocol.StagedRows;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.TombstoneRetention;
import java.util.List;

/** The manifest edits of a bulk commit. */
public final class BulkManifests {
    private BulkManifests() {}

    /**
     * Returns whether the rows of the reservation get their sequences at the commit record. With a version column they cannot,
     * because they would then hide the higher versions that were written meanwhile.
     */
    private static boolean defersSequences(boolean hasVersionColumn, StagedRows rows) {
        return rows.getIsBlind() && !hasVersionColumn && SafetyRule.BLIND_BULK_ROWS_FOLLOW_EARLIER_WRITES.isEnforced();
    }

    public static long countReservedSequences(boolean hasVersionColumn, StagedRows rows) {
        return defersSequences(hasVersionColumn, rows) ? 0 : KeyRanges.sumRows(rows.getFilesList());
    }

    /** Returns the first sequence of the staged rows, or Long.MAX_VALUE if {@code manifest} has no reservation. */
    public static long getFirstReservedSequence(Manifest manifest) {
        return manifest.hasBulk() ? manifest.getBulk().getRows().getFiles(0).getMinSequence() : Long.MAX_VALUE;
    }

    static long getLastReservedSequence(Manifest manifest) {
        return manifest.getBulk().getRows().getFilesList().getLast().getMaxSequence();
    }

    /** Returns the prefix of the files that the owner writes for the reservation. */
    static String getDeltaPrefix(Manifest manifest) {
        return BucketLayout.getEpochPrefix(manifest.getShard(), manifest.getEpoch()) + "bulk-"
                + manifest.getBulk().getBeginSlot() + (manifest.getBulk().getIsSorted() ? "-repeated/" : "/");
    }

    static String createDeltaName(HostContext context, Manifest manifest) {
        return getDeltaPrefix(manifest) + context.createUniqueName() + ".delta";
    }

    static boolean hasReservation(Manifest manifest, long beginSlot) {
        return manifest.hasBulk() && manifest.getBulk().getBeginSlot() == beginSlot;
    }

    /** Gives {@code rows} the sequences after {@code lastSequence}. It replaces an earlier reservation, which no leader would commit. */
    public static Manifest reserveSequences(Manifest manifest, long beginSlot, StagedRows rows, long lastSequence) {
        StagedRows.Builder reserved = rows.toBuilder();
        reserved.getFilesBuilderList()
                .forEach(file -> file.setMinSequence(lastSequence + file.getMinSequence())
                        .setMaxSequence(lastSequence + file.getMaxSequence()));
        long reservedCount = countReservedSequences(manifest.getSchema().hasVersioning(), rows);
        // A flush that ends with a truncation has rows from after the begin record.
        return removeReservation(manifest, beginSlot - 1).toBuilder()
                .setBulk(BulkReservation.newBuilder().setBeginSlot(beginSlot).setRows(reserved))
                .setFlushedSequence(Math.max(manifest.getFlushedSequence(), lastSequence + reservedCount))
                .build();
    }

    /** Removes the reservation and the failure, unless they belong to a begin record after {@code beginSlot}. */
    public static Manifest removeReservation(Manifest manifest, long beginSlot) {
        Manifest.Builder result = manifest.toBuilder();
        if (manifest.getBulk().getBeginSlot() <= beginSlot) {
            result.clearBulk();
        }
        if (manifest.getBulkFailure().getBeginSlot() <= beginSlot) {
            result.clearBulkFailure();
        }
        return result.build();
    }

    static boolean hasFailure(Manifest manifest, long beginSlot) {
        return manifest.hasBulkFailure() && manifest.getBulkFailure().getBeginSlot() == beginSlot;
    }

    /** Stores the {@code outputs} of the reservation's job as one run. */
    public static Manifest recordSortedFiles(Manifest manifest, List<FileMetadata> outputs) {
        checkState(manifest.hasBulk() && !manifest.getBulk().getIsSorted(), "No reservation waits for sorted files");
        Manifest.Builder result = manifest.toBuilder();
        result.getBulkBuilder().setIsSorted(true).addAllSortedFiles(outputs);
        outputs.forEach(output -> result.setLastRunId(Math.max(result.getLastRunId(), output.getRunId())));
        return result.build();
    }

    /** Returns whether the {@link HiddenVersionWriter} has yet to compare the sorted rows with some of the flushed ones. */
    static boolean hasUncomparedRows(Manifest manifest) {
        return manifest.getSchema().hasVersioning()
                && manifest.getBulk().getSortedFilesCount() > 0
                && manifest.getFlushedSequence() > getLastReservedSequence(manifest)
                && manifest.getFlushedSequence() != manifest.getBulk().getComparedSequence()
                && SafetyRule.BULK_COMMIT_REPEATS_HIDDEN_VERSIONS.isEnforced();
    }

    /** Stores the {@code files} that the {@link HiddenVersionWriter} has written for {@code compared}, if its reservation remains. */
    static Manifest recordRepeatedFiles(Manifest manifest, Manifest compared, List<FileMetadata> files) {
        if (!hasReservation(manifest, compared.getBulk().getBeginSlot())) {
            return manifest;
        }
        Manifest.Builder result = manifest.toBuilder();
        result.getBulkBuilder()
                .clearRepeatedFiles()
                .addAllRepeatedFiles(files)
                .setComparedSequence(compared.getFlushedSequence());
        return result.build();
    }

    /** Makes the files of the reservation live. The result lacks the repeated files while {@link #hasUncomparedRows}. */
    static Manifest commitReservation(Manifest manifest) {
        BulkReservation reservation = manifest.getBulk();
        if (defersSequences(manifest.getSchema().hasVersioning(), reservation.getRows())) {
            return appendSortedFiles(manifest);
        }
        Manifest.Builder result =
                TombstoneRetention.restartRetention(manifest, getFirstReservedSequence(manifest)).toBuilder()
                        .clearBulk()
                        .addAllFiles(reservation.getSortedFilesList());
        // Such a checkpoint claims to reflect the reserved sequences.
        if (manifest.getVisibility().getMaxSequence() >= getFirstReservedSequence(manifest)) {
            result.clearVisibility();
        }
        if (!hasUncomparedRows(manifest)) {
            long runId = manifest.getLastRunId() + 1;
            for (FileMetadata file : reservation.getRepeatedFilesList()) {
                result.addFiles(file.toBuilder().setRunId(runId))
                        .setLastRunId(runId)
                        .setFlushedSequence(file.getMaxSequence());
            }
        }
        return result.build();
    }

    /** Like {@link #commitReservation}, for a manifest that lacks entries before the record in {@code commitSlot}. */
    static Manifest commitWithOverlap(Manifest manifest, long commitSlot) {
        Manifest committed = commitReservation(manifest);
        BulkOverlap.Builder overlap = BulkOverlap.newBuilder()
                .setBeginSlot(manifest.getBulk().getBeginSlot())
                .setCommitSlot(commitSlot);
        StagedRows rows = manifest.getBulk().getRows();
        if (rows.getIsBlind() && manifest.getSchema().hasVersioning()) {
            overlap.addLaterSequencesBuilder()
                    .setMinSequence(getFirstReservedSequence(manifest))
                    .setMaxSequence(getLastReservedSequence(manifest));
        }
        // These are the sorted files with their offset, or the repeated ones.
        if (rows.getIsBlind() && committed.getFlushedSequence() > manifest.getFlushedSequence()) {
            overlap.addLaterSequencesBuilder()
                    .setMinSequence(manifest.getFlushedSequence() + 1)
                    .setMaxSequence(committed.getFlushedSequence());
        }
        // The unflushed rows get new sequences, which may end below a requested one.
        return committed.toBuilder()
                .setBulkOverlap(overlap)
                .setFullMergeTargetSequence(
                        Math.min(committed.getFullMergeTargetSequence(), committed.getFlushedSequence()))
                .build();
    }

    /** Returns whether the files of the record in {@code commitSlot} are live already. */
    static boolean hasOverlap(Manifest manifest, long commitSlot) {
        return manifest.hasBulkOverlap() && manifest.getBulkOverlap().getCommitSlot() == commitSlot;
    }

    /** Returns the first sequence of a tombstone that a replay may need to leave out an earlier row, or Long.MAX_VALUE. */
    public static long getFirstOverlapSequence(Manifest manifest) {
        return manifest.getBulkOverlap().getLaterSequencesList().stream()
                .mapToLong(SequenceRange::getMinSequence)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Makes the sorted files live, with the sequences after flushed_sequence. */
    private static Manifest appendSortedFiles(Manifest manifest) {
        long offset = manifest.getFlushedSequence() + 1 - getFirstReservedSequence(manifest);
        Manifest.Builder result =
                manifest.toBuilder().clearBulk().setFlushedSequence(getLastReservedSequence(manifest) + offset);
        for (FileMetadata file : manifest.getBulk().getSortedFilesList()) {
            result.addFiles(file.toBuilder()
                    .setSequenceOffset(offset)
                    .setMinSequence(file.getMinSequence() + offset)
                    .setMaxSequence(file.getMaxSequence() + offset));
        }
        return result.build();
    }
}
