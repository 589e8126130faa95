package io.mergepool.query.task;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and the resources of one query on one node. The first error ends them all. Resources are released once the
 * group has ended and no thread is inside it. Thread-safe.
 */
public final class TaskGroup {
    /** Work on at most this many rows is done by the calling thread, ahead of the scheduler's queue. */
    public static final int MAX_INLINE_ROW_COUNT = 8192;

    private static final long MAX_SHORT_TASK_NANOS = 4 * TaskScheduler.SLICE_NANOS;
    private static final int MIN_ROWS_PER_WORKER = 2 * MAX_INLINE_ROW_COUNT;

    @SuppressWarnings("StaticAssignmentOfThrowable") // Every query ends, and only its leftover tasks see this error.
    private static final MergepoolException ENDED =
            new MergepoolException(ErrorCode.UNAVAILABLE, "The query has ended");

    /** Processes the rows [start, end). */
    public interface RangeProcessor {
        void processRange(int start, int end);
    }

    private final TaskScheduler scheduler;
    private final TaskScheduler.TenantQueue queue;
    private final MemoryReservation memory;
    private final LongConsumer cpuListener;
    private final AtomicLong cpuNanos = new AtomicLong();
    private final CompletableFuture<Optional<MergepoolException>> outcome = new CompletableFuture<>();
    private final List<CompletableFuture<?>> awaitedFutures = new ArrayList<>();
    private final List<Runnable> closeActions = new ArrayList<>();
    private int enteredCount;
    private volatile @Nullable MergepoolException failure;
    private volatile @Nullable Supplier<MergepoolException> timeoutErrorFactory;
    private final AtomicLong deadlineNanos = new AtomicLong();

    /** The group owns {@code memory}. {@code cpuListener} receives the CPU nanoseconds that it uses. */
    public TaskGroup(
            TaskScheduler scheduler,
            String tenantName,
            double weight,
            MemoryReservation memory,
            LongConsumer cpuListener) {
        this.scheduler = scheduler;
        this.queue = scheduler.getQueue(tenantName, weight);
        this.memory = memory;
        this.cpuListener = cpuListener;
        closeActions.add(memory::close);
    }

    public MemoryReservation getMemory() {
        return memory;
    }

    /** Completes with the first error, or without one after {@link #finishGroup}. */
    public CompletableFuture<Optional<MergepoolException>> getOutcome() {
        return outcome;
    }

    public Duration getCpuTime() {
        return Duration.ofNanos(cpuNanos.get());
    }

    /** Makes the group fail with the error from {@code errorFactory} after {@code timeout}, which may be negative. */
    public void setTimeout(Duration timeout, Supplier<MergepoolException> errorFactory) {
        deadlineNanos.set(System.nanoTime() + timeout.toNanos());
        timeoutErrorFactory = errorFactory;
    }

    /** Excludes time spent waiting for the client from the timeout. */
    public void extendDeadline(long idleNanos) {
        deadlineNanos.addAndGet(idleNanos);
    }

    /** Must be called from inside the group. */
    public synchronized void addCloseAction(Runnable action) {
        closeActions.add(action);
    }

    public void failGroup(Throwable error) {
        endGroup(Optional.of(GrpcErrors.toMergepoolException(error)));
    }

    /** Ends the group without an error, and cancels the tasks that remain. */
    public void finishGroup() {
        endGroup(Optional.empty());
    }

    private void endGroup(Optional<MergepoolException> error) {
        List<CompletableFuture<?>> futures;
        synchronized (this) {
            if (failure != null) {
                return;
            }
            failure = error.orElse(ENDED);
            enteredCount++;
            futures = List.copyOf(awaitedFutures);
            awaitedFutures.clear();
        }
        exitGroup();
        outcome.complete(error);
        futures.forEach(future -> future.completeExceptionally(error.orElse(ENDED)));
    }

    private synchronized boolean tryEnterGroup() {
        enteredCount += failure == null ? 1 : 0;
        return failure == null;
    }

    private void exitGroup() {
        List<Runnable> actions;
        synchronized (this) {
            if (--enteredCount > 0 || failure == null) {
                return;
            }
            actions = List.copyOf(closeActions);
            closeActions.clear();
        }
        actions.forEach(Runnable::run);
    }

    /** Runs {@code action} on this thread while the resources are held. Its failure, or an earlier one, is thrown. */
    public <T extends @Nullable Object> T callInside(Supplier<T> action) {
        if (!tryEnterGroup()) {
            throw requireNonNull(failure);
        }
        long startCpuNanos = TaskScheduler.readThreadCpuNanos();
        try {
            return action.get();
        } catch (RuntimeException | Error error) {
            failGroup(error);
            throw requireNonNull(failure);
        } finally {
            recordCpuTime(TaskScheduler.readThreadCpuNanos() - startCpuNanos);
            exitGroup();
        }
    }

    private void recordCpuTime(long addedNanos) {
        cpuNanos.addAndGet(addedNanos);
        cpuListener.accept(addedNanos);
    }

    /** Throws if the group has ended or its timeout has passed. */
    public void checkActive() {
        Supplier<MergepoolException> errorFactory = timeoutErrorFactory;
        if (errorFactory != null && System.nanoTime() - deadlineNanos.get() >= 0) {
            failGroup(errorFactory.get());
        }
        MergepoolException error = failure;
        if (error != null) {
            throw error;
        }
    }

