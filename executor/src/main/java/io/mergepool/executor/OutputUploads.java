package io.mergepool.executor;

import io.mergepool.format.EncodedFile;
import io.mergepool.protocol.Checkpoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Uploads a merge's outputs while it continues. A checkpoint takes effect only when its files and all earlier ones are
 * stored. Used by the merge thread, except for {@link #getStoredCheckpoint}.
 */
final class OutputUploads {
    /** The merge waits while more than this is in flight. */
    private static final long MAX_PENDING_BYTES = 64 << 20;

    private record PendingBatch(long sizeBytes, CompletableFuture<Void> completion) {}

    private final AttemptStore store;
    private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
    private CompletableFuture<Void> lastCompletion = CompletableFuture.completedFuture(null);
    private long pendingBytes;
    private volatile Checkpoint storedCheckpoint;

    OutputUploads(AttemptStore store, Checkpoint initialCheckpoint) {
        this.store = store;
        this.storedCheckpoint = initialCheckpoint;
    }

    /** Throws the error of an earlier upload that has failed. */
    void uploadFiles(List<EncodedFile> files, Checkpoint checkpoint) {
        long sizeBytes =
                files.stream().mapToLong(file -> file.metadata().getSizeBytes()).sum();
        CompletableFuture<Void> uploads =
                CompletableFuture.allOf(files.stream().map(store::writeFile).toArray(CompletableFuture<?>[]::new));
        lastCompletion = CompletableFuture.allOf(lastCompletion, uploads).thenRun(() -> storedCheckpoint = checkpoint);
        pendingBatches.addLast(new PendingBatch(sizeBytes, lastCompletion));
        pendingBytes += sizeBytes;
        while (!pendingBatches.isEmpty()
                && (pendingBatches.getFirst().completion().isDone()
                        || (pendingBytes > MAX_PENDING_BYTES && pendingBatches.size() > 1))) {
            PendingBatch batch = pendingBatches.removeFirst();
            AttemptStore.awaitResult(batch.completion());
            pendingBytes -= batch.sizeBytes();
        }
    }

    void awaitUploads() {
        AttemptStore.awaitResult(lastCompletion);
    }

    Checkpoint getStoredCheckpoint() {
        return storedCheckpoint;
    }
}
