package io.mergepool.merge;

import com.google.common.collect.Lists;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that a merge is writing. There is one for each key range of the window, unless files are split by a
 * partition column that is not the first key column: partitions then interleave in key order, and each of a few {@link
 * PartitionGroups} has its own.
 */
final class OutputFiles {
    /** Bounds the memory of all open files together, and so the size of a file. */
    static final long MAX_OPEN_BYTES = 96 << 20;

    /** The files of interleaved partitions overlap, and a key lookup or an ordered scan consults each. */
    static final int MAX_PARTITION_GROUP_COUNT = 8;

    /**
     * Bounds the number of groups times the size of a row. A later merge holds a page and all page keys of each overlapping
     * file, and its grant has two keys of each.
     */
    private static final int MAX_GROUP_ROW_BYTES = 512 << 10;

    /** Bounds the number of open files times their column count. */
    private static final int MAX_OPEN_COLUMN_COUNT = 4096;

    /** Bounds the pages times columns of all open files. Their metadata, unlike their values, does not compress. */
    private static final int MAX_OPEN_COLUMN_PAGE_COUNT = 1 << 19;

    /** Identifies an open file: a key range of the window, and a group of partitions. */
    private record FileKey(int rangeIndex, int groupIndex) {}

    private record OpenFile(BaseFileWriter writer, RowSizeSampler sampler) {}

    /** The rows of one window at {@code selection[start, start + rowCount)}. */
    private record FileRows(FileKey file, int start, int rowCount) {}

    private final BaseFileLayout layout;
    private final TableSchema schema;
    private final PageScratch scratch;
    private final long targetFileBytes;
    private final int interleavedKeyIndex;
    private final int maxGroupCount;
    private final int maxOpenFileCount;
    private final Supplier<String> fileNames;
    private final Map<FileKey, OpenFile> openFiles = new LinkedHashMap<>();
    private final List<EncodedFile> finishedFiles = new ArrayList<>();
    /** Kept for its buffers. */
    private @Nullable BaseFileWriter idleWriter;

    /** The groups of the open files. */
    private @Nullable PartitionGroups partitionGroups;

