package io.mergepool.merge;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnBuffer;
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

/**
 * Holds sorted files that only one merge reads: the first in memory, the rest in unlinked files that no crash leaves behind. Each is
 * a base file with one more column: how many input rows each of its rows stands for, which keeps a checkpoint's counters exact at
 * any key.
 */
final class TemporaryRuns implements AutoCloseable {
    static final String RUN_NAME = "(temporary run)";

    /** Bounds the direct buffer that the JDK keeps for each thread's file I/O. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** A full spill file is deleted with its last run, so that the disk space does not grow with the number of passes. */
    private static final long MAX_SPILL_FILE_BYTES = 256 << 20;

    private final Path spillDirectory;
    private final BufferPool buffers;
    private final List<byte[]> memoryRuns = new ArrayList<>();
    /** Each open spill file, once for each of its runs. */
    private final Multiset<FileChannel> spillFiles = HashMultiset.create();

    private long remainingMemoryBytes;
    /** The file that takes the next spilled run, at offset spilledBytes. */
    private @Nullable FileChannel spillFile;

    private long spilledBytes;

    TemporaryRuns(Path spillDirectory, long maxMemoryBytes, BufferPool buffers) {
        this.buffers = buffers;
        this.spillDirectory = spillDirectory;
        this.remainingMemoryBytes = maxMemoryBytes;
    }

    static BaseFileLayout createRunLayout(BaseFileLayout layout) {
        return layout.addColumn(new Column("_version_count", ColumnType.BIGINT, false));
    }

    /** Appends the window's rows at {@code selection[0, rowCount)} to the run that {@code writer} has open. */
    static void writeRows(
            BaseFileWriter writer,
            Window window,
            int[] selection,
            int rowCount,
            long targetPageBytes,
            ColumnBuffer versionCounts) {
        long pageRowCount = targetPageBytes / Math.max(1, window.getAverageRowBytes());
        writer.beginRows(
                window.getKeyColumns(), selection, 0, rowCount, pageRowCount, window.measureUnevenRows(pageRowCount));
        int versionCountIndex = writer.getLayout().columns().size() - 1;
        for (int columnIndex = 0; columnIndex < versionCountIndex; columnIndex++) {
            writer.writeColumn(columnIndex, window.readColumn(columnIndex));
        }
        writer.writeColumn(versionCountIndex, versionCounts);
        writer.endRows();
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
            if (spillFile == null || !spillFile.isOpen() || spilledBytes >= MAX_SPILL_FILE_BYTES) {
                spillFile = FileChannel.open(
                        Files.createTempFile(Files.createDirectories(spillDirectory), "merge-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                spilledBytes = 0;
            }
            spillFiles.add(spillFile);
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

    /** Frees the disk space of {@code source} if it is a spilled run. */
    void deleteRun(RandomAccessSource source) {
        if (source instanceof SpilledRun run && spillFiles.remove(run.file, 1) == 1) {
            closeSpillFile(run.file);
        }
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
        spillFiles.elementSet().forEach(this::closeSpillFile);
    }

    private void closeSpillFile(FileChannel file) {
        try {
            file.close();
        } catch (IOException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Cannot close the spill file in " + spillDirectory, error);
        }
    }
}
