package io.mergepool.storage.cache;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the threads that do one kind of work on a cold cache. Hundreds of them would leave writes, downloads and the JIT
 * compiler no processor time, and the cache would stay cold. Callers are admitted in order.
 */
public final class ConcurrencyLimit {
    /** A query that finds fewer waiting is never refused: so few snapshots and threads cost little. */
    static final int SHORT_QUEUE_LENGTH = 16;

    private static final int MAX_WAITING_QUERY_COUNT = 128;
    private static final Duration MAX_QUERY_WAIT = Duration.ofMillis(500);
    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    private final int permitCount;
    private final Semaphore permits;

    public ConcurrencyLimit(double threadsPerProcessor) {
        permitCount = (int) Math.ceil(threadsPerProcessor * Runtime.getRuntime().availableProcessors());
        permits = new Semaphore(permitCount, true);
    }

    public void acquirePermit() {
        var _ = tryAcquirePermit(Long.MAX_VALUE);
    }

    /** Throws RETRY_LATER instead of waiting for long in a long queue, because a waiting query's snapshots grow with every write. */
    public void admitQuery() {
        int queueLength = getQueueLength();
        if (queueLength < SHORT_QUEUE_LENGTH) {
            acquirePermit();
        } else if (queueLength >= MAX_WAITING_QUERY_COUNT || !tryAcquirePermit(MAX_QUERY_WAIT.toNanos())) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    "This node runs its limit of %d queries of this kind on files that it has not cached"
                            .formatted(permitCount),
                    null,
                    RETRY_AFTER);
        }
    }

    int getQueueLength() {
        return permits.getQueueLength();
    }

    /** Blocks in a way that lets a ForkJoinPool replace the thread meanwhile. */
    private boolean tryAcquirePermit(long timeoutNanos) {
        NonBlockingReads.checkMayBlock();
        var blocker = new ForkJoinPool.ManagedBlocker() {
            boolean isAcquired = !permits.hasQueuedThreads() && permits.tryAcquire();

            @Override
            public boolean block() throws InterruptedException {
                isAcquired = permits.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
                return true;
            }

            @Override
            public boolean isReleasable() {
                return isAcquired;
            }
        };
        try {
            ForkJoinPool.managedBlock(blocker);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The wait for a permit was interrupted", e);
        }
        return blocker.isAcquired;
    }

    public void releasePermit() {
        permits.release();
    }
}
