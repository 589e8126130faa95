package io.mergepool.query.scan;

import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.RowBlock;
import io.mergepool.storage.scan.RowWindow;
import io.mergepool.storage.scan.ScanContext;
import io.mergepool.storage.scan.ScanSplit;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents the windows of one split as batches. After the end, it can start on another. */
public final class WindowReader implements Operator {
    private final ScanContext context;
    private final List<Integer> columnIndexes;
    private final Batch batch;
    private Iterator<RowWindow> windows = Collections.emptyIterator();

    WindowReader(ScanContext context, List<Integer> columnIndexes, Batch batch) {
        this.context = context;
        this.columnIndexes = columnIndexes;
        this.batch = batch;
    }

    public void startSplit(ScanSplit split) {
        windows = split.readWindows(context);
    }

    /** Starts on {@code ascendingRows} of a block, whether they are visible or not. */
    public void startRows(RowBlock block, int[] ascendingRows) {
        windows = block.readRows(ascendingRows, context);
    }

    /** Skips the remaining windows. */
    public void endSplit() {
        windows = Collections.emptyIterator();
    }

    @Override
    public @Nullable Batch readBatch() {
        if (!windows.hasNext()) {
            return null;
        }
        RowWindow window = windows.next();
        batch.setRowCount(window.getRowCount());
        for (int index = 0; index < columnIndexes.size() && window.getRowCount() > 0; index++) {
            batch.setPage(index, window.getPage(columnIndexes.get(index)), window.selection);
        }
        return batch;
    }
}
