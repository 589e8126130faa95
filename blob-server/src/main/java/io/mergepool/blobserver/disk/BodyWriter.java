package io.mergepool.blobserver.disk;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Writes one replica, chunk by chunk. One thread at a time calls it. */
public interface BodyWriter {
    /**
     * Writes and releases {@code chunk}, which comes from {@link Chunks#allocateChunk} and ends at a chunk boundary or at
     * the end of the body. The last chunk's future completes once the replica is durable and readable. After a failure
     * the replica's space is freed and all later chunks fail.
     *
     * @param expectedChecksum the CRC32C of the whole body; used only with the last chunk
     */
    CompletableFuture<Void> appendChunk(ByteBuf chunk, int expectedChecksum);

    long getAppendedBytes();

    /** Frees the replica's space unless the last chunk has been appended. */
    void abort();
}
