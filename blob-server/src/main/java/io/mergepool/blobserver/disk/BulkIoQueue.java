package io.mergepool.blobserver.disk;

import io.mergepool.blobserver.Threads;
import io.mergepool.common.ThreadScheduling;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs the disk transfers of large bodies, a few chunks at a time however slow the disk is, because each sync of a log slot waits for
 * all requests before it in the disk's queue. Smaller bodies go first: a node's backlog waits for its delta files and their merges,
 * and not for the merges of runs. Transfers that hang do not stop those: one more thread takes a small body's task that has waited for
 * a second. {@link io.mergepool.blobserver.network.TransferBudget} bounds the queue. Thread-safe.
 */
final class BulkIoQueue implements AutoCloseable {
    static final int THREAD_COUNT = 3;

    /** A task ranks as if it had arrived later by this time for each byte of its body, up to {@link #MAX_DELAY_NANOS}. */
    private static final long DELAY_NANOS_PER_BYTE = 8;

    /** Far below the time after which a client aborts a transfer without progress. */
    private static final long MAX_DELAY_NANOS = 250_000_000;

    private static final long MAX_SMALL_BODY_BYTES = 8 << 20;

    /** Far above the waits on a saturated disk, so that the disk's queue does not grow then. */
    private static final long MAX_SMALL_BODY_WAIT_NANOS = 1_000_000_000;

    private record RankedTask(long dueNanos, Runnable task) implements Runnable, Comparable<RankedTask> {
        @Override
        public void run() {
            task.run();
        }

        @Override
        public int compareTo(RankedTask other) {
            return Long.signum(dueNanos - other.dueNanos);
        }
    }

    private final ThreadPoolExecutor threads;
    private final ScheduledThreadPoolExecutor reserveThread;
    private final LongSupplier nanoClock;

    BulkIoQueue(String threadName, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.threads = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                ThreadScheduling.createBackgroundFactory(Threads.createFactory(threadName)));
        this.reserveThread = new ScheduledThreadPoolExecutor(
                1, ThreadScheduling.createBackgroundFactory(Threads.createFactory("reserve-" + threadName)));
        reserveThread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        reserveThread.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Returns the executor for the chunks of one body. */
    Executor createExecutor(long bodyBytes) {
        long delayNanos = Math.min(MAX_DELAY_NANOS, DELAY_NANOS_PER_BYTE * bodyBytes);
        return task -> {
            long submitNanos = nanoClock.getAsLong();
            RankedTask rankedTask = new RankedTask(submitNanos + delayNanos, task);
            threads.execute(rankedTask);
            if (bodyBytes <= MAX_SMALL_BODY_BYTES) {
                var _ = reserveThread.schedule(
                        () -> runIfStalled(rankedTask, submitNanos), MAX_SMALL_BODY_WAIT_NANOS, TimeUnit.NANOSECONDS);
            }
        };
    }

    private void runIfStalled(RankedTask task, long submitNanos) {
        if (nanoClock.getAsLong() - submitNanos >= MAX_SMALL_BODY_WAIT_NANOS && threads.remove(task)) {
            task.run();
        }
    }

    /** Waits for all accepted tasks. */
    @Override
    public void close() {
        threads.close();
        reserveThread.close();
    }
}
