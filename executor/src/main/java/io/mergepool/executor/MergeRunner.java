package io.mergepool.executor;

import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.Checkpoint;
import java.util.concurrent.CompletableFuture;

/** Runs the merges of an executor. No method blocks. */
@FunctionalInterface
public interface MergeRunner {
    /**
     * How far a merge has come.
     *
     * @param counter rises whenever the merge advances
     * @param checkpoint the latest checkpoint whose outputs are all uploaded
     * @param startupMillis the time until the first rows were merged, which every attempt spends; 0 until then
     */
    record MergeProgress(long counter, double fraction, Checkpoint checkpoint, long startupMillis) {}

    /** The time for which a merge has waited for the store. */
    record StoreWaits(long downloadNanos, long uploadNanos) {}

    /** The sizes of a merge's completed requests to the store. */
    record StoreTransfers(long readBytes, long writtenBytes) {}

    /** A running merge. Thread-safe. */
    interface MergeTask {
        MergeProgress getProgress();

        default StoreWaits getStoreWaits() {
            return new StoreWaits(0, 0);
        }

        default StoreTransfers getStoreTransfers() {
            return new StoreTransfers(0, 0);
        }

        /** Returns whether a request to the store is in flight. The store's client fails one that does not advance. */
        default boolean isTransferring() {
            return false;
        }

        /** Makes a merge whose lease has ended stop waiting for the store, and drops its queued requests. */
        default void cancelRequests() {}

        /** Completes normally when the merge has freed its thread and its memory. Its last requests may end later. */
        default CompletableFuture<?> getComputationEnd() {
            return getResult().exceptionally(_ -> Checkpoint.getDefaultInstance());
        }

        /** Asks the merge to finish its current file early and return an incomplete checkpoint. */
        void interrupt();

        /** Completes when all rows are merged and only uploads remain. Never completes if the merge stops earlier. */
        CompletableFuture<Void> getFinalUploadStart();

        /** Completes, normally or not, only when the merge will start no more reads or uploads. */
        CompletableFuture<Checkpoint> getResult();
    }

    /** Starts the merge of {@code grant}. It must check {@code lease} before every request to the store. */
    MergeTask startMerge(AttemptGrant grant, AttemptLease lease);
}
