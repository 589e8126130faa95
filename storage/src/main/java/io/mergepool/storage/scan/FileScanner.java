package io.mergepool.storage.scan;

import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Reads the visible, matching rows of one base file for one scan. */
final class FileScanner implements RowSource {
    /** A window of at most this many rows decodes only those rows, and bypasses the {@link ColumnPageCache}. */
    private static final int MAX_SPARSE_ROW_COUNT = 64;

    final BaseFile file;
    private final ShardSnapshot snapshot;
    private final ScanContext context;
    private final ScanBuffers buffers;
    private final PageLoader loader;

    /** @param buffers hold the selection and the gathered columns of the current window */
    FileScanner(ShardSnapshot snapshot, BaseFile file, ScanContext context, ScanBuffers buffers) {
        this.snapshot = snapshot;
        this.file = file;
        this.context = context;
        this.buffers = buffers;
        this.loader = new PageLoader(file, context.decodeBuffers);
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
            ColumnPage page = ColumnPageCache.findPage(file, columnIndex, pageIndex);
            if (page != null) {
                return page;
            }
            return file.prefetcher.isLocal()
                    ? createSparsePage(columnIndex, getPageStartRow(pageIndex))
                    : loader.getPage(columnIndex, pageIndex, /* shouldCache= */ true);
        };
        return new RowWindow(columns, rowsInPage, rowsInPage.length, buffers).applyPredicates(context.predicates);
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
        int pageStartRow = file.reader.getPageStartRow(pageIndex);
        IntFunction<ColumnPage> columns = columnIndex -> isSparse
                ? createSparsePage(columnIndex, pageStartRow)
                : loader.getPage(columnIndex, pageIndex, context.isEvaluatedColumn(columnIndex));
        List<ColumnPredicate> undecidedPredicates = new ArrayList<>();
        for (ColumnPredicate predicate : context.predicates) {
            ColumnStatistics statistics =
                    file.readWithRetry(() -> file.reader.getPageStatistics(predicate.columnIndex, pageIndex));
            ColumnPredicate.Coverage coverage =
                    predicate.evaluateStatistics(statistics, file.getPageRowCount(pageIndex));
            if (coverage == ColumnPredicate.Coverage.NONE) {
                return new RowWindow(columns, buffers.getSelection(0), 0, buffers);
            }
            if (coverage == ColumnPredicate.Coverage.SOME) {
                undecidedPredicates.add(predicate);
            }
        }
        if (isSparse && RowWindow.countBits(rowBits) > 0) {
            file.prefetcher.prefetchPage(context.windowColumnIndexes, pageIndex);
        }
        return RowWindow.selectRows(columns, rowBits, undecidedPredicates, isOrdered || isSparse, buffers);
    }

    /** Returns a page that decodes only the rows that are asked for, which must ascend. */
    private ColumnPage createSparsePage(int columnIndex, int pageStartRow) {
        return (selection, count, _) -> {
            int[] rowIndexes = new int[count];
            Arrays.setAll(rowIndexes, index -> pageStartRow + selection[index]);
            return readRows(columnIndex, rowIndexes, count);
        };
    }

    /** Returns a new vector with the first {@code count} of {@code ascendingRowIndexes}. */
    ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int count) {
        return file.readWithRetry(() -> file.reader.readRows(columnIndex, ascendingRowIndexes, count));
    }
}
