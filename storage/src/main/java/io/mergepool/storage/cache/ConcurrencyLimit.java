package io.mergepool.storage.cache;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;

/**
 * Limits the threads that do one kind of work on a cold cache. Hundreds of them would leave writes, downloads and the JIT
 * compiler no processor time, and the cache would stay cold. Callers are admitted in order.
 */
public final class ConcurrencyLimit {
    private final Semaphore permits;

    public ConcurrencyLimit(double threadsPerProcessor) {
        permits = new Semaphore(
                (int) Math.ceil(threadsPerProcessor * Runtime.getRuntime().availableProcessors()), true);
    }

    /** Blocks, in a way that lets a ForkJoinPool replace the thread meanwhile. */
    public void acquirePermit() {
        try {
            ForkJoinPool.managedBlock(new ForkJoinPool.ManagedBlocker() {
                @Override
                public boolean block() {
                    permits.acquireUninterruptibly();
                    return true;
                }

                @Override
                public boolean isReleasable() {
                    return !permits.hasQueuedThreads() && permits.tryAcquire();
                }
            });
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The thread pool is stopping", e);
        }
    }

    public int getWaitingThreadCount() {
        return permits.getQueueLength();
    }

    public void releasePermit() {
        permits.release();
    }
}
