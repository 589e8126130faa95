package io.mergepool.query.value;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.ColumnVector;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts between streams of batches and streams of rows. */
public final class Batches {
    private static final int MAX_BATCH_ROW_COUNT = 4096;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private Batches() {}

    public static @Nullable Object[] readRow(RowBatch batch, List<ColumnType> types, int rowIndex) {
        @Nullable Object[] row = new Object[types.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] = SqlValues.readValue(types.get(index), batch.columns().get(index), rowIndex);
        }
        return row;
    }

    /** Returns batches of {@code rows}, whose values {@code types} hold exactly. */
    public static BatchIterator fromRows(Iterator<@Nullable Object[]> rows, List<ColumnType> types) {
        return new BatchIterator() {

            @Override
            public @Nullable RowBatch readBatch() {
                RowBatchBuilder builder = new RowBatchBuilder(types);

                long sizeBytes = 0;
                while (rows.hasNext() && builder.getRowCount() < MAX_BATCH_ROW_COUNT && sizeBytes < MAX_BATCH_BYTES) {
                    @Nullable Object[] values = rows.next();
                    builder.appendUpsert(values);
                    sizeBytes += SqlValues.estimateSizeBytes(values);
                }
                return builder.getRowCount() == 0 ? null : builder.build();
            }

            @Override
            public void close() {}
        };
    }

    /** Builds a column of {@code type} from values that the type holds exactly. */
    public static ColumnVector computeColumn(ColumnType type, int rowCount, IntFunction<@Nullable Object> getValue) {
        return computeColumn(type, rowCount, getValue, _ -> {});
    }

    /** @param reserveBytes receives the size of the column's arrays before their allocation, and may throw */
    public static ColumnVector computeColumn(
            ColumnType type, int rowCount, IntFunction<@Nullable Object> getValue, LongConsumer reserveBytes) {
        RowBatchBuilder builder = new RowBatchBuilder(List.of(type), rowCount, reserveBytes);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            builder.appendValues(Collections.singletonList(getValue.apply(rowIndex)), false);
        }
        return builder.build().columns().getFirst();
    }
}
