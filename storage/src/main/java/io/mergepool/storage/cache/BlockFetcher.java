package io.mergepool.storage.cache;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Downloads missing blocks. Each purpose has its own queue and its own limit of bytes between request and disk, so none
 * waits for another. A request is compared with the cache when it reaches the head of its queue, and then shares the
 * downloads in flight. Thread-safe; no method blocks.
 */
final class BlockFetcher {
    enum Purpose {
        /** A blocked thread's read, or a short prefetch. */
        READ(24 << 20, false),
        INDEX_PREFETCH(8 << 20, false),
        SCAN_PREFETCH(16 << 20, false),
        DELTA_INSTALL(8 << 20, true),
        RUN_INSTALL(8 << 20, true),
        WARM_UP(24 << 20, true);

        private final int maxBytes;

        /** Whether the caller wants the blocks on disk, and does not read them. */
        final boolean isFill;

        Purpose(int maxBytes, boolean isFill) {
            this.maxBytes = maxBytes;
            this.isFill = isFill;
        }
    }

    /** From about 4 MiB on, collectors give an array regions of its own. */
    private static final int MAX_DOWNLOAD_BYTES = 2 << 20;

    private static final int MAX_IDLE_BUFFER_COUNT = 8;
    private static final int MAX_RETAINED_BYTES = 16 << 20;

    private static final class Request {
        final BlockCacheFile file;
        final int endBlock;
        final List<BlockDownload> downloads = new ArrayList<>();
        final CompletableFuture<List<BlockDownload>> dispatch = new CompletableFuture<>();
        int nextBlock;

        Request(BlockCacheFile file, int firstBlock, int endBlock) {
            this.file = file;
            this.nextBlock = firstBlock;
            this.endBlock = endBlock;
        }
    }

    private static final class RequestQueue {
        final Deque<Request> requests = new ArrayDeque<>();
        int usedBytes;
    }

    /** Reads that found a file missing, or whose bytes failed validation. */
    final AtomicLong failedReadCount = new AtomicLong();

    final UncachedRanges uncachedRanges;
    final ObjectStore store;

    private final BlockWriter writer;
    private final Queue<byte[]> idleBuffers = new ArrayBlockingQueue<>(MAX_IDLE_BUFFER_COUNT);

    // Guarded by this, as BlockCacheFile.downloads is.
    private final Map<Purpose, RequestQueue> queues = new EnumMap<>(Purpose.class);
    private final Map<Purpose, Long> downloadedBytes = new EnumMap<>(Purpose.class);

    /** Downloads that could not be stored, oldest first. They let prefetching work without a usable disk. */
    private final Deque<BlockDownload> retainedDownloads = new ArrayDeque<>();

    private int retainedBytes;

    BlockFetcher(ObjectStore store, BlockWriter writer) {
        this.store = store;
        this.uncachedRanges = new UncachedRanges(store);
        this.writer = writer;
    }

    private RequestQueue getQueue(Purpose purpose) {
        return queues.computeIfAbsent(purpose, _ -> new RequestQueue());
    }

    synchronized int getQueuedRequestCount(Purpose purpose) {
        return getQueue(purpose).requests.size();
    }

    synchronized long getDownloadedBytes(Purpose purpose) {
        return downloadedBytes.getOrDefault(purpose, 0L);
    }

    /** Returns about the heap size of the buffers. */
    synchronized long getBufferBytes() {
        return queues.values().stream().mapToLong(queue -> queue.usedBytes).sum()
                + retainedBytes
                + uncachedRanges.getUsedBytes()
                + (long) idleBuffers.size() * MAX_DOWNLOAD_BYTES;
    }

    /** Completes with the downloads of those blocks in [firstBlock, endBlock) that were not on disk, in block order. */
    CompletableFuture<List<BlockDownload>> fetchBlocks(
            Purpose purpose, BlockCacheFile file, int firstBlock, int endBlock) {
        Request request = new Request(file, firstBlock, endBlock);
        synchronized (this) {
            skipAvailableBlocks(request);
            if (request.nextBlock < endBlock) {
                getQueue(purpose).requests.add(request);
            } else {
                request.dispatch.complete(request.downloads);
            }
        }
        dispatchRequests(purpose);
        return request.dispatch.thenCompose(downloads -> CompletableFuture.allOf(downloads.stream()
                        .map(download -> purpose.isFill ? download.completion : download.arrival)
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> downloads));
    }

    /** Advances {@code request} to its next block that is neither on disk nor being downloaded. */
    private static void skipAvailableBlocks(Request request) {
        while (request.nextBlock < request.endBlock) {
            Map.Entry<Integer, BlockDownload> previous = request.file.downloads.floorEntry(request.nextBlock);
            if (previous != null && previous.getValue().endBlock > request.nextBlock) {
                request.downloads.add(previous.getValue());
                request.nextBlock = previous.getValue().endBlock;
            } else if (request.file.table.getEntry(request.nextBlock) != 0) {
                request.nextBlock++;
            } else {
                return;
            }
        }
    }

    private void dispatchRequests(Purpose purpose) {
        List<Runnable> actions = new ArrayList<>();
        synchronized (this) {
            RequestQueue queue = getQueue(purpose);
            while (!queue.requests.isEmpty()) {
                Request request = queue.requests.getFirst();
                skipAvailableBlocks(request);
                if (request.nextBlock >= request.endBlock || (request.file.isClosed && purpose != Purpose.READ)) {
                    queue.requests.removeFirst();
                    actions.add(() -> request.dispatch.complete(request.downloads));
                } else if (queue.usedBytes < purpose.maxBytes) {
                    BlockDownload download = createDownload(request);
                    queue.usedBytes += computeCostBytes(download);
                    downloadedBytes.merge(purpose, (long) download.length, Long::sum);
                    actions.add(() -> startDownload(purpose, download));
                } else {
                    break;
                }
            }
        }
        actions.forEach(Runnable::run);
    }

