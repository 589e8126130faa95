package io.mergepool.shard.catalog;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CatalogDelta;
import io.mergepool.protocol.TenantCatalog;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One version of the catalogs of a log stream's tenants. Immutable; versions share the instances of unchanged tenants and tables. */
public final class StreamCatalog {
    public static final StreamCatalog EMPTY = new StreamCatalog(0, Map.of());

    private final long version;
    private final Map<Long, TenantSnapshot> tenantsByHash;

    private StreamCatalog(long version, Map<Long, TenantSnapshot> tenantsByHash) {
        this.version = version;
        this.tenantsByHash = tenantsByHash;
    }

    static long hashTenant(String tenantName, long tenantId) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(tenantId)
                .putString(tenantName, StandardCharsets.UTF_8)
                .hash()
                .asLong();
    }

    public long getVersion() {
        return version;
    }

    /** Returns nothing for a deleted tenant. */
    public Optional<TenantSnapshot> findTenant(String tenantName, long tenantId) {
        return Optional.ofNullable(tenantsByHash.get(hashTenant(tenantName, tenantId)))
                .filter(tenant -> !tenant.getMessage().getIsDeleted());
    }

    public boolean isTenantDeleted(String tenantName, long tenantId) {
        return getTenant(hashTenant(tenantName, tenantId)).getMessage().getIsDeleted();
    }

    /** Omits deleted tenants. */
    public List<TenantSnapshot> listTenants() {
        return tenantsByHash.values().stream()
                .filter(tenant -> !tenant.getMessage().getIsDeleted())
                .toList();
    }

    /** Returns whether a tenant was deleted after {@code startVersion}. */
    public boolean hasDeletionAfter(long startVersion) {
        return tenantsByHash.values().stream()
                .map(TenantSnapshot::getMessage)
                .anyMatch(tenant -> tenant.getIsDeleted() && tenant.getVersion() > startVersion);
    }

    /** Returns a catalog of version 0 for an unknown tenant. */
    TenantSnapshot getTenant(long tenantHash) {
        TenantSnapshot tenant = tenantsByHash.get(tenantHash);
        return tenant != null
                ? tenant
                : new TenantSnapshot(
                        TenantCatalog.newBuilder().setTenantHash(tenantHash).build());
    }

    /** Throws CORRUPT_DATA unless {@code change} has the next version. */
    public StreamCatalog applyChange(CatalogChange change) {
        TenantCatalog tenant = change.getTenant();
        checkContinuity(tenant.getVersion() - 1, tenant.getVersion());
        Map<Long, TenantSnapshot> tenants = new LinkedHashMap<>(tenantsByHash);
        tenants.put(tenant.getTenantHash(), getTenant(tenant.getTenantHash()).applyChange(change));
        return new StreamCatalog(tenant.getVersion(), tenants);
    }

    public CatalogDelta createDelta(long startVersion) {
        CatalogDelta.Builder delta =
                CatalogDelta.newBuilder().setStartVersion(startVersion).setEndVersion(version);
        if (startVersion < version) {
            tenantsByHash.values().stream()
                    .filter(tenant -> tenant.getMessage().getVersion() > startVersion)
                    .forEach(tenant -> delta.addTenants(tenant.createDelta(startVersion)));
        }
        return delta.build();
    }

    /** Returns this instance if it already includes {@code delta}. Throws CORRUPT_DATA if versions are missing in between. */
    public StreamCatalog applyDelta(CatalogDelta delta) {
        if (delta.getEndVersion() <= version) {
            return this;
        }
        checkContinuity(delta.getStartVersion(), delta.getEndVersion());
        Map<Long, TenantSnapshot> tenants = new LinkedHashMap<>(tenantsByHash);
        for (TenantCatalog tenant : delta.getTenantsList()) {
            if (tenant.getVersion() > version) {
                tenants.put(
                        tenant.getTenantHash(),
                        getTenant(tenant.getTenantHash()).applyDelta(tenant));
            }
        }
        return new StreamCatalog(delta.getEndVersion(), tenants);
    }

    private void checkContinuity(long startVersion, long endVersion) {
        if (startVersion > version || endVersion <= version) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "A change from start_version=%d to end_version=%d does not continue catalog version %d"
                            .formatted(startVersion, endVersion, version));
        }
    }
}
