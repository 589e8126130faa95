package io.mergepool.engine;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.ScanRequest;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the windows of a scan, each segment by itself. The windows of whole keys are in key order. */
final class WindowScan {
    /** Below this fraction of the unclustered keys, reading a range through the key index beats reading every chunk. */
    private static final double MAX_INDEX_SCAN_FRACTION = 0.04;

    private final List<ShardSnapshot> snapshots;
    private final ScanRequest request;
    private final ScanContext context;
    private final ScanBuffers buffers = new ScanBuffers();

    WindowScan(List<ShardSnapshot> snapshots, ScanContext context) {
        this.snapshots = snapshots;
        this.request = context.request;
        this.context = context;
    }

    /** Returns the non-empty windows. {@code hasNext} invalidates the previous window. */
    Iterator<RowWindow> readWindows() {
        Iterator<RowWindow> windows = request.getKeysCount() > 0 ? readKeys() : flatMap(snapshots, this::readRanges);
        return Iterators.filter(windows, window -> window.selectedCount > 0);
    }

    /** Returns the groups of the request's aggregation. */
    Aggregator aggregateRows() {
        TableSchema schema = snapshots.getFirst().schema;
        Aggregator total = new Aggregator(schema, request);
        if (request.getKeysCount() > 0) {
            readKeys().forEachRemaining(window -> total.addRows(window, 0));
            return total;
        }
        BlockAggregation aggregation = new BlockAggregation(total, schema, request);
        for (ShardSnapshot snapshot : snapshots) {
            for (KeyBounds bounds : KeyBounds.fromRequest(request)) {
                long fileRowCount = 0;
                for (Iterator<RowBlock> blocks = readFileBlocks(snapshot, bounds); blocks.hasNext(); ) {
                    RowBlock block = blocks.next();
                    fileRowCount += block.visibleRowCount();
                    aggregation.addBlock(block);
                }
                readClusteredBlocks(snapshot, bounds).forEachRemaining(aggregation::addBlock);
                // After that many file rows, reading every chunk adds little, and searching the index could cost more.
                if (fileRowCount < snapshot.memoryRows.getUnclusteredSequences().countSequences()
                        && shouldReadIndex(snapshot, bounds)) {
                    readIndexedRows(snapshot, bounds).forEachRemaining(window -> total.addRows(window, 0));
                } else {
                    readChunkBlocks(snapshot, bounds).forEachRemaining(aggregation::addBlock);
                }
            }
        }
        return total;
    }

    private static <S, T> Iterator<T> flatMap(List<S> sources, Function<S, Iterator<T>> read) {
        return Iterators.concat(Iterators.transform(sources.iterator(), read::apply));
    }

    private Iterator<RowWindow> readKeys() {
        // Keys ascend, so the few scanners used last hold the pages that the next keys need.
        Map<BaseFile, FileScanner> scanners = new HashMap<>();
        return flatMap(request.getKeysList(), keyString -> {
            byte[] key = keyString.toByteArray();
            for (ShardSnapshot snapshot : snapshots) {
                RowReference row = snapshot.findVisibleRow(key);
                if (row == null) {
                    continue;
                }
                if (row.segment() instanceof BaseFile file) {
                    scanners.keySet().removeIf(other -> Arrays.compareUnsigned(other.maxKey, key) < 0);
                    FileScanner scanner =
                            scanners.computeIfAbsent(file, _ -> new FileScanner(snapshot, file, context, buffers));
                    return Iterators.singletonIterator(scanner.readWindow(row.rowIndex(), row.rowIndex() + 1));
                }
                return Iterators.singletonIterator(((MemoryChunk) row.segment())
                        .selectRow(row.rowIndex(), buffers)
                        .applyPredicates(context.predicates));
            }
            return Collections.emptyIterator();
        });
    }

    private Iterator<RowWindow> readRanges(ShardSnapshot snapshot) {
        return flatMap(
                KeyBounds.fromRequest(request),
                bounds -> Iterators.concat(
                        readPages(readFileBlocks(snapshot, bounds)),
                        readPages(readClusteredBlocks(snapshot, bounds)),
                        shouldReadIndex(snapshot, bounds)
                                ? readIndexedRows(snapshot, bounds)
                                : readPages(readChunkBlocks(snapshot, bounds))));
    }

    private static Iterator<RowWindow> readPages(Iterator<RowBlock> blocks) {
        return Iterators.concat(Iterators.transform(
                blocks, block -> Iterators.transform(block.pages().iterator(), RowBlock.Page::readWindow)));
    }

