package io.mergepool.format.encoding;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growable byte array. Integers are little-endian. */
public final class ByteOutput {
    /** Bytes beyond a reservation that an encoder may overwrite, so that it can store whole words. */
    public static final int PADDING_BYTES = 64;

    private static final int MAX_GROWN_LENGTH = Integer.MAX_VALUE - 8;

    private final LongConsumer reserveBytes;
    private byte[] data;
    private int size;

    public ByteOutput(int initialCapacity) {
        this(initialCapacity, _ -> {});
    }

    /** @param reserveBytes receives each increase of the array's size before its allocation, and may throw to refuse it */
    public ByteOutput(int initialCapacity, LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        reserveBytes.accept((long) initialCapacity + PADDING_BYTES);
        data = new byte[initialCapacity + PADDING_BYTES];
    }

    /** Returns the backing array, with space for {@code length} bytes and the padding after {@link #getSize}. */
    public byte[] reserve(int length) {
        if (length > data.length - size - PADDING_BYTES) {
            growArray(length);
        }
        return data;
    }

    /** A method of its own, so that the JIT compiler does not copy it into every write. */
    private void growArray(int length) {
        int requiredLength = Math.addExact(Math.addExact(size, length), PADDING_BYTES);
        int newLength =
                Math.max(requiredLength, (int) Math.min(MAX_GROWN_LENGTH, data.length + (long) (data.length >> 1)));
        reserveBytes.accept((long) newLength - data.length);
        data = Arrays.copyOf(data, newLength);
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getData() {
        return data;
    }

    public int getSize() {
        return size;
    }

    public void setSize(int size) {
        this.size = size;
    }

    public void writeByte(int value) {
        reserve(1)[size++] = (byte) value;
    }

    public void writeInt(int value) {
        Bytes.setInt(reserve(Integer.BYTES), size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        Bytes.setLong(reserve(Long.BYTES), size, value);
        size += Long.BYTES;
    }

    /** Writes unsigned LEB128. */
    public void writeVarint(long value) {
        byte[] target = reserve(10);
        int position = size;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            target[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[position++] = (byte) remaining;
        size = position;
    }

    public void writeZigZag(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserve(length), size, length);
        size += length;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(data, size);
    }
}
