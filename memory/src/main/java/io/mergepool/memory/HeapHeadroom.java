package io.mergepool.memory;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Delays large allocations while garbage fills the heap. Reservations bound only what is alive, and a concurrent collector that
 * falls behind stalls every thread that allocates. Thread-safe.
 */
final class HeapHeadroom {
    /** Without a soft limit, ZGC lets a quiet node's heap fill to 93%, and a surge of writes then stalls allocations. */
    static final double SOFT_HEAP_LIMIT_FRACTION = 0.8;

    /** Concurrent steps start only while they fit below this fraction of the heap limit together. */
    private static final double CONCURRENT_LIMIT_FRACTION = 0.85;

    /** For this long after its start, a step may not have allocated its bytes yet. */
    static final Duration ALLOCATION_DURATION = Duration.ofMillis(250);

    private static final long MIN_DELAYED_BYTES = 8L << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_POLL_COUNT = 200;

    private final double heapBytes;
    private final DoubleSupplier measureHeapUsage;
    private final LongSupplier nanoClock;

    /** The size of the steps that have started since intervalStartNanos. */
    private long startedBytes;

    private long intervalStartNanos;

    /** @param measureHeapUsage returns the fraction of {@code heapBytes} that is in use, garbage included */
    HeapHeadroom(double heapBytes, DoubleSupplier measureHeapUsage, LongSupplier nanoClock) {
        this.heapBytes = heapBytes;
        this.measureHeapUsage = measureHeapUsage;
        this.nanoClock = nanoClock;
    }

    /** Returns false if the wait timed out. */
    @CanIgnoreReturnValue
    boolean awaitHeadroom(long sizeBytes) {
        for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
            if (sizeBytes < MIN_DELAYED_BYTES || tryStartStep(sizeBytes)) {
                return true;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return false;
    }

    synchronized boolean tryStartStep(long sizeBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (startedBytes == 0 || nowNanos - intervalStartNanos >= ALLOCATION_DURATION.toNanos()) {
            startedBytes = 0;
            intervalStartNanos = nowNanos;
        }
        double usage = measureHeapUsage.getAsDouble();
        if (usage > SOFT_HEAP_LIMIT_FRACTION
                || (startedBytes > 0
                        && usage + (double) (startedBytes + sizeBytes) / heapBytes > CONCURRENT_LIMIT_FRACTION)) {
            return false;
        }
        startedBytes += sizeBytes;
        return true;
    }
}
