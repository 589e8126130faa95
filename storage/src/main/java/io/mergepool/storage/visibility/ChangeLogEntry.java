package io.mergepool.storage.visibility;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import java.util.function.IntToLongFunction;

/**
 * The rows that one published batch, or the deferred writes of one page, hid. An entry is linked before its bits are
 * cleared, and unlinked again if there is no reader.
 */
public final class ChangeLogEntry {
    /** The normalized keys of the writes. */
    public final BytesVector keys;
    /** For each key, the location of the row that it superseded, or {@link Segment#NO_LOCATION}. */
    public final long[] hiddenLocations;

    /** Returns the sequence of the write of each key. */
    public final IntToLongFunction getSequence;

    public final ChangeLogPosition end = new ChangeLogPosition();

    public ChangeLogEntry(BytesVector keys, long[] hiddenLocations, IntToLongFunction getSequence) {
        this.getSequence = getSequence;
        this.keys = keys;
        this.hiddenLocations = hiddenLocations;
    }

    long getMemoryBytes() {
        return keys.data().length + (long) (Integer.BYTES + Long.BYTES) * hiddenLocations.length;
    }

    /**
     * Returns an equivalent entry, without the writes that hid no row if those are the majority. A deferred write is searched in
     * every run, and a waiting install retains each entry, so it would otherwise hold one copy of the key per run.
     */
    ChangeLogEntry removeIneffectiveWrites() {
        int effectiveCount = 0;
        for (long location : hiddenLocations) {
            effectiveCount += location == Segment.NO_LOCATION ? 0 : 1;
        }
        if (2 * effectiveCount >= hiddenLocations.length) {
            return this;
        }
        ColumnBuilder selectedKeys = new ColumnBuilder(true, effectiveCount);
        long[] locations = new long[effectiveCount];
        long[] sequences = new long[effectiveCount];
        for (int index = 0; index < hiddenLocations.length; index++) {
            if (hiddenLocations[index] != Segment.NO_LOCATION) {
                locations[selectedKeys.getRowCount()] = hiddenLocations[index];
                sequences[selectedKeys.getRowCount()] = getSequence.applyAsLong(index);
                selectedKeys.appendBytes(keys.data(), keys.getStart(index), keys.getEnd(index));
            }
        }
        return new ChangeLogEntry((BytesVector) selectedKeys.build(), locations, index -> sequences[index]);
    }
}
