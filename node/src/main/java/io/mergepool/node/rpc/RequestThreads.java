package io.mergepool.node.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs the blocking tasks of calls, and counts the busy threads by tenant. Thread-safe. */
final class RequestThreads {
    private final Executor executor;
    private final Map<String, TenantExecutor> executorsByTenantName = new ConcurrentHashMap<>();
    private final AtomicInteger busyThreadCount = new AtomicInteger();
    private final AtomicInteger busyTenantCount = new AtomicInteger();

    RequestThreads(Executor executor) {
        this.executor = executor;
    }

    TenantExecutor getExecutor(String tenantName) {
        return executorsByTenantName.computeIfAbsent(tenantName, _ -> new TenantExecutor());
    }

    final class TenantExecutor implements Executor {
        private final AtomicInteger tenantThreadCount = new AtomicInteger();

        /** Returns whether {@code maxThreadCount} threads are busy, and this tenant has at least an equal share of them. */
        boolean isAtLimit(int maxThreadCount) {
            return busyThreadCount.get() >= maxThreadCount
                    && (long) tenantThreadCount.get() * busyTenantCount.get() >= maxThreadCount;
        }

        @Override
        public void execute(Runnable task) {
            busyThreadCount.incrementAndGet();
            if (tenantThreadCount.getAndIncrement() == 0) {
                busyTenantCount.incrementAndGet();
            }
            executor.execute(() -> {
                try {
                    task.run();
                } finally {
                    busyThreadCount.decrementAndGet();
                    if (tenantThreadCount.decrementAndGet() == 0) {
                        busyTenantCount.decrementAndGet();
                    }
                }
            });
        }
    }
}
