package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.vector.Batch;

/** A compiled expression with its buffers. For one thread at a time. */
public interface VectorExpression {
    /**
     * Returns a vector whose row {@code i} is the value for row {@code rows[i]} of {@code batch}. It is valid until the
     * next call, and may hold wide decimals in longs.
     *
     * @param rows strictly ascending
     * @param count positive
     */
    ColumnVector evaluateRows(Batch batch, int[] rows, int count);
}
