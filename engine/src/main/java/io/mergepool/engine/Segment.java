package io.mergepool.engine;
/**
 * Rows with a visibility bitmap: a base file, a chunk of in-memory rows, or a copy of such rows in key order.
 *
 * <p>A row's <em>location</em> is {@code firstLocation + rowIndex} and is unique in its shard. The bitmap always shows
 * the latest state, and the bit of a published row only changes from 1 to 0. {@link ShardSnapshot} restores the bits
 * that were cleared after it was taken.
 */
abstract sealed class Segment permits BaseFile, MemoryChunk, ClusteredRows {
    /** The location of no row. */
    static final long NO_LOCATION = -1;

    final long firstLocation;
    final long[] visibleBits;

    /** Identifies the segment in process-wide caches, which then keep nothing alive that they do not weigh. */
    final Object cacheIdentity = new Object();

    Segment(long firstLocation, int rowCapacity) {
        this(firstLocation, new long[Math.ceilDiv(rowCapacity, Long.SIZE)]);
    }

    Segment(long firstLocation, long[] visibleBits) {
        this.firstLocation = firstLocation;
        this.visibleBits = visibleBits;
    }

    final boolean isVisible(int rowIndex) {
        return (visibleBits[rowIndex >>> 6] & (1L << rowIndex)) != 0;
    }

    /** Clears a row's bit and returns whether it was set. */
    boolean hideRow(int rowIndex) {
        boolean wasVisible = isVisible(rowIndex);
        visibleBits[rowIndex >>> 6] &= ~(1L << rowIndex);
        return wasVisible;
    }
}
