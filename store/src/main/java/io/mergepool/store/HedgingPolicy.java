package io.mergepool.store;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when a request of one class that has no response is sent again. Few hedges are in flight at once, because a
 * slow store delays all requests and needs no more load. Thread-safe.
 */
final class HedgingPolicy {
    /** One more attempt after {@code delay}, if one of {@code permits} is free. */
    record Hedge(Duration delay, Semaphore permits) {}

    /** Below TCP's retransmission timeout of at least 200 ms, which a lost packet would otherwise cost. */
    private static final Duration MIN_EARLY_DELAY = Duration.ofMillis(60);

    private static final Duration MIN_LATE_DELAY = Duration.ofSeconds(1);
    private static final int LATENCY_FACTOR = 3;
    private static final int TRANSFER_BYTES_PER_MILLI = 10_000;
    private static final int AVERAGE_REQUEST_COUNT = 16;

    private final Semaphore earlyPermits = new Semaphore(2);
    private final Semaphore latePermits = new Semaphore(32);
    private final AtomicLong meanLatencyNanos = new AtomicLong(MIN_EARLY_DELAY.toNanos() * 2);

    static Duration computeTransferTime(long transferBytes) {
        return Duration.ofMillis(transferBytes / TRANSFER_BYTES_PER_MILLI);
    }

    List<Hedge> planHedges(long transferBytes) {
        Duration transferTime = computeTransferTime(transferBytes);
        Duration slowLatency = Duration.ofNanos(LATENCY_FACTOR * meanLatencyNanos.get());
        return List.of(
                new Hedge(Comparators.max(MIN_EARLY_DELAY.plus(transferTime), slowLatency), earlyPermits),
                new Hedge(
                        Comparators.max(MIN_LATE_DELAY.plus(transferTime), slowLatency.multipliedBy(2)), latePermits));
    }

    void recordLatency(long latencyNanos) {
        meanLatencyNanos.updateAndGet(mean -> mean + (latencyNanos - mean) / AVERAGE_REQUEST_COUNT);
    }
}
