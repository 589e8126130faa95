package io.mergepool.merge;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Orders a window's rows by key and selects the newest version of each key.
 *
 * <p>A key is treated as a series of 64-bit words: one for a fixed-width column, and one for every 7 bytes of a byte
 * string. A range of rows is radix sorted by the leading bits in which its current word varies, and only ranges that
 * tie go on to further bits or words. The cost per row is independent of the number of inputs and of their order.
 */
final class KeySorter {
    private static final int MAX_DIGIT_BITS = 11;
    /** Bits sorted beyond log2 of the row count, so that few distinct keys tie. */
    private static final int EXTRA_SORTED_BITS = 5;

    private static final int MAX_INSERTION_SORT_COUNT = 32;
    private static final int STRING_BYTES_PER_WORD = 7;
    /** The low byte of a string's word is its remaining length, or this value if another word follows. */
    private static final int STRING_CONTINUES = 8;

    private final ColumnType[] keyTypes;
    private final DenseKeySelector denseKeys;
    private final KeyEquality equality = new KeyEquality();
    private boolean wasDense;
    private final int[] digitOffsets = new int[1 << MAX_DIGIT_BITS];
    private List<ColumnBuffer> keyColumns = List.of();
    private int[] order = new int[0];
    private int[] tiedIndexes = new int[0];
    private long[] words = new long[0];
    private long[] scatteredWords = new long[0];
    /** By index in order: 1 if the row has the key of the row before it, otherwise 0. */
    private byte[] duplicateFlags = new byte[0];
    /** Four ints for each range still to sort: start, end, key column and byte offset. */
    private int[] pendingRanges = new int[64];

    private int pendingLength;
    /** A radix sort entry holds the row in this many low bits, and the sorted bits above them. */
    private int rowBits;

    /** Present if that column, and not the sequence alone, decides which row of a key is the newest. */
    private final OptionalInt versionColumnIndex;

    KeySorter(BaseFileLayout layout, OptionalInt versionColumnIndex) {
        this.versionColumnIndex = versionColumnIndex;
        keyTypes = layout.keyColumnIndexes().stream().map(layout::getType).toArray(ColumnType[]::new);
        denseKeys = new DenseKeySelector(layout.createKeyCodec().getFixedLength() > 0);
    }

    /** Returns the result of {@link #selectNewestRows}, which the caller may modify. */
    int[] getSelection() {
        return order;
    }

    /**
     * Selects one row per key, in key order, and returns their number.
     *
     * @param isSorted the keys are known to be strictly ascending
     */
    int selectNewestRows(Window window, boolean isSorted) {
        return selectNewestRows(window, isSorted, null);
    }

    /**
     * Like {@link #selectNewestRows} for unsorted rows. Sets each selected row's element of {@code versionCounts} to the sum of
     * the elements of all rows with its key.
     */
    int selectAndCountNewestRows(Window window, long[] versionCounts) {
        return selectNewestRows(window, false, versionCounts);
    }

    private int selectNewestRows(Window window, boolean isSorted, long @Nullable [] versionCounts) {
        int rowCount = window.getRowCount();
        if (order.length < rowCount) {
            order = new int[rowCount + rowCount / 4];
            tiedIndexes = new int[order.length];
            words = new long[order.length];
            scatteredWords = new long[order.length];
            duplicateFlags = new byte[order.length];
        }
        int denseKeyCount = isSorted || versionColumnIndex.isPresent() || versionCounts != null
                ? -1
                : denseKeys.selectNewestRows(window, order);
        wasDense = denseKeyCount >= 0;
        if (wasDense) {
            return denseKeyCount;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            order[rowIndex] = rowIndex;
        }
        if (isSorted) {
            return rowCount;
        }
        Arrays.fill(duplicateFlags, 0, rowCount, (byte) 0);
        keyColumns = window.getKeyColumns();
        rowBits = BitPacking.getBitWidth(rowCount);
        pushRange(0, rowCount, 0, 0);
        while (pendingLength > 0) {
            pendingLength -= 4;
            int[] range = pendingRanges;
            sortRange(
                    range[pendingLength], range[pendingLength + 1], range[pendingLength + 2], range[pendingLength + 3]);
        }
        if (versionCounts != null) {
            sumCountsOfEqualKeys(rowCount, versionCounts);
        }
        if (versionColumnIndex.isPresent()) {
            return removeLateRows(window);
        }
        // A loop of its own, whose cache misses overlap.
        loadLongWords(0, rowCount, window.getSequences());
        return removeSupersededRows(rowCount);
    }

