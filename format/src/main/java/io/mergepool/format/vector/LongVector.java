package io.mergepool.format.vector;

import org.jspecify.annotations.Nullable;

/** Fixed-width values; {@link ColumnType} defines their meaning. */
@SuppressWarnings("ArrayRecordComponent")
public record LongVector(long[] values, boolean @Nullable [] nulls) implements ColumnVector {}
