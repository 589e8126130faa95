package io.mergepool.client;

import io.mergepool.common.Secrets;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import java.util.function.LongFunction;

/**
 * Changes tenants so that a repeated attempt succeeds, and a delayed one overwrites no later change.
 *
 * @param admin has the admin token
 */
public record TenantChanges(MergepoolClient admin) {
    /** Returns the new tenant's token. */
    public String createTenant(TenantUpdate update) {
        String token = Secrets.generateToken();
        var _ = changeConditionally(catalogVersion -> admin.callAdmin(
                AdminServiceGrpc.getCreateTenantMethod(),
                update.toBuilder()
                        .setTokenHash(Secrets.hashToken(token))
                        .setCatalogVersion(catalogVersion)
                        .build()));
        return token;
    }

    /** Returns the new token. */
    public String rotateToken(String tenantName) {
        String token = Secrets.generateToken();
        var _ = changeConditionally(catalogVersion -> admin.callAdmin(
                AdminServiceGrpc.getRotateTokenMethod(),
                TenantReference.newBuilder()
                        .setTenantName(tenantName)
                        .setTokenHash(Secrets.hashToken(token))
                        .setCatalogVersion(catalogVersion)
                        .build()));
        return token;
    }

    public TenantPolicy updateTenant(TenantUpdate update) {
        return changeConditionally(catalogVersion -> admin.callAdmin(
                AdminServiceGrpc.getUpdateTenantMethod(),
                update.toBuilder().setCatalogVersion(catalogVersion).build()));
    }

    private <T> T changeConditionally(LongFunction<T> change) {
        return ConditionalChanges.applyChange(
                () -> admin.callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                        .getCatalogVersion(),
                change::apply);
    }
}
