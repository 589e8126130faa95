package io.mergepool.storage.scan;

import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.file.BaseFile;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the visible, matching rows of one base file for one scan. */
final class FileScanner implements RowSource {
    /** Has the contract of {@link BaseFile#readRows}. */
    interface RowReader {
        ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int count);
    }

    /** A window of at most this many rows decodes only those rows, and bypasses the {@link ColumnPageCache}. */
    private static final int MAX_SPARSE_ROW_COUNT = 64;

    /** A page whose values add up to more than this has a dictionary, which is not expanded, or one large row. */
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** Each sparse read copies its strings. After this many bytes, the reads of one page share the whole page. */
    private static final int MAX_COPIED_BYTES = 4 << 10;

    final BaseFile file;
    private final ShardSnapshot snapshot;
    private final ScanContext context;
    private final ScanBuffers buffers;
    private final RowReader rowReader;

    /** Null until the first read: it has arrays of all columns, and the scanner of a listed block reads nothing. */
    private @Nullable PageLoader loader;

    /** @param buffers hold the selection and the gathered columns of the current window */
    FileScanner(ShardSnapshot snapshot, BaseFile file, ScanContext context, ScanBuffers buffers) {
        this(snapshot, file, context, buffers, file::readRows);
    }

    /** @param rowReader decodes the rows of sparse windows of {@code file} */
    FileScanner(ShardSnapshot snapshot, BaseFile file, ScanContext context, ScanBuffers buffers, RowReader rowReader) {
        this.rowReader = rowReader;
        this.snapshot = snapshot;
        this.file = file;
        this.context = context;
        this.buffers = buffers;
    }

    private PageLoader getLoader() {
        if (loader == null) {
            loader = new PageLoader(file, context::getDecodeBuffers);
        }
        return loader;
    }

    @Override
    public void readBounds(int pageIndex, int columnIndex, LongConsumer consumer) {
        ColumnStatistics statistics = file.readWithRetry(() -> file.reader.getPageStatistics(columnIndex, pageIndex));
        Stream.of(statistics.min(), statistics.max())
                .filter(Objects::nonNull)
                .mapToLong(ScalarValue::getLongValue)
                .forEach(consumer);
    }

    @Override
    public ShardSnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public RowSource withContext(ScanContext otherContext) {
        return new FileScanner(snapshot, file, otherContext, otherContext.buffers);
    }

    /** Returns the rows within {@code bounds}. */
    List<RowBlock> listBlocks(KeyBounds bounds) {
        return RowBlock.splitRows(
                file.cacheIdentity,
                this,
                file.reader.getRowCount(),
                file.findLowerBound(bounds.start()),
                file.findEndRow(bounds.end()));
    }

    @Override
    public int findPageOfRow(int rowIndex) {
        return file.reader.findPageOfRow(rowIndex);
    }

    @Override
    public int getPageStartRow(int pageIndex) {
        return file.reader.getPageStartRow(pageIndex);
    }

    @Override
    public long[] readVisibleBits(int pageIndex, int startRow, int endRow) {
        return snapshot.readVisibleBits(file, getPageStartRow(pageIndex), startRow, endRow);
    }

    @Override
    public RowWindow selectRows(int pageIndex, long[] rowBits) {
        // Rows at the edge of a key range are adjacent. A mostly hidden page is not sparse, so that it shares a request
        // with the adjacent pages.
        int usedWordCount = 0;
        for (long word : rowBits) {
            usedWordCount += word == 0 ? 0 : 1;
        }
        return selectRows(
                pageIndex, rowBits, usedWordCount <= Math.ceilDiv(MAX_SPARSE_ROW_COUNT, Long.SIZE) + 1, false);
    }

    /** A few rows are not worth decoding a page, unless each page would cost a round trip to the object store. */
    @Override
    public RowWindow selectRows(int pageIndex, int[] rowsInPage) {
        IntFunction<ColumnPage> columns = columnIndex -> {
            ColumnPage page = getLoader().findCachedPage(columnIndex, pageIndex);
            return page != null ? page : new LazyPage(columnIndex, pageIndex, file.prefetcher.isLocal());
        };
        return new RowWindow(columns, rowsInPage, rowsInPage.length, buffers).applyFilter(context.filter);
    }

    @Override
    public long getFirstLocation() {
        return file.firstLocation;
    }

    /** Selects among rows [startRow, endRow) of one page. The selection ascends and is relative to that page. */
    RowWindow readWindow(int startRow, int endRow) {
        int pageIndex = findPageOfRow(startRow);
        return selectRows(
                pageIndex,
                readVisibleBits(pageIndex, startRow, endRow),
                endRow - startRow <= MAX_SPARSE_ROW_COUNT,
                true);
    }

    private RowWindow selectRows(int pageIndex, long[] rowBits, boolean isSparse, boolean isOrdered) {
        if (RowWindow.countBits(rowBits) == 0
                || !context.filter.startPage(
                        columnIndex -> file.readWithRetry(() -> file.reader.getPageStatistics(columnIndex, pageIndex)),
                        file.getPageRowCount(pageIndex))) {
            return RowWindow.createEmpty(buffers);
        }
        if (isSparse) {
            file.prefetcher.prefetchPage(context.windowColumnIndexes, pageIndex);
        }
        ColumnPage[] pages = new ColumnPage[file.schema.columns().size()];
        IntFunction<ColumnPage> columns = columnIndex -> {
            if (pages[columnIndex] == null) {
                pages[columnIndex] = new LazyPage(columnIndex, pageIndex, isSparse);
            }
            return pages[columnIndex];
        };
        return RowWindow.selectRows(columns, rowBits, context.filter, isOrdered || isSparse, buffers);
    }

    /** A page that is decoded on first use. Unless it is to be cached, a few ascending rows are decoded by themselves. */
    private final class LazyPage implements ColumnPage {
        private final int columnIndex;
        private final int pageIndex;
        private final boolean shouldCache;
        private @Nullable ColumnPage wholePage;
        private long copiedBytes;

        LazyPage(int columnIndex, int pageIndex, boolean isSparse) {
            this.columnIndex = columnIndex;
            this.pageIndex = pageIndex;
            this.shouldCache = !isSparse && context.shouldCacheColumn(columnIndex);
        }

        /** A large row is held both as its cursors decoded it and as it was returned. */
        private void reservePage() {
            long logicalBytes = file.reader.getPageLogicalBytes(pageIndex);
            context.reservePageBytes(Math.max(
                    Math.min(MAX_PAGE_BYTES, logicalBytes), 2 * logicalBytes / file.getPageRowCount(pageIndex)));
        }

        private ColumnPage getWholePage() {
            if (wholePage == null) {
                reservePage();
                wholePage = getLoader().getPage(columnIndex, pageIndex, shouldCache ? context.pageCache : null);
            }
            return wholePage;
        }

        @Override
        public @Nullable PackedColumn findPackedColumn() {
            return shouldCache ? getWholePage().findPackedColumn() : null;
        }

        @Override
        public ColumnVector gatherRows(int[] selection, int count, ScanBuffers target) {
            boolean isSparse = wholePage == null
                    && !shouldCache
                    && copiedBytes < MAX_COPIED_BYTES
                    && count <= 2 * MAX_SPARSE_ROW_COUNT;
            for (int index = 1; isSparse && index < count; index++) {
                isSparse = selection[index - 1] < selection[index];
            }
            if (!isSparse) {
                return getWholePage().gatherRows(selection, count, target);
            }
            if (file.reader.getPageLogicalBytes(pageIndex) > MAX_PAGE_BYTES) {
                reservePage();
            }
            int pageStartRow = getPageStartRow(pageIndex);
            int[] rowIndexes = new int[count];
            Arrays.setAll(rowIndexes, index -> pageStartRow + selection[index]);
            ColumnVector vector = readRows(columnIndex, rowIndexes, count);
            copiedBytes += vector instanceof BytesVector strings ? strings.data().length : 0;
            return vector;
        }
    }

    /** Returns a new vector with the first {@code count} of {@code ascendingRowIndexes}. */
    ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int count) {
        int pageIndex = count == 0 || file.cachedPages.get() == null ? -1 : findPageOfRow(ascendingRowIndexes[0]);
        ColumnPage cachedPage = pageIndex >= 0 && ascendingRowIndexes[count - 1] < getPageStartRow(pageIndex + 1)
                ? getLoader().findCachedPage(columnIndex, pageIndex)
                : null;
        if (cachedPage == null) {
            return rowReader.readRows(columnIndex, ascendingRowIndexes, count);
        }
        int pageStartRow = getPageStartRow(pageIndex);
        int[] rowsInPage = new int[count];
        Arrays.setAll(rowsInPage, index -> ascendingRowIndexes[index] - pageStartRow);
        return cachedPage.gatherRows(rowsInPage, count, new ScanBuffers());
    }
}
