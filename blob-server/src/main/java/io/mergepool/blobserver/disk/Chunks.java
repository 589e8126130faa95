package io.mergepool.blobserver.disk;

import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** Bodies move in chunks: pooled, reference-counted buffers that are aligned for direct I/O. */
public final class Chunks {
    public static final int MAX_CHUNK_BYTES = 1 << 20;
    public static final int PAGE_BYTES = 4096;

    /** Two arenas of 8 MiB slabs. Only the event loops have thread caches, for buffers up to 32 KiB. */
    public static final ByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(true, 1, 2, 8192, 10, 64, 16, false);

    private Chunks() {}

    /** Returns an empty buffer that starts on a page boundary and holds {@code length} rounded up to whole pages. */
    public static ByteBuf allocateChunk(int length) {
        int capacity = (int) roundUpToPage(length);
        ByteBuf buffer = ALLOCATOR.directBuffer(capacity + PAGE_BYTES);
        int misalignment = buffer.nioBuffer(0, 1).alignmentOffset(0, PAGE_BYTES);
        return buffer.slice((PAGE_BYTES - misalignment) % PAGE_BYTES, capacity)
                .setZero(length, capacity - length)
                .clear();
    }

    /** Returns the bytes of {@code buffer} as from {@link #allocateChunk}. Takes over the caller's reference. */
    public static ByteBuf alignChunk(ByteBuf buffer) {
        if (buffer.capacity() == roundUpToPage(buffer.readableBytes())
                && getPages(buffer).alignmentOffset(0, PAGE_BYTES) == 0) {
            return buffer;
        }
        ByteBuf chunk = allocateChunk(buffer.readableBytes()).writeBytes(buffer);
        buffer.release();
        return chunk;
    }

    /** Returns the whole capacity of a buffer from {@link #allocateChunk}. */
    static ByteBuffer getPages(ByteBuf chunk) {
        return chunk.nioBuffer(0, chunk.capacity());
    }

    /** Returns the length of the chunk at {@code offset}: up to the next chunk boundary or {@code endOffset}. */
    public static int computeChunkLength(long offset, long endOffset) {
        return (int) Math.min(MAX_CHUNK_BYTES - offset % MAX_CHUNK_BYTES, endOffset - offset);
    }

    static long roundUpToPage(long length) {
        return LongMath.divide(length, PAGE_BYTES, RoundingMode.CEILING) * PAGE_BYTES;
    }
}
