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
        int prefixOrder = Keys.compare(key, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length);
        if (prefixOrder != 0) {
            return prefixOrder < 0 ? 0 : keys.length;
        }
        long highWord = readWord(key, start + prefix.length, end);
        long lowWord = readWord(key, start + prefix.length + WORD_BYTES, end);
        // The number of keys whose words are not above these is in [count, count + length).
        int count = 0;
        for (int length = keys.length + 1; length > 1; length -= length / 2) {
            int position = 2 * (count + length / 2 - 1);
            long difference = highWord - words[position] + ((lowWord - words[position + 1]) >> 63);
            count += (length / 2) & ~(int) (difference >> 63);
        }
        if (count == 0 || ((words[2 * count - 2] ^ highWord) | (words[2 * count - 1] ^ lowWord)) != 0) {
            return count;
        }
        int index = Arrays.binarySearch(keys, 0, count, Arrays.copyOfRange(key, start, end), Arrays::compareUnsigned);
        return index < 0 ? -index - 1 : index + 1;
    }
}
