package io.mergepool.storage.column;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.scan.ScanBuffers;
import org.jspecify.annotations.Nullable;

/** A column page that is a plain vector. */
public record VectorColumn(ColumnVector vector) implements ColumnPage {
    @Override
    public ColumnVector gatherRows(int[] rowIndexes, int count, ScanBuffers buffers) {
        boolean[] nulls = gatherNulls(rowIndexes, count, buffers);
        if (vector instanceof BytesVector strings) {
            int[] sourceCodes = strings.codes();
            int[] codes = buffers.getCodes(count);
            for (int index = 0; index < count; index++) {
                codes[index] = sourceCodes == null ? rowIndexes[index] : sourceCodes[rowIndexes[index]];
            }
            return new BytesVector(strings.data(), strings.offsets(), codes, nulls);
        }
        long[] sourceValues = ((LongVector) vector).values();
        long[] values = buffers.getValues(count);
        for (int index = 0; index < count; index++) {
            values[index] = sourceValues[rowIndexes[index]];
        }
        return new LongVector(values, nulls);
    }

    private boolean @Nullable [] gatherNulls(int[] rowIndexes, int count, ScanBuffers buffers) {
        boolean[] sourceNulls = vector.nulls();
        if (sourceNulls == null) {
            return null;
        }
        boolean[] nulls = buffers.getNulls(count);
        for (int index = 0; index < count; index++) {
            nulls[index] = sourceNulls[rowIndexes[index]];
        }
        return nulls;
    }

    @Override
    public void appendValue(int rowIndex, ColumnBuilder target) {
        target.appendValue(vector, rowIndex);
    }
}
