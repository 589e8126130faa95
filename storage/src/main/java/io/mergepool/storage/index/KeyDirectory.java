package io.mergepool.storage.index;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import java.util.Arrays;
import java.util.List;

/**
 * Ascending boundary keys, laid out for search. After their common prefix, the next 8 bytes of each key are its
 * <em>word</em>. A search compares words, and whole keys only on a tie. Immutable.
 */
public final class KeyDirectory {
    private final byte[][] keys;
    private final byte[] prefix;
    /** The least word, the word of each key, and the greatest word. */
    private final long[] words;

    /** Takes at least one key. */
    public KeyDirectory(List<byte[]> keys) {
        this.keys = keys.toArray(byte[][]::new);
        this.prefix = Arrays.copyOf(keys.getFirst(), Keys.getCommonPrefixLength(keys.getFirst(), keys.getLast()));
        this.words = new long[keys.size() + 2];
        words[0] = Long.MIN_VALUE;
        for (int index = 0; index < keys.size(); index++) {
            words[index + 1] = readWord(this.keys[index], 0, this.keys[index].length);
        }
        words[keys.size() + 1] = Long.MAX_VALUE;
    }

    /** Returns whether {@link #readWord} gives the same results in both directories. */
    boolean hasSameWords(KeyDirectory other) {
        return Arrays.equals(prefix, other.prefix);
    }

    /** Returns a signed number that does not descend with the key {@code data[start, end)}. */
    long readWord(byte[] data, int start, int end) {
        int position = start + prefix.length;
        if (prefix.length > 0) {
            int order = Arrays.compareUnsigned(data, start, Math.min(end, position), prefix, 0, prefix.length);
            if (order != 0) {
                return order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
        }
        return Long.reverseBytes(Bytes.getPaddedLong(data, position, Math.min(Long.BYTES, end - position)))
                ^ Long.MIN_VALUE;
    }

    /** Returns how many keys are less than or equal to {@code key[start, end)}. */
    public int countKeysUpTo(byte[] key, int start, int end) {
        return countKeysUpTo(readWord(key, start, end), key, start, end, 0, keys.length);
    }

    /**
     * Sets {@code counts[i]} to the number of keys up to the one of {@code data} and {@code offsets} that has the index
     * {@code keyIndexes[i]}. Each search starts at the previous result, so ascending keys cost least.
     *
     * @param searchWords the {@link #readWord} of each searched key, by its index
     * @return whether the counts ascend
     */
    boolean countKeysUpTo(
            byte[] data, int[] offsets, long[] searchWords, int[] keyIndexes, int searchCount, int[] counts) {
        boolean isAscending = true;
        for (int index = 0, count = 0; index < searchCount; index++) {
            int keyIndex = keyIndexes[index];
            long word = searchWords[keyIndex];
            if (word <= words[count] || word >= words[count + 1]) {
                int previousCount = count;
                count = moveCount(count, word, data, offsets[keyIndex], offsets[keyIndex + 1]);
                isAscending &= count >= previousCount;
            }
            counts[index] = count;
        }
        return isAscending;
    }

    private int moveCount(int count, long word, byte[] data, int start, int end) {
        if (count > 0 && !isAtLeast(count - 1, word, data, start, end)) {
            return countKeysUpTo(word, data, start, end, 0, count - 1);
        }
        int minCount = count;
        int step = 1;
        for (; minCount + step <= keys.length && isAtLeast(minCount + step - 1, word, data, start, end); step *= 2) {
            minCount += step;
        }
        return countKeysUpTo(word, data, start, end, minCount, Math.min(keys.length, minCount + step - 1));
    }

    /** The result must be in [minCount, maxCount]. */
    private int countKeysUpTo(long word, byte[] data, int start, int end, int minCount, int maxCount) {
        int count = minCount;
        for (int length = maxCount - minCount + 1; length > 1; length -= length >>> 1) {
            count += isAtLeast(count + (length >>> 1) - 1, word, data, start, end) ? length >>> 1 : 0;
        }
        return count;
    }

    /** Returns whether {@code data[start, end)}, which has word, is at least the key with the given index. */
    private boolean isAtLeast(int index, long word, byte[] data, int start, int end) {
        return word == words[index + 1]
                ? Arrays.compareUnsigned(data, start, end, keys[index], 0, keys[index].length) >= 0
                : word > words[index + 1];
    }
}
