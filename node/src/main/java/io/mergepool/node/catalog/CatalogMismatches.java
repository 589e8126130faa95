package io.mergepool.node.catalog;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.catalog.TenantSnapshot;
import io.mergepool.shard.wal.GroupLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A tenant enters the group's catalog object before its home stream, and leaves it afterwards. One that only one of them knows thus
 * proves that the other was lost or rolled back, and must not pass for a tenant that does not exist. Thread-safe.
 */
final class CatalogMismatches {
    private final Catalog catalog;
    private final TenantCatalogs replicas;
    /** An earlier catalog object may not name every stream. After one read, a replica follows its stream. */
    private final Supplier<CompletableFuture<Void>> allStreamsRead = Suppliers.memoize(this::readAllStreams);

    CatalogMismatches(Catalog catalog, TenantCatalogs replicas) {
        this.catalog = catalog;
        this.replicas = replicas;
    }

    /**
     * Throws CORRUPT_DATA if the replica of its home stream lacks {@code tenant}.
     *
     * @param tenant from a snapshot that was taken before the last read of that stream began
     */
    void checkTenantIsInLog(CatalogTenant tenant) {
        String tenantName = tenant.getPolicy().getTenantName();
        StreamCatalog stream = replicas.getCatalog(tenant.getHomeStreamIndex());
        if (!CatalogReconciler.isUnlogged(tenant)
                && !tenant.getIsDeleting()
                && stream.findTenant(tenantName, tenant.getTenantId()).isEmpty()
                && !stream.isTenantDeleted(tenantName, tenant.getTenantId())) {
            // A caller without a valid token gets this message too, so it has no tenant name.
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The log stream under %s is missing or was rolled back: it lacks a tenant that catalog %s places there"
                            .formatted(
                                    BucketLayout.getStreamPrefix(catalog.getGroupName(), tenant.getHomeStreamIndex()),
                                    catalog.getKey()));
        }
    }

    /**
     * Throws CORRUPT_DATA if the token that no snapshot has is, or may be, that of a lost tenant. Blocks.
     *
     * @param snapshot was taken before the last reads of its home streams began
     */
    void checkUnknownToken(CatalogSnapshot snapshot, ByteString tokenHash) {
        snapshot.getMessage().getTenantsList().forEach(this::checkTenantIsInLog);
        Futures.awaitResult(allStreamsRead.get(), "read the tenant catalogs");
        IntStream.range(0, GroupLog.MAX_STREAM_COUNT)
                .mapToObj(replicas::getCatalog)
                .flatMap(stream -> stream.listTenants().stream())
                .map(TenantSnapshot::getMessage)
                .filter(tenant -> tenant.getTokenHash().equals(tokenHash))
                .forEach(this::checkTenantIsInCatalog);
    }

    private CompletableFuture<Void> readAllStreams() {
        return CompletableFuture.allOf(IntStream.range(0, GroupLog.MAX_STREAM_COUNT)
                        .mapToObj(streamIndex -> replicas.mayHaveCatalog(streamIndex)
                                .thenCompose(hasCatalog -> hasCatalog
                                        ? replicas.readCatalog(streamIndex)
                                        : CompletableFuture.completedFuture(StreamCatalog.EMPTY)))
                        .toArray(CompletableFuture<?>[]::new))
                // The tenants of an unreadable stream get its error, and the others must not.
                .exceptionally(_ -> null);
    }

    /** The deletion of a tenant is not logged while its stream is damaged. */
    private void checkTenantIsInCatalog(TenantCatalog tenant) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        if (snapshot.findTenant(tenant.getTenantName()).isEmpty()
                && !TenantRemovals.hasRemoval(snapshot.getMessage(), tenant.getTenantName())) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Catalog %s was rolled back: it lacks tenant %s, which the log has"
                            .formatted(catalog.getKey(), tenant.getTenantName()));
        }
    }
}
