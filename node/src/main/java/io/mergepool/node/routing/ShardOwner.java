package io.mergepool.node.routing;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.ShardScan;
import io.mergepool.protocol.ShardSelection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The shards of this node or of another member of its group. Thread-safe. */
public interface ShardOwner {
    /** Does not block. If the future fails, the outcome of every operation is unknown. */
    CompletableFuture<ShardResults> executeOperations(ShardOperations operations);

    /**
     * Starts a scan without blocking. The caller must call the supplier once: it blocks until the snapshots are taken
     * and returns the partial result.
     */
    Supplier<BatchIterator> startScan(ShardScan scan);

    /** Like {@link #startScan}, but the result holds the snapshots for any number of scans. */
    Supplier<SnapshotHandle> startSnapshots(ShardSelection shards);

    /** Scans that name {@code snapshotId} read the same snapshots until {@code release} runs. */
    record SnapshotHandle(ShardOwner owner, ShardSelection shards, String snapshotId, Runnable release) {
        public void close() {
            release.run();
        }
    }
}
