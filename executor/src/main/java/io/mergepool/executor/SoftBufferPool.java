package io.mergepool.executor;

import io.mergepool.format.encoding.BufferPool;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reuses arrays within and between merges. New ones would be zeroed, and copied by every collection that they survive.
 * An array is allocated only if no idle one fits, and the collector may take idle arrays, so the heap bounds the pool.
 */
final class SoftBufferPool implements BufferPool {
    /** Shorter arrays are not pooled. */
    private static final int MIN_LENGTH = 4096;
    /** Lengths are rounded up to this many significant bits, which adds at most an eighth. */
    private static final int LENGTH_BITS = 4;

    /** By length. The array released last is first, because it is the likeliest to be in the CPU's cache. */
    private final NavigableMap<Integer, Deque<SoftReference<byte[]>>> idleBuffers = new TreeMap<>();

    @Override
    public byte[] acquireBuffer(int minLength) {
        int length = roundLength(minLength);
        synchronized (this) {
            int maxLength = Math.clamp(length + length / 4L, 0, Integer.MAX_VALUE);
            for (Deque<SoftReference<byte[]>> buffers :
                    idleBuffers.subMap(length, true, maxLength, true).values()) {
                while (!buffers.isEmpty()) {
                    byte[] buffer = buffers.pop().get();
                    if (buffer != null) {
                        return buffer;
                    }
                }
            }
        }
        return new byte[length];
    }

    @Override
    public synchronized void releaseBuffer(byte[] buffer) {
        if (buffer.length >= MIN_LENGTH && buffer.length == roundLength(buffer.length)) {
            idleBuffers.computeIfAbsent(buffer.length, _ -> new ArrayDeque<>()).push(new SoftReference<>(buffer));
        }
    }

    private static int roundLength(int length) {
        int step = Integer.highestOneBit(length) >> (LENGTH_BITS - 1);
        return length < MIN_LENGTH ? length : Math.max(length, (length + step - 1) & -step);
    }
}
