package io.mergepool.format.batch;

import com.google.common.base.Preconditions;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds a {@link RowBatch} row by row. A batch that {@link #build} returned is unaffected by later appends. */
public final class RowBatchBuilder {
    private final List<ColumnType> types;
    private final ColumnBuilder[] columns;
    private boolean @Nullable [] tombstones;
    private int rowCount;

    public RowBatchBuilder(List<ColumnType> types) {
        this(types, 16);
    }

    public RowBatchBuilder(List<ColumnType> types, int expectedRowCount) {
        this(types, expectedRowCount, _ -> {});
    }

    /** @param reserveBytes see {@link ColumnBuilder}. After it has thrown, the columns may have different row counts */
    public RowBatchBuilder(List<ColumnType> types, int expectedRowCount, LongConsumer reserveBytes) {
        this.types = List.copyOf(types);
        this.columns = new ColumnBuilder[types.size()];
        Arrays.setAll(
                columns, index -> new ColumnBuilder(types.get(index).isBytes(), expectedRowCount, 0, reserveBytes));
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns a column's builder. Append one value to every column, then call {@link #finishRow}. */
    public ColumnBuilder getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    public void finishRow(boolean isTombstone) {
        if (isTombstone) {
            if (tombstones == null) {
                tombstones = new boolean[0];
            }
            reserveTombstones(tombstones, rowCount + 1)[rowCount] = true;
        }
        rowCount++;
    }

    /** Appends Java objects as {@link Values} converts them. If a conversion fails, nothing is appended. */
    public RowBatchBuilder appendValues(List<? extends @Nullable Object> values, boolean isTombstone) {
        Preconditions.checkArgument(
                values.size() == columns.length, "Expected %s values, got %s", columns.length, values.size());
        @Nullable ScalarValue[] scalars = new ScalarValue[columns.length];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            Object value = values.get(columnIndex);
            if (value != null) {
                scalars[columnIndex] = Values.toScalar(types.get(columnIndex), value);
            }
        }
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            ScalarValue scalar = scalars[columnIndex];
            if (scalar == null) {
                columns[columnIndex].appendNull();
            } else {
                columns[columnIndex].appendScalar(scalar);
            }
        }
        finishRow(isTombstone);
        return this;
    }

    public RowBatchBuilder appendUpsert(@Nullable Object... values) {
        return appendValues(Arrays.asList(values), false);
    }

    /** {@code values} has one entry per column; those of value columns may be null. */
    public RowBatchBuilder appendTombstone(@Nullable Object... values) {
        return appendValues(Arrays.asList(values), true);
    }

    /** Appends one row of {@code source}, with its tombstone flag. */
    public void appendRow(RowBatch source, int rowIndex) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendValue(source.columns().get(columnIndex), rowIndex);
        }
        finishRow(source.isTombstone(rowIndex));
    }

    /** Appends rows {@code [start, start + count)} of {@code source}, with their tombstone flags. */
    public void appendRange(RowBatch source, int start, int count) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRange(source.columns().get(columnIndex), start, count);
        }
        for (int rowIndex = start; rowIndex < start + count; rowIndex++) {
            finishRow(source.isTombstone(rowIndex));
        }
    }

    public RowBatch build() {
        List<ColumnVector> vectors = new ArrayList<>(columns.length);
        for (ColumnBuilder column : columns) {
            Preconditions.checkState(
                    column.getRowCount() == rowCount,
                    "Column %s has %s values for %s rows",
                    vectors.size(),
                    column.getRowCount(),
                    rowCount);
            vectors.add(column.build());
        }
        return new RowBatch(rowCount, vectors, tombstones == null ? null : reserveTombstones(tombstones, rowCount));
    }

    private boolean[] reserveTombstones(boolean[] current, int length) {
        boolean[] reserved = current.length < length ? Arrays.copyOf(current, 2 * length) : current;
        tombstones = reserved;
        return reserved;
    }
}
