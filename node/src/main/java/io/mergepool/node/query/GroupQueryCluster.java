package io.mergepool.node.query;

import com.google.common.base.Suppliers;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.membership.BrokenLinks;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.QueryServiceGrpc;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.execution.QueryCluster;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.shard.ShardHost;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Gives the query engine this node's shards, the placement and the links to the other members. */
public final class GroupQueryCluster implements QueryCluster {
    /** By this time the lease has run out if the store has refused the node since the query started. */
    private static final Duration STORE_CHECK_DELAY = Duration.ofSeconds(4);

    /** @param thread the network thread whose connection the link uses, or empty for the shared connection */
    private record LinkId(String nodeId, boolean isBulk, Optional<EventLoop> thread) {}

    private record Members(CatalogSnapshot snapshot, Map<String, QueryNode> nodesByName) {}

    private volatile Members members = new Members(CatalogSnapshot.EMPTY, Map.of());
    /** The queries of one second share a timer, because starting one wakes a thread. */
    private final Supplier<CompletableFuture<Void>> logTimeout =
            Suppliers.memoizeWithExpiration(this::startLogTimeout, Duration.ofSeconds(1));

    private final QueryNode localNode;
    private final ShardHost host;
    private final Catalog catalog;
    private final Peers peers;
    private final NetworkThreads networkThreads;
    private final QueryEngine engine;
    private final Map<LinkId, StreamLink> links = new ConcurrentHashMap<>();

    public GroupQueryCluster(
            String address,
            ShardHost host,
            Catalog catalog,
            Peers peers,
            NetworkThreads networkThreads,
            Function<QueryCluster, QueryEngine> engineFactory) {
        this.localNode = QueryNode.newBuilder()
                .setNodeId(host.getNodeId())
                .setAddress(address)
                .build();
        this.host = host;
        this.catalog = catalog;
        this.peers = peers;
        this.networkThreads = networkThreads;
        this.engine = engineFactory.apply(this);
    }

    public QueryEngine getEngine() {
        return engine;
    }

    @Override
    public QueryNode getLocalNode() {
        return localNode;
    }

