package io.mergepool.shard.gc;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.GroupLeases;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the files of a shard's earlier owners may be deleted: their attempts have run out, and no unrevoked
 * lease lists the shard as draining. Create it after the last of those owners has lost the shard.
 */
final class PreviousEpochPins {
    private static final Logger LOGGER = LoggerFactory.getLogger(PreviousEpochPins.class);

    private final HostContext context;
    private final GroupLeases membership;
    private final ShardId shard;
    private long nextCheckNanos;
    private boolean isChecking;
    private boolean isOpen;

    PreviousEpochPins(HostContext context, GroupLeases membership, ShardId shard) {
        this.context = context;
        this.membership = membership;
        this.shard = shard;
        this.nextCheckNanos = context.loop.getNanoTime()
                + (SafetyRule.NEW_OWNER_WAITS_FOR_INHERITED_ATTEMPTS.isEnforced()
                        ? context.configuration.jobs().getPinDuration().toNanos()
                        : 0);
    }

    /** Returns whether the gate is open. If not, starts the next check when that is due. */
    boolean checkOpen() {
        if (!isOpen && !isChecking && context.loop.getNanoTime() - nextCheckNanos >= 0) {
            isChecking = true;
            context.handleResult(
                    membership.readDrainingShards(),
                    shards -> finishCheck(
                            !shards.contains(shard) || SafetyRule.NEW_OWNER_WAITS_FOR_DRAINING_NODES.isRemoved()),
                    error -> {
                        LOGGER.warn("Cannot tell whether shard {} is draining", BucketLayout.formatShard(shard), error);
                        finishCheck(false);
                    });
        }
        return isOpen;
    }

    private void finishCheck(boolean isUnpinned) {
        isChecking = false;
        isOpen = isUnpinned;
        nextCheckNanos = context.loop.getNanoTime()
                + context.configuration.lease().timeout().toNanos();
    }
}
