package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogVolume;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.bulk.BulkPreparer;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.Map;
import java.util.Optional;

/** Decides how many rows a stream's leader may add to one shard of this node: as credit, or as a grant for one record. */
public final class ShardHeadroom {
    private final HostContext context;
    private final OwnedShard shard;

    ShardHeadroom(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    /** Returns how much the shard's tenant may add to the node's backlog. */
    public LogVolume computeCredit() {
        return shard.getApplier().isBehind()
                ? LogVolume.getDefaultInstance()
                : shard.getBacklog().computeCredit();
    }

    /** Returns false while a demand has to wait for the shard to catch up. */
    public boolean canAnswerDemand() {
        return !shard.getApplier().isBehind();
    }

    /**
     * Reserves all of {@code volumes} as one write, or returns its refusal and reserves nothing.
     *
     * @param volumes of shards of one tenant, for which {@link #canAnswerDemand} was true in this task of the event loop
     */
    public static Optional<MergepoolException> reserveRows(Map<ShardHeadroom, LogVolume> volumes) {
        BacklogSize writeSize = volumes.entrySet().stream()
                .map(entry -> entry.getKey().estimateSize(entry.getValue()))
                .reduce(BacklogSize.ZERO, BacklogSize::addSize);
        for (ShardHeadroom headroom : volumes.keySet()) {
            Optional<MergepoolException> refusal = headroom.findRefusal(writeSize);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        volumes.forEach(
                (headroom, volume) -> headroom.shard.getBacklog().addReservedSize(headroom.estimateSize(volume)));
        return Optional.empty();
    }

    public BulkPreparer getBulkPreparer() {
        return shard.getBulkPreparer();
    }

    public void releaseRows(LogVolume volume) {
        shard.getBacklog().addReservedSize(BacklogSize.ZERO.subtractSize(estimateSize(volume)));
    }

    private BacklogSize estimateSize(LogVolume volume) {
        return shard.getBacklog().estimateWriteSize(volume.getRowCount(), volume.getExpandedBytes());
    }

    /** Returns, and counts, the error for a write to this shard that adds {@code writeSize} to the node's backlog. */
    Optional<MergepoolException> findRefusal(BacklogSize writeSize) {
        Optional<MergepoolException> refusal = shard.getLog()
                .findStoreRefusal()
                .map(cause ->
                        new MergepoolException(ErrorCode.UNAVAILABLE, "The object store refuses writes: " + cause))
                .or(() -> shard.getBacklog().findRefusal(writeSize));
        refusal.ifPresent(_ -> context.metrics.refusedWrites.increment());
        return refusal;
    }
}
