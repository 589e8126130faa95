package io.mergepool.node.membership;

import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.HandoverRequest;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardBacklogSize;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's share of the shards from the other members, in steps. A step selects shards whose backlog fits within
 * this node's bound, caches their files, has their owners hand them over, and opens them. The owners answer queries until the step
 * changes the placement. For one thread at a time.
 */
final class ShardBalancer {
    private enum Outcome {
        MOVED,
        NO_CAPACITY,
        /** An owner has not answered, or does not serve its shard yet. */
        UNKNOWN
    }

    private record Selection(List<ShardId> shards, Outcome outcome) {}

    /** @param ownerSize the total of all shards of the shard's owner */
    private record OwnedBacklog(Size shardSize, Size ownerSize) {}

    private record Size(long rowCount, long bytes, long fileCount) {
        static final Size ZERO = new Size(0, 0, 0);

        static Size fromMessage(ShardBacklogSize size) {
            return new Size(size.getRowCount(), size.getBytes(), size.getFileCount());
        }

        Size addSize(Size other) {
            return new Size(rowCount + other.rowCount, bytes + other.bytes, fileCount + other.fileCount);
        }

        Size computeMaximum(Size other) {
            return new Size(
                    Math.max(rowCount, other.rowCount),
                    Math.max(bytes, other.bytes),
                    Math.max(fileCount, other.fileCount));
        }

        /** Returns whether {@code other} fits below {@code limit} in each unit in which it is not 0. */
        boolean canAdd(Size other, Size limit) {
            return other.rowCount <= Math.max(0, limit.rowCount - rowCount)
                    && other.bytes <= Math.max(0, limit.bytes - bytes)
                    && other.fileCount <= Math.max(0, limit.fileCount - fileCount);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardBalancer.class);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
    /** A scan waits for each move of its table, so a step takes up to this many shards of its last table. */
    private static final int MAX_TABLE_STEP_SIZE = 8;
    /** Nothing is flushed or merged from the handover on, and the claim is followed by a replay of all that. */
    private static final Duration FINAL_PREFETCH_TIMEOUT = Duration.ofMillis(300);
    /** Neither a shard that its owner cannot open nor a stream of new tables may keep this node from becoming ready. */
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(20);

    private final GroupMember self;
    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final ShardReconciler reconciler;
    private final Runnable stepListener;

    private CatalogSnapshot plannedSnapshot = CatalogSnapshot.EMPTY;
    private List<ShardId> plannedShards = List.of();
    private @Nullable CompletableFuture<Outcome> step;
    private @Nullable Outcome lastOutcome;
    /** What the join or the last step has assigned to this node, until it is served. */
    private @Nullable Set<ShardId> awaitedShards;

    private @Nullable Long joinDeadlineNanos;
    private boolean isBlocked;
    private long stepStartNanos;
    private long nextStepNanos = System.nanoTime();
    private long lastProgressNanos = nextStepNanos;

    /** @param stepListener runs on any thread when a step has ended */
    ShardBalancer(
            GroupMember self,
            Catalog catalog,
            Peers peers,
            ShardHost host,
            ShardReconciler reconciler,
            Runnable stepListener) {
        this.self = self;
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
        this.reconciler = reconciler;
        this.stepListener = stepListener;
    }

    /**
     * Starts the next step if it is due, and returns whether this node is still joining: it has yet to open its first shards, or
     * has shards left that it can take and is within {@link #JOIN_TIMEOUT}. Does not block.
     *
     * @param missingShards those that are assigned to this node and not yet served
     */
    boolean takeShards(Set<ShardId> missingShards) {
        long nowNanos = System.nanoTime();
        return advanceSteps(missingShards, nowNanos) && (joinDeadlineNanos == null || nowNanos - joinDeadlineNanos < 0);
    }

