package io.mergepool.node.catalog;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import java.util.List;

/**
 * A statement's change of the catalog.
 *
 * @param definitionId the same in all attempts that apply one evaluation of the statement, or 0 if it has only one
 * @param initialFenceIds the tenant's fenced definitions at the start of the call, before it read the statement's record
 */
public record DefinitionRequest(TenantCredential caller, long definitionId, List<Long> initialFenceIds) {
    private static final int RETAINED_FENCE_COUNT = 64;

    String getTenantName() {
        return caller.tenantName();
    }

    /** Call after the other checks, so that all attempts report the same error while its cause lasts. */
    void checkNotFenced(CatalogSnapshot snapshot) {
        if (definitionId == 0) {
            return;
        }
        List<Long> fenceIds = listFenceIds(snapshot, getTenantName());
        if (fenceIds.contains(definitionId) || initialFenceIds.contains(definitionId)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The catalog refused an earlier attempt of the statement, which changed nothing. Send it again");
        }
        if (LatestIds.mayHaveEvictedNewId(initialFenceIds, fenceIds, RETAINED_FENCE_COUNT)
                && SafetyRule.DEFINITION_WITH_EVICTED_FENCE_IS_REFUSED.isEnforced()) {
            // A fence of this definition may have been added and evicted during the call. A repeat reads the record
            // again.
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The catalog refused at least %d statements of the tenant during this one; repeat it"
                            .formatted(RETAINED_FENCE_COUNT));
        }
    }

    public static List<Long> listFenceIds(CatalogSnapshot snapshot, String tenantName) {
        return snapshot.findTenant(tenantName)
                .map(CatalogTenant::getFencedDefinitionIdsList)
                .orElse(List.of());
    }

    void addFence(CatalogSnapshot current, GroupCatalog.Builder catalog) {
        caller.checkToken(current);
        for (CatalogTenant.Builder tenant : catalog.getTenantsBuilderList()) {
            if (tenant.getPolicy().getTenantName().equals(getTenantName())
                    && !tenant.getFencedDefinitionIdsList().contains(definitionId)) {
                List<Long> ids =
                        LatestIds.appendId(tenant.getFencedDefinitionIdsList(), definitionId, RETAINED_FENCE_COUNT);
                tenant.clearFencedDefinitionIds().addAllFencedDefinitionIds(ids);
            }
        }
    }
}