    /** Makes the end of the group fail {@code future}. */
    @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
    private void watchFuture(CompletableFuture<?> future) {
        MergepoolException error;
        synchronized (this) {
            error = failure;
            if (error == null) {
                awaitedFutures.add(future);
            }
        }
        if (error != null) {
            future.completeExceptionally(error);
        }
        var _ = future.whenComplete((_, _) -> {
            synchronized (this) {
                awaitedFutures.remove(future);
            }
        });
    }

    /** Blocks until {@code future} completes, or throws when the group ends. Not for the scheduler's threads. */
    public void awaitFuture(CompletableFuture<?> future) {
        watchFuture(future);
        do {
            try {
                future.get(
                        timeoutErrorFactory == null ? Long.MAX_VALUE : deadlineNanos.get() - System.nanoTime(),
                        TimeUnit.NANOSECONDS);
            } catch (ExecutionException error) {
                failGroup(error);
            } catch (InterruptedException error) {
                Thread.currentThread().interrupt();
                failGroup(new MergepoolException(ErrorCode.UNAVAILABLE, "The query was interrupted", error));
            } catch (TimeoutException _) {
                // checkActive reports it.
            }
            checkActive();
        } while (!future.isDone());
    }

    /** Returns how many tasks should share work on {@code rowCount} rows. */
    public int computeWorkerCount(long rowCount) {
        return Math.clamp(rowCount / MIN_ROWS_PER_WORKER, 1, scheduler.getThreadCount());
    }

    /** Returns a worker for the calling thread. Its memory is held until the group ends. */
    public Worker createWorker() {
        return new Worker(memory.createChild(), this::checkActive);
    }

    /** Separates the steps of a worker on the calling thread, and blocks while that is suspended. */
    public void resumeWorker(Worker worker) {
        checkActive();
        CompletableFuture<Void> wakeUp = worker.takeWakeUp();
        if (wakeUp != null) {
            awaitFuture(wakeUp);
        }
    }

    /** Runs tasks that together process about {@code rowCount} rows, and blocks until all are complete. */
    public void runTasks(int taskCount, long rowCount, Function<Worker, Task> factory) {
        if (taskCount == 1 && rowCount <= MAX_INLINE_ROW_COUNT) {
            Worker worker = createWorker();
            for (Task task = factory.apply(worker); task.runStep(); ) {
                resumeWorker(worker);
            }
            worker.releaseMemory();
        } else {
            awaitFuture(startTasks(taskCount, rowCount, factory));
        }
    }

    /** Starts a task that is probably short on the calling thread, and moves it to the queue if it is not. Blocks. */
    public void runShortTask(Function<Worker, Task> factory) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        ScheduledTask task = new ScheduledTask(factory, () -> completion.complete(null));
        if (task.runSteps(MAX_SHORT_TASK_NANOS)) {
            scheduler.scheduleTask(queue, task);
        }
        awaitFuture(completion);
    }

    /** Like {@link #runTasks}, but never waits for other tasks. The future completes only if they all succeed. */
    public CompletableFuture<Void> startTasks(int taskCount, long rowCount, Function<Worker, Task> factory) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        AtomicInteger remainingCount = new AtomicInteger(taskCount);
        for (int index = 0; index < taskCount; index++) {
            ScheduledTask task = new ScheduledTask(factory, () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    completion.complete(null);
                }
            });
            if (rowCount > MAX_INLINE_ROW_COUNT || task.runSteps(Long.MAX_VALUE)) {
                scheduler.scheduleTask(queue, task);
            }
        }
        return completion;
    }

    /** Processes the rows [0, rowCount) in ranges of one batch. With one worker, the ranges ascend. */
    public void runRanges(int rowCount, int maxWorkerCount, Function<Worker, RangeProcessor> factory) {
        AtomicInteger nextRow = new AtomicInteger();
        runTasks(Math.min(maxWorkerCount, computeWorkerCount(rowCount)), rowCount, worker -> {
            RangeProcessor processor = factory.apply(worker);
            return () -> {
                int start = nextRow.getAndAdd(Batch.MAX_ROW_COUNT);
                if (start < rowCount) {
                    processor.processRange(start, Math.min(rowCount, start + Batch.MAX_ROW_COUNT));
                }
                return start < rowCount;
            };
        });
    }

    private final class ScheduledTask implements TaskScheduler.SlicedTask {
        private final Worker worker = createWorker();
        private final Function<Worker, Task> factory;
        private final Runnable completionListener;
        private @Nullable Task task;

        ScheduledTask(Function<Worker, Task> factory, Runnable completionListener) {
            this.factory = factory;
            this.completionListener = completionListener;
        }

        @Override
        public boolean runSlice() {
            return runSteps(TaskScheduler.SLICE_NANOS);
        }

        boolean runSteps(long maxNanos) {
            if (!tryEnterGroup()) {
                return false;
            }
            try {
                long startNanos = System.nanoTime();
                if (task == null) {
                    task = factory.apply(worker);
                }
                do {
                    if (!task.runStep()) {
                        worker.releaseMemory();
                        completionListener.run();
                        return false;
                    }
                    CompletableFuture<Void> wakeUp = worker.takeWakeUp();
                    if (wakeUp != null) {
                        watchFuture(wakeUp);
                        var _ = wakeUp.thenRun(() -> scheduler.scheduleTask(queue, this));
                        return false;
                    }
                } while (failure == null && System.nanoTime() - startNanos < maxNanos);
                return failure == null;
            } catch (RuntimeException | Error error) {
                failGroup(error);
                return false;
            } finally {
                exitGroup();
            }
        }

        @Override
        public void addCpuNanos(long addedNanos) {
            recordCpuTime(addedNanos);
        }
    }
}
