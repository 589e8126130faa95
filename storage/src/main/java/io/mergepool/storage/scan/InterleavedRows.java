package io.mergepool.storage.scan;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of a batch that is merged from several sources. It is built one column at a time. */
public final class InterleavedRows {
    private final List<IntFunction<ColumnVector>> sources = new ArrayList<>();
    private int[] sourceIndexes = new int[64];
    private int[] rowIndexes = new int[64];
    private int rowCount;

    /**
     * Returns the index of the new source.
     *
     * @param columns gives the vector for a position in the batch, and is called after the last row was added
     */
    public int addSource(IntFunction<ColumnVector> columns) {
        sources.add(columns);
        return sources.size() - 1;
    }

    public void addRow(int sourceIndex, int rowIndex) {
        if (rowCount == rowIndexes.length) {
            sourceIndexes = Arrays.copyOf(sourceIndexes, 4 * rowCount);
            rowIndexes = Arrays.copyOf(rowIndexes, 4 * rowCount);
        }
        sourceIndexes[rowCount] = sourceIndex;
        rowIndexes[rowCount++] = rowIndex;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns null if there is no row. */
    @Nullable
    public RowBatch buildBatch(int columnCount) {
        if (rowCount == 0) {
            return null;
        }
        List<ColumnVector> columns = new ArrayList<>(columnCount);
        ColumnVector[] vectors = new ColumnVector[sources.size()];
        for (int position = 0; position < columnCount; position++) {
            boolean mayHaveNulls = false;
            for (int sourceIndex = 0; sourceIndex < vectors.length; sourceIndex++) {
                vectors[sourceIndex] = sources.get(sourceIndex).apply(position);
                mayHaveNulls |= vectors[sourceIndex].nulls() != null;
            }
            boolean[] nulls = mayHaveNulls ? interleaveNulls(vectors) : null;
            columns.add(
                    vectors[0] instanceof LongVector
                            ? interleaveLongs(vectors, nulls)
                            : interleaveBytes(vectors, nulls));
        }
        return new RowBatch(rowCount, columns, null);
    }

    private boolean @Nullable [] interleaveNulls(ColumnVector[] vectors) {
        boolean[] nulls = new boolean[rowCount];
        boolean hasNull = false;
        for (int index = 0; index < rowCount; index++) {
            nulls[index] = vectors[sourceIndexes[index]].isNull(rowIndexes[index]);
            hasNull |= nulls[index];
        }
        return hasNull ? nulls : null;
    }

    private LongVector interleaveLongs(ColumnVector[] vectors, boolean @Nullable [] nulls) {
        long[] values = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            values[index] = ((LongVector) vectors[sourceIndexes[index]]).values()[rowIndexes[index]];
        }
        return new LongVector(values, nulls);
    }

    private BytesVector interleaveBytes(ColumnVector[] vectors, boolean @Nullable [] nulls) {
        int[] offsets = new int[rowCount + 1];
        for (int index = 0; index < rowCount; index++) {
            BytesVector source = (BytesVector) vectors[sourceIndexes[index]];
            boolean isNull = nulls != null && nulls[index];
            int length = isNull ? 0 : source.getEnd(rowIndexes[index]) - source.getStart(rowIndexes[index]);
            offsets[index + 1] = Math.addExact(offsets[index], length);
        }
        byte[] data = new byte[offsets[rowCount]];
        for (int index = 0; index < rowCount; index++) {
            int length = offsets[index + 1] - offsets[index];
            if (length > 0) {
                BytesVector source = (BytesVector) vectors[sourceIndexes[index]];
                System.arraycopy(source.data(), source.getStart(rowIndexes[index]), data, offsets[index], length);
            }
        }
        return new BytesVector(data, offsets, null, nulls);
    }
}
