package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads unclustered in-memory rows in arrival order for one scan. Row 0 has the sequence {@code firstSequence}. */
final class ChunkScanner implements RowSource {
    private final ShardSnapshot snapshot;
    private final long firstSequence;
    private final PageFilter filter;
    private final KeyBounds bounds;

    /** Whether the bounds involve more than a fixed-width first key column. */
    private final boolean comparesKeys;

    private final ScanBuffers buffers;

    /** Identifies the rows from one row of a chunk on, and the key bounds that select among them. */
    private record BlockId(Object chunkIdentity, int startRow, ByteString startKey, ByteString endKey) {}

    private ChunkScanner(
            ShardSnapshot snapshot, long firstSequence, PageFilter filter, KeyBounds bounds, ScanBuffers buffers) {
        this.snapshot = snapshot;
        this.firstSequence = firstSequence;
        this.filter = filter;
        this.comparesKeys = !bounds.isFirstColumnRange(snapshot.schema);
        this.bounds = bounds;
        this.buffers = buffers;
    }

    /** Returns blocks that have all the unclustered rows, and select those within {@code bounds}. */
    static List<RowBlock> listBlocks(
            ShardSnapshot snapshot, KeyBounds bounds, ScanContext context, ScanBuffers buffers) {
        SequenceRanges sequences = snapshot.memoryRows.getUnclusteredSequences();
        List<RowBlock> blocks = new ArrayList<>();
        for (int rangeIndex = 0; rangeIndex < sequences.getRangeCount(); rangeIndex++) {
            for (long start = sequences.getStart(rangeIndex), end; start < sequences.getEnd(rangeIndex); start = end) {
                int startRow = (int) (start % RowBlock.TARGET_ROW_COUNT);
                long firstSequence = start - startRow;
                end = Math.min(sequences.getEnd(rangeIndex), firstSequence + RowBlock.TARGET_ROW_COUNT);
                blocks.add(new RowBlock(
                        new BlockId(
                                snapshot.memoryRows.getChunk(start).cacheIdentity,
                                startRow,
                                ByteString.copyFrom(bounds.start()),
                                ByteString.copyFrom(bounds.end())),
                        new ChunkScanner(snapshot, firstSequence, context.filter, bounds, buffers),
                        startRow,
                        (int) (end - firstSequence)));
            }
        }
        return blocks;
    }

    @Override
    public void readBounds(int pageIndex, int columnIndex, LongConsumer consumer) {
        getChunk(pageIndex).apply(columnIndex).readBounds(consumer);
    }

    @Override
    public ShardSnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public RowSource withContext(ScanContext otherContext) {
        return new ChunkScanner(snapshot, firstSequence, otherContext.filter, bounds, otherContext.buffers);
    }

    private MemoryChunk getChunk(int pageIndex) {
        return snapshot.memoryRows.getChunk(firstSequence + getPageStartRow(pageIndex));
    }

    @Override
    public int findPageOfRow(int rowIndex) {
        return rowIndex / MemoryChunk.ROW_CAPACITY;
    }

    @Override
    public int getPageStartRow(int pageIndex) {
        return pageIndex * MemoryChunk.ROW_CAPACITY;
    }

    @Override
    public long[] readVisibleBits(int pageIndex, int startRow, int endRow) {
        int pageStartRow = getPageStartRow(pageIndex);
        return snapshot.readVisibleBits(getChunk(pageIndex), 0, startRow - pageStartRow, endRow - pageStartRow);
    }

    @Override
    public RowWindow selectRows(int pageIndex, long[] rowBits) {
        MemoryChunk chunk = getChunk(pageIndex);
        if (bounds.start().length + bounds.end().length > 0) {
            filterKeys(chunk, rowBits);
        }
        return filter.startPage(null, 0)
                ? RowWindow.selectRows(chunk, rowBits, filter, false, buffers)
                : RowWindow.createEmpty(buffers);
    }

    @Override
    public RowWindow selectRows(int pageIndex, int[] rowsInPage) {
        MemoryChunk chunk = getChunk(pageIndex);
        int keptCount = 0;
        for (int rowIndex : rowsInPage) {
            rowsInPage[keptCount] = rowIndex;
            keptCount += containsKey(chunk, rowIndex) ? 1 : 0;
        }
        return new RowWindow(chunk, rowsInPage, keptCount, buffers).applyFilter(filter);
    }

    private void filterKeys(MemoryChunk chunk, long[] rowBits) {
        if (!comparesKeys
                && chunk.apply(snapshot.schema.keyColumnIndexes().getFirst()) instanceof PackedColumn firstColumn) {
            bounds.filterFirstColumn(firstColumn, rowBits);
            return;
        }
        for (int wordIndex = 0; wordIndex < rowBits.length; wordIndex++) {
            for (long word = rowBits[wordIndex]; word != 0; word &= word - 1) {
                if (!containsKey(chunk, (wordIndex << 6) + Long.numberOfTrailingZeros(word))) {
                    rowBits[wordIndex] ^= Long.lowestOneBit(word);
                }
            }
        }
    }

    private boolean containsKey(MemoryChunk chunk, int rowIndex) {
        return bounds.containsKey(chunk.keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1));
    }

    @Override
    public long getFirstLocation() {
        return firstSequence;
    }
}
