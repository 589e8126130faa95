package io.mergepool.format.batch;

import org.jspecify.annotations.Nullable;

/** A pull-based stream of batches for one thread at a time. Closing it releases its snapshots. */
public interface BatchIterator extends AutoCloseable {
    /** Blocks until the next batch, which the caller may keep, is available. Returns null at the end. */
    @Nullable
    RowBatch readBatch();

    /** Returns true only if {@link #readBatch} will return null, without blocking. */
    default boolean isExhausted() {
        return false;
    }

    @Override
    void close();
}
