package io.mergepool.common;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production event loop: one platform thread and the system clocks. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> errorHandler;
    private final ReentrantLock taskLock = new ReentrantLock();
    private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();

    // A task that runs on its caller's thread may add one unordered task for that thread. Guarded by taskLock.
    private boolean acceptsNextTask;
    private @Nullable Runnable nextTask;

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
        executor.execute(() -> runAfterUrgentTasks(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        ScheduledFuture<?> future =
                executor.schedule(() -> runAfterUrgentTasks(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void executeUnordered(Runnable task) {
        if (taskLock.isHeldByCurrentThread() && acceptsNextTask) {
            acceptsNextTask = false;
            nextTask = task;
            return;
        }
        if (taskLock.isHeldByCurrentThread() || executor.isShutdown() || !taskLock.tryLock()) {
            execute(task);
            return;
        }
        try {
            acceptsNextTask = true;
            runTask(task);
            acceptsNextTask = false;
            if (nextTask != null) {
                runTask(nextTask);
            }
        } finally {
            nextTask = null;
            taskLock.unlock();
        }
    }

    @Override
    public EventLoop getUrgentView() {
        return new UrgentView();
    }

    private final class UrgentView implements EventLoop {
        @Override
        public long getNanoTime() {
            return ThreadEventLoop.this.getNanoTime();
        }

        @Override
        public long getEpochMillis() {
            return ThreadEventLoop.this.getEpochMillis();
        }

        @Override
        public void execute(Runnable task) {
            urgentTasks.add(task);
            ThreadEventLoop.this.execute(() -> {});
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            AtomicBoolean isCancelled = new AtomicBoolean();
            CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, this)
                    .execute(() -> {
                        if (!isCancelled.get()) {
                            task.run();
                        }
                    });
            return () -> isCancelled.set(true);
        }
    }

    private void runAfterUrgentTasks(Runnable task) {
        for (Runnable urgentTask = urgentTasks.poll(); urgentTask != null; urgentTask = urgentTasks.poll()) {
            runTask(urgentTask);
        }
        runTask(task);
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
