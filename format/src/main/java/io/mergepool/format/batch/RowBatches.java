package io.mergepool.format.batch;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Operations on whole batches. A result may share arrays with its arguments. */
public final class RowBatches {
    private RowBatches() {}

    /** Returns the rows at {@code rowIndexes[0, count)}, in that order. Dictionaries are shared, not copied. */
    public static RowBatch selectRows(RowBatch batch, int[] rowIndexes, int count) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns().size());
        for (ColumnVector column : batch.columns()) {
            columns.add(selectRows(column, rowIndexes, count));
        }
        return new RowBatch(count, columns, selectFlags(batch.tombstones(), rowIndexes, count));
    }

    public static ColumnVector selectRows(ColumnVector column, int[] rowIndexes, int count) {
        boolean[] nulls = selectFlags(column.nulls(), rowIndexes, count);
        if (column instanceof LongVector longs) {
            long[] sourceValues = longs.values();
            long[] values = new long[count];
            for (int index = 0; index < count; index++) {
                values[index] = sourceValues[rowIndexes[index]];
            }
            return new LongVector(values, nulls);
        }
        BytesVector bytes = (BytesVector) column;
        int[] sourceCodes = bytes.codes();
        if (sourceCodes != null) {
            int[] codes = new int[count];
            for (int index = 0; index < count; index++) {
                codes[index] = sourceCodes[rowIndexes[index]];
            }
            return new BytesVector(bytes.data(), bytes.offsets(), codes, nulls);
        }
        int[] sourceOffsets = bytes.offsets();
        int[] offsets = new int[count + 1];
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            offsets[index + 1] = Math.addExact(offsets[index], sourceOffsets[rowIndex + 1] - sourceOffsets[rowIndex]);
        }
        byte[] data = new byte[offsets[count]];
        for (int index = 0; index < count; index++) {
            int length = offsets[index + 1] - offsets[index];
            System.arraycopy(bytes.data(), sourceOffsets[rowIndexes[index]], data, offsets[index], length);
        }
        return new BytesVector(data, offsets, null, nulls);
    }

    private static boolean @Nullable [] selectFlags(boolean @Nullable [] flags, int[] rowIndexes, int count) {
        if (flags == null) {
            return null;
        }
        boolean[] selected = new boolean[count];
        boolean isAnySet = false;
        for (int index = 0; index < count; index++) {
            selected[index] = flags[rowIndexes[index]];
            isAnySet |= selected[index];
        }
        return isAnySet ? selected : null;
    }

    /**
     * Returns {@code batch}, which may precede an ADD COLUMN, with NULLs up to {@code columnCount} columns. The added
     * columns share their arrays, so the memory that they take does not depend on their number.
     */
    public static RowBatch appendNullColumns(RowBatch batch, int columnCount, IntPredicate isBytes) {
        if (batch.columns().size() >= columnCount) {
            return batch;
        }
        boolean[] nulls = new boolean[batch.rowCount()];
        Arrays.fill(nulls, true);
        ColumnVector nullStrings = new BytesVector(new byte[0], new int[batch.rowCount() + 1], null, nulls);
        ColumnVector nullLongs = new LongVector(new long[batch.rowCount()], nulls);
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        while (columns.size() < columnCount) {
            columns.add(isBytes.test(columns.size()) ? nullStrings : nullLongs);
        }
        return new RowBatch(batch.rowCount(), columns, batch.tombstones());
    }

    /** Returns rows {@code [start, start + count)}. */
    public static RowBatch sliceRows(RowBatch batch, int start, int count) {
        if (start == 0) {
            return new RowBatch(count, batch.columns(), batch.tombstones());
        }
        int[] rowIndexes = new int[count];
        Arrays.setAll(rowIndexes, index -> start + index);
        return selectRows(batch, rowIndexes, count);
    }

    public static RowBatch selectColumns(RowBatch batch, List<Integer> columnIndexes) {
        return new RowBatch(
                batch.rowCount(),
                columnIndexes.stream().map(batch.columns()::get).toList(),
                batch.tombstones());
    }

    /** Concatenates one or more batches that have the same column types. */
    public static RowBatch concatenate(List<RowBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rowCount = 0;
        for (RowBatch batch : batches) {
            rowCount = Math.addExact(rowCount, batch.rowCount());
        }
        List<ColumnVector> firstColumns = batches.getFirst().columns();
        List<ColumnVector> columns = new ArrayList<>(firstColumns.size());
        for (int columnIndex = 0; columnIndex < firstColumns.size(); columnIndex++) {
            long dataLength = 0;
            for (RowBatch batch : batches) {
                dataLength += getDataLength(batch.columns().get(columnIndex), batch.rowCount());
            }
            ColumnBuilder builder = new ColumnBuilder(
                    firstColumns.get(columnIndex) instanceof BytesVector, rowCount, Math.toIntExact(dataLength));
            for (RowBatch batch : batches) {
                builder.appendRange(batch.columns().get(columnIndex), 0, batch.rowCount());
            }
            columns.add(builder.build());
        }
        boolean[] tombstones = null;
        int position = 0;
        for (RowBatch batch : batches) {
            if (batch.tombstones() != null) {
                tombstones = tombstones == null ? new boolean[rowCount] : tombstones;
                System.arraycopy(batch.tombstones(), 0, tombstones, position, batch.rowCount());
            }
            position += batch.rowCount();
        }
        return new RowBatch(rowCount, columns, tombstones);
    }

    /** Returns every row as Java objects; see {@link Values}. */
    public static List<List<@Nullable Object>> toObjects(RowBatch batch, List<ColumnType> types) {
        List<List<@Nullable Object>> rows = new ArrayList<>(batch.rowCount());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            List<@Nullable Object> row = new ArrayList<>(types.size());
            for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
                row.add(Values.getObject(types.get(columnIndex), batch.columns().get(columnIndex), rowIndex));
            }
            rows.add(row);
        }
        return rows;
    }

    /** Returns the size of the rows without dictionaries: 8 bytes per long, and 4 plus its length per byte string. */
    public static long estimateSizeBytes(RowBatch batch) {
        long sizeBytes = 0;
        for (ColumnVector column : batch.columns()) {
            sizeBytes += (long) batch.rowCount() * (column instanceof LongVector ? Long.BYTES : Integer.BYTES)
                    + getDataLength(column, batch.rowCount());
        }
        return sizeBytes;
    }

    static long getDataLength(ColumnVector column, int rowCount) {
        if (rowCount == 0 || !(column instanceof BytesVector bytes)) {
            return 0;
        }
        if (bytes.codes() == null) {
            return (long) bytes.getEnd(rowCount - 1) - bytes.getStart(0);
        }
        long length = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            length += bytes.isNull(rowIndex) ? 0 : bytes.getEnd(rowIndex) - bytes.getStart(rowIndex);
        }
        return length;
    }

    /** Returns how many of the first {@code count} flags are set. */
    public static int countFlags(boolean @Nullable [] flags, int count) {
        int setCount = 0;
        if (flags != null) {
            for (int index = 0; index < count; index++) {
                setCount += flags[index] ? 1 : 0;
            }
        }
        return setCount;
    }
}
