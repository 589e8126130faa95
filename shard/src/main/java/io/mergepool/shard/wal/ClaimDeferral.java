package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.HostContext;

/**
 * Spreads the streams of a large group over its nodes: a node that leads one claims another only if no other node has done so first. It
 * only delays claims. See journal/bugs/streams-share-one-leader.md. Event loop only.
 */
final class ClaimDeferral {
    /** Every other node that follows the stream has a tick in this time, and another after it has lost a claim. */
    private static final int DEFERRAL_TICK_COUNT = 3;

    private final HostContext context;
    private final StreamLeaders localLeaders;
    private final int streamIndex;
    private long deferredTerm = -1;
    private long startNanos;

    ClaimDeferral(HostContext context, StreamLeaders localLeaders, int streamIndex) {
        this.context = context;
        this.localLeaders = localLeaders;
        this.streamIndex = streamIndex;
    }

    /** Call it when this node may replace the leader of {@code record}. Returns false if it is to claim the stream now. */
    boolean tryDeferClaim(StreamRecord record) {
        if (!localLeaders.prefersOtherLeader(streamIndex)
                || SafetyRule.LEADER_DEFERS_CLAIM_OF_FURTHER_STREAM.isRemoved()) {
            return false;
        }
        if (deferredTerm != record.getTerm()) {
            deferredTerm = record.getTerm();
            startNanos = context.loop.getNanoTime();
        }
        if (context.hasElapsed(
                startNanos, context.configuration.log().getTickInterval().multipliedBy(DEFERRAL_TICK_COUNT))) {
            return false;
        }
        if (record.getTerm() == 0) {
            // No other node follows a new stream.
            localLeaders.requestFirstClaim(streamIndex);
        }
        return true;
    }
}
