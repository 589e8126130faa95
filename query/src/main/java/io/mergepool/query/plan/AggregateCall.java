package io.mergepool.query.plan;

import io.mergepool.format.ColumnType;

/**
 * An aggregate of the values of one column that are not NULL. Of no values, COUNT is 0 and the others are NULL.
 *
 * @param argumentIndex the input column, or {@link #NO_COLUMN} for count(*)
 * @param filterIndex the BOOLEAN input column that must be true for a row to count, or {@link #NO_COLUMN}
 * @param fraction the percentile, from 0 to 1; otherwise 0
 */
public record AggregateCall(
        Kind kind, int argumentIndex, boolean isDistinct, int filterIndex, double fraction, ColumnType type) {
    public static final int NO_COLUMN = -1;

    public enum Kind {
        COUNT,
        /** BIGINT for INT, DOUBLE for DOUBLE, and otherwise a DECIMAL of 38 digits with the argument's scale. */
        SUM,
        /** The DOUBLE quotient of SUM and COUNT. */
        AVG,
        MIN,
        MAX,
        /** These four take a DOUBLE, BIGINT or DECIMAL, or an exact number as text, and return DOUBLE. */
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP,
        /** Interpolates linearly at index fraction * (count - 1) of the ascending values. */
        PERCENTILE_CONT,
        /** The value at index max(0, ceil(fraction * count) - 1) of the ascending values, of any type. */
        PERCENTILE_DISC,
        /** The same of the descending values. */
        PERCENTILE_DISC_DESCENDING
    }
}
