package io.mergepool.shard.write;

import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogEntry;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Appends a shard's empty batches, and answers each when it has come back from the log. Event loop only. */
public final class ShardWriter {
    private final HostContext context;
    private final OwnedShard shard;
    private final ShardHeadroom headroom;
    private final Deque<CompletableFuture<Void>> unreceivedWrites = new ArrayDeque<>();

    public ShardWriter(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.headroom = new ShardHeadroom(context, shard);
    }

    ShardHeadroom getHeadroom() {
        return headroom;
    }

    /** Logs the sequence up to which tombstones have expired. Completes, on any thread, when the batch is published. */
    CompletableFuture<Void> appendEmptyBatch() {
        Optional<MergepoolException> refusal = shard.isServing()
                ? ShardHeadroom.findRefusal(List.of(headroom), BacklogSize.ZERO, 0)
                : Optional.of(context.createNotOwnerError(shard.getId()));
        if (refusal.isPresent()) {
            return CompletableFuture.failedFuture(refusal.get());
        }
        CompletableFuture<Void> completion = new CompletableFuture<>();
        unreceivedWrites.add(completion);
        shard.getLog()
                .appendBatch(LogEntry.newBuilder()
                        .setKind(LogEntry.Kind.BATCH)
                        .setExpiredSequence(TombstoneRetention.computeExpiredSequence(
                                shard.getManifest(), shard.getLedger().getClockMillis())));
        return completion;
    }

    /** Call it when an entry of this writer is received. The log keeps their order. */
    void handleReceivedWrite(CompletableFuture<Void> publication) {
        HostContext.forwardOutcome(publication, unreceivedWrites.removeFirst());
    }

    /** Their outcome is unknown: the next owner applies those that are logged. */
    public void failWrites(MergepoolException error) {
        unreceivedWrites.forEach(write -> write.completeExceptionally(error));
    }
}
