package io.mergepool.format.parquet;

import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.encoding.ByteOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The data pages of one column of an open file, in pooled blocks. Growing copies nothing. */
final class PageBytes {
    private static final int BLOCK_BYTES = 16 << 10;

    private final BufferPool buffers;
    private final List<byte[]> blocks = new ArrayList<>();
    private int size;

    PageBytes(BufferPool buffers) {
        this.buffers = buffers;
    }

    int getSize() {
        return size;
    }

    void appendBytes(ByteOutput source) {
        for (int offset = 0; offset < source.getSize(); ) {
            if (size % BLOCK_BYTES == 0) {
                blocks.add(buffers.acquireBuffer(BLOCK_BYTES));
            }
            int length = Math.min(source.getSize() - offset, BLOCK_BYTES - size % BLOCK_BYTES);
            System.arraycopy(source.getData(), offset, blocks.getLast(), size % BLOCK_BYTES, length);
            offset += length;
            size = Math.addExact(size, length);
        }
    }

    /** Returns views of the bytes {@code [start, start + length)}, which are valid until {@link #clear}. */
    List<ByteBuffer> getRange(int start, int length) {
        List<ByteBuffer> views = new ArrayList<>();
        for (int position = start;
                position < start + length;
                position += views.getLast().remaining()) {
            int offset = position % BLOCK_BYTES;
            int viewLength = Math.min(start + length - position, BLOCK_BYTES - offset);
            views.add(ByteBuffer.wrap(blocks.get(position / BLOCK_BYTES), offset, viewLength));
        }
        return views;
    }

    void clear() {
        blocks.reversed().forEach(buffers::releaseBuffer);
        blocks.clear();
        size = 0;
    }
}
