package io.mergepool.blobserver.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.blob.BodyId;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

final class ChunkCacheTest {
    private static final int CHUNK_BYTES = Chunks.MAX_CHUNK_BYTES;
    private static final BodyId FIRST_ID = BodyId.newBuilder().setNonce(1).build();
    private static final BodyId SECOND_ID = BodyId.newBuilder().setNonce(2).build();

    private final ChunkCache cache = new ChunkCache(2L * (CHUNK_BYTES + Chunks.PAGE_BYTES));

    /** Returns a chunk that only the cache references, and whose second byte is {@code chunkIndex}. */
    private ByteBuf addChunk(BodyId id, int chunkIndex) {
        ByteBuf chunk = Chunks.allocateChunk(CHUNK_BYTES).writeShort(chunkIndex).writerIndex(CHUNK_BYTES);
        cache.addChunk(id, (long) chunkIndex * CHUNK_BYTES, chunk);
        chunk.release();
        return chunk;
    }

    @Test
    void keepsRangeReadableAfterItsBodyIsEvicted() {
        ByteBuf firstChunk = addChunk(FIRST_ID, 0);
        addChunk(FIRST_ID, 1);
        ByteBuf range = cache.findRange(FIRST_ID, CHUNK_BYTES + 1, 1);

        ByteBuf lastChunk = addChunk(SECOND_ID, 0);

        assertThat(cache.findRange(FIRST_ID, 0, 1)).isNull();
        assertThat(firstChunk.refCnt()).isZero();
        assertThat(range.readByte()).isEqualTo((byte) 1);
        assertThat(range.release()).isTrue();
        cache.close();
        assertThat(lastChunk.refCnt()).isZero();
    }

    @Test
    void keepsNoPartOfBodyAboveItsLimit() {
        for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
            addChunk(FIRST_ID, chunkIndex);
        }

        assertThat(addChunk(FIRST_ID, 3).refCnt()).isZero();
        assertThat(cache.findRange(FIRST_ID, 0, 1)).isNull();
    }
}
