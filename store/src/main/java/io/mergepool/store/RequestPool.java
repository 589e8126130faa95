package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Threads for one class of blocking requests, with a bounded queue. Requests for the objects of shards take only some
 * of the threads, and take turns by table. So a table with thousands of shards delays no lease, log slot or other table. */
final class RequestPool implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 100_000;

    private static final int MAX_RUNNING_SHARD_REQUEST_COUNT = 48;
    private static final Pattern SHARD_KEY = Pattern.compile("[^/]*/shards/(\\d+)-");

    private record Task<T>(Supplier<T> request, CompletableFuture<T> result) implements Runnable {
        @Override
        public void run() {
            try {
                result.complete(request.get());
            } catch (MergepoolException | Error error) {
                result.completeExceptionally(error);
            } catch (RuntimeException error) {
                result.completeExceptionally(
                        new MergepoolException(ErrorCode.UNAVAILABLE, "Object store request failed: " + error, error));
            }
        }

        void reject() {
            result.completeExceptionally(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The object store client is closed or has %d queued requests".formatted(MAX_QUEUED_REQUEST_COUNT)));
        }
    }

    private final LifoExecutor executor;

    /** By table id, in the order of the tables' next turns. Guarded by this, as are the counts. */
    private final SequencedMap<String, Queue<Task<?>>> waitingTasksByTable = new LinkedHashMap<>();

    private int waitingShardRequestCount;
    private int shardWorkerCount;

    RequestPool(String threadName, int threadCount) {
        executor = new LifoExecutor(
                Thread.ofPlatform().name(threadName + "-", 0).daemon().factory(),
                threadCount,
                MAX_QUEUED_REQUEST_COUNT);
    }

    <T> CompletableFuture<T> submit(Supplier<T> request) {
        Task<T> task = new Task<>(request, new CompletableFuture<>());
        try {
            executor.execute(task);
        } catch (RejectedExecutionException _) {
            task.reject();
        }
        return task.result();
    }

    /** Submits a request for the object or prefix {@code key}. */
    <T> CompletableFuture<T> submit(String key, Supplier<T> request) {
        Matcher shardKey = SHARD_KEY.matcher(key);
        if (!shardKey.lookingAt()) {
            return submit(request);
        }
        Task<T> task = new Task<>(request, new CompletableFuture<>());
        synchronized (this) {
            if (waitingShardRequestCount == MAX_QUEUED_REQUEST_COUNT) {
                task.reject();
                return task.result();
            }
            waitingTasksByTable
                    .computeIfAbsent(shardKey.group(1), _ -> new ArrayDeque<>())
                    .add(task);
            waitingShardRequestCount++;
            if (shardWorkerCount >= MAX_RUNNING_SHARD_REQUEST_COUNT) {
                return task.result();
            }
            shardWorkerCount++;
        }
        var _ = submit(() -> drainShardTasks(Task::run)).exceptionally(_ -> drainShardTasks(Task::reject));
        return task.result();
    }

    /** Applies {@code action} to waiting tasks until none is left, and returns their number. */
    private int drainShardTasks(Consumer<Task<?>> action) {
        int taskCount = 0;
        for (Task<?> task = takeShardTask(); task != null; task = takeShardTask()) {
            action.accept(task);
            taskCount++;
        }
        return taskCount;
    }

    /** Returns null, and ends the calling worker, if no task waits. */
    private synchronized @Nullable Task<?> takeShardTask() {
        Map.Entry<String, Queue<Task<?>>> table = waitingTasksByTable.pollFirstEntry();
        if (table == null) {
            shardWorkerCount--;
            return null;
        }
        if (table.getValue().size() > 1) {
            waitingTasksByTable.putLast(table.getKey(), table.getValue());
        }
        waitingShardRequestCount--;
        return table.getValue().remove();
    }

    @Override
    public void close() {
        synchronized (this) {
            shardWorkerCount++;
        }
        drainShardTasks(Task::reject);
        executor.shutdownNow().forEach(task -> ((Task<?>) task).reject());
    }
}
