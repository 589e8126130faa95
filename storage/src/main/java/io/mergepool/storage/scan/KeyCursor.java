package io.mergepool.storage.scan;

import io.mergepool.format.key.Keys;

/** A position in a source of rows that is sorted by key. A new cursor is before its first row. */
public abstract class KeyCursor implements Comparable<KeyCursor> {
    /** The current normalized key is {@code keyData[keyStart, keyEnd)}. The next row may overwrite it. */
    public byte[] keyData = new byte[0];

    public int keyStart;
    public int keyEnd;
    private byte[] keyBuffer = keyData;

    /** Moves to the next row and returns whether there is one. */
    public abstract boolean advanceRow();

    public final void setKey(byte[] data, int start, int end) {
        keyData = data;
        keyStart = start;
        keyEnd = end;
    }

    /** Makes the start of the cursor's own buffer its key, and returns the buffer for the caller to fill. */
    public final byte[] reserveKey(int length) {
        if (keyBuffer.length < length) {
            keyBuffer = new byte[length];
        }
        setKey(keyBuffer, 0, length);
        return keyBuffer;
    }

    @Override
    public final int compareTo(KeyCursor other) {
        return Keys.compare(keyData, keyStart, keyEnd, other.keyData, other.keyStart, other.keyEnd);
    }
}
