package io.mergepool.query.execution;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.task.TaskGroup;
import org.jspecify.annotations.Nullable;

/** The result of a query on its coordinator. When the query ends, for any reason, it lets go of all unread rows. */
final class ResultBatches implements BatchIterator {
    private final TaskGroup tasks;
    private volatile Exchanges.@Nullable ResultReader reader;
    private @Nullable RowBatch firstBatch;
    private boolean isExhausted;
    private long idleStartNanos;

    /** Reads the first batch, from inside the task group. */
    ResultBatches(Fragment fragment, Exchanges.ResultReader reader) {
        this.tasks = fragment.tasks;
        this.reader = reader;
        tasks.addCloseAction(() -> this.reader = null);
        firstBatch = readRows();
        if (!isExhausted) {
            tasks.awaitFuture(fragment.mailboxes.getResponseOfAllNodes());
        }
    }

    private @Nullable RowBatch readRows() {
        Exchanges.ResultReader source = requireNonNull(reader);
        RowBatch batch = source.readRows();
        isExhausted = source.isExhausted();
        if (isExhausted) {
            tasks.finishGroup();
        }
        idleStartNanos = System.nanoTime();
        return batch;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = firstBatch;
        firstBatch = null;
        if (batch != null || isExhausted) {
            return batch;
        }
        tasks.extendDeadline(System.nanoTime() - idleStartNanos);
        tasks.checkActive();
        return tasks.<@Nullable RowBatch>callInside(this::readRows);
    }

    @Override
    public boolean isExhausted() {
        return isExhausted && firstBatch == null;
    }

    @Override
    public void close() {
        tasks.finishGroup();
    }
}
