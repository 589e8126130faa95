package io.mergepool.query.join;

import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.task.TaskGroup;

/**
 * Numbers the distinct values of an integer column in ascending order, with 1.5 bits for each value of its range. Unlike
 * a hash, this has no collisions and keeps the locality of keys that arrive in order. Immutable.
 */
final class KeyRanks {
    private final long minKey;
    private final long[] words;
    /** By word: the number of bits that are set in earlier words. */
    private final int[] firstRanks;

    private final int keyCount;

    /** Blocks while tasks read {@code keys}. Requires {@link KeyFilter#fitsBitmap}. */
    KeyRanks(LongVector keys, int rowCount, KeyFilter.KeyRange range, MemoryReservation memory, TaskGroup tasks) {
        KeyFilter bitmap = new KeyFilter(range, rowCount, 0, memory);
        tasks.runRanges(rowCount, Integer.MAX_VALUE, _ -> (start, end) -> bitmap.addKeys(keys, start, end));
        minKey = range.min();
        words = bitmap.words;
        memory.reserveBytes((long) Integer.BYTES * words.length);
        firstRanks = new int[words.length];
        int rank = 0;
        for (int index = 0; index < words.length; index++) {
            firstRanks[index] = rank;
            rank += Long.bitCount(words[index]);
        }
        keyCount = rank;
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Stores the rank of each value in {@code ranks}, or the key count if the column lacks that value. */
    void findRanks(long[] values, int count, int[] ranks) {
        long[] bitmap = words;
        int[] wordRanks = firstRanks;
        long min = minKey;
        int absentRank = keyCount;
        for (int index = 0; index < count; index++) {
            long offset = values[index] - min;
            int isInside = (int) (((offset >>> 6) - bitmap.length) >>> 63);
            int wordIndex = (int) (offset >>> 6) & -isInside;
            long word = bitmap[wordIndex];
            int rank = wordRanks[wordIndex] + Long.bitCount(word & ~(-1L << offset));
            ranks[index] = absentRank + ((rank - absentRank) & -((int) (word >>> offset) & isInside));
        }
    }
}
