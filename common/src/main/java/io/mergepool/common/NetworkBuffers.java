package io.mergepool.common;

import io.netty.buffer.PooledByteBufAllocator;

/** The buffer pool of all gRPC and PostgreSQL connections. */
public final class NetworkBuffers {
    /** Chunks of 2 MiB, as in gRPC's own pool. */
    private static final int MAX_ORDER = 8;

    /**
     * An arena keeps a chunk or two after its buffers are released, which must fit in a storage node's fixed reservation of
     * direct memory. Netty's default is two arenas for each CPU.
     */
    private static final int MAX_DIRECT_ARENA_COUNT = 4;

    public static final PooledByteBufAllocator ALLOCATOR =
            createAllocator(PooledByteBufAllocator.defaultNumDirectArena());

    private NetworkBuffers() {}

    static PooledByteBufAllocator createAllocator(int defaultDirectArenaCount) {
        return new PooledByteBufAllocator(
                PooledByteBufAllocator.defaultPreferDirect(),
                PooledByteBufAllocator.defaultNumHeapArena(),
                Math.min(defaultDirectArenaCount, MAX_DIRECT_ARENA_COUNT),
                PooledByteBufAllocator.defaultPageSize(),
                MAX_ORDER,
                PooledByteBufAllocator.defaultSmallCacheSize(),
                PooledByteBufAllocator.defaultNormalCacheSize(),
                PooledByteBufAllocator.defaultUseCacheForAllThreads());
    }
}
