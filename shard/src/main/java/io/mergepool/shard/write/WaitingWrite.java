package io.mergepool.shard.write;

/**
 * The largest write of a tenant that a node keeps refusing. If it is refused again after a merge, it claims the space that further
 * merges free, which the tenant's smaller writes would otherwise take. {@link Backlog} decides when it has expired.
 */
final class WaitingWrite {
    /** The estimate of a repeated write changes as its shards become empty. */
    private static final double MIN_REPEAT_SIZE_RATIO = 0.9;

    private BacklogSize size;
    private long refusalNanos;
    private boolean hasSeenMerge;
    private boolean hasClaim;

    WaitingWrite(BacklogSize size, long refusalNanos) {
        this.size = size;
        this.refusalNanos = refusalNanos;
    }

    BacklogSize getSize() {
        return size;
    }

    long getRefusalNanos() {
        return refusalNanos;
    }

    boolean hasClaim() {
        return hasClaim;
    }

    /** Returns whether a write of {@code writeSize} is this one or as large, in the unit in which this one takes more of {@code limit}. */
    boolean isCoveredBy(BacklogSize writeSize, BacklogSize limit) {
        return writeSize.computeFraction(limit) >= MIN_REPEAT_SIZE_RATIO * size.computeFraction(limit);
    }

    /** @param writeSize covers this write */
    void recordRefusal(BacklogSize writeSize, long nowNanos) {
        size = size.computeMaximum(writeSize);
        refusalNanos = nowNanos;
        hasClaim = hasSeenMerge;
    }

    void recordMergeInstall() {
        hasSeenMerge = true;
    }
}
