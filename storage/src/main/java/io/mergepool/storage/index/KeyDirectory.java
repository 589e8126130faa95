package io.mergepool.storage.index;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import java.util.Arrays;
import java.util.List;

/**
 * Ascending boundary keys, laid out for search. After their common prefix, the next 14 bytes of each key are two words
 * of 7 bytes. A search compares those without branches, and whole keys only on a tie. Immutable.
 */
public final class KeyDirectory {
    private static final int WORD_BYTES = 7;

    private final byte[][] keys;
    private final byte[] prefix;
    /** The high word and the low word of each key. */
    private final long[] words;

    /** Takes at least one key. */
    public KeyDirectory(List<byte[]> keys) {
        this.keys = keys.toArray(byte[][]::new);
        this.prefix = Arrays.copyOf(keys.getFirst(), Keys.getCommonPrefixLength(keys.getFirst(), keys.getLast()));
        this.words = new long[2 * keys.size()];
        for (int index = 0; index < words.length; index++) {
            byte[] key = keys.get(index / 2);
            words[index] = readWord(key, prefix.length + index % 2 * WORD_BYTES, key.length);
        }
    }

    /** Returns up to 7 bytes, padded with zeros, as a number that is not negative, so that differences cannot overflow. */
    private static long readWord(byte[] data, int start, int end) {
        return start >= end ? 0 : Long.reverseBytes(Bytes.getPaddedLong(data, start, end - start)) >>> Byte.SIZE;
    }

    public byte[] getKey(int index) {
        return keys[index];
    }

    /** Returns how many keys are less than or equal to {@code key[start, end)}. */
    public int countKeysUpTo(byte[] key, int start, int end) {
        int[] counts = new int[1];
        countKeysUpTo(key, new int[] {start, end}, new int[1], 1, 0, keys.length, counts);
        return counts[0];
    }

    /**
     * Sets {@code counts[i]} to the number of keys up to the one of {@code data} and {@code offsets} that has the index
     * {@code keyIndexes[i]}.
     *
     * @param isAscending whether the searched keys ascend, so that the first and the last bound the other searches
     */
    public void countKeysUpTo(
            byte[] data, int[] offsets, int[] keyIndexes, int searchCount, boolean isAscending, int[] counts) {
        int minCount = 0;
        int maxCount = keys.length;
        if (isAscending && searchCount > 2) {
            int lastIndex = keyIndexes[searchCount - 1];
            minCount = countKeysUpTo(data, offsets[keyIndexes[0]], offsets[keyIndexes[0] + 1]);
            maxCount = countKeysUpTo(data, offsets[lastIndex], offsets[lastIndex + 1]);
        }
        if (minCount == maxCount) {
            Arrays.fill(counts, 0, searchCount, minCount);
        } else {
            countKeysUpTo(data, offsets, keyIndexes, searchCount, minCount, maxCount, counts);
        }
    }

    /** Every result must be in [minCount, maxCount]. The searches advance together, so that their cache misses overlap. */
    private void countKeysUpTo(
            byte[] data, int[] offsets, int[] keyIndexes, int searchCount, int minCount, int maxCount, int[] counts) {
        long[] searchWords = new long[2 * searchCount];
        for (int index = 0; index < searchCount; index++) {
            int start = offsets[keyIndexes[index]] + prefix.length;
            int end = offsets[keyIndexes[index] + 1];
            searchWords[2 * index] = readWord(data, start, end);
            searchWords[2 * index + 1] = readWord(data, start + WORD_BYTES, end);
            counts[index] = minCount;
        }
        // The number of keys whose words are not above those of a search is in [count, count + length).
        for (int length = maxCount - minCount + 1; length > 1; length -= length / 2) {
            int step = length / 2;
            for (int index = 0; index < searchCount; index++) {
                int position = 2 * (counts[index] + step - 1);
                long difference = searchWords[2 * index]
                        - words[position]
                        + ((searchWords[2 * index + 1] - words[position + 1]) >> 63);
                counts[index] += step & ~(int) (difference >> 63);
            }
        }
        // Whatever lies between two of the keys has their prefix.
        boolean hasPrefix = prefix.length == 0 || (minCount > 0 && maxCount < keys.length);
        for (int index = 0; index < searchCount; index++) {
            int start = offsets[keyIndexes[index]];
            int end = offsets[keyIndexes[index] + 1];
            int count = counts[index];
            int prefixOrder = hasPrefix
                    ? 0
                    : Keys.compare(data, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length);
            if (prefixOrder != 0) {
                counts[index] = prefixOrder < 0 ? 0 : keys.length;
            } else if (count > 0
                    && words[2 * count - 2] == searchWords[2 * index]
                    && words[2 * count - 1] == searchWords[2 * index + 1]) {
                int keyIndex = Arrays.binarySearch(
                        keys, 0, count, Arrays.copyOfRange(data, start, end), Arrays::compareUnsigned);
                counts[index] = keyIndex < 0 ? -keyIndex - 1 : keyIndex + 1;
            }
        }
    }
}
