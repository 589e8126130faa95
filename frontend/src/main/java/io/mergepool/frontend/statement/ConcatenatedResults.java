package io.mergepool.frontend.statement;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The batches of several results in order. It takes a result from {@code results} only after closing the previous one. */
final class ConcatenatedResults implements BatchIterator {
    private final Iterator<StartedResult> results;
    private @Nullable BatchIterator currentResult;

    record StartedResult(@Nullable RowBatch firstBatch, BatchIterator laterBatches) {}

    ConcatenatedResults(Iterator<StartedResult> results) {
        this.results = results;
    }

    /** Reads the first batch, which reports a plan of a dropped table. Closes {@code batches} if that fails. */
    static StartedResult startResult(BatchIterator batches) {
        try {
            return new StartedResult(batches.readBatch(), batches);
        } catch (RuntimeException | Error error) {
            batches.close();
            throw error;
        }
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (currentResult != null || results.hasNext()) {
            RowBatch batch;
            if (currentResult == null) {
                StartedResult result = results.next();
                currentResult = result.laterBatches();
                batch = result.firstBatch();
            } else {
                batch = currentResult.readBatch();
            }
            if (batch != null) {
                return batch;
            }
            close();
        }
        return null;
    }

    @Override
    public void close() {
        if (currentResult != null) {
            currentResult.close();
            currentResult = null;
        }
    }
}
