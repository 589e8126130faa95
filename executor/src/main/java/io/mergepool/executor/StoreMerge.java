package io.mergepool.executor;

import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.merge.MergeBudget;
import io.mergepool.merge.MergeEnvironment;
import io.mergepool.merge.Merger;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** One merge between objects in the store. {@link #run} blocks its thread; the MergeTask methods are thread-safe. */
final class StoreMerge implements MergeRunner.MergeTask, MergeEnvironment {
    /** All merges of the process share it. */
    private static final BufferPool BUFFERS = new SoftBufferPool();

    private final AttemptGrant grant;
    private final AttemptLease lease;
    private final Path spillDirectory;
    private final AttemptStore store;
    private final OutputUploads outputs;
    private final long deltaRowCount;
    private final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
    private final CompletableFuture<Void> finalUploadStart = new CompletableFuture<>();
    private final CompletableFuture<Void> computationEnd = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final AtomicLong downloadWaitNanos = new AtomicLong();
    private final AtomicLong uploadWaitNanos = new AtomicLong();
    private volatile long startupMillis;
    private volatile boolean isInterrupted;
    private volatile long mergeCounter;
    private volatile long intermediateRowCount;
    private volatile double progressFraction;

    StoreMerge(AttemptGrant grant, AttemptLease lease, Supplier<ObjectStore> storeSupplier, Path spillDirectory) {
        this.grant = grant;
        this.lease = lease;
        this.deltaRowCount = countDeltaRows(grant);
        this.spillDirectory = spillDirectory;
        this.store = new AttemptStore(storeSupplier, lease, BUFFERS);
        this.outputs = new OutputUploads(store, grant.getCheckpoint());
    }

    void run() {
        CompletableFuture<Checkpoint> outcome = new CompletableFuture<>();
        try {
            Checkpoint checkpoint = new Merger(
                            grant.getSpecification(),
                            grant.getCheckpoint(),
                            grant.getOutputPrefix(),
                            spillDirectory,
                            this)
                    .run();
            timeUploads(outputs::awaitUploads);
            outcome.complete(checkpoint);
        } catch (RuntimeException | Error error) {
            outcome.completeExceptionally(error);
        }
        store.cancelRequests();
        computationEnd.complete(null);
        store.getPendingRequests().join();
        if (outcome.isCompletedExceptionally()) {
            result.completeExceptionally(outcome.exceptionNow());
        } else {
            result.complete(outcome.resultNow());
        }
    }

    @Override
    public boolean isTransferring() {
        return store.hasPendingRequests();
    }

    @Override
    public void cancelRequests() {
        store.cancelRequests();
    }

    @Override
    public CompletableFuture<?> getComputationEnd() {
        return computationEnd;
    }

    @Override
    public MergeRunner.StoreTransfers getStoreTransfers() {
        return store.getTransfers();
    }

    @Override
    public MergeRunner.MergeProgress getProgress() {
        return new MergeRunner.MergeProgress(
                mergeCounter + intermediateRowCount + store.getCompletedRequestCount(),
                progressFraction,
                outputs.getStoredCheckpoint(),
                startupMillis);
    }

    @Override
    public void interrupt() {
        isInterrupted = true;
    }

    @Override
    public CompletableFuture<Void> getFinalUploadStart() {
        return finalUploadStart;
    }

    @Override
    public CompletableFuture<Checkpoint> getResult() {
        return result;
    }

    @Override
    public CompletableFuture<byte[]> readRange(FileMetadata file, long offset, int length) {
        return store.readRange(file, offset, length);
    }

    @Override
    public BufferPool getBufferPool() {
        return BUFFERS;
    }

    @Override
    public void writeOutputs(List<EncodedFile> files, Checkpoint checkpoint) {
        if (checkpoint.getIsComplete()) {
            finalUploadStart.complete(null);
        }
        timeUploads(() -> outputs.uploadFiles(files, checkpoint));
    }

    private void timeUploads(Runnable uploads) {
        long uploadStartNanos = System.nanoTime();
        uploads.run();
        uploadWaitNanos.addAndGet(System.nanoTime() - uploadStartNanos);
    }

    @Override
    public void recordReadWait(long waitNanos) {
        downloadWaitNanos.addAndGet(waitNanos);
    }

    @Override
    public MergeRunner.StoreWaits getStoreWaits() {
        return new MergeRunner.StoreWaits(downloadWaitNanos.get(), uploadWaitNanos.get());
    }

    @Override
    public boolean reportProgress(long counter, double fraction) {
        lease.checkValid();
        // The counter counts the sorted delta rows first.
        if (startupMillis == 0 && counter > deltaRowCount) {
            startupMillis = Math.ceilDiv(System.nanoTime() - startNanos, 1_000_000);
        }
        mergeCounter = counter;
        progressFraction = fraction;
        return !isInterrupted || counter < computeMinCounterToStop();
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the merge thread writes it.
    public boolean reportIntermediateProgress(long rowCount) {
        lease.checkValid();
        intermediateRowCount += rowCount;
        return !isInterrupted || mergeCounter < computeMinCounterToStop();
    }

    @Override
    public MergeBudget getBudget() {
        return grant.getSpecification().getIsOverlapped() ? MergeBudget.OVERLAPPED : MergeBudget.SLOT;
    }

    /**
     * Every attempt sorts all delta rows, and repeats the intermediate passes, before it can advance the checkpoint, so repeated
     * preemption could prevent any progress. After the first attempt, an interrupt waits for those and for a quarter as many merged
     * rows.
     */
    private long computeMinCounterToStop() {
        return grant.getToken().getAttemptNumber() > 1
                ? deltaRowCount + Math.ceilDiv(Math.max(deltaRowCount, intermediateRowCount), 4)
                : 0;
    }

    static long countDeltaRows(AttemptGrant grant) {
        return grant.getSpecification().getInputsList().stream()
                .filter(input -> input.getKind() == FileKind.DELTA)
                .mapToLong(FileMetadata::getRowCount)
                .sum();
    }
}