    private void sumCountsOfEqualKeys(int rowCount, long[] counts) {
        for (int index = 1; index < rowCount; index++) {
            if (duplicateFlags[index] != 0) {
                counts[order[index]] += counts[order[index - 1]];
            }
        }
        for (int index = rowCount - 1; index > 0; index--) {
            if (duplicateFlags[index] != 0) {
                counts[order[index - 1]] = counts[order[index]];
            }
        }
    }

    private int removeLateRows(Window window) {
        ColumnBuffer column = new ColumnBuffer();
        window.loadColumn(versionColumnIndex.getAsInt(), column);
        long[] versions = column.getValues();
        long[] deletedFlags = window.getDeletedFlags();
        long[] sequences = window.getSequences();
        Comparator<Integer> rowOrder = Comparator.<Integer>comparingLong(rowIndex -> versions[rowIndex])
                .thenComparingLong(rowIndex -> deletedFlags[rowIndex])
                .thenComparingLong(rowIndex -> sequences[rowIndex]);
        int keyCount = 0;
        for (int index = 0; index < window.getRowCount(); index++) {
            if (duplicateFlags[index] == 0) {
                order[keyCount++] = order[index];
            } else if (rowOrder.compare(order[index], order[keyCount - 1]) > 0) {
                order[keyCount - 1] = order[index];
            }
        }
        return keyCount;
    }

