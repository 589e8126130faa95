package io.mergepool.shard.write;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.RequestLedger;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.storage.PreparedBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a shard's committed log entries in order: it drops repeated requests, assigns sequences, publishes the rows and
 * passes them to the flusher. The result depends only on the log, so a later owner reaches the same one.
 */
public final class LogApplier implements ShardLog.Subscriber {
    /** The entries of one fetch. The serial executor reads it once the event loop has checked them all. */
    private static final class Delivery {
        final LogPosition position;
        final Deque<LogEntry> uncheckedEntries;
        final List<LogEntry> newEntries = new ArrayList<>();
        final List<ShardWriter.Write> ownWrites = new ArrayList<>();
        final CompletableFuture<Void> publication = new CompletableFuture<>();
        long firstSequence;

        /** Of the deliveries that are published together, the first has the commit of all. */
        @Nullable
        Commit commit;

        volatile boolean isPublished;

        Delivery(LogPosition position, List<LogEntry> entries) {
            this.position = position;
            this.uncheckedEntries = new ArrayDeque<>(entries);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private static final Logger LOGGER = LoggerFactory.getLogger(LogApplier.class);

    private static final Duration LEDGER_RETRY_DELAY = Duration.ofSeconds(1);
    /** A shard that is further behind gives no credit. Its writers then wait for it, which keeps its reads fast. */
    private static final Duration MAX_PUBLICATION_LAG = Duration.ofMillis(500);
    /** Smaller pieces, as a table with many shards has, are encoded again as one block. Each block costs a merge time. */
    private static final int MIN_BLOCK_ROW_COUNT = 32;

    private final HostContext context;
    private final OwnedShard shard;
    private final Deque<Delivery> uncheckedDeliveries = new ArrayDeque<>();
    private final Deque<Delivery> uncollectedDeliveries = new ArrayDeque<>();
    private final Queue<Delivery> unpublishedDeliveries = new ConcurrentLinkedQueue<>();
    private CompletableFuture<Void> lastPublication = CompletableFuture.completedFuture(null);
    /** Of the first unchecked entry, while the ledger reads from the store. */
    private @Nullable RequestLookup waitingLookup;

    private long committedSequence;
    private long firstDiscardedSlot = Long.MAX_VALUE;
    private long lastWriteNanos;
    /** Serial executor only. Once set, committed rows still reach the flusher but are no longer published. */
    private @Nullable RuntimeException tableError;

    public LogApplier(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.committedSequence = shard.getManifest().getFlushedSequence();
        this.lastWriteNanos = context.loop.getNanoTime();
    }

    public long getCommittedSequence() {
        return committedSequence;
    }

    public long getLastWriteNanos() {
        return lastWriteNanos;
    }

    @Override
    public CompletableFuture<Void> getPublication() {
        return lastPublication;
    }

    @Override
    public long findOldestUnflushedSlot() {
        collectCommits();
        Delivery oldest = uncollectedDeliveries.isEmpty() ? uncheckedDeliveries.peek() : uncollectedDeliveries.peek();
        return shard.getFlusher()
                .findOldestPosition()
                .map(LogPosition::firstSlot)
                .orElse(oldest == null ? firstDiscardedSlot : oldest.position.firstSlot());
    }

    @Override
    public Optional<LogVolume> computeCredit() {
        if (!shard.isServing()) {
            return Optional.empty();
        }
        Delivery oldest = uncollectedDeliveries.isEmpty() ? uncheckedDeliveries.peek() : uncollectedDeliveries.peek();
        boolean isBehind = oldest != null && context.hasElapsed(oldest.position.arrivalNanos(), MAX_PUBLICATION_LAG);
        return Optional.of(
                isBehind ? LogVolume.getDefaultInstance() : shard.getBacklog().computeCredit());
    }

    @Override
    public boolean acceptsDirectAppends() {
        return shard.isLoaded()
                && !shard.getLedger().canRefuse()
                && shard.getSchema().versioning() == null;
    }

    @Override
    public void handleBatches(LogPosition position, List<LogEntry> batches) {
        Delivery delivery = new Delivery(position, batches);
        long rowCount = 0;
        long expandedBytes = 0;
        for (LogEntry entry : batches) {
            if (shard.getLog().isOwnEntry(entry)) {
                delivery.ownWrites.add(shard.getWriter().takeReceivedWrite());
            } else {
                rowCount += entry.getRowCount();
                expandedBytes += entry.getExpandedBytes();
            }
        }
        if (!shard.isServing()) {
            shard.getBacklog().recordInheritedRows(rowCount);
            if (shard.isLoaded() && !shard.getBacklog().canLoadRows(rowCount, expandedBytes)) {
                // The release flushes them, and the next claim leaves the shard unloaded.
                context.executeOnLoop(() -> {
                    var _ = shard.releaseShard();
                });
            }
        }
        shard.getBacklog().addUnflushedRows(rowCount, expandedBytes);
        lastWriteNanos = position.arrivalNanos();
        lastPublication = delivery.publication;
        uncheckedDeliveries.add(delivery);
        if (waitingLookup == null) {
            checkDeliveries();
        } else {
            prefetchLedger(delivery);
        }
    }

    private void checkDeliveries() {
        for (Delivery delivery = uncheckedDeliveries.peek(); delivery != null; delivery = uncheckedDeliveries.peek()) {
            for (; !delivery.uncheckedEntries.isEmpty(); delivery.uncheckedEntries.removeFirst()) {
                if (!checkEntry(delivery, delivery.uncheckedEntries.getFirst())) {
                    return;
                }
            }
            delivery.firstSequence = committedSequence + 1;
            delivery.newEntries.forEach(entry -> committedSequence += entry.getRowCount());
            if (shard.isServing()) {
                context.metrics.acknowledgedRows.increment((double) (committedSequence + 1 - delivery.firstSequence));
            }
            uncollectedDeliveries.add(uncheckedDeliveries.removeFirst());
            unpublishedDeliveries.add(delivery);
            shard.executeSerially(this::publishDeliveries);
        }
    }

    /** Returns false if the ledger has to read from the store first. The check then continues by itself. */
    private boolean checkEntry(Delivery delivery, LogEntry entry) {
        RequestLedger ledger = shard.getLedger();
        if (entry.hasProducer() && entry.getKind() == LogEntry.Kind.BATCH) {
            RequestLookup lookup = waitingLookup == null ? new RequestLookup(entry.getProducer()) : waitingLookup;
            CompletableFuture<Void> read = ledger.readRuns(lookup);
            waitingLookup = read == null ? null : lookup;
            if (read != null) {
                prefetchLedger(delivery);
                context.handleResult(read, _ -> checkDeliveries(), error -> {
                    LOGGER.warn("Cannot apply the log to {}", StoredManifest.describeShard(shard.getManifest()), error);
                    if (MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                        shard.releaseUnreadableShard(error);
                    } else {
                        context.scheduleTask(LEDGER_RETRY_DELAY, this::checkDeliveries);
                    }
                });
                return false;
            }
            if (ledger.findOutcome(lookup) != null) {
                context.metrics.duplicateWrites.increment();
                shard.getBacklog().removeUnflushedRows(entry.getRowCount(), entry.getExpandedBytes());
                return true;
            }
            ledger.recordRequest(entry.getProducer());
        } else if (entry.hasProducer() && !shard.getLog().isOwnEntry(entry)) {
            ledger.recordRequest(entry.getProducer());
            context.skippedKeys.restoreKeys(shard.getManifest(), entry);
        }
        delivery.newEntries.add(entry);
        return true;
    }

    /** Starts the reads of all entries at once, so that they do not wait for the store one after another. */
    private void prefetchLedger(Delivery delivery) {
        for (LogEntry entry : delivery.uncheckedEntries) {
            var _ = shard.getLedger().readRuns(new RequestLookup(entry.getProducer()));
        }
    }

    /** Runs on the serial executor. Whatever has queued meanwhile is published together, which costs less per row. */
    private void publishDeliveries() {
        List<Delivery> deliveries = new ArrayList<>();
        for (Delivery delivery = unpublishedDeliveries.poll();
                delivery != null;
                delivery = unpublishedDeliveries.poll()) {
            deliveries.add(delivery);
        }
        if (deliveries.stream().anyMatch(delivery -> !delivery.newEntries.isEmpty())) {
            deliveries.getFirst().commit = publishEntries(deliveries);
        }
        for (Delivery delivery : deliveries) {
            // Set first, so that whoever waits for the publication finds the commit.
            delivery.isPublished = true;
            if (tableError == null) {
                delivery.ownWrites.forEach(write -> write.completion().complete(new RequestOutcome(write.rowCount())));
                delivery.publication.complete(null);
            } else {
                delivery.publication.completeExceptionally(context.createNotOwnerError(shard.getId()));
            }
        }
    }

    private Commit publishEntries(List<Delivery> deliveries) {
        long rowCount = 0;
        long expandedBytes = 0;
        List<byte[]> batches = new ArrayList<>();
        List<ProducerState> requests = new ArrayList<>();
        for (Delivery delivery : deliveries) {
            for (LogEntry entry : delivery.newEntries) {
                rowCount += entry.getRowCount();
                expandedBytes += entry.getExpandedBytes();
                if (entry.getRowCount() > 0) {
                    batches.add(entry.getRows().toByteArray());
                }
                if (entry.hasProducer()) {
                    requests.add(entry.getProducer());
                }
            }
        }
        Delivery first = deliveries.getFirst();
        LogPosition position =
                first.position.withEndSlot(deliveries.getLast().position.endSlot());
        return new Commit(position, publishBatches(batches, first.firstSequence), rowCount, expandedBytes, requests);
    }

    /** Returns the blocks to flush, also if the rows could not be published. */
    private List<byte[]> publishBatches(List<byte[]> batches, long firstSequence) {
        if (tableError == null && shard.isLoaded()) {
            try (MemoryReservation memory =
                    context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.LOG)) {
                List<byte[]> blocks = new ArrayList<>();
                long sequence = firstSequence;
                int startIndex = 0;
                for (List<EncodedBatch> group : BatchCodec.groupBySize(
                        Lists.transform(batches, data -> new EncodedBatch(data, 0, data.length)))) {
                    List<byte[]> pieces = batches.subList(startIndex, startIndex + group.size());
                    startIndex += group.size();
                    memory.setBytes(group.stream()
                            .mapToLong(PreparedBatch::estimatePublicationBytes)
                            .sum());
                    RowBatch rows = EncodedBatch.decodeAll(group);
                    shard.getTable().publish(shard.getTable().prepare(rows), sequence);
                    sequence += rows.rowCount();
                    boolean hasSmallPieces = pieces.size() > 1 && rows.rowCount() / pieces.size() < MIN_BLOCK_ROW_COUNT;
                    blocks.addAll(hasSmallPieces ? List.of(BatchCodec.encode(rows)) : pieces);
                }
                return blocks;
            } catch (RuntimeException error) {
                tableError = error;
                shard.handleTableError(error);
            }
        }
        return batches;
    }

    /** Passes the published deliveries to the flusher. */
    private void collectCommits() {
        while (!uncollectedDeliveries.isEmpty() && uncollectedDeliveries.getFirst().isPublished) {
            Commit commit = uncollectedDeliveries.removeFirst().commit;
            if (commit != null) {
                shard.getFlusher().addCommit(commit);
            }
        }
        shard.getWriter().removeAnsweredWrites();
    }

    /** Runs {@code task} once every batch received so far has reached the flusher. */
    public void runAfterDeliveries(Runnable task) {
        context.handleResult(lastPublication.exceptionally(_ -> null), _ -> {
            collectCommits();
            task.run();
        });
    }

    /** Leaves the deliveries that wait for the ledger to the next owner. */
    public void discardUncheckedDeliveries(MergepoolException error) {
        if (!uncheckedDeliveries.isEmpty()) {
            firstDiscardedSlot = uncheckedDeliveries.getFirst().position.firstSlot();
        }
        uncheckedDeliveries.forEach(delivery -> delivery.publication.completeExceptionally(error));
        uncheckedDeliveries.clear();
        lastPublication = uncollectedDeliveries.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : uncollectedDeliveries.getLast().publication;
    }
}
