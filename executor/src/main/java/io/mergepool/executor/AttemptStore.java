package io.mergepool.executor;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.DataFileReads;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.TransferClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's requests to the store. Each request needs a valid lease, and the attempt is not over until all have
 * ended, because the owner deletes the inputs once the executor reports. Thread-safe.
 */
final class AttemptStore {
    /**
     * More than the store's client runs at a time. It repeats each request that it has been given, so the others wait here, where
     * they can be dropped.
     */
    private static final int MAX_SENT_READ_COUNT = 64;

    /** @param sender returns the store's future, of which {@code result} follows the outcome unless the request is cancelled */
    private record Request<T>(Supplier<CompletableFuture<T>> sender, CompletableFuture<T> result) {}

    private final Supplier<ObjectStore> store;
    private final AttemptLease lease;
    private final BufferPool buffers;
    private final Map<String, DataFileReads> readsByFileName = new ConcurrentHashMap<>();
    private final AtomicLong completedRequestCount = new AtomicLong();
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong writtenBytes = new AtomicLong();

    // Guarded by this.
    private final Deque<Request<?>> queuedReads = new ArrayDeque<>();
    /** The result of each sent request, and a future that completes when the store has ended the request. */
    private final Map<CompletableFuture<?>, CompletableFuture<Void>> sentRequests = new HashMap<>();

    private boolean isSendingReads;
    private boolean isCancelled;

    /** @param store opens the store on first use, which may block */
    AttemptStore(Supplier<ObjectStore> store, AttemptLease lease, BufferPool buffers) {
        this.buffers = buffers;
        this.store = store;
        this.lease = lease;
    }

    CompletableFuture<byte[]> readRange(FileMetadata file, long offset, int length) {
        lease.checkValid();
        DataFileReads reads = readsByFileName.computeIfAbsent(file.getName(), _ -> new DataFileReads(file));
        Request<byte[]> read = createRequest(
                () -> reads.readRange(store.get(), offset, length, buffers::acquireBuffer), readBytes, length);
        synchronized (this) {
            queuedReads.addLast(read);
        }
        sendQueuedReads();
        return read.result;
    }

    /** Takes over the array of {@code file}. After a failure the store might still read it, so it is not reused. */
    CompletableFuture<Void> writeFile(EncodedFile file) {
        lease.checkValid();
        Request<Void> write = createRequest(
                () -> store.get().put(file.metadata().getName(), file.getBody(), TransferClass.MAINTENANCE),
                writtenBytes,
                file.metadata().getSizeBytes());
        sendRequest(write);
        return write.result.thenRun(() -> buffers.releaseBuffer(file.data()));
    }

    /** Fails the result of every unfinished and later request with FENCED. Those already sent stay pending. */
    void cancelRequests() {
        List<CompletableFuture<?>> results;
        synchronized (this) {
            isCancelled = true;
            results = new ArrayList<>(sentRequests.keySet());
            queuedReads.forEach(read -> results.add(read.result));
            queuedReads.clear();
        }
        if (!results.isEmpty()) {
            MergepoolException error = createCancellationError();
            results.forEach(result -> result.completeExceptionally(error));
        }
    }

    private static MergepoolException createCancellationError() {
        return new MergepoolException(ErrorCode.FENCED, "The attempt has ended");
    }

    MergeRunner.StoreTransfers getTransfers() {
        return new MergeRunner.StoreTransfers(readBytes.get(), writtenBytes.get());
    }

    long getCompletedRequestCount() {
        return completedRequestCount.get();
    }

    /** Completes normally once every request sent so far has ended. */
    synchronized CompletableFuture<Void> getPendingRequests() {
        return CompletableFuture.allOf(sentRequests.values().toArray(CompletableFuture<?>[]::new));
    }

    synchronized boolean hasPendingRequests() {
        return !sentRequests.isEmpty();
    }

    /** Blocks for {@code future}, and throws its error as a MergepoolException. */
    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    private <T> Request<T> createRequest(Supplier<CompletableFuture<T>> sender, AtomicLong totalBytes, long sizeBytes) {
        return new Request<>(
                () -> sender.get().thenApply(value -> {
                    completedRequestCount.incrementAndGet();
                    totalBytes.addAndGet(sizeBytes);
                    return value;
                }),
                new CompletableFuture<>());
    }

    /** One thread at a time sends, so that requests which end at once do not recurse. */
    private void sendQueuedReads() {
        synchronized (this) {
            if (isSendingReads) {
                return;
            }
            isSendingReads = true;
        }
        for (Request<?> read = takeQueuedRead(); read != null; read = takeQueuedRead()) {
            sendRequest(read);
        }
    }

    private synchronized @Nullable Request<?> takeQueuedRead() {
        isSendingReads = !queuedReads.isEmpty() && sentRequests.size() < MAX_SENT_READ_COUNT;
        return isSendingReads ? queuedReads.removeFirst() : null;
    }

    private <T> void sendRequest(Request<T> request) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        CompletableFuture<T> response;
        try {
            synchronized (this) {
                if (isCancelled) {
                    throw createCancellationError();
                }
                sentRequests.put(request.result, end);
            }
            lease.checkValid();
            response = request.sender.get();
        } catch (RuntimeException error) {
            response = CompletableFuture.failedFuture(error);
        }
        var _ = response.whenComplete((value, error) -> {
            synchronized (this) {
                sentRequests.remove(request.result);
            }
            if (error == null) {
                request.result.complete(value);
            } else {
                request.result.completeExceptionally(error);
            }
            end.complete(null);
            sendQueuedReads();
        });
    }
}
