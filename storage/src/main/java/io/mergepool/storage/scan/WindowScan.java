package io.mergepool.storage.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.visibility.RowReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
                long sortedRowCount = 0;
                for (Iterator<RowBlock> blocks = readSortedBlocks(snapshot, bounds); blocks.hasNext(); ) {
                    RowBlock block = blocks.next();
                    sortedRowCount += block.getRowCount();
                    aggregation.addBlock(block, snapshot);
                }
                // After that many rows, reading every chunk adds little, and searching the index could cost more.
                if (sortedRowCount
                                < snapshot.memoryRows.getUnclusteredSequences().countSequences()
                        && shouldReadIndex(snapshot, bounds)) {
                    readIndexedRows(snapshot, bounds).forEachRemaining(window -> total.addRows(window, 0));
                } else {
                    ChunkScanner.listBlocks(snapshot, bounds, context, buffers)
                            .forEach(block -> aggregation.addBlock(block, snapshot));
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
                        .applyFilter(context.filter));
            }
            return Collections.emptyIterator();
        });
    }

    private Iterator<RowWindow> readRanges(ShardSnapshot snapshot) {
        return flatMap(
                KeyBounds.fromRequest(request),
                bounds -> Iterators.concat(
                        Iterators.concat(
                                Iterators.transform(readSortedBlocks(snapshot, bounds), RowBlock::readWindows)),
                        shouldReadIndex(snapshot, bounds)
                                ? readIndexedRows(snapshot, bounds)
                                : flatMap(
                                        ChunkScanner.listBlocks(snapshot, bounds, context, buffers),
                                        RowBlock::readWindows)));
    }

    private static boolean shouldReadIndex(ShardSnapshot snapshot, KeyBounds bounds) {
        return snapshot.memoryRows.estimateFraction(bounds) < MAX_INDEX_SCAN_FRACTION;
    }

    /** Returns the rows of base files and clustered runs that are within {@code bounds}. */
    private Iterator<RowBlock> readSortedBlocks(ShardSnapshot snapshot, KeyBounds bounds) {
        return Iterators.concat(
                flatMap(
                        snapshot.fileSet.runs,
                        run -> flatMap(
                                run.findFiles(bounds),
                                file -> new FileScanner(snapshot, file, context, buffers)
                                        .listBlocks(bounds)
                                        .iterator())),
                flatMap(
                        snapshot.memoryRows.clusteredRuns,
                        run -> new ClusteredScanner(snapshot, run, context, buffers)
                                .listBlocks(bounds)
                                .iterator()));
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
                return new RowWindow(chunk, selection, count, buffers).applyFilter(context.filter);
            }
        };
    }
}
