package io.mergepool.storage.visibility;

import io.mergepool.format.key.Keys;
import java.util.Arrays;

/** Assigns consecutive indexes to distinct long values. Not thread-safe. */
final class LongIndex {
    private long[] values;
    /** Open addressing. A slot holds index + 1, or 0. */
    private int[] slots;

    private int hashShift;
    private int size;

    LongIndex(int expectedSize) {
        values = new long[Integer.highestOneBit(Math.max(1, expectedSize)) * 2];
        slots = new int[2 * values.length];
        hashShift = Long.numberOfLeadingZeros(slots.length - 1);
    }

    LongIndex(LongIndex original) {
        values = original.values.clone();
        slots = original.slots.clone();
        hashShift = original.hashShift;
        size = original.size;
    }

    /** Returns the index of {@code value}, or -1. */
    int findIndex(long value) {
        return slots[findSlot(value)] - 1;
    }

    long getMemoryBytes() {
        return (long) values.length * Long.BYTES + (long) slots.length * Integer.BYTES;
    }

    /** Returns the index of {@code value}, which is added if it is new. */
    int addValue(long value) {
        int slotIndex = findSlot(value);
        if (slots[slotIndex] != 0) {
            return slots[slotIndex] - 1;
        }
        values[size++] = value;
        slots[slotIndex] = size;
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
            slots = new int[4 * size];
            hashShift--;
            for (int index = 0; index < size; index++) {
                slots[findSlot(values[index])] = index + 1;
            }
        }
        return size - 1;
    }

    private int findSlot(long value) {
        int slotIndex = (int) (Keys.computeHash(value) >>> hashShift);
        while (slots[slotIndex] != 0 && values[slots[slotIndex] - 1] != value) {
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        return slotIndex;
    }
}
