package io.mergepool.query.plan;

import io.mergepool.format.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window function.
 *
 * @param argumentIndexes input columns, as {@link Kind} lists them
 * @param aggregate present exactly if {@code kind} is AGGREGATE
 * @param start the first row of the frame, which only AGGREGATE and the three VALUE functions use
 * @param end the last row of the frame
 */
public record WindowCall(
        Kind kind,
        List<Integer> argumentIndexes,
        @Nullable AggregateCall aggregate,
        FrameBound start,
        FrameBound end,
        ColumnType type) {
    public enum Kind {
        ROW_NUMBER,
        RANK,
        DENSE_RANK,
        PERCENT_RANK,
        CUME_DIST,
        /** (positive BIGINT bucket count, equal in all rows). */
        NTILE,
        /** (value, BIGINT offset, default of the value's type). */
        LAG,
        LEAD,
        /** (value). */
        FIRST_VALUE,
        LAST_VALUE,
        /** (value, positive BIGINT position, equal in all rows). */
        NTH_VALUE,
        AGGREGATE
    }

    /** One inclusive end of a frame. */
    public sealed interface FrameBound {
        /** The first or last row of the partition. */
        record Unbounded() implements FrameBound {}

        /** The row {@code offset} rows after the current one; negative for PRECEDING. */
        record Rows(long offset) implements FrameBound {}

        /** The first or last row that equals the current one in all sort keys. */
        record Peers() implements FrameBound {}

        /**
         * The first row whose only sort key is not before, or the last whose key is not after, the current row's value
         * of the input column {@code columnIndex}. That column has the key's type and is NULL where the key is.
         */
        record Range(int columnIndex) implements FrameBound {}
    }
}