    private boolean advanceSteps(Set<ShardId> missingShards, long nowNanos) {
        if (step != null) {
            if (step.isDone()) {
                // Only the next call's missingShards are sure to include those of this step.
                lastOutcome = step.join();
                step = null;
                awaitedShards = null;
                stepListener.run();
            }
            return true;
        }
        // Shards that are assigned later are not awaited, because tables may be created all the time.
        if (awaitedShards == null) {
            awaitedShards = new HashSet<>(missingShards);
        }
        awaitedShards.retainAll(missingShards);
        if (!awaitedShards.isEmpty()) {
            return true;
        }
        if (joinDeadlineNanos == null) {
            joinDeadlineNanos = nowNanos + JOIN_TIMEOUT.toNanos();
        }
        if (lastOutcome != null) {
            finishStep(lastOutcome, nowNanos);
        }
        CatalogSnapshot snapshot = catalog.getSnapshot();
        if (!snapshot.equals(plannedSnapshot)) {
            plannedSnapshot = snapshot;
            plannedShards = snapshot.getMessage().getMembersList().stream()
                            .anyMatch(member -> member.getNodeId().equals(self.getNodeId()))
                    ? Placement.planMoves(snapshot.getMessage(), self.getNodeName())
                    : List.of();
        }
        if (plannedShards.isEmpty()) {
            lastProgressNanos = nowNanos;
            return false;
        }
        if (nowNanos - nextStepNanos >= 0) {
            stepStartNanos = nowNanos;
            step = runStep(snapshot).exceptionally(error -> {
                LOGGER.warn("Cannot take shards: node={}", self.getNodeName(), error);
                return Outcome.UNKNOWN;
            });
            var _ = step.thenRun(stepListener);
        }
        return !isBlocked;
    }

    /** The pause after a step equals its duration, so a busy node takes its share slowly. */
    private void finishStep(Outcome outcome, long nowNanos) {
        lastOutcome = null;
        if (outcome == Outcome.MOVED) {
            lastProgressNanos = nowNanos;
        }
        isBlocked = outcome == Outcome.NO_CAPACITY;
        long pauseNanos = nowNanos - Math.min(stepStartNanos, lastProgressNanos);
        nextStepNanos = nowNanos + (isBlocked ? MAX_PAUSE.toNanos() : Math.min(MAX_PAUSE.toNanos(), pauseNanos));
    }

    /** The backlogs are read again after the prefetch, which may take long. */
    private CompletableFuture<Outcome> runStep(CatalogSnapshot snapshot) {
        return selectShards(snapshot, plannedShards)
                .thenCompose(first -> first.shards().isEmpty()
                        ? CompletableFuture.completedFuture(first.outcome())
                        : prefetchShards(first.shards())
                                .thenCompose(_ -> selectShards(snapshot, first.shards()))
                                .thenCompose(second ->
                                        moveShards(snapshot, second.shards()).thenApply(_ -> second.outcome())));
    }

    private CompletableFuture<?> prefetchShards(List<ShardId> shards) {
        return Futures.collectResults(shards.stream()
                .map(shard -> host.prefetchShard(shard, /* resolvesVisibility= */ false))
                .toList());
    }

    /** After any failure of the handover, the placement still moves the shards. */
    private CompletableFuture<?> moveShards(CatalogSnapshot planned, List<ShardId> selectedShards) {
        List<ShardId> shards = Placement.takeShards(
                catalog.getSnapshot().getMessage().toBuilder(),
                planned.getMessage(),
                self.getNodeName(),
                selectedShards);
        return Futures.collectResults(shards.stream()
                        .map(shard -> requestHandover(planned, shard))
                        .toList())
                .thenCompose(_ -> prefetchShards(shards)
                        .thenRun(() -> {})
                        .completeOnTimeout(null, FINAL_PREFETCH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS))
                .thenCompose(_ -> {
                    CompletableFuture<CatalogSnapshot> update = peers.startUpdate((_, builder) ->
                            Placement.takeShards(builder, planned.getMessage(), self.getNodeName(), shards));
                    reconciler.acquireDuringUpdate(shards, update);
                    return update;
                });
    }

    private CompletableFuture<?> requestHandover(CatalogSnapshot snapshot, ShardId shard) {
        GroupMember owner =
                snapshot.findOwner(shard.getTableId(), shard.getShardIndex()).orElseThrow();
        HandoverRequest request = HandoverRequest.newBuilder()
                .setShard(shard)
                .setSenderLease(SenderLease.newBuilder().setNodeId(self.getNodeId()))
                .build();
        return Futures.<Empty>startCall(observer -> peers.getConnection(owner.getNodeId(), owner.getAddress())
                        .createStub(Peers.CALL_TIMEOUT)
                        .handOverShard(request, observer))
                .exceptionally(_ -> Empty.getDefaultInstance());
    }

