package io.mergepool.query.pipeline;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.RowBuffer;
import org.jspecify.annotations.Nullable;

/** Combines and cuts the batches of an operator into copies of the size of a message. */
public final class RowCollector {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Operator input;
    private final RowBuffer buffer;
    private Batch batch = Batch.EMPTY;
    private int nextRow;
    private boolean isFinished;

    /** Rows that need no copy. They wait for the next step, so that the last rows arrive together with the end. */
    private @Nullable RowBatch heldRows;

    public RowCollector(Pipeline pipeline, Worker worker) {
        this.input = pipeline.createOperator(worker);
        this.buffer = new RowBuffer(pipeline.types(), Batch.MAX_ROW_COUNT, MAX_BATCH_BYTES, worker.getReservation());
    }

    public boolean isFinished() {
        return isFinished;
    }

    /** Does one step, and returns the rows if they fill a batch or are the last. */
    public @Nullable RowBatch pollRows() {
        if (nextRow == batch.getRowCount()) {
            Batch nextBatch = input.readBatch();
            isFinished = nextBatch == null;
            batch = nextBatch == null ? Batch.EMPTY : nextBatch;
            nextRow = 0;
        }
        RowBatch rows = heldRows;
        if (rows != null && (isFinished || batch.getRowCount() > 0)) {
            heldRows = null;
            return rows;
        }
        rows = nextRow == 0 && buffer.getRowCount() == 0 && batch.getRowCount() > 0 ? batch.findImmutableRows() : null;
        if (rows != null && RowBatches.estimateSizeBytes(rows) <= 2 * MAX_BATCH_BYTES) {
            heldRows = rows;
            nextRow = batch.getRowCount();
        } else if (nextRow < batch.getRowCount()) {
            nextRow = buffer.appendRows(batch, Batch.ALL_ROWS, nextRow, batch.getRowCount());
        }
        return buffer.isFull() || (isFinished && buffer.getRowCount() > 0) ? buffer.takeRows() : null;
    }
}
