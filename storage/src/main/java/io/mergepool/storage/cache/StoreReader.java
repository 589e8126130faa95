package io.mergepool.storage.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/** Blocking reads of immutable files from the object store, with several requests in flight. Thread-safe. */
public final class StoreReader {
    /** Ranged reads of files that are not on local disk fetch aligned blocks of this size. */
    static final int BLOCK_BYTES = 32 << 10;

    /** Adjacent blocks are fetched with one request of at most this many. */
    private static final int MAX_REQUEST_BLOCK_COUNT = 32;
    /** A request costs about as much as the transfer of this many bytes. */
    public static final int REQUEST_COST_BYTES = 128 << 10;

    /** From about 4 MiB on, collectors give an array regions of its own; under G1 each may start a marking cycle. */
    private static final int DOWNLOAD_RANGE_BYTES = 2 << 20;

    private static final int MAX_BYTES_IN_FLIGHT = 32 << 20;
    private static final int MAX_REQUESTS_IN_FLIGHT = 16;

    /** Part of a file. */
    record FileRange(FileMetadata file, long offset, int length) {
        boolean isLast() {
            return offset + length == file.getSizeBytes();
        }
    }

    private record BlockId(String fileName, long offset) {}

    private final ObjectStore store;
    /** Least recently used: a frequency-based policy would evict prefetched blocks before their first read. */
    private final Cache<BlockId, CompletableFuture<byte[]>> blocks = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(Math.max(32 << 20, Runtime.getRuntime().maxMemory() / 16) / BLOCK_BYTES)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    StoreReader(ObjectStore store) {
        this.store = store;
    }

    /** Requests the blocks of a range that are not cached, and adds the cost of the requests to {@code costBytes}. */
    List<CompletableFuture<byte[]>> requestBlocks(FileMetadata file, long position, int length, AtomicLong costBytes) {
        Objects.checkFromIndexSize(position, length, file.getSizeBytes());
        List<CompletableFuture<byte[]>> rangeBlocks = new ArrayList<>();
        List<CompletableFuture<byte[]>> missingBlocks = new ArrayList<>();
        long missingOffset = 0;
        for (long offset = position - position % BLOCK_BYTES; offset < position + length; offset += BLOCK_BYTES) {
            CompletableFuture<byte[]> newBlock = new CompletableFuture<>();
            CompletableFuture<byte[]> block = blocks.asMap()
                    .merge(
                            new BlockId(file.getName(), offset),
                            newBlock,
                            (cachedBlock, _) -> cachedBlock.isCompletedExceptionally() ? newBlock : cachedBlock);
            rangeBlocks.add(block);
            boolean isMissing = block.equals(newBlock);
            if (isMissing) {
                missingOffset = missingBlocks.isEmpty() ? offset : missingOffset;
                missingBlocks.add(block);
            }
            boolean isRequestComplete = !isMissing
                    || missingBlocks.size() == MAX_REQUEST_BLOCK_COUNT
                    || offset + BLOCK_BYTES >= position + length;
            if (isRequestComplete && !missingBlocks.isEmpty()) {
                fetchBlocks(file, missingOffset, missingBlocks, costBytes);
                missingBlocks = new ArrayList<>();
            }
        }
        return rangeBlocks;
    }

    /** Completes {@code targets}, the adjacent blocks from {@code offset} on, with one request. */
    private void fetchBlocks(
            FileMetadata file, long offset, List<CompletableFuture<byte[]>> targets, AtomicLong costBytes) {
        int length = (int) Math.min((long) targets.size() * BLOCK_BYTES, file.getSizeBytes() - offset);
        costBytes.addAndGet(REQUEST_COST_BYTES + length);
        // Other readers wait for the targets, so an exception that the store throws must complete them too.
        CompletableFuture.completedFuture(file.getName())
                .thenCompose(name -> store.getRange(name, offset, length))
                .thenAccept(data -> {
                    for (int index = 0; index < targets.size(); index++) {
                        int start = index * BLOCK_BYTES;
                        targets.get(index)
                                .complete(Arrays.copyOfRange(data, start, Math.min(data.length, start + BLOCK_BYTES)));
                    }
                })
                .exceptionally(error -> {
                    targets.forEach(target -> target.completeExceptionally(error));
                    return null;
                });
    }

    /** Reads through the block cache; see {@link #requestBlocks}. */
    void readRange(FileMetadata file, long position, byte[] target, int offset, int length, AtomicLong costBytes) {
        List<CompletableFuture<byte[]>> requests = requestBlocks(file, position, length, costBytes);
        int copiedLength = 0;
        for (CompletableFuture<byte[]> request : requests) {
            byte[] block = awaitBytes(request);
            int start = (int) ((position + copiedLength) % BLOCK_BYTES);
            int partLength = Math.min(length - copiedLength, block.length - start);
            System.arraycopy(block, start, target, offset + copiedLength, partLength);
            copiedLength += partLength;
        }
    }

    void invalidateBlocks(FileMetadata file) {
        blocks.asMap().keySet().removeIf(id -> id.fileName.equals(file.getName()));
    }

    /**
     * Passes the ranges of {@code files} to {@code consumer} in order. A file's checksum is verified before its last
     * range is passed; a mismatch fails with CORRUPT_DATA.
     */
    void downloadFiles(List<FileMetadata> files, BiConsumer<FileRange, byte[]> consumer) {
        List<FileRange> ranges = new ArrayList<>();
        for (FileMetadata file : files) {
            for (long offset = 0; offset < file.getSizeBytes(); offset += DOWNLOAD_RANGE_BYTES) {
                ranges.add(new FileRange(
                        file, offset, (int) Math.min(DOWNLOAD_RANGE_BYTES, file.getSizeBytes() - offset)));
            }
        }
        Deque<CompletableFuture<byte[]>> requests = new ArrayDeque<>();
        Iterator<FileRange> unrequestedRanges = ranges.iterator();
        long bytesInFlight = 0;
        CRC32C checksum = new CRC32C();
        for (FileRange range : ranges) {
            while (unrequestedRanges.hasNext()
                    && bytesInFlight < MAX_BYTES_IN_FLIGHT
                    && requests.size() < MAX_REQUESTS_IN_FLIGHT) {
                FileRange next = unrequestedRanges.next();
                requests.add(store.getRange(next.file.getName(), next.offset, next.length));
                bytesInFlight += next.length;
            }
            byte[] data = awaitBytes(requests.remove());
            bytesInFlight -= range.length;
            checksum.update(data);
            if (range.isLast()) {
                if ((int) checksum.getValue() != range.file.getChecksum()) {
                    throw new MergepoolException(
                            ErrorCode.CORRUPT_DATA,
                            "File %s has checksum %08x, expected %08x"
                                    .formatted(range.file.getName(), checksum.getValue(), range.file.getChecksum()));
                }
                checksum.reset();
            }
            consumer.accept(range, data);
        }
    }

    private static byte[] awaitBytes(CompletableFuture<byte[]> request) {
        try {
            return request.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof MergepoolException cause) {
                throw new MergepoolException(
                        cause.getCode(), String.valueOf(cause.getMessage()), cause, cause.getRetryAfter());
            }
            throw e;
        }
    }
}
