package io.mergepool.storage.scan;

import io.mergepool.format.key.Keys;

/** A position in a source of rows that is sorted by key. A new cursor is before its first row. */
public abstract class KeyCursor implements Comparable<KeyCursor> {
    /** The current normalized key is {@code keyData[keyStart, keyEnd)}. The next row may overwrite it. */
    public byte[] keyData = new byte[0];

    public int keyStart;
    public int keyEnd;

    /** Moves to the next row and returns whether there is one. */
    public abstract boolean advanceRow();

    public final void setKey(byte[] data, int start, int end) {
        keyData = data;
        keyStart = start;
        keyEnd = end;
    }

    @Override
    public final int compareTo(KeyCursor other) {
        return Keys.compare(keyData, keyStart, keyEnd, other.keyData, other.keyStart, other.keyEnd);
    }
}
