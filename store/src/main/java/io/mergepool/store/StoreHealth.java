package io.mergepool.store;

import io.mergepool.common.MergepoolException;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hc.client5.http.utils.DateUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** What the requests of one process have seen of its store. Times are those of the callers' event loops. Thread-safe. */
public final class StoreHealth {
    /** The blob service's error code for a block that none of its holders has intact. */
    public static final String DAMAGED_OBJECT_ERROR_CODE = "ObjectDamaged";

    /** Longer than the backoff of a throttled request, so that continued throttling leaves no gap. */
    private static final Duration THROTTLING_WINDOW = Duration.ofSeconds(5);
    /** Longer than a blob server's failover and than two attempts that time out. */
    private static final Duration MAX_HEALTHY_FAILURE_DURATION = Duration.ofSeconds(10);

    /** Longer than a change of log leader and its next failed read, so that a lasting failure leaves no gap. */
    private static final Duration FAILED_READ_WINDOW = Duration.ofSeconds(20);

    private record Failure(long requestStartNanos, FailureKind kind, String message) {}

    private record FailedRead(Failure failure, long endNanos) {}

    /** The latest failure of each request that is being repeated. */
    private final Map<Object, Failure> failuresByRequest = new LinkedHashMap<>();

    private final AtomicLong repeatedAttemptCount = new AtomicLong();
    private volatile @Nullable Long lastThrottlingNanos;
    private @Nullable FailedRead lastFailedRead;
    private volatile @Nullable String lastDateHeader;

    /** Returns whether {@code error} is the answer of a store that has no space. */
    public static boolean isStoreFull(MergepoolException error) {
        return FailureKind.classifyError(error) == FailureKind.FULL;
    }

    /** Returns whether {@code error} is the answer of a store that has lost the requested bytes. */
    static boolean isObjectDamaged(MergepoolException error) {
        return error.getCause() instanceof S3Exception response
                && S3Failover.getErrorCode(response).equals(DAMAGED_OBJECT_ERROR_CODE);
    }

    /** Returns the store's clock as of its latest response, if it sends one. */
    public Optional<Instant> findStoreTime() {
        return Optional.ofNullable(lastDateHeader).map(DateUtils::parseStandardDate);
    }

    void recordDateHeader(String value) {
        lastDateHeader = value;
    }

    /** Returns whether the store has recently asked for fewer requests. */
    public boolean isThrottled(long nowNanos) {
        Long throttlingNanos = lastThrottlingNanos;
        return throttlingNanos != null && nowNanos - throttlingNanos < THROTTLING_WINDOW.toNanos();
    }

    /** Returns the cause while a request waits because the store is full, denies access or lacks the bucket. */
    public Optional<String> findRefusal() {
        return findFailure(failure -> failure.kind().isRefusal());
    }

    /** Returns the latest cause of the oldest request that is being repeated. */
    public Optional<String> findAnyFailure() {
        return findFailure(_ -> true);
    }

    /** Returns the cause for which this process is unhealthy. A full store is none, because queries still work. */
    public Optional<String> findProblem(long nowNanos) {
        return findFailure(failure -> failure.kind() == FailureKind.PERMANENT
                        || (failure.kind() == FailureKind.TRANSIENT
                                && nowNanos - failure.requestStartNanos() > MAX_HEALTHY_FAILURE_DURATION.toNanos()))
                .or(() -> findFailedRead(nowNanos).map(Failure::message));
    }

    /** Makes this process unhealthy for a while, because data that it needs has been unreadable since {@code startNanos}. */
    public synchronized void recordFailedRead(long startNanos, String message, long nowNanos) {
        lastFailedRead = new FailedRead(new Failure(startNanos, FailureKind.TRANSIENT, message), nowNanos);
    }

    private synchronized Optional<Failure> findFailedRead(long nowNanos) {
        return Optional.ofNullable(lastFailedRead)
                .filter(read -> nowNanos - read.endNanos() < FAILED_READ_WINDOW.toNanos())
                .map(FailedRead::failure);
    }

    private synchronized Optional<String> findFailure(Predicate<Failure> predicate) {
        for (Failure failure : failuresByRequest.values()) {
            if (predicate.test(failure)) {
                return Optional.of(failure.message());
            }
        }
        return Optional.empty();
    }

    /** Returns the age of the oldest unfinished request whose latest failure is of {@code kind}, or 0. */
    private synchronized double getFailingSeconds(FailureKind kind, long nowNanos) {
        return Stream.concat(failuresByRequest.values().stream(), findFailedRead(nowNanos).stream())
                .filter(failure -> failure.kind() == kind)
                .mapToDouble(failure -> (nowNanos - failure.requestStartNanos()) / 1e9)
                .max()
                .orElse(0);
    }

    synchronized void recordFailure(Object request, long requestStartNanos, MergepoolException error, long nowNanos) {
        FailureKind kind = FailureKind.classifyError(error);
        failuresByRequest.put(request, new Failure(requestStartNanos, kind, String.valueOf(error.getMessage())));
        if (kind == FailureKind.THROTTLED) {
            lastThrottlingNanos = nowNanos;
        }
    }

    void recordRepeatedAttempt() {
        repeatedAttemptCount.incrementAndGet();
    }

    void registerMetrics(MeterRegistry registry) {
        FunctionCounter.builder("mergepool.store.retries", repeatedAttemptCount, AtomicLong::doubleValue)
                .register(registry);
        for (FailureKind kind : FailureKind.values()) {
            Gauge.builder("mergepool.store.failing.seconds", () -> getFailingSeconds(kind, System.nanoTime()))
                    .tag("cause", kind.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
    }

    synchronized void removeRequest(Object request) {
        failuresByRequest.remove(request);
    }
}
