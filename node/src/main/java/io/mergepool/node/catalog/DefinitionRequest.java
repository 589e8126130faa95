package io.mergepool.node.catalog;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import java.util.List;

/**
 * A statement's change of the catalog.
 *
 * @param definitionId the same in all attempts that apply one evaluation of the statement
 */
public record DefinitionRequest(TenantCredential caller, long definitionId) {
    private static final int RETAINED_FENCE_COUNT = 64;

    String getTenantName() {
        return caller.tenantName();
    }

    /** Call after the other checks, so that all attempts report the same error while its cause lasts. */
    void checkNotFenced(CatalogSnapshot snapshot) {
        if (snapshot.findTenant(getTenantName()).stream()
                .anyMatch(tenant -> tenant.getFencedDefinitionIdsList().contains(definitionId))) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The catalog refused an earlier attempt of the statement, which changed nothing. Send it again");
        }
    }

    void addFence(CatalogSnapshot current, GroupCatalog.Builder catalog) {
        caller.checkToken(current);
        for (CatalogTenant.Builder tenant : catalog.getTenantsBuilderList()) {
            if (tenant.getPolicy().getTenantName().equals(getTenantName())
                    && !tenant.getFencedDefinitionIdsList().contains(definitionId)) {
                List<Long> ids = List.copyOf(tenant.getFencedDefinitionIdsList());
                tenant.clearFencedDefinitionIds()
                        .addAllFencedDefinitionIds(
                                ids.subList(Math.max(0, ids.size() + 1 - RETAINED_FENCE_COUNT), ids.size()))
                        .addFencedDefinitionIds(definitionId);
            }
        }
    }
}
