package io.mergepool.storage.visibility;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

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
        int[] indexes = IntStream.range(0, hiddenLocations.length)
                .filter(index -> hiddenLocations[index] != Segment.NO_LOCATION)
                .toArray();
        if (2 * indexes.length >= hiddenLocations.length) {
            return this;
        }
        ColumnBuilder selectedKeys = new ColumnBuilder(true, indexes.length);
        for (int index : indexes) {
            selectedKeys.appendBytes(keys.data(), keys.getStart(index), keys.getEnd(index));
        }
        long[] sequences = IntStream.of(indexes).mapToLong(getSequence).toArray();
        return new ChangeLogEntry(
                (BytesVector) selectedKeys.build(),
                IntStream.of(indexes).mapToLong(index -> hiddenLocations[index]).toArray(),
                index -> sequences[index]);
    }
}
