package io.mergepool.node;

import com.google.common.collect.Sets;
import io.mergepool.common.EventLoop;
import io.mergepool.frontend.statement.StatementStore;
import io.mergepool.protocol.GroupCatalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the statement records and staged parts that earlier incarnations of this process stored after their tenant's
 * deletion, which does not wait for a node without a lease. Thread-safe.
 */
final class LateRecordEraser {
    record TenantIdentity(String tenantName, long tenantId) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LateRecordEraser.class);

    /** The delay before each pass. A statement of a closed incarnation can store its abort after a timeout. */
    private static final List<Duration> PASS_DELAYS =
            List.of(Duration.ofSeconds(5), Duration.ofMinutes(1), Duration.ofMinutes(10));

    private final Supplier<GroupCatalog> catalogReader;
    private final StatementStore statements;
    private final Set<TenantIdentity> currentTenants = new HashSet<>();
    private volatile Set<TenantIdentity> earlierTenants;

    /**
     * @param catalogReader returns a catalog that includes every update completed before the call
     * @param earlierTenants the previous incarnation's {@link #listPendingTenants}
     */
    LateRecordEraser(
            Supplier<GroupCatalog> catalogReader, StatementStore statements, Set<TenantIdentity> earlierTenants) {
        this.catalogReader = catalogReader;
        this.statements = statements;
        this.earlierTenants = earlierTenants;
    }

    /** @param isLeaseValid if true, the deletions up to {@code catalog} have waited for this incarnation's statements */
    synchronized void handleCatalogChange(GroupCatalog catalog, boolean isLeaseValid) {
        if (isLeaseValid) {
            currentTenants.clear();
        }
        catalog.getTenantsList()
                .forEach(tenant -> currentTenants.add(
                        new TenantIdentity(tenant.getPolicy().getTenantName(), tenant.getTenantId())));
    }

    /** Returns the tenants that the next incarnation must check. */
    synchronized Set<TenantIdentity> listPendingTenants() {
        return Set.copyOf(Sets.union(earlierTenants, currentTenants));
    }

    void schedulePasses(EventLoop loop, Executor background) {
        if (!earlierTenants.isEmpty()) {
            schedulePass(0, loop, background);
        }
    }

    private void schedulePass(int passIndex, EventLoop loop, Executor background) {
        loop.schedule(PASS_DELAYS.get(passIndex), () -> {
            var _ = CompletableFuture.runAsync(this::deleteLateObjects, background)
                    .whenComplete((_, error) -> {
                        if (error != null) {
                            LOGGER.warn("Cannot delete the statement records of deleted tenants: {}", error.toString());
                            schedulePass(passIndex, loop, background);
                        } else if (passIndex + 1 < PASS_DELAYS.size()) {
                            schedulePass(passIndex + 1, loop, background);
                        } else {
                            earlierTenants = Set.of();
                        }
                    });
        });
    }

    void deleteLateObjects() {
        GroupCatalog catalog = catalogReader.get();
        for (TenantIdentity tenant : earlierTenants) {
            if (isPrefixUnused(catalog, tenant)) {
                statements
                        .withTenantId(tenant.tenantId)
                        .deleteTenantObjects(tenant.tenantName, () -> isPrefixUnused(catalogReader.get(), tenant));
            }
        }
    }

    /** The key prefix of tenant_id 0 contains the prefixes of all later tenants with the same name. */
    private static boolean isPrefixUnused(GroupCatalog catalog, TenantIdentity tenant) {
        return catalog.getTenantsList().stream()
                .noneMatch(other -> other.getPolicy().getTenantName().equals(tenant.tenantName)
                        && (tenant.tenantId == 0 || other.getTenantId() == tenant.tenantId));
    }
}
