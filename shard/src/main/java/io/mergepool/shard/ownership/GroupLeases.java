package io.mergepool.shard.ownership;

import com.google.common.base.Strings;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.store.Lease;
import io.mergepool.store.LeaseObserver;
import io.mergepool.store.LeaseObserver.Observation;
import io.mergepool.store.RetryingStore.WriteResult;
import io.mergepool.store.StoredMessages;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the leases of a node group and revokes those that expire. Revoked leases are final and never deleted.
 *
 * <p>A node watches only the next one by id, so its requests do not depend on the group's size. Its view of the others
 * is refreshed slowly, or when a caller has a reason to ask.
 */
public final class GroupLeases {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupLeases.class);
    private static final int POLLS_PER_RENEWAL = 2;
    /** How often one more lease is read, in rotation. */
    private static final int POLLS_PER_ROTATION_READ = 8;

    private static final int POLLS_PER_LISTING = 120;
    /** Jitter alone can hide one renewal from a poll. */
    private static final double OVERDUE_RENEWAL_COUNT = 1.5;

    private final HostContext context;
    private final Lease ownLease;
    private final String leasePrefix;
    private final Map<String, LeaseObserver> observers = new HashMap<>();
    /** Least recently read first. */
    private final SequencedMap<String, Observation> unrevokedLeases = new LinkedHashMap<>();

    private final Map<String, LeaseRecord> revokedLeases = new ConcurrentSkipListMap<>();
    private volatile List<NodeMember> liveNodes = List.of();
    private long pollCount;
    private @Nullable CompletableFuture<Set<ShardId>> nextDrainingRead;
    private boolean isReadingDrainingShards;

    GroupLeases(HostContext context, Lease ownLease) {
        this.ownLease = ownLease;
        this.context = context;
        this.leasePrefix = BucketLayout.getLeasePrefix(context.configuration.groupName());
    }

    /** Thread-safe. */
    public List<NodeMember> getLiveNodes() {
        return liveNodes;
    }

    public Collection<LeaseRecord> getRevokedLeases() {
        return revokedLeases.values();
    }

    /** Returns whether a read has found the lease of {@code nodeId} revoked. Thread-safe. */
    public boolean isRevoked(String nodeId) {
        return revokedLeases.containsKey(nodeId);
    }

    public void pollPeriodically() {
        long startNanos = context.loop.getNanoTime();
        Runnable scheduleNextPoll = () -> context.scheduleTask(
                context.configuration
                        .lease()
                        .renewalInterval()
                        .dividedBy(POLLS_PER_RENEWAL)
                        .minusNanos(context.loop.getNanoTime() - startNanos),
                this::pollPeriodically);
        context.handleResult(readDueLeases(), _ -> scheduleNextPoll.run(), error -> {
            LOGGER.error("Cannot read the leases under {}", leasePrefix, error);
            scheduleNextPoll.run();
        });
    }

    /** Reads every lease that is not known to be revoked. */
    public CompletableFuture<Void> readAllLeases() {
        return readListedLeases(_ -> true);
    }

    /** Reads all leases, and waits until those of earlier format versions have expired. Fails if the holder of one is running. */
    public CompletableFuture<Void> checkNoOlderNodes() {
        return readAllLeases()
                .thenCompose(_ -> HostContext.combineFutures(List.copyOf(unrevokedLeases.values()).stream()
                        .map(Observation::lease)
                        .filter(lease -> getFormatVersion(lease) < StoredMessages.FORMAT_VERSION
                                && SafetyRule.NODE_WAITS_FOR_EARLIER_FORMAT_VERSIONS.isEnforced())
                        .map(this::awaitExpiry)
                        .toList()));
    }

    private static int getFormatVersion(LeaseRecord lease) {
        return Math.max(lease.getNode().getFormatVersion(), lease.getNode().getUsesGroupLog() ? 2 : 1);
    }

    private CompletableFuture<Void> awaitTick() {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        context.scheduleTask(context.configuration.tickInterval(), () -> delay.complete(null));
        return delay;
    }

    private CompletableFuture<Void> awaitExpiry(LeaseRecord lease) {
        return awaitTick()
                .thenCompose(_ -> checkLease(lease.getHolderId(), false))
                .thenCompose(current -> {
                    // One renewal may have been in flight when the holder stopped.
                    if (current.isPresent() && current.get().getVersion() > lease.getVersion() + 1) {
                        throw new MergepoolException(
                                ErrorCode.INVALID_ARGUMENT,
                                "Node %s of group %s runs a release of format version %d: stop all of the group's nodes before starting this release"
                                        .formatted(
                                                lease.getNode().getNodeName(),
                                                context.configuration.groupName(),
                                                getFormatVersion(lease)));
                    }
                    return current.isEmpty() ? CompletableFuture.completedFuture(null) : awaitExpiry(lease);
                });
    }

    /**
     * Returns the shards that some unrevoked lease lists as draining, from reads that start after this call. Thousands of shards may ask
     * at once, so the calls during one read of the leases share the next.
     */
    public CompletableFuture<Set<ShardId>> readDrainingShards() {
        CompletableFuture<Set<ShardId>> result = nextDrainingRead;
        if (result == null) {
            result = new CompletableFuture<>();
            nextDrainingRead = result;
            startNextDrainingRead();
        }
        return result;
    }

    private void startNextDrainingRead() {
        CompletableFuture<Set<ShardId>> result = nextDrainingRead;
        if (result == null || isReadingDrainingShards) {
            return;
        }
        nextDrainingRead = null;
        isReadingDrainingShards = true;
        CompletableFuture<Set<ShardId>> read = listDrainingShards();
        HostContext.forwardOutcome(read, result);
        context.handleResult(read.exceptionally(_ -> null), _ -> {
            isReadingDrainingShards = false;
            startNextDrainingRead();
        });
    }

    private CompletableFuture<Set<ShardId>> listDrainingShards() {
        return readAllLeases()
                .thenApply(_ -> unrevokedLeases.values().stream()
                        .flatMap(observation -> observation.lease().getNode().getDrainingShardsList().stream())
                        .collect(Collectors.toSet()));
    }

    /** Returns the lease of {@code nodeId} if it is revoked, after revoking it if it has expired. */
    CompletableFuture<Optional<LeaseRecord>> findRevokedLease(String nodeId) {
        return readLease(nodeId, false).thenApply(_ -> Optional.ofNullable(revokedLeases.get(nodeId)));
    }

    /** Returns the lease as read now, if it is not revoked, after revoking it if that is due. */
    public CompletableFuture<Optional<LeaseRecord>> checkLease(String nodeId, boolean isHolderStopped) {
        return readLease(nodeId, isHolderStopped)
                .thenApply(_ -> Optional.ofNullable(unrevokedLeases.get(nodeId)).map(Observation::lease));
    }

    public CompletableFuture<Boolean> checkLeaseExists(String nodeId) {
        return context.store.getAttributes(leasePrefix + nodeId).thenApply(Optional::isPresent);
    }

    private CompletableFuture<Void> readDueLeases() {
        Set<String> nodeIds = new LinkedHashSet<>();
        List<String> otherIds = liveNodes.stream()
                .map(NodeMember::nodeId)
                .filter(nodeId -> !nodeId.equals(context.nodeId))
                .toList();
        otherIds.stream()
                .filter(nodeId -> nodeId.compareTo(context.nodeId) > 0)
                .findFirst()
                .or(() -> otherIds.stream().findFirst())
                .ifPresent(nodeIds::add);
        liveNodes.stream().filter(NodeMember::isOverdue).map(NodeMember::nodeId).forEach(nodeIds::add);
        if (++pollCount % POLLS_PER_ROTATION_READ == 0) {
            unrevokedLeases.keySet().stream().findFirst().ifPresent(nodeIds::add);
        }
        return pollCount % POLLS_PER_LISTING == 0
                ? readListedLeases(nodeId -> nodeIds.contains(nodeId) || !unrevokedLeases.containsKey(nodeId))
                : readLeases(nodeIds);
    }

    private CompletableFuture<Void> readListedLeases(Predicate<String> nodeIdFilter) {
        return context.store
                .list(leasePrefix)
                .thenCompose(objects -> readLeases(objects.stream()
                        .map(object -> object.key().substring(leasePrefix.length()))
                        .filter(nodeIdFilter)
                        .toList()));
    }

    private CompletableFuture<Void> readLeases(Collection<String> nodeIds) {
        return HostContext.combineFutures(
                nodeIds.stream().map(nodeId -> readLease(nodeId, false)).toList());
    }

    private CompletableFuture<Void> readLease(String nodeId, boolean isHolderStopped) {
        if (revokedLeases.containsKey(nodeId)) {
            return CompletableFuture.completedFuture(null);
        }
        LeaseObserver observer = observers.computeIfAbsent(
                nodeId,
                _ -> new LeaseObserver(
                        context.store, context.loop, leasePrefix + nodeId, context.configuration.lease()));
        if (ownLease.isOverdue() && SafetyRule.OVERDUE_LEASE_RESTARTS_SILENCE_TIMEOUT.isEnforced()) {
            observer.excuseSilence();
        }
        return observer.readPermanentLease().thenCompose(result -> {
            Observation observation = result.orElseThrow(() ->
                    new MergepoolException(ErrorCode.CORRUPT_DATA, "Lease " + leasePrefix + nodeId + " is missing"));
            if (observation.isDamaged()) {
                // Its holder may run and pin files, so no caller proceeds until the lease is rewritten.
                return (observation.isAbandoned()
                                ? revokeLease(nodeId, createReplacementLease(nodeId), observation.etag())
                                : awaitTick())
                        .thenCompose(_ -> readLease(nodeId, isHolderStopped));
            }
            recordObservation(nodeId, observation);
            boolean isDue = isHolderStopped ? observation.isExpired() : observation.isAbandoned();
            return isDue && !revokedLeases.containsKey(nodeId) && !nodeId.equals(context.nodeId)
                    ? revokeLease(nodeId, observation.lease(), observation.etag())
                    : CompletableFuture.completedFuture(null);
        });
    }

    /** Returns a record for a damaged lease, with a version above any that its holder has written. */
    private static LeaseRecord createReplacementLease(String nodeId) {
        return LeaseRecord.newBuilder()
                .setVersion(Long.MAX_VALUE - 1)
                .setHolderId(nodeId)
                .setNode(NodeLeaseState.newBuilder().setUsesGroupLog(true).setLogStartSlot(-1))
                .build();
    }

    private CompletableFuture<Void> revokeLease(String nodeId, LeaseRecord lease, String etag) {
        LeaseRecord revoked = lease.toBuilder()
                .setVersion(lease.getVersion() + 1)
                .setIsRevoked(true)
                .build();
        CompletableFuture<WriteResult> revocation = SafetyRule.TAKEOVER_REVOKES_LEASE.isEnforced()
                ? context.store.writeConditionally(
                        leasePrefix + nodeId,
                        StoredMessages.encodeMessage(leasePrefix + nodeId, revoked),
                        Strings.emptyToNull(etag))
                : CompletableFuture.completedFuture(new WriteResult(true, Optional.empty()));
        return revocation.thenAccept(result -> {
            if (result.isApplied()) {
                LOGGER.warn("Revoked the expired lease of node {}", nodeId);
                recordObservation(nodeId, new Observation(revoked, "", 0, true, true));
            }
        });
    }

    private void recordObservation(String nodeId, Observation observation) {
        Observation previous = unrevokedLeases.get(nodeId);
        if (revokedLeases.containsKey(nodeId)
                || (previous != null
                        && previous.lease().getVersion() > observation.lease().getVersion())) {
            return;
        }
        boolean isRevoked = observation.lease().getIsRevoked();
        if (isRevoked) {
            revokedLeases.put(nodeId, observation.lease());
            unrevokedLeases.remove(nodeId);
            observers.remove(nodeId);
        } else {
            unrevokedLeases.putLast(nodeId, observation);
        }
        if (isRevoked || previous == null || !toMember(previous).equals(toMember(observation))) {
            liveNodes = unrevokedLeases.values().stream()
                    .map(this::toMember)
                    .sorted(Comparator.comparing(NodeMember::nodeId))
                    .toList();
        }
    }

    private NodeMember toMember(Observation observation) {
        LeaseRecord lease = observation.lease();
        return new NodeMember(
                lease.getHolderId(),
                lease.getNode().getNodeName(),
                lease.getAddress(),
                lease.getNode().getIsDraining(),
                observation.unchangedNanos()
                        > OVERDUE_RENEWAL_COUNT
                                * context.configuration
                                        .lease()
                                        .renewalInterval()
                                        .toNanos());
    }
}
