package io.mergepool.query.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A growing copy of values, which reserves its memory first. Wide decimals stay in longs while they arrive in longs. */
public final class ColumnAppender {
    private static final long[] NO_LONGS = new long[0];
    private static final byte[] NO_BYTES = new byte[0];

    private final ColumnType type;
    private final LongConsumer reserveBytes;
    private boolean isBytes;
    private long[] values = NO_LONGS;
    private byte[] data = NO_BYTES;
    private int[] offsets = new int[1];
    private boolean @Nullable [] nulls;
    private int rowCount;
    private int capacity;
    private long reservedBytes;

    /** The sizes before the last {@link #clearRows}, which the next rows probably reach too. */
    private int previousRowCount;

    private int previousDataLength;

    public ColumnAppender(ColumnType type, LongConsumer reserveBytes) {
        this.type = type;
        this.reserveBytes = reserveBytes;
        this.isBytes = type.kind() == TypeKind.VARCHAR;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getSizeBytes() {
        return isBytes ? (long) Integer.BYTES * rowCount + offsets[rowCount] : (long) Long.BYTES * rowCount;
    }

    /** Appends the rows {@code rows[start, end)} of {@code source}. */
    public void appendRows(ColumnVector source, int[] rows, int start, int end) {
        if (source instanceof BytesVector && !isBytes) {
            widenValues();
        }
        reserveRows(end - start);
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            appendNulls(sourceNulls, rows, start, end);
        }
        if (source instanceof BytesVector strings) {
            appendStrings(strings, rows, start, end);
        } else if (isBytes) {
            appendWidened(((LongVector) source).values(), rows, start, end);
        } else {
            long[] sourceValues = ((LongVector) source).values();
            long[] target = values;
            int shift = rowCount - start;
            for (int index = start; index < end; index++) {
                target[index + shift] = sourceValues[rows[index]];
            }
        }
        rowCount += end - start;
    }

    /** Appends a byte string, or NULL if {@code source} is null. */
    public void appendBytes(byte @Nullable [] source, int start, int end) {
        if (!isBytes) {
            widenValues();
        }
        reserveRows(1);
        int position = offsets[rowCount];
        if (source == null) {
            getNulls()[rowCount] = true;
        } else {
            reserveData((long) position + end - start);
            System.arraycopy(source, start, data, position, end - start);
            position += end - start;
        }
        offsets[++rowCount] = position;
    }

    private void appendNulls(boolean[] sourceNulls, int[] rows, int start, int end) {
        boolean[] target = getNulls();
        for (int index = start; index < end; index++) {
            target[rowCount + index - start] = sourceNulls[rows[index]];
        }
    }

    private boolean[] getNulls() {
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        return nulls;
    }

    private void appendStrings(BytesVector source, int[] rows, int start, int end) {
        long position = offsets[rowCount];
        int shift = rowCount - start;
        for (int index = start; index < end; index++) {
            int row = rows[index];
            position += source.isNull(row) ? 0 : source.getEnd(row) - source.getStart(row);
            offsets[index + shift + 1] = (int) position;
        }
        reserveData(position);
        for (int index = start; index < end; index++) {
            int length = offsets[index + shift + 1] - offsets[index + shift];
            if (length > 0) {
                System.arraycopy(source.data(), source.getStart(rows[index]), data, offsets[index + shift], length);
            }
        }
    }

    private void appendWidened(long[] sourceValues, int[] rows, int start, int end) {
        long[] selected = new long[end - start];
        Arrays.setAll(selected, index -> sourceValues[rows[start + index]]);
        appendStrings(
                WideDecimals.widenVector(new LongVector(selected, null), selected.length),
                Batch.ALL_ROWS,
                0,
                selected.length);
    }

    private void widenValues() {
        reserveArrays(capacity, (long) rowCount * ColumnType.WIDE_DECIMAL_BYTES);
        BytesVector decimals = WideDecimals.widenVector(new LongVector(values, null), rowCount);
        isBytes = true;
        data = decimals.data();
        offsets = Arrays.copyOf(decimals.offsets(), capacity + 1);
        values = NO_LONGS;
    }

    private void reserveRows(int count) {
        if (count <= capacity - rowCount) {
            return;
        }
        int newCapacity = ArrayLimits.growCapacity(capacity, Math.max(previousRowCount, (long) rowCount + count));
        reserveArrays(newCapacity, data.length);
        capacity = newCapacity;
        if (isBytes) {
            offsets = Arrays.copyOf(offsets, capacity + 1);
        } else {
            values = Arrays.copyOf(values, capacity);
        }
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }

    private void reserveData(long length) {
        if (length > data.length) {
            int newLength = ArrayLimits.growCapacity(
                    data.length, Math.max(previousDataLength + previousDataLength / 16, length));
            reserveArrays(capacity, newLength);
            data = Arrays.copyOf(data, newLength);
        }
    }

    /** The reservation follows the largest size so far. The first bytes are not worth reserving. */
    private void reserveArrays(int rowCapacity, long dataLength) {
        long missingBytes = (Long.BYTES + 1L) * rowCapacity + dataLength - reservedBytes;
        if (missingBytes > 256) {
            reserveBytes.accept(missingBytes);
            reservedBytes += missingBytes;
        }
    }

    /** Returns the rows so far. Later appends leave them unchanged. */
    public ColumnVector getVector() {
        return isBytes ? new BytesVector(data, offsets, null, nulls) : new LongVector(values, nulls);
    }

    /** Removes all rows. With {@code reusesValues}, that invalidates the vectors of longs that were returned. */
    public void clearRows(boolean reusesValues) {
        previousRowCount = rowCount;
        previousDataLength = isBytes ? offsets[rowCount] : 0;
        if (isBytes || !reusesValues) {
            values = NO_LONGS;
            data = NO_BYTES;
            offsets = new int[1];
            capacity = 0;
        }
        isBytes = type.kind() == TypeKind.VARCHAR;
        nulls = null;
        rowCount = 0;
    }
}
