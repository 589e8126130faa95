package io.mergepool.client;

import io.mergepool.common.GrpcServers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The uploads to one server. On a slow link, a probe and its answer wait behind that traffic. Thread-safe. */
final class LinkActivity {
    /** 1 Mbit/s, which applies until a request shows a higher rate. */
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 125_000;

    private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();

    private final AtomicLong pendingRequestBytes = new AtomicLong();
    private final AtomicLong uploadBytesPerSecond = new AtomicLong(MIN_UPLOAD_BYTES_PER_SECOND);

    void recordRequestStart(long sizeBytes) {
        pendingRequestBytes.addAndGet(sizeBytes);
    }

    void recordRequestEnd(long sizeBytes, long durationNanos, boolean isSuccessful) {
        pendingRequestBytes.addAndGet(-sizeBytes);
        if (isSuccessful) {
            uploadBytesPerSecond.accumulateAndGet(sizeBytes * NANOS_PER_SECOND / Math.max(1, durationNanos), Math::max);
        }
    }

    /** Returns how long the request bytes ahead of a new call may take. Flow control bounds them at one window. */
    Duration estimateUploadDelay() {
        long queuedBytes = Math.min(pendingRequestBytes.get(), GrpcServers.FLOW_CONTROL_WINDOW_BYTES);
        return Duration.ofNanos(queuedBytes * NANOS_PER_SECOND / uploadBytesPerSecond.get());
    }
}
