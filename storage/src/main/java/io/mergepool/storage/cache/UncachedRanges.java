package io.mergepool.storage.cache;

import io.mergepool.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Downloads single column pages without their blocks, and keeps the latest in memory for their reader. A page is often a
 * tenth of the blocks that it touches, which a cache with little space for columns would evict before their next use.
 * Thread-safe.
 */
final class UncachedRanges {
    /** One miss in this many fetches and caches whole blocks, so that the blocks that are read often become cached. */
    static final int ADMISSION_INTERVAL = 16;

    static final int MAX_BYTES = 16 << 20;

    /** The least that a range counts toward MAX_BYTES, which therefore also bounds the requests in flight. */
    private static final int MIN_COST_BYTES = 4 << 10;

    private record Range(BlockCacheFile file, long offset, int length, CompletableFuture<byte[]> data) {
        int getCostBytes() {
            return Math.max(length, MIN_COST_BYTES);
        }
    }

    final AtomicLong downloadedBytes = new AtomicLong();

    /** Whether misses of column pages use this class. */
    volatile boolean isEnabled;

    private final ObjectStore store;

    // Guarded by this.
    private final Map<BlockCacheFile, NavigableMap<Long, Range>> rangesByFile = new HashMap<>();
    private final Deque<Range> oldestFirst = new ArrayDeque<>();
    private int usedBytes;
    private long missCount;

    UncachedRanges(ObjectStore store) {
        this.store = store;
    }

    /** Starts to download a range, or returns false if the caller should fetch its blocks. Does not block. */
    boolean tryFetchRange(BlockCacheFile file, long offset, int length) {
        if (!isEnabled || length > BlockFile.BLOCK_BYTES) {
            return false;
        }
        Range range = new Range(file, offset, length, new CompletableFuture<>());
        synchronized (this) {
            if (findRange(file, offset, length) != null) {
                return true;
            }
            if (++missCount % ADMISSION_INTERVAL == 0 || !tryAddRange(range)) {
                return false;
            }
        }
        downloadedBytes.addAndGet(length);
        // The reader of a failed range fetches its blocks, and receives that request's error.
        var _ = CompletableFuture.completedFuture(file.metadata.getName())
                .thenCompose(name -> store.getRange(name, offset, length))
                .whenComplete((data, error) -> range.data.complete(error == null ? data : new byte[0]));
        return true;
    }

    private boolean tryAddRange(Range range) {
        while (usedBytes + range.getCostBytes() > MAX_BYTES) {
            if (!oldestFirst.getFirst().data.isDone()) {
                return false;
            }
            Range oldest = oldestFirst.removeFirst();
            usedBytes -= oldest.getCostBytes();
            rangesByFile.computeIfPresent(oldest.file, (_, ranges) -> {
                ranges.remove(oldest.offset, oldest);
                return ranges.isEmpty() ? null : ranges;
            });
        }
        oldestFirst.add(range);
        usedBytes += range.getCostBytes();
        rangesByFile.computeIfAbsent(range.file, _ -> new TreeMap<>()).put(range.offset, range);
        return true;
    }

    private synchronized @Nullable Range findRange(BlockCacheFile file, long offset, int length) {
        NavigableMap<Long, Range> ranges = rangesByFile.get(file);
        Map.Entry<Long, Range> entry = ranges == null ? null : ranges.floorEntry(offset);
        return entry != null && offset + length <= entry.getKey() + entry.getValue().length ? entry.getValue() : null;
    }

    /** Copies bytes of a file, or returns false if no range has them. Waits for a download in flight. */
    boolean tryRead(BlockCacheFile file, long position, byte[] target, int offset, int length) {
        Range range = findRange(file, position, length);
        if (range != null && !range.data.isDone()) {
            NonBlockingReads.checkMayBlock();
        }
        if (range == null || range.data.join().length < range.length) {
            return false;
        }
        System.arraycopy(range.data.join(), (int) (position - range.offset), target, offset, length);
        return true;
    }

    synchronized void discardRanges(BlockCacheFile file) {
        rangesByFile.remove(file);
    }

    synchronized int getUsedBytes() {
        return usedBytes;
    }
}
