package io.mergepool.storage.scan;

import com.google.common.base.Preconditions;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import org.jspecify.annotations.Nullable;

/** A scan result that applies the row limit and closes its inputs at its end. */
abstract class ResultIterator implements BatchIterator {
    static final int TARGET_BATCH_ROW_COUNT = 4096;
    static final int TARGET_BATCH_BYTES = 1 << 20;

    private final Runnable closeInputs;
    private long remainingRowCount;
    private boolean isClosed;

    /** @param rowLimit 0 for no limit */
    ResultIterator(long rowLimit, Runnable closeInputs) {
        this.remainingRowCount = rowLimit == 0 ? Long.MAX_VALUE : rowLimit;
        this.closeInputs = closeInputs;
    }

    /** Returns the next batch, or null at the end. Rows beyond {@code maxRowCount} are discarded. */
    abstract @Nullable RowBatch computeBatch(long maxRowCount);

    @Override
    public final @Nullable RowBatch readBatch() {
        if (remainingRowCount == 0) {
            return null;
        }
        Preconditions.checkState(!isClosed, "The scan is closed");
        RowBatch batch = computeBatch(remainingRowCount);
        if (batch != null && batch.rowCount() > remainingRowCount) {
            batch = RowBatches.sliceRows(batch, 0, (int) remainingRowCount);
        }
        remainingRowCount = batch == null ? 0 : remainingRowCount - batch.rowCount();
        if (remainingRowCount == 0) {
            close();
        }
        return batch;
    }

    @Override
    public final void close() {
        if (!isClosed) {
            isClosed = true;
            closeInputs.run();
        }
    }
}
