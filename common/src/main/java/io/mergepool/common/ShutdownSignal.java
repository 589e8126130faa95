package io.mergepool.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * Lets a role's main thread handle SIGTERM and SIGINT: the JVM does not exit until {@link #close}. Declare it first in
 * a try-with-resources statement, so that it closes last.
 */
public final class ShutdownSignal implements AutoCloseable {
    private final CompletableFuture<Void> request = new CompletableFuture<>();
    private final CountDownLatch completed = new CountDownLatch(1);

    private ShutdownSignal() {}

    public static ShutdownSignal install() {
        ShutdownSignal signal = new ShutdownSignal();
        Runtime.getRuntime().addShutdownHook(new Thread(signal::requestAndAwaitCompletion, "shutdown"));
        return signal;
    }

    /** Blocks until a signal arrives or {@link #requestShutdown} is called. */
    public void awaitRequest() {
        request.join();
    }

    /** Completes when {@link #awaitRequest} would return. */
    public CompletableFuture<Void> getRequest() {
        return request.copy();
    }

    public void requestShutdown() {
        request.complete(null);
    }

    public boolean isRequested() {
        return request.isDone();
    }

    private void requestAndAwaitCompletion() {
        requestShutdown();
        Uninterruptibles.awaitUninterruptibly(completed);
    }

    @Override
    public void close() {
        completed.countDown();
    }
}
