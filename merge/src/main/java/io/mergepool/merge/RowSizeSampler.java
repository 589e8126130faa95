package io.mergepool.merge;

import com.google.common.collect.Lists;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Samples the rows of one output file at equal distances in bytes, so that the fraction of sampled rows that are dead
 * estimates the fraction of dead bytes. A file whose rows have similar sizes needs no sample.
 */
final class RowSizeSampler {
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int FIXED_BYTES_PER_COLUMN = 4;

    /** Rows are similar if none is larger than this multiple of the mean. */
    private static final double MAX_SIMILAR_RATIO = 1.5;

    private final int fixedRowBytes;
    private List<Integer> sampledRows = new ArrayList<>();
    private long intervalBytes = 1;
    private long totalBytes;
    private int totalRowCount;
    private long maxRowBytes;

    /** What each row of the current batch has in the columns whose values are similar. */
    private long commonRowBytes;

    /** What each row of the current batch has in the other columns; null if there are none. */
    private long @Nullable [] extraRowBytes;

    RowSizeSampler(int columnCount) {
        fixedRowBytes = FIXED_BYTES_PER_COLUMN * columnCount;
        commonRowBytes = fixedRowBytes;
    }

    /** Adds a column of byte strings to the batch of the rows at {@code selection[start, start + rowCount)}. */
    void addColumn(ColumnBuffer column, int[] selection, int start, int rowCount) {
        if (column.getDictionary() != null) {
            return;
        }
        long[] slices = column.getValues();
        long columnBytes = 0;
        int maxLength = 0;
        for (int index = 0; index < column.getValueCount(); index++) {
            columnBytes += ColumnBuffer.getSliceLength(slices[index]);
            maxLength = Math.max(maxLength, ColumnBuffer.getSliceLength(slices[index]));
        }
        long meanLength = columnBytes / column.getRowCount();
        if (fixedRowBytes + maxLength <= MAX_SIMILAR_RATIO * (double) (fixedRowBytes + meanLength)) {
            commonRowBytes += meanLength;
            return;
        }
        int[] lengths = new int[column.getRowCount()];
        column.addLengths(lengths, 0);
        if (extraRowBytes == null) {
            extraRowBytes = new long[rowCount];
        }
        for (int index = 0; index < rowCount; index++) {
            extraRowBytes[index] += lengths[selection[start + index]];
        }
    }

    void endBatch(int rowCount) {
        if (extraRowBytes == null) {
            addRows(rowCount, commonRowBytes);
        } else {
            for (long extraBytes : extraRowBytes) {
                addRows(1, commonRowBytes + extraBytes);
            }
        }
        commonRowBytes = fixedRowBytes;
        extraRowBytes = null;
    }

    private void addRows(int rowCount, long rowBytes) {
        long endBytes = totalBytes + rowCount * rowBytes;
        while ((sampledRows.size() + 1) * intervalBytes <= endBytes) {
            long byteIndex = (sampledRows.size() + 1) * intervalBytes - 1;
            sampledRows.add(totalRowCount + (int) ((byteIndex - totalBytes) / rowBytes));
            if (sampledRows.size() == MAX_SAMPLE_COUNT) {
                sampledRows = new ArrayList<>(Lists.transform(Lists.partition(sampledRows, 2), List::getLast));
                intervalBytes *= 2;
            }
        }
        totalBytes = endBytes;
        totalRowCount += rowCount;
        maxRowBytes = Math.max(maxRowBytes, rowBytes);
    }

    /** Returns ascending row indexes, in which a large row may be repeated, or none if the rows are similar. */
    List<Integer> getSampledRows() {
        return (double) maxRowBytes > MAX_SIMILAR_RATIO * (double) totalBytes / totalRowCount ? sampledRows : List.of();
    }
}
