package io.mergepool.query.plan;

import java.util.Map;

/**
 * Estimates for the join order. They may be stale, and never affect a result.
 *
 * @param rangesByColumnIndex the known ranges of columns that are held in a long, other than DOUBLE
 */
public record TableStatistics(long rowCount, Map<Integer, ValueRange> rangesByColumnIndex) {
    /** Inclusive bounds, in the column's physical form. */
    public record ValueRange(long minimum, long maximum) {}
}
