package io.mergepool.blobserver.s3;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Counts the S3 listener's requests and bytes. Thread-safe. */
public final class S3Metrics {
    private record RequestKind(String operation, int status) {}

    private static final Set<HttpMethod> KNOWN_METHODS =
            Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.PUT, HttpMethod.POST, HttpMethod.DELETE);

    private final MeterRegistry registry;
    private final Map<RequestKind, Counter> requestCounters = new ConcurrentHashMap<>();
    private final Timer responseTimer;
    private final Counter receivedBytes;
    private final Counter sentBytes;

    public S3Metrics(MeterRegistry registry) {
        this.registry = registry;
        this.responseTimer = registry.timer("mergepool.blob.response");
        this.receivedBytes = registry.counter("mergepool.blob.bytes", "direction", "write");
        this.sentBytes = registry.counter("mergepool.blob.bytes", "direction", "read");
    }

    /** Returns the HTTP method, or LIST for a listing, which Amazon S3 prices differently from another GET. */
    static String getOperationName(HttpRequest request) {
        if (request.method().equals(HttpMethod.GET) && request.uri().contains("list-type=2")) {
            return "LIST";
        }
        return KNOWN_METHODS.contains(request.method()) ? request.method().name() : "OTHER";
    }

    void recordRequest(String operation, HttpResponseStatus status, long elapsedNanos) {
        requestCounters
                .computeIfAbsent(
                        new RequestKind(operation, status.code()),
                        kind -> registry.counter(
                                "mergepool.blob.requests",
                                "operation",
                                kind.operation(),
                                "status",
                                Integer.toString(kind.status())))
                .increment();
        responseTimer.record(elapsedNanos, TimeUnit.NANOSECONDS);
    }

    void recordReceivedBytes(int byteCount) {
        receivedBytes.increment(byteCount);
    }

    void recordSentBytes(int byteCount) {
        sentBytes.increment(byteCount);
    }
}
