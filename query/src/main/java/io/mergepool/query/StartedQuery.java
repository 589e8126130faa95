package io.mergepool.query;

import io.mergepool.format.batch.BatchIterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query whose first attempt may be running. The caller must take its result by one of the methods, and close that. */
public interface StartedQuery {
    /** Does not block. Returns null if the result needs {@link #awaitResult}, which also reports any failure. */
    default @Nullable BatchIterator pollResult() {
        return null;
    }

    /** Continues as {@link QueryRunner#executeQuery} does, on a thread that may block. */
    BatchIterator awaitResult();

    /** Returns this query with {@code completion} as its {@link #awaitResult}, which must call the one of this query. */
    default StartedQuery withCompletion(Supplier<BatchIterator> completion) {
        return new StartedQuery() {
            @Override
            public @Nullable BatchIterator pollResult() {
                return StartedQuery.this.pollResult();
            }

            @Override
            public BatchIterator awaitResult() {
                return completion.get();
            }
        };
    }
}
