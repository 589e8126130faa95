package io.mergepool.node.rpc;

import io.grpc.Context;
import io.mergepool.common.ThreadScheduling;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decode and encode the rows of ingests, so that a burst of them delays no query on a network thread. Their tasks must not block. Each
 * call has at most one task in the queue. See journal/sale-latency.md.
 */
public final class IngestThreads {
    private static final ScopedValue<Executor> NETWORK_THREAD = ScopedValue.newInstance();

    private final ThreadPoolExecutor threads;

    public IngestThreads(int threadCount, ThreadFactory factory) {
        threads = new ThreadPoolExecutor(threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), ThreadScheduling.createBatchFactory(factory));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Returns the executor for a call of {@code networkThread}. */
    Executor createExecutor(Executor networkThread) {
        return task -> threads.execute(() -> ScopedValue.where(NETWORK_THREAD, networkThread).run(task));
    }

    /**
     * On one of these threads, moves {@code send} to the network thread of its call. Elsewhere it runs at once. A send uses the
     * connections of its thread, and may take the lock of the log leader's loop, which a thread that is often preempted must not hold.
     */
    public static <T> CompletableFuture<T> sendFromNetworkThread(Supplier<CompletableFuture<T>> send) {
        return NETWORK_THREAD.isBound()
                ? CompletableFuture.completedFuture(send).thenComposeAsync(Supplier::get, Context.current().fixedContextExecutor(NETWORK_THREAD.get()))
                : send.get();
    }

    /** Lets idle threads end. Later tasks still run, because those of cancelled calls free their memory. */
    public void close() {
        threads.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
    }
}
