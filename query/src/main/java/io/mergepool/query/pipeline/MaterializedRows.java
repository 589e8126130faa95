package io.mergepool.query.pipeline;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies of all batches of a pipeline. They keep their order if the pipeline has one. */
public record MaterializedRows(List<ColumnType> types, List<RowBatch> batches, MemoryReservation memory) {
    private static final int VECTOR_OVERHEAD_BYTES = 96;

    public static MaterializedRows collectRows(Pipeline pipeline, TaskGroup tasks) {
        MaterializedRows rows = new MaterializedRows(
                pipeline.types(), new ArrayList<>(), tasks.getMemory().createChild());
        pipeline.drainRows(tasks, _ -> rows::addBatch);
        return rows;
    }

    private void addBatch(Batch batch) {
        int count = batch.getRowCount();
        memory.reserveBytes((1L + types.size()) * VECTOR_OVERHEAD_BYTES);
        RowBatch rows = batch.findImmutableRows();
        if (rows != null && isContiguous(rows)) {
            memory.reserveBytes(RowBatches.estimateSizeBytes(rows) + (long) count * types.size());
            synchronized (batches) {
                batches.add(rows);
            }
            return;
        }
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            columns.add(copyColumn(types.get(columnIndex), batch.getColumn(columnIndex), count));
        }
        synchronized (batches) {
            batches.add(new RowBatch(count, columns, null));
        }
    }

    /** Returns whether all byte strings lie one after another from offset 0. */
    private static boolean isContiguous(RowBatch rows) {
        for (ColumnVector column : rows.columns()) {
            if (column instanceof BytesVector strings && (strings.codes() != null || strings.offsets()[0] != 0)) {
                return false;
            }
        }
        return true;
    }

    private ColumnVector copyColumn(ColumnType type, ColumnVector column, int count) {
        boolean[] flags = column.nulls();
        boolean[] nulls = flags != null ? Arrays.copyOf(flags, count) : null;
        if (column instanceof LongVector longs) {
            memory.reserveBytes((Long.BYTES + (nulls == null ? 0L : 1L)) * count);
            return new LongVector(Arrays.copyOf(longs.values(), count), nulls);
        }
        BytesVector strings = (BytesVector) column;
        long dictionaryBytes = strings.data().length + (long) Integer.BYTES * strings.offsets().length;
        int[] codes = strings.codes();
        if (codes != null && strings.offsets().length <= count / 2 && dictionaryBytes <= 32L * count) {
            memory.reserveBytes(dictionaryBytes + (Integer.BYTES + 1L) * count);
            return new BytesVector(strings.data(), strings.offsets(), Arrays.copyOf(codes, count), nulls);
        }
        ColumnAppender copy = new ColumnAppender(type, memory::reserveBytes);
        copy.appendRows(strings, Batch.ALL_ROWS, 0, count);
        return copy.getVector();
    }

    public long countRows() {
        return batches.stream().mapToLong(RowBatch::rowCount).sum();
    }

    /** Returns the rows for their last use, after which their memory is released. */
    public Pipeline releaseToPipeline(int maxWorkerCount) {
        return Pipeline.fromBatches(types, batches, maxWorkerCount).addCloseAction(this::releaseRows);
    }

    public void releaseRows() {
        batches.clear();
        memory.close();
    }
}
