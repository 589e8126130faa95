package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import java.util.Map;

/** Decides whether a leader may log rows without asking their owner: within its credit or, if it is silent, its last room. */
final class CreditPolicy {
    // In leader timeouts: how long after an owner's last credit its shards may exceed it, and until when.
    private static final double OVERCOMMIT_START = 0.4;
    private static final double OVERCOMMIT_END = 30;
    // A row takes two to four times its expanded size on the heap, and at least about 128 bytes.
    private static final long BOUND_BYTES_PER_OVERCOMMIT_BYTE = 8;
    private static final long BOUND_BYTES_PER_OVERCOMMIT_ROW = 512;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final BacklogBound bound;
    private final long timeoutNanos;
    private long overcommitRowCount;
    private long overcommitBytes;

    /** The batches of one record, which take their credit together or not at all. It is valid for one task of the loop. */
    final class Claim {
        private final long nowNanos = term.loop.getNanoTime();
        private long rowCount = overcommitRowCount;
        private long expandedBytes = overcommitBytes;

        /** Returns whether {@code batch} fits beside the batches added so far. */
        boolean tryAddBatch(StreamShard shard, ShardBatch batch) {
            boolean hasCredit = shard.rowCount + batch.getRowCount() <= shard.volumeLimit.getRowCount()
                    && shard.expandedBytes + batch.getExpandedBytes() <= shard.volumeLimit.getExpandedBytes();
            if (!isInOvercommitPeriod(shard, nowNanos)) {
                return hasCredit;
            }
            rowCount += batch.getRowCount();
            expandedBytes += batch.getExpandedBytes();
            return hasCredit || canOvercommit(shard) || SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isRemoved();
        }

        /** All that the shards of silent owners have accepted must fit in this shard's room, and in one node's memory. */
        private boolean canOvercommit(StreamShard shard) {
            return rowCount <= Math.min(shard.room.getRowCount(), bound.maxBytes() / BOUND_BYTES_PER_OVERCOMMIT_ROW)
                    && expandedBytes
                            <= Math.min(
                                    shard.room.getExpandedBytes(), bound.maxBytes() / BOUND_BYTES_PER_OVERCOMMIT_BYTE);
        }

        /** Call it for each batch of a record that is logged. */
        void recordLoggedBatch(StreamShard shard, ShardBatch batch) {
            if (isInOvercommitPeriod(shard, nowNanos) && SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isEnforced()) {
                overcommitRowCount += batch.getRowCount();
                overcommitBytes += batch.getExpandedBytes();
                shard.addOvercommit(batch);
            }
        }
    }

    CreditPolicy(LeaderTerm term, Map<ShardId, StreamShard> shards) {
        this.term = term;
        this.shards = shards;
        this.bound = term.host.configuration.backlogBound();
        this.timeoutNanos = term.configuration.leaderTimeout().toNanos();
        for (StreamShard shard : shards.values()) {
            // The previous leader may have owned the shard, and then no credit arrives before its takeover.
            shard.volumeLimit = shard.getVolume();
            shard.lastCreditNanos = term.loop.getNanoTime() - timeoutNanos;
            shard.lastFetchNanos = shard.lastCreditNanos;
        }
        handleTick();
    }

    Claim startClaim() {
        return new Claim();
    }

    private boolean isInOvercommitPeriod(StreamShard shard, long nowNanos) {
        long silenceNanos = nowNanos - shard.lastCreditNanos;
        return silenceNanos >= OVERCOMMIT_START * timeoutNanos && silenceNanos < OVERCOMMIT_END * timeoutNanos;
    }

    void handleTick() {
        long nowNanos = term.loop.getNanoTime();
        overcommitRowCount = 0;
        overcommitBytes = 0;
        for (StreamShard shard : shards.values()) {
            if (isInOvercommitPeriod(shard, nowNanos)) {
                overcommitRowCount += shard.overcommitRowCount;
                overcommitBytes += shard.overcommitBytes;
            }
        }
    }
}
