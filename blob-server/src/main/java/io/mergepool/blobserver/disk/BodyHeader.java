package io.mergepool.blobserver.disk;

import com.google.common.base.Preconditions;
import com.google.common.math.LongMath;
import io.mergepool.blobserver.S3Error;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.store.ObjectChecksums;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The first page of a record, which is one replica on disk. It holds, big-endian: magic (4 bytes), start clock (8),
 * nonce (8), size (8), the body's CRC32C (4), one CRC32C per block, zeros, the {@link HeaderKey}'s MAC of all that (32),
 * and the CRC32C of the rest of the page (4). Format version 2 has zeros in place of the MAC.
 */
final class BodyHeader {
    static final int LENGTH = Chunks.PAGE_BYTES;

    private static final int MAGIC = 0x4D504231;
    private static final int MIN_BLOCK_BYTES = 64 * 1024;
    private static final int MAX_BLOCK_COUNT = 1_000;
    private static final int CHECKSUM_OFFSET = LENGTH - Integer.BYTES;
    private static final int MAC_OFFSET = CHECKSUM_OFFSET - HeaderKey.MAC_BYTES;
    /** Above the size of any object, and low enough that no offset overflows. */
    private static final long MAX_SIZE_BYTES = 1L << 36;

    private static final byte[] ZEROS = new byte[LENGTH];

    private final BodyId id;
    private final long sizeBytes;
    private final int checksum;
    private final int[] blockChecksums;

    /** Computes the checksums of a body from its chunks, in order. */
    static final class Builder {
        private final BodyId id;
        private final long sizeBytes;
        private final int blockBytes;
        private final int[] blockChecksums;
        private final CRC32C blockChecksum = new CRC32C();
        private final CRC32C bodyChecksum = new CRC32C();
        private long offset;

        Builder(BodyId id, long sizeBytes) {
            this.id = id;
            this.sizeBytes = sizeBytes;
            this.blockBytes = computeBlockBytes(sizeBytes);
            this.blockChecksums = new int[computeBlockCount(sizeBytes)];
        }

        Builder addChunk(ByteBuf chunk) {
            Preconditions.checkArgument(
                    chunk.readableBytes() == Chunks.computeChunkLength(offset, sizeBytes),
                    "Wrong chunk length: offset=%s, length=%s, sizeBytes=%s",
                    offset,
                    chunk.readableBytes(),
                    sizeBytes);
            ByteBuffer bytes = chunk.nioBuffer();
            for (int position = 0; position < chunk.readableBytes(); position += blockBytes) {
                if ((offset + position) % blockBytes == 0) {
                    blockChecksum.reset();
                }
                bytes.limit(Math.min(position + blockBytes, chunk.readableBytes()));
                bodyChecksum.update(bytes.position(position));
                blockChecksum.update(bytes.position(position));
                blockChecksums[(int) ((offset + position) / blockBytes)] = (int) blockChecksum.getValue();
            }
            offset += chunk.readableBytes();
            return this;
        }

        /** Throws a 503 S3Error unless the body's CRC32C is {@code expectedChecksum}. */
        BodyHeader build(int expectedChecksum) {
            if ((int) bodyChecksum.getValue() != expectedChecksum) {
                throw S3Error.createUnavailable("A replica was damaged in transit: checksum=%08x, expectedChecksum=%08x"
                        .formatted(bodyChecksum.getValue(), expectedChecksum));
            }
            return new BodyHeader(id, sizeBytes, expectedChecksum, blockChecksums);
        }
    }

    private BodyHeader(BodyId id, long sizeBytes, int checksum, int[] blockChecksums) {
        this.id = id;
        this.sizeBytes = sizeBytes;
        this.checksum = checksum;
        this.blockChecksums = blockChecksums;
    }

    /** Returns the unit of verification: the smallest power of two for which the checksums fit in the page. */
    static int computeBlockBytes(long sizeBytes) {
        return (int) LongMath.ceilingPowerOfTwo(Math.max(MIN_BLOCK_BYTES, Math.ceilDiv(sizeBytes, MAX_BLOCK_COUNT)));
    }

    /** Returns the length of a header and a body of {@code sizeBytes}, in whole pages. */
    static long computeRecordBytes(long sizeBytes) {
        return LENGTH + Chunks.roundUpToPage(sizeBytes);
    }

    private static int computeBlockCount(long sizeBytes) {
        return (int) Math.ceilDiv(sizeBytes, computeBlockBytes(sizeBytes));
    }

    /** Returns an empty result unless {@code page}, of file {@code fileNumber}, holds an intact and authentic header. */
    static Optional<BodyHeader> decode(ByteBuf page, HeaderKey key, long fileNumber) {
        if (page.readableBytes() < LENGTH
                || page.readInt() != MAGIC
                || page.getInt(CHECKSUM_OFFSET) != ObjectChecksums.compute(page.nioBuffer(0, CHECKSUM_OFFSET))
                || (key.coversFile(fileNumber)
                        && !ByteBuffer.wrap(key.computeMac(page.nioBuffer(0, MAC_OFFSET)))
                                .equals(page.nioBuffer(MAC_OFFSET, HeaderKey.MAC_BYTES)))) {
            return Optional.empty();
        }
        BodyId id = BodyId.newBuilder()
                .setStartClockMillis(page.readLong())
                .setNonce(page.readLong())
                .build();
        long sizeBytes = page.readLong();
        if (sizeBytes <= 0 || sizeBytes > MAX_SIZE_BYTES) {
            return Optional.empty();
        }
        int checksum = page.readInt();
        int[] blockChecksums = new int[computeBlockCount(sizeBytes)];
        Arrays.setAll(blockChecksums, _ -> page.readInt());
        return Optional.of(new BodyHeader(id, sizeBytes, checksum, blockChecksums));
    }

    /** Returns a chunk that the caller releases. */
    ByteBuf encode(HeaderKey key) {
        ByteBuf page = Chunks.allocateChunk(LENGTH)
                .writeInt(MAGIC)
                .writeLong(id.getStartClockMillis())
                .writeLong(id.getNonce())
                .writeLong(sizeBytes)
                .writeInt(checksum);
        for (int blockChecksum : blockChecksums) {
            page.writeInt(blockChecksum);
        }
        page.writeBytes(ZEROS, 0, MAC_OFFSET - page.writerIndex());
        page.writeBytes(key.computeMac(page.nioBuffer()));
        return page.writeInt(ObjectChecksums.compute(page.nioBuffer()));
    }

    /** @param blocks whole blocks that start at {@code offset}; only the body's last block may be short */
    boolean verifyBlocks(ByteBuf blocks, long offset) {
        int blockBytes = computeBlockBytes(sizeBytes);
        for (int position = 0; position < blocks.readableBytes(); position += blockBytes) {
            ByteBuffer block = blocks.nioBuffer(position, Math.min(blockBytes, blocks.readableBytes() - position));
            if (ObjectChecksums.compute(block) != blockChecksums[(int) ((offset + position) / blockBytes)]) {
                return false;
            }
        }
        return true;
    }

    BodyId getId() {
        return id;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    int getChecksum() {
        return checksum;
    }
}
