package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.node.rpc.Futures;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Limits the number or size of each tenant's shard operations in flight from this node. All tenants share the queues of the leaders' and owners'
 * event loops, so further requests wait here, in order, where they delay only their own tenant. Thread-safe.
 */
final class OperationWindows {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    private final TenantSemaphore permits;
    private final Duration maxWait;
    private final Executor executor;

    /** @param executor starts the requests that have waited */
    OperationWindows(int maxWeight, Duration maxWait, Executor executor) {
        this.permits = new TenantSemaphore(maxWeight);
        this.maxWait = maxWait;
        this.executor = executor;
    }

    /**
     * Starts {@code request} once the tenant's window has room. The cancellation of the current call or statement ends the wait.
     *
     * @param request its argument frees its part of the window before its result does
     */
    <T> CompletableFuture<T> runRequest(
            String tenantName, int weight, Function<Runnable, CompletableFuture<T>> request) {
        CompletableFuture<Void> admission = permits.acquirePermits(tenantName, weight);
        if (admission.isDone()) {
            return runAdmittedRequest(tenantName, weight, request);
        }
        Context context = Context.current();
        Context.CancellationListener listener = _ -> admission.completeExceptionally(Session.createCancellationError());
        context.addListener(listener, Runnable::run);
        RunningStatement.findCommitting()
                .ifPresent(statement -> statement.setCancellationHandler(admission::completeExceptionally));
        return admission
                .orTimeout(maxWait.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> context.removeListener(listener))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error.getCause() instanceof TimeoutException ? createTimeoutError() : error))
                .thenComposeAsync(
                        _ -> runAdmittedRequest(tenantName, weight, release -> {
                            if (context.isCancelled()) {
                                throw Session.createCancellationError();
                            }
                            return request.apply(release);
                        }),
                        context.fixedContextExecutor(executor));
    }

    private MergepoolException createTimeoutError() {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "The request has waited %d s for the tenant's earlier ones on this node".formatted(maxWait.toSeconds()),
                null,
                RETRY_AFTER);
    }

    private <T> CompletableFuture<T> runAdmittedRequest(
            String tenantName, int weight, Function<Runnable, CompletableFuture<T>> request) {
        AtomicBoolean isReleased = new AtomicBoolean();
        Runnable release = () -> {
            if (!isReleased.getAndSet(true)) {
                permits.releasePermits(tenantName, weight);
            }
        };
        return Futures.startOperation(() -> request.apply(release)).whenComplete((_, _) -> release.run());
    }
}
