package io.mergepool.postgres.session;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.postgres.wire.ResultField;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a running query. */
interface ResultCursor extends AutoCloseable {
    List<ResultField> fields();

    /** Returns null after the last row. Text may be a {@link io.mergepool.postgres.wire.Utf8Value}. */
    @Nullable
    Object @Nullable [] readRow();

    @Override
    void close();

    /** Rows that are already computed, and held in {@code memory}. */
    record Materialized(List<ResultField> fields, Iterator<@Nullable Object[]> rows, MemoryReservation memory)
            implements ResultCursor {
        @Override
        public @Nullable Object @Nullable [] readRow() {
            return rows.hasNext() ? rows.next() : null;
        }

        @Override
        public void close() {
            memory.close();
        }
    }
}
