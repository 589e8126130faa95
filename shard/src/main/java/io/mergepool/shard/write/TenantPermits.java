package io.mergepool.shard.write;

import io.mergepool.shard.HostContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits how many tasks each tenant runs at once on a node; the others wait in order. Runs on the event loop. */
public final class TenantPermits {
    private static final class Tenant {
        final Deque<Supplier<CompletableFuture<?>>> waitingTasks = new ArrayDeque<>();
        int runningCount;
    }

    private final HostContext context;
    private final int permitCount;
    private final Map<String, Tenant> tenantsByName = new HashMap<>();

    public TenantPermits(HostContext context, int permitCount) {
        this.context = context;
        this.permitCount = permitCount;
    }

    /** Starts {@code task} when a permit is free, and holds the permit until the task's future completes. */
    <T> CompletableFuture<T> runTask(String tenantName, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Tenant tenant = tenantsByName.computeIfAbsent(tenantName, _ -> new Tenant());
        tenant.waitingTasks.add(() -> {
            HostContext.forwardOutcome(task.get(), result);
            return result;
        });
        startTask(tenantName, tenant);
        return result;
    }

    private void startTask(String tenantName, Tenant tenant) {
        if (tenant.runningCount < permitCount && !tenant.waitingTasks.isEmpty()) {
            tenant.runningCount++;
            context.handleResult(tenant.waitingTasks.removeFirst().get().handle((_, _) -> true), _ -> {
                tenant.runningCount--;
                startTask(tenantName, tenant);
            });
        } else if (tenant.runningCount == 0) {
            tenantsByName.remove(tenantName);
        }
    }
}
