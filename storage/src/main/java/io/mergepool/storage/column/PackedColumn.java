package io.mergepool.storage.column;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column page with random access. Each row has a <em>lane</em> of whole bytes that holds its value, or its
 * dictionary code, minus the page's minimum. The top bit of a lane narrower than 8 bytes is 0, so that one subtraction
 * compares all the lanes of a word.
 */
public final class PackedColumn implements ColumnPage {
    /** From this many candidates among 64 rows on, testing all of them is faster than finding the candidates. */
    private static final int MIN_DENSE_ROW_COUNT = 24;

    /** The least and the greatest value or code of the rows that are not NULL; 0 if there is none. */
    public final long min;

    public final long max;

    /** The entries to which the codes refer, or null for a fixed-width column. */
    public final @Nullable BytesVector dictionary;

    private final int laneBytes;
    private final long laneMask;
    private final byte[] lanes;
    private final long @Nullable [] nullBits;

    /** The values of NULL rows are ignored. */
    public PackedColumn(long[] values, boolean @Nullable [] nulls, int rowCount, @Nullable BytesVector dictionary) {
        this.dictionary = dictionary;
        this.nullBits = nulls == null ? null : packFlags(nulls, rowCount);
        int firstValueRow = 0;
        while (firstValueRow < rowCount && nulls != null && nulls[firstValueRow]) {
            firstValueRow++;
        }
        // NULL rows get the value of another row, so that they do not widen the lanes.
        long replacement = firstValueRow < rowCount ? values[firstValueRow] : 0;
        long leastValue = replacement;
        long greatestValue = replacement;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = readValue(values, nullBits, rowIndex, replacement);
            leastValue = Math.min(leastValue, value);
            greatestValue = Math.max(greatestValue, value);
        }
        min = leastValue;
        max = greatestValue;
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        laneBytes = bitCount == 0 ? 0 : Math.min(Long.BYTES, bitCount / Byte.SIZE + 1);
        laneMask = laneBytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * laneBytes);
        // Filters read whole groups of 64 lanes, and every access is 8 bytes wide.
        lanes = new byte[Math.ceilDiv(rowCount, Long.SIZE) * Long.SIZE * laneBytes + Long.BYTES];
        if (laneBytes > 0) {
            writeLanes(values, nullBits, rowCount, min, laneBytes, lanes);
        }
    }

    /** Packs the first {@code rowCount} rows. A vector of byte strings must have codes, and keeps its entries. */
    public static PackedColumn packVector(ColumnVector vector, int rowCount) {
        if (vector instanceof LongVector longs) {
            return new PackedColumn(longs.values(), longs.nulls(), rowCount, null);
        }
        BytesVector strings = (BytesVector) vector;
        int[] codes = Objects.requireNonNull(strings.codes(), "The vector has no codes");
        long[] values = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            values[rowIndex] = codes[rowIndex];
        }
        return new PackedColumn(
                values, strings.nulls(), rowCount, new BytesVector(strings.data(), strings.offsets(), null, null));
    }

    private static void writeLanes(
            long[] values, long @Nullable [] nullBits, int rowCount, long min, int laneBytes, byte[] lanes) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Bytes.setLong(lanes, rowIndex * laneBytes, readValue(values, nullBits, rowIndex, min) - min);
        }
    }

    /** Returns null if no flag is set. */
    private static long @Nullable [] packFlags(boolean[] flags, int count) {
        long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
        long setBits = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            long word = 0;
            for (int index = wordIndex << 6; index < Math.min(count, (wordIndex + 1) << 6); index++) {
                word |= (flags[index] ? 1L : 0L) << index;
            }
            words[wordIndex] = word;
            setBits |= word;
        }
        return setBits == 0 ? null : words;
    }

    private static long readValue(long[] values, long @Nullable [] nullBits, int rowIndex, long replacement) {
        long nullMask = nullBits == null ? 0 : nullBits[rowIndex >>> 6] << ~rowIndex >> 63;
        return values[rowIndex] ^ ((values[rowIndex] ^ replacement) & nullMask);
    }

    private static boolean isBitSet(long[] words, int index) {
        return (words[index >>> 6] >>> index & 1) != 0;
    }

    /** Excludes the dictionary, which other pages share. */
    public int getMemoryBytes() {
        return 64 + lanes.length + (nullBits == null ? 0 : Long.BYTES * nullBits.length);
    }

    private long getLane(int rowIndex) {
        return Bytes.getLong(lanes, rowIndex * laneBytes) & laneMask;
    }

    @Override
    public void appendValue(int rowIndex, ColumnBuilder target) {
        if (nullBits != null && isBitSet(nullBits, rowIndex)) {
            target.appendNull();
        } else if (dictionary != null) {
            target.appendValue(dictionary, (int) (min + getLane(rowIndex)));
        } else {
            target.appendLong(min + getLane(rowIndex));
        }
    }

    @Override
    public ColumnVector gatherRows(int[] rowIndexes, int count, ScanBuffers buffers) {
        boolean[] nulls = nullBits == null ? null : gatherBits(nullBits, rowIndexes, count, buffers.getNulls(count));
        return dictionary == null
                ? new LongVector(gatherValues(rowIndexes, count, buffers.getValues(count)), nulls)
                : new BytesVector(
                        dictionary.data(),
                        dictionary.offsets(),
                        gatherCodes(rowIndexes, count, buffers.getCodes(count)),
                        nulls);
    }

    private static boolean[] gatherBits(long[] words, int[] rowIndexes, int count, boolean[] flags) {
        for (int index = 0; index < count; index++) {
            flags[index] = isBitSet(words, rowIndexes[index]);
        }
        return flags;
    }

    private long[] gatherValues(int[] rowIndexes, int count, long[] values) {
        // The compiler would load the fields again for every row.
        byte[] data = lanes;
        int width = laneBytes;
        long mask = laneMask;
        long base = min;
        if (width == 1) {
            for (int index = 0; index < count; index++) {
                values[index] = base + data[rowIndexes[index]];
            }
        } else {
            for (int index = 0; index < count; index++) {
                values[index] = base + (Bytes.getLong(data, rowIndexes[index] * width) & mask);
            }
        }
        return values;
    }

    private int[] gatherCodes(int[] rowIndexes, int count, int[] codes) {
        byte[] data = lanes;
        int width = laneBytes;
        int mask = (int) laneMask;
        int base = (int) min;
        if (width == 1) {
            for (int index = 0; index < count; index++) {
                codes[index] = base + data[rowIndexes[index]];
            }
        } else {
            for (int index = 0; index < count; index++) {
                codes[index] = base + (Bytes.getInt(data, rowIndexes[index] * width) & mask);
            }
        }
        return codes;
    }

    /** Clears the bits of the rows that are NULL or, if {@code keepsNulls}, of all other rows. */
    public void filterNulls(boolean keepsNulls, long[] rowBits) {
        if (nullBits != null) {
            for (int wordIndex = 0; wordIndex < rowBits.length; wordIndex++) {
                rowBits[wordIndex] &= keepsNulls ? nullBits[wordIndex] : ~nullBits[wordIndex];
            }
        } else if (keepsNulls) {
            Arrays.fill(rowBits, 0);
        }
    }

    /**
     * Clears the bits of the rows whose value or code is outside [low, high] or, if {@code isNegated}, inside it. A NULL
     * row has an arbitrary value.
     */
    public void filterRange(long low, long high, boolean isNegated, long[] rowBits) {
        boolean isDisjoint = Math.max(low, min) > Math.min(high, max);
        if (isDisjoint || (low <= min && high >= max)) {
            if (isDisjoint != isNegated) {
                Arrays.fill(rowBits, 0);
            }
            return;
        }
        long lowLane = Math.max(low, min) - min;
        long highLane = Math.min(high, max) - min;
        long negation = isNegated ? -1 : 0;
        for (int wordIndex = 0; wordIndex < rowBits.length; wordIndex++) {
            long word = rowBits[wordIndex];
            if (word != 0) {
                int firstRow = wordIndex << 6;
                long matches = switch (laneBytes) {
                    case 1 -> matchByteLanes(firstRow, lowLane, highLane);
                    case 2 -> matchShortLanes(firstRow, lowLane, highLane);
                    default ->
                        laneBytes < Long.BYTES && Long.bitCount(word) >= MIN_DENSE_ROW_COUNT
                                ? matchEveryLane(firstRow, lowLane, highLane)
                                : matchWideLanes(firstRow, word, lowLane, highLane);
                };
                rowBits[wordIndex] = word & (matches ^ negation);
            }
        }
    }

    private long matchByteLanes(int firstRow, long lowLane, long highLane) {
        long topBits = 0x8080_8080_8080_8080L;
        long lowBias = topBits - lowLane * 0x0101_0101_0101_0101L;
        long highBias = topBits + highLane * 0x0101_0101_0101_0101L;
        long matches = 0;
        for (int offset = 0; offset < Long.SIZE; offset += 8) {
            long word = Bytes.getLong(lanes, firstRow + offset);
            // The multiplication moves the top bits of the 8 lanes into the top byte.
            matches |= (((word + lowBias) & (highBias - word) & topBits) * 0x0002_0408_1020_4081L) >>> 56 << offset;
        }
        return matches;
    }

    private long matchShortLanes(int firstRow, long lowLane, long highLane) {
        long topBits = 0x8000_8000_8000_8000L;
        long lowBias = topBits - lowLane * 0x0001_0001_0001_0001L;
        long highBias = topBits + highLane * 0x0001_0001_0001_0001L;
        long matches = 0;
        for (int offset = 0; offset < Long.SIZE; offset += 4) {
            long word = Bytes.getLong(lanes, 2 * (firstRow + offset));
            matches |= (((word + lowBias) & (highBias - word) & topBits) * 0x0000_2000_4000_8001L) >>> 60 << offset;
        }
        return matches;
    }

    private long matchEveryLane(int firstRow, long lowLane, long highLane) {
        byte[] data = lanes;
        int width = laneBytes;
        long mask = laneMask;
        long mismatches = 0;
        for (int offset = 0; offset < Long.SIZE; offset++) {
            long lane = Bytes.getLong(data, (firstRow + offset) * width) & mask;
            mismatches = mismatches >>> 1 | (((lane - lowLane) | (highLane - lane)) & Long.MIN_VALUE);
        }
        return ~mismatches;
    }

    /** Tests only the rows of {@code candidates}. */
    private long matchWideLanes(int firstRow, long candidates, long lowLane, long highLane) {
        byte[] data = lanes;
        int width = laneBytes;
        long mask = laneMask;
        long range = highLane - lowLane;
        long matches = candidates;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int offset = Long.numberOfTrailingZeros(remaining);
            long distance = (Bytes.getLong(data, (firstRow + offset) * width) & mask) - lowLane;
            // The borrow of the unsigned subtraction range - distance.
            matches ^= ((~range & distance) | (~(range ^ distance) & (range - distance))) >>> 63 << offset;
        }
        return matches;
    }
}
