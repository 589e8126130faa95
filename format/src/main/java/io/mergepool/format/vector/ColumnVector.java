package io.mergepool.format.vector;

import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBatch}. The arrays may be longer than the batch's row count and are not modified once
 * shared. The value at a NULL row is arbitrary but readable.
 */
public sealed interface ColumnVector permits LongVector, BytesVector {
    /** Returns one flag per row, or null if no row is NULL. */
    boolean @Nullable [] nulls();

    default boolean isNull(int rowIndex) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[rowIndex];
    }
}