    private static boolean shouldReadIndex(ShardSnapshot snapshot, KeyBounds bounds) {
        return snapshot.memoryRows.estimateFraction(bounds) < MAX_INDEX_SCAN_FRACTION;
    }

    private Iterator<RowBlock> readFileBlocks(ShardSnapshot snapshot, KeyBounds bounds) {
        return flatMap(
                snapshot.fileSet.runs,
                run -> flatMap(
                        run.findFiles(bounds),
                        file -> new FileScanner(snapshot, file, context, buffers).readBlocks(bounds)));
    }

    private Iterator<RowBlock> readClusteredBlocks(ShardSnapshot snapshot, KeyBounds bounds) {
        return flatMap(snapshot.memoryRows.clusteredRuns, run -> run.readBlocks(snapshot, bounds, context, buffers));
    }

    /** Identifies the chunks from a first one on, and the key bounds that select their rows. */
    private record ChunkBlockId(Object firstChunkIdentity, ByteString startKey, ByteString endKey) {}

    private Iterator<RowBlock> readChunkBlocks(ShardSnapshot snapshot, KeyBounds bounds) {
        Optional<List<ColumnFilter>> keyFilters = bounds.findEquivalentFilters(snapshot.schema);
        List<ColumnPredicate> predicates = Stream.concat(
                        keyFilters.orElse(List.of()).stream()
                                .map(filter -> new ColumnPredicate(filter, snapshot.schema)),
                        context.predicates.stream())
                .toList();
        Map<Long, List<MemoryRows.ChunkSlice>> blockSlices =
                snapshot.memoryRows.getSlices(snapshot.memoryRows.getUnclusteredSequences()).stream()
                        .collect(Collectors.groupingBy(
                                slice -> slice.chunk().firstLocation / RowBlock.TARGET_ROW_COUNT,
                                LinkedHashMap::new,
                                Collectors.toList()));
        return Iterators.transform(
                blockSlices.values().iterator(),
                slices -> new RowBlock(
                        new ChunkBlockId(
                                slices.getFirst().chunk().cacheIdentity,
                                ByteString.copyFrom(bounds.start()),
                                ByteString.copyFrom(bounds.end())),
                        slices.stream()
                                .map(slice ->
                                        createPage(snapshot, slice, predicates, keyFilters.isEmpty() ? bounds : null))
                                .toList()));
    }

    /** @param bounds null if {@code predicates} include them */
    private RowBlock.Page createPage(
            ShardSnapshot snapshot,
            MemoryRows.ChunkSlice slice,
            List<ColumnPredicate> predicates,
            @Nullable KeyBounds bounds) {
        MemoryChunk chunk = slice.chunk();
        return new RowBlock.Page(
                chunk.id, snapshot.readVisibleBits(chunk, 0, slice.startRow(), slice.endRow()), rowBits -> {
                    RowWindow window = RowWindow.selectRows(chunk, rowBits, predicates, false, buffers);
                    if (bounds != null) {
                        filterKeys(chunk, bounds, window);
                    }
                    return window;
                });
    }

    private static void filterKeys(MemoryChunk chunk, KeyBounds bounds, RowWindow window) {
        byte[] keyData = chunk.keyData;
        int keptCount = 0;
        for (int index = 0; index < window.selectedCount; index++) {
            int rowIndex = window.selection[index];
            window.selection[keptCount] = rowIndex;
            keptCount +=
                    bounds.containsKey(keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1)) ? 1 : 0;
        }
        window.selectedCount = keptCount;
    }

    private Iterator<RowWindow> readIndexedRows(ShardSnapshot snapshot, KeyBounds bounds) {
        long[] sequences = MemoryKeyCursor.listSequences(snapshot, bounds);
        return new AbstractIterator<>() {
            private int nextIndex;

            @Override
            protected @Nullable RowWindow computeNext() {
                if (nextIndex == sequences.length) {
                    return endOfData();
                }
                MemoryChunk chunk = snapshot.memoryRows.getChunk(sequences[nextIndex]);
                int[] selection = buffers.getSelection(Math.min(sequences.length, MemoryChunk.ROW_CAPACITY));
                int count = 0;
                while (nextIndex < sequences.length
                        && sequences[nextIndex] < chunk.firstLocation + MemoryChunk.ROW_CAPACITY) {
                    selection[count++] = MemoryChunk.getRowIndex(sequences[nextIndex++]);
                }
                return new RowWindow(chunk, selection, count, buffers).applyPredicates(context.predicates);
            }
        };
    }
}
