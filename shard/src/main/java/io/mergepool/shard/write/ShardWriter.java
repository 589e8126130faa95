package io.mergepool.shard.write;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.WalBatch;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.WriteAheadLog;
import io.mergepool.storage.PreparedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shard's write path: admission, sequence assignment, logging and publication. The batches of one WAL
 * slot are prepared as one while the slot is in flight, and are published and acknowledged together.
 */
public final class ShardWriter implements WriteAheadLog.Appender {

    @SuppressWarnings("ArrayRecordComponent")
    public record Write(
            int rowCount,
            byte[] encodedRows,
            long expandedBytes,
            @Nullable ProducerState producer,
            CompletableFuture<RequestOutcome> completion) {
        Write(
                int rowCount,
                byte[] encodedRows,
                @Nullable ProducerState producer,
                CompletableFuture<RequestOutcome> completion) {
            this(
                    rowCount,
                    encodedRows,
                    rowCount == 0 ? 0 : new EncodedBatch(encodedRows, 0, encodedRows.length).getExpandedBytes(),
                    producer,
                    completion);
        }
    }

    /** {@code prepared} belongs to the shard's serial executor. */
    private static final class Section {
        final WriteAheadLog.Position position;
        final long firstSequence;
        final List<Write> writes = new ArrayList<>();

        @Nullable
        PreparedBatch prepared;

        /** Set once the section is published. */
        volatile @Nullable Commit commit;

        Section(WriteAheadLog.Position position, long firstSequence) {
            this.position = position;
            this.firstSequence = firstSequence;
        }
    }

    private final HostContext context;
    private final OwnedShard shard;
    private final WriteAheadLog log;

    private final Deque<Write> queuedWrites = new ArrayDeque<>();
    private final Deque<Section> uncommittedSections = new ArrayDeque<>();
    private final Deque<Section> unpublishedSections = new ArrayDeque<>();
    private CompletableFuture<?> lastCompletion = CompletableFuture.completedFuture(null);
    private long nextSequence;
    private long committedSequence;
    private long lastWriteNanos;
    /** Serial executor only. Once set, committed rows still reach the flusher but are no longer published. */
    private @Nullable RuntimeException tableError;

    public ShardWriter(HostContext context, OwnedShard shard, WriteAheadLog log) {
        this.context = context;
        this.shard = shard;
        this.log = log;

        this.committedSequence = shard.getManifest().getFlushedSequence();
        this.nextSequence = committedSequence + 1;
        this.lastWriteNanos = context.loop.getNanoTime();
    }

    public long getCommittedSequence() {
        return committedSequence;
    }

    public long getLastWriteNanos() {
        return lastWriteNanos;
    }

    /** Returns Long.MAX_VALUE if every logged section has reached the flusher. */
    public long getOldestSlot() {
        Section oldest = unpublishedSections.isEmpty() ? uncommittedSections.peek() : unpublishedSections.peek();
        return oldest == null ? Long.MAX_VALUE : oldest.position.slot();
    }

    /** Returns the admitted writes that a snapshot taken now may lack. */
    List<Write> getWritesInFlight() {
        collectCommits();
        return listUncollectedWrites();
    }

    private List<Write> listUncollectedWrites() {
        List<Write> writes = new ArrayList<>();
        unpublishedSections.forEach(section -> writes.addAll(section.writes));
        uncommittedSections.forEach(section -> writes.addAll(section.writes));
        writes.addAll(queuedWrites);
        return writes;
    }

    /** Runs {@code task} once every write admitted so far has reached the flusher. */
    public void runAfterWrites(Runnable task) {
        Runnable continuation = () -> {
            collectCommits();
            task.run();
        };
        context.handleResult(lastCompletion, _ -> continuation.run(), _ -> continuation.run());
    }

    /** Returns {@code value} once every write admitted so far, and so every request in the ledger, is durable and visible. */
    public <T> CompletableFuture<T> completeAfterWrites(T value) {
        return lastCompletion.thenApply(_ -> value);
    }

    /** Fails {@code completion} and returns true if the shard is not served or the backlog is at its bound. */
    boolean refuseWrite(CompletableFuture<?> completion) {
        return refuseWrite(0, 0, completion);
    }

    private boolean refuseWrite(int rowCount, long expandedBytes, CompletableFuture<?> completion) {
        if (!shard.isServing()) {
            completion.completeExceptionally(context.createNotOwnerError(shard.getId()));
            return true;
        }
        Optional<MergepoolException> refusal = shard.getBacklog().findRefusal(rowCount, expandedBytes);
        if (refusal.isPresent()) {
            context.metrics.refusedWrites.increment();
            completion.completeExceptionally(refusal.get());
        }
        return refusal.isPresent();
    }

