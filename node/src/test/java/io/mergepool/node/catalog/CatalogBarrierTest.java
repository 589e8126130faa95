package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.node.routing.Peers;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.shard.ShardHost;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.testsupport.DetectsRemoval;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

class CatalogBarrierTest {
    private final List<Object> confirmedVersions = new ArrayList<>();
    private final ShardHost host = Reflection.newProxy(ShardHost.class, (_, method, arguments) -> {
        assertThat(method.getName()).isEqualTo("confirmCatalogVersion");
        confirmedVersions.add(arguments[0]);
        return null;
    });
    private final Catalog catalog = new Catalog("g", new InMemoryObjectStore(), new VirtualEventLoop());
    private final RunningOperations operations = new RunningOperations();
    private final CatalogBarrier barrier =
            new CatalogBarrier(catalog, new Peers((_, _) -> null, catalog, host), host, operations, _ -> {});

    @DetectsRemoval({SafetyRule.LEASE_CONFIRMS_CATALOG_AFTER_OUTDATED_CHANGES, SafetyRule.LEASE_CONFIRMS_EACH_CATALOG})
    void confirmsVersionInLeaseOnlyAfterOperationsThatItRefuses() {
        CompletableFuture<Void> tableOperation = new CompletableFuture<>();
        CompletableFuture<Void> tenantOperation = new CompletableFuture<>();
        var _ = operations.runOperation(
                RunningOperations.selectTable(1),
                snapshot -> snapshot.getMessage().getVersion() < 2,
                () -> tableOperation);
        var _ = operations.runOperation(
                RunningOperations.selectTenant("shop"),
                snapshot -> snapshot.getMessage().getVersion() < 3,
                () -> tenantOperation);

        for (long version = 1; version <= 3; version++) {
            barrier.confirmInLease(new CatalogSnapshot(
                    GroupCatalog.newBuilder().setVersion(version).build(), "etag"));
        }

        assertThat(confirmedVersions).containsExactly(1L);
        tableOperation.complete(null);
        assertThat(confirmedVersions).containsExactly(1L, 2L);
        tenantOperation.complete(null);
        assertThat(confirmedVersions).containsExactly(1L, 2L, 3L);
    }
}
