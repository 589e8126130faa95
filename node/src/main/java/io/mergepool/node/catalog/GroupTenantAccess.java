package io.mergepool.node.catalog;

import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** One call's credential, checked against this node's copy of the catalog. */
public record GroupTenantAccess(
        TenantCredential credential, Warehouse warehouse, Catalog catalog, RunningOperations operations)
        implements TenantAccess {
    @Override
    public String getTenantName() {
        return credential.tenantName();
    }

    @Override
    public long getTenantId() {
        return credential.tenantId();
    }

    @Override
    public Warehouse getWarehouse() {
        return warehouse;
    }

    @Override
    public void checkToken() {
        credential.checkToken(catalog.getSnapshot());
    }

    @Override
    public long runStatement(LongSupplier statement) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        var _ = operations.runOperation(
                RunningOperations.selectTenant(getTenantName()),
                snapshot -> snapshot.hasTenant(getTenantName(), getTenantId()),
                () -> end);
        try {
            catalog.checkLease();
            checkToken();
            return statement.getAsLong();
        } finally {
            end.complete(null);
        }
    }
}
