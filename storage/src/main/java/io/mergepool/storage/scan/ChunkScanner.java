package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads unclustered in-memory rows in arrival order for one scan. Row 0 has the sequence {@code firstSequence}. */
final class ChunkScanner implements RowSource {
    private final ShardSnapshot snapshot;
    private final long firstSequence;
    private final List<ColumnPredicate> predicates;
    private final @Nullable KeyBounds bounds;
    private final ScanBuffers buffers;

    /** Identifies the rows from one row of a chunk on, and the key bounds that select among them. */
    private record BlockId(Object chunkIdentity, int startRow, ByteString startKey, ByteString endKey) {}

    /** @param bounds null if {@code predicates} include them */
    private ChunkScanner(
            ShardSnapshot snapshot,
            long firstSequence,
            List<ColumnPredicate> predicates,
            @Nullable KeyBounds bounds,
            ScanBuffers buffers) {
        this.snapshot = snapshot;
        this.firstSequence = firstSequence;
        this.predicates = predicates;
        this.bounds = bounds;
        this.buffers = buffers;
    }

    /** Returns blocks that have all the unclustered rows, and select those within {@code bounds}. */
    static List<RowBlock> listBlocks(
            ShardSnapshot snapshot, KeyBounds bounds, ScanContext context, ScanBuffers buffers) {
        Optional<List<ColumnFilter>> keyFilters = bounds.findEquivalentFilters(snapshot.schema);
        List<ColumnPredicate> predicates = Stream.concat(
                        keyFilters.orElse(List.of()).stream()
                                .map(filter -> new ColumnPredicate(filter, snapshot.schema)),
                        context.predicates.stream())
                .toList();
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
                        new ChunkScanner(
                                snapshot, firstSequence, predicates, keyFilters.isEmpty() ? bounds : null, buffers),
                        startRow,
                        (int) (end - firstSequence)));
            }
        }
        return blocks;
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
        return filterKeys(chunk, RowWindow.selectRows(chunk, rowBits, predicates, false, buffers));
    }

    @Override
    public RowWindow selectRows(int pageIndex, int[] rowsInPage) {
        MemoryChunk chunk = getChunk(pageIndex);
        return filterKeys(
                chunk, new RowWindow(chunk, rowsInPage, rowsInPage.length, buffers).applyPredicates(predicates));
    }

    private RowWindow filterKeys(MemoryChunk chunk, RowWindow window) {
        if (bounds == null) {
            return window;
        }
        byte[] keyData = chunk.keyData;
        int keptCount = 0;
        for (int index = 0; index < window.selectedCount; index++) {
            int rowIndex = window.selection[index];
            window.selection[keptCount] = rowIndex;
            keptCount +=
                    bounds.containsKey(keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1)) ? 1 : 0;
        }
        window.selectedCount = keptCount;
        return window;
    }

    @Override
    public long getFirstLocation() {
        return firstSequence;
    }
}
