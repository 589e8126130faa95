package io.mergepool.node.catalog;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Names;
import io.mergepool.common.Secrets;
import io.mergepool.node.routing.Peers;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantUpdate;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Creates and authenticates a group's tenants. The catalog stores only token hashes. Methods may block. */
public final class Tenants {
    private static final double MIN_WEIGHT = 0.001;
    private static final double MAX_WEIGHT = 1_000_000;

    private final Catalog catalog;
    private final Peers peers;

    public Tenants(Catalog catalog, Peers peers) {
        this.catalog = catalog;
        this.peers = peers;
    }

    public String authenticateTenant(String token) {
        ByteString tokenHash = hashToken(token);
        return catalog.findEntry(snapshot -> snapshot.findTenantName(tokenHash))
                .orElseThrow(() -> new MergepoolException(ErrorCode.UNAUTHENTICATED, "The bearer token is not valid"));
    }

    /** Returns the new tenant's token. */
    public String createTenant(TenantUpdate update) {
        String tenantName = Names.checkName("tenant", update.getTenantName());
        String token = Secrets.generateToken();
        peers.publishUpdate((_, builder) -> {
            TenantPolicy policy = applyUpdate(
                    TenantPolicy.newBuilder()
                            .setTenantName(tenantName)
                            .setWeight(1)
                            .setVersion(builder.getMaxDeletedPolicyVersion())
                            .build(),
                    update);
            if (findTenant(builder, tenantName).isPresent()) {
                throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Tenant " + tenantName + " already exists");
            }
            builder.addTenants(CatalogTenant.newBuilder()
                    .setPolicy(policy)
                    .setFirstPolicyVersion(policy.getVersion())
                    .setTokenHash(hashToken(token)));
        });
        return token;
    }

    public TenantPolicy updateTenant(TenantUpdate update) {
        AtomicReference<TenantPolicy> policy = new AtomicReference<>(TenantPolicy.getDefaultInstance());
        peers.publishUpdate((_, builder) -> {
            CatalogTenant.Builder tenant = getTenant(builder, update.getTenantName());
            policy.set(tenant.setPolicy(applyUpdate(tenant.getPolicy(), update)).getPolicy());
        });
        return Objects.requireNonNull(policy.get());
    }

    /** Returns the new token. A node that cannot be reached refuses the old one after its next catalog poll. */
    public String rotateToken(String tenantName) {
        String token = Secrets.generateToken();
        peers.publishUpdate((_, builder) -> getTenant(builder, tenantName).setTokenHash(hashToken(token)));
        return token;
    }

    /** Removes a tenant and starts to drop its tables. Returns false if the name belongs to a tenant that was created later. */
    public boolean deleteTenant(TenantDeletion deletion) {
        String tenantName = deletion.getTenantName();
        return !peers.publishToAllMembers((_, builder) -> findTenant(builder, tenantName)
                        .filter(tenant -> tenant.getFirstPolicyVersion() <= deletion.getPolicyVersion())
                        .ifPresent(tenant -> {
                            builder.setMaxDeletedPolicyVersion(
                                    Math.max(builder.getMaxDeletedPolicyVersion(), deletion.getPolicyVersion()));
                            builder.removeTenants(builder.getTenantsList().indexOf(tenant.build()));
                            builder.getTablesBuilderList().stream()
                                    .filter(table -> table.getTenantName().equals(tenantName))
                                    .forEach(table -> table.setIsDropping(true));
                        }))
                .hasTenant(tenantName);
    }

    public List<TenantPolicy> listTenants() {
        return catalog.readSnapshot().getMessage().getTenantsList().stream()
                .map(CatalogTenant::getPolicy)
                .toList();
    }

    private static TenantPolicy applyUpdate(TenantPolicy policy, TenantUpdate update) {
        // A tenant can exist in several groups. The time makes the latest change in any of them apply in the pool.
        TenantPolicy.Builder builder =
                policy.toBuilder().setVersion(Math.max(policy.getVersion() + 1, System.currentTimeMillis()));
        if (update.hasWeight()) {
            if (!(update.getWeight() >= MIN_WEIGHT && update.getWeight() <= MAX_WEIGHT)) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected %s <= weight <= %.0f: weight=%s"
                                .formatted(MIN_WEIGHT, MAX_WEIGHT, update.getWeight()));
            }
            builder.setWeight(update.getWeight());
        }
        if (update.hasMaxSlotCount()) {
            builder.setMaxSlotCount(checkLimit("max_slot_count", update.getMaxSlotCount()));
        }
        if (update.hasMaxQueuedJobCount()) {
            builder.setMaxQueuedJobCount(checkLimit("max_queued_job_count", update.getMaxQueuedJobCount()));
        }
        if (update.hasIsCompactionPaused()) {
            builder.setIsCompactionPaused(update.getIsCompactionPaused());
        }
        return builder.build();
    }

    private static int checkLimit(String name, int limit) {
        if (limit < 0) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Expected a limit of 0 or more: %s=%d".formatted(name, limit));
        }
        return limit;
    }

    private static Optional<CatalogTenant.Builder> findTenant(GroupCatalog.Builder catalog, String tenantName) {
        return catalog.getTenantsBuilderList().stream()
                .filter(tenant -> tenant.getPolicy().getTenantName().equals(tenantName))
                .findFirst();
    }

    private static CatalogTenant.Builder getTenant(GroupCatalog.Builder catalog, String tenantName) {
        return findTenant(catalog, tenantName)
                .orElseThrow(
                        () -> new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenantName + " does not exist"));
    }

    public static ByteString hashToken(String token) {
        return ByteString.copyFrom(
                Hashing.sha256().hashString(token, StandardCharsets.UTF_8).asBytes());
    }
}
