package io.mergepool.store;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ExecutableHttpRequest;

/**
 * One HTTP request in flight and its deadline, which each transferred piece of a body extends. A socket timeout would
 * cover neither a blocked write nor a response that trickles. Thread-safe.
 */
final class Transmission {
    static final int PIECE_BYTES = 256 << 10;
    static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(4);
    /** For a listing or a batch delete, which has the store work on up to 1,000 keys. */
    private static final Duration MULTI_KEY_TIMEOUT = Duration.ofSeconds(15);

    private final ExecutableHttpRequest request;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private volatile long lastProgressNanos = startNanos;
    private volatile @Nullable String abortCause;

    Transmission(ExecutableHttpRequest request, boolean isMultiKey) {
        this.request = request;
        this.timeout = isMultiKey ? MULTI_KEY_TIMEOUT : PROGRESS_TIMEOUT;
    }

    long getStartNanos() {
        return startNanos;
    }

    void recordProgress() {
        lastProgressNanos = System.nanoTime();
    }

    void checkDeadline(long nowNanos) {
        if (nowNanos - lastProgressNanos > timeout.toNanos()) {
            abortRequest("No progress for %d s".formatted(timeout.toSeconds()));
        }
    }

    void abortRequest(String cause) {
        abortCause = cause;
        request.abort();
    }

    @Nullable
    String getAbortCause() {
        return abortCause;
    }
}
