package io.mergepool.storage.visibility;

import com.google.common.collect.Lists;
import io.mergepool.format.key.Keys;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyPage;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.MemoryRun;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.KeyCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Computes the visibility of a shard that is being opened: of each key's rows, only that with the highest sequence.
 *
 * <p>Each key is searched in every larger run, and of two rows the older is hidden. The keys of the largest run are thus
 * never iterated. All sources advance together through windows of keys, so that a page is decoded about once.
 */
public final class VisibilityRecovery {
    private static final int PAGES_PER_WINDOW = 8;
    private static final int CONCURRENT_FILE_COUNT = 16;

    private VisibilityRecovery() {}

    /** Rows in key order, and the runs in which their keys are searched. */
    private abstract static class Source extends KeyCursor {
        final List<RunReader> targets;
        /** The current row, and bounds on its sequence that need no read. */
        int rowIndex;

        long minSequence;
        long maxSequence;

        Source(List<RunReader> targets) {
            this.targets = List.copyOf(targets);
        }

        abstract Segment getSegment();

        abstract long getSequence();

        /** Handles the current row and the following ones below {@code bound}. Returns whether any row remains. */
        final boolean hideOlderRows(byte[] bound) {
            while (Keys.isBelowBound(keyData, keyStart, keyEnd, bound)) {
                long hash = Keys.computeHash(keyData, keyStart, keyEnd);
                for (RunReader target : targets) {
                    int targetRow = target.findRow(this, hash);
                    if (targetRow < 0) {
                        continue;
                    }
                    FileMetadata file = target.getFile().metadata;
                    if (minSequence > file.getMaxSequence()
                            || (maxSequence >= file.getMinSequence()
                                    && getSequence() > target.getSequence(targetRow))) {
                        target.getFile().hideRow(targetRow);
                    } else {
                        getSegment().hideRow(rowIndex);
                    }
                }
                if (!advanceRow()) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Hides the tombstones and superseded rows of {@code fileSet}, and the in-memory rows that its rows supersede. */
    public static void hideSupersededRows(FileSet fileSet, Memtable memoryRows) {
        if (fileSet.runs.isEmpty()) {
            return;
        }
        List<SortedRun> runs = new ArrayList<>(fileSet.runs);
        runs.sort(Comparator.comparingInt(SortedRun::getPageCount).reversed());
        List<RunReader> targets = new ArrayList<>();
        List<Source> sources = new ArrayList<>();
        List<byte[]> windowEnds = new ArrayList<>();
        for (SortedRun run : runs) {
            if (!targets.isEmpty()) {
                sources.add(new FileSource(run, targets));
            }
            targets.add(new RunReader(run));
            for (int runPage = PAGES_PER_WINDOW; runPage < run.getPageCount(); runPage += PAGES_PER_WINDOW) {
                windowEnds.add(run.getBoundary(runPage));
            }
        }
        windowEnds.sort(Arrays::compareUnsigned);
        windowEnds.add(KeyBounds.ALL.end());
        // The runs of memoryRows lack the tombstones, which hide file rows too.
        for (MemoryRun run : memoryRows.sortRows(MemoryChunk::getVisibleOrTombstoneBits)) {
            sources.add(new MemorySource(memoryRows, run, targets));
        }
        if (!sources.isEmpty()) {
            targets.forEach(target -> target.prefetchKeys(0));
        }
        hideTombstones(fileSet.files);
        sources.removeIf(source -> !source.advanceRow());
        for (byte[] windowEnd : windowEnds) {
            sources.removeIf(source -> !source.hideOlderRows(windowEnd));
        }
    }

    private static void hideTombstones(List<BaseFile> files) {
        List<BaseFile> filesWithTombstones = files.stream()
                .filter(file -> file.metadata.getTombstoneCount() > 0)
                .toList();
        for (List<BaseFile> group : Lists.partition(filesWithTombstones, CONCURRENT_FILE_COUNT)) {
            for (BaseFile file : group) {
                file.prefetcher.prefetchColumn(file.reader.getDeletedColumnIndex());
            }
            group.forEach(VisibilityRecovery::hideTombstones);
        }
    }

    private static void hideTombstones(BaseFile file) {
        long[] flags = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT];
        ColumnCursor cursor = file.reader.createCursor(file.reader.getDeletedColumnIndex());
        for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
            file.readLongPage(cursor, pageIndex, flags);
            for (int index = 0, rowCount = file.getPageRowCount(pageIndex); index < rowCount; index++) {
                if (flags[index] != 0) {
                    file.hideRow(file.reader.getPageStartRow(pageIndex) + index);
                }
            }
        }
    }

    private static final class MemorySource extends Source {
        private final Memtable rows;
        private final MemoryRun run;
        private int nextIndex;

        MemorySource(Memtable rows, MemoryRun run, List<RunReader> targets) {
            super(targets);
            this.rows = rows;
            this.run = run;
        }

        @Override
        public boolean advanceRow() {
            if (nextIndex == run.getRowCount()) {
                return false;
            }
            minSequence = run.getSequence(nextIndex++);
            maxSequence = minSequence;
            rowIndex = MemoryChunk.getRowIndex(minSequence);
            rows.readKey(minSequence, this);
            return true;
        }

        @Override
        Segment getSegment() {
            return rows.getChunk(minSequence);
        }

        @Override
        long getSequence() {
            return minSequence;
        }
    }

    /** Skips the pages whose key range overlaps no file of a target. */
    private static final class FileSource extends Source {
        private final RunReader reader;
        private int nextRunPage;
        private int endRow;

        FileSource(SortedRun run, List<RunReader> targets) {
            super(targets);
            this.reader = new RunReader(run);
        }

        @Override
        public boolean advanceRow() {
            if (++rowIndex >= endRow && !advancePage()) {
                return false;
            }
            KeyPage page = reader.getKeyPage();
            page.readKey(rowIndex - page.startRow, this);
            return true;
        }

        private boolean advancePage() {
            SortedRun run = reader.run;
            while (nextRunPage < run.getPageCount()) {
                int runPage = nextRunPage++;
                if (targets.stream()
                        .anyMatch(target ->
                                target.run.overlapsKeys(run.getBoundary(runPage), run.getBoundary(runPage + 1)))) {
                    reader.moveToPage(runPage);
                    rowIndex = reader.getKeyPage().startRow;
                    endRow = rowIndex + reader.getKeyPage().rowCount;
                    minSequence = reader.getFile().metadata.getMinSequence();
                    maxSequence = reader.getFile().metadata.getMaxSequence();
                    return true;
                }
            }
            return false;
        }

        @Override
        Segment getSegment() {
            return reader.getFile();
        }

        @Override
        long getSequence() {
            return reader.getSequence(rowIndex);
        }
    }
}
