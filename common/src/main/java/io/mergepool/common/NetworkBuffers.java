package io.mergepool.common;

import io.netty.buffer.PooledByteBufAllocator;

/** The buffer pool of all gRPC connections. It has the settings of gRPC's own pool, whose size cannot be read. */
public final class NetworkBuffers {
    /** Chunks of 2 MiB. */
    private static final int MAX_ORDER = 8;

    static final PooledByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(
            PooledByteBufAllocator.defaultPreferDirect(),
            PooledByteBufAllocator.defaultNumHeapArena(),
            PooledByteBufAllocator.defaultNumDirectArena(),
            PooledByteBufAllocator.defaultPageSize(),
            MAX_ORDER,
            PooledByteBufAllocator.defaultSmallCacheSize(),
            PooledByteBufAllocator.defaultNormalCacheSize(),
            PooledByteBufAllocator.defaultUseCacheForAllThreads());

    private NetworkBuffers() {}

    /** Returns the direct memory of the pool's chunks beyond its buffers or {@code reservedBytes}, whichever is more. */
    public static long getIdleBytes(long reservedBytes) {
        return Math.max(
                0, ALLOCATOR.metric().usedDirectMemory() - Math.max(reservedBytes, ALLOCATOR.pinnedDirectMemory()));
    }
}
