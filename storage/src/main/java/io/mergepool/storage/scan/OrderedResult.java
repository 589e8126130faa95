package io.mergepool.storage.scan;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.cache.ConcurrencyLimit;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.ClusteredRows;
import io.mergepool.storage.memtable.ClusteredRun;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.MemoryRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Returns rows in key order. It merges keys only, and then decodes the other columns of the rows that it returns. */
final class OrderedResult extends ResultIterator {
    /** A batch ends, even if it is empty, after this many windows without a match. */
    private static final int MAX_SKIPPED_WINDOW_COUNT = 32;

    /** The unclustered rows that count as one window. */
    private static final int CHUNK_WINDOW_ROW_COUNT = 64;

    /** The size of a run's first window. Each of its rows may have to be looked up in the memtable. */
    private static final int MIN_FIRST_WINDOW_ROW_COUNT = 4;

    private static final int MAX_FIRST_WINDOW_ROW_COUNT = 64;

    /** The objects and initial arrays of one cursor. About 700 bytes were measured in memory, and 1,200 in a file. */
    private static final int CURSOR_OBJECT_BYTES = 1024;

    /** These scans mostly wait for the object store. */
    private static final ConcurrencyLimit UNCACHED_SCAN_LIMIT = new ConcurrencyLimit(4);

    private final List<ShardSnapshot> snapshots;
    /** Null if the files are cached and resolved. */
    private final @Nullable ConcurrencyLimit limit;

    private final Iterator<KeyBounds> remainingBounds;
    private final ScanContext context;
    private final List<Integer> columnIndexes;
    private final List<ColumnType> columnTypes;
    /** The sources in base files of the batch that is being built. */
    private final List<FileRows> batchFileRows = new ArrayList<>();

    private boolean isAdmitted;
    private CursorHeap<RowCursor> heap = new CursorHeap<>(List.of());
    private long heapBytes;

    OrderedResult(List<ShardSnapshot> snapshots, ScanContext context, Runnable closeInputs) {
        super(context.request.getRowLimit(), closeInputs);
        ScanRequest request = context.request;
        this.snapshots = snapshots;
        this.limit = isCachedAndResolved(snapshots) ? null : UNCACHED_SCAN_LIMIT;
        this.remainingBounds = KeyBounds.fromRequest(request).iterator();
        this.context = context;
        this.columnIndexes = request.getColumnIndexesList();
        this.columnTypes = Scans.getResultTypes(snapshots.getFirst().schema, request);
    }

    private abstract static class RowCursor extends KeyCursor {
        final ScanBuffers buffers = new ScanBuffers();

        /** Whether the current row does not match. The cursor stops there so that it does not search far ahead. */
        boolean isSkipping;

        /** Adds the current row to the batch that is being built. */
        abstract void takeRow(InterleavedRows rows);

        abstract long estimateRowBytes();
    }

    @Override
    @Nullable
    RowBatch computeBatch(long maxRowCount) {
        if (limit == null) {
            return mergeRows(maxRowCount);
        }
        if (isAdmitted) {
            limit.acquirePermit();
        } else {
            limit.admitQuery();
            isAdmitted = true;
        }
        try {
            return mergeRows(maxRowCount);
        } finally {
            limit.releasePermit();
        }
    }

    /** Tests the middle file of each run. */
    private static boolean isCachedAndResolved(List<ShardSnapshot> snapshots) {
        for (ShardSnapshot snapshot : snapshots) {
            for (SortedRun run : snapshot.fileSet.runs) {
                BaseFile file = run.files.get(run.files.size() / 2);
                if (!file.unresolvedPages.isEmpty() || !file.prefetcher.isLocal()) {
                    return false;
                }
            }
        }
        return true;
    }

