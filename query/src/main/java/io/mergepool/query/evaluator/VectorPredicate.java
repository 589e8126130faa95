package io.mergepool.query.evaluator;

import io.mergepool.query.vector.Batch;

/** A compiled condition with its buffers. For one thread at a time. */
public interface VectorPredicate {
    /**
     * Stores in {@code target}, in order, those of {@code rows[0, count)} for which the condition is true, and returns
     * their number.
     *
     * @param rows strictly ascending; may be the same array as target
     * @param count positive
     */
    int selectRows(Batch batch, int[] rows, int count, int[] target);
}
