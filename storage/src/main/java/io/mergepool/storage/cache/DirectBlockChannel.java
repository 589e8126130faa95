package io.mergepool.storage.cache;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.stream.Stream;

/** Reads and writes the slots of a {@link BlockFile} without the page cache. Thread-safe. */
final class DirectBlockChannel implements AutoCloseable {
    private static final int ALIGNMENT_BYTES = 4096;

    /** Also bounds the concurrent requests to the disk. */
    private static final int BUFFER_COUNT = 64;

    private final Path path;
    private final BlockingDeque<ByteBuffer> readBuffers = new LinkedBlockingDeque<>();
    private final ByteBuffer writeBuffer;
    private volatile FileChannel channel;
    private boolean isClosed;

    /** @throws IOException if the file system has no direct I/O */
    DirectBlockChannel(Path path, int maxWriteBytes) throws IOException {
        this.path = path;
        this.channel = openChannel();
        this.writeBuffer = allocateBuffer(maxWriteBytes);
        Stream.generate(() -> allocateBuffer(BlockFile.BLOCK_BYTES))
                .limit(BUFFER_COUNT)
                .forEach(readBuffers::add);
    }

    private static ByteBuffer allocateBuffer(int length) {
        return ByteBuffer.allocateDirect(length + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
    }

    private FileChannel openChannel() throws IOException {
        long blockSize = Files.getFileStore(path).getBlockSize();
        if (blockSize > ALIGNMENT_BYTES) {
            throw new IOException(
                    "The file system's block size is %d, expected at most %d".formatted(blockSize, ALIGNMENT_BYTES));
        }
        return FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, DirectIo.OPEN_OPTION);
    }

    /** The interruption of any reader closes the channel. */
    private FileChannel getChannel() throws IOException {
        if (!channel.isOpen()) {
            synchronized (this) {
                if (!channel.isOpen() && !isClosed) {
                    channel = openChannel();
                }
            }
        }
        return channel;
    }

    private static int alignLength(int length) {
        return (length + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    }

    /** Reads within one slot. Returns false if that fails. */
    boolean tryRead(long position, byte[] target, int offset, int length) {
        int skippedBytes = (int) (position % ALIGNMENT_BYTES);
        ByteBuffer buffer = Uninterruptibles.takeUninterruptibly(readBuffers);
        try {
            buffer.clear().limit(alignLength(skippedBytes + length));
            boolean isComplete = getChannel().read(buffer, position - skippedBytes) >= skippedBytes + length;
            buffer.get(skippedBytes, target, offset, length);
            return isComplete;
        } catch (IOException e) {
            return false;
        } finally {
            readBuffers.addFirst(buffer);
        }
    }

    /** Writes from the start of a slot. For one thread. */
    void writeBytes(ByteBuffer data, long position) throws IOException {
        writeBuffer.clear().limit(alignLength(data.remaining())).put(data).rewind();
        BlockFile.writeFully(getChannel(), writeBuffer, position);
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        channel.close();
    }
}
