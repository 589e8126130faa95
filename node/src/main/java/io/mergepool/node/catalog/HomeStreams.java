package io.mergepool.node.catalog;

import com.google.common.primitives.Ints;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.shard.wal.GroupLog;

/** Selects the log stream that orders a tenant's commits. */
public final class HomeStreams {
    /** Fewer streams would save requests, but a leader carries all writes of its stream and answers a call for each read. */
    private HomeStreams() {}

    /** Gives each tenant without a home stream the one with the fewest tenants, of one stream for every eight members. */
    public static void assignHomeStreams(GroupCatalog.Builder catalog) {
        int streamCount = Math.clamp(
                Math.ceilDiv(catalog.getMembersCount(), GroupLog.NODES_PER_STREAM), 1, GroupLog.MAX_STREAM_COUNT);
        int[] tenantCounts = new int[streamCount];
        for (CatalogTenant tenant : catalog.getTenantsList()) {
            if (tenant.hasHomeStreamIndex() && tenant.getHomeStreamIndex() < streamCount) {
                tenantCounts[tenant.getHomeStreamIndex()]++;
            }
        }
        for (CatalogTenant.Builder tenant : catalog.getTenantsBuilderList()) {
            if (!tenant.hasHomeStreamIndex()) {
                tenant.setHomeStreamIndex(Ints.indexOf(tenantCounts, Ints.min(tenantCounts)));
                tenantCounts[tenant.getHomeStreamIndex()]++;
            }
        }
    }
}
