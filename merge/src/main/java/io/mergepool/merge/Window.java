package io.mergepool.merge;

import com.google.common.collect.Lists;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one step of a merge works on: slices of several inputs, numbered one after another. Keys, sequences and
 * tombstone flags stay decoded. The other columns share one buffer, so that memory does not grow with their number.
 */
final class Window {
    /** A node writes delta blocks of a few dozen rows, and reading one column of each mostly waits for memory. */
    private static final int PREFETCHED_SLICE_COUNT = 32;

    private final Prefetcher prefetcher = new Prefetcher();
    private final BaseFileLayout layout;
    private final KeyCodec keyCodec;
    private final List<ColumnBuffer> keyColumns = new ArrayList<>();
    private final ColumnBuffer sequences = new ColumnBuffer();
    private final ColumnBuffer deletedFlags = new ColumnBuffer();
    private final ColumnBuffer valueColumn = new ColumnBuffer();
    private final ColumnDictionaries dictionaries;

    private List<? extends RowSlice> slices = List.of();
    private long averageRowBytes;

    Window(BaseFileLayout layout, ColumnDictionaries dictionaries) {
        this.layout = layout;
        this.keyCodec = layout.createKeyCodec();
        this.dictionaries = dictionaries;
        valueColumn.allowFrames();
        layout.keyColumnIndexes().forEach(_ -> keyColumns.add(new ColumnBuffer()));
    }

    /** Empties the window. Call {@link #loadKeys} for each of {@code slices} in order, then {@link #loadVersions}. */
    void reset(List<? extends RowSlice> slices, long averageRowBytes) {
        this.slices = slices;
        this.averageRowBytes = averageRowBytes;
        dictionaries.discardIfTooLarge();
        for (int keyIndex = 0; keyIndex < keyColumns.size(); keyIndex++) {
            keyColumns
                    .get(keyIndex)
                    .reset(selectDictionary(layout.keyColumnIndexes().get(keyIndex)));
        }
    }

    /** Calls {@code readColumnInto} with the buffer and the column index of each key column. */
    void loadKeys(ObjIntConsumer<ColumnBuffer> readColumnInto) {
        for (int keyIndex = 0; keyIndex < keyColumns.size(); keyIndex++) {
            readColumnInto.accept(
                    keyColumns.get(keyIndex), layout.keyColumnIndexes().get(keyIndex));
        }
    }

    /** Removes the last keys loaded. Their slice must shrink by as many rows. */
    void truncateKeys(int rowCount) {
        keyColumns.forEach(column -> column.truncate(rowCount));
    }

    void loadVersions() {
        loadColumn(layout.sequenceColumnIndex(), sequences);
        loadColumn(layout.getDeletedColumnIndex(), deletedFlags);
    }

    int getRowCount() {
        return keyColumns.getFirst().getRowCount();
    }

    long getAverageRowBytes() {
        return averageRowBytes;
    }

    /**
     * Returns the size of each row's byte strings, or null if pages of {@code pageRowCount} rows are unlikely to exceed {@link
     * BaseFileWriter#MAX_PAGE_BYTES}. That saves a pass over the columns unless some rows are far larger than the average.
     */
    int @Nullable [] measureUnevenRows(long pageRowCount) {
        long maxRowCount = Math.min(pageRowCount, BaseFileWriter.MAX_PAGE_ROW_COUNT);
        if (maxRowCount <= 1
                || averageRowBytes * getRowCount() <= BaseFileWriter.MAX_PAGE_BYTES
                || slices.stream()
                        .allMatch(
                                slice -> maxRowCount * slice.estimateMaxRowBytes() <= BaseFileWriter.MAX_PAGE_BYTES)) {
            return null;
        }
        int[] rowBytes = new int[getRowCount()];
        ColumnBuffer column = new ColumnBuffer();
        int firstRow = 0;
        for (RowSlice slice : slices) {
            for (int columnIndex = 0; columnIndex < layout.sequenceColumnIndex(); columnIndex++) {
                if (layout.getType(columnIndex).isBytes()) {
                    column.reset(null);
                    slice.readColumnInto(columnIndex, column);
                    column.addLengths(rowBytes, firstRow);
                }
            }
            firstRow += slice.getRowCount();
        }
        return rowBytes;
    }

    List<ColumnBuffer> getKeyColumns() {
        return keyColumns;
    }

    long[] getSequences() {
        return sequences.getValues();
    }

    long[] getDeletedFlags() {
        return deletedFlags.getValues();
    }

    byte[] getNormalizedKey(int rowIndex) {
        List<ColumnVector> key = new ArrayList<>(keyColumns.size());
        for (int columnIndex : layout.keyColumnIndexes()) {
            key.add(keyColumns
                    .get(key.size())
                    .getRow(rowIndex, layout.getType(columnIndex).isBytes()));
        }
        return keyCodec.encodeKey(key, 0);
    }

    /** Moves the rows of {@code selection[start, end)} that {@code dropped} lacks to {@code start}, and returns their number. */
    int removeDroppedRows(DroppedPartitions dropped, int[] selection, int start, int end) {
        ColumnBuffer column = keyColumns.get(dropped.getKeyIndex());
        boolean isBytes = layout.getType(layout.keyColumnIndexes().get(dropped.getKeyIndex()))
                .isBytes();
        int count = 0;
        for (int index = start; index < end; index++) {
            int rowIndex = selection[index];
            if (!dropped.containsRow(column.getRow(rowIndex, isBytes), 0, getSequences()[rowIndex])) {
                selection[start + count++] = rowIndex;
            }
        }
        return count;
    }

    /**
     * Returns the first index in {@code [start, end)} whose row's key is not below {@code key}, or end. The keys of
     * those rows must ascend.
     *
     * @param key null for no bound
     */
    int findFirstKeyNotBelow(byte @Nullable [] key, IntUnaryOperator getRowIndex, int start, int end) {
        int low = key == null ? end : start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (WindowLoader.isBelow(getNormalizedKey(getRowIndex.applyAsInt(middle)), key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns a buffer with every row of one column, which the next call may overwrite. */
    ColumnBuffer readColumn(int columnIndex) {
        int keyIndex = layout.keyColumnIndexes().indexOf(columnIndex);
        if (keyIndex >= 0) {
            return keyColumns.get(keyIndex);
        }
        if (columnIndex >= layout.sequenceColumnIndex()) {
            return columnIndex == layout.sequenceColumnIndex() ? sequences : deletedFlags;
        }
        loadColumn(columnIndex, valueColumn);
        return valueColumn;
    }

    void loadColumn(int columnIndex, ColumnBuffer buffer) {
        buffer.reset(selectDictionary(columnIndex));
        for (List<? extends RowSlice> group : Lists.partition(slices, PREFETCHED_SLICE_COUNT)) {
            for (RowSlice slice : group) {
                slice.prefetchColumn(columnIndex, prefetcher);
            }
            for (RowSlice slice : group) {
                slice.readColumnInto(columnIndex, buffer);
            }
        }
    }

    /** Returns the column's dictionary if most of the window's rows arrive as codes, and otherwise null. */
    @Nullable
    BytesDictionary selectDictionary(int columnIndex) {
        if (!layout.getType(columnIndex).isBytes()) {
            return null;
        }
        long codedRowSurplus = 0;
        for (RowSlice slice : slices) {
            codedRowSurplus += slice.hasDictionary(columnIndex) ? slice.getRowCount() : -slice.getRowCount();
        }
        return codedRowSurplus > 0 ? dictionaries.getDictionary(columnIndex) : null;
    }
}
