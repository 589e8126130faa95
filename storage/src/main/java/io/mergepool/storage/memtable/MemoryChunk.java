package io.mergepool.storage.memtable;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.RowWindow;
import io.mergepool.storage.scan.ScanBuffers;
import io.mergepool.storage.visibility.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory rows of one aligned range of sequences, in primitive arrays. A row's location is its sequence. One
 * thread appends while others read the rows that were published before.
 *
 * <p>A <em>clustered</em> chunk replaces a full one in later versions of {@link Memtable}. It shares the keys and
 * bitmaps of that chunk, and the columns of its visible rows are in {@link ClusteredRows}.
 */
public final class MemoryChunk extends Segment implements IntFunction<ColumnPage> {
    static final int ROW_BITS = 11;
    public static final int ROW_CAPACITY = 1 << ROW_BITS;
    private static final MemoryColumn[] NO_COLUMNS = {};

    /** The normalized keys; see {@link #getKeyStart}. */
    public volatile byte[] keyData;

    /** Null if every key has {@link #keyLength} bytes. */
    private final int @Nullable [] keyOffsets;

    private final int keyLength;
    private final long[] tombstoneBits;

    /** Null unless the chunk is clustered. */
    private final @Nullable ClusteredRows clusteredRows;

    /** For each row that was visible when the chunk was clustered, its index in clusteredRows. */
    private final int[] clusteredRowIndexes;
    /** Empty once the next chunk exists. */
    private volatile MemoryColumn[] openColumns;
    /** Assigned before openColumns is emptied. */
    private ColumnPage[] sealedPages = new ColumnPage[0];

    private long sealedBytes;
    private int keyDataLength;
    private int appendedRowCount;
    private int averageRowBytes;

    MemoryChunk(long firstSequence, TableSchema schema, @Nullable MemoryChunk previous) {
        super(firstSequence, ROW_CAPACITY);
        tombstoneBits = new long[ROW_CAPACITY / Long.SIZE];
        clusteredRows = null;
        clusteredRowIndexes = new int[0];
        List<ColumnType> types = schema.getColumnTypes();
        keyLength = previous == null ? new KeyCodec(schema).getFixedLength() : previous.keyLength;
        keyOffsets = keyLength > 0 ? null : new int[ROW_CAPACITY + 1];
        keyData = new byte
                [keyLength > 0
                        ? keyLength * ROW_CAPACITY
                        : previous == null
                                ? 1024
                                : Math.min(previous.keyDataLength + previous.keyDataLength / 32, 1 << 22)];
        MemoryColumn[] previousColumns = previous == null ? NO_COLUMNS : previous.openColumns;
        MemoryColumn[] columns = new MemoryColumn[types.size()];
        Arrays.setAll(
                columns,
                index -> new MemoryColumn(
                        types.get(index).isBytes(),
                        ROW_CAPACITY,
                        previousColumns.length == 0 ? null : previousColumns[index]));
        openColumns = columns;
    }

    /** Creates the clustered replacement of {@code original}. */
    MemoryChunk(MemoryChunk original, ClusteredRows clusteredRows, int[] clusteredRowIndexes) {
        super(original.firstLocation, original.visibleBits);
        this.clusteredRows = clusteredRows;
        this.clusteredRowIndexes = clusteredRowIndexes;
        tombstoneBits = original.tombstoneBits;
        keyData = original.keyData;
        keyOffsets = original.keyOffsets;
        keyLength = original.keyLength;
        keyDataLength = original.keyDataLength;
        averageRowBytes = original.averageRowBytes;
        sealedBytes = (long) Integer.BYTES * clusteredRowIndexes.length;
        openColumns = NO_COLUMNS;
    }

    @Override
    public boolean hideRow(int rowIndex) {
        boolean wasVisible = super.hideRow(rowIndex);
        if (wasVisible && clusteredRows != null) {
            clusteredRows.hideRow(clusteredRowIndexes[rowIndex]);
        }
        return wasVisible;
    }

    /** Returns the location in the clustered rows of a row that was visible when the chunk was clustered. */
    long getClusteredLocation(int rowIndex) {
        return Objects.requireNonNull(clusteredRows).firstLocation + clusteredRowIndexes[rowIndex];
    }

    /** Returns the columns that have the values of a row, which some snapshot with this chunk sees. */
    public IntFunction<ColumnPage> getPage(int rowIndex) {
        return clusteredRows == null
                ? this
                : clusteredRows.getPage(clusteredRowIndexes[rowIndex] / ClusteredRows.PAGE_ROW_COUNT);
    }

    /** Returns the index of a row in the result of {@link #getPage}. */
    public int getRowInPage(int rowIndex) {
        return clusteredRows == null ? rowIndex : clusteredRowIndexes[rowIndex] % ClusteredRows.PAGE_ROW_COUNT;
    }

