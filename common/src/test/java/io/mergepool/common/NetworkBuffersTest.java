package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.PooledByteBufAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NetworkBuffersTest {
    /** Netty's default number of arenas, and of network threads, on 32 CPUs. */
    private static final int THREAD_COUNT = 64;

    @Test
    void boundsIdleChunksIndependentlyOfCpuCount() throws InterruptedException {
        PooledByteBufAllocator allocator = NetworkBuffers.createAllocator(THREAD_COUNT);
        for (int index = 0; index < THREAD_COUNT; index++) {
            Thread.ofPlatform()
                    .start(() -> allocator.directBuffer(64 << 10).release())
                    .join();
        }

        assertThat(allocator.metric().usedDirectMemory()).isPositive().isLessThanOrEqualTo(8L << 20);
    }
}
