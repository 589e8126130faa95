package io.mergepool.storage.visibility;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.key.PartitionRanges.Overlap;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.Versioning;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.memtable.MemoryChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Finds the rows and files of partitions. Statistics decide most pages without a read. Methods may block. */
public final class PartitionVisibility {
    private PartitionVisibility() {}

    /** Returns the rows of delta files with those of {@code dropped} partitions turned into tombstones without a version. */
    public static RowBatch markDroppedRows(
            TableSchema schema, DroppedPartitions dropped, RowBatch rows, long firstSequence) {
        ColumnVector column = rows.columns().get(schema.partitionColumnIndex().orElseThrow());
        boolean[] droppedFlags = new boolean[rows.rowCount()];
        boolean[] tombstones = new boolean[rows.rowCount()];
        for (int rowIndex = 0; rowIndex < tombstones.length; rowIndex++) {
            droppedFlags[rowIndex] = dropped.containsRow(column, rowIndex, firstSequence + rowIndex);
            tombstones[rowIndex] = droppedFlags[rowIndex] || rows.isTombstone(rowIndex);
        }
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        Versioning versioning = schema.versioning();
        if (versioning != null) {
            columns.set(
                    versioning.getColumnIndex(),
                    new LongVector(((LongVector) columns.get(versioning.getColumnIndex())).values(), droppedFlags));
        }
        return new RowBatch(rows.rowCount(), columns, tombstones);
    }

    /** Returns the rows of one page, relative to its start, that the file's partition tombstones delete. */
    static BitSet findDroppedRows(BaseFile file, int pageIndex) {
        BitSet rows = new BitSet();
        DroppedPartitions dropped = DroppedPartitions.fromFiles(file.schema, List.of(file.metadata));
        if (dropped != null) {
            int columnIndex = file.schema.partitionColumnIndex().orElseThrow();
            ColumnStatistics statistics =
                    file.readWithRetry(() -> file.reader.getPageStatistics(columnIndex, pageIndex));
            Overlap overlap = dropped.computeOverlap(statistics.min(), statistics.max());
            if (overlap == Overlap.SOME) {
                IntStream.range(0, file.getPageRowCount(pageIndex))
                        .filter(readPage(file, pageIndex, dropped))
                        .forEach(rows::set);
            } else if (overlap == Overlap.ALL) {
                rows.set(0, file.getPageRowCount(pageIndex));
            }
        }
        return rows;
    }

    private static IntPredicate readPage(BaseFile file, int pageIndex, DroppedPartitions dropped) {
        int columnIndex = file.schema.partitionColumnIndex().orElseThrow();
        if (file.schema.columns().get(columnIndex).type().isBytes()) {
            BytesVector keys = file.readWithRetry(() ->
                    file.reader.readKeys(file.reader.getPageStartRow(pageIndex), file.getPageRowCount(pageIndex)));
            return rowIndex -> dropped.containsKey(keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex));
        }
        LongVector values = new LongVector(file.readLongPage(columnIndex, pageIndex), null);
        return rowIndex -> dropped.containsRow(values, rowIndex, file.metadata.getMaxSequence());
    }

    /** Returns whether the tombstones of {@code delta} cover all its rows. Starts at the newest row, because the oldest partitions are usually dropped first. */
    public static boolean hasOnlyDroppedRows(ShardSnapshot snapshot, FileMetadata delta) {
        if (delta.getDroppedPartitionsCount() == 0
                || !snapshot.memoryRows.sequences.containsRange(delta.getMinSequence(), delta.getMaxSequence() + 1)) {
            return false;
        }
        DroppedPartitions dropped =
                Objects.requireNonNull(DroppedPartitions.fromFiles(snapshot.schema, List.of(delta)));
        for (long sequence = delta.getMaxSequence(); sequence >= delta.getMinSequence(); sequence--) {
            MemoryChunk chunk = snapshot.memoryRows.getChunk(sequence);
            int rowIndex = MemoryChunk.getRowIndex(sequence);
            if (!dropped.containsKey(
                    chunk.keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1), sequence)) {
                return false;
            }
        }
        return true;
    }

    /** Returns, by name, how each base file of {@code snapshot} overlaps {@code range}. */
    public static Map<String, Overlap> computeFileOverlaps(ShardSnapshot snapshot, PartitionRange range) {
        Map<String, Overlap> overlaps = new HashMap<>();
        snapshot.fileSet.files.forEach(file -> overlaps.put(file.metadata.getName(), computeOverlap(file, range)));
        return overlaps;
    }

    private static Overlap computeOverlap(BaseFile file, PartitionRange range) {
        PartitionRanges ranges = new PartitionRanges(file.schema);
        int columnIndex = file.schema.partitionColumnIndex().orElseThrow();
        return IntStream.range(0, file.reader.getRowGroupCount())
                .mapToObj(groupIndex ->
                        file.readWithRetry(() -> file.reader.getRowGroupStatistics(columnIndex, groupIndex)))
                .map(statistics -> ranges.computeOverlap(range, statistics.min(), statistics.max()))
                .reduce((left, right) -> left == right ? left : Overlap.SOME)
                .orElse(Overlap.SOME);
    }

    /**
     * Replaces {@code file}, which no snapshot has yet, with a copy in which the rows of its partition tombstones are hidden. The copy
     * lacks the tombstones that cover none of its rows, because each would cause a rewrite. Closes {@code file} unless it fails.
     */
    public static BaseFile applyTombstones(BaseFile file, int fileNumber) {
        List<PartitionTombstone> tombstones = file.metadata.getDroppedPartitionsList().stream()
                .filter(tombstone -> computeOverlap(file, tombstone.getPartitions()) != Overlap.NONE)
                .toList();
        for (int pageIndex = 0; pageIndex < file.reader.getPageCount() && !tombstones.isEmpty(); pageIndex++) {
            int startRow = file.reader.getPageStartRow(pageIndex);
            findDroppedRows(file, pageIndex).stream().forEach(rowInPage -> file.hideRow(startRow + rowInPage));
        }
        BaseFile copy = file.createCopy(
                file.metadata.toBuilder()
                        .clearDroppedPartitions()
                        .addAllDroppedPartitions(tombstones)
                        .build(),
                file.schema,
                fileNumber);
        copy.copyVisibleBits(file);
        file.close();
        return copy;
    }
}
