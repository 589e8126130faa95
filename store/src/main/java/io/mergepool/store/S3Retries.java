package io.mergepool.store;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Repeats a request, across servers, until it has a definite result or the retry timeout passes. Thread-safe. */
final class S3Retries {
    /** Errors that Amazon S3 documents as transient although their status is below 500. */
    private static final Set<String> TRANSIENT_ERROR_CODES = Set.of(
            "ConditionalRequestConflict",
            "OperationAborted",
            "RequestTimeout",
            "BadDigest",
            "IncompleteBody",
            "ExpiredToken");

    private static final int INSUFFICIENT_STORAGE = 507;
    private static final long INITIAL_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    /** An election takes a few hundred milliseconds, and a longer backoff would add to the stall that it causes. */
    private static final long MAX_FAILOVER_BACKOFF_MILLIS = 100;

    private final S3Endpoints endpoints;
    private final Duration retryTimeout;
    private final Counter retryCounter;
    /** The keys of the conditional writes in flight. */
    private final Multiset<String> writtenKeys = ConcurrentHashMultiset.create();

    S3Retries(S3Endpoints endpoints, Duration retryTimeout, MeterRegistry registry) {
        this.endpoints = endpoints;
        this.retryTimeout = retryTimeout;
        this.retryCounter = registry.counter("mergepool.store.retries");
    }

    /** Blocks until {@code request} returns. Throws only MergepoolException. */
    <T> T execute(String operation, String key, Function<S3Endpoint, T> request) {
        return runAttempts(operation, key, attemptIndex -> endpoints.selectEndpoint(key, attemptIndex, false), request);
    }

    /** Like {@link #execute}, but avoids a slow server, and the server of a write of {@code key} that is in flight. */
    <T> T executeConditionalWrite(String key, Function<S3Endpoint, T> request) {
        int inFlightCount = writtenKeys.add(key, 1);
        try {
            return runAttempts(
                    "put",
                    key,
                    attemptIndex -> endpoints.selectEndpoint(key, inFlightCount + attemptIndex, true),
                    endpoint -> {
                        long startNanos = System.nanoTime();
                        T result = request.apply(endpoint);
                        endpoints.recordConditionalWrite(endpoint, System.nanoTime() - startNanos);
                        return result;
                    });
        } finally {
            writtenKeys.remove(key);
        }
    }

    private <T> T runAttempts(
            String operation, String key, IntFunction<S3Endpoint> selectEndpoint, Function<S3Endpoint, T> request) {
        long startNanos = System.nanoTime();
        boolean mayBeApplied = false;
        for (int attemptIndex = 0; ; attemptIndex++) {
            S3Endpoint endpoint = selectEndpoint.apply(attemptIndex);
            try {
                return endpoint.execute(request);
            } catch (MergepoolException error) {
                throw error;
            } catch (RuntimeException error) {
                ErrorCode code = classifyError(error);
                boolean isTimedOut = attemptIndex > 0 && System.nanoTime() - startNanos > retryTimeout.toNanos();
                boolean isStoreFull = error instanceof S3Exception response
                        && response.statusCode() == INSUFFICIENT_STORAGE
                        && attemptIndex + 1 >= endpoints.getEndpointCount();
                // A server with a wrong clock denies every request, so a denial is final only once each server had a
                // turn.
                boolean isRetriable = code == ErrorCode.UNAVAILABLE
                        || (code == ErrorCode.PERMISSION_DENIED && attemptIndex + 1 < endpoints.getEndpointCount());
                if (!isRetriable || isTimedOut || isStoreFull) {
                    throw new MergepoolException(
                            mayBeApplied ? ErrorCode.UNAVAILABLE : code,
                            "Object store request failed: operation=%s, key=%s, endpoint=%s, attemptCount=%d: %s"
                                    .formatted(
                                            operation, key, endpoint.getName(), attemptIndex + 1, error.getMessage()),
                            error);
                }
                // A later rejection says nothing about this attempt of a write.
                mayBeApplied |=
                        code == ErrorCode.UNAVAILABLE && (operation.startsWith("put") || operation.equals("delete"));
                retryCounter.increment();
                sleepBeforeRetry(attemptIndex);
            }
        }
    }

    private void sleepBeforeRetry(int attemptIndex) {
        int endpointCount = endpoints.getEndpointCount();
        if (attemptIndex + 1 < endpointCount) {
            return;
        }
        long limitMillis = Math.min(
                endpointCount > 1 ? MAX_FAILOVER_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS,
                INITIAL_BACKOFF_MILLIS << Math.min(attemptIndex, 10));
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis + 1));
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The object store client is closed", error);
        }
    }

    private static ErrorCode classifyError(RuntimeException error) {
        if (!(error instanceof S3Exception response)) {
            return ErrorCode.UNAVAILABLE;
        }
        int statusCode = response.statusCode();
        if (statusCode >= 500 || TRANSIENT_ERROR_CODES.contains(getErrorCode(response))) {
            return ErrorCode.UNAVAILABLE;
        }
        return switch (statusCode) {
            case 408, 409, 429 -> ErrorCode.UNAVAILABLE;
            case 401, 403 -> ErrorCode.PERMISSION_DENIED;
            default -> ErrorCode.INVALID_ARGUMENT;
        };
    }

    static String getErrorCode(S3Exception error) {
        return error.awsErrorDetails() == null
                ? ""
                : String.valueOf(error.awsErrorDetails().errorCode());
    }
}
