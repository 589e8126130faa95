package io.mergepool.query.execution;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.task.TaskGroup;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query on its coordinator. Its first rows are read ahead, so that a query with a small result can be repeated
 * until it is complete, and then needs no owner and no snapshot. When the query fails or is closed, it lets go of all unread rows.
 */
final class ResultBatches implements BatchIterator {
    private static final long MAX_BUFFERED_BYTES = 8 << 20;

    /** A small node buffers only this part of a tenant's largest share. */
    private static final int MIN_BUFFERS_PER_SHARE = 32;

    private final TaskGroup tasks;
    private volatile Exchanges.@Nullable ResultReader reader;
    private @Nullable RowBatch firstBatch;

    /** The batches that follow {@link #firstBatch}. Guarded by this. */
    private final Queue<RowBatch> bufferedBatches = new ArrayDeque<>(0);

    /** Outlives the query's own reservation. Null for a result of one batch. */
    private final @Nullable MemoryReservation bufferMemory;

    /** Why {@link #bufferedBatches} were discarded. Guarded by this. */
    private @Nullable MergepoolException failure;

    private volatile boolean isExhausted;
    private long idleStartNanos;

    /** Reads the first batches, from inside the task group. */
    ResultBatches(Fragment fragment, Exchanges.ResultReader reader, MemoryManager memory) {
        this.tasks = fragment.tasks;
        this.reader = reader;
        tasks.addCloseAction(() -> this.reader = null);
        firstBatch = readRows();
        bufferMemory =
                isExhausted ? null : memory.createReservation(fragment.message.getTenantName(), MemoryUse.STATEMENT);
        if (bufferMemory != null) {
            bufferMemory.setCancellationHandler(this::failResult);
            var _ = tasks.getOutcome().thenAccept(error -> error.ifPresent(this::failResult));
            fillBuffer(bufferMemory, RowBatches.estimateSizeBytes(requireNonNull(firstBatch)));
        }
        if (!isExhausted) {
            tasks.awaitFuture(fragment.mailboxes.getResponseOfAllNodes());
        }
    }

    /** Stops early if the tenant has no room for another batch of {@code expectedBytes}. */
    private void fillBuffer(MemoryReservation memory, long expectedBytes) {
        long maxBytes = Math.min(MAX_BUFFERED_BYTES, memory.getLimitBytes() / MIN_BUFFERS_PER_SHARE);
        long bufferedBytes = 0;
        while (!isExhausted && bufferedBytes < maxBytes && memory.tryReserveBytes(expectedBytes)) {
            RowBatch batch = readRows();
            synchronized (this) {
                checkNotFailed();
                if (batch != null) {
                    bufferedBatches.add(batch);
                    bufferedBytes += RowBatches.estimateSizeBytes(batch);
                }
            }
            memory.setBytes(bufferedBytes);
        }
    }

    private synchronized void checkNotFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    private void failResult(MergepoolException error) {
        synchronized (this) {
            failure = failure == null ? error : failure;
            bufferedBatches.clear();
        }
        requireNonNull(bufferMemory).close();
        tasks.failGroup(error);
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

    private @Nullable RowBatch pollBuffer(MemoryReservation memory) {
        RowBatch batch;
        boolean isEmpty;
        synchronized (this) {
            checkNotFailed();
            batch = bufferedBatches.poll();
            isEmpty = bufferedBatches.isEmpty();
        }
        if (isEmpty) {
            memory.close();
        }
        return batch;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = firstBatch == null && bufferMemory != null ? pollBuffer(bufferMemory) : firstBatch;
        firstBatch = null;
        if (batch != null || isExhausted) {
            return batch;
        }
        tasks.extendDeadline(System.nanoTime() - idleStartNanos);
        tasks.checkActive();
        return tasks.<@Nullable RowBatch>callInside(this::readRows);
    }

    @Override
    public synchronized boolean isExhausted() {
        return isExhausted && firstBatch == null && bufferedBatches.isEmpty() && failure == null;
    }

    @Override
    public void close() {
        boolean hasUnreadRows = bufferMemory != null && !isExhausted();
        tasks.finishGroup();
        if (hasUnreadRows) {
            failResult(new MergepoolException(ErrorCode.UNAVAILABLE, "The query has ended"));
        } else if (bufferMemory != null) {
            bufferMemory.close();
        }
    }
}
