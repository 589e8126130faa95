package io.mergepool.query.pipeline;

import io.mergepool.format.batch.RowBatch;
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
        if (nextRow < batch.getRowCount()) {
            nextRow = buffer.appendRows(batch, Batch.ALL_ROWS, nextRow, batch.getRowCount());
        }
        return buffer.isFull() || (isFinished && buffer.getRowCount() > 0) ? buffer.takeRows() : null;
    }
}
