package io.mergepool.shard.write;

import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ownership.OwnedShard;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the ledger and the tombstones of a shard without writes expire, by flushing an empty batch. That flush also moves the start of the next
 * replay past every duplicate that was dropped, which a replay without the expired entries would apply. Runs on the event loop.
 */
public final class LedgerCheckpointSchedule {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    private final HostContext context;
    private final OwnedShard shard;
    private CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    private long nextAttemptNanos;

    public LedgerCheckpointSchedule(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.nextAttemptNanos = context.loop.getNanoTime();
    }

    public void handleTick() {
        if (checkpoint.isDone()
                && context.hasElapsed(nextAttemptNanos, Duration.ZERO)
                && (isCheckpointDue() || isTombstoneFlushDue())) {
            nextAttemptNanos = context.loop.getNanoTime() + RETRY_DELAY.toNanos();
            startCheckpoint();
        }
    }

    /**
     * Completes once the ledger has no entry of format version 1 whose expiry may be overdue, because those match any content. Fails
     * if the checkpoint is refused.
     */
    public CompletableFuture<Void> expireVersion1Entries() {
        if (!shard.getLedger().canRefuse() || !isCheckpointDue()) {
            return CompletableFuture.completedFuture(null);
        }
        if (checkpoint.isDone()) {
            startCheckpoint();
        }
        return checkpoint;
    }

    private boolean isCheckpointDue() {
        return shard.isServing() && shard.getLedger().isCheckpointDue();
    }

    private boolean isTombstoneFlushDue() {
        return shard.isServing()
                && TombstoneRetention.isFlushDue(
                        shard.getManifest(), shard.getLedger().getClockMillis());
    }

    private void startCheckpoint() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        checkpoint = result;
        context.handleResult(
                shard.getWriter().appendEmptyBatch(),
                _ -> shard.getApplier()
                        .runAfterDeliveries(() ->
                                HostContext.forwardOutcome(shard.getFlusher().flushAll(), result)),
                result::completeExceptionally);
    }
}
