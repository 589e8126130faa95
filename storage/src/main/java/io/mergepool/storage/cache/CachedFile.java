package io.mergepool.storage.cache;

import io.mergepool.format.RandomAccessSource;
import java.util.concurrent.CompletableFuture;

/** An open file of a {@link FileCache}. Thread-safe. A read of bytes that are not cached blocks. */
public interface CachedFile extends RandomAccessSource {
    /**
     * Returns whether the key index and the metadata, or all of a file without a key index, can be read without a
     * request to the object store.
     */
    default boolean isIndexLocal() {
        return true;
    }

    /** Returns whether the key index is local, but may not be in memory. */
    default boolean mayReadIndexFromDisk() {
        return false;
    }

    /** Completes, on any thread, when a read of the range would not wait for the object store. Does not block. */
    default CompletableFuture<Void> fetchRange(long offset, int length) {
        return CompletableFuture.completedFuture(null);
    }

    /** Starts to load the start of a range from the local disk, if it is there. Does not block. */
    default void startDiskRead(long offset, int length) {}
}
