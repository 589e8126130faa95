package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.vector.Batch;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The state of one aggregate function for every group. States can be merged, within a process or, as columns, between
 * nodes. One thread at a time changes it.
 */
public abstract class Accumulator {
    /** Returns an accumulator without groups. A count ignores {@code argumentType}. */
    public static Accumulator create(AggregateCall call, ColumnType argumentType, LongConsumer reserveBytes) {
        return switch (call.kind()) {
            case COUNT -> new CountAccumulator(reserveBytes);
            case SUM, AVG ->
                argumentType.kind() == TypeKind.DOUBLE
                        ? new DoubleSumAccumulator(call.kind() == AggregateCall.Kind.AVG, reserveBytes)
                        : new ExactSumAccumulator(call, argumentType, reserveBytes);
            case MIN, MAX ->
                argumentType.isBytes()
                        ? new BytesExtremeAccumulator(call, reserveBytes)
                        : new LongExtremeAccumulator(call, reserveBytes);
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                new VarianceAccumulator(call.kind(), argumentType, reserveBytes);
            case PERCENTILE_CONT, PERCENTILE_DISC, PERCENTILE_DISC_DESCENDING ->
                new PercentileAccumulator(call, argumentType, reserveBytes);
        };
    }

    public static boolean keepsEveryValue(AggregateCall call) {
        return switch (call.kind()) {
            case PERCENTILE_CONT, PERCENTILE_DISC, PERCENTILE_DISC_DESCENDING -> true;
            default -> false;
        };
    }

    public static ColumnType getArgumentType(AggregateCall call, List<ColumnType> inputTypes) {
        return call.argumentIndex() == AggregateCall.NO_COLUMN
                ? ColumnType.BIGINT
                : inputTypes.get(call.argumentIndex());
    }

    /** Makes room for the groups below {@code capacity}. New groups have no values. */
    public abstract void growGroups(int capacity);

    /** Adds row {@code i} of values, which is not NULL, to group {@code groups[i]}. */
    abstract void addRows(ColumnVector values, int[] groups, int count);

    /** Like {@link #addRows} where every group is 0. */
    void addUngroupedRows(ColumnVector values, int[] groups, int count) {
        addRows(values, groups, count);
    }

    /** Removes rows that were added. Returns false if it cannot, and the state is then invalid. */
    boolean removeRows(ColumnVector values, int[] groups, int count) {
        return false;
    }

    /** Adds the values of a group of {@code source}, which is of the same function and is only read, to a group. */
    public abstract void mergeGroup(Accumulator source, int sourceGroup, int group);

    abstract List<ColumnType> getStateTypes();

    /** Returns the state of the groups [start, start + count), as columns of {@link #getStateTypes}. */
    abstract List<ColumnVector> exportStates(int start, int count);

    /** Merges row {@code i} of the state columns that start at {@code firstColumnIndex} into group {@code groups[i]}. */
    abstract void addStates(Batch states, int firstColumnIndex, int[] groups);

    /** Returns a new vector with the results of the groups [start, start + count). It may hold wide decimals in longs. */
    public abstract ColumnVector computeResults(int start, int count);
}
