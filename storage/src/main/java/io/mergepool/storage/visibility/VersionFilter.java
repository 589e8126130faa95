package io.mergepool.storage.visibility;

import com.google.common.primitives.Ints;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.KeyHashIndex;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.ScanBuffers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes the late rows from the batches of a table with a version column: those whose key has a higher version, or a
 * tombstone of the same version. Versions therefore never fall, and any stored copy of a key may reject a row, visible or not.
 */
public final class VersionFilter {
    private record Version(long value, boolean isTombstone) {
        boolean supersedes(Version other) {
            return value > other.value || (value == other.value && isTombstone && !other.isTombstone);
        }
    }

    private final Supplier<ShardSnapshot> snapshots;
    private final TableSchema schema;
    private final KeyCodec keyCodec;
    private final int columnIndex;
    private final ScanBuffers buffers = new ScanBuffers();
    private final Map<ByteBuffer, Version> acceptedVersions = new HashMap<>();

    /** No write may be published while the filter is in use. */
    public VersionFilter(TableSchema schema, Supplier<ShardSnapshot> snapshots) {
        this.snapshots = snapshots;
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.columnIndex = Objects.requireNonNull(schema.versioning()).getColumnIndex();
    }

    /** Returns the rows that neither the shard nor an earlier row of this filter supersedes. Blocks. */
    public RowBatch removeLateRows(RowBatch rows) {
        BytesVector keys = keyCodec.encodeKeys(rows);
        BitSet lateRows = new BitSet();
        while (true) {
            try (ShardSnapshot snapshot = snapshots.get()) {
                if (searchMemtable(snapshot.memoryRows, rows, keys, lateRows)) {
                    snapshot.fileSet.runs.forEach(run -> searchRun(run, rows, keys, lateRows));
                    break;
                }
            }
        }
        int[] selection = new int[rows.rowCount()];
        int count = 0;
        for (int rowIndex = lateRows.nextClearBit(0);
                rowIndex < rows.rowCount();
                rowIndex = lateRows.nextClearBit(rowIndex + 1)) {
            Version version = getVersion(rows, rowIndex);
            ByteBuffer key = ByteBuffer.wrap(
                    keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex) - keys.getStart(rowIndex));
            if (version.equals(acceptedVersions.merge(
                    key, version, (earlier, later) -> earlier.supersedes(later) ? earlier : later))) {
                selection[count++] = rowIndex;
            }
        }
        return count == rows.rowCount() ? rows : RowBatches.selectRows(rows, selection, count);
    }

    private Version getVersion(RowBatch rows, int rowIndex) {
        return new Version(
                ((LongVector) rows.columns().get(columnIndex)).values()[rowIndex], rows.isTombstone(rowIndex));
    }

    /** Returns false if an install has removed rows from the hash index meanwhile. */
    private boolean searchMemtable(Memtable memtable, RowBatch rows, BytesVector keys, BitSet lateRows) {
        long[] hashes = Keys.computeHashes(keys, rows.rowCount());
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            long sequence = memtable.hashIndex.findSequence(
                    memtable, hashes[rowIndex], keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex));
            if (sequence == KeyHashIndex.UNKNOWN) {
                return false;
            }
            if (sequence != Segment.NO_LOCATION) {
                MemoryChunk chunk = memtable.getChunk(sequence);
                int chunkRow = MemoryChunk.getRowIndex(sequence);
                LongVector stored = (LongVector) chunk.apply(columnIndex).gatherRows(new int[] {chunkRow}, 1, buffers);
                // A row of a dropped partition has no version.
                if (!stored.isNull(0)
                        && !isDropped(memtable.droppedPartitions, rows, rowIndex, sequence)
                        && new Version(stored.values()[0], chunk.isTombstone(chunkRow))
                                .supersedes(getVersion(rows, rowIndex))) {
                    lateRows.set(rowIndex);
                }
            }
        }
        return true;
    }

    /** Returns whether the stored row with {@code sequence} and the key of a row of {@code rows} is dropped. */
    private boolean isDropped(@Nullable DroppedPartitions dropped, RowBatch rows, int rowIndex, long sequence) {
        return dropped != null
                && dropped.containsRow(
                        rows.columns().get(schema.partitionColumnIndex().orElseThrow()), rowIndex, sequence);
    }

    /** A feed that is mostly in order has versions above each page's maximum, and needs no search. */
    private void searchRun(SortedRun run, RowBatch rows, BytesVector keys, BitSet lateRows) {
        Map<Integer, Long> maxVersionsByPage = new HashMap<>();
        Map<BaseFile, SortedMap<Integer, List<Integer>>> matches = new LinkedHashMap<>();
        KeyIndexCursor cursor = new KeyIndexCursor();
        for (int rowIndex = lateRows.nextClearBit(0);
                rowIndex < rows.rowCount();
                rowIndex = lateRows.nextClearBit(rowIndex + 1)) {
            int start = keys.getStart(rowIndex);
            int end = keys.getEnd(rowIndex);
            int runPage = run.findPage(keys.data(), start, end);
            if (runPage < 0
                    || maxVersionsByPage.computeIfAbsent(
                                    runPage, _ -> readMaxVersion(run.getFile(runPage), run.getPageIndex(runPage)))
                            < getVersion(rows, rowIndex).value) {
                continue;
            }
            BaseFile file = run.getFile(runPage);
            int pageIndex = run.getPageIndex(runPage);
            int fileRow = cursor.mightContain(file, pageIndex, KeyBloomFilter.hashKey(keys.data(), start, end))
                    ? cursor.findRow(file, pageIndex, keys.data(), start, end)
                    : -1;
            if (fileRow >= 0) {
                file.prefetcher.prefetchPage(List.of(columnIndex, file.reader.getDeletedColumnIndex()), pageIndex);
                matches.computeIfAbsent(file, _ -> new TreeMap<>())
                        .computeIfAbsent(fileRow, _ -> new ArrayList<>())
                        .add(rowIndex);
            }
        }
        matches.forEach((file, fileMatches) -> compareVersions(file, fileMatches, rows, lateRows));
    }

    private long readMaxVersion(BaseFile file, int pageIndex) {
        ScalarValue max = file.readWithRetry(() -> file.reader.getPageStatistics(columnIndex, pageIndex))
                .max();
        return max == null ? Long.MAX_VALUE : max.getLongValue();
    }

    private static long[] readLongs(BaseFile file, int fileColumnIndex, int[] fileRows) {
        return ((LongVector) file.readWithRetry(() -> file.reader.readRows(fileColumnIndex, fileRows, fileRows.length)))
                .values();
    }

    /** @param matches the indexes in {@code rows} that have the key of each row of {@code file} */
    private void compareVersions(
            BaseFile file, SortedMap<Integer, List<Integer>> matches, RowBatch rows, BitSet lateRows) {
        int[] fileRows = Ints.toArray(matches.keySet());
        long[] versions = readLongs(file, columnIndex, fileRows);
        long[] deletedFlags = file.metadata.getTombstoneCount() == 0
                ? new long[fileRows.length]
                : readLongs(file, file.reader.getDeletedColumnIndex(), fileRows);
        DroppedPartitions dropped = DroppedPartitions.fromFiles(file.schema, List.of(file.metadata));
        int index = 0;
        for (List<Integer> rowIndexes : matches.values()) {
            Version stored = new Version(versions[index], deletedFlags[index] != 0);
            index++;
            if (!isDropped(dropped, rows, rowIndexes.getFirst(), file.metadata.getMaxSequence())) {
                rowIndexes.stream()
                        .filter(rowIndex -> stored.supersedes(getVersion(rows, rowIndex)))
                        .forEach(lateRows::set);
            }
        }
    }
}
