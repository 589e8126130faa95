package io.mergepool.node.catalog;

import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.node.migration.LegacyTables;
import io.mergepool.node.routing.Peers;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.CatalogTableOrBuilder;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the manifests and the placement follow the tenant catalogs, and enters new tenants into the log. Each step is idempotent.
 * The node that has made a change runs them at once, and the group's first member completes what that node has left. Thread-safe.
 */
public final class CatalogReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogReconciler.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final CatalogLog log;
    private final Peers peers;
    private final ShardHost host;
    private final ManifestWindows manifestWindows = new ManifestWindows();
    private final Set<Integer> followedStreams = ConcurrentHashMap.newKeySet();
    private final Set<String> busyTenantNames = ConcurrentHashMap.newKeySet();

    public CatalogReconciler(Catalog catalog, CatalogLog log, Peers peers, ShardHost host) {
        this.catalog = catalog;
        this.log = log;
        this.peers = peers;
        this.host = host;
    }

    /** Runs passes until {@code loop} is closed. */
    public void startPasses(EventLoop loop, Executor background) {
        loop.execute(() -> runPass(loop, background, listUnreconciledTenants(catalog.getSnapshot())));
    }

    /** @param previousTenantNames the tenants that the previous pass found unreconciled. Others are left to the node that changed them */
    private void runPass(EventLoop loop, Executor background, Set<String> previousTenantNames) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        snapshot.listHomeStreams().forEach(this::followStream);
        boolean isFirstMember = snapshot.getBrokenLinks().listConnectedMembers().stream()
                .limit(1)
                .anyMatch(member -> member.getNodeId().equals(host.getNodeId()));
        Set<String> tenantNames = isFirstMember ? listUnreconciledTenants(snapshot) : Set.of();
        for (String tenantName : Sets.intersection(tenantNames, previousTenantNames)) {
            if (busyTenantNames.add(tenantName)) {
                var _ = CompletableFuture.runAsync(() -> reconcileTenant(tenantName), background)
                        .whenComplete((_, error) -> {
                            busyTenantNames.remove(tenantName);
                            if (error != null) {
                                LOGGER.warn(
                                        "Cannot reconcile the catalog of tenant {}: {}", tenantName, error.toString());
                            }
                        });
            }
        }
        loop.schedule(PASS_INTERVAL, () -> runPass(loop, background, tenantNames));
    }

    private void followStream(int streamIndex) {
        if (followedStreams.add(streamIndex)) {
            var _ = log.refreshStream(streamIndex);
        }
    }

    private static Set<String> listUnreconciledTenants(CatalogSnapshot snapshot) {
        return Stream.concat(
                        snapshot.getMessage().getTenantsList().stream()
                                .filter(tenant -> isUnlogged(tenant)
                                        || !listUnplacedTables(
                                                        snapshot,
                                                        tenant.getPolicy().getTenantName())
                                                .isEmpty())
                                .map(tenant -> tenant.getPolicy().getTenantName()),
                        snapshot.getMessage().getTablesList().stream()
                                .filter(placement -> needsDrop(snapshot, placement))
                                .map(CatalogTable::getTenantName))
                .collect(Collectors.toSet());
    }

    /** Returns whether the home stream may lack {@code tenant}. */
    static boolean isUnlogged(CatalogTenant tenant) {
        return !tenant.getTokenHash().isEmpty();
    }

    private static List<TenantTable> listUnplacedTables(CatalogSnapshot snapshot, String tenantName) {
        return snapshot.findTenantCatalog(tenantName).stream()
                .flatMap(tenant -> tenant.getTablesList().stream())
                .filter(table -> snapshot.findPlacement(table.getTableId()).isEmpty())
                .toList();
    }

    private static boolean needsDrop(CatalogSnapshot snapshot, CatalogTableOrBuilder placement) {
        return !placement.getIsDropping()
                && snapshot.findTable(placement.getTableId()).isEmpty()
                && snapshot.findTenantCatalog(placement.getTenantName())
                        .filter(tenant -> tenant.getVersion() >= placement.getCatalogVersion())
                        .isPresent();
    }

    /** Blocks until the placement reflects this node's replica of the tenant's catalog. */
    private void reconcileTenant(String tenantName) {
        logTenant(tenantName);
        // Drops come first, because a full store refuses new manifests.
        dropPlacements(tenantName);
        listUnplacedTables(catalog.getSnapshot(), tenantName).forEach(table -> placeTable(tenantName, table));
    }

    /** Makes the owners drop the shards of the tables that have left the tenant catalogs. */
    void dropPlacements(String tenantName) {
        peers.publishUpdate(
                tenantName,
                (current, builder) -> builder.getTablesBuilderList().stream()
                        .filter(placement -> needsDrop(current, placement))
                        .forEach(placement -> placement.setIsDropping(true)));
    }

    /** Blocks until the home stream has a tenant that is new, or from before format version 4. */
    void logTenant(String tenantName) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        CatalogTenant tenant = snapshot.findTenant(tenantName)
                .filter(CatalogReconciler::isUnlogged)
                .orElse(null);
        if (tenant == null) {
            return;
        }
        if (!tenant.hasHomeStreamIndex()) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "Tenant %s has no home stream until a node has joined".formatted(tenantName));
        }
        log.commitEdit(
                tenant,
                CatalogEdit.newBuilder()
                        .setCreateTenant(CatalogEdit.CreateTenant.newBuilder()
                                .setTokenHash(tenant.getTokenHash())
                                .addAllImportedTables(LegacyTables.listTables(snapshot.getMessage(), tenantName))));
        peers.publishUpdate((current, builder) -> current.findTenant(tenantName)
                .filter(entry -> entry.getTenantId() == tenant.getTenantId())
                .ifPresent(entry -> {
                    builder.getTenantsBuilder(builder.getTenantsList().indexOf(entry))
                            .clearTokenHash();
                    LegacyTables.clearDefinitions(builder, tenantName);
                }));
    }

    /** Writes the manifests before the placement, so a placed shard without a manifest is damaged, and is never created again. */
    void placeTable(String tenantName, TenantTable table) {
        long tableId = table.getTableId();
        Predicate<CatalogSnapshot> isUnplaced =
                snapshot -> snapshot.findTable(tableId).isPresent()
                        && snapshot.findPlacement(tableId).isEmpty();
        TableSchema schema = TableSchema.fromMessage(table.getSchema());
        var _ = manifestWindows.runCall(tenantName, table.getShardCount(), () -> {
            if (!isUnplaced.test(catalog.getSnapshot()) || !isUnplaced.test(catalog.readSnapshot())) {
                return false;
            }
            ManifestWindows.requestManifests(
                    CatalogSnapshot.listShardIds(tableId, table.getShardCount()),
                    shard -> host.createShard(shard, tenantName, table.getName(), schema),
                    "create the shards of table " + table.getName());
            peers.publishUpdate(tenantName, (current, builder) -> {
                if (isUnplaced.test(current)) {
                    builder.addTables(CatalogTable.newBuilder()
                            .setTableId(tableId)
                            .setTenantName(tenantName)
                            .setCatalogVersion(table.getVersion())
                            .addAllNodeNames(Collections.nCopies(table.getShardCount(), "")));
                }
            });
            return true;
        });
    }
}
