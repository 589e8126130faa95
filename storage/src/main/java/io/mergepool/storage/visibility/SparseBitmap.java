package io.mergepool.storage.visibility;

import java.util.Arrays;

/** A set of locations, as a hash table of the 64-bit words that are not 0. It has no object per word. Not thread-safe. */
public final class SparseBitmap {
    private final LongIndex wordIndexes;
    private long[] words;

    public SparseBitmap() {
        wordIndexes = new LongIndex(0);
        words = new long[0];
    }

    public SparseBitmap(SparseBitmap original) {
        wordIndexes = new LongIndex(original.wordIndexes);
        words = original.words.clone();
    }

    public boolean isEmpty() {
        return words.length == 0;
    }

    public void setBit(long location) {
        int index = wordIndexes.addValue(location >>> 6);
        if (index == words.length) {
            words = Arrays.copyOf(words, Math.max(Long.BYTES, 2 * index));
        }
        words[index] |= 1L << location;
    }

    /** Returns the word that has the bit of {@code location}. */
    public long getWord(long location) {
        int index = isEmpty() ? -1 : wordIndexes.findIndex(location >>> 6);
        return index < 0 ? 0 : words[index];
    }

    public long getMemoryBytes() {
        return (long) words.length * Long.BYTES + wordIndexes.getMemoryBytes();
    }
}
