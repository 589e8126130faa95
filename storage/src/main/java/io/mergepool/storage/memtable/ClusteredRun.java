package io.mergepool.storage.memtable;

import io.mergepool.storage.visibility.SequenceRanges;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClusteredRows} of a range of sequences, as one version of {@link Memtable} has them. Immutable.
 *
 * @param index the rows that no install has removed, in the order of {@code rows}
 * @param sequenceCount the sequences of the range that no install has removed, those of omitted rows included
 * @param retainedBits one bit for each row of the index; null if it has every row
 */
@SuppressWarnings("ArrayRecordComponent")
public record ClusteredRun(MemoryRun index, ClusteredRows rows, long sequenceCount, long @Nullable [] retainedBits) {
    /** Returns the run without the rows that are not among {@code sequences}. */
    ClusteredRun retainRows(SequenceRanges sequences) {
        long remainingCount =
                sequences.intersectRange(index.startSequence, index.endSequence).countSequences();
        if (remainingCount == sequenceCount) {
            return this;
        }
        long[] remainingBits = new long[rows.visibleBits.length];
        int position = 0;
        for (int rowIndex = 0; rowIndex < rows.rowCount && remainingCount > 0; rowIndex++) {
            if ((retainedBits == null || (retainedBits[rowIndex >>> 6] & 1L << rowIndex) != 0)
                    && sequences.containsSequence(index.getSequence(position++))) {
                remainingBits[rowIndex >>> 6] |= 1L << rowIndex;
            }
        }
        return new ClusteredRun(index.retainRows(sequences), rows, remainingCount, remainingBits);
    }

    /** Returns the number of retained rows that are visible in the latest state. */
    int countVisibleRows() {
        int count = 0;
        for (int wordIndex = 0; wordIndex < rows.visibleBits.length; wordIndex++) {
            count += Long.bitCount(rows.visibleBits[wordIndex] & (retainedBits == null ? -1 : retainedBits[wordIndex]));
        }
        return count;
    }
}
