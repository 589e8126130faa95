package io.mergepool.blobserver.disk;

import io.mergepool.protocol.blob.BodyId;
import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest uploads in memory, because a merge or a storage node reads most files within seconds, and a disk read
 * delays the syncs behind it. Evicts the oldest body first. Thread-safe.
 */
public final class ChunkCache implements Closeable {
    private final long maxBytes;
    private final LinkedHashMap<BodyId, List<ByteBuf>> chunksByBody = new LinkedHashMap<>();
    private long cachedBytes;

    public ChunkCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Retains {@code chunk}, unless the chunks before {@code offset} have been evicted. */
    public synchronized void addChunk(BodyId id, long offset, ByteBuf chunk) {
        if (offset == 0) {
            chunksByBody.put(id, new ArrayList<>());
        }
        List<ByteBuf> chunks = chunksByBody.get(id);
        if (chunks != null) {
            chunks.add(chunk.retain());
            cachedBytes += chunk.capacity() + Chunks.PAGE_BYTES;
        }
        while (cachedBytes > maxBytes) {
            removeBody(chunksByBody.firstEntry().getKey());
        }
    }

    /** Returns a range within one chunk, which the caller releases, or null if it is not cached. */
    public synchronized @Nullable ByteBuf findRange(BodyId id, long offset, int length) {
        List<ByteBuf> chunks = chunksByBody.getOrDefault(id, List.of());
        int chunkIndex = (int) (offset / Chunks.MAX_CHUNK_BYTES);
        return chunkIndex < chunks.size()
                ? chunks.get(chunkIndex).retainedSlice((int) (offset % Chunks.MAX_CHUNK_BYTES), length)
                : null;
    }

    public synchronized void removeBody(BodyId id) {
        List<ByteBuf> chunks = chunksByBody.remove(id);
        if (chunks != null) {
            for (ByteBuf chunk : chunks) {
                cachedBytes -= chunk.capacity() + Chunks.PAGE_BYTES;
                chunk.release();
            }
        }
    }

    @Override
    public synchronized void close() {
        List.copyOf(chunksByBody.keySet()).forEach(this::removeBody);
    }
}
