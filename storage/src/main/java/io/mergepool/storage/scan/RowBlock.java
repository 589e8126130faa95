package io.mergepool.storage.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows [startRow, endRow) of a source.
 *
 * @param id equal for two blocks only if equal row indexes mean the same rows under the same key bounds, and their
 *     start rows are equal
 */
public record RowBlock(Object id, RowSource source, int startRow, int endRow) implements ScanSplit {
    /** A larger block makes a repeated aggregation cheaper, and the loss of a summary more expensive. */
    public static final int TARGET_ROW_COUNT = 1 << 17;

    private static final int EDGE_ROW_COUNT = TARGET_ROW_COUNT / 16;

    /** The rows [startRow, endRow) of one page. */
    record PageRange(RowSource source, int pageIndex, int startRow, int endRow) {
        long[] readVisibleBits() {
            return source.readVisibleBits(pageIndex, startRow, endRow);
        }

        RowWindow readWindow() {
            return source.selectRows(pageIndex, readVisibleBits());
        }
    }

    private record RangeId(Object sourceIdentity, int startRow, int endRow) {}

    /**
     * Returns the rows [startRow, endRow) of a source that has {@code rowCount}. Except near the two ends, every scan
     * gets the same blocks. A large block is cut again near an end, so that scans with similar bounds share most of it.
     */
    static List<RowBlock> splitRows(Object sourceIdentity, RowSource source, int rowCount, int startRow, int endRow) {
        List<RowBlock> blocks = new ArrayList<>();
        for (int start = startRow, end; start < endRow; start = end) {
            end = (int) Math.min(endRow, (start / TARGET_ROW_COUNT + 1L) * TARGET_ROW_COUNT);
            if (end - start > 4 * EDGE_ROW_COUNT && start % EDGE_ROW_COUNT != 0) {
                end = start - start % EDGE_ROW_COUNT + EDGE_ROW_COUNT;
            } else if (end - start > 4 * EDGE_ROW_COUNT && end < rowCount) {
                end -= end % EDGE_ROW_COUNT;
            }
            blocks.add(new RowBlock(new RangeId(sourceIdentity, start, end), source, start, end));
        }
        return blocks;
    }

    /** Returns the sequence of the first write that the block's snapshot excludes. */
    public long getNextSequence() {
        return source.getSnapshot().getLastSequence() + 1;
    }

    /** Returns the rows [firstRow, rangeEndRow) of this block. */
    public ScanSplit sliceRows(int firstRow, int rangeEndRow) {
        return new RowBlock(id, source, firstRow, rangeEndRow);
    }

    /** Divides the block at page boundaries into splits of about {@code rowCount} rows. */
    public List<ScanSplit> divideRows(int rowCount) {
        List<ScanSplit> splits = new ArrayList<>();
        for (int start = startRow, end; start < endRow; start = end) {
            end = Math.min(
                    endRow, source.getPageStartRow(source.findPageOfRow(Math.min(endRow, start + rowCount) - 1) + 1));
            splits.add(sliceRows(start, end));
        }
        return splits;
    }

    /** Passes on the bounds of a fixed-width column in the first and the last page, where those have statistics. */
    public void sampleBounds(int columnIndex, LongConsumer consumer) {
        source.readBounds(source.findPageOfRow(startRow), columnIndex, consumer);
        source.readBounds(source.findPageOfRow(endRow - 1), columnIndex, consumer);
    }

    public int countVisibleRows(int firstRow, int rangeEndRow) {
        int visibleRowCount = 0;
        for (PageRange page : listPages(firstRow, rangeEndRow)) {
            visibleRowCount += RowWindow.countBits(page.readVisibleBits());
        }
        return visibleRowCount;
    }

    @Override
    public Iterator<RowWindow> readWindows(ScanContext context) {
        return new RowBlock(id, source.withContext(context), startRow, endRow).readWindows();
    }

    /** Returns those of {@code ascendingRows} that match the filter, whether they are visible or not. */
    public Iterator<RowWindow> readRows(int[] ascendingRows, ScanContext context) {
        RowSource reader = source.withContext(context);
        return new AbstractIterator<>() {
            private int nextIndex;

            @Override
            protected @Nullable RowWindow computeNext() {
                if (nextIndex == ascendingRows.length) {
                    return endOfData();
                }
                int firstIndex = nextIndex;
                int pageIndex = reader.findPageOfRow(ascendingRows[firstIndex]);
                int pageStartRow = reader.getPageStartRow(pageIndex);
                while (nextIndex < ascendingRows.length
                        && ascendingRows[nextIndex] < reader.getPageStartRow(pageIndex + 1)) {
                    nextIndex++;
                }
                int[] rowsInPage = new int[nextIndex - firstIndex];
                Arrays.setAll(rowsInPage, index -> ascendingRows[firstIndex + index] - pageStartRow);
                return reader.selectRows(pageIndex, rowsInPage);
            }
        };
    }

    @Override
    public int getRowCount() {
        return endRow - startRow;
    }

    /** Returns the pages of the rows [firstRow, rangeEndRow). */
    Iterable<PageRange> listPages(int firstRow, int rangeEndRow) {
        return () -> new AbstractIterator<>() {
            private int nextRow = firstRow;
            private int pageIndex = firstRow < rangeEndRow ? source.findPageOfRow(firstRow) : 0;

            @Override
            protected @Nullable PageRange computeNext() {
                if (nextRow >= rangeEndRow) {
                    return endOfData();
                }
                PageRange page = new PageRange(
                        source, pageIndex, nextRow, Math.min(rangeEndRow, source.getPageStartRow(pageIndex + 1)));
                pageIndex++;
                nextRow = page.endRow;
                return page;
            }
        };
    }

    Iterator<RowWindow> readWindows() {
        return Iterators.transform(listPages(startRow, endRow).iterator(), PageRange::readWindow);
    }
}
