package io.mergepool.storage.memtable;

import com.google.common.primitives.ImmutableIntArray;
import io.mergepool.format.ColumnType;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.CursorHeap;
import io.mergepool.storage.scan.KeyCursor;
import io.mergepool.storage.scan.ScatteredRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the visible rows of consecutive chunks to {@link ClusteredRows}, while the shard takes writes and installs.
 * For one thread.
 */
public final class ClusteringJob {
    /** The rows that are decoded at once, which limits the memory for long strings. */
    private static final int SLICE_ROW_COUNT = 256;

    /** Multiples of the chunk capacity. */
    final long startSequence;

    public final long endSequence;

    private final Memtable source;
    private final List<ColumnType> columnTypes;
    private final long maxMemoryBytes;
    private final CursorHeap<InputCursor> heap;

    /** For each chunk that has rows: those that were copied, and their indexes in the result. */
    private final long[][] selectedBits;

    private final int[][] clusteredRowIndexes;

    private final ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
    private final List<ColumnPage[]> pages = new ArrayList<>();
    private final @Nullable MemoryColumn[] previousColumns;
    private int rowCount;
    private long memoryBytes;

    /** The highest of any chunk, since key order may bring the widest rows together. */
    private int averageRowBytes;

    /** @param maxMemoryBytes the size of the result beyond which the job fails */
    ClusteringJob(Memtable source, long startSequence, long endSequence, long maxMemoryBytes) {
        this.source = source;
        this.startSequence = startSequence;
        this.endSequence = endSequence;
        this.maxMemoryBytes = maxMemoryBytes;
        this.columnTypes = source.schema.getColumnTypes();
        this.previousColumns = new MemoryColumn[columnTypes.size()];
        this.selectedBits = new long[getChunkIndex(endSequence)][];
        this.clusteredRowIndexes = new int[selectedBits.length][];
        for (Memtable.ChunkSlice slice : source.getSlices(startSequence, endSequence)) {
            int chunkIndex = getChunkIndex(slice.chunk().firstLocation);
            averageRowBytes = Math.max(averageRowBytes, slice.chunk().getAverageRowBytes());
            selectedBits[chunkIndex] = new long[slice.chunk().visibleBits.length];
            clusteredRowIndexes[chunkIndex] = new int[MemoryChunk.ROW_CAPACITY];
        }
        this.heap = new CursorHeap<>(source.listAllRuns().stream()
                .filter(run -> run.startSequence < endSequence && run.endSequence > startSequence)
                .map(InputCursor::new)
                .toList());
    }

    private int getChunkIndex(long sequence) {
        return Math.toIntExact((sequence - startSequence) >>> MemoryChunk.ROW_BITS);
    }

    /** Reads the rows of one run that are in the job's range and still visible. */
    private final class InputCursor extends KeyCursor {
        private final MemoryRun run;
        private int nextIndex;
        long sequence;

        InputCursor(MemoryRun run) {
            this.run = run;
        }

        @Override
        public boolean advanceRow() {
            while (nextIndex < run.getRowCount()) {
                sequence = run.getSequence(nextIndex++);
                if (sequence >= startSequence
                        && sequence < endSequence
                        && source.getChunk(sequence).isVisible(MemoryChunk.getRowIndex(sequence))) {
                    source.readKey(sequence, this);
                    return true;
                }
            }
            return false;
        }
    }

    /**
     * Copies every row, and calls {@code pause} between short steps. Returns false if the result is too large, as when long
     * strings repeat in arrival order but not in key order.
     */
    public boolean copyRows(Runnable pause) {
        for (ScatteredRows rows = selectPageRows(pause); rows.getRowCount() > 0; rows = selectPageRows(pause)) {
            if (!copyPage(rows, pause)) {
                return false;
            }
        }
        return true;
    }

    private ScatteredRows selectPageRows(Runnable pause) {
        ScatteredRows rows = new ScatteredRows();
        while (rows.getRowCount() < ClusteredRows.PAGE_ROW_COUNT) {
            InputCursor cursor = heap.advanceRow();
            if (cursor == null) {
                break;
            }
            int chunkIndex = getChunkIndex(cursor.sequence);
            int rowIndex = MemoryChunk.getRowIndex(cursor.sequence);
            selectedBits[chunkIndex][rowIndex >>> 6] |= 1L << rowIndex;
            clusteredRowIndexes[chunkIndex][rowIndex] = rowCount++;
            offsets.add((int) (cursor.sequence - startSequence));
            rows.addRow(source, cursor.sequence);
            if (rowCount % SLICE_ROW_COUNT == 0) {
                pause.run();
            }
        }
        return rows;
    }

    private boolean copyPage(ScatteredRows rows, Runnable pause) {
        ColumnPage[] columnPages = new ColumnPage[columnTypes.size()];
        for (int columnIndex = 0; columnIndex < columnPages.length; columnIndex++) {
            boolean isBytes = columnTypes.get(columnIndex).isBytes();
            MemoryColumn column = new MemoryColumn(isBytes, rows.getRowCount(), previousColumns[columnIndex]);
            for (int start = 0; start < rows.getRowCount(); start += SLICE_ROW_COUNT) {
                int count = Math.min(SLICE_ROW_COUNT, rows.getRowCount() - start);
                column.appendRows(rows.readColumn(columnIndex, isBytes, start, count), 0, start, count);
                if (memoryBytes + column.getDataLength() > maxMemoryBytes) {
                    return false;
                }
            }
            MemoryColumn.SealedPage sealed = column.sealPage();
            columnPages[columnIndex] = sealed.page();
            memoryBytes += sealed.memoryBytes();
            previousColumns[columnIndex] = column;
            pause.run();
        }
        pages.add(columnPages);
        return true;
    }

    /** Returns the run of the copied rows, as the version that the job read would have it. */
    public ClusteredRun createRun() {
        return new ClusteredRun(
                new MemoryRun(startSequence, endSequence, offsets.build().toArray()),
                new ClusteredRows(source.schema, pages, rowCount, memoryBytes, averageRowBytes),
                source.sequences.intersectRange(startSequence, endSequence).countSequences(),
                null);
    }

    /**
     * Returns the replacement of a chunk of the latest version, and hides in {@code rows} those of its rows that were
     * hidden since they were copied. No write may be published meanwhile.
     */
    MemoryChunk replaceChunk(MemoryChunk chunk, ClusteredRows rows) {
        long[] copiedBits = selectedBits[getChunkIndex(chunk.firstLocation)];
        int[] rowIndexes = clusteredRowIndexes[getChunkIndex(chunk.firstLocation)];
        for (int wordIndex = 0; wordIndex < copiedBits.length; wordIndex++) {
            for (long bits = copiedBits[wordIndex] & ~chunk.visibleBits[wordIndex]; bits != 0; bits &= bits - 1) {
                rows.hideRow(rowIndexes[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits)]);
            }
        }
        return new MemoryChunk(chunk, rows, rowIndexes);
    }
}
