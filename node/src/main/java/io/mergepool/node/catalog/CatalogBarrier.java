package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.OperationScope;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ownership.NodeMember;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Waits until no node of the group acts on an outdated catalog. Thread-safe. */
public final class CatalogBarrier {
    private static final Backoff CALL_TIMEOUTS = Backoff.ofMillis(1_000, 4_000);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final RunningOperations operations;
    private final Consumer<String> queryCanceller;

    /** @param queryCanceller cancels this node's queries of the deleted tenant that it is given */
    public CatalogBarrier(
            Catalog catalog,
            Peers peers,
            ShardHost host,
            RunningOperations operations,
            Consumer<String> queryCanceller) {
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
        this.operations = operations;
        this.queryCanceller = queryCanceller;
    }

    /**
     * Blocks until each node, also a draining one, has completed {@link #confirmCatalog} or lost its lease. A node that takes
     * no calls, because it is stopping or cut off, confirms in its lease a version that is newer than this call.
     */
    void awaitConfirmations(OperationScope scope) {
        long deadlineNanos = System.nanoTime() + Futures.REQUEST_TIMEOUT.toNanos();
        Set<String> confirmedNodeIds = new HashSet<>();
        AtomicLong leaseVersion = new AtomicLong(Long.MAX_VALUE);
        for (int roundIndex = 0; ; roundIndex++) {
            Duration timeout = CALL_TIMEOUTS.computeLimit(roundIndex);
            List<NodeMember> nodes = Futures.awaitResult(host.refreshLiveNodes(), "read the leases").stream()
                    .filter(node -> !confirmedNodeIds.contains(node.nodeId())
                            && node.confirmedCatalogVersion() < leaseVersion.get()
                            && (SafetyRule.ROUND_WAITS_FOR_LEASE_OF_SILENT_NODE.isEnforced()
                                    || leaseVersion.get() == Long.MAX_VALUE))
                    .toList();
            List<Boolean> confirmations = Futures.collectResults(nodes.stream()
                            .map(node -> requestConfirmation(node, scope, timeout))
                            .toList())
                    .join();
            if (!confirmations.contains(false)) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "The node at %s has not confirmed the change of the catalog; repeat the statement"
                                .formatted(
                                        nodes.get(confirmations.indexOf(false)).address()));
            }
            IntStream.range(0, nodes.size())
                    .filter(confirmations::get)
                    .forEach(index -> confirmedNodeIds.add(nodes.get(index).nodeId()));
            if (roundIndex == 0) {
                leaseVersion.set(catalog.applyUpdate(null, (_, builder) -> builder.setVersion(builder.getVersion() + 1))
                        .getMessage()
                        .getVersion());
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    private CompletableFuture<Boolean> requestConfirmation(NodeMember node, OperationScope scope, Duration timeout) {
        CompletableFuture<?> confirmation = node.nodeId().equals(host.getNodeId())
                ? confirmCatalog(scope).orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                : Futures.<Empty>startCall(observer -> peers.getConnection(node.nodeId(), node.address())
                        .createStub(timeout)
                        .confirmCatalog(scope, observer));
        return confirmation.handle((_, error) -> error == null);
    }

    /**
     * Reads the catalog and waits for this node's operations in {@code scope} that it no longer allows. The queries of a
     * tenant that is being deleted are cancelled, since its statements wait for them.
     */
    public CompletableFuture<Void> confirmCatalog(OperationScope scope) {
        return catalog.refreshSnapshot().thenCompose(snapshot -> {
            snapshot.findTenant(scope.getTenantName()).ifPresent(this::cancelQueriesIfDeleting);
            return operations.awaitOutdatedOperations(scope::equals, snapshot);
        });
    }

    /** Does for all scopes what {@link #confirmCatalog} does for one, and then publishes the version in this node's lease. */
    public void confirmInLease(CatalogSnapshot snapshot) {
        snapshot.getMessage().getTenantsList().forEach(this::cancelQueriesIfDeleting);
        long version = snapshot.getMessage().getVersion();
        var _ = operations
                .awaitOutdatedOperations(
                        _ -> SafetyRule.LEASE_CONFIRMS_CATALOG_AFTER_OUTDATED_CHANGES.isEnforced(), snapshot)
                .thenRun(
                        SafetyRule.LEASE_CONFIRMS_EACH_CATALOG.isEnforced()
                                ? () -> host.confirmCatalogVersion(version)
                                : () -> {});
    }

    private void cancelQueriesIfDeleting(CatalogTenant tenant) {
        if (tenant.getIsDeleting()) {
            queryCanceller.accept(tenant.getPolicy().getTenantName());
        }
    }
}
