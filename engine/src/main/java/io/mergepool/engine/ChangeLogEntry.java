package io.mergepool.engine;

import io.mergepool.format.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one published batch hid. Entries link forward only, so the garbage collector frees those that precede
 * every open snapshot. An entry is linked before its bits are cleared, and unlinked again if there is no reader.
 */
final class ChangeLogEntry {
    /** The batch's normalized keys. */
    final BytesVector keys;
    /** For each key, the location of the row that it superseded, or {@link Segment#NO_LOCATION}. */
    final long[] hiddenLocations;

    volatile @Nullable ChangeLogEntry next;

    ChangeLogEntry(BytesVector keys, long[] hiddenLocations) {
        this.keys = keys;
        this.hiddenLocations = hiddenLocations;
    }

    static ChangeLogEntry createEmpty() {
        return new ChangeLogEntry(new BytesVector(new byte[0], new int[1], null, null), new long[0]);
    }
}
