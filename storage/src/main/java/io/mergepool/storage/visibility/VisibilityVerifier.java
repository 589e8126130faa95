package io.mergepool.storage.visibility;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.MemoryRun;
import io.mergepool.storage.scan.CursorHeap;
import io.mergepool.storage.scan.KeyCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes a snapshot's derived data, its bitmaps and key indexes, from the key, sequence and tombstone columns. It
 * merges all rows in key order, and holds one page of each run.
 */
public final class VisibilityVerifier {
    private record Version(String sourceName, long sequence, boolean isTombstone, boolean isVisible) {}

    private final ShardSnapshot snapshot;
    private long liveRowCount;
    private volatile @Nullable MergepoolException revocation;

    private VisibilityVerifier(ShardSnapshot snapshot) {
        this.snapshot = snapshot;
    }

    /**
     * Returns the live row count. Blocks.
     *
     * @throws MergepoolException CORRUPT_DATA at the first difference, as after a wrongly dropped tombstone
     */
    public static long verifySnapshot(ShardSnapshot snapshot) {
        return new VisibilityVerifier(snapshot).verifyRows();
    }

    private long verifyRows() {
        snapshot.setRevocationHandler(error -> revocation = error);
        List<VersionCursor> cursors = new ArrayList<>();
        snapshot.fileSet.runs.forEach(run -> cursors.add(new FileCursor(run)));
        snapshot.memoryRows.sortRows((_, _) -> -1L).forEach(run -> cursors.add(new MemoryCursor(run)));
        CursorHeap<VersionCursor> heap = new CursorHeap<>(cursors);
        ByteOutput key = new ByteOutput(0);
        List<Version> versions = new ArrayList<>();
        for (VersionCursor cursor = heap.advanceRow(); cursor != null; cursor = heap.advanceRow()) {
            if (!cursor.hasKey(key)) {
                verifyVersions(versions);
                versions.clear();
                key.setSize(0);
                key.writeBytes(cursor.keyData, cursor.keyStart, cursor.keyEnd - cursor.keyStart);
            }
            versions.add(cursor.getVersion());
        }
        verifyVersions(versions);
        return liveRowCount;
    }

    private void verifyVersions(List<Version> versions) {
        MergepoolException error = revocation;
        if (error != null) {
            throw error;
        }
        long newestSequence = Long.MIN_VALUE;
        for (Version version : versions) {
            newestSequence = Math.max(newestSequence, version.sequence);
        }
        for (Version version : versions) {
            if (version.isVisible != (!version.isTombstone && version.sequence == newestSequence)) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "Wrong visibility of %s; the highest sequence of its key is %d"
                                .formatted(version, newestSequence));
            }
            liveRowCount += version.isVisible ? 1 : 0;
        }
    }

    private abstract static class VersionCursor extends KeyCursor {
        abstract Version getVersion();

        final boolean hasKey(ByteOutput key) {
            return Arrays.equals(keyData, keyStart, keyEnd, key.getData(), 0, key.getSize());
        }
    }

    private final class MemoryCursor extends VersionCursor {
        private final MemoryRun run;
        private int index = -1;

        MemoryCursor(MemoryRun run) {
            this.run = run;
        }

        @Override
        public boolean advanceRow() {
            if (++index < run.getRowCount()) {
                snapshot.memoryRows.readKey(run.getSequence(index), this);
            }
            return index < run.getRowCount();
        }

        @Override
        Version getVersion() {
            long sequence = run.getSequence(index);
            DroppedPartitions dropped = snapshot.memoryRows.droppedPartitions;
            boolean isTombstone = snapshot.memoryRows.getChunk(sequence).isTombstone(MemoryChunk.getRowIndex(sequence))
                    || (dropped != null && dropped.containsKey(keyData, keyStart, keyEnd, sequence));
            return new Version("memtable", sequence, isTombstone, snapshot.isMemoryRowVisible(sequence));
        }
    }

    private final class FileCursor extends VersionCursor {
        private final SortedRun run;
        private final KeyIndexCursor keyIndex = new KeyIndexCursor();
        private int runPage = -1;
        private int rowInPage;
        private int prefetchedEndPage;
        private @Nullable DroppedPartitions dropped;
        private BytesVector keys = new BytesVector(new byte[0], new int[1], null, null);
        private long[] sequences = new long[0];
        private long[] deletedFlags = new long[0];
        private long[] visibleBits = new long[0];

        FileCursor(SortedRun run) {
            this.run = run;
        }

        @Override
        public boolean advanceRow() {
            if (++rowInPage >= sequences.length) {
                if (++runPage == run.getPageCount()) {
                    return false;
                }
                readPage(run.getFile(runPage), run.getPageIndex(runPage));
                rowInPage = 0;
            }
            setKey(keys.data(), keys.getStart(rowInPage), keys.getEnd(rowInPage));
            return true;
        }

        private void readPage(BaseFile file, int pageIndex) {
            if (pageIndex == 0 || pageIndex >= prefetchedEndPage) {
                file.schema.keyColumnIndexes().forEach(column -> file.prefetcher.prefetchPages(column, pageIndex));
                file.prefetcher.prefetchPages(file.reader.getDeletedColumnIndex(), pageIndex);
                prefetchedEndPage = file.prefetcher.prefetchPages(file.reader.getSequenceColumnIndex(), pageIndex);
            }
            int startRow = file.reader.getPageStartRow(pageIndex);
            int rowCount = file.getPageRowCount(pageIndex);
            dropped = DroppedPartitions.fromFiles(file.schema, List.of(file.metadata));
            keys = file.readWithRetry(() -> file.reader.readKeys(startRow, rowCount));
            sequences = file.readLongPage(file.reader.getSequenceColumnIndex(), pageIndex);
            deletedFlags = file.readLongPage(file.reader.getDeletedColumnIndex(), pageIndex);
            visibleBits = snapshot.readVisibleBits(file, startRow, startRow, startRow + rowCount);
            for (int index = 0; index < rowCount && file.hasKeyIndex(); index++) {
                setKey(keys.data(), keys.getStart(index), keys.getEnd(index));
                verifyKeyIndex(file, pageIndex, startRow + index);
            }
        }

        private void verifyKeyIndex(BaseFile file, int pageIndex, int rowIndex) {
            if (!keyIndex.mightContain(file, pageIndex, KeyBloomFilter.hashKey(keyData, keyStart, keyEnd))
                    || keyIndex.findRow(file, pageIndex, keyData, keyStart, keyEnd) != rowIndex
                    || !hasKey(keyIndex.readKey(file, pageIndex, rowIndex))) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "The key index of file %s differs from the key of row %d"
                                .formatted(file.metadata.getName(), rowIndex));
            }
        }

        @Override
        Version getVersion() {
            return new Version(
                    run.getFile(runPage).metadata.getName(),
                    sequences[rowInPage],
                    deletedFlags[rowInPage] != 0 || (dropped != null && dropped.containsKey(keyData, keyStart, keyEnd)),
                    (visibleBits[rowInPage >>> 6] & (1L << rowInPage)) != 0);
        }
    }
}
