package io.mergepool.frontend.statement;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.query.evaluator.RowEvaluator;
import io.mergepool.query.expression.Expression;
import java.util.List;
import java.util.function.LongConsumer;

/** Keeps a mutation's condition compiled between batches, because its IN lists may be long. For one thread at a time. */
final class CompiledCondition {
    /**
     * No reservation covers the buffers between batches, so they are dropped above this multiple of the encoded size.
     * Compiling again then costs about as much as filling them.
     */
    private static final int MAX_BUFFER_RATIO = 8;

    private final List<ColumnType> types;
    private final Expression condition;
    private final long maxRetainedBytes;
    private RowEvaluator evaluator;
    private LongConsumer reserveBytes = _ -> {};
    private long bufferBytes;

    CompiledCondition(List<ColumnType> types, Expression condition, long encodedBytes) {
        this.types = types;
        this.condition = condition;
        this.maxRetainedBytes = MAX_BUFFER_RATIO * encodedBytes;
        this.evaluator = new RowEvaluator(types, this::reserveBuffer);
    }

    /** Like {@link RowEvaluator#selectRows}. {@code reserveBytes} receives the size of both retained and new buffers. */
    int[] selectRows(RowBatch rows, LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        boolean isRetained = false;
        try {
            reserveBytes.accept(bufferBytes);
            int[] matches = evaluator.selectRows(condition, rows);
            isRetained = bufferBytes <= maxRetainedBytes;
            return matches;
        } finally {
            if (!isRetained) {
                evaluator = new RowEvaluator(types, this::reserveBuffer);
                bufferBytes = 0;
            }
        }
    }

    private void reserveBuffer(long sizeBytes) {
        reserveBytes.accept(sizeBytes);
        bufferBytes += sizeBytes;
    }
}
