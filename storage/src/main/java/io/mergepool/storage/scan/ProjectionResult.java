package io.mergepool.storage.scan;

import com.google.common.collect.Iterators;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.ScanRequest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the selected rows of windows to batches. */
final class ProjectionResult extends ResultIterator {
    private final Iterator<RowWindow> windows;
    private final List<Integer> columnIndexes;

    ProjectionResult(Iterator<RowWindow> windows, ScanRequest request, Runnable closeInputs) {
        super(request.getRowLimit(), closeInputs);
        this.windows = Iterators.filter(windows, window -> window.selectedCount > 0);
        this.columnIndexes = request.getColumnIndexesList();
    }

    @Override
    @Nullable
    RowBatch computeBatch(long maxRowCount) {
        List<RowBatch> parts = new ArrayList<>();
        long rowCount = 0;
        long sizeBytes = 0;
        while (rowCount < Math.min(maxRowCount, TARGET_BATCH_ROW_COUNT / 4)
                && sizeBytes < TARGET_BATCH_BYTES
                && windows.hasNext()) {
            RowWindow window = windows.next();
            int count = (int) Math.min(window.selectedCount, maxRowCount - rowCount);
            List<ColumnVector> columns = new ArrayList<>(columnIndexes.size());
            for (int columnIndex : columnIndexes) {
                columns.add(copyRows(window.readColumn(columnIndex), count));
            }
            parts.add(new RowBatch(count, columns, null));
            rowCount += count;
            sizeBytes += RowBatches.estimateSizeBytes(parts.getLast());
        }
        return parts.isEmpty() ? null : RowBatches.concatenate(parts);
    }

    /** The result shares no array with {@code source}, whose buffers are reused or still being appended to. */
    private static ColumnVector copyRows(ColumnVector source, int count) {
        ColumnBuilder builder = new ColumnBuilder(source instanceof BytesVector, count);
        builder.appendRange(source, 0, count);
        return builder.build();
    }
}
