package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.index.KeyIndexCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a column page once for all keys of a split, and holds their values until the last of those keys is read. Values that
 * exceed {@link #MAX_BYTES} or the reservation are decoded again for each key. For one thread.
 */
final class KeyedRowCache {
    private static final int MAX_BYTES = 8 << 20;

    /** The heap size of a vector and the headers of its arrays. */
    private static final int VECTOR_OVERHEAD_BYTES = 96;

    private final List<ByteString> keys;
    private final MemoryReservation memory;
    private final KeyIndexCursor cursor = new KeyIndexCursor();

    /** At most one page of each sorted run. */
    private final List<PageRows> openPages = new ArrayList<>();

    /**
     * @param keys ascending, and read in that order
     * @param memory is reset, because the cache of the previous split is no longer used
     */
    KeyedRowCache(List<ByteString> keys, MemoryReservation memory) {
        this.keys = keys;
        this.memory = memory;
        memory.setBytes(0);
    }

    /** Returns a reader for row {@code rowIndex} of {@code file}, which has the key at {@code keyIndex}. */
    FileScanner.RowReader getReader(int keyIndex, BaseFile file, int rowIndex) {
        releasePagesBefore(keyIndex);
        for (PageRows page : openPages) {
            if (page.file.equals(file)) {
                return page;
            }
        }

        int pageIndex = file.reader.findPageOfRow(rowIndex);
        KeyBounds bounds = file.getKeyBounds(pageIndex, pageIndex + 1);
        IntStream.Builder rowIndexes = IntStream.builder().add(rowIndex);
        int lastKeyIndex = keyIndex;
        for (int index = keyIndex + 1; index < keys.size(); index++) {
            byte[] key = keys.get(index).toByteArray();
            if (!bounds.containsKey(key, 0, key.length)) {
                break;
            }
            int laterRowIndex = cursor.findRowWithFilter(file, pageIndex, key, 0, key.length);
            if (laterRowIndex >= 0) {
                rowIndexes.add(laterRowIndex);
                lastKeyIndex = index;
            }
        }
        if (lastKeyIndex == keyIndex) {
            return file::readRows;
        }
        openPages.add(new PageRows(file, rowIndexes.build().toArray(), lastKeyIndex));
        return openPages.getLast();
    }

    private void releasePagesBefore(int keyIndex) {
        for (Iterator<PageRows> pages = openPages.iterator(); pages.hasNext(); ) {
            PageRows page = pages.next();
            if (page.lastKeyIndex < keyIndex) {
                memory.releaseBytes(page.reservedBytes);
                pages.remove();
            }
        }
    }

    /** The rows of one page that have one of the keys, visible or not. */
    private final class PageRows implements FileScanner.RowReader {
        private final BaseFile file;
        private final int[] rowIndexes;
        private final int lastKeyIndex;
        private final @Nullable ColumnVector[] columns;
        private long reservedBytes;
        private boolean isFull;

        PageRows(BaseFile file, int[] rowIndexes, int lastKeyIndex) {
            this.file = file;
            this.rowIndexes = rowIndexes;
            this.lastKeyIndex = lastKeyIndex;
            this.columns = new ColumnVector[file.schema.columns().size()];
        }

        @Override
        public ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int count) {
            if (columns[columnIndex] == null && !isFull) {
                loadColumn(columnIndex);
            }
            ColumnVector column = columns[columnIndex];
            int index = count == 1 ? Arrays.binarySearch(rowIndexes, ascendingRowIndexes[0]) : -1;
            return column == null || index < 0
                    ? file.readRows(columnIndex, ascendingRowIndexes, count)
                    : copyValues(column, index, 1, 0);
        }

        private void loadColumn(int columnIndex) {
            int rowCount = rowIndexes.length;
            ColumnVector column = file.readRows(columnIndex, rowIndexes, rowCount);
            long valueBytes = RowBatches.estimateSizeBytes(new RowBatch(rowCount, List.of(column), null));
            long heapBytes = VECTOR_OVERHEAD_BYTES + valueBytes + (column.nulls() == null ? 0 : rowCount);
            isFull = memory.getUsedBytes() + heapBytes > MAX_BYTES || !memory.tryReserveBytes(heapBytes);
            if (!isFull) {
                reservedBytes += heapBytes;
                // The copy retains neither a dictionary nor spare capacity.
                int dataLength = column instanceof BytesVector ? (int) valueBytes - Integer.BYTES * rowCount : 0;
                columns[columnIndex] = copyValues(column, 0, rowCount, dataLength);
            }
        }
    }

    private static ColumnVector copyValues(ColumnVector column, int start, int count, int expectedDataLength) {
        ColumnBuilder builder = new ColumnBuilder(column instanceof BytesVector, count, expectedDataLength);
        builder.appendRange(column, start, count);
        return builder.build();
    }
}
