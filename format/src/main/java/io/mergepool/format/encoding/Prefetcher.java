package io.mergepool.format.encoding;

/**
 * Loads data into the CPU's cache before a long loop needs it. Java has no prefetch instruction, but the cache
 * misses of a short loop overlap, while those of a long loop wait for one another.
 */
public final class Prefetcher {
    /** So many strings stay in the first-level cache until they are used. */
    public static final int BATCH_SIZE = 128;

    private static final int CACHE_LINE_BYTES = 64;

    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedBytes;

    /** Loads the ends of slices (start in the upper half, length in the lower) of {@code data}, which has padding. */
    public void prefetchSlices(byte[] data, long[] slices, int count) {
        int combinedBytes = 0;
        for (int index = 0; index < count; index++) {
            int start = (int) (slices[index] >>> 32);
            combinedBytes |= data[start] | data[start + (int) slices[index]];
        }
        keepValue(combinedBytes);
    }

    /** Loads the start of {@code data[start, end)}, which is not empty. The CPU's own prefetcher follows with the rest. */
    public void prefetchRange(byte[] data, int start, int end) {
        int last = end - 1;
        keepValue(data[start]
                | data[Math.min(start + CACHE_LINE_BYTES, last)]
                | data[Math.min(start + 2 * CACHE_LINE_BYTES, last)]
                | data[Math.min(start + 3 * CACHE_LINE_BYTES, last)]);
    }

    /** Makes sure that the loads which gave {@code value} are executed. */
    public void keepValue(int value) {
        loadedBytes |= value;
    }
}
