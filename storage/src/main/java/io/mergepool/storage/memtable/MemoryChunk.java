package io.mergepool.storage.memtable;

import com.google.common.math.IntMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.RowWindow;
import io.mergepool.storage.scan.ScanBuffers;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory rows of one aligned range of sequences, in primitive arrays. A row's location is its sequence. One
 * thread appends while others read the rows that were published before. The arrays start at the chunk's first row and grow
 * with the rows, so a shard with few rows needs little memory however wide its table is.
 *
 * <p>A <em>clustered</em> chunk replaces a full one in later versions of {@link Memtable}. It shares the keys and
 * bitmaps of that chunk, and the columns of its visible rows are in {@link ClusteredRows}.
 */
public final class MemoryChunk extends Segment implements IntFunction<ColumnPage> {
    static final int ROW_BITS = 11;
    public static final int ROW_CAPACITY = 1 << ROW_BITS;
    private static final MemoryColumn[] NO_COLUMNS = {};

    /** The chunk and its two bitmaps. */
    private static final int OBJECT_BYTES = 768;

    /** A chunk is allocated for as many rows as the preceding one had, up to this many values. */
    private static final int MAX_PREDICTED_VALUE_COUNT = 64 * ROW_CAPACITY;

    private static final int MAX_PREDICTED_KEY_BYTES = 1 << 20;

    /** The row that is element 0 of the keys and columns. */
    private final int startRow;

    /** The normalized keys; see {@link #getKeyStart}. */
    public volatile byte[] keyData;

    /** Null if every key has {@link #keyLength} bytes. */
    private volatile int @Nullable [] keyOffsets;

    private final int keyLength;
    private final long[] tombstoneBits;

    /** Null unless the chunk is clustered. */
    private final @Nullable ClusteredRows clusteredRows;

    /** For each row that was visible when the chunk was clustered, its index in clusteredRows. */
    private final int[] clusteredRowIndexes;

    private final List<ColumnType> types;

    /** Empty once the next chunk exists. A column that has only NULLs may be null. A published array never changes. */
    private volatile @Nullable MemoryColumn[] openColumns;
    /** Assigned before openColumns is emptied. */
    private ColumnPage[] sealedPages = new ColumnPage[0];

    private long sealedBytes;
    private int keyDataLength;
    private int keyCount;
    private int appendedRowCount;
    private int averageRowBytes;

    /** Creates the chunk whose first row will have {@code firstSequence}. */
    MemoryChunk(long firstSequence, TableSchema schema, @Nullable MemoryChunk previous) {
        this(firstSequence, schema, previous, new long[ROW_CAPACITY / Long.SIZE], new long[ROW_CAPACITY / Long.SIZE]);
    }

    private MemoryChunk(
            long firstSequence,
            TableSchema schema,
            @Nullable MemoryChunk previous,
            long[] visibleBits,
            long[] tombstoneBits) {
        super(firstSequence & -ROW_CAPACITY, visibleBits);
        this.tombstoneBits = tombstoneBits;
        startRow = getRowIndex(firstSequence);
        clusteredRows = null;
        clusteredRowIndexes = new int[0];
        types = schema.getColumnTypes();
        int rowCapacity =
                previous == null ? 0 : Math.min(previous.appendedRowCount, MAX_PREDICTED_VALUE_COUNT / types.size());
        keyLength = previous == null ? new KeyCodec(schema).getFixedLength() : previous.keyLength;
        keyOffsets = keyLength > 0 ? null : new int[rowCapacity + 1];
        keyData = new byte
                [keyLength > 0
                        ? keyLength * rowCapacity
                        : previous == null
                                ? 0
                                : Math.min(
                                        previous.keyDataLength + previous.keyDataLength / 32, MAX_PREDICTED_KEY_BYTES)];
        @Nullable MemoryColumn[] previousColumns = previous == null ? NO_COLUMNS : previous.openColumns;
        @Nullable MemoryColumn[] columns = new MemoryColumn[types.size()];
        for (int index = 0; index < previousColumns.length; index++) {
            if (previousColumns[index] != null) {
                columns[index] = new MemoryColumn(types.get(index).isBytes(), rowCapacity, previousColumns[index]);
            }
        }
        openColumns = columns;
    }

