package io.mergepool.format.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.encoding.Presence;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable column with one long for each row that is not NULL, so that one gather loop serves every type. Without NULLs, as in a key column, value indexes are row indexes. A byte string is either a code of
 * {@link #getDictionary} or, without a dictionary, a <em>slice</em> of {@link #getData}: start and length in one long.
 */
public final class ColumnBuffer {
    private final ByteOutput data = new ByteOutput(0);
    private final Prefetcher prefetcher = new Prefetcher();
    private long[] values = new long[0];
    /** One bit per row below presentBitCount, set unless it is NULL. No later row is NULL. */
    private long[] presentBits = new long[0];

    private int presentBitCount;
    private boolean acceptsFrames;
    private boolean hasFrames;
    private int rowCount;
    private int valueCount;
    private @Nullable BytesDictionary dictionary;

    /** Maps the codes of one source dictionary to those of a buffer's dictionary, across calls. */
    public static final class CodeTranslation {
        private int @Nullable [] sourceOffsets;
        private @Nullable BytesDictionary target;
        private int[] codes = new int[0];
    }

    public static long createSlice(int start, int length) {
        return ((long) start << 32) | length;
    }

    /** Returns whether the slice holds a Zstandard frame of the value, instead of the value. */
    public static boolean isFrame(long slice) {
        return slice < 0;
    }

    public static int getSliceStart(long slice) {
        return (int) (slice >>> 32) & Integer.MAX_VALUE;
    }

    public static int getSliceLength(long slice) {
        return (int) slice;
    }

    public static int getSliceEnd(long slice) {
        return getSliceStart(slice) + getSliceLength(slice);
    }

    public static int compareSlices(ColumnType type, byte[] data, long left, long right) {
        return Values.compareBytes(
                type, data, getSliceStart(left), getSliceEnd(left), data, getSliceStart(right), getSliceEnd(right));
    }

    public static boolean areSlicesEqual(byte[] data, long left, long right) {
        return Arrays.equals(
                data, getSliceStart(left), getSliceEnd(left), data, getSliceStart(right), getSliceEnd(right));
    }

    /** Removes all rows. Byte strings appended later become codes of {@code dictionary}, if there is one. */
    public void reset(@Nullable BytesDictionary dictionary) {
        this.dictionary = dictionary;
        data.setSize(0);
        rowCount = 0;
        valueCount = 0;
        presentBitCount = 0;
        hasFrames = false;
    }

    /** Lets separately compressed values stay compressed. Only a base file's writer can then read the values. */
    public void allowFrames() {
        acceptsFrames = true;
    }

    public boolean acceptsFrames() {
        return acceptsFrames && dictionary == null;
    }

    /** Returns whether any slice {@link #isFrame}. */
    public boolean hasFrames() {
        return hasFrames;
    }

    /** Marks the slices from {@code firstValue} on as frames. */
    public void markFrames(int firstValue) {
        hasFrames = true;
        for (int index = firstValue; index < valueCount; index++) {
            values[index] |= Long.MIN_VALUE;
        }
    }

    public int getValueCount() {
        return valueCount;
    }

    /** Removes the last rows of a column without NULLs. */
    public void truncate(int rowCount) {
        this.rowCount = rowCount;
        this.valueCount = rowCount;
    }

    /** Sets each row whose element of {@code flags} is not 0 to NULL. */
    public void clearRows(long[] flags) {
        fillPresentBits(rowCount);
        int keptCount = 0;
        for (int rowIndex = 0, valueIndex = 0; rowIndex < rowCount; rowIndex++) {
            if ((presentBits[rowIndex >>> 6] & (1L << rowIndex)) == 0) {
                continue;
            }
            long value = values[valueIndex++];
            if (flags[rowIndex] == 0) {
                values[keptCount++] = value;
            } else {
                presentBits[rowIndex >>> 6] &= ~(1L << rowIndex);
            }
        }
        valueCount = keptCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long[] getValues() {
        return values;
    }

    /** Returns one bit per row, set unless it is NULL, or null if no row is NULL. */
    public long @Nullable [] getPresentBits() {
        if (valueCount == rowCount) {
            return null;
        }
        fillPresentBits(rowCount);
        return presentBits;
    }

    public @Nullable BytesDictionary getDictionary() {
        return dictionary;
    }

    /** Returns the array that slices refer to. It has {@link ByteOutput#PADDING_BYTES} after the last slice. */
    public byte[] getData() {
        return dictionary == null ? data.getData() : dictionary.getData();
    }

    /** Returns the slice of a byte string. */
    public long getSlice(int valueIndex) {
        long value = values[valueIndex];
        return dictionary == null ? value : dictionary.getSlice((int) value);
    }

    /** Adds the slice length of each row that is not NULL to its element of {@code lengths}, from {@code firstIndex} on. */
    public void addLengths(int[] lengths, int firstIndex) {
        long[] bits = getPresentBits();
        for (int rowIndex = 0, valueIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (bits == null || (bits[rowIndex >>> 6] & (1L << rowIndex)) != 0) {
                lengths[firstIndex + rowIndex] += getSliceLength(getSlice(valueIndex++));
            }
        }
    }

    /** Stores the slices of the values at {@code indexes[start, start + count)} and loads their bytes into the cache. */
    public void gatherSlices(int[] indexes, int start, int count, long[] slices) {
        for (int index = 0; index < count; index++) {
            slices[index] = getSlice(indexes[start + index]);
        }
        prefetcher.prefetchSlices(getData(), slices, count);
    }

    /** Returns one row of a column without NULLs as a vector of its own. */
    public ColumnVector getRow(int rowIndex, boolean isBytes) {
        if (!isBytes) {
            return new LongVector(new long[] {values[rowIndex]}, null);
        }
        long slice = getSlice(rowIndex);
        return new BytesVector(getData(), new int[] {getSliceStart(slice), getSliceEnd(slice)}, null, null);
    }

    /** Adds {@code count} rows, none NULL, whose values the caller sets. Returns the index of the first value. */
    public int addRows(int count) {
        int start = valueCount;
        rowCount = Math.addExact(rowCount, count);
        valueCount += count;
        if (valueCount > values.length) {
            values = Arrays.copyOf(values, Math.max(valueCount, values.length + (values.length >> 1)));
        }
        return start;
    }

    /** Like {@link #addRows(int)}, for the rows that {@code presence} has from firstRow on. */
    public int addRows(Presence presence, int firstRow, int count) {
        if (presence.isAllPresent()) {
            return addRows(count);
        }
        fillPresentBits(rowCount);
        int addedValueCount = 0;
        for (int index = 0; index < count; index += Presence.BITS_PER_READ) {
            int bitCount = Math.min(Presence.BITS_PER_READ, count - index);
            long bits = presence.getBits(firstRow + index, bitCount);
            addedValueCount += Long.bitCount(bits);
            appendPresentBits(bits, bitCount);
        }
        rowCount += count - addedValueCount;
        return addRows(addedValueCount);
    }

    private void fillPresentBits(int endRow) {
        while (presentBitCount < endRow) {
            int bitCount = Math.min(Long.SIZE, endRow - presentBitCount);
            appendPresentBits(-1L >>> -bitCount, bitCount);
        }
    }

    private void appendPresentBits(long bits, int bitCount) {
        int wordIndex = presentBitCount >>> 6;
        if (wordIndex + 2 > presentBits.length) {
            presentBits = Arrays.copyOf(presentBits, 2 * (wordIndex + 2));
        }
        int shift = presentBitCount & 63;
        presentBits[wordIndex] = (presentBits[wordIndex] & ((1L << shift) - 1)) | (bits << shift);
        presentBits[wordIndex + 1] = bits >>> 1 >>> (63 - shift);
        presentBitCount += bitCount;
    }

    /** Appends rows {@code [start, start + count)} of {@code source}. Only for a buffer without a dictionary. */
    public void appendVector(ColumnVector source, int start, int count) {
        int valueIndex = addRows(Presence.fromNulls(source.nulls(), start, count), 0, count);
        for (int rowIndex = start; rowIndex < start + count; rowIndex++) {
            if (source.isNull(rowIndex)) {
                continue;
            }
            values[valueIndex++] = switch (source) {
                case LongVector longs -> longs.values()[rowIndex];
                case BytesVector bytes -> copyString(bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
            };
        }
    }

    private long copyString(byte[] source, int start, int end) {
        long slice = createSlice(data.getSize(), end - start);
        data.writeBytes(source, start, end - start);
        return slice;
    }

    /** Converts the values from {@code firstValue} on, which are slices of {@code source[start, end)}. */
    public void importSlices(int firstValue, byte[] source, int start, int end) {
        long[] slices = values;
        long shift = (long) (data.getSize() - start) << 32;
        data.writeBytes(source, start, end - start);
        for (int index = firstValue; index < valueCount; index++) {
            slices[index] += shift;
        }
        finishSlices(firstValue);
    }

    /** Returns the bytes that new slices refer to, for a decoder that appends to them and then calls finishSlices. */
    public ByteOutput getSliceData() {
        return data;
    }

    /** If there is a dictionary, replaces the slices of {@link #getSliceData} from {@code firstValue} on by codes. */
    public void finishSlices(int firstValue) {
        if (dictionary == null) {
            return;
        }
        for (int index = firstValue; index < valueCount; index++) {
            values[index] =
                    dictionary.addValue(data.getData(), getSliceStart(values[index]), getSliceEnd(values[index]));
        }
        data.setSize(0);
    }

    /** Converts the values from {@code firstValue} on, which are codes of {@code source}. */
    public void importCodes(int firstValue, BytesDictionary source) {
        if (source != dictionary) {
            copyEntries(firstValue, source.getData(), source.getOffsets());
            finishSlices(firstValue);
        }
    }

    private void copyEntries(int firstValue, byte[] entries, int[] offsets) {
        for (int index = firstValue; index < valueCount; index++) {
            int code = (int) values[index];
            values[index] = copyString(entries, offsets[code], offsets[code + 1]);
        }
    }

    /** Converts the values from {@code firstValue} on, which are codes of {@code source}: exactly one entry per offset but the last. */
    @SuppressWarnings("ReferenceEquality")
    public void importCodes(int firstValue, BytesVector source, CodeTranslation translation) {
        int[] offsets = source.offsets();
        long[] codes = values;
        if (dictionary == null) {
            copyEntries(firstValue, source.data(), offsets);
            return;
        }
        if (translation.sourceOffsets != offsets || translation.target != dictionary) {
            translation.sourceOffsets = offsets;
            translation.target = dictionary;
            translation.codes = dictionary.addValues(source.data(), offsets);
        }
        int[] translatedCodes = translation.codes;
        for (int index = firstValue; index < valueCount; index++) {
            codes[index] = translatedCodes[(int) codes[index]];
        }
    }
}
