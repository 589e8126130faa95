package io.mergepool.format.index;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import java.util.List;

/** Lays out the codes of one page of the key index after another, in one format version. For one thread. */
public interface PageWriter {
    /**
     * Normalized keys. Each starts with the same prefixLength bytes, and its bytes from packedLength on are its suffix.
     *
     * @param suffixBytes the length of all suffixes together
     */
    @SuppressWarnings("ArrayRecordComponent")
    record KeyBytes(byte[] data, int[] offsets, int prefixLength, int packedLength, int suffixBytes) {
        static final KeyBytes NONE = new KeyBytes(new byte[0], new int[1], 0, 0, 0);
    }

    /** The keys of a page. Each element of fields has one field of every row's code. */
    record Codes(int rowCount, List<long[]> fields, int bitCount, ByteOutput wordParameters, KeyBytes keys) {
        /** The filter of a page whose codes are this close together would be larger than its keys, and reject few. */
        private static final long MAX_DENSE_CODES_PER_KEY = 3;

        /** Returns the least difference of adjacent heads, 0 or 1. */
        public int getHeadStep() {
            return PageLayout.getHeadStep(bitCount, keys.suffixBytes > 0);
        }

        /** Returns the difference of the last head and the first, an unsigned number. */
        public long getHeadSpan() {
            return fields.getFirst()[rowCount - 1] - fields.getFirst()[0];
        }

        /** Appends a filter of {@code hashes}, unless they are empty or the codes are dense. Returns its block count. */
        public int writeFilter(long[] hashes, long pageOffset, ByteOutput output) {
            boolean isDense = getHeadStep() > 0
                    && Long.compareUnsigned(getHeadSpan(), MAX_DENSE_CODES_PER_KEY * (rowCount - 1)) < 0;
            return hashes.length == 0 || isDense ? 0 : KeyBloomFilter.writeFilter(hashes, rowCount, pageOffset, output);
        }

        /** Appends a header up to its fences, and returns their shift. */
        public int writeParameters(int rowShift, ByteOutput output) {
            int fenceShift = Math.max(0, BitPacking.getBitWidth(getHeadSpan()) - (Integer.SIZE - 1));
            output.writeByte(wordParameters.getSize() / PageLayout.HEADER_BYTES_PER_WORD);
            output.writeByte(rowShift);
            output.writeByte(fenceShift);
            output.writeByte(keys.suffixBytes > 0 ? 1 : 0);
            output.writeInt(keys.prefixLength);
            output.writeLong(fields.getFirst()[0]);
            output.writeBytes(wordParameters.getData(), 0, wordParameters.getSize());
            return fenceShift;
        }

        /** Returns the leading bits that a field of the rows [startRow, endRow) shares, followed by zeros. */
        public long findCommonBits(int fieldIndex, int startRow, int endRow) {
            long[] field = fields.get(fieldIndex);
            long firstValue = field[startRow];
            long varyingBits = 0;
            for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
                varyingBits |= field[rowIndex] ^ firstValue;
            }
            return varyingBits < 0 ? 0 : firstValue & (-1L << BitPacking.getBitWidth(varyingBits));
        }

        /** Appends the length and the suffix of each of the rows [startRow, endRow). Returns whether any has one. */
        public boolean writeSuffixes(int startRow, int endRow, ByteOutput output) {
            boolean hasSuffix = false;
            for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
                int end = keys.offsets[rowIndex + 1];
                int start = Math.min(end, keys.offsets[rowIndex] + keys.packedLength);
                output.writeVarint(end - start);
                output.writeBytes(keys.data, start, end - start);
                hasSuffix |= start < end;
            }
            return hasSuffix;
        }
    }

    /**
     * Replaces the content of {@link #getOutput} with a page.
     *
     * @param hashes those of the keys, or empty for a page without a filter
     * @param offset the position of the page within the key index
     */
    KeyIndexPage writePage(Codes codes, long[] hashes, long offset);

    ByteOutput getOutput();
}
