package io.mergepool.storage.index;

import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import java.util.Arrays;

/** A hash table from each normalized key of one batch to the first row that has it. Immutable. */
public final class BatchKeyIndex {
    public final BytesVector keys;
    /** See {@link Keys#computeHashes}. */
    public final long[] hashes;

    /** Linear probing. A slot is a row index plus 1, or 0 if it is empty. */
    private final int[] slots;

    private final int[] firstRows;

    public BatchKeyIndex(BytesVector keys, int rowCount) {
        this.keys = keys;
        this.hashes = Keys.computeHashes(keys, rowCount);
        this.slots = new int[4 * Integer.highestOneBit(rowCount + 1)];
        this.firstRows = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int slotIndex = findSlot(keys, rowIndex, hashes[rowIndex]);
            if (slots[slotIndex] == 0) {
                slots[slotIndex] = rowIndex + 1;
            }
            firstRows[rowIndex] = slots[slotIndex] - 1;
        }
    }

    /** Returns the first row with the key of {@code rowIndex}. */
    public int getFirstRow(int rowIndex) {
        return firstRows[rowIndex];
    }

    /** Returns the first row with the key at {@code otherIndex} of {@code otherKeys}, which has {@code hash}, or -1. */
    public int findFirstRow(BytesVector otherKeys, int otherIndex, long hash) {
        return slots[findSlot(otherKeys, otherIndex, hash)] - 1;
    }

    private int findSlot(BytesVector otherKeys, int otherIndex, long hash) {
        int mask = slots.length - 1;
        for (int slotIndex = (int) (hash >>> Integer.SIZE) & mask; ; slotIndex = (slotIndex + 1) & mask) {
            int rowIndex = slots[slotIndex] - 1;
            if (rowIndex < 0
                    || (hashes[rowIndex] == hash
                            && Arrays.equals(
                                    keys.data(),
                                    keys.getStart(rowIndex),
                                    keys.getEnd(rowIndex),
                                    otherKeys.data(),
                                    otherKeys.getStart(otherIndex),
                                    otherKeys.getEnd(otherIndex)))) {
                return slotIndex;
            }
        }
    }
}
