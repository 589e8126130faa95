package io.mergepool.node.catalog;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.ShardId;
import java.time.Duration;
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
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    private final TenantSemaphore permits = new TenantSemaphore(MAX_REQUEST_COUNT);

    /** Runs {@code call}, which uses {@link #requestManifests}, once the tenant's window has room. */
    public <T> T runCall(String tenantName, int shardCount, Supplier<T> call) {
        return permits.callWithPermits(
                tenantName, Math.min(shardCount, MAX_REQUEST_COUNT), permit -> awaitPermit(tenantName, permit), call);
    }

    private static void awaitPermit(String tenantName, CompletableFuture<Void> permit) {
        try {
            Futures.awaitResult(permit, "wait for a permit");
        } catch (MergepoolException error) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    "The earlier calls of tenant %s have used its limit of %d manifest requests for %d s"
                            .formatted(tenantName, MAX_REQUEST_COUNT, Futures.REQUEST_TIMEOUT.toSeconds()),
                    error,
                    RETRY_AFTER);
        }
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
