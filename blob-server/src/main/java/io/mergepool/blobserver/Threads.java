package io.mergepool.blobserver;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Named daemon threads. */
public final class Threads {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);

    private Threads() {}

    public static ScheduledExecutorService createScheduler(String name) {
        return Executors.newSingleThreadScheduledExecutor(createFactory(name));
    }

    /** Returns a pool whose threads are already running, and so have the caller's priority; see {@link IdlePriority}. */
    public static ExecutorService createStartedPool(String name, int threadCount, int maxQueuedTaskCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(maxQueuedTaskCount),
                createFactory(name));
        pool.prestartAllCoreThreads();
        return pool;
    }

    public static ThreadFactory createFactory(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    /** Runs {@code task} now and then with {@code interval} between runs. A failed run is logged and stops nothing. */
    public static void scheduleRepeatedly(ScheduledExecutorService scheduler, Duration interval, Runnable task) {
        Runnable loggingTask = () -> {
            try {
                task.run();
            } catch (RuntimeException error) {
                if (!scheduler.isShutdown()) {
                    LOG.warn("A background task failed", error);
                }
            }
        };
        var _ = scheduler.scheduleWithFixedDelay(loggingTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }
}
