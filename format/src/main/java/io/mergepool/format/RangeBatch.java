package io.mergepool.format;

import io.mergepool.format.encoding.ByteOutput;

/** Short ranges of one source, which {@link RandomAccessSource#readRanges} copies to adjacent parts of one array. */
public final class RangeBatch {
    public final long[] positions;
    /** The start of each range's copy in {@link #getData}, and then the end of the last. */
    public final int[] targetOffsets;
    /** For the source's own use, by range. */
    public final long[] addresses;

    private final ByteOutput buffer = new ByteOutput(0);
    private int count;

    public RangeBatch(int capacity) {
        positions = new long[capacity];
        targetOffsets = new int[capacity + 1];
        addresses = new long[capacity];
    }

    public void clear() {
        count = 0;
    }

    public int getCount() {
        return count;
    }

    /** Adds a range unless it is the last one again, and returns the start of its copy. */
    public int addRange(long position, int length) {
        if (count == 0 || positions[count - 1] != position) {
            positions[count] = position;
            targetOffsets[count + 1] = targetOffsets[count] + length;
            count++;
        }
        return targetOffsets[count - 1];
    }

    public int getLength(int rangeIndex) {
        return targetOffsets[rangeIndex + 1] - targetOffsets[rangeIndex];
    }

    /** Returns the array of the copies, with padding after the last. It is valid until a range is added. */
    public byte[] getData() {
        return buffer.reserve(targetOffsets[count]);
    }
}
