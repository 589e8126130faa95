package io.mergepool.node.catalog;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.wal.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the streams that already hold the tenants of a catalog object from before format version 4, which an operator may have restored.
 * Any other stream would import the object's outdated token and tables.
 */
public final class HomeStreamSearch {
    private final Map<Integer, StreamCatalog> catalogsByStream = new TreeMap<>();
    private final List<Integer> damagedStreams = new ArrayList<>();

    private HomeStreamSearch() {}

    /** Blocks for the catalogs of all streams, unless each tenant of {@code group} has a home stream. */
    public static HomeStreamSearch readStreams(GroupCatalog group, TenantCatalogs replicas) {
        HomeStreamSearch search = new HomeStreamSearch();
        if (!group.getTenantsList().stream().allMatch(CatalogTenant::hasHomeStreamIndex)) {
            for (int streamIndex = 0; streamIndex < GroupLog.MAX_STREAM_COUNT; streamIndex++) {
                search.readStream(streamIndex, replicas);
            }
        }
        return search;
    }

    private void readStream(int streamIndex, TenantCatalogs replicas) {
        String operation = "read the tenant catalogs of log stream " + streamIndex;
        try {
            if (Futures.awaitResult(replicas.mayHaveCatalog(streamIndex), operation)) {
                catalogsByStream.put(streamIndex, Futures.awaitResult(replicas.readCatalog(streamIndex), operation));
            }
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                throw error;
            }
            damagedStreams.add(streamIndex);
        }
    }

    /** Sets the home stream of each tenant of {@code group} that lacks one and is, or may be, in the log. */
    public void restoreHomeStreams(GroupCatalog.Builder group) {
        for (CatalogTenant.Builder tenant : group.getTenantsBuilderList()) {
            if (!tenant.hasHomeStreamIndex()) {
                findStream(tenant.getPolicy().getTenantName(), tenant.getTenantId())
                        .or(this::findDamagedStream)
                        .ifPresent(tenant::setHomeStreamIndex);
            }
        }
    }

    private Optional<Integer> findStream(String tenantName, long tenantId) {
        return catalogsByStream.entrySet().stream()
                .filter(stream ->
                        stream.getValue().findTenant(tenantName, tenantId).isPresent()
                                || stream.getValue().isTenantDeleted(tenantName, tenantId))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** An upgrade gives its first tenant stream 0, so a damaged stream holds no tenant while that one is readable and all others are empty. */
    private Optional<Integer> findDamagedStream() {
        boolean mayBeUpgraded = damagedStreams.contains(0)
                || catalogsByStream.values().stream().anyMatch(stream -> stream.getVersion() > 0);
        return damagedStreams.stream().filter(_ -> mayBeUpgraded).findFirst();
    }
}
