package io.mergepool.storage.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.memtable.ClusteredRun;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.visibility.RowReference;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides the keys or key ranges of a request into splits. */
public final class ScanSplits {
    /** Below this fraction of the unclustered keys, reading a range through the key index beats reading every chunk. */
    private static final double MAX_INDEX_SCAN_FRACTION = 0.04;

    private static final int KEYS_PER_SPLIT = 1024;

    /** A block, its id and its scanner. */
    private static final long SPLIT_BYTES = 256;

    private ScanSplits() {}

    /** May block to search files for the bounds. The splits of whole keys, and their windows, are in key order. */
    public static List<ScanSplit> listSplits(List<ShardSnapshot> snapshots, ScanRequest request) {
        return listSplits(snapshots, request, _ -> {});
    }

    /** @param reserveBytes receives the heap size of the splits as they are listed, and may throw. Each range has splits in each shard */
    public static List<ScanSplit> listSplits(
            List<ShardSnapshot> snapshots, ScanRequest request, LongConsumer reserveBytes) {
        return listSplits(snapshots, request, null, reserveBytes);
    }

    /** @param cacheMemory for a {@link KeyedRowCache}. Unless it is null, the splits must be read one after another */
    static List<ScanSplit> listSplits(
            List<ShardSnapshot> snapshots,
            ScanRequest request,
            @Nullable MemoryReservation cacheMemory,
            LongConsumer reserveBytes) {
        List<ScanSplit> splits = new ArrayList<>();
        if (request.getKeysCount() > 0) {
            Lists.partition(request.getKeysList(), KEYS_PER_SPLIT)
                    .forEach(keys -> splits.add(new KeySplit(snapshots, keys, cacheMemory)));
            return splits;
        }
        ScanContext context = new ScanContext(request, PageFilter.NONE, null, false, _ -> {});
        for (KeyBounds bounds : KeyBounds.fromRequest(request)) {
            for (ShardSnapshot snapshot : snapshots) {
                for (ScanSplit split : listRangeSplits(snapshot, bounds, context)) {
                    if (split.getRowCount() > 0) {
                        reserveBytes.accept(estimateSizeBytes(split, bounds));
                        splits.add(split);
                    }
                }
            }
        }
        return splits;
    }

    private static long estimateSizeBytes(ScanSplit split, KeyBounds bounds) {
        return SPLIT_BYTES
                + (split instanceof SequenceSplit
                        ? (long) Long.BYTES * split.getRowCount()
                        : (long) bounds.start().length + bounds.end().length);
    }

    private static List<ScanSplit> listRangeSplits(ShardSnapshot snapshot, KeyBounds bounds, ScanContext context) {
        List<ScanSplit> splits = new ArrayList<>();
        for (SortedRun run : snapshot.fileSet.runs) {
            for (BaseFile file : run.findFiles(bounds)) {
                splits.addAll(new FileScanner(snapshot, file, context, context.buffers).listBlocks(bounds));
            }
        }
        for (ClusteredRun run : snapshot.memoryRows.clusteredRuns) {
            splits.addAll(new ClusteredScanner(snapshot, run, context, context.buffers).listBlocks(bounds));
        }
        long sortedRowCount = splits.stream().mapToLong(ScanSplit::getRowCount).sum();
        // After that many rows, reading every chunk adds little, and searching the index could cost more.
        if (sortedRowCount < snapshot.memoryRows.getUnclusteredSequences().countSequences()
                && snapshot.memoryRows.estimateFraction(bounds) < MAX_INDEX_SCAN_FRACTION) {
            splits.add(new SequenceSplit(snapshot, MemoryKeyCursor.listSequences(snapshot, bounds)));
        } else {
            splits.addAll(ChunkScanner.listBlocks(snapshot, bounds, context, context.buffers));
        }
        return splits;
    }

    private record KeySplit(
            List<ShardSnapshot> snapshots,
            List<ByteString> keys,
            @Nullable MemoryReservation cacheMemory) implements ScanSplit {
        @Override
        public int getRowCount() {
            return keys.size();
        }

        @Override
        public Iterator<RowWindow> readWindows(ScanContext context) {
            KeyedRowCache cache = cacheMemory == null || keys.size() == 1 ? null : new KeyedRowCache(keys, cacheMemory);
            return Iterators.transform(
                    IntStream.range(0, keys.size()).iterator(), keyIndex -> readKey(keyIndex, cache, context));
        }

        private RowWindow readKey(int keyIndex, @Nullable KeyedRowCache cache, ScanContext context) {
            byte[] key = keys.get(keyIndex).toByteArray();
            for (ShardSnapshot snapshot : snapshots) {
                RowReference row = snapshot.findVisibleRow(key);
                if (row != null && row.segment() instanceof BaseFile file) {
                    FileScanner.RowReader reader =
                            cache == null ? file::readRows : cache.getReader(keyIndex, file, row.rowIndex());
                    return new FileScanner(snapshot, file, context, context.buffers, reader)
                            .readWindow(row.rowIndex(), row.rowIndex() + 1);
                }
                if (row != null) {
                    return ((MemoryChunk) row.segment())
                            .selectRow(row.rowIndex(), context.buffers)
                            .applyFilter(context.filter);
                }
            }
            return RowWindow.createEmpty(context.buffers);
        }
    }

    /** Visible in-memory rows, by ascending sequence. */
    @SuppressWarnings("ArrayRecordComponent")
    private record SequenceSplit(ShardSnapshot snapshot, long[] sequences) implements ScanSplit {
        @Override
        public int getRowCount() {
            return sequences.length;
        }

        @Override
        public Iterator<RowWindow> readWindows(ScanContext context) {
            return new AbstractIterator<>() {
                private int nextIndex;

                @Override
                protected @Nullable RowWindow computeNext() {
                    if (nextIndex == sequences.length) {
                        return endOfData();
                    }
                    MemoryChunk chunk = snapshot.memoryRows.getChunk(sequences[nextIndex]);
                    int[] selection =
                            context.buffers.getSelection(Math.min(sequences.length, MemoryChunk.ROW_CAPACITY));
                    int count = 0;
                    while (nextIndex < sequences.length
                            && sequences[nextIndex] < chunk.firstLocation + MemoryChunk.ROW_CAPACITY) {
                        selection[count++] = MemoryChunk.getRowIndex(sequences[nextIndex++]);
                    }
                    return new RowWindow(chunk, selection, count, context.buffers).applyFilter(context.filter);
                }
            };
        }
    }
}
