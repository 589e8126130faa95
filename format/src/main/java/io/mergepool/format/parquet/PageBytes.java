package io.mergepool.format.parquet;

import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.encoding.ByteOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The data pages of one column of an open file, in pooled blocks. Growing copies nothing. */
final class PageBytes {
    private static final int MIN_BLOCK_BYTES = 16 << 10;
    private static final int MAX_BLOCK_BYTES = 256 << 10;

    private final BufferPool buffers;
    private final List<ByteBuffer> blocks = new ArrayList<>();
    private int size;

    PageBytes(BufferPool buffers) {
        this.buffers = buffers;
    }

    int getSize() {
        return size;
    }

    void appendBytes(ByteOutput source) {
        for (int offset = 0; offset < source.getSize(); ) {
            if (blocks.isEmpty() || !blocks.getLast().hasRemaining()) {
                int blockBytes = Math.clamp(Integer.highestOneBit(size / 4), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
                blocks.add(ByteBuffer.wrap(buffers.acquireBuffer(blockBytes)));
            }
            int length = Math.min(source.getSize() - offset, blocks.getLast().remaining());
            blocks.getLast().put(source.getData(), offset, length);
            offset += length;
            size = Math.addExact(size, length);
        }
    }

    /** Returns views of the bytes {@code [start, start + length)}, which are valid until {@link #clear}. */
    List<ByteBuffer> getRange(int start, int length) {
        List<ByteBuffer> views = new ArrayList<>();
        int blockStart = 0;
        for (ByteBuffer block : blocks) {
            int viewStart = Math.max(0, start - blockStart);
            int viewEnd = Math.min(block.position(), start + length - blockStart);
            if (viewStart < viewEnd) {
                views.add(block.slice(viewStart, viewEnd - viewStart));
            }
            blockStart += block.position();
        }
        return views;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each block wraps a whole array.
    void clear() {
        blocks.reversed().forEach(block -> buffers.releaseBuffer(block.array()));
        blocks.clear();
        size = 0;
    }
}
