package io.mergepool.shard.compaction;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.VisibilityCheckpoints;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Completes the visibility bitmaps of a newly opened shard, and from then on stores them as merges advance, so that the
 * next owner resolves only later writes. See journal/key-index.md.
 */
public final class VisibilityCheckpointer {
    private static final Logger LOGGER = LoggerFactory.getLogger(VisibilityCheckpointer.class);
    private static final Duration FINAL_UPLOAD_TIMEOUT = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** A checkpoint has a bit for each stored row, so this ratio costs at most 16 bytes for each write. */
    private static final int MAX_STORED_ROWS_PER_WRITE = 128;

    /** Sets the fewest writes between checkpoints: 65,536 by default, which are resolved in milliseconds. */
    private static final int TARGET_FILE_BYTES_PER_MIN_WRITE = 512;

    private final HostContext context;
    private final OwnedShard shard;

    private boolean isResolved;
    private boolean isBusy;
    private long storedSequence;

    /** The checkpoint that is being stored and that the manifest does not name yet, or an empty string. */
    private String pendingName = "";

    private @Nullable FileMetadata uploadedCheckpoint;

    public VisibilityCheckpointer(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.storedSequence = shard.getTable().getRestoredSequence();
    }

    /** Returns whether the object {@code name} is the shard's checkpoint or is about to be. */
    public boolean isInUse(String name) {
        return name.equals(pendingName)
                || name.equals(shard.getManifest().getVisibility().getName());
    }

    public void handleTick() {
        if (isBusy || shard.getApplier().hasUnflushedEdits() || !shard.isServing() || !shard.isLoaded()) {
            return;
        }
        if (!isResolved) {
            resolveVisibility();
        } else if (uploadedCheckpoint != null) {
            // Otherwise a reader of the manifest's files would miss a row together with the write that superseded it.
            if (uploadedCheckpoint.getMaxSequence() <= shard.getManifest().getFlushedSequence()) {
                publishCheckpoint(uploadedCheckpoint);
            }
        } else if (isCheckpointDue()) {
            uploadCheckpoint();
        }
    }

    private boolean isCheckpointDue() {
        if (storedSequence < shard.getManifest().getVisibility().getMaxSequence()) {
            // The manifest names a checkpoint that could not be read.
            return true;
        }
        long minWriteCount = context.configuration.mergePolicy().targetFileBytes() / TARGET_FILE_BYTES_PER_MIN_WRITE;
        List<FileMetadata> files = KeyRanges.selectFiles(shard.getManifest().getFilesList(), FileKind.BASE);
        return hasSeveralRuns()
                && KeyRanges.findMaxSequence(files) - storedSequence
                        > Math.max(minWriteCount, KeyRanges.sumRows(files) / MAX_STORED_ROWS_PER_WRITE);
    }

    private boolean hasSeveralRuns() {
        List<FileMetadata> files = KeyRanges.selectFiles(shard.getManifest().getFilesList(), FileKind.BASE);
        return files.stream()
                .anyMatch(file -> file.getRunId() != files.getFirst().getRunId());
    }

    private <T> CompletableFuture<T> readSnapshot(Function<ShardSnapshot, T> read) {
        isBusy = true;
        return context.continueOnLoop(context.computeInBackground(() -> {
            try (ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
                return read.apply(snapshot);
            }
        }));
    }

    private void resolveVisibility() {
        long startNanos = context.loop.getNanoTime();
        context.handleResult(
                readSnapshot(snapshot -> {
                    shard.getTable().resolveVisibility();
                    return snapshot.getLiveRowCount();
                }),
                liveRowCount -> {
                    LOGGER.atLevel(liveRowCount > 0 ? Level.INFO : Level.DEBUG)
                            .log(
                                    "Resolved the visibility of {}: live_row_count={} duration_ms={}",
                                    StoredManifest.describeShard(shard.getManifest()),
                                    liveRowCount,
                                    Duration.ofNanos(context.loop.getNanoTime() - startNanos)
                                            .toMillis());
                    isResolved = true;
                    isBusy = false;
                },
                this::retryLater);
    }

    /**
     * Stores the current bitmaps for a handover, so that the next owner resolves nothing. The result does not fail. It is the edit that
     * names them in the manifest, if the flushes have covered them by then.
     */
    public CompletableFuture<UnaryOperator<Manifest>> uploadFinalCheckpoint() {
        CompletableFuture<UnaryOperator<Manifest>> edit = new CompletableFuture<>();
        if (!isResolved || !hasSeveralRuns() || context.store.findRefusal().isPresent()) {
            edit.complete(UnaryOperator.identity());
            return edit;
        }
        context.scheduleTask(FINAL_UPLOAD_TIMEOUT, () -> edit.complete(UnaryOperator.identity()));
        context.handleResult(
                storeBitmaps(),
                checkpoint -> edit.complete(manifest -> checkpoint.getMaxSequence() <= manifest.getFlushedSequence()
                                && !shard.getApplier().hasUnflushedEdits()
                        ? manifest.toBuilder().setVisibility(checkpoint).build()
                        : manifest),
                _ -> edit.complete(UnaryOperator.identity()));
        return edit;
    }

    private CompletableFuture<FileMetadata> storeBitmaps() {
        String name = BucketLayout.getEpochPrefix(
                        shard.getId(), shard.getManifest().getEpoch()) + context.createUniqueName() + ".visibility";
        pendingName = name;
        return readSnapshot(snapshot -> VisibilityCheckpoints.encodeCheckpoint(name, snapshot))
                .thenCompose(file -> context.store.put(name, file.getBody()).thenApply(_ -> file.metadata()));
    }

    private void uploadCheckpoint() {
        context.handleResult(
                storeBitmaps(),
                checkpoint -> {
                    uploadedCheckpoint = checkpoint;
                    isBusy = false;
                },
                this::retryLater);
    }

    private void retryLater(Throwable error) {
        pendingName = "";
        if (shard.isServing()) {
            LOGGER.warn(
                    "Cannot compute the visibility of {}: {}",
                    StoredManifest.describeShard(shard.getManifest()),
                    error.toString());
            context.scheduleTask(RETRY_DELAY, () -> isBusy = false);
        }
    }

    private void publishCheckpoint(FileMetadata checkpoint) {
        isBusy = true;
        String replacedName = shard.getManifest().getVisibility().getName();
        shard.getManifestWriter()
                .editManifest(
                        manifest ->
                                manifest.toBuilder().setVisibility(checkpoint).build(),
                        () -> {
                            storedSequence = checkpoint.getMaxSequence();
                            uploadedCheckpoint = null;
                            pendingName = "";
                            isBusy = false;
                            if (!replacedName.isEmpty()) {
                                shard.getCollector().addCandidates(List.of(replacedName));
                            }
                        });
    }
}
