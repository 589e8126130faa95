package io.mergepool.merge;

import com.google.common.collect.Lists;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that a merge is writing. There is one for each key range of the window, unless files are split by a
 * partition column that is not the first key column: partitions then interleave in key order, and each has its own.
 */
final class OutputFiles {
    /** Bounds the memory of all open files together, and so the size of a file. */
    static final long MAX_OPEN_BYTES = 96 << 20;

    /** Bounds the number of open files times their column count. */
    private static final int MAX_OPEN_COLUMN_COUNT = 4096;

    private static final ScalarValue SINGLE_PARTITION = ScalarValue.getDefaultInstance();

    /** Identifies an open file: a key range of the window, and a partition if those interleave. */
    private record FileKey(int rangeIndex, ScalarValue partition) {}

    /** The rows of one window at {@code selection[start, start + rowCount)}. */
    private record FileRows(FileKey file, int start, int rowCount) {}

    private final BaseFileLayout layout;
    private final PageScratch scratch;
    private final long targetFileBytes;
    private final int interleavedKeyIndex;
    private final int maxOpenFileCount;
    private final Supplier<String> fileNames;
    private final Map<FileKey, BaseFileWriter> openWriters = new LinkedHashMap<>();
    private final List<EncodedFile> finishedFiles = new ArrayList<>();
    /** Kept for its buffers. */
    private @Nullable BaseFileWriter idleWriter;

    /** @param interleavedKeyIndex the partition column's index in the key, or 0 or -1 to write one file at a time */
    OutputFiles(
            BaseFileLayout layout,
            PageScratch scratch,
            long targetFileBytes,
            int interleavedKeyIndex,
            Supplier<String> fileNames) {
        this.layout = layout;
        this.scratch = scratch;
        this.targetFileBytes = targetFileBytes;
        this.interleavedKeyIndex = interleavedKeyIndex;
        this.maxOpenFileCount = MAX_OPEN_COLUMN_COUNT / layout.columns().size();
        this.fileNames = fileNames;
    }

    /**
     * Writes the window's rows at {@code selection}, which are in key order. May reorder selection.
     *
     * @param rangeRowCounts divides the start of selection into key ranges. No file spans two ranges, and the first
     *     continues the open files.
     */
    void writeRows(Window window, int[] selection, List<Integer> rangeRowCounts) {
        List<FileRows> files = new ArrayList<>();
        for (int rangeIndex = 0, start = 0;
                rangeIndex < rangeRowCounts.size();
                start += rangeRowCounts.get(rangeIndex++)) {
            int rowCount = rangeRowCounts.get(rangeIndex);
            if (rowCount > 0) {
                FileRows range = new FileRows(new FileKey(rangeIndex, SINGLE_PARTITION), start, rowCount);
                files.addAll(interleavedKeyIndex > 0 ? groupByPartition(window, selection, range) : List.of(range));
            }
        }
        for (List<FileRows> group : Lists.partition(files, maxOpenFileCount)) {
            long newFileCount = group.stream()
                    .filter(rows -> !openWriters.containsKey(rows.file))
                    .count();
            if (openWriters.size() + newFileCount > maxOpenFileCount) {
                finishOpenFiles();
            }
            writeFiles(window, selection, group);
        }
    }

    private void writeFiles(Window window, int[] selection, List<FileRows> files) {
        List<BaseFileWriter> writers = new ArrayList<>();
        for (FileRows rows : files) {
            BaseFileWriter writer = openWriters.computeIfAbsent(rows.file, _ -> acquireWriter());
            writer.beginRows(
                    window.getKeyColumns(),
                    selection,
                    rows.start,
                    rows.rowCount,
                    writer.computePageRowCount(window.getAverageRowBytes()));
            writers.add(writer);
        }
        for (int columnIndex = 0; columnIndex < layout.columns().size(); columnIndex++) {
            ColumnBuffer column = window.readColumn(columnIndex);
            for (BaseFileWriter writer : writers) {
                writer.writeColumn(columnIndex, column);
            }
        }
        writers.forEach(BaseFileWriter::endRows);
    }

    private BaseFileWriter acquireWriter() {
        BaseFileWriter writer = idleWriter == null ? new BaseFileWriter(layout, scratch, false) : idleWriter;
        idleWriter = null;
        return writer;
    }

    /** Reorders a range of {@code selection} by partition with a stable counting sort. */
    private List<FileRows> groupByPartition(Window window, int[] selection, FileRows range) {
        int rowCount = range.rowCount;
        int[] rowIndexes = Arrays.copyOfRange(selection, range.start, range.start + rowCount);
        ColumnBuffer column = window.getKeyColumns().get(interleavedKeyIndex);
        boolean isBytes = layout.getType(layout.keyColumnIndexes().get(interleavedKeyIndex))
                .isBytes();
        Map<ScalarValue, Integer> partitionIndexes = new LinkedHashMap<>();
        int[] rowPartitions = new int[rowCount];
        int[] positions = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            ColumnVector value = column.getRow(rowIndexes[index], isBytes);
            rowPartitions[index] =
                    partitionIndexes.computeIfAbsent(Values.getScalar(value, 0), _ -> partitionIndexes.size());
            positions[rowPartitions[index]]++;
        }
        List<FileRows> partitions = new ArrayList<>();
        int start = range.start;
        for (ScalarValue partition : partitionIndexes.keySet()) {
            int partitionRowCount = positions[partitions.size()];
            positions[partitions.size()] = start;
            partitions.add(new FileRows(new FileKey(range.file.rangeIndex, partition), start, partitionRowCount));
            start += partitionRowCount;
        }

        for (int index = 0; index < rowCount; index++) {
            selection[positions[rowPartitions[index]]++] = rowIndexes[index];
        }
        return partitions;
    }

    /** Returns whether the files should be finished before the next window. */
    boolean isFull() {
        long totalBytes = 0;
        long largestBytes = 0;
        for (BaseFileWriter writer : openWriters.values()) {
            totalBytes += writer.getSizeBytes();
            largestBytes = Math.max(largestBytes, writer.getSizeBytes());
        }
        return !finishedFiles.isEmpty() || largestBytes >= targetFileBytes || totalBytes >= MAX_OPEN_BYTES;
    }

    /** Returns the files with every row written since the last call, ordered by key range. */
    List<EncodedFile> finishFiles() {
        finishOpenFiles();
        List<EncodedFile> files = List.copyOf(finishedFiles);
        finishedFiles.clear();
        return files;
    }

    private void finishOpenFiles() {
        for (BaseFileWriter writer : openWriters.values()) {
            finishedFiles.add(writer.finishFile(fileNames.get()));
            idleWriter = writer;
        }
        openWriters.clear();
    }
}
