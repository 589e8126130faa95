package io.mergepool.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SoftBufferPoolTest {
    private final SoftBufferPool pool = new SoftBufferPool();

    @Test
    void addsAtMostAnEighthToTheLength() {
        for (int length : new int[] {0, 1, 4095, 4096, 4097, 65_535, 65_536, 1_000_001}) {
            assertThat(pool.acquireBuffer(length).length).isBetween(length, length + length / 8);
        }
    }

    @Test
    void returnsReleasedBufferOnceAndOnlyForSimilarLength() {
        byte[] buffer = pool.acquireBuffer(100_000);
        pool.releaseBuffer(buffer);

        assertThat(pool.acquireBuffer(50_000)).isNotSameAs(buffer);
        assertThat(pool.acquireBuffer(buffer.length + 1)).isNotSameAs(buffer);
        assertThat(pool.acquireBuffer(90_000)).isSameAs(buffer);
        assertThat(pool.acquireBuffer(90_000)).isNotSameAs(buffer);
    }
}
