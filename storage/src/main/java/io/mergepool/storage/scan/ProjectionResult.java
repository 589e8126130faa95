package io.mergepool.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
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
    /** A window with more text than this is copied in parts. The columns get equal shares of it. */
    private static final int MAX_PART_BYTES = 8 << 20;

    private final PeekingIterator<RowWindow> windows;
    private final List<Integer> columnIndexes;

    /** The rows of the next window that have been copied. */
    private int copiedRowCount;

    ProjectionResult(Iterator<RowWindow> windows, ScanRequest request, Runnable closeInputs) {
        super(request.getRowLimit(), closeInputs);
        this.windows = Iterators.peekingIterator(Iterators.filter(windows, window -> window.selectedCount > 0));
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
            parts.add(copyPart(maxRowCount - rowCount));
            rowCount += parts.getLast().rowCount();
            sizeBytes += RowBatches.estimateSizeBytes(parts.getLast());
        }
        return parts.isEmpty() ? null : RowBatches.concatenate(parts);
    }

    /** The result shares no array with the window, whose buffers are reused or still being appended to. */
    private RowBatch copyPart(long maxRowCount) {
        RowWindow window = requireNonNull(windows.peek());
        int count = (int) Math.min(window.selectedCount - copiedRowCount, maxRowCount);
        List<ColumnVector> columns = new ArrayList<>(columnIndexes.size());
        for (int columnIndex : columnIndexes) {
            ColumnVector source = window.readColumn(columnIndex);
            count = source instanceof BytesVector strings ? limitRowCount(strings, count) : count;
            ColumnBuilder builder = new ColumnBuilder(source instanceof BytesVector, count);
            builder.appendRange(source, copiedRowCount, count);
            columns.add(builder.build());
        }
        copiedRowCount += count;
        if (copiedRowCount == window.selectedCount) {
            copiedRowCount = 0;
            windows.next();
        }
        return new RowBatch(count, columns, null);
    }

    /** Returns at least 1. */
    private int limitRowCount(BytesVector strings, int maxCount) {
        long remainingBytes = MAX_PART_BYTES / columnIndexes.size();
        int count = 0;
        for (int row = copiedRowCount; count < maxCount && remainingBytes > 0; row++, count++) {
            remainingBytes -= strings.isNull(row) ? 0 : strings.getEnd(row) - strings.getStart(row);
        }
        return count;
    }
}
