package io.mergepool.common;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** The production event loop: one platform thread and the system clocks. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> errorHandler;
    private final ReentrantLock taskLock = new ReentrantLock();

    /** @param errorHandler receives whatever a task throws */
    public ThreadEventLoop(String threadName, Consumer<Throwable> errorHandler) {
        this.executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(threadName).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        this.executor.setRemoveOnCancelPolicy(true);
        this.errorHandler = errorHandler;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getEpochNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        ScheduledFuture<?> future = executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void executeUnordered(Runnable task) {
        if (taskLock.isHeldByCurrentThread() || executor.isShutdown() || !taskLock.tryLock()) {
            execute(task);
            return;
        }
        try {
            runTask(task);
        } finally {
            taskLock.unlock();
        }
    }

    private void runTask(Runnable task) {
        taskLock.lock();
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            errorHandler.accept(error);
        } finally {
            taskLock.unlock();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