    private static int computeCostBytes(BlockDownload download) {
        return Math.max(download.length, FileCache.REQUEST_COST_BYTES);
    }

    private static BlockDownload createDownload(Request request) {
        BlockCacheFile file = request.file;
        int maxEndBlock = Math.min(request.endBlock, request.nextBlock + MAX_DOWNLOAD_BYTES / BlockFile.BLOCK_BYTES);
        int endBlock = request.nextBlock + 1;
        while (endBlock < maxEndBlock && file.table.getEntry(endBlock) == 0 && !file.downloads.containsKey(endBlock)) {
            endBlock++;
        }
        BlockDownload download = new BlockDownload(file, request.nextBlock, endBlock);
        file.downloads.put(download.firstBlock, download);
        return download;
    }

    private void startDownload(Purpose purpose, BlockDownload download) {
        long offset = BlockFile.getOffset(download.firstBlock);
        // Readers wait for the download, so an exception that the store throws must complete it too.
        var _ = CompletableFuture.completedFuture(download.file.reads)
                .thenCompose(reads -> reads.readRange(
                        store, offset, download.length, purpose.isFill ? this::acquireBuffer : byte[]::new))
                .exceptionallyCompose(error -> {
                    if (MergepoolException.hasCode(error, ErrorCode.NOT_FOUND) && !download.file.isClosed) {
                        failedReadCount.incrementAndGet();
                    }
                    return CompletableFuture.failedFuture(convertRangeError(download.file.metadata, error));
                })
                .whenComplete((data, error) -> {
                    if (error == null) {
                        download.setBuffer(data);
                        var _ = writer.computeValue(() -> storeDownload(purpose, download, data))
                                .whenComplete((isStored, _) -> {
                                    finishDownload(
                                            purpose, download, !purpose.isFill && !Objects.equals(isStored, true));
                                    download.completion.complete(null);
                                });
                        download.arrival.complete(null);
                    } else {
                        removeDownload(download);
                        download.arrival.completeExceptionally(error);
                        download.completion.completeExceptionally(error);
                        // A store that fails at once would otherwise recurse through the whole queue.
                        var _ = CompletableFuture.runAsync(() -> finishDownload(purpose, download, false));
                    }
                });
    }

    /**
     * Every requested range is within the file's stated size, so the store rejects one only if the object is truncated.
     * NOT_FOUND must not reach a request, for which it means that its table is dropped.
     */
    static Throwable convertRangeError(FileMetadata file, Throwable error) {
        return MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT)
                        || MergepoolException.hasCode(error, ErrorCode.NOT_FOUND)
                ? new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "Cannot read the %d bytes of file %s: %s"
                                .formatted(
                                        file.getSizeBytes(),
                                        file.getName(),
                                        Throwables.getRootCause(error).getMessage()),
                        error)
                : error;
    }

    private byte[] acquireBuffer(int length) {
        if (length < MAX_DOWNLOAD_BYTES / 2) {
            return new byte[length];
        }
        byte[] buffer = idleBuffers.poll();
        return buffer == null ? new byte[MAX_DOWNLOAD_BYTES] : buffer;
    }

    private boolean storeDownload(Purpose purpose, BlockDownload download, byte[] data) {

        boolean isStored = download.file.isClosed
                || !isRegistered(download)
                || writer.writeBlocks(download.file.table, download.firstBlock, data, download.length, purpose);
        if (purpose.isFill && data.length == MAX_DOWNLOAD_BYTES) {
            removeDownload(download);
            download.setBuffer(null);
            idleBuffers.offer(data);
        }
        return isStored;
    }

    private void finishDownload(Purpose purpose, BlockDownload download, boolean shouldRetain) {
        synchronized (this) {
            getQueue(purpose).usedBytes -= computeCostBytes(download);
            if (shouldRetain) {
                retainedDownloads.add(download);
                retainedBytes += download.length;
            } else {
                removeDownload(download);
            }
            while (retainedBytes > MAX_RETAINED_BYTES) {
                retainedBytes -= retainedDownloads.getFirst().length;
                removeDownload(retainedDownloads.removeFirst());
            }
        }
        dispatchRequests(purpose);
    }

    private synchronized boolean isRegistered(BlockDownload download) {
        return download.equals(download.file.downloads.get(download.firstBlock));
    }

    private synchronized void removeDownload(BlockDownload download) {
        download.file.downloads.remove(download.firstBlock, download);
    }

    /** Keeps the responses to earlier requests for {@code file} from the disk and from later requests. */
    synchronized void discardDownloads(BlockCacheFile file) {
        file.downloads.clear();
        uncachedRanges.discardRanges(file);
    }

    /** Waits for {@code future}, and throws its MergepoolException with the caller's stack. */
    @CanIgnoreReturnValue
    static <T> T awaitResult(CompletableFuture<T> future) {
        NonBlockingReads.checkMayBlock();
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof MergepoolException cause) {
                throw new MergepoolException(
                        cause.getCode(), String.valueOf(cause.getMessage()), cause, cause.getRetryAfter());
            }
            throw e;
        }
    }
}