    /** Returns a window that selects one row; see {@link #getPage}. */
    public RowWindow selectRow(int rowIndex, ScanBuffers buffers) {
        return new RowWindow(getPage(rowIndex), new int[] {getRowInPage(rowIndex)}, 1, buffers);
    }

    /** Replaces the columns with compact pages, unless that is done. No row may be appended afterwards. */
    void sealColumns() {
        MemoryColumn[] columns = openColumns;
        if (columns.length > 0) {
            sealedPages = new ColumnPage[columns.length];
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                MemoryColumn.SealedPage sealed = columns[columnIndex].sealPage();
                sealedPages[columnIndex] = sealed.page();
                sealedBytes += sealed.memoryBytes();
            }
            openColumns = NO_COLUMNS;
        }
    }

    public static int getRowIndex(long sequence) {
        return (int) sequence & (ROW_CAPACITY - 1);
    }

    /** Returns a column of a chunk that is not clustered. */
    @Override
    public ColumnPage apply(int columnIndex) {
        MemoryColumn[] columns = openColumns;
        return columns.length == 0 ? sealedPages[columnIndex] : columns[columnIndex].getPage();
    }

    /** Returns the bits of the rows from {@code 64 * wordIndex} on. */
    public long getVisibleOrTombstoneBits(int wordIndex) {
        return visibleBits[wordIndex] | tombstoneBits[wordIndex];
    }

    public boolean isTombstone(int rowIndex) {
        return (tombstoneBits[rowIndex >>> 6] & (1L << rowIndex)) != 0;
    }

    /** Returns where a row's key starts in {@link #keyData}, which is where that of the preceding row ends. */
    public int getKeyStart(int rowIndex) {
        return keyOffsets == null ? rowIndex * keyLength : keyOffsets[rowIndex];
    }

    /** Of the rows from {@code 64 * wordIndex} on that have a bit in {@code bits}, returns those within the bounds. */
    public long selectKeys(int wordIndex, long bits, KeyBounds bounds) {
        byte[] data = keyData;
        long selectedBits = 0;
        for (long remainingBits = bits; remainingBits != 0; remainingBits &= remainingBits - 1) {
            int rowIndex = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(remainingBits);
            selectedBits |=
                    (bounds.containsKey(data, getKeyStart(rowIndex), getKeyStart(rowIndex + 1)) ? 1L : 0) << rowIndex;
        }
        return selectedBits;
    }

    /** Returns an estimate; a reader may see an earlier value. */
    public int getAverageRowBytes() {
        return averageRowBytes;
    }

    long getMemoryBytes() {
        long byteCount = sealedBytes + keyData.length + (keyOffsets == null ? 0 : 4L * keyOffsets.length);
        for (MemoryColumn column : openColumns) {
            byteCount += column.getMemoryBytes();
        }
        return byteCount;
    }

    /** Copies rows {@code [start, start + count)} of {@code rows} to the rows from {@code firstRow} on. */
    void appendRows(RowBatch rows, BytesVector keys, int start, int firstRow, int count) {
        MemoryColumn[] columns = openColumns;
        long stringBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRows(rows.columns().get(columnIndex), start, firstRow, count);
            stringBytes += columns[columnIndex].getDataLength();
        }
        appendedRowCount += count;
        averageRowBytes = (int) (stringBytes / appendedRowCount) + Long.BYTES * columns.length;
        appendKeys(keys, start, firstRow, count);
        boolean[] tombstones = rows.tombstones();
        for (int index = 0; index < count; ) {
            int wordIndex = (firstRow + index) >>> 6;
            int endIndex = Math.min(count, (wordIndex + 1) * Long.SIZE - firstRow);
            long rowBits = -1L >>> -(endIndex - index) << (firstRow + index);
            long flagBits = 0;
            for (; tombstones != null && index < endIndex; index++) {
                flagBits |= (tombstones[start + index] ? 1L : 0L) << (firstRow + index);
            }
            tombstoneBits[wordIndex] |= flagBits;
            visibleBits[wordIndex] |= rowBits & ~flagBits;
            index = endIndex;
        }
    }

    private void appendKeys(BytesVector keys, int start, int firstRow, int count) {
        int[] sourceOffsets = keys.offsets();
        int length = sourceOffsets[start + count] - sourceOffsets[start];
        if (keyOffsets == null) {
            System.arraycopy(keys.data(), sourceOffsets[start], keyData, firstRow * keyLength, length);
            return;
        }
        if (keyDataLength + length > keyData.length) {
            keyData = Arrays.copyOf(keyData, Math.max(keyDataLength + length, keyData.length + keyData.length / 4));
        }
        System.arraycopy(keys.data(), sourceOffsets[start], keyData, keyDataLength, length);
        for (int index = 0; index <= count; index++) {
            keyOffsets[firstRow + index] = keyDataLength + sourceOffsets[start + index] - sourceOffsets[start];
        }
        keyDataLength += length;
    }
}
