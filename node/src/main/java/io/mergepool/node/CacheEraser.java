package io.mergepool.node;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.storage.cache.FileCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Erases what the file cache still holds of a deleted tenant, once its tables have left the catalog. All incarnations of a process share one instance, because a deletion does not wait for a node without a lease. */
final class CacheEraser {
    /** A shard that was prefetched for a takeover keeps its files open for 10 s, and a running query for longer. */
    private static final List<Duration> DELAYS =
            List.of(Duration.ofSeconds(2), Duration.ofSeconds(20), Duration.ofMinutes(20));

    private final FileCache cache;
    private final EventLoop loop;
    private Map<String, Long> tenantIdsByName = Map.of();

    /** @param loop must outlive every incarnation */
    CacheEraser(FileCache cache, EventLoop loop) {
        this.cache = cache;
        this.loop = loop;
    }

    synchronized void handleCatalogChange(GroupCatalog catalog) {
        Map<String, Long> currentIdsByName = new HashMap<>();
        catalog.getTenantsList()
                .forEach(tenant -> currentIdsByName.put(tenant.getPolicy().getTenantName(), tenant.getTenantId()));
        catalog.getTablesList()
                .forEach(table -> currentIdsByName.putIfAbsent(
                        table.getTenantName(), tenantIdsByName.getOrDefault(table.getTenantName(), 0L)));
        // A node that skips catalog versions can see a new tenant under the name of a deleted one.
        if (!currentIdsByName.entrySet().containsAll(tenantIdsByName.entrySet())) {
            DELAYS.forEach(delay -> loop.schedule(delay, cache::eraseClosedFiles));
        }
        tenantIdsByName = currentIdsByName;
    }
}
