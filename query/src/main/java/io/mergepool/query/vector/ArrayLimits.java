package io.mergepool.query.vector;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;

/** Keeps the arrays of operators, and their growth, within the range of an int. */
public final class ArrayLimits {
    private static final int MAX_LENGTH = 1 << 30;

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
        return Math.clamp(2L * capacity, checkLength(length), MAX_LENGTH);
    }
}
