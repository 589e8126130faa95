package io.mergepool.node.rpc;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adapters between futures, blocking callers and unary gRPC calls. */
public final class Futures {
    /** How long a request waits for the store or for a shard's owner before it fails with UNAVAILABLE. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private Futures() {}

    public static <T> T awaitResult(CompletableFuture<T> future, String operation) {
        return awaitResult(future, REQUEST_TIMEOUT, operation);
    }

    /** Blocks for the result. A timeout is UNAVAILABLE, naming {@code operation}, and does not cancel it. */
    public static <T> T awaitResult(CompletableFuture<T> future, Duration timeout, String operation) {
        try {
            return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException error) {
            throw GrpcErrors.toMergepoolException(error);
        } catch (TimeoutException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Timed out after %d s: %s".formatted(timeout.toSeconds(), operation), error);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "Interrupted: " + operation, error);
        }
    }

    /** Completes when all of {@code futures} have completed, even if one fails early. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Turns an exception that {@code operation} throws into a failed future. */
    public static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
        try {
            return operation.get();
        } catch (RuntimeException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    /** Answers a unary call with the outcome of {@code operation}. */
    public static <T> void respondLater(StreamObserver<T> observer, Supplier<CompletableFuture<T>> operation) {
        GrpcErrors.sendResult(observer, startOperation(operation));
    }

    public static <T> void respondNow(StreamObserver<T> observer, Supplier<T> operation) {
        respondLater(observer, () -> CompletableFuture.completedFuture(operation.get()));
    }

    /** Starts a unary call. The future fails with a MergepoolException. */
    public static <T> CompletableFuture<T> startCall(Consumer<StreamObserver<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        call.accept(new StreamObserver<>() {
            @Override
            public void onNext(T response) {
                result.complete(response);
            }

            @Override
            public void onError(Throwable error) {
                result.completeExceptionally(GrpcErrors.toMergepoolException(error));
            }

            @Override
            public void onCompleted() {}
        });
        return result;
    }
}
