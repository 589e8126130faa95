package io.mergepool.storage.scan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import io.mergepool.format.batch.RowBatch;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Returns the groups of an aggregation, which it computes on the first read. */
final class AggregationResult extends ResultIterator {
    private final Supplier<Iterator<RowBatch>> batches;

    AggregationResult(Supplier<Aggregator> aggregate, Runnable closeInputs) {
        super(0, closeInputs);
        this.batches = Suppliers.memoize(() -> aggregate.get().readBatches());
    }

    @Override
    @Nullable
    RowBatch computeBatch(long maxRowCount) {
        return Iterators.getNext(batches.get(), null);
    }
}
