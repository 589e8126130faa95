package io.mergepool.shard.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * A node's replicas of the catalogs in its group's log streams. Edits are sent as commit records. Thread-safe.
 *
 * <p>A replica includes every edit below a commit position that this node has read, the edits that this node has committed, and
 * those because of which a leader has refused one of this node's records. It may include later edits too.
 */
public interface TenantCatalogs {
    /** Returns the replica, whose version never decreases. It is empty until this node first uses the stream. */
    StreamCatalog getCatalog(int streamIndex);

    /**
     * Completes with a replica that includes every edit acknowledged before this call. It waits for a change of leader. From the
     * first call on, this node polls the stream for edits.
     */
    CompletableFuture<StreamCatalog> readCatalog(int streamIndex);

    /** Completes with false if the stream does not exist, or has had no leader since format version 4. It elects no leader. */
    CompletableFuture<Boolean> mayHaveCatalog(int streamIndex);

    /** {@code listener} receives the stream index after each change of a replica, on the event loop, before any waiting call completes. */
    void addChangeListener(IntConsumer listener);
}
