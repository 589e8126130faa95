package io.mergepool.storage.visibility;

/**
 * Rows with a visibility bitmap: a base file, a chunk of in-memory rows, or a copy of such rows in key order.
 *
 * <p>A row's <em>location</em> is {@code firstLocation + rowIndex} and is unique in its shard. The bitmap always shows
 * the latest state, and the bit of a published row only changes from 1 to 0. {@link ShardSnapshot} restores the bits
 * that were cleared after it was taken.
 */
public abstract class Segment {
    /** The location of no row. */
    public static final long NO_LOCATION = -1;

    public final long firstLocation;
    public final long[] visibleBits;

    /** Identifies the segment in process-wide caches, which then keep nothing alive that they do not weigh. */
    public final Object cacheIdentity = new Object();

    public Segment(long firstLocation, int rowCapacity) {
        this(firstLocation, new long[Math.ceilDiv(rowCapacity, Long.SIZE)]);
    }

    public Segment(long firstLocation, long[] visibleBits) {
        this.firstLocation = firstLocation;
        this.visibleBits = visibleBits;
    }

    public final boolean isVisible(int rowIndex) {
        return (visibleBits[rowIndex >>> 6] & (1L << rowIndex)) != 0;
    }

    /** Clears a row's bit and returns whether it was set. */
    public boolean hideRow(int rowIndex) {
        boolean wasVisible = isVisible(rowIndex);
        visibleBits[rowIndex >>> 6] &= ~(1L << rowIndex);
        return wasVisible;
    }
}
