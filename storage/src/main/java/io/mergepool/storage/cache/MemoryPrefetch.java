package io.mergepool.storage.cache;

import io.mergepool.format.key.Keys;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Collects ranges of one cache's mapping, and loads them into the processor's cache in a loop so short that their cache
 * and TLB misses overlap. For one thread.
 */
public final class MemoryPrefetch {
    private static final int CACHE_LINE_BYTES = 64;

    /** The processor's own prefetcher continues a longer range. */
    private static final int MAX_RANGE_BYTES = 1024;

    private final long[] offsets = new long[256];
    private MemorySegment mapping = MemorySegment.NULL;
    private int count;

    void addRange(MemorySegment cacheMapping, long offset, int length) {
        if (count + MAX_RANGE_BYTES / CACHE_LINE_BYTES >= offsets.length) {
            loadRanges();
        }
        mapping = cacheMapping;
        long lastOffset = offset + Math.min(length, MAX_RANGE_BYTES) - 1;
        for (long next = offset & -CACHE_LINE_BYTES; next <= lastOffset; next += CACHE_LINE_BYTES) {
            offsets[count++] = next;
        }
    }

    /** Loads the ranges that were added since the last call. */
    public void loadRanges() {
        long sum = 0;
        try {
            for (int index = 0; index < count; index++) {
                sum += mapping.get(ValueLayout.JAVA_BYTE, offsets[index]);
            }
            BlockFile.throwPendingFault();
        } catch (InternalError e) {
            // The mapped file is truncated or unreadable, which the read that follows handles.
        }
        count = 0;
        Keys.keepLoads(sum);
    }
}
