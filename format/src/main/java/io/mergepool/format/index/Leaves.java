package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.SUFFIX_LOCATION_BYTES;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;

/** Reads verified leaves. Their arrays have padding after them. */
final class Leaves {
    private Leaves() {}

    /** Returns a row's value of the field at {@code data[offset]}. It has no branch, unlike BitPacking.getValue. */
    static long getValue(byte[] data, int offset, int bitWidth, int rowInLeaf) {
        int bitOffset = rowInLeaf * bitWidth;
        int position = offset + (bitOffset >>> 3);
        int shift = bitOffset & 7;
        long bits = Bytes.getLong(data, position) >>> shift | (long) data[position + Long.BYTES] << 1 << ~shift;
        return bits & (-1L >>> -bitWidth) & (-bitWidth >> 31);
    }

    /**
     * Returns one of {@code rowCount} rows before which all heads are below the one that is {@code distance} above the
     * leaf's base. It is usually the last such row.
     */
    static int skipLowerHeads(byte[] data, int leaf, int bitWidth, int rowCount, int headStep, long distance) {
        if (bitWidth == 0) {
            return headStep == 0 || distance >>> (Integer.SIZE - 1) != 0 ? 0 : Math.min(rowCount - 1, (int) distance);
        }
        // One load holds a value of 56 bits. A wider one is compared without its lowest byte.
        boolean isWide = bitWidth > Long.SIZE - Byte.SIZE;
        int offset = isWide ? leaf + 1 : leaf;
        long mask = (1L << (isWide ? bitWidth - Byte.SIZE : bitWidth)) - 1;
        long limit = isWide ? (distance >>> Byte.SIZE) - 1 : distance & Long.MAX_VALUE;
        int stepMask = isWide ? 0 : -headStep;
        int row = 0;
        for (int length = rowCount; length > 1; length -= length >>> 1) {
            int middle = row + (length >>> 1) - 1;
            int bitOffset = middle * bitWidth;
            long value = (Bytes.getLong(data, offset + (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask;
            row += (length >>> 1) & (int) ((value + ((middle & stepMask) - limit)) >> 63);
        }
        return row;
    }

    /** Reads the suffix of a row of the leaf that ends at {@code data[leafEnd]}, in a page with suffixes. */
    static ByteInput readSuffix(
            RandomAccessSource source, KeyIndexPage page, byte[] data, int leafEnd, int rowInLeaf, ByteOutput buffer) {
        int location = leafEnd - Integer.BYTES - SUFFIX_LOCATION_BYTES;
        int length = Bytes.getInt(data, location + Integer.BYTES);
        if (length == 0) {
            return new ByteInput(data, 0, 0);
        }
        long position = page.offset() + Bytes.getInt(data, location);
        ByteInput input =
                new ByteInput(ChecksummedSection.readSection(source, page, position, length, buffer), 0, length);
        for (int index = 0; index < rowInLeaf; index++) {
            input.consume(input.readVarint());
        }
        int start = input.consume(input.readVarint());
        return new ByteInput(input.getData(), start, input.getPosition() - start);
    }
}
