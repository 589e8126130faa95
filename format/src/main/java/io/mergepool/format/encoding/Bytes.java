package io.mergepool.format.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Unaligned access to byte arrays. Little-endian unless the name says otherwise. */
public final class Bytes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    public static long getLong(byte[] data, int offset) {
        return (long) LONG.get(data, offset);
    }

    public static void setLong(byte[] data, int offset, long value) {
        LONG.set(data, offset, value);
    }

    public static int getInt(byte[] data, int offset) {
        return (int) INT.get(data, offset);
    }

    public static void setInt(byte[] data, int offset, int value) {
        INT.set(data, offset, value);
    }

    public static long getBigEndianLong(byte[] data, int offset) {
        return Long.reverseBytes(getLong(data, offset));
    }

    public static void setBigEndianLong(byte[] data, int offset, long value) {
        setLong(data, offset, Long.reverseBytes(value));
    }

    /** Returns the first {@code min(length, 8)} bytes at {@code offset}, padded with zero bytes. */
    public static long getPaddedLong(byte[] data, int offset, int length) {
        if (offset <= data.length - Long.BYTES) {
            long word = getLong(data, offset);
            return length >= Long.BYTES ? word : word & ((1L << (length << 3)) - 1);
        }
        long word = 0;
        for (int index = 0; index < length; index++) {
            word |= (data[offset + index] & 0xFFL) << (index << 3);
        }
        return word;
    }

    public static int computeCrc32c(byte[] data, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(data, offset, length);
        return (int) checksum.getValue();
    }
}
