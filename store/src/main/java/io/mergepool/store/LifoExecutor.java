package io.mergepool.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most {@code maxThreadCount} tasks at once, and queues the rest in order. Unlike a fixed thread pool, it gives a
 * task to the thread that was idle for the shortest time, so a few threads with warm caches do most of the work.
 */
public final class LifoExecutor implements Executor, AutoCloseable {
    private final ExecutorService threads;
    private final int maxThreadCount;
    private final int maxQueuedTaskCount;
    private final Queue<Runnable> queue = new ArrayDeque<>();
    private int runningCount;

    public LifoExecutor(ThreadFactory threadFactory, int maxThreadCount, int maxQueuedTaskCount) {
        this.threads = Executors.newCachedThreadPool(threadFactory);
        this.maxThreadCount = maxThreadCount;
        this.maxQueuedTaskCount = maxQueuedTaskCount;
    }

    /** @param task must not throw */
    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            if (threads.isShutdown() || queue.size() == maxQueuedTaskCount) {
                throw new RejectedExecutionException("The executor is closed or full: queuedTaskCount=" + queue.size());
            }
            if (runningCount == maxThreadCount) {
                queue.add(task);
                return;
            }
            runningCount++;
        }
        threads.execute(() -> {
            for (Runnable next = task; next != null; next = pollTask()) {
                next.run();
            }
        });
    }

    private synchronized @Nullable Runnable pollTask() {
        if (queue.isEmpty()) {
            runningCount--;
        }
        return queue.poll();
    }

    /** Interrupts the running tasks and returns those that have not started. */
    synchronized List<Runnable> shutdownNow() {
        threads.shutdownNow();
        List<Runnable> queuedTasks = List.copyOf(queue);
        queue.clear();
        return queuedTasks;
    }

    /** Waits for all accepted tasks. */
    @Override
    public void close() {
        threads.close();
    }
}
