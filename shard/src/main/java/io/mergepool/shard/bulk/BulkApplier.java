package io.mergepool.shard.bulk;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.LogEntry;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.write.LogApplier;
import io.mergepool.shard.write.ShardHeadroom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the commit record of a bulk commit to a shard, and passes all earlier entries on. One manifest swap makes the files live,
 * and the shard is then opened again, which resolves their visibility. The next epoch replays the later entries, and
 * the earlier ones that are not flushed; see {@code BulkOverlap}. Event loop only.
 */
public final class BulkApplier implements ShardLog.Subscriber {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkApplier.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private final LogApplier applier;

    /** Fails when the shard is released, and never succeeds. */
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    /** The slot of the commit record that is being applied, or Long.MAX_VALUE. */
    private long commitSlot = Long.MAX_VALUE;

    /** The highest sequence as of which a statement's entry applies. */
    private long maxSnapshotSequence;

    public BulkApplier(HostContext context, OwnedShard shard, LogApplier applier) {
        this.context = context;
        this.shard = shard;
        this.applier = applier;
    }

    private boolean hasCommitRecord() {
        return commitSlot != Long.MAX_VALUE;
    }

    @Override
    public void handleBatches(LogPosition position, List<LogEntry> batches) {
        if (hasCommitRecord()) {
            return;
        }
        // A BULK entry is alone in its slot.
        BulkStep step = batches.getFirst().getBulk();
        if (step.hasCommittedBeginSlot() && !BulkManifests.hasOverlap(shard.getManifest(), position.firstSlot())) {
            commitSlot = position.firstSlot();
            shard.getBulkPreparer().handleCommitRecord();
            applier.runAfterDeliveries(() -> endFlushes(step.getCommittedBeginSlot(), position.endSlot()));
            return;
        }
        if (step.hasBegin()) {
            shard.getBulkSorter().handleBeginRecord(position.firstSlot());
        } else if (step.hasAbortedBeginSlot()) {
            shard.getBulkSorter().endReservations(step.getAbortedBeginSlot());
        }
        for (LogEntry entry : batches) {
            maxSnapshotSequence =
                    Math.max(maxSnapshotSequence, entry.getSnapshot().getSequence());
        }
        applier.handleBatches(position, batches);
    }

    /** The next epoch gives the unflushed rows new sequences, so it must replay no statement whose snapshot includes one of them. */
    private void endFlushes(long beginSlot, long nextSlot) {
        if (release.isDone()) {
            return;
        }
        if (hasUnflushedSnapshot()) {
            context.handleResult(
                    shard.getFlusher().flushAll(),
                    _ -> context.scheduleTask(
                            hasUnflushedSnapshot() ? RETRY_DELAY : Duration.ZERO,
                            () -> endFlushes(beginSlot, nextSlot)));
        } else {
            shard.getFlusher().cancelFlushes();
            shard.getManifestWriter().runAfterEdits(() -> applyCommit(beginSlot, nextSlot));
        }
    }

    private boolean hasUnflushedSnapshot() {
        return maxSnapshotSequence > shard.getManifest().getFlushedSequence()
                && applier.findOldestUnflushedSlot() != Long.MAX_VALUE
                && SafetyRule.BULK_COMMIT_RENUMBERS_NO_SNAPSHOT.isEnforced();
    }

    private void applyCommit(long beginSlot, long nextSlot) {
        if (release.isDone()) {
            return;
        }
        if (!BulkManifests.hasReservation(shard.getManifest(), beginSlot)) {
            shard.handleDamage(new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Object %s lacks the committed rows of begin_slot=%d"
                            .formatted(BucketLayout.getManifestKey(shard.getId()), beginSlot)));
        } else if (BulkManifests.hasUncomparedRows(shard.getManifest())) {
            // The shard was flushed after its grant, as for a new column, or the record is of format version 4.
            Runnable repeat = () -> applyCommit(beginSlot, nextSlot);
            context.handleResult(
                    HiddenVersionWriter.storeRepeatedFiles(context, shard, () -> !release.isDone()),
                    _ -> repeat.run(),
                    error -> handleReadError(error, repeat));
        } else if (applier.findOldestUnflushedSlot() != Long.MAX_VALUE) {
            shard.getBulkPreparer().commitFiles(manifest -> BulkManifests.commitWithOverlap(manifest, commitSlot));
        } else {
            shard.getBulkPreparer()
                    .commitFiles(manifest ->
                            shard.getLog().setManifestPosition(BulkManifests.commitReservation(manifest), nextSlot));
        }
    }

    private void handleReadError(Throwable error, Runnable repeat) {
        if (!release.isDone() && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
            shard.releaseUnreadableShard(error);
        } else {
            LOGGER.warn(
                    "Cannot yet apply a bulk commit to {}", StoredManifest.describeShard(shard.getManifest()), error);
            context.scheduleTask(RETRY_DELAY, repeat);
        }
    }

    /** Calls {@code task}, unless a commit record is being applied. The result then fails when the shard is released. */
    public CompletableFuture<Void> callWhenIdle(Supplier<CompletableFuture<Void>> task) {
        return hasCommitRecord() ? release.copy() : task.get();
    }

    /** Leaves a commit record that is not yet applied to the next owner. */
    public void stopApplying(MergepoolException error) {
        release.completeExceptionally(error);
    }

    @Override
    public void applyBatches() {
        applier.applyBatches();
    }

    @Override
    public CompletableFuture<Void> getPublication(long endSlot) {
        return commitSlot < endSlot ? release.copy() : applier.getPublication(endSlot);
    }

    @Override
    public long findOldestUnflushedSlot() {
        long slot = applier.findOldestUnflushedSlot();
        return SafetyRule.UNAPPLIED_BULK_ENTRY_STAYS_IN_LOG.isEnforced() ? Math.min(slot, commitSlot) : slot;
    }

    @Override
    public boolean hasInterruptedMerges() {
        return applier.hasInterruptedMerges();
    }

    @Override
    public Optional<ShardHeadroom> findHeadroom() {
        return hasCommitRecord() ? Optional.empty() : applier.findHeadroom();
    }

    @Override
    public boolean acceptsDirectAppends() {
        return applier.acceptsDirectAppends();
    }
}
