package io.mergepool.merge;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.BufferPool;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the runs of sorted deltas: the first in memory, the rest in one unlinked file that no crash leaves behind. */
final class TemporaryRuns implements AutoCloseable {
    /** Bounds the direct buffer that the JDK keeps for each thread's file I/O. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path spillDirectory;
    private final BufferPool buffers;
    private final List<byte[]> memoryRuns = new ArrayList<>();
    private long remainingMemoryBytes;
    private @Nullable FileChannel spillFile;
    private long spilledBytes;

    TemporaryRuns(Path spillDirectory, long maxMemoryBytes, BufferPool buffers) {
        this.buffers = buffers;
        this.spillDirectory = spillDirectory;
        this.remainingMemoryBytes = maxMemoryBytes;
    }

    /** Takes over the array of {@code run}. */
    RandomAccessSource storeRun(EncodedFile run) {
        byte[] data = run.data();
        int size = run.getBody().limit();
        if (data.length <= remainingMemoryBytes) {
            remainingMemoryBytes -= data.length;
            memoryRuns.add(data);
            return RandomAccessSource.wrap(data, size);
        }
        try {
            if (spillFile == null) {
                spillFile = FileChannel.open(
                        Files.createTempFile(Files.createDirectories(spillDirectory), "merge-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            for (int offset = 0; offset < size; ) {
                offset += spillFile.write(ByteBuffer.wrap(data, offset, Math.min(MAX_TRANSFER_BYTES, size - offset)));
            }
        } catch (IOException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Cannot write to spillDirectory " + spillDirectory + ": " + error, error);
        }
        buffers.releaseBuffer(data);
        spilledBytes += size;
        return new SpilledRun(spillFile, spilledBytes - size, size);
    }

    private record SpilledRun(FileChannel file, long start, long size) implements RandomAccessSource {
        @Override
        public long getSize() {
            return size;
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) {
            try {
                for (int readBytes = 0; readBytes < length; ) {
                    ByteBuffer buffer = ByteBuffer.wrap(
                            target, offset + readBytes, Math.min(MAX_TRANSFER_BYTES, length - readBytes));
                    int count = file.read(buffer, start + position + readBytes);
                    if (count < 0) {
                        throw new EOFException("The file ends before offset " + (start + position + length));
                    }
                    readBytes += count;
                }
            } catch (IOException error) {
                throw new MergepoolException(ErrorCode.UNAVAILABLE, "Cannot read the spill file: " + error, error);
            }
        }
    }

    @Override
    public void close() {
        memoryRuns.forEach(buffers::releaseBuffer);
        try {
            if (spillFile != null) {
                spillFile.close();
            }
        } catch (IOException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Cannot close the spill file in " + spillDirectory, error);
        }
    }
}