    /**
     * @param interleavedKeyIndex the partition column's index in the key, or 0 or -1 to write one file at a time
     * @param maxGroupCount how many files of interleaved partitions the job's size justifies
     */
    OutputFiles(
            TableSchema schema,
            PageScratch scratch,
            long targetFileBytes,
            int interleavedKeyIndex,
            long maxGroupCount,
            Supplier<String> fileNames) {
        this.schema = schema;
        this.layout = BaseFileLayout.create(schema);
        this.scratch = scratch;
        this.targetFileBytes = targetFileBytes;
        this.interleavedKeyIndex = interleavedKeyIndex;
        this.maxOpenFileCount = MAX_OPEN_COLUMN_COUNT / layout.columns().size();
        this.maxGroupCount = interleavedKeyIndex > 0
                ? Math.clamp(maxGroupCount, 1, Math.min(MAX_PARTITION_GROUP_COUNT, maxOpenFileCount))
                : 1;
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
                FileRows range = new FileRows(new FileKey(rangeIndex, 0), start, rowCount);
                files.addAll(maxGroupCount > 1 ? groupByPartition(window, selection, range) : List.of(range));
            }
        }
        for (List<FileRows> group : Lists.partition(files, maxOpenFileCount)) {
            long newFileCount = group.stream()
                    .filter(rows -> !openFiles.containsKey(rows.file))
                    .count();
            if (openFiles.size() + newFileCount > maxOpenFileCount) {
                finishOpenFiles();
            }
            writeFiles(window, selection, group);
        }
    }

    private void writeFiles(Window window, int[] selection, List<FileRows> files) {
        long pageRowCount =
                BaseFileWriter.computePageBytes(layout.columns().size()) / Math.max(1, window.getAverageRowBytes());
        int[] rowBytes = window.measureUnevenRows(pageRowCount);
        Map<FileRows, OpenFile> outputs = new LinkedHashMap<>();
        for (FileRows rows : files) {
            OpenFile file = openFiles.computeIfAbsent(
                    rows.file,
                    _ -> new OpenFile(
                            acquireWriter(), new RowSizeSampler(layout.columns().size())));
            file.writer.beginRows(window.getKeyColumns(), selection, rows.start, rows.rowCount, pageRowCount, rowBytes);
            outputs.put(rows, file);
        }
        boolean hasTombstones = files.stream()
                .flatMapToInt(rows -> Arrays.stream(selection, rows.start, rows.start + rows.rowCount))
                .anyMatch(rowIndex -> window.getDeletedFlags()[rowIndex] != 0);
        for (int index = 0; index < layout.columns().size(); index++) {
            int columnIndex = index;
            ColumnBuffer column = window.readColumn(columnIndex);
            // An ingested tombstone may have values, which no statement could erase.
            if (hasTombstones
                    && layout.columns().get(columnIndex).isNullable()
                    && !schema.isVersionColumn(columnIndex)) {
                column.clearRows(window.getDeletedFlags());
            }
            outputs.forEach((rows, file) -> {
                file.writer.writeColumn(columnIndex, column);
                if (layout.getType(columnIndex).isBytes()) {
                    file.sampler.addColumn(column, selection, rows.start, rows.rowCount);
                }
            });
        }
        outputs.forEach((rows, file) -> {
            file.writer.endRows();
            file.sampler.endBatch(rows.rowCount);
        });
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
        if (partitionGroups == null) {
            int groupCount =
                    Math.clamp(MAX_GROUP_ROW_BYTES / Math.max(1, window.getAverageRowBytes()), 1, maxGroupCount);
            partitionGroups = new PartitionGroups(column, isBytes, rowIndexes, rowCount, groupCount);
        }
        int[] rowGroups = new int[rowCount];
        int[] positions = new int[partitionGroups.getGroupCount()];
        for (int index = 0; index < rowCount; index++) {
            rowGroups[index] = partitionGroups.findGroup(column, rowIndexes[index]);
            positions[rowGroups[index]]++;
        }
        List<FileRows> partitions = new ArrayList<>();
        for (int groupIndex = 0, start = range.start; groupIndex < positions.length; groupIndex++) {
            int groupRowCount = positions[groupIndex];
            positions[groupIndex] = start;
            if (groupRowCount > 0) {
                partitions.add(new FileRows(new FileKey(range.file.rangeIndex, groupIndex), start, groupRowCount));
            }
            start += groupRowCount;
        }
        for (int index = 0; index < rowCount; index++) {
            selection[positions[rowGroups[index]]++] = rowIndexes[index];
        }
        return partitions;
    }

    long getOpenBytes() {
        return openFiles.values().stream()
                .mapToLong(file -> file.writer.getSizeBytes())
                .sum();
    }

    /** Returns whether the files should be finished before the next window. */
    boolean isFull() {
        return !finishedFiles.isEmpty()
                || getOpenBytes() >= MAX_OPEN_BYTES
                || openFiles.values().stream()
                                .mapToLong(file -> file.writer.countColumnPages())
                                .sum()
                        >= MAX_OPEN_COLUMN_PAGE_COUNT
                || openFiles.values().stream().anyMatch(file -> file.writer.getSizeBytes() >= targetFileBytes);
    }

    /** Returns the files with every row written since the last call, ordered by key range. */
    List<EncodedFile> finishFiles() {
        finishOpenFiles();
        List<EncodedFile> files = List.copyOf(finishedFiles);
        finishedFiles.clear();
        return files;
    }

    private void finishOpenFiles() {
        for (OpenFile file : openFiles.values()) {
            EncodedFile encoded = file.writer.finishFile(fileNames.get());
            finishedFiles.add(new EncodedFile(
                    encoded.data(),
                    encoded.metadata().toBuilder()
                            .addAllSizeSampleRows(file.sampler.getSampledRows())
                            .setAreTombstonesCleared(true)
                            .build()));
            idleWriter = file.writer;
        }
        openFiles.clear();
        partitionGroups = null;
    }
}
