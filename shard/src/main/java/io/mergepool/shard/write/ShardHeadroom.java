package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides how many rows a stream's leader may add to one shard of this node: as credit, or as a grant for one record. */
public final class ShardHeadroom {
    private final HostContext context;
    private final OwnedShard shard;

    ShardHeadroom(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    /**
     * Returns how much the shard's tenant may add to the node's backlog. A ledger of format version 1 must see each request
     * before it is logged, so its shard gives no credit.
     */
    public LogVolume computeCredit() {
        return shard.getApplier().isBehind() || shard.getLedger().canRefuse()
                ? LogVolume.getDefaultInstance()
                : shard.getBacklog().computeCredit();
    }

    public boolean hasEmptyLedger() {
        return shard.getLedger().isEmpty();
    }

    /** Returns false while {@code request} has to wait for the shard to catch up, or for a read of its ledger. */
    public boolean canAnswerDemand(ProducerState request) {
        return !shard.getApplier().isBehind()
                && !shard.getApplier().hasUncheckedBatches()
                && prepareLedger(new RequestLookup(request)) == null;
    }

    /** An entry of format version 1 also matches other content, so it is not used while its expiry may be overdue. */
    private @Nullable CompletableFuture<Void> prepareLedger(RequestLookup lookup) {
        CompletableFuture<Void> checkpoint =
                shard.getLedger().canRefuse() ? shard.getLedgerCheckpoints().requestDueCheckpoint() : null;
        return checkpoint != null ? checkpoint : shard.getLedger().readRuns(lookup);
    }

    /**
     * Reserves all of {@code volumes} as one write, or returns its refusal and reserves nothing.
     *
     * @param volumes of shards of one tenant, for which {@link #canAnswerDemand} was true in this task of the event loop
     */
    public static Optional<MergepoolException> reserveRows(
            Map<ShardHeadroom, LogVolume> volumes, ProducerState request) {
        BacklogSize writeSize = volumes.entrySet().stream()
                .map(entry -> entry.getKey().estimateSize(entry.getValue()))
                .reduce(BacklogSize.ZERO, BacklogSize::addSize);
        for (ShardHeadroom headroom : volumes.keySet()) {
            Optional<MergepoolException> refusal = headroom.findRefusal(writeSize, request);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        volumes.forEach(
                (headroom, volume) -> headroom.shard.getBacklog().addReservedSize(headroom.estimateSize(volume)));
        return Optional.empty();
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

    /** A repeat is not refused, because the shard drops its rows. */
    private Optional<MergepoolException> findRefusal(BacklogSize writeSize, ProducerState request) {
        RequestLookup lookup = new RequestLookup(request);
        if (shard.getLedger().readRuns(lookup) != null) {
            // The cache has evicted a block since canAnswerDemand.
            return Optional.of(context.createNotOwnerError(shard.getId()));
        }
        try {
            return shard.getLedger().findOutcome(lookup) == null ? findRefusal(writeSize) : Optional.empty();
        } catch (MergepoolException error) {
            return Optional.of(error);
        }
    }
}
