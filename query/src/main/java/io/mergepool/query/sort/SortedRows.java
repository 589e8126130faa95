package io.mergepool.query.sort;

import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.pipeline.MaterializedRows;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * The rows of a pipeline, and their indexes in the order of sort keys.
 *
 * @param tiedKeyCounts by position, if requested: the number of leading keys in which the row equals the one before
 */
@SuppressWarnings("ArrayRecordComponent")
public record SortedRows(RowStore rows, int[] order, short[] tiedKeyCounts, MemoryReservation memory) {
    /** Adds computed columns to a batch that has the rows at the positions from {@code start} on. */
    public interface BatchExtender {
        void addColumns(Batch batch, int start);
    }

    /** Blocks until all rows are read and sorted. */
    public static SortedRows sortPipeline(Pipeline pipeline, List<SortKey> keys, boolean countsTies, TaskGroup tasks) {
        MemoryReservation memory = tasks.getMemory().createChild();
        RowStore rows = RowStore.concatenateRows(MaterializedRows.collectRows(pipeline, tasks), memory, tasks);
        memory.reserveBytes(countsTies ? (long) Short.BYTES * rows.rowCount() : 0);
        short[] tiedKeyCounts = new short[countsTies ? rows.rowCount() : 0];
        return new SortedRows(
                rows, RowSorter.sortRows(rows, keys, tiedKeyCounts, memory, tasks), tiedKeyCounts, memory);
    }

    /** Sets the leading columns of {@code target} to the rows at the positions [start, end). */
    public Batch selectRange(int start, int end, Batch target, ScanBuffers buffers) {
        int[] selection = buffers.getSelection(end - start);
        System.arraycopy(order, start, selection, 0, end - start);
        target.setRowCount(end - start);
        rows.selectRows(selection, target, 0);
        return target;
    }

    /** Returns the rows in order, and releases them afterwards. */
    public Pipeline releaseToPipeline() {
        return releaseToPipeline(rows.types(), 1, _ -> (_, _) -> {});
    }

    public Pipeline releaseToPipeline(
            List<ColumnType> types, int maxWorkerCount, Function<Worker, BatchExtender> extenderFactory) {
        AtomicInteger nextPosition = new AtomicInteger();
        return Pipeline.createSource(types, maxWorkerCount, order.length, worker -> {
                    Batch batch = worker.createBatch(types);
                    ScanBuffers buffers = worker.createBuffers();
                    BatchExtender extender = extenderFactory.apply(worker);
                    return () -> {
                        int start = nextPosition.getAndAdd(Batch.MAX_ROW_COUNT);
                        if (start >= order.length) {
                            return null;
                        }
                        extender.addColumns(
                                selectRange(start, Math.min(order.length, start + Batch.MAX_ROW_COUNT), batch, buffers),
                                start);
                        return batch;
                    };
                })
                .addCloseAction(memory::close);
    }
}
