package io.mergepool.query.evaluator;

import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.PackedColumn;

/** IS NULL or IS NOT NULL. */
record NullTest(boolean keepsNulls) implements ValueTest {
    @Override
    public int selectRows(ColumnVector values, int[] rows, int count, int[] target) {
        return Selections.selectByFlags(values.nulls(), keepsNulls, rows, count, target);
    }

    @Override
    public boolean tryFilterBits(PackedColumn column, long[] rowBits) {
        column.filterNulls(keepsNulls, rowBits);
        return true;
    }

    @Override
    public ValueTest.Coverage evaluateStatistics(ColumnStatistics statistics, int rowCount) {
        if (statistics.nullCount() != 0 && statistics.nullCount() != rowCount) {
            return Coverage.SOME;
        }
        return (statistics.nullCount() > 0) == keepsNulls ? Coverage.ALL : Coverage.NONE;
    }
}
