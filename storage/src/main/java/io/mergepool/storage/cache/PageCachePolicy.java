package io.mergepool.storage.cache;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * How the block cache uses the operating system's page cache. The kernel cannot know that indexes outrank columns: random
 * reads of columns replace every index page before its next use.
 *
 * @param prefetchesScans whether cached blocks may be on disk only, so that scans announce them to the kernel
 * @param bypassesColumns whether columns that are read once use direct I/O
 * @param prefetchesIndexes whether indexes may be on disk only, so that a batch starts its disk reads together
 */
record PageCachePolicy(boolean prefetchesScans, boolean bypassesColumns, boolean prefetchesIndexes) {
    /** An estimate of the kernel's memory, and of the JVM's outside the heap. */
    private static final long OVERHEAD_BYTES = 1L << 30;

    /** Smaller indexes are cheap to read again, and leave the page cache to the columns. */
    private static final double MIN_PROTECTED_INDEX_FRACTION = 0.125;

    private static final double MAX_RESIDENT_INDEX_FRACTION = 0.5;

    static PageCachePolicy select(long cachedBytes, long indexBytes, long pageCacheBytes) {
        boolean exceedsMemory = cachedBytes > pageCacheBytes;
        double indexFraction = (double) indexBytes / (double) Math.max(1, pageCacheBytes);
        return new PageCachePolicy(
                exceedsMemory,
                exceedsMemory && indexFraction > MIN_PROTECTED_INDEX_FRACTION,
                exceedsMemory && indexFraction > MAX_RESIDENT_INDEX_FRACTION);
    }

    /** The total memory reflects a container's limit, and MemAvailable the other processes of a Linux machine. */
    static long estimatePageCacheBytes() {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long otherBytes = totalBytes - Runtime.getRuntime().maxMemory();
        return Math.min(readAvailableBytes(), Math.max(otherBytes / 2, otherBytes - OVERHEAD_BYTES));
    }

    private static long readAvailableBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
            return lines.filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) << 10)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }
}
