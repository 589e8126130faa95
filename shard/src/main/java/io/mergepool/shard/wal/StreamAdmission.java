package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BatchPiece;
import io.mergepool.protocol.DirectAppend;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.OwnerAppend;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.write.BacklogBound;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Decides which entries a leader logs. */
final class StreamAdmission {
    // In leader timeouts: how long after an owner's last credit its shards may exceed it, and until when.
    private static final double OVERCOMMIT_START = 0.4;
    private static final double OVERCOMMIT_END = 30;
    // A row takes two to four times its expanded size on the heap, and at least about 128 bytes.
    private static final long BOUND_BYTES_PER_OVERCOMMIT_BYTE = 8;
    private static final long BOUND_BYTES_PER_OVERCOMMIT_ROW = 512;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final BacklogBound bound;
    private long overcommitRowCount;
    private long overcommitBytes;
    private long removedShardCount;

    StreamAdmission(LeaderTerm term, Map<ShardId, StreamShard> shards, SlotPipeline pipeline) {
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.bound = term.host.configuration.backlogBound();
        for (StreamShard shard : shards.values()) {
            // The previous leader may have owned the shard, and then no credit arrives before its takeover.
            shard.volumeLimit = shard.getVolume();

            shard.lastCreditNanos =
                    term.loop.getNanoTime() - term.configuration.leaderTimeout().toNanos();
            shard.lastFetchNanos = shard.lastCreditNanos;
        }
        handleTick();
    }

    void appendDirectly(DirectAppend append, CompletableFuture<LogResponse> result) {
        LogResponse.Builder response = LogResponse.newBuilder();
        ShardId.Builder id = ShardId.newBuilder().setTableId(append.getTableId());
        LogEntry.Builder entryBuilder = LogEntry.newBuilder().setProducer(append.getProducer());
        term.findRefusal().ifPresent(response::setStoreRefusal);
        boolean isFull = pipeline.isFull() || !response.getStoreRefusal().isEmpty();
        for (BatchPiece piece : append.getPiecesList()) {
            StreamShard shard =
                    shards.get(id.setShardIndex(piece.getShardIndex()).build());
            if (isFull
                    || shard == null
                    || (!shard.isOpen && SafetyRule.CLOSED_SHARD_GETS_NO_BLIND_WRITE.isEnforced())
                    || isOwnerBeyondLogEnd(shard)
                    || !takeCredit(shard, piece)) {
                response.addDeclinedShardIndexes(piece.getShardIndex());
                continue;
            }
            LogEntry entry = entryBuilder
                    .setRowCount(piece.getRowCount())
                    .setRows(piece.getRows())
                    .setExpandedBytes(piece.getExpandedBytes())
                    .build();
            shard.recordEntry(entry, pipeline.getOpenSlot());
            pipeline.addEntry(shard.id, entry);
        }
        term.host.metrics.declinedPieces.increment(response.getDeclinedShardIndexesCount());
        if (response.getDeclinedShardIndexesCount() == append.getPiecesCount()) {
            result.complete(response.build());
        } else {
            pipeline.runAfterCommit(() -> result.complete(response.build()));
        }
    }

    void recordOwnerPosition(ShardId id, long nextSlot) {
        StreamShard shard = shards.get(id);
        if (shard != null) {
            shard.ownerNextSlot = Math.max(shard.ownerNextSlot, nextSlot);
        }
    }

    /**
     * Returns whether no owner would replay an entry in the open slot. All slots below an owner's {@code next_slot} were
     * committed, so either this leader has been replaced or the log was rolled back.
     */
    private boolean isOwnerBeyondLogEnd(StreamShard shard) {
        return shard.ownerNextSlot > pipeline.getOpenSlot() && SafetyRule.NO_ENTRY_BELOW_OWNER_POSITION.isEnforced();
    }

    private boolean takeCredit(StreamShard shard, BatchPiece piece) {
        boolean hasCredit = shard.rowCount + piece.getRowCount() <= shard.volumeLimit.getRowCount()
                && shard.expandedBytes + piece.getExpandedBytes() <= shard.volumeLimit.getExpandedBytes();
        if (!isInOvercommitPeriod(shard)) {
            return hasCredit;
        }
        if (!hasCredit && !canOvercommit(shard, piece)) {
            return false;
        }
        overcommitRowCount += piece.getRowCount();
        overcommitBytes += piece.getExpandedBytes();
        if (SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isEnforced()) {
            shard.addOvercommit(piece);
        }
        return true;
    }

    /** All that the shards of silent owners have accepted must fit in this shard's room, and in one node's memory. */
    private boolean canOvercommit(StreamShard shard, BatchPiece piece) {
        if (SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isRemoved()) {
            return true;
        }
        return overcommitRowCount + piece.getRowCount()
                        <= Math.min(shard.room.getRowCount(), bound.maxBytes() / BOUND_BYTES_PER_OVERCOMMIT_ROW)
                && overcommitBytes + piece.getExpandedBytes()
                        <= Math.min(shard.room.getExpandedBytes(), bound.maxBytes() / BOUND_BYTES_PER_OVERCOMMIT_BYTE);
    }

    private boolean isInOvercommitPeriod(StreamShard shard) {
        return term.hasElapsed(shard.lastCreditNanos, OVERCOMMIT_START)
                && !term.hasElapsed(shard.lastCreditNanos, OVERCOMMIT_END);
    }

