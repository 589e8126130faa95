package io.mergepool.executor;

import io.mergepool.common.GrpcErrors;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.DataFileReads;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.TransferClass;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * One attempt's requests to the store. Each request needs a valid lease, and the attempt is not over until all have
 * ended, because the owner deletes the inputs once the executor reports. Thread-safe.
 */
final class AttemptStore {
    private final Supplier<ObjectStore> store;
    private final AttemptLease lease;
    private final BufferPool buffers;
    private final Map<Long, CompletableFuture<?>> pendingRequests = new ConcurrentHashMap<>();
    private final AtomicLong sentRequestCount = new AtomicLong();
    private final AtomicLong completedRequestCount = new AtomicLong();
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong writtenBytes = new AtomicLong();

    /** @param store opens the store on first use, which may block */
    AttemptStore(Supplier<ObjectStore> store, AttemptLease lease, BufferPool buffers) {
        this.buffers = buffers;
        this.store = store;
        this.lease = lease;
    }

    CompletableFuture<byte[]> readRange(FileMetadata file, long offset, int length) {
        return sendRequest(
                () -> DataFileReads.readRange(store.get(), file, offset, length, buffers::acquireBuffer),
                readBytes,
                length);
    }

    /** Takes over the array of {@code file}. After a failure the store might still read it, so it is not reused. */
    CompletableFuture<Void> writeFile(EncodedFile file) {
        return sendRequest(
                        () -> store.get().put(file.metadata().getName(), file.getBody(), TransferClass.MAINTENANCE),
                        writtenBytes,
                        file.metadata().getSizeBytes())
                .thenRun(() -> buffers.releaseBuffer(file.data()));
    }

    MergeRunner.StoreTransfers getTransfers() {
        return new MergeRunner.StoreTransfers(readBytes.get(), writtenBytes.get());
    }

    long getCompletedRequestCount() {
        return completedRequestCount.get();
    }

    /** Completes normally once every request sent so far has ended. */
    CompletableFuture<Void> getPendingRequests() {
        return CompletableFuture.allOf(pendingRequests.values().toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }

    /** Blocks for {@code future}, and throws its error as a MergepoolException. */
    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    private <T> CompletableFuture<T> sendRequest(
            Supplier<CompletableFuture<T>> sender, AtomicLong totalBytes, long sizeBytes) {
        lease.checkValid();
        CompletableFuture<T> request = sender.get();
        long requestNumber = sentRequestCount.incrementAndGet();
        pendingRequests.put(requestNumber, request);
        return request.whenComplete((_, error) -> {
            pendingRequests.remove(requestNumber);
            if (error == null) {
                completedRequestCount.incrementAndGet();
                totalBytes.addAndGet(sizeBytes);
            }
        });
    }
}
