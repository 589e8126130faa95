package io.mergepool.query.pipeline;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.query.evaluator.TextVolume;
import io.mergepool.query.evaluator.VectorCompiler;
import io.mergepool.query.evaluator.VectorExpression;
import io.mergepool.query.evaluator.VectorPredicate;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The operators that keep no rows: filter, projection and limit. */
public final class StreamingOperators {
    private StreamingOperators() {}

    public static Operator createFilter(Operator input, Worker worker, List<ColumnType> types, Expression condition) {
        VectorPredicate predicate = new VectorCompiler(worker.getReservation()).compilePredicate(condition);
        ScanBuffers buffers = worker.createBuffers();
        Batch output = worker.createBatch(types);
        return (TextVolume.hasTextCall(condition) ? new TextSlicer(input, List.of(condition), worker) : input)
                .mapBatches(batch -> {
                    int[] rows = buffers.getSelection(batch.getRowCount());
                    int count = predicate.selectRows(batch, Batch.ALL_ROWS, batch.getRowCount(), rows);
                    return count == batch.getRowCount() ? batch : output.selectRows(batch, rows, count);
                });
    }

    public static Operator createProjection(
            Operator input, Worker worker, List<ColumnType> types, List<Expression> expressions) {
        VectorCompiler compiler = new VectorCompiler(worker.getReservation());
        @Nullable VectorExpression[] kernels = new VectorExpression[expressions.size()];
        for (int index = 0; index < kernels.length; index++) {
            kernels[index] = expressions.get(index) instanceof Expression.ColumnReference
                    ? null
                    : compiler.compileExpression(expressions.get(index));
        }
        Batch output = worker.createBatch(types);
        List<Expression> computedText =
                expressions.stream().filter(TextVolume::hasTextCall).toList();
        return (computedText.isEmpty() ? input : new TextSlicer(input, computedText, worker)).mapBatches(batch -> {
            output.setRowCount(batch.getRowCount());
            for (int index = 0; index < kernels.length; index++) {
                VectorExpression kernel = kernels[index];
                if (kernel != null) {
                    output.setVector(index, kernel.evaluateRows(batch, Batch.ALL_ROWS, batch.getRowCount()));
                }
            }
            // Second, so that a column which an expression has gathered is not gathered again.
            for (int index = 0; index < kernels.length; index++) {
                if (expressions.get(index) instanceof Expression.ColumnReference column) {
                    output.shareColumn(index, batch, column.index());
                }
            }
            return output;
        });
    }

    /** Returns up to {@code rowLimit} rows after the first {@code offset}, counted over all workers. */
    public static Pipeline limitRows(Pipeline pipeline, long offset, long rowLimit) {
        long endRow = LongMath.saturatedAdd(offset, rowLimit);
        AtomicLong readRowCount = new AtomicLong();
        return pipeline.addOperator(pipeline.types(), (input, worker) -> {
            Batch output = worker.createBatch(pipeline.types());
            Operator slices = input.mapBatches(batch -> {
                int count = batch.getRowCount();
                long firstRow = readRowCount.getAndAdd(count);
                int start = Math.clamp(offset - firstRow, 0, count);
                int end = Math.clamp(endRow - firstRow, 0, count);
                return end - start == count
                        ? batch
                        : output.selectRows(batch, Arrays.copyOfRange(Batch.ALL_ROWS, start, end), end - start);
            });
            return () -> readRowCount.get() >= endRow ? null : slices.readBatch();
        });
    }
}
