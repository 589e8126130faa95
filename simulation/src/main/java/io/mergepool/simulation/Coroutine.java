package io.mergepool.simulation;

import com.google.common.reflect.Reflection;
import io.mergepool.store.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs blocking code on a simulated process. The code has its own thread, but exactly one of that thread and the
 * simulator's runs at any time, so the trace stays deterministic. It may block only through this class.
 */
final class Coroutine {
    /** Unwinds the stack of a coroutine whose process has exited. Production code catches no Error. */
    private static final class ProcessExit extends Error {}

    private static final class PendingFuture<T> extends CompletableFuture<T> {
        @Override
        public boolean isDone() {
            return false;
        }

        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            return new PendingFuture<>();
        }
    }

    final SimulatedProcess process;

    private final Semaphore resumption = new Semaphore(0);
    private final Semaphore suspension = new Semaphore(0);
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    private Coroutine(SimulatedProcess process) {
        this.process = process;
    }

    /** Runs {@code body} until it first blocks. The result never completes if {@code process} exits earlier. */
    static <T> CompletableFuture<T> startCoroutine(SimulatedProcess process, Function<Coroutine, T> body) {
        Coroutine coroutine = new Coroutine(process);
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread.startVirtualThread(() -> coroutine.runBody(body, result));
        var _ = process.getExit().thenRun(coroutine::resumeBody);
        coroutine.resumeBody();
        return result;
    }

    private <T> void runBody(Function<Coroutine, T> body, CompletableFuture<T> result) {
        try {
            awaitResumption();
            T value = body.apply(this);
            process.execute(() -> result.complete(value));
        } catch (RuntimeException | Error error) {
            process.execute(() -> result.completeExceptionally(error));
        } finally {
            completion.complete(null);
            suspension.release();
        }
    }

    private void resumeBody() {
        if (!completion.isDone()) {
            resumption.release();
            suspension.acquireUninterruptibly();
        }
    }

    private void awaitResumption() {
        resumption.acquireUninterruptibly();
        if (!process.isAlive()) {
            throw new ProcessExit();
        }
    }

    /** Returns {@code future} once it is done. */
    <T> CompletableFuture<T> awaitCompletion(CompletableFuture<T> future) {
        var _ = future.whenComplete((_, _) -> process.execute(this::resumeBody));
        suspension.release();
        awaitResumption();
        return future;
    }

    /** Returns the value of {@code future}, or throws its error. */
    <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return awaitCompletion(future).join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }

    void awaitDelay(Duration delay) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        process.schedule(delay, () -> timer.complete(null));
        awaitResult(timer);
    }

    /** Returns a view of {@code store} whose futures are done when they are returned, so that a caller may join them.
     *
     * @param hidesCompletion decides whether a future denies being done, as one whose response is still in transit would
     */
    ObjectStore createBlockingStore(ObjectStore store, BooleanSupplier hidesCompletion) {
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            Object result = method.invoke(store, arguments);
            if (!(result instanceof CompletableFuture<?> future)) {
                return result;
            }
            return awaitCompletion(future).isCompletedExceptionally() || !hidesCompletion.getAsBoolean()
                    ? future
                    : new PendingFuture<>().completeAsync(future::join, Runnable::run);
        });
    }
}