    private @Nullable RowBatch mergeRows(long maxRowCount) {
        InterleavedRows rows = new InterleavedRows();
        long sizeBytes = 0;
        int skippedCount = 0;
        while (rows.getRowCount() < Math.min(maxRowCount, TARGET_BATCH_ROW_COUNT)
                && sizeBytes < TARGET_BATCH_BYTES
                && skippedCount < MAX_SKIPPED_WINDOW_COUNT) {
            RowCursor cursor = heap.advanceRow();
            if (cursor != null && cursor.isSkipping) {
                skippedCount++;
            } else if (cursor != null) {
                cursor.takeRow(rows);
                sizeBytes += cursor.estimateRowBytes();
            } else if (remainingBounds.hasNext()) {
                heap = createHeap(remainingBounds.next());
            } else {
                break;
            }
        }
        batchFileRows.forEach(FileRows::startRead);
        batchFileRows.clear();
        // The reader may still hold the previous batch.
        context.reservePageBytes(2 * sizeBytes + heapBytes);
        return rows.getRowCount() == 0 && skippedCount == MAX_SKIPPED_WINDOW_COUNT
                ? new RowBatchBuilder(columnTypes, 0).build()
                : rows.buildBatch(columnIndexes.size());
    }

    /** The rows that one batch takes from one cursor. */
    private abstract static class TakenRows {
        final InterleavedRows batchRows;
        int[] rowIndexes = new int[16];
        int count;
        private final int sourceIndex;

        TakenRows(InterleavedRows batchRows) {
            this.batchRows = batchRows;
            this.sourceIndex = batchRows.addSource(this::readColumn);
        }

        final void addRow(int rowIndex) {
            if (count == rowIndexes.length) {
                rowIndexes = Arrays.copyOf(rowIndexes, 4 * count);
            }
            rowIndexes[count] = rowIndex;
            batchRows.addRow(sourceIndex, count++);
        }

        /** Returns the values of the rows at a position of the projection. */
        abstract ColumnVector readColumn(int position);
    }

    private final class FileRows extends TakenRows {
        private final FileScanner scanner;
        private Supplier<List<ColumnVector>> columns = List::of;

        FileRows(InterleavedRows batchRows, FileScanner scanner) {
            super(batchRows);
            this.scanner = scanner;
        }

        /** Call it after the last row was added. */
        void startRead() {
            scanner.file.prefetcher.prefetchRows(columnIndexes, rowIndexes, count);
            columns = scanner.file.prefetcher.startRead(() -> columnIndexes.stream()
                    .map(columnIndex -> scanner.readRows(columnIndex, rowIndexes, count))
                    .toList());
        }

        @Override
        ColumnVector readColumn(int position) {
            return columns.get().get(position);
        }
    }

    private final class InMemoryRows extends TakenRows {
        final ScatteredRows rows = new ScatteredRows();

        InMemoryRows(InterleavedRows batchRows) {
            super(batchRows);
        }

        @Override
        ColumnVector readColumn(int position) {
            return rows.readColumn(
                    columnIndexes.get(position), columnTypes.get(position).isBytes(), 0, count);
        }
    }

    private CursorHeap<RowCursor> createHeap(KeyBounds bounds) {
        List<RowCursor> cursors = new ArrayList<>();
        List<BaseFile> firstFiles = new ArrayList<>();
        long rowCount = snapshots.stream()
                .mapToLong(snapshot -> snapshot.fileSet.rowCount)
                .sum();
        long unsortedRowCount = 0;
        for (ShardSnapshot snapshot : snapshots) {
            cursors.add(new ChunkCursor(snapshot, bounds));
            unsortedRowCount +=
                    Math.max(0, snapshot.memoryRows.lastSequence + 1 - snapshot.memoryRows.unsortedSequence);
            snapshot.memoryRows.clusteredRuns.forEach(run -> cursors.add(new ClusteredCursor(snapshot, run, bounds)));
            for (SortedRun run : snapshot.fileSet.runs) {
                List<BaseFile> files = run.findFiles(bounds);
                if (!files.isEmpty()) {
                    firstFiles.add(files.getFirst());
                    cursors.add(new RunCursor(snapshot, files, bounds, estimateTakenRowCount(run, rowCount)));
                }
            }
        }
        heapBytes = (long) CURSOR_OBJECT_BYTES * cursors.size() + MemoryRun.BYTES_PER_ROW * unsortedRowCount;
        KeyIndexCursor.prefetchLowerBounds(firstFiles, bounds.start());
        return new CursorHeap<>(cursors);
    }

