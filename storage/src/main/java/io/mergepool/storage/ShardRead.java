package io.mergepool.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One query's read of some shards of one tenant on their owner, all at one commit position. Call one of the two acquiring
 * methods, once. No method blocks, and the futures complete on any thread.
 *
 * <p>The futures fail with NOT_OWNER if the node does not serve a shard, and with UNAVAILABLE while its lease is invalid.
 */
public interface ShardRead extends AutoCloseable {
    /**
     * Completes with a position that includes every write acknowledged before this call. The states at that position and all
     * later ones are retained until the snapshots are taken, unless the tenant runs out of memory.
     */
    CompletableFuture<Long> holdPosition();

    /**
     * Completes with a snapshot of each shard, in order, that has exactly the slots below {@code position}. Fails with the
     * reason POSITION_UNAVAILABLE if such a state is not retained.
     */
    CompletableFuture<List<ShardSnapshot>> acquireSnapshots(long position);

    /** For a query that reads no other owner's shards. */
    default CompletableFuture<List<ShardSnapshot>> acquireLatestSnapshots() {
        return holdPosition().thenCompose(this::acquireSnapshots);
    }

    /** Lets later reads at the same position have copies of the acquired snapshots, until this read is closed. */
    default void shareSnapshots() {}

    /** Releases the held states and closes the snapshots, also those that are still to be taken. Thread-safe. */
    @Override
    void close();
}
