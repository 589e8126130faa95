package io.mergepool.storage.memtable;

import io.mergepool.format.key.PartitionRanges;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Hides the in-memory rows of some partitions, in one pass over the partition column. */
final class PartitionDeleter {
    private final Memtable rows;
    private final PartitionRange range;
    private final PartitionRanges ranges;
    private final int columnIndex;
    private final ScanBuffers buffers = new ScanBuffers();

    /** No snapshot may have {@code rows} yet. */
    PartitionDeleter(Memtable rows, PartitionRange range) {
        this.rows = rows;
        this.range = range;
        this.ranges = new PartitionRanges(rows.schema);
        this.columnIndex = rows.schema.partitionColumnIndex().orElseThrow();
    }

    void deleteRows() {
        rows.clusteredRuns.forEach(this::deleteClusteredRows);
        for (Memtable.ChunkSlice slice : rows.getSlices(rows.getUnclusteredSequences())) {
            visitDroppedRows(slice.chunk(), slice.startRow(), slice.endRow(), slice.chunk()::hideRow);
        }
    }

    private void deleteClusteredRows(ClusteredRun run) {
        ClusteredRows clustered = run.rows();
        BitSet droppedRows = new BitSet(clustered.rowCount);
        for (int startRow = 0; startRow < clustered.rowCount; startRow += ClusteredRows.PAGE_ROW_COUNT) {
            int pageStartRow = startRow;
            visitDroppedRows(
                    clustered.getPage(startRow / ClusteredRows.PAGE_ROW_COUNT),
                    0,
                    Math.min(ClusteredRows.PAGE_ROW_COUNT, clustered.rowCount - startRow),
                    rowInPage -> droppedRows.set(pageStartRow + rowInPage));
        }
        for (Memtable.ChunkSlice slice : rows.getSlices(run.index().startSequence, run.index().endSequence)) {
            MemoryChunk chunk = slice.chunk();
            for (int rowIndex = slice.startRow(); rowIndex < slice.endRow(); rowIndex++) {
                if (chunk.isVisible(rowIndex)
                        && droppedRows.get((int) (chunk.getClusteredLocation(rowIndex) - clustered.firstLocation))) {
                    chunk.hideRow(rowIndex);
                }
            }
        }
    }

    private void visitDroppedRows(IntFunction<ColumnPage> page, int startRow, int endRow, IntConsumer visitor) {
        int[] rowIndexes = new int[endRow - startRow];
        Arrays.setAll(rowIndexes, index -> startRow + index);
        ranges
                .selectRows(
                        range,
                        page.apply(columnIndex).gatherRows(rowIndexes, rowIndexes.length, buffers),
                        rowIndexes.length)
                .stream()
                .forEach(index -> visitor.accept(startRow + index));
    }
}
