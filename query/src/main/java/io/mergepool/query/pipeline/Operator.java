package io.mergepool.query.pipeline;

import io.mergepool.query.vector.Batch;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One worker's instance of a step of a {@link Pipeline}. */
public interface Operator {
    /**
     * Does a bounded amount of work and returns rows that are valid until the next call, or null at the end. The batch
     * may be empty, as it always is when the operator has suspended its worker.
     */
    @Nullable
    Batch readBatch();

    /** Returns an operator that applies {@code function} to each batch that has a row. */
    default Operator mapBatches(UnaryOperator<Batch> function) {
        return () -> {
            Batch batch = readBatch();
            return batch == null || batch.getRowCount() == 0 ? batch : function.apply(batch);
        };
    }
}
