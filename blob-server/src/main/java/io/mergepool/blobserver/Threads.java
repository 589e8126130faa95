package io.mergepool.blobserver;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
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