    private CompletableFuture<Selection> selectShards(CatalogSnapshot snapshot, List<ShardId> candidates) {
        int maxCount = Placement.computeStepSize(snapshot.getMessage());
        int exposurePercent = new ReserveClaims(snapshot.getMessage())
                .getClaim(self.getNodeName())
                .getExposurePercent();
        return readBacklogs(snapshot, candidates)
                .thenCombine(
                        host.readStatus(),
                        (sizes, status) -> selectWithinBound(candidates, sizes, status, exposurePercent, maxCount));
    }

    private static Selection selectWithinBound(
            List<ShardId> candidates,
            Map<ShardId, OwnedBacklog> sizes,
            NodeStatus status,
            int exposurePercent,
            int maxCount) {
        // A moved shard has no successor at first, so below the default reserve any one member may inherit all of it.
        double boundFraction = exposurePercent < ReserveClaims.DEFAULT_PERCENT ? exposurePercent / 100.0 : 1;
        Size bound = new Size(
                (long) (boundFraction * (double) status.getMaxBacklogRowCount()),
                (long) (boundFraction * (double) status.getMaxBacklogBytes()),
                status.getMaxBacklogFileCount());
        Size limit = new Size(
                status.getAdmissionLimitRowCount(),
                status.getAdmissionLimitBytes(),
                status.getAdmissionLimitFileCount());
        Size backlog = new Size(status.getBacklogRowCount(), status.getBacklogBytes(), status.getBacklogFileCount());
        List<ShardId> shards = new ArrayList<>();
        for (ShardId shard : candidates) {
            OwnedBacklog size = sizes.get(shard);
            // Up to the owner's backlog, a move leaves no less room for a takeover than the group had.
            if (size != null
                    && (shards.size() < maxCount
                            || (shards.size() < MAX_TABLE_STEP_SIZE
                                    && shards.getLast().getTableId() == shard.getTableId()))
                    && backlog.canAdd(size.shardSize(), bound)
                    && backlog.canAdd(size.shardSize(), limit.computeMaximum(size.ownerSize()))) {
                backlog = backlog.addSize(size.shardSize());
                shards.add(shard);
            }
        }
        if (!shards.isEmpty()) {
            return new Selection(shards, Outcome.MOVED);
        }
        return new Selection(shards, sizes.keySet().containsAll(candidates) ? Outcome.NO_CAPACITY : Outcome.UNKNOWN);
    }

    /** Asks the owners of {@code shards}. The result lacks the shards of one that fails. */
    private CompletableFuture<Map<ShardId, OwnedBacklog>> readBacklogs(CatalogSnapshot snapshot, List<ShardId> shards) {
        return Futures.collectResults(shards.stream()
                        .flatMap(shard -> snapshot.findOwner(shard.getTableId(), shard.getShardIndex()).stream())
                        .distinct()
                        .map(owner -> Futures.<ShardBacklogSizes>startCall(
                                        observer -> peers.getConnection(owner.getNodeId(), owner.getAddress())
                                                .createStub(Peers.CALL_TIMEOUT)
                                                .getShardBacklogs(Empty.getDefaultInstance(), observer))
                                .exceptionally(_ -> ShardBacklogSizes.getDefaultInstance()))
                        .toList())
                .thenApply(ShardBalancer::indexBacklogs);
    }

    private static Map<ShardId, OwnedBacklog> indexBacklogs(List<ShardBacklogSizes> responses) {
        Map<ShardId, OwnedBacklog> backlogs = new HashMap<>();
        for (ShardBacklogSizes response : responses) {
            Size ownerSize =
                    response.getShardsList().stream().map(Size::fromMessage).reduce(Size.ZERO, Size::addSize);
            for (ShardBacklogSize shard : response.getShardsList()) {
                backlogs.putIfAbsent(shard.getShard(), new OwnedBacklog(Size.fromMessage(shard), ownerSize));
            }
        }
        return backlogs;
    }
}
