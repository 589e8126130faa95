package io.mergepool.shard.bulk;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.write.LogApplier;
import io.mergepool.shard.write.ShardHeadroom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a shard's BULK entries, and passes all others on. Such an entry is alone in its slot. It is applied by one manifest
 * swap after all earlier entries are flushed, and later entries wait for that. Event loop only.
 */
public final class BulkApplier implements ShardLog.Subscriber {
    /** @param completion completes when the entries are passed on or applied */
    private record Delivery(LogPosition position, List<LogEntry> entries, CompletableFuture<Void> completion) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(BulkApplier.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private final LogApplier applier;

    /** The first one has the BULK entry that is being applied. The shard gives no credit meanwhile, which bounds the others. */
    private final Deque<Delivery> waitingDeliveries = new ArrayDeque<>();

    private boolean isStopped;

    public BulkApplier(HostContext context, OwnedShard shard, LogApplier applier) {
        this.context = context;
        this.shard = shard;
        this.applier = applier;
    }

    @Override
    public void handleBatches(LogPosition position, List<LogEntry> batches) {
        if (waitingDeliveries.isEmpty() && !batches.getFirst().hasBulk()) {
            applier.handleBatches(position, batches);
            return;
        }
        waitingDeliveries.add(new Delivery(position, batches, new CompletableFuture<>()));
        if (waitingDeliveries.size() == 1) {
            flushEarlierEntries();
        }
    }

    private void flushEarlierEntries() {
        applier.runAfterDeliveries(() -> context.handleResult(shard.getFlusher().flushAll(), _ -> {
            if (!isStopped) {
                applyStep(waitingDeliveries.getFirst());
            }
        }));
    }

    private void applyStep(Delivery delivery) {
        BulkStep step = delivery.entries.getFirst().getBulk();
        if (step.hasBegin()) {
            shard.getBulkSorter().cancelSort();
            editManifest(
                    manifest ->
                            BulkManifests.reserveSequences(manifest, delivery.position.firstSlot(), step.getBegin()),
                    () -> {
                        applier.skipSequences(
                                BulkManifests.countReservedSequences(shard.getManifest(), step.getBegin()));
                        resumeDeliveries();
                    });
        } else if (step.hasCommittedBeginSlot()) {
            // The coordinator may have read the sorted files from a swap whose response is still in flight.
            shard.getManifestWriter().runAfterEdits(() -> applyCommit(step.getCommittedBeginSlot()));
        } else if (BulkManifests.hasReservation(shard.getManifest(), step.getAbortedBeginSlot())) {
            shard.getBulkSorter().cancelSort();
            editManifest(manifest -> manifest.toBuilder().clearBulk().build(), this::resumeDeliveries);
        } else {
            resumeDeliveries();
        }
    }

    /** The visibility of the files is resolved by opening the shard again. */
    private void applyCommit(long beginSlot) {
        Manifest manifest = shard.getManifest();
        if (isStopped) {
            return;
        }
        if (!BulkManifests.hasReservation(manifest, beginSlot)) {
            shard.handleDamage(new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Object %s lacks the committed rows of begin_slot=%d"
                            .formatted(BucketLayout.getManifestKey(shard.getId()), beginSlot)));
            return;
        }
        CompletableFuture<List<FileMetadata>> repeatedFiles =
                HiddenVersionWriter.writeFiles(context, manifest, () -> !isStopped);
        shard.getCollector().pinFiles(KeyRanges.getNames(manifest.getFilesList()), repeatedFiles);
        context.handleResult(
                repeatedFiles,
                files -> {
                    if (!isStopped) {
                        editManifest(current -> BulkManifests.commitReservation(current, files), () -> {});
                        shard.reopenShard();
                    }
                },
                error -> handleReadError(manifest, error));
    }

    private void handleReadError(Manifest manifest, Throwable error) {
        if (!isStopped && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
            shard.releaseUnreadableShard(error);
        } else {
            LOGGER.warn("Cannot yet apply a bulk commit to {}", StoredManifest.describeShard(manifest), error);
            context.scheduleTask(
                    RETRY_DELAY, () -> applyCommit(manifest.getBulk().getBeginSlot()));
        }
    }

    private void editManifest(UnaryOperator<Manifest> edit, Runnable durabilityHandler) {
        long nextSlot = waitingDeliveries.getFirst().position.endSlot();
        shard.getManifestWriter()
                .editManifest(
                        manifest -> StoredManifest.setNextSlot(edit.apply(manifest), nextSlot), durabilityHandler);
    }

    private void resumeDeliveries() {
        if (isStopped) {
            return;
        }
        // The waiting entries depend on whether the manifest has a reservation, and its listener runs only later.
        applier.handleManifestChange();
        shard.getCollector().requestSweep();
        List<Delivery> finished = new ArrayList<>(List.of(waitingDeliveries.removeFirst()));
        while (!waitingDeliveries.isEmpty()
                && !waitingDeliveries.getFirst().entries.getFirst().hasBulk()) {
            Delivery delivery = waitingDeliveries.removeFirst();
            applier.handleBatches(delivery.position, delivery.entries);
            finished.add(delivery);
        }
        applier.applyBatches();
        if (!waitingDeliveries.isEmpty()) {
            flushEarlierEntries();
        }
        finished.forEach(delivery -> delivery.completion.complete(null));
    }

    /** Calls {@code task} at a time when every received entry is applied or passed on. */
    public CompletableFuture<Void> callWhenIdle(Supplier<CompletableFuture<Void>> task) {
        return waitingDeliveries.isEmpty()
                ? task.get()
                : waitingDeliveries.getLast().completion.thenCompose(_ -> callWhenIdle(task));
    }

    /** Leaves the waiting entries to the next owner. */
    public void stopApplying(MergepoolException error) {
        isStopped = true;
        waitingDeliveries.forEach(delivery -> delivery.completion.completeExceptionally(error));
    }

    @Override
    public void applyBatches() {
        applier.applyBatches();
    }

    @Override
    public CompletableFuture<Void> getPublication(long endSlot) {
        for (Delivery delivery : waitingDeliveries.reversed()) {
            if (delivery.position.firstSlot() < endSlot) {
                return delivery.completion.thenCompose(_ -> applier.getPublication(endSlot));
            }
        }
        return applier.getPublication(endSlot);
    }

    @Override
    public long findOldestUnflushedSlot() {
        long slot = applier.findOldestUnflushedSlot();
        return waitingDeliveries.isEmpty() || SafetyRule.UNAPPLIED_BULK_ENTRY_STAYS_IN_LOG.isRemoved()
                ? slot
                : Math.min(slot, waitingDeliveries.getFirst().position.firstSlot());
    }

    @Override
    public Optional<ShardHeadroom> findHeadroom() {
        return waitingDeliveries.isEmpty() ? applier.findHeadroom() : Optional.empty();
    }

    @Override
    public boolean acceptsDirectAppends() {
        return applier.acceptsDirectAppends();
    }
}
