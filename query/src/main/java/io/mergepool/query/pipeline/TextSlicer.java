package io.mergepool.query.pipeline;

import io.mergepool.query.evaluator.TextVolume;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts batches to as many rows as {@link TextVolume} allows, so that each step of a task stays short. */
final class TextSlicer implements Operator {
    private final Operator input;
    private final Worker worker;
    private final TextVolume volume;
    private Batch batch = Batch.EMPTY;
    private @Nullable Batch slice;
    private int nextRow;
    private int sliceRowCount;

    TextSlicer(Operator input, List<Expression> expressions, Worker worker) {
        this.input = input;
        this.worker = worker;
        this.volume = new TextVolume(expressions);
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
            sliceRowCount = volume.computeSliceRowCount(batch);
        }
        int start = nextRow;
        nextRow = Math.min(batch.getRowCount(), start + sliceRowCount);
        if (sliceRowCount == batch.getRowCount()) {
            return batch;
        }
        slice = slice == null ? worker.createBatch(batch.getTypes()) : slice;
        return slice.selectRows(batch, Arrays.copyOfRange(Batch.ALL_ROWS, start, nextRow), nextRow - start);
    }
}
