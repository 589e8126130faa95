package io.mergepool.shard.write;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogVolume;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.bulk.BulkPreparer;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.List;
import java.util.Optional;

/** Decides how many rows a stream's leader may add to one shard of this node: as credit, or as a grant for one record. */
public final class ShardHeadroom {
    private final HostContext context;
    private final OwnedShard shard;
    private boolean hasReportedRoom;

    /** The rows of one record in this shard. Their size is estimated once, so their release equals their reservation. */
    public final class Grant {
        private final BacklogSize size;
        private final long firstChunkBytes;

        private Grant(LogVolume volume) {
            this.size = shard.getBacklog().estimateWriteSize(volume.getRowCount(), volume.getExpandedBytes());
            this.firstChunkBytes = shard.getBacklog().estimateFirstChunkBytes(volume.getRowCount());
        }

        private ShardHeadroom getHeadroom() {
            return ShardHeadroom.this;
        }

        BacklogSize getSize() {
            return size;
        }

        SuccessorBacklogs.ShardUsage getUsage() {
            return shard.getBacklog().getUsage();
        }

        /** Reserves the rows without a judgement. */
        public void addRows() {
            shard.getBacklog().addReservedSize(size);
        }

        /** Call it once, after {@link #addRows} or after {@link #reserveRows} has succeeded. */
        public void releaseRows() {
            shard.getBacklog().addReservedSize(BacklogSize.ZERO.subtractSize(size));
        }
    }

    ShardHeadroom(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    /** Adds the shard's room to {@code position}, which is a part of the current report of {@code credit}. */
    public void addRoom(NodeCredit.StreamCredit credit, FetchPosition.Builder position) {
        ShardBacklog backlog = shard.getBacklog();
        if (!hasReportedRoom) {
            hasReportedRoom = true;
            credit.recordFirstRoom();
        }
        BacklogSize room = shard.getApplier().isBehind() || !backlog.acceptsRows()
                ? BacklogSize.ZERO
                : credit.computeRoom(backlog.getUsage());
        position.setRoom(LogVolume.newBuilder().setRowCount(room.rowCount()).setExpandedBytes(room.bytes()))
                .setRowCost(backlog.getRowCost())
                .setIsEmpty(backlog.getRowCount() == 0);
    }

    /** Returns false while a demand has to wait for the shard to catch up. */
    public boolean canAnswerDemand() {
        return !shard.getApplier().isBehind();
    }

    /** Returns an unreserved grant. */
    public Grant createGrant(LogVolume volume) {
        return new Grant(volume);
    }

    /**
     * Reserves all of {@code grants} as one write, or returns its refusal and reserves nothing.
     *
     * @param grants of shards of one tenant, for which {@link #canAnswerDemand} was true in this task of the event loop
     */
    public static Optional<MergepoolException> reserveRows(List<Grant> grants) {
        BacklogSize writeSize = grants.stream().map(grant -> grant.size).reduce(BacklogSize.ZERO, BacklogSize::addSize);
        long firstChunkBytes =
                grants.stream().mapToLong(grant -> grant.firstChunkBytes).sum();
        Optional<MergepoolException> refusal = grants.isEmpty()
                ? Optional.empty()
                : findRefusal(Lists.transform(grants, Grant::getHeadroom), writeSize, firstChunkBytes);
        if (refusal.isEmpty()) {
            grants.forEach(Grant::addRows);
        }
        return refusal;
    }

    public BulkPreparer getBulkPreparer() {
        return shard.getBulkPreparer();
    }

    /** Returns, and counts, the error for a write to the shards of {@code headrooms} that adds {@code writeSize} to the node's backlog. */
    static Optional<MergepoolException> findRefusal(
            List<ShardHeadroom> headrooms, BacklogSize writeSize, long firstChunkBytes) {
        ShardHeadroom first = headrooms.getFirst();
        Optional<MergepoolException> refusal = first.shard
                .getLog()
                .findStoreRefusal()
                .map(cause ->
                        new MergepoolException(ErrorCode.UNAVAILABLE, "The object store refuses writes: " + cause))
                .or(() -> ShardBacklog.findRefusal(
                        Lists.transform(headrooms, headroom -> headroom.shard.getBacklog()),
                        writeSize,
                        firstChunkBytes));
        refusal.ifPresent(_ -> first.context.metrics.refusedWrites.increment());
        return refusal;
    }
}
