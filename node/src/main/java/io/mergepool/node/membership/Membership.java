package io.mergepool.node.membership;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.HomeStreamSearch;
import io.mergepool.node.catalog.HomeStreams;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.PoolContact;
import io.mergepool.protocol.ProbeResponse;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ownership.NodeMember;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node in its group's member list, removes members whose leases have ended, reports those that it cannot
 * reach, and follows the placement. All of this runs on one background thread.
 */
public final class Membership implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
    private static final Duration CATALOG_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MARK_TIMEOUT = Duration.ofSeconds(10);
    private static final long RECONCILED_INTERVAL_MILLIS = 200;
    private static final long RECONCILING_INTERVAL_MILLIS = 40;

    private final GroupMember self;
    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final ShardReconciler reconciler;
    private final ShardBalancer balancer;
    private final ReserveUpdater reserveUpdater;
    private final ShortLeaseProbes probes;
    private final ShortLeasePolicy leasePolicy = new ShortLeasePolicy(System.nanoTime());
    private final LinkMonitor linkMonitor;
    private final FailureMonitor failureMonitor;
    private final Supplier<PoolContact> getPoolContact;
    private final PoolLinkMonitor poolLinkMonitor;
    private final IsolationDebouncer isolationDebouncer = new IsolationDebouncer();
    private final Semaphore wakeUps = new Semaphore(0);
    private final CompletableFuture<Void> drain = new CompletableFuture<>();
    /** Orders the changes of this node's entry in the member list. */
    private final Object entryLock = new Object();

    private final Thread thread =
            Thread.ofPlatform().name("membership").daemon().unstarted(this::runLoop);
    private volatile boolean hasLeft;
    private volatile boolean isReady;
    private volatile boolean isIsolated;
    private volatile boolean hasShortLease;
    private CompletableFuture<?> removal = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> linkUpdate = CompletableFuture.completedFuture(null);

    private long nextProbeNanos = System.nanoTime();

    public Membership(
            GroupMember self, Catalog catalog, Peers peers, ShardHost host, Supplier<PoolContact> getPoolContact) {
        this.self = self;
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
        this.reconciler = new ShardReconciler(catalog, peers, host);
        this.balancer = new ShardBalancer(self, catalog, peers, host, reconciler, wakeUps::release);
        this.reserveUpdater = new ReserveUpdater(self, peers, host, wakeUps::release);
        this.getPoolContact = getPoolContact;
        this.poolLinkMonitor = new PoolLinkMonitor(self.getNodeId(), peers::readStatuses, System::nanoTime);
        this.probes = new ShortLeaseProbes(
                member -> peers.sendProbe(member).thenApply(response -> {
                    poolLinkMonitor.recordContact(member.getNodeId(), response.getPoolContact());
                    return response;
                }),
                System.nanoTime());
        this.linkMonitor = new LinkMonitor(probes::sendProbe);
        this.failureMonitor = new FailureMonitor(catalog, peers, host, linkMonitor, probes, wakeUps::release);
    }

    /**
     * Joins the group in place of any earlier incarnation with the same name, whose shards stay assigned here.
     *
     * @param isDrained whether an earlier incarnation has left the group, so that this one is no member either
     */
    public void joinGroup(boolean isDrained) {
        catalog.addChangeListener(snapshot -> {
            snapshot.findMember(self.getNodeName()).filter(this::isSelf).ifPresent(member -> {
                setIsolated(!snapshot.getBrokenLinks().listConnectedMembers().contains(member));
            });
            host.setIsolatedMembers(Set.copyOf(snapshot.getMessage().getIsolatedNodeIdsList()));
            wakeUps.release();
        });
        if (isDrained) {
            hasLeft = true;
            markDraining();
        } else {
            HomeStreamSearch search =
                    HomeStreamSearch.readStreams(catalog.getSnapshot().getMessage(), host.getCatalogs());
            peers.publishUpdate((_, builder) -> {
                addSelf(builder);
                upgradeTenants(builder, search);
            });
        }
        thread.start();
    }

    private synchronized void setIsolated(boolean newIsIsolated) {
        isIsolated = newIsIsolated;
        host.setIsolated(newIsIsolated);
    }

    public boolean hasLeftGroup() {
        return hasLeft;
    }

    public ProbeResponse createProbeResponse() {
        return ProbeResponse.newBuilder()
                .setHasShortLease(hasShortLease)
                .setPoolContact(getPoolContact.get())
                .build();
    }

    /** Returns whether the node has served its share of the shards since it joined, and is not isolated now. */
    public boolean isReady() {
        return isReady && !isIsolated;
    }

    /**
     * Blocks until the other nodes can take this node's backlog, then leaves the group. The future completes when this
     * node owns no shard. The node still forwards requests.
     */
    public CompletableFuture<Void> leaveGroup() {
        markDraining();
        Handover.awaitCapacity(host, peers);
        hasLeft = true;
        wakeUps.release();
        return drain;
    }

    /** Like {@link #leaveGroup}, but refuses to leave the group without a member. */
    public CompletableFuture<Void> drainNode() {
        checkHasOtherMember(catalog.readSnapshot());
        try {
            markDraining();
            Handover.awaitCapacity(host, peers);
            synchronized (entryLock) {
                peers.publishUpdate((current, builder) -> {
                    // Another node may have left since the first check.
                    checkHasOtherMember(current);
                    removeMembers(builder, this::isSelf);
                });
                hasLeft = true;
            }
        } finally {
            var _ = host.setDraining(hasLeft);
        }
        wakeUps.release();
        return drain;
    }

    private void markDraining() {
        Futures.awaitResult(host.setDraining(true), MARK_TIMEOUT, "mark the node as draining");
    }

    private void checkHasOtherMember(CatalogSnapshot snapshot) {
        if (listNodeIds(snapshot).equals(List.of(self.getNodeId()))) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Node %s is the only member of its group, so no node can take its shards"
                            .formatted(self.getNodeName()));
        }
    }

    private void runLoop() {
        CompletableFuture<?> poll = CompletableFuture.completedFuture(null);
        long nextPollNanos = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            boolean isReconciled = true;
            boolean hasSuspect = false;
            long intervalMillis = RECONCILED_INTERVAL_MILLIS;
            try {
                if (poll.isDone() && System.nanoTime() - nextPollNanos >= 0) {
                    nextPollNanos = System.nanoTime() + CATALOG_POLL_INTERVAL.toNanos();
                    poll = catalog.pollSnapshot().whenComplete((_, error) -> {
                        if (error != null && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                            LOGGER.error("Cannot read the catalog: {}", error.getMessage());
                        }
                    });
                }
                boolean isRemoved = updateOwnEntry();
                updateLeaseTiming();
                if (probes.sendDueProbes(catalog.getSnapshot().getMessage().getMembersList(), System.nanoTime())) {
                    intervalMillis = ShortLeaseProbes.MIN_INTERVAL.toMillis();
                }
                hasSuspect = failureMonitor.checkNodes();
                removeDeadMembers();
                reportBrokenLinks();
                peers.pruneConnections();
                // Read first, so that the missing shards include those of every member that this version lacks.
                GroupCatalog earlierCatalog = catalog.getSnapshot().getMessage();
                isReconciled = reconciler.reconcileShards();
                reserveUpdater.updateReserve(
                        earlierCatalog, reconciler.getMissingShards().isEmpty());
                if (!balancer.takeShards(reconciler.getMissingShards())) {
                    isReady = true;
                }
                if (isRemoved && isReconciled) {
                    drain.complete(null);
                }
            } catch (RuntimeException error) {
                if (!Thread.currentThread().isInterrupted()) {
                    LOGGER.warn("Cannot follow the placement: node={}", self.getNodeName(), error);
                }
            }
            try {
                var _ = wakeUps.tryAcquire(
                        isReconciled && !hasSuspect ? intervalMillis : RECONCILING_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
                wakeUps.drainPermits();
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    /** The only member has no successor that could use a short lease. */
    private void updateLeaseTiming() {
        boolean isShort = leasePolicy.updateDecision(host.getStatus(), System.nanoTime())
                && catalog.getSnapshot().getMessage().getMembersCount() > 1;
        if (isShort != hasShortLease) {
            LOGGER.info("The timing of the node lease has changed: is_short={}", isShort);
            hasShortLease = isShort;
            host.setShortLease(isShort);
        }
    }

    /** Returns whether the node has left the group. */
    private boolean updateOwnEntry() {
        if (hasLeft) {
            if (listNodeIds(catalog.getSnapshot()).contains(self.getNodeId())) {
                peers.publishUpdate((_, builder) -> removeMembers(builder, this::isSelf));
            }
            return true;
        }
        poolLinkMonitor.updateDecision(
                getPoolContact.get(),
                host.getStatus(),
                listConnectedNodeIds(catalog.getSnapshot()),
                computeMinMemberCount());
        if (shouldYieldShards(catalog.getSnapshot())) {
            if (listNodeIds(catalog.getSnapshot()).contains(self.getNodeId())) {
                LOGGER.warn(
                        "Leaving the member list while {}: node={}",
                        host.getStatus().getHasSlowUploads()
                                ? "the uploads are slow"
                                : "only other nodes reach the pool",
                        self.getNodeName());
                peers.publishUpdate((current, builder) -> {
                    if (shouldYieldShards(current)) {
                        removeMembers(builder, this::isSelf);
                    }
                });
            }
            return false;
        }
        // A newer process with this name keeps its entry. The name is free again once that process has ended.
        if (catalog.getSnapshot().findMember(self.getNodeName()).isEmpty()) {
            synchronized (entryLock) {
                peers.publishUpdate((current, builder) -> {
                    if (!hasLeft && current.findMember(self.getNodeName()).isEmpty()) {
                        addSelf(builder);
                    }
                });
            }
        }
        return false;
    }

    private boolean shouldYieldShards(CatalogSnapshot snapshot) {
        Set<String> nodeIds = listConnectedNodeIds(snapshot);
        return (host.getStatus().getHasSlowUploads() || poolLinkMonitor.shouldYieldShards(nodeIds))
                && nodeIds.stream()
                                .filter(nodeId -> !nodeId.equals(self.getNodeId()))
                                .count()
                        >= computeMinMemberCount();
    }

    /** At least half of the nodes stay members, so that an overload cannot move all shards to a few. */
    private long computeMinMemberCount() {
        long nodeCount =
                host.getLiveNodes().stream().filter(node -> !node.isDraining()).count();
        return Math.max(1, Math.ceilDiv(nodeCount, 2));
    }

    private static Set<String> listConnectedNodeIds(CatalogSnapshot snapshot) {
        return snapshot.getBrokenLinks().listConnectedMembers().stream()
                .map(GroupMember::getNodeId)
                .collect(Collectors.toSet());
    }

    private void removeDeadMembers() {
        // A member's lease is older than its entry, so a lease that is missing from a later listing has ended.
        List<GroupMember> members = catalog.getSnapshot().getMessage().getMembersList();
        List<GroupMember> missingMembers = findDeadMembers(members, host.getLiveNodes());
        if (!removal.isDone() || missingMembers.isEmpty()) {
            return;
        }
        List<GroupMember> deadMembers = missingMembers.stream().allMatch(member -> host.isRevoked(member.getNodeId()))
                ? missingMembers
                : findDeadMembers(members, Futures.awaitResult(host.refreshLiveNodes(), "read the node leases"));
        if (!deadMembers.isEmpty()) {
            deadMembers.forEach(
                    member -> LOGGER.info("Removing a member without a lease: node={}", member.getNodeName()));
            // Not awaited, so that the takeover starts as soon as any node's update is seen.
            removal = peers.startUpdate((_, builder) -> removeMembers(builder, deadMembers::contains));
            reconciler.acquireDuringUpdate(failureMonitor.listGainedShards(deadMembers::contains), removal);
        }
    }

    private void reportBrokenLinks() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        List<GroupMember> otherMembers = new ArrayList<>(snapshot.getMessage().getMembersList());
        boolean isMember = otherMembers.removeIf(this::isSelf);
        if (System.nanoTime() - nextProbeNanos < 0) {
            return;
        }
        nextProbeNanos = System.nanoTime() + LinkMonitor.PROBE_INTERVAL.toNanos();
        Set<String> unreachableNodeIds = linkMonitor.runRound(otherMembers);
        if (!isMember) {
            // The catalog has no link reports of other nodes. Such a node would replace a leader that only it cannot
            // reach.
            setIsolated(snapshot.getBrokenLinks().listConnectedMembers().stream()
                    .anyMatch(member -> unreachableNodeIds.contains(member.getNodeId())));
            return;
        }
        boolean isIsolationDue = isolationDebouncer.runRound(snapshot.getMessage());
        // The updates are not awaited, because notifying an unreachable member takes a timeout.
        if (!linkUpdate.isDone()) {
            return;
        }
        if (!unreachableNodeIds.equals(snapshot.getBrokenLinks().getReport(self.getNodeId()))) {
            LOGGER.warn("The unreachable members have changed: node_ids={}", unreachableNodeIds);
            linkUpdate = peers.startUpdate(
                    (_, builder) -> BrokenLinks.replaceReport(builder, self.getNodeId(), unreachableNodeIds));
        } else if (isIsolationDue) {
            linkUpdate = peers.startUpdate((current, builder) -> {
                // The other side's reports reach this node only by polling, so its copy may have been outdated.
                if (current.getMessage()
                        .getLinkReportsList()
                        .equals(snapshot.getMessage().getLinkReportsList())) {
                    BrokenLinks.updateIsolatedNodes(builder);
                }
            });
        }
    }

    private static List<GroupMember> findDeadMembers(List<GroupMember> members, List<NodeMember> liveNodes) {
        Set<String> liveNodeIds = liveNodes.stream().map(NodeMember::nodeId).collect(Collectors.toSet());
        return members.stream()
                .filter(member -> !liveNodeIds.contains(member.getNodeId()))
                .toList();
    }

    private boolean isSelf(GroupMember member) {
        return member.getNodeId().equals(self.getNodeId());
    }

    private static List<String> listNodeIds(CatalogSnapshot snapshot) {
        return snapshot.getMessage().getMembersList().stream()
                .map(GroupMember::getNodeId)
                .toList();
    }

    private void addSelf(GroupCatalog.Builder builder) {
        removeMembers(builder, member -> member.getNodeName().equals(self.getNodeName()));
        if (builder.getMembersCount() == 0 || builder.getGroupId() == 0) {
            builder.setGroupId(new SecureRandom().nextLong());
        }
        List<GroupMember> members = new ArrayList<>(builder.getMembersList());
        members.add(self);
        members.sort(Comparator.comparing(GroupMember::getNodeName));
        builder.clearMembers().addAllMembers(members);
    }

    /** Gives the tenants from before format version 4 their home streams. */
    private static void upgradeTenants(GroupCatalog.Builder builder, HomeStreamSearch search) {
        builder.getTenantsBuilderList().stream()
                .filter(tenant -> !tenant.hasHomeStreamIndex())
                .forEach(tenant -> tenant.setLegacyStatementExpiryMillis(
                        System.currentTimeMillis() + LegacyStatements.RETENTION.toMillis()));
        search.restoreHomeStreams(builder);
        HomeStreams.assignHomeStreams(builder);
    }

    static void removeMembers(GroupCatalog.Builder builder, Predicate<GroupMember> predicate) {
        List<GroupMember> remaining =
                builder.getMembersList().stream().filter(predicate.negate()).toList();
        builder.clearMembers().addAllMembers(remaining);
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