    /** Returns the share of {@code run} in the row limit, with a margin for hidden rows and for chance. */
    private int estimateTakenRowCount(SortedRun run, long totalRowCount) {
        long rowLimit = context.request.getRowLimit();
        return rowLimit == 0
                ? MAX_FIRST_WINDOW_ROW_COUNT
                : (int) Math.clamp(
                        2.0 * (double) rowLimit * (double) run.rowCount / (double) totalRowCount,
                        MIN_FIRST_WINDOW_ROW_COUNT,
                        MAX_FIRST_WINDOW_ROW_COUNT);
    }

    private abstract class MemoryCursor extends RowCursor {
        private @Nullable InMemoryRows takenRows;

        final void takeMemoryRow(InterleavedRows rows, IntFunction<ColumnPage> page, int rowInPage) {
            if (takenRows == null || !takenRows.batchRows.equals(rows)) {
                takenRows = new InMemoryRows(rows);
            }
            takenRows.rows.addRow(page, rowInPage);
            takenRows.addRow(rowInPage);
        }
    }

    private final class ClusteredCursor extends MemoryCursor {
        private final ClusteredRows rows;
        private final ClusteredScanner scanner;
        private final int endRow;
        private @Nullable BytesVector keys;
        private int[] selection = new int[0];
        private int selectedCount;
        private int selectionIndex;
        private int pageIndex;
        private int windowEndRow;

        /** Grows with each window, so that a small limit encodes few keys. */
        private int windowRowCount = 32;

        ClusteredCursor(ShardSnapshot snapshot, ClusteredRun run, KeyBounds bounds) {
            this.rows = run.rows();
            this.scanner = new ClusteredScanner(snapshot, run, context, buffers);
            this.windowEndRow = rows.findLowerBound(bounds.start());
            this.endRow = rows.findEndRow(bounds.end());
        }

        @Override
        public boolean advanceRow() {
            for (selectionIndex++; selectionIndex >= selectedCount; selectionIndex = 0) {
                if (windowEndRow >= endRow) {
                    return false;
                }
                readWindow();
            }
            BytesVector windowKeys = Objects.requireNonNull(keys);
            setKey(windowKeys.data(), windowKeys.getStart(selectionIndex), windowKeys.getEnd(selectionIndex));
            return true;
        }

        private void readWindow() {
            int startRow = windowEndRow;
            pageIndex = scanner.findPageOfRow(startRow);
            windowEndRow =
                    Math.min(Math.min(endRow, scanner.getPageStartRow(pageIndex + 1)), startRow + windowRowCount);
            windowRowCount = Math.min(2 * windowRowCount, ClusteredRows.PAGE_ROW_COUNT);
            RowWindow window = scanner.readWindow(startRow, windowEndRow);
            isSkipping = window.selectedCount == 0;
            selection =
                    isSkipping ? new int[] {windowEndRow - 1 - scanner.getPageStartRow(pageIndex)} : window.selection;
            selectedCount = Math.max(1, window.selectedCount);
            keys = rows.readKeys(pageIndex, selection, selectedCount);
        }

        @Override
        void takeRow(InterleavedRows batchRows) {
            takeMemoryRow(batchRows, rows.getPage(pageIndex), selection[selectionIndex]);
        }

        @Override
        long estimateRowBytes() {
            return rows.averageRowBytes;
        }
    }

    /** Reads the unclustered in-memory rows. */
    private final class ChunkCursor extends MemoryCursor {
        private final ShardSnapshot snapshot;
        private final MemoryKeyCursor keys;
        private long sequence;

        ChunkCursor(ShardSnapshot snapshot, KeyBounds bounds) {
            this.snapshot = snapshot;
            this.keys = new MemoryKeyCursor(snapshot, snapshot.memoryRows.runs, bounds);
        }

        @Override
        public boolean advanceRow() {
            for (int rowCount = 1; keys.advanceRow(); rowCount++) {
                sequence = keys.getSequence();
                isSkipping = !context.filter.equals(PageFilter.NONE) && !matchesPredicates();
                if (!isSkipping || rowCount == CHUNK_WINDOW_ROW_COUNT) {
                    setKey(keys.keyData, keys.keyStart, keys.keyEnd);
                    return true;
                }
            }
            return false;
        }

        private boolean matchesPredicates() {
            MemoryChunk chunk = snapshot.memoryRows.getChunk(sequence);
            return chunk.selectRow(MemoryChunk.getRowIndex(sequence), buffers).applyFilter(context.filter).selectedCount
                    > 0;
        }

