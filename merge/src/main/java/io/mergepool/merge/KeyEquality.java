package io.mergepool.merge;

import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.vector.ColumnBuffer;

/** Compares the keys of many pairs of rows, in short loops whose cache misses overlap. */
final class KeyEquality {
    private final int[] rows = new int[Prefetcher.BATCH_SIZE];
    private final long[] slices = new long[rows.length];

    /**
     * For each index in {@code indexes[0, count)}, clears {@code flags[index]} unless the rows {@code order[index - 1]}
     * and {@code order[index]} have the same value.
     */
    void clearUnequalPairs(ColumnBuffer column, boolean isBytes, int[] order, int[] indexes, int count, byte[] flags) {
        // Equal codes are equal strings.
        if (!isBytes || column.getDictionary() != null) {
            long[] values = column.getValues();
            for (int pair = 0; pair < count; pair++) {
                int index = indexes[pair];
                flags[index] &= (byte) (values[order[index - 1]] == values[order[index]] ? 1 : 0);
            }
            return;
        }
        byte[] data = column.getData();
        for (int firstPair = 0; firstPair < count; firstPair += rows.length / 2) {
            int pairCount = Math.min(rows.length / 2, count - firstPair);
            for (int pair = 0; pair < pairCount; pair++) {
                rows[2 * pair] = order[indexes[firstPair + pair] - 1];
                rows[2 * pair + 1] = order[indexes[firstPair + pair]];
            }
            column.gatherSlices(rows, 0, 2 * pairCount, slices);
            for (int pair = 0; pair < pairCount; pair++) {
                if (!ColumnBuffer.areSlicesEqual(data, slices[2 * pair], slices[2 * pair + 1])) {
                    flags[indexes[firstPair + pair]] = 0;
                }
            }
        }
    }
}