    /** Returns whether {@code write} was queued for the WAL; otherwise it has been answered. */
    boolean admitWrite(Write write) {
        if (refuseWrite(write.rowCount(), write.expandedBytes(), write.completion())) {
            return false;
        }
        if (write.producer() != null) {
            shard.getLedger().recordRequest(write.producer());
        }
        shard.getBacklog().addUnflushedRows(write.rowCount(), write.expandedBytes());
        queuedWrites.add(write);
        lastCompletion = write.completion();
        log.requestAppend(this);
        return true;
    }

    @Override
    public boolean hasQueuedBatches() {
        return !queuedWrites.isEmpty();
    }

    @Override
    public WalSection takeSection(WriteAheadLog.Position position, long maxBytes) {
        Section section = new Section(position, nextSequence);
        WalSection.Builder message = WalSection.newBuilder()
                .setShard(shard.getId())
                .setEpoch(shard.getManifest().getEpoch())
                .setFirstSequence(nextSequence);
        for (long bytes = 0; bytes < maxBytes && !queuedWrites.isEmpty(); ) {
            Write write = queuedWrites.removeFirst();
            WalBatch.Builder batch = WalBatch.newBuilder()
                    .setRowCount(write.rowCount())
                    .setRows(UnsafeByteOperations.unsafeWrap(write.encodedRows()));
            if (write.producer() != null) {
                batch.setProducer(write.producer());
            }
            message.addBatches(batch);
            section.writes.add(write);
            nextSequence += write.rowCount();
            bytes += write.expandedBytes();
        }
        lastWriteNanos = position.startNanos();
        uncommittedSections.add(section);
        shard.executeSerially(() -> prepareSection(section));
        return message.build();
    }

    private void prepareSection(Section section) {
        List<byte[]> batches = section.writes.stream()
                .filter(write -> write.rowCount() > 0)
                .map(Write::encodedRows)
                .toList();
        if (!batches.isEmpty()) {
            updateTable(() -> section.prepared = shard.getTable().prepare(BatchCodec.decodeAll(batches)));
        }
    }

    @Override
    public void handleCommittedSection() {
        Section section = uncommittedSections.removeFirst();
        committedSequence =
                (uncommittedSections.isEmpty() ? nextSequence : uncommittedSections.getFirst().firstSequence) - 1;
        collectCommits();
        unpublishedSections.add(section);
        boolean isLast = uncommittedSections.isEmpty();
        shard.executeSerially(() -> publishSection(section, isLast));
    }

    /** Passes the published sections to the flusher. */
    private void collectCommits() {
        while (!unpublishedSections.isEmpty() && unpublishedSections.getFirst().commit instanceof Commit commit) {
            unpublishedSections.removeFirst();
            shard.getFlusher().addCommit(commit);
        }
    }

    /** @param isLast false if a later section is in flight, whose commit collects this one without waking the loop */
    private void publishSection(Section section, boolean isLast) {
        PreparedBatch prepared = section.prepared;
        if (prepared != null) {
            updateTable(() -> shard.getTable().publish(prepared, section.firstSequence));
        }
        long rowCount = 0;
        long expandedBytes = 0;
        List<byte[]> encodedBatches = new ArrayList<>();
        List<ProducerState> producerStates = new ArrayList<>();
        for (Write write : section.writes) {
            rowCount += write.rowCount();
            expandedBytes += write.expandedBytes();
            if (write.rowCount() > 0) {
                encodedBatches.add(write.encodedRows());
            }
            if (write.producer() != null) {
                producerStates.add(write.producer());
            }
        }
        // Set before the acknowledgements, so that runAfterWrites finds the commit.
        section.commit = new Commit(section.position, encodedBatches, rowCount, expandedBytes, producerStates);
        if (isLast) {
            context.executeOnLoop(this::collectCommits);
        }
        context.metrics.acknowledgedRows.increment((double) rowCount);
        for (Write write : section.writes) {
            if (tableError == null) {
                write.completion().complete(new RequestOutcome(write.rowCount(), ByteString.EMPTY));
            } else {
                write.completion()
                        .completeExceptionally(new MergepoolException(
                                ErrorCode.UNAVAILABLE,
                                "The write is durable, but its shard has to be reopened",
                                tableError));
            }
        }
    }

    private void updateTable(Runnable update) {
        if (tableError == null) {
            try {
                update.run();
            } catch (RuntimeException error) {
                tableError = error;
                shard.handleTableError(error);
            }
        }
    }

    public void failWrites(MergepoolException error) {
        listUncollectedWrites().forEach(write -> write.completion().completeExceptionally(error));
    }
}
