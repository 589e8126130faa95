package io.mergepool.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The part of a storage node's life that has one lease. */
interface Incarnation extends AutoCloseable {
    /**
     * Returns once the node has its lease and has joined its group; its shards may still be opening. Throws UNAVAILABLE if the
     * store does not answer in time, or if the lease is revoked meanwhile.
     *
     * @param isDrained if true, the node only forwards requests and takes no shard
     */
    void start(boolean isDrained) throws IOException;

    /** Returns whether the node has left the member list. */
    boolean isDrained();

    /** Completes with true if another node has revoked this incarnation's lease. */
    CompletableFuture<Boolean> getTermination();

    /** Hands the shards to other nodes and lets requests in flight finish. After a timeout, takeover does the rest. */
    void stopGracefully(Duration gracePeriod) throws InterruptedException;

    /** Stops at once, as a crash would. */
    @Override
    void close();
}
