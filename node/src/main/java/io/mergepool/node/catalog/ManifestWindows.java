package io.mergepool.node.catalog;

import com.google.common.collect.Lists;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.TenantCallLimiter;
import io.mergepool.protocol.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Bounds the store requests of a tenant's calls that touch every manifest of a table. All tenants share the store's queue and
 * the shards' event loop, so further calls wait here. Thread-safe; methods block.
 */
public final class ManifestWindows {
    private static final int MAX_REQUEST_COUNT = 256;

    private final TenantCallLimiter limiter = new TenantCallLimiter(MAX_REQUEST_COUNT, "shard requests");

    /** Runs {@code call}, which makes a request for each shard, once the tenant's window has room. */
    public <T> T runCall(String tenantName, int shardCount, Supplier<T> call) {
        return limiter.runCall(tenantName, Math.min(shardCount, MAX_REQUEST_COUNT), call);
    }

    public static <T> List<T> requestManifests(
            List<ShardId> shards, Function<ShardId, CompletableFuture<T>> request, String operation) {
        List<T> results = new ArrayList<>();
        for (List<ShardId> group : Lists.partition(shards, MAX_REQUEST_COUNT)) {
            results.addAll(Futures.awaitResult(
                    Futures.collectResults(group.stream().map(request).toList()), operation));
        }
        return results;
    }
}
