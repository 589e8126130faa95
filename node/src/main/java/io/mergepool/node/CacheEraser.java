package io.mergepool.node;

import io.mergepool.common.EventLoop;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.storage.cache.FileCache;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Erases what the file cache still holds of a deleted tenant, once its tables have left the catalog. */
final class CacheEraser {
    /** Queries that were running at the deletion keep their files open for a while. */
    private static final List<Duration> DELAYS = List.of(Duration.ofSeconds(2), Duration.ofMinutes(20));

    private final FileCache cache;
    private final EventLoop loop;
    private Set<String> tenantNames = Set.of();

    CacheEraser(FileCache cache, EventLoop loop) {
        this.cache = cache;
        this.loop = loop;
    }

    synchronized void handleCatalogChange(CatalogSnapshot snapshot) {
        Set<String> currentNames = new HashSet<>();
        snapshot.getMessage()
                .getTenantsList()
                .forEach(tenant -> currentNames.add(tenant.getPolicy().getTenantName()));
        snapshot.getMessage().getTablesList().forEach(table -> currentNames.add(table.getTenantName()));
        if (!currentNames.containsAll(tenantNames)) {
            DELAYS.forEach(delay -> loop.schedule(delay, cache::eraseClosedFiles));
        }
        tenantNames = currentNames;
    }
}
