package io.mergepool.query.execution;

import io.mergepool.common.MergepoolException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The latency, errors and CPU time of queries by tenant. Thread-safe. */
final class QueryMetrics {
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    1, 3, 10, 30, 100, 300, 1_000, 3_000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record TenantMeters(Timer latency, Counter cpuSeconds) {}

    private final MeterRegistry registry;
    private final Map<String, TenantMeters> metersByTenantName = new ConcurrentHashMap<>();

    QueryMetrics(MeterRegistry registry, Supplier<Number> countFragments) {
        this.registry = registry;
        Gauge.builder("mergepool.query.fragments", countFragments)
                .description("Queries in which this node has a running part")
                .register(registry);
    }

    private TenantMeters getMeters(String tenantName) {
        return metersByTenantName.computeIfAbsent(
                tenantName,
                _ -> new TenantMeters(
                        Timer.builder("mergepool.query.latency")
                                .description("Time from a query's start on its coordinator to its last row")
                                .tag("tenant", tenantName)
                                .serviceLevelObjectives(LATENCY_BUCKETS)
                                .register(registry),
                        Counter.builder("mergepool.query.cpu")
                                .baseUnit("seconds")
                                .description("CPU time of query execution")
                                .tag("tenant", tenantName)
                                .register(registry)));
    }

    /** Returns the consumer of a tenant's CPU nanoseconds. */
    LongConsumer getCpuRecorder(String tenantName) {
        Counter cpuSeconds = getMeters(tenantName).cpuSeconds;
        return nanos -> cpuSeconds.increment((double) nanos / 1e9);
    }

    void recordQuery(String tenantName, long elapsedNanos, Optional<MergepoolException> error) {
        getMeters(tenantName).latency.record(elapsedNanos, TimeUnit.NANOSECONDS);
        error.ifPresent(cause -> registry.counter(
                        "mergepool.query.errors",
                        "tenant",
                        tenantName,
                        "code",
                        cause.getCode().name())
                .increment());
    }
}
