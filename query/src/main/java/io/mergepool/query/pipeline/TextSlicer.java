package io.mergepool.query.pipeline;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Cuts batches so that the text which expressions read stays small. A dictionary or a constant can give every row of a
 * batch a long value at no cost, until a function copies it.
 */
final class TextSlicer implements Operator {
    private static final int TARGET_TEXT_BYTES = 512 << 10;

    private final Operator input;
    private final Worker worker;
    private final Set<Integer> textColumnIndexes = new TreeSet<>();
    private long constantLength;
    private Batch batch = Batch.EMPTY;
    private @Nullable Batch slice;
    private int nextRow;
    private int sliceRowCount;

    TextSlicer(Operator input, List<Expression> expressions, Worker worker) {
        this.input = input;
        this.worker = worker;
        expressions.forEach(this::addText);
    }

    private void addText(Expression expression) {
        if (expression instanceof Expression.Call call) {
            call.arguments().forEach(this::addText);
        } else if (expression instanceof Expression.Constant constant && constant.value() instanceof String text) {
            constantLength = Math.max(constantLength, text.length());
        } else if (expression instanceof Expression.ColumnReference column
                && column.type().kind() == TypeKind.VARCHAR) {
            textColumnIndexes.add(column.index());
        }
    }

    @Override
    public @Nullable Batch readBatch() {
        if (nextRow == batch.getRowCount()) {
            Batch nextBatch = input.readBatch();
            batch = Objects.requireNonNullElse(nextBatch, Batch.EMPTY);
            nextRow = 0;
            if (batch.getRowCount() == 0) {
                return nextBatch;
            }
            sliceRowCount = Math.clamp(
                    (long) TARGET_TEXT_BYTES * batch.getRowCount() / Math.max(1, countTextBytes()),
                    1,
                    batch.getRowCount());
        }
        int start = nextRow;
        nextRow = Math.min(batch.getRowCount(), start + sliceRowCount);
        if (sliceRowCount == batch.getRowCount()) {
            return batch;
        }
        slice = slice == null ? worker.createBatch(batch.getTypes()) : slice;
        return slice.selectRows(batch, Arrays.copyOfRange(Batch.ALL_ROWS, start, nextRow), nextRow - start);
    }

    private long countTextBytes() {
        List<ColumnVector> columns =
                textColumnIndexes.stream().map(batch::getColumn).toList();
        return constantLength * batch.getRowCount()
                + RowBatches.estimateSizeBytes(new RowBatch(batch.getRowCount(), columns, null));
    }
}
