package io.mergepool.storage.index;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.scan.KeyCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a page whose key columns are fixed-width and have narrow ranges, as one number for each row. A key's
 * <em>code</em> concatenates the bits of each column's value minus the column's minimum, so codes have the order of the
 * keys. A search takes the range of rows from a table of the codes' leading bits.
 *
 * <p>A probe is twice the least code whose key is not below the search key, plus 1 if that key is not the search key.
 */
final class PackedKeyPage extends KeyPage {
    private static final int MAX_CODE_BITS = 61;
    private static final int BUCKET_BITS = 9;
    /** The minimum of a column as it is in a normalized key, and the column's number of bits. */
    private static final int COLUMN_BYTES = 2 * Long.BYTES;

    /** The columns' parameters, then the first row of each bucket in 2 bytes, then the codes, and padding. */
    private final byte[] data;

    private final int bucketsOffset;
    private final int codesOffset;
    private final int codeBytes;
    private final long codeMask;
    private final int bucketShift;

    private PackedKeyPage(long[] codes, long[] minimums, int[] bitCounts, int startRow, int rowCount) {
        super(startRow, rowCount);
        int codeBits = Arrays.stream(bitCounts).sum();
        // Small pages have fewer buckets.
        bucketShift = Math.max(0, codeBits - Math.min(BUCKET_BITS, BitPacking.getBitWidth(rowCount / 8)));
        // The code of a probe may be 2^codeBits, whose bucket is empty.
        int bucketCount = (1 << (codeBits - bucketShift)) + 1;
        codeBytes = Math.ceilDiv(codeBits, Byte.SIZE);
        codeMask = (1L << codeBits) - 1;
        bucketsOffset = COLUMN_BYTES * minimums.length;
        codesOffset = bucketsOffset + Short.BYTES * (bucketCount + 1);
        data = new byte[codesOffset + codeBytes * rowCount + Long.BYTES];
        for (int columnIndex = 0; columnIndex < minimums.length; columnIndex++) {
            Bytes.setLong(data, COLUMN_BYTES * columnIndex, minimums[columnIndex] ^ Long.MIN_VALUE);
            Bytes.setLong(data, COLUMN_BYTES * columnIndex + Long.BYTES, bitCounts[columnIndex]);
        }
        int[] bucketEnds = new int[bucketCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            bucketEnds[(int) (codes[rowIndex] >>> bucketShift)] = rowIndex + 1;
        }
        for (int bucket = 0, endRow = 0; bucket < bucketCount; bucket++) {
            endRow = Math.max(endRow, bucketEnds[bucket]);
            Bytes.setInt(data, bucketsOffset + Short.BYTES * (bucket + 1), endRow);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Bytes.setLong(data, codesOffset + codeBytes * rowIndex, codes[rowIndex]);
        }
    }

    /** Returns null if the codes would be too wide. Otherwise it overwrites the first column's values. */
    static @Nullable PackedKeyPage tryPack(List<ColumnVector> keyColumns, int startRow, int rowCount) {
        long[] minimums = new long[keyColumns.size()];
        int[] bitCounts = new int[keyColumns.size()];
        for (int columnIndex = 0; columnIndex < minimums.length; columnIndex++) {
            long[] values = ((LongVector) keyColumns.get(columnIndex)).values();
            long min = values[0];
            long max = values[rowCount - 1];
            // The first column is sorted.
            for (int rowIndex = 0; columnIndex > 0 && rowIndex < rowCount; rowIndex++) {
                min = Math.min(min, values[rowIndex]);
                max = Math.max(max, values[rowIndex]);
            }
            minimums[columnIndex] = min;
            bitCounts[columnIndex] = BitPacking.getBitWidth(max - min);
        }
        if (Arrays.stream(bitCounts).sum() > MAX_CODE_BITS) {
            return null;
        }
        long[] codes = ((LongVector) keyColumns.getFirst()).values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] -= minimums[0];
        }
        for (int columnIndex = 1; columnIndex < minimums.length; columnIndex++) {
            appendBits(
                    codes,
                    ((LongVector) keyColumns.get(columnIndex)).values(),
                    rowCount,
                    minimums[columnIndex],
                    bitCounts[columnIndex]);
        }
        return new PackedKeyPage(codes, minimums, bitCounts, startRow, rowCount);
    }

    private static void appendBits(long[] codes, long[] values, int rowCount, long min, int bitCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = codes[rowIndex] << bitCount | (values[rowIndex] - min);
        }
    }

    @Override
    long getMemoryBytes() {
        return data.length + OVERHEAD_BYTES;
    }

    /** Also takes a bound, which may be shorter or longer than a key. */
    @Override
    public long computeProbe(byte[] key, int start, int end, long hash) {
        long code = 0;
        boolean isExact = true;
        for (int offset = 0, position = start; offset < bucketsOffset; offset += COLUMN_BYTES, position += Long.BYTES) {
            long min = Bytes.getLong(data, offset);
            int bitCount = data[offset + Long.BYTES];
            long word = position < end ? Long.reverseBytes(Bytes.getPaddedLong(key, position, end - position)) : 0;
            code <<= bitCount;
            if (isExact) {
                boolean isBelow = Long.compareUnsigned(word, min) < 0;
                isExact = !isBelow && (word - min) >>> bitCount == 0;
                code += isExact ? word - min : isBelow ? 0 : 1L << bitCount;
            }
        }
        int extraLength = end - start - bucketsOffset / COLUMN_BYTES * Long.BYTES;
        return 2 * (isExact && extraLength > 0 ? code + 1 : code) + (isExact && extraLength == 0 ? 0 : 1);
    }

    /** Returns the first row of the probe's bucket, and above it, from bit 16, the bucket's end. */
    @Override
    int readSlot(long probe) {
        return Bytes.getInt(data, bucketsOffset + Short.BYTES * (int) (probe >>> 1 >>> bucketShift));
    }

    @Override
    int touchKey(int slot, long probe) {
        return data[codesOffset + codeBytes * (char) slot] + data[codesOffset + codeBytes * (slot >>> Short.SIZE)];
    }

    private long getCode(int rowIndex) {
        return Bytes.getLong(data, codesOffset + codeBytes * rowIndex) & codeMask;
    }

    private int findLowerBound(long probe) {
        long code = probe >>> 1;
        int slot = readSlot(probe);
        int low = (char) slot;
        // The result is in [low, low + length).
        for (int length = (slot >>> Short.SIZE) - low + 1; length > 1; length -= length / 2) {
            low += (length / 2) & (int) ((getCode(low + length / 2 - 1) - code) >> 63);
        }
        return low;
    }

    @Override
    public int findRow(byte[] key, int start, int end, long probe) {
        int rowIndex = findLowerBound(probe);
        return 2 * getCode(rowIndex) == probe && rowIndex < rowCount ? rowIndex : -1;
    }

    @Override
    public int findLowerBound(byte[] key, int start, int end) {
        return findLowerBound(computeProbe(key, start, end, 0));
    }

    @Override
    public void readKey(int rowIndex, KeyCursor cursor) {
        int position = bucketsOffset / COLUMN_BYTES * Long.BYTES;
        byte[] key = cursor.reserveKey(position);
        long code = getCode(rowIndex);
        for (int offset = bucketsOffset - COLUMN_BYTES; offset >= 0; offset -= COLUMN_BYTES) {
            int bitCount = data[offset + Long.BYTES];
            position -= Long.BYTES;
            Bytes.setBigEndianLong(key, position, Bytes.getLong(data, offset) + (code & ~(-1L << bitCount)));
            code >>>= bitCount;
        }
    }
}
