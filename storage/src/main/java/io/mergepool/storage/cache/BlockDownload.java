package io.mergepool.storage.cache;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One ranged read of adjacent blocks. Readers copy from its buffer until the blocks are on disk. Thread-safe. */
final class BlockDownload {
    final BlockCacheFile file;
    final int firstBlock;
    final int endBlock;
    final int length;

    /** Completes when the response has arrived. */
    final CompletableFuture<Void> arrival = new CompletableFuture<>();

    /** Completes when the writer has stored the blocks or found no space for them. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    private byte @Nullable [] buffer;

    BlockDownload(BlockCacheFile file, int firstBlock, int endBlock) {
        this.file = file;
        this.firstBlock = firstBlock;
        this.endBlock = endBlock;
        this.length = (int) (Math.min(BlockFile.getOffset(endBlock), file.getSize()) - BlockFile.getOffset(firstBlock));
    }

    synchronized void setBuffer(byte @Nullable [] data) {
        buffer = data;
    }

    /** Copies bytes of the file, or returns false if the buffer does not hold them. */
    synchronized boolean tryRead(long position, byte[] target, int offset, int readLength) {
        long start = position - BlockFile.getOffset(firstBlock);
        if (buffer == null || start < 0 || start + readLength > length) {
            return false;
        }
        System.arraycopy(buffer, (int) start, target, offset, readLength);
        return true;
    }
}
