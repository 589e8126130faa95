package io.mergepool.merge;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.protocol.FileMetadata;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of delta files in order, with several files in flight. */
final class DeltaReader {
    private static final long READ_AHEAD_BYTES = 32 << 20;
    private static final int MAX_READ_COUNT = 64;

    /** One block of a delta file. */
    record Block(EncodedBatch batch, long firstSequence, int sequenceColumnIndex) implements RowSlice {
        @Override
        public int getRowCount() {
            return batch.getRowCount();
        }

        @Override
        public boolean hasDictionary(int columnIndex) {
            return batch.hasDictionary(columnIndex);
        }

        @Override
        public long estimateMaxRowBytes() {
            return batch.sumStringLengthBounds();
        }

        @Override
        public void prefetchColumn(int columnIndex, Prefetcher prefetcher) {
            if (columnIndex < sequenceColumnIndex) {
                batch.prefetchColumn(columnIndex, prefetcher);
            }
        }

        @Override
        public void readColumnInto(int columnIndex, ColumnBuffer buffer) {
            if (columnIndex < sequenceColumnIndex) {
                batch.readColumnInto(columnIndex, buffer);
            } else if (columnIndex > sequenceColumnIndex) {
                batch.readTombstonesInto(buffer);
            } else {
                int rowCount = getRowCount();
                int firstRow = buffer.addRows(rowCount);
                long[] sequences = buffer.getValues();
                for (int index = 0; index < rowCount; index++) {
                    sequences[firstRow + index] = firstSequence + index;
                }
            }
        }
    }

    private record Read(FileMetadata file, CompletableFuture<byte[]> data) {}

    private final List<ColumnType> columnTypes;
    private final MergeEnvironment environment;
    private final Deque<FileMetadata> unrequestedFiles;
    private final Deque<Read> reads = new ArrayDeque<>();
    private final Deque<Block> blocks = new ArrayDeque<>();
    /** The arrays of parsed files. Only the last can have unread blocks. */
    private final Deque<byte[]> parsedFiles = new ArrayDeque<>();

    private final long totalRowCount;
    private long requestedBytes;
    /** The remaining parts of the last stored block. They do not refer to its file's array. */
    private Iterator<Block> currentBlock = Collections.emptyIterator();

    DeltaReader(List<FileMetadata> files, List<ColumnType> columnTypes, MergeEnvironment environment) {
        this.unrequestedFiles = new ArrayDeque<>(files);
        this.columnTypes = columnTypes;
        this.environment = environment;
        this.totalRowCount = files.stream().mapToLong(FileMetadata::getRowCount).sum();
    }

    long getTotalRowCount() {
        return totalRowCount;
    }

    /** Returns the next block, which has all columns and a bounded size, or null at the end. */
    @Nullable
    Block readBlock() {
        if (!currentBlock.hasNext()) {
            Block block = readStoredBlock();
            if (block == null) {
                return null;
            }
            currentBlock = BlockDivider.divideBlock(block, columnTypes);
        }
        return currentBlock.next();
    }

    private @Nullable Block readStoredBlock() {
        requestFiles();
        while (blocks.isEmpty() && !reads.isEmpty()) {
            Read read = reads.removeFirst();
            requestedBytes -= read.file.getSizeBytes();
            requestFiles();
            blocks.addAll(SortedInput.describeErrors(read.file, () -> parseFile(read)));
        }
        return blocks.pollFirst();
    }

    /** Invalidates the blocks read so far. */
    void releaseBlocks() {
        while (parsedFiles.size() > (blocks.isEmpty() ? 0 : 1)) {
            environment.getBufferPool().releaseBuffer(parsedFiles.removeFirst());
        }
    }

    private void requestFiles() {
        while (!unrequestedFiles.isEmpty() && requestedBytes < READ_AHEAD_BYTES && reads.size() < MAX_READ_COUNT) {
            FileMetadata file = unrequestedFiles.removeFirst();
            reads.addLast(new Read(file, environment.readRange(file, 0, Math.toIntExact(file.getSizeBytes()))));
            requestedBytes += file.getSizeBytes();
        }
    }

    private Deque<Block> parseFile(Read read) {
        byte[] data = RemoteFile.awaitData(read.data, read.file.getSizeBytes(), environment);
        parsedFiles.addLast(data);
        int sizeBytes = Math.toIntExact(read.file.getSizeBytes());
        int checksum = Bytes.computeCrc32c(data, 0, sizeBytes);
        if (checksum != read.file.getChecksum()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "It has checksum %08x, expected %08x".formatted(checksum, read.file.getChecksum()));
        }
        List<EncodedBatch> batches = DeltaFile.readBlocks(data, sizeBytes);
        long firstSequence = read.file.getIsStaged() ? read.file.getMinSequence() : DeltaFile.getFirstSequence(data);
        Deque<Block> fileBlocks = new ArrayDeque<>();
        long rowCount = 0;
        for (EncodedBatch batch : batches) {
            if (!batch.hasColumnTypes(columnTypes)) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA, "Its columns do not have the types " + columnTypes);
            }
            if (batch.getRowCount() > 0) {
                fileBlocks.add(new Block(batch, firstSequence + rowCount, columnTypes.size()));
            }
            rowCount += batch.getRowCount();
        }
        if (rowCount != read.file.getRowCount() || firstSequence != read.file.getMinSequence()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "It has %d rows from sequence %d, expected %d from %d"
                            .formatted(rowCount, firstSequence, read.file.getRowCount(), read.file.getMinSequence()));
        }
        return fileBlocks;
    }
}
