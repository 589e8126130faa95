package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.node.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Limits the number or size of each tenant's shard operations in flight from this node. All tenants share the queues of the leaders' and owners'
 * event loops, so further requests wait here, in order, where they delay only their own tenant. Thread-safe.
 */
final class OperationWindows {
    private final TenantSemaphore permits;
    private final Executor executor;

    /** @param executor starts the requests that have waited */
    OperationWindows(int maxWeight, Executor executor) {
        this.permits = new TenantSemaphore(maxWeight);
        this.executor = executor;
    }

    /** Starts {@code request} once the tenant's window has room, unless the current call is cancelled by then. */
    <T> CompletableFuture<T> runRequest(String tenantName, int weight, Supplier<CompletableFuture<T>> request) {
        CompletableFuture<Void> admission = permits.acquirePermits(tenantName, weight);
        CompletableFuture<T> result = admission.isDone()
                ? Futures.startOperation(request)
                : admission.thenComposeAsync(
                        _ -> {
                            if (Context.current().isCancelled()) {
                                throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
                            }
                            return request.get();
                        },
                        Context.current().fixedContextExecutor(executor));
        return result.whenComplete((_, _) -> permits.releasePermits(tenantName, weight));
    }
}