        @Override
        void takeRow(InterleavedRows rows) {
            takeMemoryRow(rows, snapshot.memoryRows.getChunk(sequence), MemoryChunk.getRowIndex(sequence));
        }

        @Override
        long estimateRowBytes() {
            return snapshot.memoryRows.getChunk(sequence).getAverageRowBytes();
        }
    }

    private final class RunCursor extends RowCursor {
        private final ShardSnapshot snapshot;
        private final KeyBounds bounds;
        private final Iterator<BaseFile> remainingFiles;
        private @Nullable FileScanner scanner;
        private @Nullable FileRows takenRows;
        private final KeyIndexCursor keys = new KeyIndexCursor();
        private int pageIndex;
        private int[] selection = new int[0];
        private int selectedCount;
        private int selectionIndex;

        private int windowEndRow;
        private int pageStartRow;
        private int fileEndRow;
        private long averageRowBytes;
        /** Grows with each window, so that a small limit evaluates few rows. */
        private int windowRowCount;

        RunCursor(ShardSnapshot snapshot, List<BaseFile> files, KeyBounds bounds, int firstWindowRowCount) {
            this.windowRowCount = firstWindowRowCount;
            this.snapshot = snapshot;
            this.bounds = bounds;
            this.remainingFiles = files.iterator();
            if (!files.getFirst().prefetcher.isLocal()) {
                BaseFile file = files.getFirst();
                file.prefetchKeyPage(Math.max(0, file.reader.findPageOfKey(bounds.start())));
            }
        }

        @Override
        public boolean advanceRow() {
            for (selectionIndex++; selectionIndex >= selectedCount; ) {
                if (scanner != null && windowEndRow < fileEndRow) {
                    readWindow(scanner);
                    if (selectedCount == 0
                            && windowEndRow < fileEndRow
                            && windowEndRow == scanner.getPageStartRow(pageIndex + 1)) {
                        // No later row precedes the next page's first key, which is known without reading the index.
                        BytesVector firstKeys = scanner.file.reader.getPageFirstKeys();
                        setKey(firstKeys.data(), firstKeys.getStart(pageIndex + 1), firstKeys.getEnd(pageIndex + 1));
                        isSkipping = true;
                        return true;
                    }
                } else if (remainingFiles.hasNext()) {
                    BaseFile file = remainingFiles.next();
                    scanner = new FileScanner(snapshot, file, context, buffers);
                    takenRows = null;
                    windowEndRow = file.findLowerBound(bounds.start());
                    fileEndRow = file.findEndRow(bounds.end());
                } else {
                    return false;
                }
            }
            ByteOutput key = keys.readKey(
                    Objects.requireNonNull(scanner).file, pageIndex, pageStartRow + selection[selectionIndex]);
            setKey(key.getData(), 0, key.getSize());
            isSkipping = false;
            return true;
        }

        private void readWindow(FileScanner scanner) {
            BaseFile file = scanner.file;
            pageIndex = file.reader.findPageOfRow(windowEndRow);
            pageStartRow = file.reader.getPageStartRow(pageIndex);
            int windowStartRow = windowEndRow;
            windowEndRow = Math.min(
                    Math.min(fileEndRow, file.reader.getPageStartRow(pageIndex + 1)), windowStartRow + windowRowCount);
            windowRowCount = Math.min(4 * windowRowCount, BaseFileWriter.MAX_PAGE_ROW_COUNT);
            RowWindow window = scanner.readWindow(windowStartRow, windowEndRow);
            selection = window.selection;
            selectedCount = window.selectedCount;
            selectionIndex = 0;
            if (selectedCount > 0) {
                averageRowBytes = file.reader.getPageLogicalBytes(pageIndex) / file.getPageRowCount(pageIndex);
            }
        }

        @Override
        void takeRow(InterleavedRows rows) {
            if (takenRows == null || !takenRows.batchRows.equals(rows)) {
                takenRows = new FileRows(rows, Objects.requireNonNull(scanner));
                batchFileRows.add(takenRows);
            }
            takenRows.addRow(pageStartRow + selection[selectionIndex]);
        }

        @Override
        long estimateRowBytes() {
            return averageRowBytes;
        }
    }
}
