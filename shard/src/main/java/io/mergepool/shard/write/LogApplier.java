package io.mergepool.shard.write;

import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableLongArray;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.wal.TableEdits;
import io.mergepool.storage.StateHistory;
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

/**
 * Applies a shard's committed log entries in order: it passes each delivery through the {@link DuplicateFilter} and the
 * {@link RowPublisher} to the flusher. The result depends only on the log, so a later owner reaches the same one.
 */
public final class LogApplier implements ShardLog.Subscriber {
    /** The entries of one slot. The serial executor reads it once the event loop has checked them all. */
    private static final class Delivery {
        final LogPosition position;
        final Deque<LogEntry> uncheckedEntries;
        final List<LogEntry> newEntries = new ArrayList<>();
        final CompletableFuture<Void> publication = new CompletableFuture<>();

        /** Of the deliveries that are published together, the first has the commit of all. */
        @Nullable
        Commit commit;

        int tableEditCount;
        boolean hasBulkEntry;
        /** Commits the installs that precede the delivery's table edits in the manifest. */
        Runnable commitInstalls = () -> {};

        /** Whether the shard is being released, because its replayed rows do not fit in memory. */
        boolean exceedsMemory;

        boolean startsHistory;
        volatile boolean isPublished;

        Delivery(LogPosition position, List<LogEntry> entries) {
            this.position = position;
            this.uncheckedEntries = new ArrayDeque<>(entries);
        }
    }

    /** A shard that is further behind gives no credit. Its writers then wait for it, which keeps its reads fast. */
    private static final Duration MAX_PUBLICATION_LAG = Duration.ofMillis(500);

    private final HostContext context;
    private final OwnedShard shard;
    private final DuplicateFilter duplicateFilter;
    private final RowPublisher publisher;
    private final Deque<Delivery> uncheckedDeliveries = new ArrayDeque<>();
    /** The unchecked deliveries since the last {@link #applyBatches}. */
    private final List<Delivery> newDeliveries = new ArrayList<>();

    private final Deque<Delivery> uncollectedDeliveries = new ArrayDeque<>();
    private final Queue<Delivery> unpublishedDeliveries = new ConcurrentLinkedQueue<>();
    private CompletableFuture<Void> lastPublication = CompletableFuture.completedFuture(null);
    private long firstDiscardedSlot = Long.MAX_VALUE;
    private long lastWriteNanos;
    private int unflushedEditCount;
    private boolean leavesCommitsInLog;

    public LogApplier(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.duplicateFilter = new DuplicateFilter(context, shard, this::checkDeliveries);
        this.publisher = new RowPublisher(context, shard);
        this.lastWriteNanos = context.loop.getNanoTime();
    }

    public long getCommittedSequence() {
        return publisher.getCommittedSequence();
    }

    public void handleManifestChange() {
        publisher.handleManifestChange();
    }

    /** Returns the schema after the last applied entry. Thread-safe. */
    public TableSchema getSchema() {
        return publisher.getSchema();
    }

    /** Returns whether the table and the manifest may differ by a table edit. No merge may be planned meanwhile. */
    public boolean hasUnflushedEdits() {
        return unflushedEditCount > 0;
    }

    /** Records that the manifest has {@code edits}, which have removed {@code removedFiles} from it. */
    void handleFlushedEdits(TableEdits edits, List<FileMetadata> removedFiles) {
        shard.getJobs().getTableEdits().recordFlushedDrops(edits.tombstones(), removedFiles);
        context.handleResult(removeDroppedFiles(removedFiles), _ -> {
            unflushedEditCount -= edits.getCount();
            shard.getJobs().getTableEdits().resumeInstalls();
        });
    }

    /** Completes, on any thread, when the table lacks {@code files}, as the manifest does. */
    CompletableFuture<Void> removeDroppedFiles(List<FileMetadata> files) {
        return CompletableFuture.runAsync(
                () -> {
                    if (!files.isEmpty()) {
                        publisher.editTable(table -> table.removeDroppedFiles(files));
                    }
                },
                shard::executeSerially);
    }

    public long getLastWriteNanos() {
        return lastWriteNanos;
    }

    /** Completes, on any thread, when every batch received so far is visible. */
    public CompletableFuture<Void> getPublication() {
        return lastPublication;
    }

