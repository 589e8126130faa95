package io.mergepool.shard.ownership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.JobDirectory;
import io.mergepool.shard.gc.GroupCollector;
import io.mergepool.shard.gc.ShardCollectors;
import io.mergepool.shard.wal.GroupLog;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.wal.Version1LogRecovery;
import io.mergepool.shard.write.Backlog;
import io.mergepool.shard.write.FlushPolicy;
import io.mergepool.shard.write.FlushSchedule;
import io.mergepool.shard.write.NodeCredit;
import io.mergepool.shard.write.ShardBacklog;
import io.mergepool.shard.write.ShardFlusher;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.SnapshotTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards of one host: their acquisition and release, and the periodic work that spans them. */
public final class ShardSet {
    private record DrainingShard(ShardId id, ShardTable table) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardSet.class);

    private static final Duration DELETION_INTERVAL = Duration.ofSeconds(1);

    public final NodeLease lease;
    public final GroupLeases membership;
    public final SenderFence senderFence;
    public final LeaseStamper leaseStamper;
    public final GroupLog log;
    public final Backlog backlog;
    final FlushPolicy flushPolicy;
    final ShardCollectors collectors;
    final SnapshotTracker snapshotTracker;
    final UnreadableShards unreadableShards;
    final TableOpener tableOpener;
    public final JobDirectory jobDirectory;
    public final GroupCollector groupCollector;

    private final HostContext context;
    private final ShardClaims claims;

    /** For other threads; {@code orderedShards} has the same shards in a deterministic order. */
    private final Map<ShardId, OwnedShard> shardsById = new ConcurrentHashMap<>();

    private final List<OwnedShard> orderedShards = new ArrayList<>();
    /** The last acquisition, release or drop of each shard that has one in progress. The next one waits for it. */
    private final Map<ShardId, CompletableFuture<Void>> transitions = new LinkedHashMap<>();

    /** Those that stay counted from the release of their shard to its next claim. */
    private final Map<ShardId, ShardBacklog> reopeningBacklogs = new LinkedHashMap<>();

    private final Multiset<ShardId> droppingShards = LinkedHashMultiset.create();
    private final List<DrainingShard> drainingShards = new ArrayList<>();
    private CompletableFuture<Void> deletion = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> snapshotUpdate = CompletableFuture.completedFuture(null);
    private long lastDeletionNanos;
    private boolean isStopping;

    public ShardSet(HostContext context) {
        this.context = context;
        lease = new NodeLease(context);
        membership = new GroupLeases(context, lease.getLease());
        senderFence = new SenderFence(context, membership);
        leaseStamper = new LeaseStamper(context, lease.getLease());
        backlog = new Backlog(
                context.environment.random(),
                context.configuration.backlogBound(),
                context.environment.memory().getHeapCapacityBytes(),
                context.environment.meterRegistry(),
                context.loop::getNanoTime);
        log = new GroupLog(context, membership::getLiveNodes, senderFence, leaseStamper, new NodeCredit(backlog));
        flushPolicy = new FlushPolicy(backlog, () -> Lists.transform(orderedShards, OwnedShard::getFlusher));
        collectors = new ShardCollectors(context, membership);
        snapshotTracker = new SnapshotTracker(context.environment.memory());
        jobDirectory = new JobDirectory(context, lease, shardsById::get);
        Version1LogRecovery recovery = new Version1LogRecovery(context);
        unreadableShards = new UnreadableShards(context);
        context.metrics.registerGauge("unreadable.shards", unreadableShards::getShardCount);
        tableOpener = new TableOpener(context);
        claims = new ShardClaims(context, membership, recovery, log);
        groupCollector = new GroupCollector(context, membership, recovery, log);
        lastDeletionNanos = context.loop.getNanoTime();
    }

    /** Thread-safe. Throws NOT_OWNER. */
    public OwnedShard getServingShard(ShardId id) {
        return getShard(id, OwnedShard::isServing);
    }

    /** Like {@link #getServingShard}, but includes a shard that is being handed over. */
    OwnedShard getReadableShard(ShardId id) {
        return getShard(id, OwnedShard::isReadable);
    }

    private OwnedShard getShard(ShardId id, Predicate<OwnedShard> filter) {
        OwnedShard shard = shardsById.get(id);
        if (shard == null || !filter.test(shard)) {
            throw unreadableShards.findError(id).orElseGet(() -> context.createNotOwnerError(id));
        }
        return shard;
    }

    /** Thread-safe. */
    public ShardRead beginRead(List<ShardId> ids) {
        return new OwnedShardRead(context, this, ids);
    }

    /** Thread-safe. */
    public List<ShardTable> listTables() {
        return shardsById.values().stream().map(OwnedShard::getTable).toList();
    }

    /** Thread-safe. */
    public Set<ShardId> getServingShardIds() {
        return getShardIds(OwnedShard::isServing);
    }

    /** Thread-safe. */
    public Set<ShardId> getReadableShardIds() {
        return getShardIds(OwnedShard::isReadable);
    }

    private Set<ShardId> getShardIds(Predicate<OwnedShard> filter) {
        return shardsById.values().stream()
                .filter(filter)
                .map(OwnedShard::getId)
                .collect(Collectors.toSet());
    }

    int getShardCount() {
        return orderedShards.size();
    }

    List<OwnedShard> listTenantShards(String tenantName) {
        return orderedShards.stream()
                .filter(shard -> shard.getTenantName().equals(tenantName))
                .toList();
    }

    public List<ShardLog> listServingLogs() {
        return orderedShards.stream()
                .filter(OwnedShard::isServing)
                .map(OwnedShard::getLog)
                .toList();
    }

    private CompletableFuture<Void> runTransition(ShardId id, Supplier<CompletableFuture<Void>> transition) {
        CompletableFuture<Void> result = transitions
                .getOrDefault(id, CompletableFuture.completedFuture(null))
                .exceptionally(error -> null)
                .thenCompose(_ -> transition.get());
        transitions.put(id, result);
        context.handleResult(result, _ -> transitions.remove(id, result), error -> transitions.remove(id, result));
        return result;
    }

    /** Completes when none of {@code ids} is still being acquired or released. */
    public CompletableFuture<Void> awaitTransitions(List<ShardId> ids) {
        return transitions.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : HostContext.combineFutures(ids.stream()
                                .map(transitions::get)
                                .filter(Objects::nonNull)
                                .toList())
                        .exceptionally(_ -> null);
    }

    public CompletableFuture<Void> prefetchShard(ShardId id, boolean resolvesVisibility) {
        return shardsById.containsKey(id) || transitions.containsKey(id)
                ? CompletableFuture.completedFuture(null)
                : tableOpener.prefetchTable(id, resolvesVisibility);
    }

    public CompletableFuture<Void> acquireShard(ShardId id, int homeStreamIndex) {
        return runTransition(id, () -> {
            OwnedShard shard = shardsById.get(id);
            return shard != null && shard.isServing()
                    ? CompletableFuture.completedFuture(null)
                    : releaseIfOwned(id).thenCompose(_ -> claimAndOpenShard(id, homeStreamIndex));
        });
    }

    /**
     * Releases {@code shard} at once, and then claims it again. The result does not fail: placement opens the shard after an error.
     *
     * @param isAdmitted whether the shard keeps its part of the node's limits meanwhile, and so is loaded again in any case
     */
    CompletableFuture<Void> reopenShard(OwnedShard shard, boolean isAdmitted) {
        if (isAdmitted && SafetyRule.ADMITTED_FILES_STAY_COUNTED_DURING_REOPENING.isEnforced()) {
            reopeningBacklogs.put(shard.getId(), shard.getBacklog());
        }
        var _ = shard.releaseShard();
        return context.continueOnLoop(
                        acquireShard(shard.getId(), shard.getStreamIndex()).exceptionally(_ -> null))
                .thenRun(() -> {
                    if (reopeningBacklogs.remove(shard.getId(), shard.getBacklog())) {
                        shard.getBacklog().close();
                    }
                });
    }

    private CompletableFuture<Void> claimAndOpenShard(ShardId id, int homeStreamIndex) {
        if (isStopping) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Node " + context.configuration.nodeName() + " is stopping");
        }
        lease.checkValid();
        unreadableShards.checkClaimIsDue(id);
        return claims.claimShard(id, homeStreamIndex)
                .whenComplete((_, error) -> {
                    if (error != null && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                        unreadableShards.recordFailure(id, "shard=" + BucketLayout.formatShard(id), error);
                    }
                })
                .thenCompose(claimed -> PageCountUpgrade.lacksPageCounts(claimed.manifest())
                        ? PageCountUpgrade.storePageCounts(context, claimed)
                                .exceptionallyCompose(error -> releaseUnopenedShard(claimed, error))
                        : CompletableFuture.completedFuture(claimed))
                .thenCompose(claimed -> openShard(claimed, homeStreamIndex));
    }

    private CompletableFuture<Void> openShard(StoredManifest claimed, int homeStreamIndex) {
        Manifest manifest = claimed.manifest();
        CompletableFuture<Void> result = new CompletableFuture<>();
        Optional<ShardBacklog> previous = Optional.ofNullable(reopeningBacklogs.remove(manifest.getShard()));
        previous.ifPresent(ShardBacklog::close);
        ShardBacklog shardBacklog = new ShardBacklog(context, backlog, manifest, previous.isPresent());
        CompletableFuture<ShardTable> opening =
                shardBacklog.isLoaded() ? tableOpener.openTable(manifest) : tableOpener.openEmptyTable(manifest);
        var _ = opening.whenComplete((table, error) -> context.loop.execute(() -> {
            if (context.termination.isDone()) {
                shardBacklog.close();
                Optional.ofNullable(table).ifPresent(ShardTable::close);
            } else if (error == null) {
                OwnedShard shard = new OwnedShard(context, this, claimed, table, shardBacklog);
                shardsById.put(shard.getId(), shard);
                orderedShards.add(shard);

                shard.handleManifestChange();
                LOGGER.info(
                        "{} {}",
                        shard.isLoaded() ? "Serving" : "Merging the backlog, which does not fit in memory, of",
                        StoredManifest.describeShard(manifest));
                HostContext.forwardOutcome(
                        shard.startServing(homeStreamIndex).thenRun(() -> unreadableShards.removeShard(shard.getId())),
                        result);
            } else {
                shardBacklog.close();
                HostContext.forwardOutcome(releaseUnopenedShard(claimed, error), result);
            }
        }));
        return result;
    }

    /** Fails with {@code error} once the claim has ended. */
    private <T> CompletableFuture<T> releaseUnopenedShard(StoredManifest claimed, Throwable error) {
        Manifest manifest = claimed.manifest();
        LOGGER.error("Cannot open {}", StoredManifest.describeShard(manifest), error);
        CompletableFuture<T> result = new CompletableFuture<>();
        context.handleResult(
                claimed.swapManifest(context.store, StoredManifest.removeOwner(manifest, false)), released -> {
                    // If another node has taken the shard meanwhile, it may rightly have deleted the file.
                    released.ifPresent(_ -> unreadableShards.recordFailure(
                            manifest.getShard(), StoredManifest.describeShard(manifest), error));
                    result.completeExceptionally(HostContext.unwrapError(error));
                });
        return result;
    }

    /** It is no transition, because reads wait for those. */
    public CompletableFuture<Void> handOverShard(ShardId id) {
        OwnedShard shard = shardsById.get(id);
        return shard == null ? CompletableFuture.completedFuture(null) : shard.handOverShard();
    }

    public CompletableFuture<Void> releaseShard(ShardId id) {
        return runTransition(id, () -> releaseIfOwned(id));
    }

    private CompletableFuture<Void> releaseIfOwned(ShardId id) {
        OwnedShard shard = shardsById.get(id);
        return shard == null ? CompletableFuture.completedFuture(null) : shard.releaseShard();
    }

    public CompletableFuture<Void> dropShard(ShardId id) {
        droppingShards.add(id);
        return runTransition(
                        id,
                        () -> groupCollector
                                .createDropMarker(id)
                                .thenRun(() ->
                                        Optional.ofNullable(shardsById.get(id)).ifPresent(OwnedShard::prepareDrop))
                                .thenCompose(_ -> releaseIfOwned(id))
                                .thenCompose(_ -> claims.dropShard(id))
                                .thenRun(() -> unreadableShards.removeShard(id)))
                .whenComplete((_, _) -> droppingShards.remove(id));
    }

    /** A replay can wait for an unreadable slot without a timeout, and the drop waits for that transition. */
    private void cancelReplaysOfDroppingShards() {
        for (ShardId id : List.copyOf(droppingShards.elementSet())) {
            Optional.ofNullable(shardsById.get(id))
                    .filter(shard -> !shard.isReadable())
                    .ifPresent(OwnedShard::prepareDrop);
        }
    }

    /** Releases every shard and admits no other. */
    public CompletableFuture<Void> releaseAllShards() {
        isStopping = true;
        jobDirectory.getSyntheticJobs().removeAllJobs();
        Set<ShardId> ids = new LinkedHashSet<>(transitions.keySet());
        orderedShards.forEach(shard -> ids.add(shard.getId()));
        return HostContext.combineFutures(ids.stream().map(this::releaseShard).toList());
    }

    void removeShard(ShardId id) {
        OwnedShard shard = requireNonNull(shardsById.remove(id));
        orderedShards.remove(shard);
        if (!reopeningBacklogs.containsKey(id)) {
            shard.getBacklog().close();
        }
    }

    /** Tells the next owner, through this node's lease, if queries still read a closed {@code table}. */
    CompletableFuture<Void> listAsDraining(ShardId id, ShardTable table) {
        if (table.getPinnedFileNames().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        drainingShards.add(new DrainingShard(id, table));
        return SafetyRule.MOVED_SHARD_IS_LISTED_AS_DRAINING.isEnforced()
                ? lease.addDrainingShard(id)
                : CompletableFuture.completedFuture(null);
    }

    Set<String> getDrainingFileNames(ShardId id) {
        return drainingShards.stream()
                .filter(shard -> shard.id().equals(id))
                .flatMap(shard -> shard.table().getPinnedFileNames().stream())
                .collect(Collectors.toSet());
    }

    public boolean hasDrainingShards() {
        return !drainingShards.isEmpty();
    }

    private void flushOldShards() {
        int unflushedShardCount = (int) orderedShards.stream()
                .filter(shard -> shard.getFlusher().findOldestPosition().isPresent())
                .count();
        List<FlushSchedule.Candidate<ShardFlusher>> candidates = new ArrayList<>();
        for (OwnedShard shard : orderedShards) {
            ShardFlusher flusher = shard.getFlusher();
            if (!flusher.isFlushing()) {
                flusher.findOldestPosition()
                        .ifPresent(position -> candidates.add(new FlushSchedule.Candidate<>(
                                flusher,
                                shard.getLog().computeRetentionFraction(position, unflushedShardCount),
                                flusher.getWaitingBytes())));
            }
        }
        FlushSchedule.selectDueShards(candidates).forEach(ShardFlusher::startFlush);
    }

    public void handleTick() {
        unreadableShards.removeExpiredShards();
        cancelReplaysOfDroppingShards();
        flushOldShards();
        List.copyOf(orderedShards).forEach(OwnedShard::handleTick);
        flushPolicy.flushLargestShards();
        if (snapshotUpdate.isDone() && snapshotTracker.hasSnapshots()) {
            snapshotUpdate =
                    CompletableFuture.runAsync(snapshotTracker::updateSnapshots, context.environment.background());
            context.handleResult(snapshotUpdate, _ -> {});
        }
        jobDirectory.getSyntheticJobs().expireAttempts();
        for (DrainingShard shard : List.copyOf(drainingShards)) {
            if (shard.table().getPinnedFileNames().isEmpty()) {
                drainingShards.remove(shard);
                lease.removeDrainingShard(shard.id());
            }
        }
        if (deletion.isDone() && context.hasElapsed(lastDeletionNanos, DELETION_INTERVAL)) {
            deleteGarbage();
        }
    }

    private void deleteGarbage() {
        lastDeletionNanos = context.loop.getNanoTime();
        // A shard that is being released has dropped its jobs' pins, and leaves its garbage to the next owner.
        List<String> garbage = orderedShards.stream()
                .filter(OwnedShard::isServing)
                .flatMap(shard -> shard.getCollector().takeGarbage(shard).stream())
                .toList();
        context.metrics.deletedFiles.increment(garbage.size());
        deletion = context.store.delete(garbage);
    }

    public void abandonShards(MergepoolException error) {
        orderedShards.forEach(shard -> shard.abandonShard(error));
        reopeningBacklogs.values().forEach(ShardBacklog::close);
        tableOpener.discardPrefetches();
        jobDirectory.getSyntheticJobs().removeAllJobs();
    }

    public ShardBacklogSizes listBacklogSizes() {
        ShardBacklogSizes.Builder sizes = ShardBacklogSizes.newBuilder();
        orderedShards.stream()
                .filter(OwnedShard::isServing)
                .forEach(shard ->
                        shard.getBacklog().fillSize(sizes.addShardsBuilder().setShard(shard.getId())));
        return sizes.build();
    }

    public void fillStatus(NodeStatus.Builder status) {
        status.setIsDraining(lease.isDraining())
                .setHasSlowUploads(log.hasSlowUploads())
                .setOwnedShardCount(getServingShardIds().size());
        backlog.fillStatus(status);
        context.metrics.installLatency.fillStatus(status);
        orderedShards.forEach(shard -> shard.getJobs().getJobs().forEach(job -> status.addJobs(job.getStatus())));
        jobDirectory.getSyntheticJobs().fillStatus(status);
    }
}
