package io.mergepool.node.membership;

import io.mergepool.node.routing.Peers;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.write.TakeoverReserve;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link ReserveNegotiator} to the host and the catalog. For one thread at a time. */
final class ReserveUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReserveUpdater.class);

    /** Longer than the log's tick, so that the leaders' credit follows a lower limit before the backlog is measured. */
    private static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(150);

    private final GroupMember self;
    private final Peers peers;
    private final ShardHost host;
    private final Runnable progressListener;
    private final ReserveNegotiator negotiator;

    private TakeoverReserve reserve = TakeoverReserve.NONE;
    private CompletableFuture<?> update = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<ShardBacklogSizes> measurement;
    private boolean isMeasuringAllShards;
    private long nextMeasurementNanos = System.nanoTime();

    /** @param progressListener runs on any thread when {@link #updateReserve} can continue */
    ReserveUpdater(GroupMember self, Peers peers, ShardHost host, Runnable progressListener) {
        this.self = self;
        this.peers = peers;
        this.host = host;
        this.progressListener = progressListener;
        this.negotiator = new ReserveNegotiator(self.getNodeName());
    }

    /**
     * Does not block. The last member keeps a reserve until it serves the inherited shards, because its backlog lacks them until then.
     *
     * @param servesAllShards whether the node serves every shard that {@code catalog}, or a later version, assigns to it
     */
    void updateReserve(GroupCatalog catalog, boolean servesAllShards) {
        if (!update.isDone()) {
            return;
        }
        boolean needsReserve = catalog.getMembersList().stream().anyMatch(member -> !member.equals(self))
                || (!reserve.equals(TakeoverReserve.NONE) && !servesAllShards);
        TakeoverReserve negotiatedReserve = negotiator.applyCatalog(catalog);
        TakeoverReserve nextReserve = needsReserve ? negotiatedReserve : TakeoverReserve.NONE;
        long nowNanos = System.nanoTime();
        if (!nextReserve.equals(reserve)) {
            LOGGER.info(
                    "The takeover reserve has changed: admission_percent={}, exposure_percent={}",
                    nextReserve.admissionPercent(),
                    nextReserve.exposurePercent());
            reserve = nextReserve;
            host.setTakeoverReserve(nextReserve);
            measurement = null;
            nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL.toNanos();
        }
        NodeStatus status = host.getStatus();
        isMeasuringAllShards &= servesAllShards;
        if (!catalog.getMembersList().contains(self) || !negotiator.isActive(computeBacklogFraction(status))) {
            measurement = null;
        } else if (measurement == null && nowNanos - nextMeasurementNanos >= 0) {
            nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL.toNanos();
            isMeasuringAllShards = servesAllShards;
            measurement = host.readShardBacklogs();
            var _ = measurement.thenRun(progressListener);
        } else if (measurement != null && measurement.isDone()) {
            CompletableFuture<ShardBacklogSizes> result = measurement;
            measurement = null;
            startUpdate(result.join(), status, nowNanos);
        }
    }

    private static double computeBacklogFraction(NodeStatus status) {
        return Math.max(
                (double) status.getBacklogRowCount() / (double) status.getMaxBacklogRowCount(),
                (double) status.getBacklogBytes() / (double) status.getMaxBacklogBytes());
    }

    private void startUpdate(ShardBacklogSizes sizes, NodeStatus status, long nowNanos) {
        ShardBacklogs backlog = new ShardBacklogs(
                sizes.getShardsList(),
                isMeasuringAllShards && !sizes.getIsStale(),
                status.getMaxBacklogRowCount(),
                status.getMaxBacklogBytes());
        negotiator.planUpdate(backlog, nowNanos).ifPresent(change -> {
            update = peers.startUpdate((current, builder) -> {
                // A newer process with this name has taken over the claim.
                if (current.getMessage().getMembersList().contains(self)) {
                    change.accept(builder);
                }
            });
            var _ = update.thenRun(progressListener);
        });
    }
}
