package io.mergepool.storage.visibility;

import io.mergepool.format.vector.BytesVector;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one published batch, or the deferred writes of one page, hid. Entries link forward only, so the garbage
 * collector frees those that precede every open snapshot. An entry is linked before its bits are cleared, and unlinked
 * again if there is no reader.
 */
public final class ChangeLogEntry {
    /** The normalized keys of the writes. */
    public final BytesVector keys;
    /** For each key, the location of the row that it superseded, or {@link Segment#NO_LOCATION}. */
    public final long[] hiddenLocations;

    /** Returns the sequence of the write of each key. */
    public final IntToLongFunction getSequence;

    public volatile @Nullable ChangeLogEntry next;

    public ChangeLogEntry(BytesVector keys, long[] hiddenLocations, IntToLongFunction getSequence) {
        this.getSequence = getSequence;
        this.keys = keys;
        this.hiddenLocations = hiddenLocations;
    }

    public static ChangeLogEntry createEmpty() {
        return new ChangeLogEntry(new BytesVector(new byte[0], new int[1], null, null), new long[0], _ -> 0);
    }
}
