package io.mergepool.format.parquet;

import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Presence;
import java.util.Arrays;

/**
 * Converts between one bit for each row of a page with NULLs and values, and Parquet's RLE and bit-packing hybrid. The
 * bitmap is one bit-packed run, unless the page is mostly NULL. Then its longer ranges of zero bytes are repeated runs.
 */
final class DefinitionLevels {
    /** A repeated run and the next bit-packed run's header take 3 or 4 bytes. */
    private static final int MIN_ZERO_BYTE_COUNT = 4;

    /** With fewer rows for each value, the runs would save little. */
    private static final int MIN_ROWS_PER_VALUE = 32;

    private DefinitionLevels() {}

    static boolean isSparse(int valueCount, int rowCount) {
        return valueCount * MIN_ROWS_PER_VALUE <= rowCount;
    }

    /** Appends the runs of the {@code rowCount} bits at {@code bits[start]}, whose last byte is padded with zeros. */
    static void encode(byte[] bits, int start, int rowCount, boolean isSparse, ByteOutput output) {
        int length = Math.ceilDiv(rowCount, Byte.SIZE);
        int packedStart = 0;
        for (int index = 0; isSparse && index < length; index++) {
            int zeroStart = index;
            while (index < length && bits[start + index] == 0) {
                index++;
            }
            if (index - zeroStart >= MIN_ZERO_BYTE_COUNT) {
                writePackedRun(bits, start + packedStart, zeroStart - packedStart, output);
                output.writeVarint((Math.min(rowCount, index * Byte.SIZE) - zeroStart * Byte.SIZE) << 1);
                output.writeByte(0);
                packedStart = index;
            }
        }
        writePackedRun(bits, start + packedStart, length - packedStart, output);
    }

    private static void writePackedRun(byte[] bits, int start, int length, ByteOutput output) {
        if (length > 0) {
            output.writeVarint(length << 1 | 1);
            output.writeBytes(bits, start, length);
        }
    }

    /** Returns a view of the array of {@code levels} if they are one run, and otherwise of that of buffer. */
    static Presence decode(ByteInput levels, int rowCount, ByteOutput buffer) {
        int length = Math.ceilDiv(rowCount, Byte.SIZE);
        int header = (int) levels.readVarint();
        if (header == (length << 1 | 1)) {
            return Presence.fromPresentBits(levels.getData(), levels.getPosition());
        }
        byte[] bits = buffer.reserve(length);
        Arrays.fill(bits, 0, length, (byte) 0);
        for (int index = 0; ; header = (int) levels.readVarint()) {
            if ((header & 1) == 0) {
                levels.consume(1);
                index += Math.ceilDiv(header >>> 1, Byte.SIZE);
            } else {
                System.arraycopy(levels.getData(), levels.consume(header >>> 1), bits, index, header >>> 1);
                index += header >>> 1;
            }
            if (index >= length) {
                return Presence.fromPresentBits(bits, 0);
            }
        }
    }
}
