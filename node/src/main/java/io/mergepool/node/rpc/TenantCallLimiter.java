package io.mergepool.node.rpc;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Makes a tenant's blocking calls wait for each other, so that they delay no other tenant. Thread-safe. */
public final class TenantCallLimiter {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    private final TenantSemaphore permits;
    private final String limitDescription;

    /** @param unit what a permit stands for, in the plural */
    public TenantCallLimiter(int maxPermitCount, String unit) {
        this.permits = new TenantSemaphore(maxPermitCount);
        this.limitDescription = maxPermitCount + " " + unit;
    }

    /** Throws RETRY_LATER if the permits are not free within {@link Futures#REQUEST_TIMEOUT}. */
    public <T> T runCall(String tenantName, int permitCount, Supplier<T> call) {
        return permits.callWithPermits(tenantName, permitCount, permit -> awaitPermit(tenantName, permit), call);
    }

    private void awaitPermit(String tenantName, CompletableFuture<Void> permit) {
        try {
            Futures.awaitResult(permit, "wait for a permit");
        } catch (MergepoolException error) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    "The earlier calls of tenant %s have used its limit of %s for %d s"
                            .formatted(tenantName, limitDescription, Futures.REQUEST_TIMEOUT.toSeconds()),
                    error,
                    RETRY_AFTER);
        }
        checkNotCancelled();
    }

    public static void checkNotCancelled() {
        if (Context.current().isCancelled()) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
        }
    }
}
