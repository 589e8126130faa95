package io.mergepool.merge;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the newest rows without sorting when keys are integers that lie close together, as generated ids do. It marks
 * the keys in a bitmap; a key's position in the result is then the number of bits before its own.
 */
final class DenseKeySelector {
    private final boolean hasOnlyLongKeys;
    private long[] keyBits = new long[0];
    /** For each word of keyBits, the number of bits set before it. */
    private int[] wordRanks = new int[0];
    /** By position in the result: the greatest sequence, with its row in the low bits. */
    private long[] newestVersions = new long[0];

    private long[] keys = new long[0];
    private long minKey;

    DenseKeySelector(boolean hasOnlyLongKeys) {
        this.hasOnlyLongKeys = hasOnlyLongKeys;
    }

    /**
     * Fills {@code selection} as {@link KeySorter#selectNewestRows} does and returns the number of keys. Returns -1
     * instead unless only the last key column varies, over at most 64 values per row.
     */
    int selectNewestRows(Window window, int[] selection) {
        int rowCount = window.getRowCount();
        List<ColumnBuffer> keyColumns = window.getKeyColumns();
        if (!hasOnlyLongKeys
                || !keyColumns.subList(0, keyColumns.size() - 1).stream()
                        .allMatch(column -> combineBits(column.getValues(), rowCount, column.getValues()[0]) == 0)) {
            return -1;
        }
        keys = keyColumns.getLast().getValues();
        long lastWordIndex = findKeyRange(rowCount) >>> 6;
        int rowBits = BitPacking.getBitWidth(rowCount);
        long[] sequences = window.getSequences();
        if (lastWordIndex >= rowCount
                || BitPacking.getBitWidth(combineBits(sequences, rowCount, 0)) + rowBits >= Long.SIZE) {
            return -1;
        }
        if (newestVersions.length < rowCount) {
            newestVersions = new long[selection.length];
            keyBits = new long[selection.length];
            wordRanks = new int[selection.length];
        }
        Arrays.fill(keyBits, 0, (int) lastWordIndex + 1, 0);
        markKeys(rowCount);
        int keyCount = rankWords((int) lastWordIndex + 1);
        Arrays.fill(newestVersions, 0, keyCount, 0);
        findNewestVersions(sequences, rowCount, rowBits);
        extractRows(keyCount, rowBits, selection);
        return keyCount;
    }

    /** After a successful selection, sets each selected row's element to how many rows had its key. */
    void countVersions(int rowCount, int[] selection, long[] versionCounts) {
        Arrays.fill(versionCounts, 0, rowCount, 0);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            versionCounts[selection[getRank(keys[rowIndex] - minKey)]]++;
        }
    }

    /** Returns the bits in which any of the values differs from {@code reference}. */
    private static long combineBits(long[] values, int count, long reference) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= values[index] ^ reference;
        }
        return bits;
    }

    /** Sets minKey and returns the unsigned distance from it to the greatest key. */
    private long findKeyRange(int rowCount) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            min = Math.min(min, keys[rowIndex]);
            max = Math.max(max, keys[rowIndex]);
        }
        minKey = min;
        return max - min;
    }

    private void markKeys(int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long offset = keys[rowIndex] - minKey;
            keyBits[(int) (offset >>> 6)] |= 1L << offset;
        }
    }

    private int rankWords(int wordCount) {
        int keyCount = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            wordRanks[wordIndex] = keyCount;
            keyCount += Long.bitCount(keyBits[wordIndex]);
        }
        return keyCount;
    }

    private int getRank(long offset) {
        int wordIndex = (int) (offset >>> 6);
        return wordRanks[wordIndex] + Long.bitCount(keyBits[wordIndex] << ~offset) - 1;
    }

    private void findNewestVersions(long[] sequences, int rowCount, int rowBits) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int rank = getRank(keys[rowIndex] - minKey);
            long version = (sequences[rowIndex] << rowBits) | rowIndex;
            // The maximum without a branch, because duplicates are unpredictable.
            long difference = version - newestVersions[rank];
            newestVersions[rank] = version - (difference & (difference >> 63));
        }
    }

    private void extractRows(int keyCount, int rowBits, int[] selection) {
        int rowMask = (1 << rowBits) - 1;
        for (int rank = 0; rank < keyCount; rank++) {
            selection[rank] = (int) newestVersions[rank] & rowMask;
        }
    }
}
