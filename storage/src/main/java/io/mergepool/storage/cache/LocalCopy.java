package io.mergepool.storage.cache;

import io.mergepool.protocol.FileMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in the cache directory. One thread writes and maps it before any other reads it. */
final class LocalCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalCopy.class);
    private static final int CHECKSUM_BLOCK_BYTES = 1 << 20;

    final long sizeBytes;

    private final Path path;
    private final Arena arena = Arena.ofShared();
    private MemorySegment segment = MemorySegment.NULL;

    LocalCopy(Path path, long sizeBytes) {
        this.path = path;
        this.sizeBytes = sizeBytes;
    }

    /** The first call must have position 0, and the calls must cover the file. */
    void writeRange(long position, byte[] data, SpareFiles spareFiles) {
        if (position == 0) {
            spareFiles.moveFileTo(path, sizeBytes);
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (ByteBuffer buffer = ByteBuffer.wrap(data); buffer.hasRemaining(); ) {
                channel.write(buffer, position + buffer.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void mapFile() {
        try (FileChannel channel = FileChannel.open(path)) {
            segment = channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Maps an existing file and returns whether it has the size and checksum of {@code expected}. */
    boolean mapAndVerify(FileMetadata expected) {
        if (sizeBytes != expected.getSizeBytes()) {
            return false;
        }
        try {
            mapFile();
        } catch (UncheckedIOException e) {
            LOGGER.warn("Cannot map {}: {}", path, e.toString());
            return false;
        }
        CRC32C checksum = new CRC32C();
        byte[] block = new byte[CHECKSUM_BLOCK_BYTES];
        for (long position = 0; position < sizeBytes; position += block.length) {
            int length = (int) Math.min(block.length, sizeBytes - position);
            if (!tryRead(position, block, 0, length)) {
                return false;
            }
            checksum.update(block, 0, length);
        }
        return (int) checksum.getValue() == expected.getChecksum();
    }

    /** Returns false if the file was evicted meanwhile, or is truncated or unreadable. */
    boolean tryRead(long position, byte[] target, int offset, int length) {
        try {
            MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, position, target, offset, length);
            return true;
        } catch (IllegalStateException | InternalError e) {
            // The JVM reports a fault in a mapping as InternalError.
            return false;
        }
    }

    /** Ends all reads, and only then passes the file on to be overwritten or deleted. */
    void releaseFile(SpareFiles spareFiles) {
        arena.close();
        spareFiles.addFile(path, sizeBytes);
    }
}
