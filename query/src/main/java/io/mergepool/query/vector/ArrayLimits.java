package io.mergepool.query.vector;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;

/** Keeps the arrays of operators, and their growth, within the range of an int. */
public final class ArrayLimits {
    private static final int MAX_LENGTH = 1 << 30;
    private static final int MIN_ALIGNED_LENGTH = 1 << 13;
    private static final int HEADER_BYTES = 16;

    private ArrayLimits() {}

    public static int checkLength(long length) {
        if (length > MAX_LENGTH) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "One column of a join, sort or grouping needs %d rows or bytes of text on one node; the limit is %d"
                            .formatted(length, MAX_LENGTH));
        }
        return (int) length;
    }

    /** Returns the next capacity of an array that has {@code capacity} elements and needs {@code length}. */
    public static int growCapacity(int capacity, long length) {
        long doubled = 2L * capacity;
        return Math.clamp(
                doubled < MIN_ALIGNED_LENGTH ? doubled : fitPowerOfTwo(doubled + capacity),
                checkLength(length),
                MAX_LENGTH);
    }

    /**
     * Returns slightly less than the greatest power of two up to {@code length}. Collectors give a large array whole
     * regions of the heap, so an exact power of two, with its header, would take up to twice its reservation.
     */
    public static long fitPowerOfTwo(long length) {
        return Long.highestOneBit(length) - (length < MIN_ALIGNED_LENGTH ? 0 : HEADER_BYTES);
    }
}
