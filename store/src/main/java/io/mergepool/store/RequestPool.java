package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** Threads for one class of blocking requests, with a bounded queue. */
final class RequestPool implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 100_000;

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

    @Override
    public void close() {
        executor.shutdownNow().forEach(task -> ((Task<?>) task).reject());
    }
}
