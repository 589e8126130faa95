package io.mergepool.common;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fair, asynchronous semaphore for each tenant. A request is granted while the tenant has any permit left, so it may be
 * larger than the limit. Thread-safe.
 */
public final class TenantSemaphore {
    private record Waiter(int permitCount, CompletableFuture<Void> grant) {}

    private final int maxPermitCount;
    private final Map<String, Tenant> tenantsByName = new ConcurrentHashMap<>();

    public TenantSemaphore(int maxPermitCount) {
        this.maxPermitCount = maxPermitCount;
    }

    /** The caller must release the permits, unless it succeeds in cancelling the result. */
    public CompletableFuture<Void> acquirePermits(String tenantName, int permitCount) {
        return getTenant(tenantName).addWaiter(permitCount);
    }

    /** Takes one permit if that needs no wait. */
    public boolean tryAcquirePermit(String tenantName) {
        return getTenant(tenantName).tryAddPermits(1);
    }

    /** @param awaitPermit blocks until its argument completes, or throws */
    public <T> T callWithPermits(
            String tenantName, int permitCount, Consumer<CompletableFuture<Void>> awaitPermit, Supplier<T> action) {
        CompletableFuture<Void> permit = acquirePermits(tenantName, permitCount);
        try {
            awaitPermit.accept(permit.copy());
            return action.get();
        } finally {
            if (!permit.cancel(false)) {
                releasePermits(tenantName, permitCount);
            }
        }
    }

    public void releasePermits(String tenantName, int permitCount) {
        Tenant tenant = getTenant(tenantName);
        Waiter waiter = tenant.pollWaiter(permitCount);
        while (waiter != null) {
            waiter = tenant.pollWaiter(waiter.grant.complete(null) ? 0 : waiter.permitCount);
        }
    }

    private Tenant getTenant(String tenantName) {
        return tenantsByName.computeIfAbsent(tenantName, _ -> new Tenant());
    }

    private final class Tenant {
        private final Queue<Waiter> waiters = new ArrayDeque<>();
        private int heldCount;

        synchronized boolean tryAddPermits(int permitCount) {
            boolean isGranted = heldCount < maxPermitCount && waiters.isEmpty();
            heldCount += isGranted ? permitCount : 0;
            return isGranted;
        }

        synchronized CompletableFuture<Void> addWaiter(int permitCount) {
            if (tryAddPermits(permitCount)) {
                return CompletableFuture.completedFuture(null);
            }
            Waiter waiter = new Waiter(permitCount, new CompletableFuture<>());
            waiters.add(waiter);
            return waiter.grant;
        }

        /** Returns the next waiter if it has been given its permits. */
        synchronized @Nullable Waiter pollWaiter(int releasedCount) {
            heldCount -= releasedCount;
            Waiter waiter = heldCount < maxPermitCount ? waiters.poll() : null;
            heldCount += waiter == null ? 0 : waiter.permitCount;
            return waiter;
        }
    }
}