    void handleTick() {
        overcommitRowCount = 0;
        overcommitBytes = 0;
        for (StreamShard shard : shards.values()) {
            if (isInOvercommitPeriod(shard)) {
                overcommitRowCount += shard.overcommitRowCount;
                overcommitBytes += shard.overcommitBytes;
            }
        }
    }

    /** Logs each entry of an attachment once and in order, and none after the first entry of a later attachment. */
    void appendForOwner(OwnerAppend append, CompletableFuture<LogResponse> result) {
        recordOwnerPosition(append.getShard(), append.getNextSlot());
        if (shards.containsKey(append.getShard())) {
            addOwnerEntries(append, result);
            return;
        }
        // The stream forgets shards that have left it, so only the manifest can tell a delayed request from a new one.
        long removedCountBeforeRead = removedShardCount;
        term.handleResult(readManifest(append.getShard()), manifest -> {
            if (manifest.isPresent()
                    && !manifest.get().getIsDropped()
                    && ShardLog.getAttachment(manifest.get())
                            == append.getEntries(0).getAttachment()
                    && removedShardCount == removedCountBeforeRead) {
                if (manifest.get().getLog().getNextSlot() > 0
                        && !shards.containsKey(append.getShard())
                        && SafetyRule.STREAM_WITHOUT_FLUSHED_SHARD_IS_REFUSED.isEnforced()) {
                    term.confirmDamage(() -> result.completeExceptionally(createLostLogError(manifest.get())));
                } else {
                    addOwnerEntries(append, result);
                }
            } else {
                refuseAppend(append, "its manifest does not confirm the attachment", result);
            }
        });
    }

    private MergepoolException createLostLogError(Manifest manifest) {
        return new MergepoolException(
                ErrorCode.CORRUPT_DATA,
                "The log of record %s is missing or was replaced: it lacks shard %s, whose manifest has next_slot=%d"
                        .formatted(
                                StoredStream.getRecordKey(term.getStream().prefix()),
                                BucketLayout.formatShard(manifest.getShard()),
                                manifest.getLog().getNextSlot()));
    }

    private MergepoolException createRollbackError(StreamShard shard) {
        return new MergepoolException(
                ErrorCode.CORRUPT_DATA,
                "The log of record %s was rolled back: it ends before slot %d, but shard %s has next_slot=%d"
                        .formatted(
                                StoredStream.getRecordKey(term.getStream().prefix()),
                                pipeline.getOpenSlot(),
                                BucketLayout.formatShard(shard.id),
                                shard.ownerNextSlot));
    }

    private void addOwnerEntries(OwnerAppend append, CompletableFuture<LogResponse> result) {
        if (pipeline.isFull()) {
            refuseAppend(append, "too many bytes are waiting for the store", result);
            return;
        }
        if (term.findRefusal().isPresent()
                && append.getEntriesList().stream().anyMatch(entry -> entry.getRowCount() > 0)) {
            refuseAppend(append, "the store refuses writes", result);
            return;
        }
        StreamShard shard = shards.get(append.getShard());
        if (shard != null && isOwnerBeyondLogEnd(shard)) {
            MergepoolException error = createRollbackError(shard);
            term.confirmDamage(() -> result.completeExceptionally(error));
            return;
        }
        for (LogEntry entry : append.getEntriesList()) {
            if (shard != null
                    && entry.getAttachment() < shard.attachment
                    && SafetyRule.LATER_ATTACHMENT_FENCES_EARLIER_ONES.isEnforced()) {
                refuseAppend(append, "it has a later attachment", result);
                return;
            }
            long lastNumber = shard != null && entry.getAttachment() == shard.attachment ? shard.appendNumber : 0;
            if (entry.getAppendNumber() > lastNumber + 1 && SafetyRule.OWNER_ENTRIES_ARE_LOGGED_IN_ORDER.isEnforced()) {
                refuseAppend(append, "an earlier entry is missing", result);
                return;
            }
            if (entry.getAppendNumber() > lastNumber || SafetyRule.OWNER_ENTRY_IS_LOGGED_ONCE.isRemoved()) {
                shard = StreamShard.recordEntry(shards, append.getShard(), entry, pipeline.getOpenSlot());
                shard.lastFetchNanos = term.loop.getNanoTime();
                pipeline.addEntry(shard.id, entry);
            }
        }
        pipeline.runAfterCommit(() -> result.complete(LogResponse.getDefaultInstance()));
    }

    private void refuseAppend(OwnerAppend append, String cause, CompletableFuture<LogResponse> result) {
        result.completeExceptionally(new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Log stream %d cannot append to shard %s: %s"
                        .formatted(term.streamIndex, BucketLayout.formatShard(append.getShard()), cause)));
    }

    /** The result is empty for a damaged or outdated manifest, which must not stop the stream's other shards. */
    CompletableFuture<Optional<Manifest>> readManifest(ShardId shard) {
        return StoredManifest.readRecordedManifest(term.store, shard).exceptionally(_ -> Optional.empty());
    }

    /** Forgets a shard that has left the stream, unless it still has a section in the open slot. */
    void removeShard(StreamShard shard) {
        if (shard.endSlot <= pipeline.getOpenSlot() && shards.remove(shard.id, shard)) {
            removedShardCount++;
        }
    }
}
