package io.mergepool.storage.memtable;

import java.util.Arrays;

/**
 * Sorts non-negative longs whose information is in their leading bits. A least-significant-digit radix sort orders them by those
 * bits, without the mispredicted branches of comparisons, and a comparison sort then orders the few values that tie.
 */
final class RadixSort {
    private static final int MIN_RADIX_COUNT = 128;
    private static final int MAX_DIGIT_BITS = 11;
    private static final int VALUE_BITS = Long.SIZE - 1;

    private RadixSort() {}

    /**
     * @param lowestBit the index of the lowest bit that is worth a pass
     * @param scratch has at least {@code end - start} elements, which are overwritten
     */
    static void sortValues(long[] values, int start, int end, int lowestBit, long[] scratch) {
        int count = end - start;
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        // Text has about half a bit of entropy in each bit that varies.
        int sortedBits = Math.min(VALUE_BITS - lowestBit, 2 * countBits + 2);
        if (count < MIN_RADIX_COUNT || sortedBits == 0) {
            Arrays.sort(values, start, end);
            return;
        }
        int passCount = Math.ceilDiv(sortedBits, Math.min(MAX_DIGIT_BITS, countBits - 1));
        int digitBits = Math.ceilDiv(sortedBits, passCount);
        int firstShift = VALUE_BITS - passCount * digitBits;
        int[] positions = new int[1 << digitBits];
        for (int passIndex = 0; passIndex < passCount; passIndex++) {
            int shift = firstShift + passIndex * digitBits;
            if (passIndex % 2 == 0) {
                distributeValues(values, start, scratch, 0, count, shift, positions);
            } else {
                distributeValues(scratch, 0, values, start, count, shift, positions);
            }
        }
        if (passCount % 2 == 1) {
            System.arraycopy(scratch, 0, values, start, count);
        }
        sortTies(values, start, end, firstShift);
    }

    /** Copies the values in the order of their digit at {@code shift}, and keeps the order of those with equal digits. */
    private static void distributeValues(
            long[] source, int sourceStart, long[] target, int targetStart, int count, int shift, int[] positions) {
        int mask = positions.length - 1;
        Arrays.fill(positions, 0);
        for (int index = sourceStart; index < sourceStart + count; index++) {
            positions[(int) (source[index] >>> shift) & mask]++;
        }
        for (int digit = 0, position = targetStart; digit < positions.length; digit++) {
            int digitCount = positions[digit];
            positions[digit] = position;
            position += digitCount;
        }
        for (int index = sourceStart; index < sourceStart + count; index++) {
            long value = source[index];
            target[positions[(int) (value >>> shift) & mask]++] = value;
        }
    }

    /** Sorts each unordered group of values that are equal from bit {@code shift} up. */
    private static void sortTies(long[] values, int start, int end, int shift) {
        for (int index = start + 1; index < end; index++) {
            if (values[index] < values[index - 1]) {
                long prefix = values[index] >>> shift;
                int tieStart = index - 1;
                while (tieStart > start && values[tieStart - 1] >>> shift == prefix) {
                    tieStart--;
                }
                while (index + 1 < end && values[index + 1] >>> shift == prefix) {
                    index++;
                }
                Arrays.sort(values, tieStart, index + 1);
            }
        }
    }
}
