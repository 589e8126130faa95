package io.mergepool.blobserver.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Runs one large disk transfer at a time, because each sync of a WAL object or a log entry waits for all requests before
 * it in the disk's queue. Thread-safe.
 */
final class BulkIoLimiter {
    interface DiskTask {
        void run() throws IOException;
    }

    /** After this wait a transfer runs concurrently, so that a disk that needs a deeper queue still keeps up. */
    private static final Duration MAX_WAIT = Duration.ofMillis(20);

    private final Semaphore permit = new Semaphore(1, true);

    /** Runs a latency-critical {@code task} at once. */
    void runTask(boolean isLatencyCritical, DiskTask task) throws IOException {
        boolean hasPermit = !isLatencyCritical && Uninterruptibles.tryAcquireUninterruptibly(permit, MAX_WAIT);
        try {
            task.run();
        } finally {
            if (hasPermit) {
                permit.release();
            }
        }
    }
}