    /** Creates the clustered replacement of {@code original}. */
    MemoryChunk(MemoryChunk original, ClusteredRows clusteredRows, int[] clusteredRowIndexes) {
        super(original.firstLocation, original.visibleBits);
        this.clusteredRows = clusteredRows;
        types = original.types;
        startRow = original.startRow;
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

    /** Creates a copy with its own bitmaps, and NULLs in the columns that {@code types} adds. No row may be appended to {@code original} afterwards. */
    MemoryChunk(MemoryChunk original, List<ColumnType> types, UnaryOperator<ClusteredRows> getClusteredCopy) {
        super(original.firstLocation, original.visibleBits.clone());
        this.types = types;
        tombstoneBits = original.tombstoneBits.clone();
        clusteredRows = original.clusteredRows == null ? null : getClusteredCopy.apply(original.clusteredRows);
        clusteredRowIndexes = original.clusteredRowIndexes;
        startRow = original.startRow;
        keyData = original.keyData;
        keyOffsets = original.keyOffsets;
        keyLength = original.keyLength;
        keyDataLength = original.keyDataLength;
        keyCount = original.keyCount;
        appendedRowCount = original.appendedRowCount;
        averageRowBytes = original.averageRowBytes;
        sealedBytes = original.sealedBytes;
        @Nullable MemoryColumn[] columns = original.openColumns;
        if (columns.length > 0) {
            columns = Arrays.copyOf(columns, types.size());
        } else if (clusteredRows == null) {
            sealedPages = Arrays.copyOf(original.sealedPages, types.size());
            for (int index = original.sealedPages.length; index < sealedPages.length; index++) {
                sealedPages[index] = MemoryColumn.getNullPage(types.get(index).isBytes());
            }
        }
        openColumns = columns;
    }

    /**
     * Returns a chunk that holds only the rows of {@code sequences}, so that merged rows take no memory. It shares the
     * bitmaps of this one, to which no row may be appended afterwards.
     */
    MemoryChunk retainRows(TableSchema schema, SequenceRanges sequences) {
        if (clusteredRows != null || sequences.countSequences() == appendedRowCount) {
            return this;
        }
        MemoryChunk retained = new MemoryChunk(sequences.getStart(0), schema, null, visibleBits, tombstoneBits);
        ScanBuffers buffers = new ScanBuffers();
        for (int rangeIndex = 0; rangeIndex < sequences.getRangeCount(); rangeIndex++) {
            int firstRow = getRowIndex(sequences.getStart(rangeIndex));
            int count = (int) (sequences.getEnd(rangeIndex) - sequences.getStart(rangeIndex));
            int[] rowIndexes = IntStream.rangeClosed(firstRow, firstRow + count).toArray();
            BytesVector keys = new BytesVector(
                    keyData, Arrays.stream(rowIndexes).map(this::getKeyStart).toArray(), null, null);
            retained.appendValues(
                    columnIndex -> apply(columnIndex).gatherRows(rowIndexes, count, buffers), keys, 0, firstRow, count);
        }
        if (openColumns.length == 0) {
            retained.sealColumns();
        }
        return retained;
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
        @Nullable MemoryColumn[] columns = openColumns;
        if (columns.length > 0) {
            sealedPages = new ColumnPage[columns.length];
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                MemoryColumn column = columns[columnIndex];
                MemoryColumn.SealedPage sealed = column == null
                        ? new MemoryColumn.SealedPage(getOpenPage(null, columnIndex), Long.BYTES)
                        : column.sealPage();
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
        @Nullable MemoryColumn[] columns = openColumns;
        ColumnPage page =
                columns.length == 0 ? sealedPages[columnIndex] : getOpenPage(columns[columnIndex], columnIndex);
        return startRow == 0 ? page : new OffsetColumn(page, startRow);
    }

    private ColumnPage getOpenPage(@Nullable MemoryColumn column, int columnIndex) {
        return column == null ? MemoryColumn.getNullPage(types.get(columnIndex).isBytes()) : column.getPage();
    }

    public boolean isTombstone(int rowIndex) {
        return (tombstoneBits[rowIndex >>> 6] & (1L << rowIndex)) != 0;
    }

    /** Returns where a row's key starts in {@link #keyData}, which is where that of the preceding row ends. */
    public int getKeyStart(int rowIndex) {
        return keyLength > 0
                ? (rowIndex - startRow) * keyLength
                : Objects.requireNonNull(keyOffsets)[rowIndex - startRow];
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
        long byteCount =
                OBJECT_BYTES + sealedBytes + keyData.length + (keyOffsets == null ? 0 : 4L * keyOffsets.length);
        for (MemoryColumn column : openColumns) {
            byteCount += column == null ? Long.BYTES : column.getMemoryBytes();
        }
        return byteCount;
    }

    /** Returns the size of the copy that replaces the largest array when it is full, and of the columns that have no value yet. */
    long getGrowthBytes() {
        long largestBytes = keyDataLength;
        int nullColumnCount = 0;
        for (MemoryColumn column : openColumns) {
            if (column == null) {
                nullColumnCount++;
            } else {
                largestBytes = Math.max(largestBytes, column.getMemoryBytes());
            }
        }
        return largestBytes
                + largestBytes / 2
                + nullColumnCount * MemoryColumn.estimateNullColumnBytes(appendedRowCount);
    }

    /** Copies rows {@code [start, start + count)} of {@code rows} to the rows from {@code firstRow} on. */
    void appendRows(RowBatch rows, BytesVector keys, int start, int firstRow, int count) {
        appendValues(rows.columns()::get, keys, start, firstRow, count);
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

    private void appendValues(IntFunction<ColumnVector> source, BytesVector keys, int start, int firstRow, int count) {
        @Nullable MemoryColumn[] publishedColumns = openColumns;
        @Nullable MemoryColumn[] columns = publishedColumns;
        long stringBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            ColumnVector values = source.apply(columnIndex);
            MemoryColumn column = columns[columnIndex];
            if (column == null) {
                if (hasOnlyNulls(values, start, count)) {
                    continue;
                }
                column = MemoryColumn.createNullColumn(types.get(columnIndex).isBytes(), firstRow - startRow);
                columns = columns == publishedColumns ? columns.clone() : columns;
                columns[columnIndex] = column;
            }
            column.appendRows(values, start, firstRow - startRow, count);
            stringBytes += column.estimateExpandedLength(appendedRowCount + count);
        }
        openColumns = columns;
        appendedRowCount += count;
        averageRowBytes = (int) (stringBytes / appendedRowCount) + Long.BYTES * columns.length;
        appendKeys(keys, start, firstRow - startRow, count);
    }

    private static boolean hasOnlyNulls(ColumnVector values, int start, int count) {
        int rowIndex = start;
        while (rowIndex < start + count && values.isNull(rowIndex)) {
            rowIndex++;
        }
        return rowIndex == start + count;
    }

    private void appendKeys(BytesVector keys, int start, int firstIndex, int count) {
        int[] sourceOffsets = keys.offsets();
        int length = sourceOffsets[start + count] - sourceOffsets[start];
        int dataStart = keyLength > 0 ? firstIndex * keyLength : keyDataLength;
        keyDataLength = Math.addExact(dataStart, length);
        byte[] data = keyData;
        if (keyDataLength > data.length) {
            data = Arrays.copyOf(
                    data,
                    keyLength > 0
                            ? keyLength * computeCapacity(firstIndex + count)
                            : Math.max(keyDataLength, data.length + data.length / 4));
            keyData = data;
        }
        System.arraycopy(keys.data(), sourceOffsets[start], data, dataStart, length);
        int[] offsets = keyOffsets;
        if (offsets != null) {
            if (firstIndex + count >= offsets.length) {
                offsets = Arrays.copyOf(offsets, computeCapacity(firstIndex + count) + 1);
                keyOffsets = offsets;
            }
            // Skipped rows get empty keys.
            Arrays.fill(offsets, keyCount, firstIndex, dataStart);
            keyCount = firstIndex + count;
            for (int index = 0; index <= count; index++) {
                offsets[firstIndex + index] = dataStart + sourceOffsets[start + index] - sourceOffsets[start];
            }
        }
    }

    /** Returns the length to which an array grows to hold {@code rowCount} rows. */
    static int computeCapacity(int rowCount) {
        return IntMath.ceilingPowerOfTwo(rowCount);
    }
}
