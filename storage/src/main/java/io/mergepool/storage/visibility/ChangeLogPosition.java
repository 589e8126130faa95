package io.mergepool.storage.visibility;

import org.jspecify.annotations.Nullable;

/**
 * A position between two entries of a change log. It references only the later one, so the garbage collector frees the entries
 * that precede every reader, the last one included.
 */
public final class ChangeLogPosition {
    public volatile @Nullable ChangeLogEntry next;

    /** Set before the position is reachable. */
    long byteOffset;

    /** Returns the heap size of all earlier entries. */
    public long getByteOffset() {
        return byteOffset;
    }
}
