package io.mergepool.shard.compaction;

import io.mergepool.protocol.FileMetadata;
import java.util.List;

/**
 * What a merge of some base files would remove.
 *
 * @param smallRunRowCount the rows of all runs but the largest
 * @param rowFraction the removed rows as a fraction of the files' rows
 * @param byteFraction the same for their estimated bytes
 */
record ReclaimableSpace(long smallRunRowCount, long rowCount, double rowFraction, double byteFraction) {
    static ReclaimableSpace estimate(MergePolicy.ShardState state, List<FileMetadata> inputs, long retainedSequence) {
        long totalRowCount = KeyRanges.sumRows(inputs);
        long smallRunRowCount =
                totalRowCount - KeyRanges.sumRows(KeyRanges.groupByRun(inputs).getLast());
        long deadRowCount = -KeyRanges.sumTombstones(inputs);
        double deadBytes = 0;
        for (FileMetadata file : inputs) {
            long hiddenRowCount = state.deadRowCounts().applyAsLong(file.getName());
            deadRowCount += hiddenRowCount;
            deadBytes += (double) file.getSizeBytes()
                    * (file.getSizeSampleRowsCount() == 0
                            ? (double) hiddenRowCount / (double) file.getRowCount()
                            : state.deadSampleFractions().applyAsDouble(file.getName()));
        }
        // A merge removes a dead row only if its successor is an input too, and one run holds each key at most once.
        long supersededRowCount = Math.clamp(deadRowCount, 0, smallRunRowCount);
        long rowCount = supersededRowCount + countDroppableTombstones(state.files(), inputs, retainedSequence);
        double removedFraction =
                (double) rowCount / (double) Math.max(1, Math.max(0, deadRowCount) + KeyRanges.sumTombstones(inputs));
        return new ReclaimableSpace(
                smallRunRowCount,
                rowCount,
                (double) rowCount / (double) totalRowCount,
                removedFraction * deadBytes / (double) KeyRanges.sumBytes(inputs));
    }

    /** Counts only tombstones that a merge of {@code inputs} is certain to drop, so that triggers cannot loop. */
    static long countDroppableTombstones(List<FileMetadata> files, List<FileMetadata> inputs, long retainedSequence) {
        if (KeyRanges.sumTombstones(inputs) == 0) {
            return 0;
        }
        long tombstoneLimit = Math.min(retainedSequence, KeyRanges.computeTombstoneLimit(files, inputs));
        return KeyRanges.sumTombstones(inputs.stream()
                .filter(file -> file.getMaxSequence() < tombstoneLimit)
                .toList());
    }

    /** Returns whether the removed rows or bytes are at least {@code ratio} times the remaining ones. */
    boolean reachesRatio(double ratio) {
        return getDeadFraction() >= ratio / (1 + ratio);
    }

    double getDeadFraction() {
        return Math.max(rowFraction, byteFraction);
    }
}
