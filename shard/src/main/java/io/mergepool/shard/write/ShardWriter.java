package io.mergepool.shard.write;

import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends the changes of a shard's statements and its empty batches, and answers each when it has come back from the log. */
public final class ShardWriter {
    /**
     * The encoded rows of one write to the shard.
     *
     * @param expandedBytes see {@link EncodedBatch#getExpandedBytes}
     * @param isStatement whether the rows are the changes of an UPDATE or DELETE, which requires a closed shard
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Write(
            int rowCount,
            byte[] encodedRows,
            long expandedBytes,
            @Nullable ProducerState producer,
            boolean isStatement,
            CompletableFuture<RequestOutcome> completion) {
        public static Write createWrite(byte[] encodedRows, @Nullable ProducerState producer, boolean isStatement) {
            EncodedBatch batch = new EncodedBatch(encodedRows, 0, encodedRows.length);
            return new Write(
                    batch.getRowCount(),
                    encodedRows,
                    batch.getExpandedBytes(),
                    producer,
                    isStatement,
                    new CompletableFuture<>());
        }
    }

    /** A larger entry could never reach another node that leads the stream, and would block the entries after it. */
    static final int MAX_ENTRY_BYTES = GrpcServers.MAX_MESSAGE_BYTES - 256;

    private final HostContext context;
    private final OwnedShard shard;
    private final ShardHeadroom headroom;
    private final Deque<Write> unreceivedWrites = new ArrayDeque<>();
    private final Deque<Write> unansweredWrites = new ArrayDeque<>();
    private CompletableFuture<?> lastCompletion = CompletableFuture.completedFuture(null);

    public ShardWriter(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.headroom = new ShardHeadroom(context, shard);
    }

    ShardHeadroom getHeadroom() {
        return headroom;
    }

    /** Returns the admitted writes that a snapshot taken now may lack. */
    List<Write> getWritesInFlight() {
        removeAnsweredWrites();
        return List.copyOf(unansweredWrites);
    }

    void removeAnsweredWrites() {
        while (!unansweredWrites.isEmpty()
                && unansweredWrites.getFirst().completion().isDone()) {
            unansweredWrites.removeFirst();
        }
    }

    /** Runs {@code task} once every write admitted so far is visible or has failed. */
    void runAfterWrites(Runnable task) {
        context.handleResult(lastCompletion, _ -> task.run(), _ -> task.run());
    }

    /** Completes with {@code value} once every request that the ledger has now is visible. */
    public <T> CompletableFuture<T> completeAfterWrites(T value) {
        return SafetyRule.REPEAT_AT_OWNER_WAITS_FOR_ORIGINAL.isEnforced()
                ? lastCompletion.thenCombine(shard.getApplier().getPublication(), (_, _) -> value)
                : CompletableFuture.completedFuture(value);
    }

    /** Fails {@code completion}, and returns true, if a write would now be refused. */
    boolean refuseWrite(CompletableFuture<?> completion) {
        return refuseWrite(0, 0, completion);
    }

    private boolean refuseWrite(int rowCount, long expandedBytes, CompletableFuture<?> completion) {
        if (!shard.isServing()) {
            completion.completeExceptionally(context.createNotOwnerError(shard.getId()));
            return true;
        }
        Optional<MergepoolException> refusal =
                headroom.findRefusal(shard.getBacklog().estimateWriteSize(rowCount, expandedBytes));
        refusal.ifPresent(completion::completeExceptionally);
        return refusal.isPresent();
    }

    /** Returns whether {@code write} was appended to the log; otherwise it has been answered. */
    boolean admitWrite(Write write) {
        int sizeBytes = write.encodedRows().length
                + (write.producer() == null
                        ? 0
                        : write.producer().getResumeKey().size());
        if (sizeBytes > MAX_ENTRY_BYTES) {
            write.completion()
                    .completeExceptionally(new MergepoolException(
                            ErrorCode.INVALID_ARGUMENT,
                            "A batch has %d encoded bytes for one shard; the limit is %d. Split it into smaller ones"
                                    .formatted(sizeBytes, MAX_ENTRY_BYTES)));
            return false;
        }
        if (refuseWrite(write.rowCount(), write.expandedBytes(), write.completion())) {
            return false;
        }
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setKind(write.isStatement() ? LogEntry.Kind.STATEMENT : LogEntry.Kind.BATCH)
                .setRowCount(write.rowCount())
                .setExpandedBytes(write.expandedBytes());
        // An empty batch grows with the column count, and a full store accepts only small slots.
        if (write.rowCount() > 0) {
            entry.setRows(UnsafeByteOperations.unsafeWrap(write.encodedRows()));
        } else if (!write.isStatement()) {
            entry.setExpiredSequence(TombstoneRetention.computeExpiredSequence(
                    shard.getManifest(), shard.getLedger().getClockMillis()));
        }
        if (write.producer() != null) {
            entry.setProducer(write.producer());
            if (write.isStatement()) {
                // A batch is recorded when it is received, because a direct append of it may come first.
                shard.getLedger().recordRequest(write.producer());
            }
        }
        shard.getBacklog().addUnflushedRows(write.rowCount(), write.expandedBytes());
        unreceivedWrites.add(write);
        unansweredWrites.add(write);
        lastCompletion = write.completion();
        shard.getLog().appendBatch(entry);
        return true;
    }

    /** Returns the write whose entry has just been received. The log keeps their order. */
    Write takeReceivedWrite() {
        return unreceivedWrites.removeFirst();
    }

    /** Their outcome is unknown: the next owner applies those that are logged. */
    public void failWrites(MergepoolException error) {
        unansweredWrites.forEach(write -> write.completion().completeExceptionally(error));
    }
}
