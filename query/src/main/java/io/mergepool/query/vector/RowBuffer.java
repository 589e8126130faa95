package io.mergepool.query.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Collects copies of rows into one batch of bounded size. For one thread at a time. */
public final class RowBuffer {
    private final List<ColumnType> types;
    private final ColumnAppender[] columns;
    private final int maxRowCount;
    private final long maxSizeBytes;
    private int rowCount;
    private long sizeBytes;

    /** @param maxSizeBytes may be exceeded by one row */
    public RowBuffer(List<ColumnType> types, int maxRowCount, long maxSizeBytes, LongConsumer reserveBytes) {
        this.types = types;
        this.maxRowCount = maxRowCount;
        this.maxSizeBytes = maxSizeBytes;
        this.columns = new ColumnAppender[types.size()];
        Arrays.setAll(columns, index -> new ColumnAppender(types.get(index), reserveBytes));
    }

    public int getRowCount() {
        return rowCount;
    }

    public boolean isFull() {
        return rowCount == maxRowCount || sizeBytes >= maxSizeBytes;
    }

    /** Appends rows of {@code rows[start, end)} until the buffer is full, and returns the index of the next one. */
    public int appendRows(Batch batch, int[] rows, int start, int end) {
        int count = Math.min(end - start, maxRowCount - rowCount);
        while (count > 1 && sizeBytes + computeSizeBytes(batch, rows, start, start + count) > maxSizeBytes) {
            count /= 2;
        }
        sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRows(batch.getCompactColumn(columnIndex), rows, start, start + count);
            sizeBytes += columns[columnIndex].getSizeBytes();
        }
        rowCount += count;
        return start + count;
    }

    private long computeSizeBytes(Batch batch, int[] rows, int start, int end) {
        long addedBytes = (long) Long.BYTES * columns.length * (end - start);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            if (batch.getCompactColumn(columnIndex) instanceof BytesVector strings) {
                for (int index = start; index < end; index++) {
                    addedBytes += strings.isNull(rows[index])
                            ? 0
                            : strings.getEnd(rows[index]) - strings.getStart(rows[index]);
                }
            }
        }
        return addedBytes;
    }

    /** Moves the rows to {@code target}, where they are valid until the next append. */
    public Batch moveRows(Batch target) {
        target.setRowCount(rowCount);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            target.setVector(columnIndex, columns[columnIndex].getVector());
            columns[columnIndex].clearRows(true);
        }
        rowCount = 0;
        sizeBytes = 0;
        return target;
    }

    /** Removes the rows and returns them in their physical form. The caller may keep them. */
    public RowBatch takeRows() {
        List<ColumnVector> vectors = new ArrayList<>(columns.length);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            vectors.add(
                    WideDecimals.toPhysicalForm(columns[columnIndex].getVector(), types.get(columnIndex), rowCount));
            columns[columnIndex].clearRows(false);
        }
        RowBatch rows = new RowBatch(rowCount, vectors, null);
        rowCount = 0;
        sizeBytes = 0;
        return rows;
    }
}
