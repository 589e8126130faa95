package io.mergepool.storage.scan;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits the scans of one kind that compute at once, and those that wait to. Thread-safe. */
final class ScanPermits {
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    private final String kind;
    private final Semaphore runningPermits;
    private final int maxAdmittedCount;
    private final AtomicInteger admittedCount = new AtomicInteger();

    /** @param maxAdmittedCount includes the running scans */
    ScanPermits(String kind, int maxRunningCount, int maxAdmittedCount) {
        this.kind = kind;
        this.runningPermits = new Semaphore(maxRunningCount, true);
        this.maxAdmittedCount = maxAdmittedCount;
    }

    /**
     * Waits for a permit and runs {@code step}.
     *
     * @throws MergepoolException RETRY_LATER if too many scans wait
     */
    <T extends @Nullable Object> T runStep(Supplier<T> step) {
        try {
            if (admittedCount.incrementAndGet() > maxAdmittedCount) {
                throw new MergepoolException(
                        ErrorCode.RETRY_LATER,
                        "The storage node has %d %s running or waiting, which is its limit. Retry after %d ms"
                                .formatted(maxAdmittedCount, kind, RETRY_AFTER.toMillis()),
                        null,
                        RETRY_AFTER);
            }
            runningPermits.acquireUninterruptibly();
            try {
                return step.get();
            } finally {
                runningPermits.release();
            }
        } finally {
            admittedCount.decrementAndGet();
        }
    }
}