    @Override
    public CompletableFuture<Void> getPublication(long endSlot) {
        for (Delivery delivery : Iterables.concat(uncheckedDeliveries.reversed(), uncollectedDeliveries.reversed())) {
            if (delivery.position.firstSlot() < endSlot) {
                return delivery.publication;
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long findOldestUnflushedSlot() {
        collectCommits();
        Delivery oldest = uncollectedDeliveries.isEmpty() ? uncheckedDeliveries.peek() : uncollectedDeliveries.peek();
        long discardedSlot =
                SafetyRule.DISCARDED_BATCHES_COUNT_AS_UNFLUSHED.isEnforced() ? firstDiscardedSlot : Long.MAX_VALUE;
        long slot = shard.getFlusher()
                .findOldestPosition()
                .map(LogPosition::firstSlot)
                .orElse(oldest == null ? discardedSlot : oldest.position.firstSlot());
        return Math.min(slot, publisher.getFirstUnappliedSlot());
    }

    @Override
    public boolean hasInterruptedMerges() {
        return shard.isServing() && shard.getJobs().getPlanner().hasInterruptedMerges();
    }

    @Override
    public Optional<ShardHeadroom> findHeadroom() {
        return shard.isServing() ? Optional.of(shard.getWriter().getHeadroom()) : Optional.empty();
    }

    boolean isBehind() {
        collectCommits();
        Delivery oldest = uncollectedDeliveries.isEmpty() ? uncheckedDeliveries.peek() : uncollectedDeliveries.peek();
        return oldest != null && context.hasElapsed(oldest.position.arrivalNanos(), MAX_PUBLICATION_LAG);
    }

    @Override
    public boolean acceptsDirectAppends() {
        return shard.isLoaded();
    }

    @Override
    public void handleBatches(LogPosition position, List<LogEntry> batches) {
        Delivery delivery = new Delivery(position, batches);
        long rowCount = 0;
        long expandedBytes = 0;
        for (LogEntry entry : batches) {
            delivery.tableEditCount += ShardLog.isTableEdit(entry) ? 1 : 0;
            if (shard.getLog().isOwnEntry(entry)) {
                shard.getWriter().handleReceivedWrite(delivery.publication);
            } else {
                rowCount += entry.getRowCount();
                expandedBytes += entry.getExpandedBytes();
            }
        }
        if (!shard.isServing()) {
            shard.getBacklog().recordInheritedRows(rowCount);
            if (shard.isLoaded() && !shard.getBacklog().canLoadRows(rowCount, expandedBytes)) {
                // The release flushes them, and the next claim leaves the shard unloaded.
                delivery.exceedsMemory = true;
                context.executeOnLoop(() -> {
                    var _ = shard.releaseShard();
                });
            }
        }
        shard.getBacklog().addUnflushedRows(rowCount, expandedBytes);
        lastWriteNanos = position.arrivalNanos();
        addDelivery(delivery);

        delivery.hasBulkEntry = batches.getFirst().hasBulk();
        if (delivery.hasBulkEntry) {
            // Passes the entry to the flusher without waiting for the next fetch.
            runAfterDeliveries(() -> {});
        }
        if (delivery.tableEditCount > 0) {
            unflushedEditCount += delivery.tableEditCount;
            delivery.commitInstalls = shard.getJobs()
                    .getTableEdits()
                    .fenceJobs(batches.stream().filter(ShardLog::isTableEdit).allMatch(LogApplier::isPartitionDrop));
            runAfterDeliveries(() -> {});
        }
    }

    /** Returns false for a truncation, which has no range. */
    private static boolean isPartitionDrop(LogEntry entry) {
        return entry.getKind() == LogEntry.Kind.DROP_PARTITIONS
                && !entry.getPartitions().equals(PartitionRange.getDefaultInstance());
    }

    private void addDelivery(Delivery delivery) {
        lastPublication = delivery.publication;
        uncheckedDeliveries.add(delivery);
        newDeliveries.add(delivery);
    }

    @Override
    public void applyBatches() {
        if (!duplicateFilter.isWaitingForStore()) {
            checkDeliveries();
        }
        if (duplicateFilter.isWaitingForStore()) {
            newDeliveries.forEach(delivery -> duplicateFilter.prefetchLedger(delivery.uncheckedEntries));
        }
        newDeliveries.clear();
    }

    /** Completes, on any thread, when every batch received so far is visible and the table can be read by position. */
    public CompletableFuture<Void> startHistory() {
        Delivery delivery = new Delivery(shard.getLog().getEndPosition(), List.of());
        delivery.startsHistory = true;
        addDelivery(delivery);
        applyBatches();
        return delivery.publication;
    }

    private void checkDeliveries() {
        List<Delivery> checkedDeliveries = new ArrayList<>();
        for (Delivery delivery = uncheckedDeliveries.peek(); delivery != null; delivery = uncheckedDeliveries.peek()) {
            if (!duplicateFilter.moveNewEntries(delivery.uncheckedEntries, delivery.newEntries)) {
                break;
            }
            uncollectedDeliveries.add(uncheckedDeliveries.removeFirst());
            checkedDeliveries.add(delivery);
        }
        if (!checkedDeliveries.isEmpty()) {
            unpublishedDeliveries.addAll(checkedDeliveries);
            shard.executeSerially(this::publishDeliveries);
        }
    }

    /** Runs on the serial executor. Whatever has queued meanwhile is published together, which costs less per row. */
    private void publishDeliveries() {
        List<Delivery> deliveries = new ArrayList<>();
        for (Delivery delivery = unpublishedDeliveries.poll();
                delivery != null;
                delivery = unpublishedDeliveries.poll()) {
            if (delivery.tableEditCount == 0 && !delivery.hasBulkEntry) {
                deliveries.add(delivery);
            } else {
                // The history derives the states within a group from sequences. A table edit has none, and a begin
                // record skips some.
                publishGroup(deliveries);
                deliveries.clear();
                Runnable commitInstalls = delivery.commitInstalls;
                publisher.editTable(_ -> commitInstalls.run());
                publishGroup(List.of(delivery));
            }
        }
        publishGroup(deliveries);
    }

    private void publishGroup(List<Delivery> deliveries) {
        List<LogEntry> entries = new ArrayList<>();
        boolean startsHistory = false;
        for (Delivery delivery : deliveries) {
            if (delivery.exceedsMemory) {
                publisher.stopPublishing();
            }
            entries.addAll(delivery.newEntries);
            startsHistory |= delivery.startsHistory;
        }
        if (!entries.isEmpty()) {
            deliveries.getFirst().commit = publishEntries(deliveries, entries);
        }
        if (startsHistory) {
            shard.getTable().startHistory(deliveries.getLast().position.endSlot());
        }
        for (Delivery delivery : deliveries) {
            // Set first, so that whoever waits for the publication finds the commit.
            delivery.isPublished = true;
            if (!publisher.hasFailed()) {
                delivery.publication.complete(null);
            } else {
                delivery.publication.completeExceptionally(context.createNotOwnerError(shard.getId()));
            }
        }
        shard.getKeySearches().handlePublication();
    }

    private @Nullable Commit publishEntries(List<Delivery> deliveries, List<LogEntry> entries) {
        Delivery first = deliveries.getFirst();
        LogPosition position =
                first.position.withEndSlot(deliveries.getLast().position.endSlot());
        RowPublisher.Publication publication = publisher.publishEntries(position, entries);
        if (!publisher.hasFailed()) {
            shard.getRetention().addBoundaries(listSlotBoundaries(deliveries, publication.lastSequences()));
        }
        return publication.commit();
    }

    private static List<StateHistory.Boundary> listSlotBoundaries(
            List<Delivery> deliveries, ImmutableLongArray lastSequences) {
        List<StateHistory.Boundary> boundaries = new ArrayList<>(deliveries.size());
        int entryCount = 0;
        for (Delivery delivery : deliveries) {
            if (!delivery.newEntries.isEmpty()) {
                entryCount += delivery.newEntries.size();
                boundaries.add(new StateHistory.Boundary(
                        delivery.position.firstSlot() + 1, lastSequences.get(entryCount - 1)));
            }
        }
        return boundaries;
    }

    /** Passes the published deliveries to the flusher. */
    void collectCommits() {
        while (!leavesCommitsInLog
                && !uncollectedDeliveries.isEmpty()
                && uncollectedDeliveries.getFirst().isPublished) {
            Commit commit = uncollectedDeliveries.removeFirst().commit;
            if (commit != null) {
                shard.getFlusher().addCommit(commit);
            }
        }
    }

    /** Passes no further delivery to the flusher. They are still published, and the next owner replays them. */
    public void leaveCommitsInLog() {
        leavesCommitsInLog = SafetyRule.HANDED_OVER_SHARD_FLUSHES_NOTHING.isEnforced();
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
