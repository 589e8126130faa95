package io.mergepool.node.catalog;

import io.mergepool.common.ProducerPool;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.ledger.CommitRecords;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Reads and edits the tenant catalogs in the group's log, and keeps them in the {@link CatalogSnapshot}. Thread-safe. */
public final class CatalogLog {
    final CatalogMismatches mismatches;

    private final Catalog catalog;
    private final ShardHost host;
    private final ProducerPool producers = new ProducerPool();

    public CatalogLog(Catalog catalog, ShardHost host) {
        this.catalog = catalog;
        this.host = host;
        TenantCatalogs replicas = host.getCatalogs();
        mismatches = new CatalogMismatches(catalog, replicas);
        replicas.addChangeListener(
                streamIndex -> catalog.setStreamCatalog(streamIndex, replicas.getCatalog(streamIndex)));
    }

    /** Completes with a snapshot that includes the edits of a stream that were acknowledged before this call. */
    public CompletableFuture<CatalogSnapshot> refreshStream(int streamIndex) {
        return host.getCatalogs().readCatalog(streamIndex).thenApply(_ -> catalog.getSnapshot());
    }

    /** Like {@link #refreshStream} for the tenant's home stream. Fails with CORRUPT_DATA if that has lost the tenant. */
    public CompletableFuture<CatalogSnapshot> refreshTenant(String tenantName) {
        return refreshTenant(tenantName, this::refreshStream);
    }

    /**
     * Like {@link #refreshTenant(String)}, for a replica that is probably current. A commit position confirms it too, shares its
     * call with queries, and does not pass through this node's event loop. Only the catalog read waits for a new leader.
     */
    CompletableFuture<CatalogSnapshot> confirmTenant(String tenantName) {
        return refreshTenant(
                tenantName,
                streamIndex -> host.readCommitPosition(streamIndex)
                        .thenApply(_ -> catalog.getSnapshot())
                        .exceptionallyCompose(_ -> refreshStream(streamIndex)));
    }

    private CompletableFuture<CatalogSnapshot> refreshTenant(
            String tenantName, IntFunction<CompletableFuture<CatalogSnapshot>> streamReader) {
        CatalogSnapshot previous = catalog.getSnapshot();
        return streamReader.apply(previous.getHomeStream(tenantName)).thenApply(current -> {
            previous.findTenant(tenantName).ifPresent(mismatches::checkTenantIsInLog);
            return current;
        });
    }

    /** Blocks for {@link #refreshTenant}. */
    public CatalogSnapshot readTenant(String tenantName) {
        return Futures.awaitResult(refreshTenant(tenantName), "read the catalog of tenant " + tenantName);
    }

    /** Blocks until {@code edit}, which is no client's statement, is durable. */
    public void commitEdit(CatalogTenant tenant, CatalogEdit.Builder edit) {
        String tenantName = tenant.getPolicy().getTenantName();
        RequestId requestId = producers.acquireRequestId();
        CommitRequest request = CommitRequest.newBuilder()
                .setRecord(CommitRecord.newBuilder()
                        .setTenantName(tenantName)
                        .setTenantId(tenant.getTenantId())
                        .setRequest(CommitRecords.createIdentity(requestId))
                        .setOutcome(CommitOutcome.newBuilder().setRowCount(0)))
                .setCatalogEdit(edit)
                .build();
        Futures.awaitResult(
                host.commitRecord(tenant.getHomeStreamIndex(), request, _ -> catalog.checkStoreAccess())
                        .whenComplete((_, _) -> producers.releaseRequestId(requestId)),
                "edit the catalog of tenant " + tenantName);
    }
}
