package io.mergepool.query.vector;

import java.util.Arrays;

/** Finds the value of a given rank in linear time. */
public final class OrderStatistics {
    private static final int RADIX_BITS = 10;
    private static final int MAX_SORTED_COUNT = 64;

    private OrderStatistics() {}

    /** Returns the element at index {@code rank} of {@code values[0, count)} in ascending order, and permutes them. */
    public static long selectValue(long[] values, int count, int rank) {
        int candidateCount = count;
        int candidateRank = rank;
        while (candidateCount > MAX_SORTED_COUNT) {
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (int index = 0; index < candidateCount; index++) {
                min = Math.min(min, values[index]);
                max = Math.max(max, values[index]);
            }
            if (min == max) {
                return min;
            }
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - RADIX_BITS);
            int[] bucketSizes = new int[1 << RADIX_BITS];
            for (int index = 0; index < candidateCount; index++) {
                bucketSizes[(int) ((values[index] - min) >>> shift)]++;
            }
            int bucket = 0;
            while (candidateRank >= bucketSizes[bucket]) {
                candidateRank -= bucketSizes[bucket++];
            }
            candidateCount = moveBucketToFront(values, candidateCount, min, shift, bucket);
        }
        Arrays.sort(values, 0, candidateCount);
        return values[candidateRank];
    }

    private static int moveBucketToFront(long[] values, int count, long min, int shift, int bucket) {
        int movedCount = 0;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            if ((value - min) >>> shift == bucket) {
                values[index] = values[movedCount];
                values[movedCount++] = value;
            }
        }
        return movedCount;
    }
}
