package io.mergepool.node.routing;

import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import java.util.concurrent.CompletableFuture;

/** The shards of this node or of another member of its group. Thread-safe. */
public interface ShardOwner {
    /** Does not block. If the future fails, the outcome of every operation is unknown. */
    CompletableFuture<ShardResults> executeOperations(ShardOperations operations);
}
