package io.mergepool.format.batch;

import io.mergepool.format.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in columnar form. A write batch has every column of its table, and its rows apply in order.
 *
 * @param tombstones one flag per row, or null if no row is a tombstone; always null in a query result
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowBatch(int rowCount, List<ColumnVector> columns, boolean @Nullable [] tombstones) {
    public boolean isTombstone(int rowIndex) {
        return tombstones != null && tombstones[rowIndex];
    }
}
