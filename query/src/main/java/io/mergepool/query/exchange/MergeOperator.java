package io.mergepool.query.exchange;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowCollector;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.RowComparator;
import io.mergepool.storage.scan.InterleavedRows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Merges the coordinator's sorted rows with those that the other nodes send. */
public final class MergeOperator implements Operator {
    /** Learns that the merge needed a further row from a node that had no more than {@code rowCount}. */
    public interface InputListener {
        void handleExhaustion(int nodeIndex, long rowCount);
    }

    private static final class Cursor {
        final int nodeIndex;
        RowBatch batch = new RowBatch(0, List.of(), null);
        IntFunction<ColumnVector> columns = batch.columns()::get;
        int rowIndex;
        long totalRowCount;
        long averageRowBytes;

        /** The index of the batch among the sources of the output batch, or -1. */
        int sourceIndex;

        Cursor(int nodeIndex) {
            this.nodeIndex = nodeIndex;
        }
    }

    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final RowCollector localRows;
    private final Inbox inbox;
    private final InputListener listener;
    private final Worker worker;
    private final Batch output;
    private final PriorityQueue<Cursor> cursors;
    private final Queue<Cursor> emptyCursors = new ArrayDeque<>();
    private long remainingRowCount;
    private long reservedOutputBytes;

    MergeOperator(
            Pipeline rows,
            Inbox inbox,
            int nodeCount,
            RowComparator comparator,
            long rowLimit,
            InputListener listener,
            Worker worker) {
        this.localRows = new RowCollector(rows, worker);
        this.inbox = inbox;
        this.listener = listener;
        this.worker = worker;
        this.output = worker.createBatch(rows.types());
        this.cursors = new PriorityQueue<>(
                (left, right) -> comparator.compareRows(left.columns, left.rowIndex, right.columns, right.rowIndex));
        this.remainingRowCount = rowLimit;
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            emptyCursors.add(new Cursor(nodeIndex));
        }
    }

    @Override
    public @Nullable Batch readBatch() {
        if (remainingRowCount > 0 && !emptyCursors.isEmpty()) {
            refillCursor(emptyCursors.element());
            return Batch.EMPTY;
        }
        cursors.forEach(cursor -> cursor.sourceIndex = -1);
        InterleavedRows rows = new InterleavedRows();
        long sizeBytes = 0;
        for (;
                remainingRowCount > 0
                        && emptyCursors.isEmpty()
                        && !cursors.isEmpty()
                        && rows.getRowCount() < Batch.MAX_ROW_COUNT
                        && sizeBytes < MAX_BATCH_BYTES;
                remainingRowCount--) {
            Cursor cursor = cursors.remove();
            cursor.sourceIndex = cursor.sourceIndex < 0 ? rows.addSource(cursor.columns) : cursor.sourceIndex;
            rows.addRow(cursor.sourceIndex, cursor.rowIndex++);
            sizeBytes += cursor.averageRowBytes;
            (cursor.rowIndex < cursor.batch.rowCount() ? cursors : emptyCursors).add(cursor);
        }
        worker.getReservation().accept(Math.max(0, sizeBytes - reservedOutputBytes));
        reservedOutputBytes = Math.max(reservedOutputBytes, sizeBytes);
        RowBatch batch = rows.buildBatch(output.getTypes().size());
        return batch != null ? output.wrapImmutableRows(batch) : null;
    }

    private void refillCursor(Cursor cursor) {
        boolean isLocal = cursor.nodeIndex == Mailboxes.COORDINATOR;
        if (isLocal ? localRows.isFinished() : inbox.isExhausted(cursor.nodeIndex)) {
            listener.handleExhaustion(cursor.nodeIndex, cursor.totalRowCount);
            emptyCursors.remove();
            return;
        }
        RowBatch batch = isLocal ? localRows.pollRows() : inbox.pollRows(cursor.nodeIndex);
        if (batch != null) {
            cursor.batch = batch;
            cursor.columns = batch.columns()::get;
            cursor.rowIndex = 0;
            cursor.totalRowCount += batch.rowCount();
            cursor.averageRowBytes = RowBatches.estimateSizeBytes(batch) / batch.rowCount();
            cursors.add(emptyCursors.remove());
        } else if (!isLocal) {
            inbox.suspendWorker(worker, cursor.nodeIndex);
        }
    }
}
