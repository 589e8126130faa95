package io.mergepool.query.task;

import io.mergepool.common.ThreadScheduling;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares a fixed number of threads among tenants by weight. The next slice goes to the tenant that has used the least
 * CPU time per weight, and rotates among that tenant's tasks. Thread-safe.
 *
 * <p>Writes and lookups do not pass through this pool. A thread yields its processor after every slice, so that their
 * threads wait for one slice and not for the operating system's time slice.
 *
 * <p>A costly expression can make one slice last for seconds. While such slices hold every thread, a spare thread serves
 * the other tenants.
 */
public final class TaskScheduler implements AutoCloseable {
    static final long SLICE_NANOS = 250_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The pool replaces this many threads while they wait for the object store. */
    private static final int MAX_BLOCKED_THREAD_COUNT = 64;

    private static final long STALL_NANOS = 20_000_000;
    private static final long PAUSE_POLL_NANOS = 5_000_000;

    /** The schedulable form of a task. */
    interface SlicedTask {
        /** Returns whether the task can run another slice at once. */
        boolean runSlice();

        void addCpuNanos(long cpuNanos);
    }

    /** One tenant's runnable tasks. The scheduler's monitor guards the fields. */
    static final class TenantQueue {
        private final Queue<SlicedTask> tasks = new ArrayDeque<>();

        /** CPU nanoseconds divided by the weight. */
        private double virtualTime;

        private int runningTaskCount;

        private volatile double weight = 1;
    }

    private final ForkJoinPool pool;
    private final BooleanSupplier shouldPause;
    private final Map<String, TenantQueue> queuesByTenantName = new ConcurrentHashMap<>();
    private final List<TenantQueue> runnableQueues = new ArrayList<>();

    /** The virtual time of the latest slice. An idle tenant resumes from here, so it saves up no CPU time. */
    private double currentVirtualTime;

    private volatile long lastPoolSliceNanos = System.nanoTime();

    /** @param shouldPause while true, only the spare thread runs slices, so that the collector can catch up */
    public TaskScheduler(int threadCount, BooleanSupplier shouldPause) {
        this.shouldPause = shouldPause;
        pool = createPool("query", threadCount, MAX_BLOCKED_THREAD_COUNT, true);
        Thread.ofPlatform().name("query-spare").daemon().start(this::runSpareThread);
    }

    /**
     * Returns a FIFO pool that replaces up to {@code maxBlockedCount} threads while they wait for a future.
     *
     * @param isBackground whether the threads call {@link ThreadScheduling#applyBackgroundPolicy}
     */
    public static ForkJoinPool createPool(String name, int threadCount, int maxBlockedCount, boolean isBackground) {
        return new ForkJoinPool(
                threadCount,
                pool -> createThread(pool, name, isBackground),
                null,
                true,
                threadCount,
                threadCount + maxBlockedCount,
                threadCount,
                _ -> true,
                1,
                TimeUnit.MINUTES);
    }

    private static ForkJoinWorkerThread createThread(ForkJoinPool pool, String name, boolean isBackground) {
        ForkJoinWorkerThread thread = new ForkJoinWorkerThread(pool) {
            @Override
            protected void onStart() {
                if (isBackground) {
                    ThreadScheduling.applyBackgroundPolicy();
                }
            }
        };
        thread.setName(name + "-" + thread.threadId());
        return thread;
    }

    public int getThreadCount() {
        return pool.getParallelism();
    }

    public static long readThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    TenantQueue getQueue(String tenantName, double weight) {
        TenantQueue queue = queuesByTenantName.computeIfAbsent(tenantName, _ -> new TenantQueue());
        queue.weight = weight;
        return queue;
    }

    void scheduleTask(TenantQueue queue, SlicedTask task) {
        addTask(queue, task);
        // The pool holds at least one anonymous entry for each runnable task.
        pool.execute(() -> {
            while (shouldPause.getAsBoolean() && !pool.isShutdown()) {
                LockSupport.parkNanos(PAUSE_POLL_NANOS);
            }
            lastPoolSliceNanos = System.nanoTime();
            var _ = runNextSlice(_ -> true);
        });
    }

    private synchronized void addTask(TenantQueue queue, SlicedTask task) {
        if (queue.tasks.isEmpty()) {
            queue.virtualTime = Math.max(queue.virtualTime, currentVirtualTime);
            runnableQueues.add(queue);
        }
        queue.tasks.add(task);
    }

    private void runSpareThread() {
        while (!pool.isShutdown()) {
            if (System.nanoTime() - lastPoolSliceNanos < STALL_NANOS
                    || !runNextSlice(queue -> queue.runningTaskCount == 0)) {
                LockSupport.parkNanos(STALL_NANOS);
            }
        }
    }

    /** Returns false if no eligible tenant has a runnable task. */
    @SuppressWarnings("ThreadPriorityCheck") // Yielding affects only latency.
    private boolean runNextSlice(Predicate<TenantQueue> isEligible) {
        TenantQueue queue;
        SlicedTask task;
        synchronized (this) {
            queue = findNextQueue(isEligible);
            if (queue == null) {
                return false;
            }
            queue.runningTaskCount++;
            task = queue.tasks.remove();
            if (queue.tasks.isEmpty()) {
                runnableQueues.remove(queue);
            }
            currentVirtualTime = Math.max(currentVirtualTime, queue.virtualTime);
        }
        long startCpuNanos = readThreadCpuNanos();
        boolean isRunnable = task.runSlice();
        long cpuNanos = readThreadCpuNanos() - startCpuNanos;
        task.addCpuNanos(cpuNanos);
        synchronized (this) {
            queue.virtualTime += (double) cpuNanos / queue.weight;
            queue.runningTaskCount--;
        }
        if (isRunnable) {
            Thread.yield();
            scheduleTask(queue, task);
        }
        return true;
    }

    private @Nullable TenantQueue findNextQueue(Predicate<TenantQueue> isEligible) {
        TenantQueue nextQueue = null;
        for (TenantQueue queue : runnableQueues) {
            if (isEligible.test(queue) && (nextQueue == null || queue.virtualTime < nextQueue.virtualTime)) {
                nextQueue = queue;
            }
        }
        return nextQueue;
    }

    @Override
    public void close() {
        pool.shutdown();
    }
}
