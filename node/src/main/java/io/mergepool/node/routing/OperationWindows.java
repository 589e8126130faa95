package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.rpc.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Limits each tenant's shard operations in flight from this node. All tenants share the queues of the leaders' and owners'
 * event loops, so further requests wait here, in order, where they delay only their own tenant. Thread-safe.
 */
final class OperationWindows {
    /** A sale's writes are far below this. An event loop takes about 0.2 s for it. */
    static final int MAX_OPERATION_COUNT = 8192;

    private record Waiter(int operationCount, CompletableFuture<Void> admission) {}

    private final Map<String, Window> windowsByTenantName = new ConcurrentHashMap<>();
    private final Executor executor;

    /** @param executor starts the requests that have waited */
    OperationWindows(Executor executor) {
        this.executor = executor;
    }

    /** Starts {@code request} once the tenant's window has room, unless the current call is cancelled by then. */
    <T> CompletableFuture<T> runRequest(String tenantName, int operationCount, Supplier<CompletableFuture<T>> request) {
        Window window = windowsByTenantName.computeIfAbsent(tenantName, _ -> new Window());
        CompletableFuture<Void> admission = window.addOperations(operationCount);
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
        return result.whenComplete((_, _) -> window.removeOperations(operationCount));
    }

    private static final class Window {
        private final Queue<Waiter> waiters = new ArrayDeque<>();
        private int runningCount;

        synchronized CompletableFuture<Void> addOperations(int operationCount) {
            if (runningCount < MAX_OPERATION_COUNT) {
                runningCount += operationCount;
                return CompletableFuture.completedFuture(null);
            }
            Waiter waiter = new Waiter(operationCount, new CompletableFuture<>());
            waiters.add(waiter);
            return waiter.admission;
        }

        void removeOperations(int operationCount) {
            List<Waiter> admittedWaiters = new ArrayList<>();
            synchronized (this) {
                runningCount -= operationCount;
                while (runningCount < MAX_OPERATION_COUNT && !waiters.isEmpty()) {
                    runningCount += waiters.element().operationCount;
                    admittedWaiters.add(waiters.remove());
                }
            }
            admittedWaiters.forEach(waiter -> waiter.admission.complete(null));
        }
    }
}