    @Override
    public IntFunction<QueryNode> getOwners(TableDefinition definition) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        var _ = snapshot.getActiveTable(definition);
        CatalogTable placement = snapshot.findPlacement(definition.tableId())
                .orElseThrow(() -> new MergepoolException(
                        ErrorCode.NOT_OWNER, "Table %s has no placement".formatted(definition.name())));
        // Without a member to ask, this node answers NOT_OWNER and the query is repeated.
        Map<String, QueryNode> nodes = getNodesByName(snapshot);
        return shardIndex -> nodes.getOrDefault(placement.getNodeNames(shardIndex), localNode);
    }

    private Map<String, QueryNode> getNodesByName(CatalogSnapshot snapshot) {
        Members known = members;
        if (!known.snapshot.equals(snapshot)) {
            known = new Members(
                    snapshot,
                    snapshot.getMessage().getMembersList().stream()
                            .collect(Collectors.toMap(
                                    GroupMember::getNodeName,
                                    member -> QueryNode.newBuilder()
                                            .setNodeId(member.getNodeId())
                                            .setAddress(member.getAddress())
                                            .build(),
                                    (_, later) -> later)));
            members = known;
        }
        return known.nodesByName;
    }

    @Override
    public TableDefinition getTable(long tableId) {
        return catalog.getSnapshot()
                .findTable(tableId)
                .orElseThrow(() ->
                        new MergepoolException(ErrorCode.NOT_OWNER, "This node has no table with table_id=" + tableId))
                .definition();
    }

    @Override
    public CompletableFuture<Long> readCommitPosition(TableDefinition table) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        // Without the table, the name might be that of a later tenant with another home stream.
        snapshot.getActiveTable(table);
        return host.readCommitPosition(snapshot.getHomeStream(table.tenantName()));
    }

    @Override
    public ShardRead beginRead(List<ShardId> shards) {
        ShardRead read = host.beginRead(shards);
        return new ShardRead() {
            @Override
            public CompletableFuture<Long> holdPosition() {
                return addLogTimeout(read.holdPosition());
            }

            @Override
            public CompletableFuture<List<ShardSnapshot>> acquireSnapshots(long position) {
                return addLogTimeout(read.acquireSnapshots(position));
            }

            @Override
            public CompletableFuture<List<ShardSnapshot>> acquireLatestSnapshots() {
                return addLogTimeout(read.acquireLatestSnapshots());
            }

            @Override
            public void shareSnapshots() {
                read.shareSnapshots();
            }

            @Override
            public void close() {
                read.close();
            }
        };
    }

    private <T> CompletableFuture<T> addLogTimeout(CompletableFuture<T> future) {
        // The shared timer may keep its dependents for 30 s, so they must not reference the snapshots.
        return future.isDone()
                ? future
                : future.thenRun(() -> {})
                        .runAfterEither(logTimeout.get(), () -> {})
                        .thenCompose(_ -> future);
    }

    private CompletableFuture<Void> startLogTimeout() {
        return CompletableFuture.runAsync(catalog::checkStoreAccess, createDelayedExecutor(STORE_CHECK_DELAY))
                .thenRunAsync(
                        () -> {
                            throw new MergepoolException(
                                    ErrorCode.UNAVAILABLE,
                                    ErrorReason.LOG_TIMEOUT,
                                    "Timed out after %d s: read the log of the shards"
                                            .formatted(Futures.REQUEST_TIMEOUT.toSeconds()));
                        },
                        createDelayedExecutor(Futures.REQUEST_TIMEOUT.minus(STORE_CHECK_DELAY)));
    }

    private static Executor createDelayedExecutor(Duration delay) {
        return CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public long countLiveRows(ShardId shard) {
        try (ShardSnapshot snapshot = host.acquireSnapshot(shard)) {
            return snapshot.getLiveRowCount();
        }
    }

    @Override
    public long checkNames(Collection<PlanNode.Scan> scans) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        scans.forEach(scan -> snapshot.checkDefinition(scan.table()));
        return scans.isEmpty()
                ? 0
                : snapshot.getCatalogVersion(scans.iterator().next().table().tenantName());
    }

    @Override
    public void checkNamesUnchanged(PlanFragment fragment) {
        long catalogVersion = fragment.getCatalogVersion();
        CatalogSnapshot snapshot = catalog.getSnapshot();
        if (fragment.getShardsList().stream()
                .anyMatch(shard -> snapshot.findTable(shard.getTableId())
                        .filter(table -> table.entry().getDefinitionVersion() <= catalogVersion)
                        .flatMap(table ->
                                snapshot.findTenantCatalog(table.definition().tenantName()))
                        .filter(tenant -> (fragment.getListsTables() ? tenant.getVersion() : tenant.getTokenVersion())
                                <= catalogVersion)
                        .isEmpty())) {
            // The coordinator repeats the query after this error, and so checks its names again.
            throw new MergepoolException(
                    ErrorCode.NOT_OWNER,
                    "A table of the query or its tenant's token was changed after catalog_version=" + catalogVersion);
        }
    }

    @Override
    public QueryLink getLink(QueryNode node, boolean isBulk) {
        BrokenLinks brokenLinks = catalog.getSnapshot().getBrokenLinks();
        if (brokenLinks.isBroken(localNode.getNodeId(), node.getNodeId())) {
            String message =
                    "This node's link to the shard's owner is broken; use another node: owner=" + node.getAddress();
            // Until one end is isolated, the shard may yet move to this side.
            throw brokenLinks.isIsolated(localNode.getNodeId())
                    ? new MergepoolException(ErrorCode.UNAVAILABLE, message, new BrokenLinkException())
                    : new MergepoolException(ErrorCode.UNAVAILABLE, message);
        }
        LinkId id =
                new LinkId(node.getNodeId(), isBulk, isBulk ? Optional.empty() : networkThreads.findCurrentThread());
        StreamLink link = links.computeIfAbsent(id, _ -> new StreamLink(engine, ended -> links.remove(id, ended)));
        link.openStream(responses -> QueryServiceGrpc.newStub(
                        peers.getConnection(node.getNodeId(), node.getAddress()).getQueryChannel(id.thread()))
                .exchangeMessages(responses));
        return link;
    }

    @Override
    public Optional<ScheduledExecutorService> findNetworkThread() {
        return networkThreads.findCurrentThread().map(thread -> thread);
    }

    @Override
    public double getTenantWeight(String tenantName) {
        return catalog.getSnapshot().getTenantWeight(tenantName);
    }

    /** Marks an error after which the client should change nodes at once. Every owner reaches all the others. */
    static final class BrokenLinkException extends Exception {
        private static final long serialVersionUID = 1;
    }
}
