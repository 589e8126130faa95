package io.mergepool.node.catalog;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantRemoval;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The catalog's bounded list of deleted tenants, which fences the delayed attempts to create them. */
final class TenantRemovals {
    static final int RETAINED_REMOVAL_COUNT = 256;

    private TenantRemovals() {}

    static void addRemoval(GroupCatalog.Builder catalog, String tenantName) {
        if (catalog.getTenantRemovalsCount() == RETAINED_REMOVAL_COUNT) {
            catalog.removeTenantRemovals(0);
        }
        catalog.addTenantRemovals(TenantRemoval.newBuilder()
                .setNameHash(hashName(tenantName))
                .setCatalogVersion(catalog.getVersion() + 1));
    }

    static boolean hasRemoval(GroupCatalog catalog, String tenantName) {
        return catalog.getTenantRemovalsList().stream()
                .anyMatch(removal -> removal.getNameHash() == hashName(tenantName));
    }

    /** Throws FENCED if a tenant with {@code tenantName} may have been removed after {@code catalogVersion}. */
    static void checkNotRemovedSince(GroupCatalog catalog, String tenantName, long catalogVersion) {
        List<Long> laterHashes = catalog.getTenantRemovalsList().stream()
                .filter(removal -> removal.getCatalogVersion() > catalogVersion)
                .map(TenantRemoval::getNameHash)
                .toList();
        if (laterHashes.contains(hashName(tenantName)) || laterHashes.size() == RETAINED_REMOVAL_COUNT) {
            throw new MergepoolException(
                    ErrorCode.FENCED,
                    "Tenant %s may have been deleted after catalog_version=%d".formatted(tenantName, catalogVersion));
        }
    }

    private static long hashName(String tenantName) {
        return Hashing.murmur3_128()
                .hashString(tenantName, StandardCharsets.UTF_8)
                .asLong();
    }
}
