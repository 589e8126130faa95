package io.mergepool.shard.write;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One tenant's totals over the shards of a node, and their meters. Only the event loop changes them. */
final class TenantUsage {
    final Counter ingestedRows;
    final Counter ingestedBytes;

    volatile BacklogSize loadedSize = BacklogSize.ZERO;

    /** The backlog of the shards whose delta files are not in memory. */
    volatile BacklogSize unloadedSize = BacklogSize.ZERO;

    /** The part of loadedSize.metadataBytes that manifests state, which is without the columns that were added later. */
    long loadedKeyBytes;

    /** The size of the files in the shards' manifests. */
    final AtomicLong storedBytes = new AtomicLong();

    /** The size of the last write if it was refused, and otherwise zero. */
    BacklogSize refusedSize = BacklogSize.ZERO;

    /** The time of the last installed merge. */
    OptionalLong mergeInstallNanos = OptionalLong.empty();

    /** The time at which a write was last refused, unless a merge was installed since. */
    OptionalLong refusalNanos = OptionalLong.empty();

    @Nullable
    WaitingWrite waitingWrite;

    private final String tenantName;
    private final MeterRegistry registry;

    TenantUsage(String tenantName, MeterRegistry registry) {
        this.tenantName = tenantName;
        this.registry = registry;
        ingestedRows = registry.counter("mergepool.tenant.ingested.rows", "tenant", tenantName);
        ingestedBytes = registry.counter("mergepool.tenant.ingested.bytes", "tenant", tenantName);
        registerGauge("mergepool.tenant.backlog.rows", () -> getSize().rowCount());
        registerGauge("mergepool.tenant.backlog.bytes", () -> getSize().bytes());
        registerGauge("mergepool.tenant.backlog.files", () -> getSize().fileCount());
        registerGauge("mergepool.tenant.unloaded.bytes", () -> unloadedSize.bytes());
        registerGauge("mergepool.tenant.stored.bytes", storedBytes::get);
    }

    private void registerGauge(String name, Supplier<Number> getValue) {
        Gauge.builder(name, getValue).tag("tenant", tenantName).register(registry);
    }

    BacklogSize getSize() {
        return loadedSize.addSize(unloadedSize);
    }

    void countRefusal(String cause) {
        registry.counter("mergepool.tenant.refusals", "tenant", tenantName, "cause", cause)
                .increment();
    }
}
