package io.mergepool.query.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.scan.ScanBuffers;
import org.jspecify.annotations.Nullable;

/** Converts decimals of more than 18 digits between 16 bytes and, where they fit, a long. */
public final class WideDecimals {
    private static final int WIDTH = ColumnType.WIDE_DECIMAL_BYTES;

    private WideDecimals() {}

    public static BytesVector widenVector(LongVector longs, int count) {
        byte[] data = new byte[count * WIDTH];
        int[] offsets = new int[count + 1];
        long[] values = longs.values();
        for (int index = 0; index < count; index++) {
            Bytes.setLong(data, index * WIDTH, values[index] >> 63);
            Bytes.setBigEndianLong(data, index * WIDTH + Long.BYTES, values[index]);
            offsets[index + 1] = (index + 1) * WIDTH;
        }
        return new BytesVector(data, offsets, null, longs.nulls());
    }

    /** Returns {@code vector}, widened if it holds values of a wide {@code type} in longs. */
    public static ColumnVector toPhysicalForm(ColumnVector vector, ColumnType type, int count) {
        return type.isWideDecimal() && vector instanceof LongVector longs ? widenVector(longs, count) : vector;
    }

    /** Returns a vector of numbers as longs, possibly in {@code target}, or null if a value does not fit. */
    public static @Nullable LongVector narrowVector(ColumnVector vector, int count, ScanBuffers target) {
        if (!(vector instanceof BytesVector decimals)) {
            return (LongVector) vector;
        }
        long[] values = target.getValues(count);
        for (int index = 0; index < count; index++) {
            values[index] = 0;
            if (!decimals.isNull(index)) {
                int start = decimals.getStart(index);
                values[index] = Bytes.getBigEndianLong(decimals.data(), start + Long.BYTES);
                if (Bytes.getLong(decimals.data(), start) != values[index] >> 63) {
                    return null;
                }
            }
        }
        return new LongVector(values, vector.nulls());
    }
}
