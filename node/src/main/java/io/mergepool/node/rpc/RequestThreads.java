package io.mergepool.node.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs the blocking tasks of calls and query fragments, and counts the busy threads by tenant. Thread-safe. */
public final class RequestThreads {
    private final Supplier<Executor> executorFactory;
    private final Map<String, TenantExecutor> executorsByTenantName = new ConcurrentHashMap<>();
    private final AtomicInteger busyThreadCount = new AtomicInteger();
    private final AtomicInteger busyTenantCount = new AtomicInteger();

    /** @param executorFactory is called once for each tenant */
    public RequestThreads(Supplier<Executor> executorFactory) {
        this.executorFactory = executorFactory;
    }

    public TenantExecutor getExecutor(String tenantName) {
        return executorsByTenantName.computeIfAbsent(tenantName, _ -> new TenantExecutor());
    }

    public final class TenantExecutor implements Executor {
        private final Executor executor = executorFactory.get();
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
