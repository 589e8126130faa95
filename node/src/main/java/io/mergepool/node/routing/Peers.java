package io.mergepool.node.routing;

import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.membership.BrokenLinks;
import io.mergepool.node.membership.LinkMonitor;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogReference;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ProbeResponse;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections to the other nodes of the group, one per node incarnation. Thread-safe. */
public final class Peers implements AutoCloseable {
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration NOTIFICATION_TIMEOUT = Duration.ofSeconds(1);

    private final BiFunction<String, String, RemoteShardOwner> connector;
    private final Catalog catalog;
    private final ShardHost host;
    private final Map<String, RemoteShardOwner> connectionsByNodeId = new ConcurrentHashMap<>();
    /** The links that the previous call of pruneConnections saw. */
    private BrokenLinks knownLinks = CatalogSnapshot.EMPTY.getBrokenLinks();

    /** @param connector creates a connection from a node id and its address */
    public Peers(BiFunction<String, String, RemoteShardOwner> connector, Catalog catalog, ShardHost host) {
        this.connector = connector;
        this.catalog = catalog;
        this.host = host;
    }

    public RemoteShardOwner getConnection(String nodeId, String address) {
        return connectionsByNodeId.computeIfAbsent(nodeId, _ -> connector.apply(nodeId, address));
    }

    /** Returns connections to every node with a live lease, this one and draining ones included. */
    public List<RemoteShardOwner> listConnections() {
        return host.getLiveNodes().stream()
                .map(node -> getConnection(node.nodeId(), node.address()))
                .toList();
    }

    /** Returns the status of every node that answers, this one included, by name. */
    public CompletableFuture<Collection<NodeStatus>> readStatuses() {
        return Futures.collectResults(listConnections().stream()
                        .map(peer -> Futures.<NodeStatus>startCall(observer ->
                                        peer.createStub(CALL_TIMEOUT).getStatus(Empty.getDefaultInstance(), observer))
                                .thenApply(Optional::of)
                                .exceptionally(_ -> Optional.empty()))
                        .toList())
                .thenApply(statuses -> statuses.stream()
                        .flatMap(Optional::stream)
                        // Two processes may have one name.
                        .collect(Collectors.toMap(
                                NodeStatus::getNodeName, status -> status, (first, _) -> first, TreeMap::new))
                        .values());
    }

    /** Updates the catalog, then waits briefly until the other nodes have read it. Those that miss it poll. */
    public CatalogSnapshot publishUpdate(BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        return publishUpdate(null, change);
    }

    /** @param tenantName the tenant whose statement the update is, or null */
    public CatalogSnapshot publishUpdate(
            @Nullable String tenantName, BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        CatalogSnapshot updated = catalog.applyUpdate(tenantName, change);
        return Futures.awaitResult(
                notifyMembers(updated, CatalogReference.getDefaultInstance()), "publish the catalog");
    }

    /** Like {@link #publishUpdate}, but does not block. */
    public CompletableFuture<CatalogSnapshot> startUpdate(BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        return catalog.updateCatalog(change)
                .thenCompose(updated -> notifyMembers(updated, CatalogReference.getDefaultInstance()));
    }

    /** Waits briefly until the other nodes have read the tenant catalogs of a stream. Those that miss it poll. */
    public void publishStream(int streamIndex) {
        Futures.awaitResult(
                notifyMembers(
                        catalog.getSnapshot(),
                        CatalogReference.newBuilder()
                                .setStreamIndex(streamIndex)
                                .build()),
                "publish the catalog");
    }

    private CompletableFuture<CatalogSnapshot> notifyMembers(CatalogSnapshot updated, CatalogReference reference) {
        Map<String, String> addressesByNodeId = new TreeMap<>();
        // A drained node is no member, but serves clients.
        host.getLiveNodes().forEach(node -> addressesByNodeId.put(node.nodeId(), node.address()));
        updated.getMessage()
                .getMembersList()
                .forEach(member -> addressesByNodeId.put(member.getNodeId(), member.getAddress()));
        addressesByNodeId.remove(host.getNodeId());
        return Futures.collectResults(addressesByNodeId.entrySet().stream()
                        .map(entry -> notifyNode(entry.getKey(), entry.getValue(), reference))
                        .toList())
                .thenApply(_ -> updated);
    }

    /** Completes with whether the node has read the catalog. */
    private CompletableFuture<Boolean> notifyNode(String nodeId, String address, CatalogReference reference) {
        return Futures.<Empty>startCall(observer -> getConnection(nodeId, address)
                        .createStub(NOTIFICATION_TIMEOUT)
                        .refreshCatalog(reference, observer))
                .handle((_, error) -> error == null);
    }

    public CompletableFuture<ProbeResponse> sendProbe(GroupMember member) {
        return Futures.startCall(observer -> getConnection(member.getNodeId(), member.getAddress())
                .createStub(LinkMonitor.PROBE_TIMEOUT)
                .probe(Empty.getDefaultInstance(), observer));
    }

    /**
     * Closes the connections to nodes that have neither a lease nor membership, or whose link has just been reported as
     * broken, so that the calls to them end. One thread calls it.
     */
    public void pruneConnections() {
        BrokenLinks links = catalog.getSnapshot().getBrokenLinks();
        Set<String> nodeIds = new HashSet<>();
        host.getLiveNodes().forEach(node -> nodeIds.add(node.nodeId()));
        catalog.getSnapshot().getMessage().getMembersList().forEach(member -> nodeIds.add(member.getNodeId()));
        connectionsByNodeId.forEach((nodeId, connection) -> {
            boolean isNewlyBroken =
                    links.isBroken(host.getNodeId(), nodeId) && !knownLinks.isBroken(host.getNodeId(), nodeId);
            if (nodeIds.contains(nodeId) && !isNewlyBroken) {
                connection.reconnect();
            } else {
                connectionsByNodeId.remove(nodeId);
                connection.close();
            }
        });
        knownLinks = links;
    }

    @Override
    public void close() {
        connectionsByNodeId.values().forEach(RemoteShardOwner::close);
    }
}
