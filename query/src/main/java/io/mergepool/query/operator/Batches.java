package io.mergepool.query.operator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts between streams of batches and streams of rows. */
public final class Batches {
    private static final int MAX_BATCH_ROW_COUNT = 4096;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private Batches() {}

    public static BatchIterator createIterator(List<RowBatch> batches) {
        Iterator<RowBatch> iterator = batches.iterator();
        return new BatchIterator() {
            @Override
            public @Nullable RowBatch readBatch() {
                return iterator.hasNext() ? iterator.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    static BatchIterator mapBatches(BatchIterator source, Function<RowBatch, List<ColumnVector>> columnMapper) {
        return new BatchIterator() {
            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = source.readBatch();
                return batch == null ? null : new RowBatch(batch.rowCount(), columnMapper.apply(batch), null);
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }

    /** Returns rows that have one value per entry of {@code types}, of which only {@code columnIndexes} are read. */
    static RowCursor toRows(
            BatchIterator batches, List<ColumnType> types, List<Integer> columnIndexes, QueryContext context) {
        return new RowCursor() {
            private @Nullable RowBatch batch = new RowBatch(0, List.of(), null);
            private int rowIndex;

            @Override
            public @Nullable Object @Nullable [] readRow() {
                while (batch != null && rowIndex == batch.rowCount()) {
                    context.checkActive();
                    batch = batches.readBatch();
                    rowIndex = 0;
                }
                if (batch == null) {
                    return null;
                }
                context.countStep();
                @Nullable Object[] row = new Object[types.size()];
                for (int columnIndex : columnIndexes) {
                    row[columnIndex] = SqlValues.readValue(
                            types.get(columnIndex), batch.columns().get(columnIndex), rowIndex);
                }
                rowIndex++;
                return row;
            }

            @Override
            public void close() {
                batches.close();
            }
        };
    }

    public static @Nullable Object[] readRow(RowBatch batch, List<ColumnType> types, int rowIndex) {
        @Nullable Object[] row = new Object[types.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] = SqlValues.readValue(types.get(index), batch.columns().get(index), rowIndex);
        }
        return row;
    }

    /** Returns the first {@code types.size()} values of each row, cast to those types. */
    public static BatchIterator fromRows(RowCursor rows, List<ColumnType> types) {
        return new BatchIterator() {
            private boolean isFinished;

            @Override
            public @Nullable RowBatch readBatch() {
                RowBatchBuilder builder = new RowBatchBuilder(types);
                @Nullable Object[] values = new Object[types.size()];
                long sizeBytes = 0;
                while (!isFinished && builder.getRowCount() < MAX_BATCH_ROW_COUNT && sizeBytes < MAX_BATCH_BYTES) {
                    @Nullable Object[] row = rows.readRow();
                    if (row == null) {
                        isFinished = true;
                        break;
                    }
                    for (int index = 0; index < values.length; index++) {
                        Object value = row[index];
                        values[index] = value == null ? null : Casts.castValue(value, types.get(index));
                    }
                    builder.appendUpsert(values);
                    sizeBytes += SqlValues.estimateSizeBytes(values);
                }
                return builder.getRowCount() == 0 ? null : builder.build();
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /** Builds a column of {@code type} from values that the type holds exactly. */
    public static ColumnVector computeColumn(ColumnType type, int rowCount, IntFunction<@Nullable Object> getValue) {
        RowBatchBuilder builder = new RowBatchBuilder(List.of(type), rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            builder.appendValues(Collections.singletonList(getValue.apply(rowIndex)), false);
        }
        return builder.build().columns().getFirst();
    }
}
