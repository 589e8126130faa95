package io.mergepool.shard.bulk;

import static com.google.common.base.Preconditions.checkState;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkReservation;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.StagedRows;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ownership.StoredManifest;
import java.util.List;

/** The manifest edits of a bulk commit. */
public final class BulkManifests {
    private BulkManifests() {}

    /**
     * Returns whether the rows of the reservation get their sequences at the commit record. With a version column they cannot,
     * because they would then hide the higher versions that were written meanwhile.
     */
    private static boolean defersSequences(Manifest manifest, StagedRows rows) {
        return rows.getIsBlind()
                && !manifest.getSchema().hasVersioning()
                && SafetyRule.BLIND_BULK_ROWS_FOLLOW_EARLIER_WRITES.isEnforced();
    }

    static long countReservedSequences(Manifest manifest, StagedRows rows) {
        return defersSequences(manifest, rows) ? 0 : KeyRanges.sumRows(rows.getFilesList());
    }

    /** Returns the first sequence of the staged rows, or Long.MAX_VALUE if {@code manifest} has no reservation. */
    public static long getFirstReservedSequence(Manifest manifest) {
        return manifest.hasBulk() ? manifest.getBulk().getRows().getFiles(0).getMinSequence() : Long.MAX_VALUE;
    }

    static long getLastReservedSequence(Manifest manifest) {
        return manifest.getBulk().getRows().getFilesList().getLast().getMaxSequence();
    }

    /** Returns the prefix of the delta files that the owner writes for the reservation. */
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

    /** Gives {@code rows} the sequences after flushed_sequence. It replaces an earlier reservation, which no leader would commit. */
    static Manifest reserveSequences(Manifest manifest, long beginSlot, StagedRows rows) {
        long offset = manifest.getFlushedSequence();
        StagedRows.Builder reserved = rows.toBuilder();
        reserved.getFilesBuilderList()
                .forEach(file -> file.setMinSequence(offset + file.getMinSequence())
                        .setMaxSequence(offset + file.getMaxSequence()));
        return manifest.toBuilder()
                .setBulk(BulkReservation.newBuilder().setBeginSlot(beginSlot).setRows(reserved))
                .setFlushedSequence(offset + countReservedSequences(manifest, rows))
                .build();
    }

    /** Stores the {@code outputs} of the reservation's job as one run. */
    public static Manifest recordSortedFiles(Manifest manifest, List<FileMetadata> outputs) {
        checkState(manifest.hasBulk() && !manifest.getBulk().getIsSorted(), "No reservation waits for sorted files");
        Manifest.Builder result = manifest.toBuilder();
        result.getBulkBuilder().setIsSorted(true).addAllSortedFiles(outputs);
        outputs.forEach(output -> result.setLastRunId(Math.max(result.getLastRunId(), output.getRunId())));
        return result.build();
    }

    /** @param repeatedFiles the result of the {@link HiddenVersionWriter} */
    static Manifest commitReservation(Manifest manifest, List<FileMetadata> repeatedFiles) {
        if (defersSequences(manifest, manifest.getBulk().getRows())) {
            return appendSortedFiles(manifest);
        }
        Manifest.Builder result =
                TombstoneRetention.restartRetention(manifest, getFirstReservedSequence(manifest)).toBuilder()
                        .clearBulk()
                        .addAllFiles(manifest.getBulk().getSortedFilesList());
        // Such a checkpoint claims to reflect the reserved sequences.
        if (manifest.getVisibility().getMaxSequence() >= getFirstReservedSequence(manifest)) {
            result.clearVisibility();
        }
        Manifest committed = result.build();
        for (FileMetadata file : repeatedFiles) {
            committed = StoredManifest.addDeltaFile(committed, file);
        }
        return committed;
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
