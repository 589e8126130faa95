package io.mergepool.format.vector;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.ScalarValue;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Appends values to one column. A vector that {@link #build} returned is unaffected by later appends. */
public final class ColumnBuilder {
    private final boolean isBytes;
    private final LongConsumer reserveBytes;
    private final ByteOutput data;
    private long[] values;
    private int[] offsets;
    private boolean @Nullable [] nulls;
    private int capacity;
    private int rowCount;

    /** @param isBytes whether to build a {@link BytesVector} instead of a {@link LongVector} */
    public ColumnBuilder(boolean isBytes, int expectedRowCount) {
        this(isBytes, expectedRowCount, 0);
    }

    public ColumnBuilder(boolean isBytes, int expectedRowCount, int expectedDataLength) {
        this(isBytes, expectedRowCount, expectedDataLength, _ -> {});
    }

    /** @param reserveBytes receives each increase of the arrays' size before its allocation, and may throw to refuse it */
    public ColumnBuilder(boolean isBytes, int expectedRowCount, int expectedDataLength, LongConsumer reserveBytes) {
        reserveBytes.accept((long) expectedRowCount * getRowBytes(isBytes));
        this.reserveBytes = reserveBytes;
        this.isBytes = isBytes;
        this.capacity = expectedRowCount;
        this.data = new ByteOutput(expectedDataLength, reserveBytes);
        this.values = new long[isBytes ? 0 : capacity];
        this.offsets = new int[isBytes ? capacity + 1 : 0];
    }

    private static int getRowBytes(boolean isBytes) {
        return isBytes ? Integer.BYTES : Long.BYTES;
    }

    public int getRowCount() {
        return rowCount;
    }

    public void appendLong(long value) {
        reserveRows(1);
        values[rowCount++] = value;
    }

    public void appendBytes(byte[] source, int start, int end) {
        reserveRows(1);
        data.writeBytes(source, start, end - start);
        offsets[++rowCount] = data.getSize();
    }

    public void appendNull() {
        reserveRows(1);
        allocateNulls()[rowCount++] = true;
        if (isBytes) {
            offsets[rowCount] = data.getSize();
        }
    }

    public void appendScalar(ScalarValue value) {
        if (isBytes) {
            appendBytes(
                    value.getBytesValue().toByteArray(),
                    0,
                    value.getBytesValue().size());
        } else {
            appendLong(value.getLongValue());
        }
    }

    public void appendValue(ColumnVector source, int rowIndex) {
        if (source.isNull(rowIndex)) {
            appendNull();
        } else if (source instanceof BytesVector bytes) {
            appendBytes(bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
        } else {
            appendLong(((LongVector) source).values()[rowIndex]);
        }
    }

    /** Appends rows {@code [start, start + count)} of {@code source}. */
    public void appendRange(ColumnVector source, int start, int count) {
        reserveRows(count);
        if (source instanceof BytesVector bytes && bytes.codes() != null) {
            for (int index = 0; index < count; index++) {
                if (!bytes.isNull(start + index)) {
                    int valueStart = bytes.getStart(start + index);
                    data.writeBytes(bytes.data(), valueStart, bytes.getEnd(start + index) - valueStart);
                }
                offsets[rowCount + index + 1] = data.getSize();
            }
        } else if (source instanceof BytesVector bytes) {
            int[] sourceOffsets = bytes.offsets();
            int shift = data.getSize() - sourceOffsets[start];
            data.writeBytes(bytes.data(), sourceOffsets[start], sourceOffsets[start + count] - sourceOffsets[start]);
            for (int index = 1; index <= count; index++) {
                offsets[rowCount + index] = sourceOffsets[start + index] + shift;
            }
        } else {
            System.arraycopy(((LongVector) source).values(), start, values, rowCount, count);
        }
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            System.arraycopy(sourceNulls, start, allocateNulls(), rowCount, count);
        }
        rowCount += count;
    }

    public ColumnVector build() {
        return isBytes ? new BytesVector(data.getData(), offsets, null, nulls) : new LongVector(values, nulls);
    }

    private boolean[] allocateNulls() {
        if (nulls == null) {
            reserveBytes.accept(capacity);
            nulls = new boolean[capacity];
        }
        return nulls;
    }

    private void reserveRows(int count) {
        if (count <= capacity - rowCount) {
            return;
        }
        int newCapacity = Math.max(Math.addExact(rowCount, count), Math.max(16, 2 * capacity));
        reserveBytes.accept(((long) newCapacity - capacity) * (getRowBytes(isBytes) + (nulls == null ? 0 : 1)));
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
}
