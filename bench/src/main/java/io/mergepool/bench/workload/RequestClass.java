package io.mergepool.bench.workload;

import java.util.Locale;

/** A write or a query kind: the unit of latency limits. */
public enum RequestClass {
    WRITE,
    POINT_LOOKUP,
    RANGE_SCAN,
    SLOW_SCAN,
    AGGREGATE,
    GROUP_BY,
    /** An AGGREGATE whose filter values do not repeat, so that no cached summary answers it. */
    UNREPEATED_AGGREGATE,
    /** The same for a GROUP_BY. */
    UNREPEATED_GROUP_BY;

    public boolean isAggregation() {
        return this == AGGREGATE || this == UNREPEATED_AGGREGATE || isGroupBy();
    }

    public boolean isGroupBy() {
        return this == GROUP_BY || this == UNREPEATED_GROUP_BY;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
