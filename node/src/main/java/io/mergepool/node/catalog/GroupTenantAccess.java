package io.mergepool.node.catalog;

import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;

/** One call's credential, checked against this node's copy of the catalog. */
public record GroupTenantAccess(TenantCredential credential, Warehouse warehouse, Catalog catalog)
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
}
