package io.mergepool.memory;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Exports the state of a {@link MemoryManager}. */
public final class MemoryMetrics {
    private MemoryMetrics() {}

    public static void registerMeters(MemoryManager manager, MeterRegistry registry) {
        for (MemoryUse use : MemoryUse.values()) {
            registerUse(
                    registry,
                    manager.getPool(use),
                    use.name().toLowerCase(Locale.ROOT),
                    () -> manager.getReservedBytes(use));
        }
        registerUse(
                registry,
                manager.heap,
                "cache",
                () -> manager.caches.stream()
                        .mapToLong(cache -> cache.getUsedBytes().getAsLong())
                        .sum());

        for (MemoryPool pool : List.of(manager.heap, manager.direct)) {
            Gauge.builder("mergepool.memory.capacity.bytes", () -> pool.capacityBytes)
                    .tag("pool", pool.name)
                    .register(registry);
            pool.refusalListener = tenantName -> registry.counter(
                            "mergepool.tenant.refusals", "tenant", tenantName, "cause", pool.name + "_memory")
                    .increment();
            FunctionCounter.builder("mergepool.memory.cancellations", pool.cancellationCount, AtomicLong::get)
                    .tag("pool", pool.name)
                    .register(registry);
        }
    }

    private static void registerUse(
            MeterRegistry registry, MemoryPool pool, String useName, Supplier<Number> getBytes) {
        Gauge.builder("mergepool.memory.reserved.bytes", getBytes)
                .tags("pool", pool.name, "use", useName)
                .register(registry);
    }
}