    /** After an unsorted {@link #selectNewestRows}, sets each selected row's element to how many rows had its key. */
    void countVersions(int rowCount, long[] versionCounts) {
        if (wasDense) {
            denseKeys.countVersions(rowCount, order, versionCounts);
            return;
        }
        int selectedIndex = -1;
        int versionCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int isDuplicate = duplicateFlags[index];
            selectedIndex += 1 - isDuplicate;
            versionCount = (versionCount & -isDuplicate) + 1;
            versionCounts[order[selectedIndex]] = versionCount;
        }
    }

    /**
     * Takes the sequences, which are not negative, from words. Uses masks instead of branches, because duplicates are
     * unpredictable.
     */
    private int removeSupersededRows(int rowCount) {
        long[] sequences = words;
        int[] rows = order;
        byte[] flags = duplicateFlags;
        int selectedIndex = -1;
        int newestRow = 0;
        long newestSequence = 0;
        for (int index = 0; index < rowCount; index++) {
            int rowIndex = rows[index];
            long sequence = sequences[index];
            int isDuplicate = flags[index];
            long keepMask = ((sequence - newestSequence) >> 63) & -isDuplicate;
            newestSequence = sequence ^ ((sequence ^ newestSequence) & keepMask);
            newestRow = rowIndex ^ ((rowIndex ^ newestRow) & (int) keepMask);
            selectedIndex += 1 - isDuplicate;
            rows[selectedIndex] = newestRow;
        }
        return selectedIndex + 1;
    }

    private void pushRange(int start, int end, int keyIndex, int byteOffset) {
        if (keyIndex == keyTypes.length) {
            Arrays.fill(duplicateFlags, start + 1, end, (byte) 1);
            return;
        }
        if (end - start == 2) {
            sortPair(start, keyIndex);
            return;
        }
        if (pendingLength == pendingRanges.length) {
            pendingRanges = Arrays.copyOf(pendingRanges, 2 * pendingLength);
        }
        pendingRanges[pendingLength++] = start;
        pendingRanges[pendingLength++] = end;
        pendingRanges[pendingLength++] = keyIndex;
        pendingRanges[pendingLength++] = byteOffset;
    }

    /** Schedules a range whose rows all have {@code word} for sorting by the next word. */
    private void pushTiedRange(int start, int end, int keyIndex, int byteOffset, long word) {
        if (keyTypes[keyIndex].isBytes() && (word & 0xFF) == STRING_CONTINUES) {
            pushRange(start, end, keyIndex, byteOffset + STRING_BYTES_PER_WORD);
        } else {
            pushRange(start, end, keyIndex + 1, 0);
        }
    }

    private void sortRange(int start, int end, int keyIndex, int byteOffset) {
        ColumnBuffer column = keyColumns.get(keyIndex);
        if (!keyTypes[keyIndex].isBytes()) {
            loadLongWords(start, end, column.getValues());
        } else if (column.getDictionary() != null && isConstant(start, end, column.getValues())) {
            pushRange(start, end, keyIndex + 1, 0);
            return;
        } else {
            loadStringWords(start, end, keyIndex, byteOffset);
        }
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            sortByInsertion(start, end, keyIndex, byteOffset);
        } else {
            sortByRadix(start, end, keyIndex, byteOffset);
        }
    }

    private boolean isConstant(int start, int end, long[] values) {
        long first = values[order[start]];
        for (int index = end - 1; index > start; index--) {
            if (values[order[index]] != first) {
                return false;
            }
        }
        return true;
    }

    /** One comparison settles a pair faster than a pass for each word. */
    private void sortPair(int start, int firstKeyIndex) {
        int left = order[start];
        int right = order[start + 1];
        int comparison = 0;
        for (int keyIndex = firstKeyIndex; comparison == 0 && keyIndex < keyTypes.length; keyIndex++) {
            ColumnBuffer column = keyColumns.get(keyIndex);
            comparison = keyTypes[keyIndex].isBytes()
                    ? ColumnBuffer.compareSlices(
                            keyTypes[keyIndex], column.getData(), column.getSlice(left), column.getSlice(right))
                    : Long.compare(column.getValues()[left], column.getValues()[right]);
        }
        if (comparison == 0) {
            duplicateFlags[start + 1] = 1;
        } else if (comparison > 0) {
            order[start] = right;
            order[start + 1] = left;
        }
    }

    private void loadLongWords(int start, int end, long[] values) {
        for (int index = start; index < end; index++) {
            words[index] = values[order[index]];
        }
    }

    private void loadStringWords(int start, int end, int keyIndex, int byteOffset) {
        ColumnBuffer column = keyColumns.get(keyIndex);
        byte[] data = column.getData();
        // Words compare as signed values, as only the first byte of a decimal does.
        long signInversion = keyTypes[keyIndex].isWideDecimal() && byteOffset == 0 ? 0 : Long.MIN_VALUE;
        for (int index = start; index < end; index++) {
            long slice = column.getSlice(order[index]);
            int length = Math.min(ColumnBuffer.getSliceLength(slice) - byteOffset, STRING_CONTINUES);
            long bytes = Bytes.getBigEndianLong(data, ColumnBuffer.getSliceStart(slice) + byteOffset);
            long mask = ~(-1L >>> (Math.min(length, STRING_BYTES_PER_WORD) << 3));
            words[index] = ((bytes & mask) | length) ^ signInversion;
        }
    }

    private void sortByInsertion(int start, int end, int keyIndex, int byteOffset) {
        for (int index = start + 1; index < end; index++) {
            long word = words[index];
            int rowIndex = order[index];
            int target = index;
            for (; target > start && words[target - 1] > word; target--) {
                words[target] = words[target - 1];
                order[target] = order[target - 1];
            }
            words[target] = word;
            order[target] = rowIndex;
        }
        for (int tieStart = start, tieEnd = start + 1; tieStart < end; tieStart = tieEnd++) {
            while (tieEnd < end && words[tieEnd] == words[tieStart]) {
                tieEnd++;
            }
            if (tieEnd - tieStart > 1) {
                pushTiedRange(tieStart, tieEnd, keyIndex, byteOffset, words[tieStart]);
            }
        }
    }

    private void sortByRadix(int start, int end, int keyIndex, int byteOffset) {
        long[] entries = words;
        long firstWord = entries[start];
        boolean isString = keyTypes[keyIndex].isBytes();
        if (isString) {
            removeConstantBits(start, end);
        }
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = start; index < end; index++) {
            min = Math.min(min, entries[index]);
            max = Math.max(max, entries[index]);
        }
        if (min == max) {
            pushTiedRange(start, end, keyIndex, byteOffset, firstWord);
            return;
        }
        int varyingBits = BitPacking.getBitWidth(max - min);
        int sortableBits = Math.min(varyingBits, Long.SIZE - rowBits);
        int countBits = BitPacking.getBitWidth(end - start);
        int maxDigitBits = Math.min(MAX_DIGIT_BITS, countBits);
        // Text uses few of the values that its varying bits could take.
        int neededBits = isString ? 5 * countBits / 2 : countBits + EXTRA_SORTED_BITS;
        int passCount = Math.ceilDiv(Math.min(sortableBits, neededBits), maxDigitBits);
        int sortedBits = Math.min(sortableBits, passCount * maxDigitBits);
        int ignoredBits = varyingBits - sortedBits;
        for (int index = start; index < end; index++) {
            entries[index] = ((entries[index] - min) >>> ignoredBits << rowBits) | order[index];
        }
        long[] target = scatteredWords;
        int digitBits = Math.ceilDiv(sortedBits, passCount);
        for (int pass = 0; pass < passCount; pass++) {
            scatterByDigit(entries, target, start, end, rowBits + pass * digitBits, digitBits);
            long[] source = entries;
            entries = target;
            target = source;
        }
        markTies(entries, start, end);
        if (ignoredBits > 0 || isString) {
            // A tie on a string is looked at again, to learn whether the string continues.
            resolveTies(start, end, keyIndex, byteOffset);
        } else if (keyIndex + 1 < keyTypes.length) {
            resolveTies(start, end, keyIndex + 1, byteOffset);
        }
    }

    /** Keeps the order of the words. */
    private void removeConstantBits(int start, int end) {
        long firstWord = words[start];
        long varyingMask = 0;
        for (int index = start; index < end; index++) {
            varyingMask |= words[index] ^ firstWord;
        }
        for (int index = start; index < end; index++) {
            words[index] = Long.compress(words[index] ^ Long.MIN_VALUE, varyingMask) ^ Long.MIN_VALUE;
        }
    }

    private void scatterByDigit(long[] source, long[] target, int start, int end, int shift, int digitBits) {
        int[] offsets = digitOffsets;
        int mask = (1 << digitBits) - 1;
        Arrays.fill(offsets, 0, mask + 1, 0);
        for (int index = start; index < end; index++) {
            offsets[(int) (source[index] >>> shift) & mask]++;
        }
        int offset = start;
        for (int digit = 0; digit <= mask; digit++) {
            int count = offsets[digit];
            offsets[digit] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            long entry = source[index];
            target[offsets[(int) (entry >>> shift) & mask]++] = entry;
        }
    }

    /** Stores the sorted order, and flags the rows that tie with their predecessor as duplicates. */
    private void markTies(long[] entries, int start, int end) {
        int rowMask = (1 << rowBits) - 1;
        order[start] = (int) entries[start] & rowMask;
        for (int index = start + 1; index < end; index++) {
            order[index] = (int) entries[index] & rowMask;
            duplicateFlags[index] = (byte) ((((entries[index] ^ entries[index - 1]) >>> rowBits) - 1) >>> 63);
        }
    }

    /** Most ties are versions of one key, and keep their flags. Schedules the other tied ranges for further sorting. */
    private void resolveTies(int start, int end, int firstKeyIndex, int byteOffset) {
        int tieCount = 0;
        for (int index = start + 1; index < end; index++) {
            tiedIndexes[tieCount] = index;
            tieCount += duplicateFlags[index];
        }
        for (int keyIndex = firstKeyIndex; keyIndex < keyTypes.length; keyIndex++) {
            equality.clearUnequalPairs(
                    keyColumns.get(keyIndex),
                    keyTypes[keyIndex].isBytes(),
                    order,
                    tiedIndexes,
                    tieCount,
                    duplicateFlags);
        }
        for (int tie = 0; tie < tieCount; tie++) {
            if (duplicateFlags[tiedIndexes[tie]] == 0) {
                int firstTie = tie;
                while (firstTie > 0 && tiedIndexes[firstTie - 1] == tiedIndexes[firstTie] - 1) {
                    firstTie--;
                }
                while (tie + 1 < tieCount && tiedIndexes[tie + 1] == tiedIndexes[tie] + 1) {
                    tie++;
                }
                Arrays.fill(duplicateFlags, tiedIndexes[firstTie], tiedIndexes[tie] + 1, (byte) 0);
                pushRange(tiedIndexes[firstTie] - 1, tiedIndexes[tie] + 1, firstKeyIndex, byteOffset);
            }
        }
    }
}
