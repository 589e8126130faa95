package io.mergepool.node.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A cached thread pool that starts no thread on the submitting one. With busy CPUs a start takes milliseconds, so a burst of
 * tasks would stop a network thread or an event loop for seconds. Thread-safe.
 */
public final class ElasticThreadPool implements AutoCloseable {
    private static final int STARTER_THREAD_COUNT = 3;

    private final SynchronousQueue<Runnable> idleThreads = new SynchronousQueue<>();
    private final ThreadPoolExecutor threads;
    private final ThreadPoolExecutor starterThreads;

    public ElasticThreadPool(ThreadFactory factory) {
        threads = new ThreadPoolExecutor(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, idleThreads, factory);
        starterThreads = new ThreadPoolExecutor(
                STARTER_THREAD_COUNT, STARTER_THREAD_COUNT, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        // A thread inherits the priority of the one that starts it, and a submitter may have a low one.
        starterThreads.prestartAllCoreThreads();
    }

    /** Returns an executor whose tasks wait for new threads in a queue of their own. */
    public Executor createExecutor() {
        Executor starter = MoreExecutors.newSequentialExecutor(starterThreads);
        return task -> {
            if (!idleThreads.offer(task)) {
                starter.execute(() -> threads.execute(task));
            }
        };
    }

    /** Lets idle threads end. Waiting and later tasks still run, because those of cancelled calls free their buffers. */
    @Override
    public void close() {
        for (ThreadPoolExecutor pool : List.of(starterThreads, threads)) {
            pool.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
            pool.allowCoreThreadTimeOut(true);
        }
    }
}
