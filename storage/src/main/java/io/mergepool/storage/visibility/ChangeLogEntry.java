package io.mergepool.storage.visibility;

import io.mergepool.format.vector.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one published batch hid. Entries link forward only, so the garbage collector frees those that precede
 * every open snapshot. An entry is linked before its bits are cleared, and unlinked again if there is no reader.
 */
public final class ChangeLogEntry {
    /** The batch's normalized keys. */
    public final BytesVector keys;
    /** For each key, the location of the row that it superseded, or {@link Segment#NO_LOCATION}. */
    public final long[] hiddenLocations;

    public volatile @Nullable ChangeLogEntry next;

    public ChangeLogEntry(BytesVector keys, long[] hiddenLocations) {
        this.keys = keys;
        this.hiddenLocations = hiddenLocations;
    }

    public static ChangeLogEntry createEmpty() {
        return new ChangeLogEntry(new BytesVector(new byte[0], new int[1], null, null), new long[0]);
    }
}
