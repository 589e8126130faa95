package io.mergepool.merge;

import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The I/O of one {@link Merger}, which calls every method on its own thread. An exception ends the merge. */
public interface MergeEnvironment {
    /**
     * Starts reading {@code length} bytes of {@code input} to the start of an array, and returns without blocking. The
     * merger reads ahead and bounds the bytes that it has requested.
     */
    CompletableFuture<byte[]> readRange(FileMetadata input, long offset, int length);

    /**
     * Takes finished files, possibly none. May block to limit the uploads in flight.
     *
     * @param checkpoint holds once these files and all earlier ones are stored
     */
    void writeOutputs(List<EncodedFile> files, Checkpoint checkpoint);

    /**
     * Called after every few milliseconds of work.
     *
     * @param progressCounter rises whenever the merge advances
     * @return false to finish the open files and stop at a checkpoint
     */
    boolean reportProgress(long progressCounter, double progressFraction);

    /**
     * Called instead of {@link #reportProgress} during a pass that merges some inputs into a temporary run. No checkpoint
     * preserves such a pass.
     *
     * @param rowCount the rows merged since the last call
     * @return false to stop at the last checkpoint
     */
    default boolean reportIntermediateProgress(long rowCount) {
        return true;
    }

    default MergeBudget getBudget() {
        return MergeBudget.SLOT;
    }

    /** Called after the merge has waited {@code waitNanos} for a read. */
    default void recordReadWait(long waitNanos) {}

    /** The merger takes the arrays of its outputs from this pool, and releases those of its reads to it. */
    default BufferPool getBufferPool() {
        return BufferPool.UNPOOLED;
    }
}
