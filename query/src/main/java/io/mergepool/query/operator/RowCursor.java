package io.mergepool.query.operator;

import java.util.Iterator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A pull-based stream of rows, which the caller may keep but not modify. */
@FunctionalInterface
public interface RowCursor extends AutoCloseable {
    /** Returns null at the end. */
    @Nullable
    Object @Nullable [] readRow();

    @Override
    default void close() {}

    /** Returns a cursor over this one's rows that runs {@code closeAction} when closed. */
    default RowCursor withCloseAction(Runnable closeAction) {
        RowCursor source = this;
        return new RowCursor() {
            @Override
            public @Nullable Object @Nullable [] readRow() {
                return source.readRow();
            }

            @Override
            public void close() {
                source.close();
                closeAction.run();
            }
        };
    }

    default RowCursor filterRows(Predicate<@Nullable Object[]> predicate) {
        RowCursor filtered = () -> {
            @Nullable Object[] row = readRow();
            while (row != null && !predicate.test(row)) {
                row = readRow();
            }
            return row;
        };
        return filtered.withCloseAction(this::close);
    }

    default RowCursor mapRows(UnaryOperator<@Nullable Object[]> mapper) {
        RowCursor mapped = () -> {
            @Nullable Object[] row = readRow();
            return row == null ? null : mapper.apply(row);
        };
        return mapped.withCloseAction(this::close);
    }

    static RowCursor fromRows(Iterable<@Nullable Object[]> rows, QueryContext context) {
        Iterator<@Nullable Object[]> iterator = rows.iterator();
        return () -> {
            context.countStep();
            return iterator.hasNext() ? iterator.next() : null;
        };
    }
}
