package io.mergepool.store;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Sends one attempt of a request, to each server at most once and without delay. Thread-safe. */
final class S3Failover {
    /** Errors that Amazon S3 documents as transient although their status is below 500. */
    private static final Set<String> TRANSIENT_ERROR_CODES = Set.of(
            "ConditionalRequestConflict",
            "OperationAborted",
            "RequestTimeout",
            "BadDigest",
            "IncompleteBody",
            "ExpiredToken",
            "TokenRefreshRequired");

    private static final int SERVICE_UNAVAILABLE = 503;

    private final S3Endpoints endpoints;
    /** The identities of the requests in flight, so that a hedge goes to another server. */
    private final Multiset<String> inFlightIds = ConcurrentHashMultiset.create();

    S3Failover(S3Endpoints endpoints) {
        this.endpoints = endpoints;
    }

    /**
     * Blocks until a server gives {@code request} a result. Throws only MergepoolException.
     *
     * @param operation identifies the request among those for {@code key}
     * @param isConditionalWrite whether to avoid a slow server
     */
    <T> T executeRequest(String operation, String key, boolean isConditionalWrite, Function<S3Endpoint, T> request) {
        String requestId = operation + " " + key;
        int inFlightCount = inFlightIds.add(requestId, 1);
        try {
            List<MergepoolException> errors = new ArrayList<>();
            for (S3Endpoint endpoint : endpoints.rankEndpoints(key, inFlightCount, isConditionalWrite)) {
                if (!errors.isEmpty() && endpoint.getHealth() == S3Endpoint.Health.UNRESPONSIVE) {
                    continue;
                }
                long startNanos = System.nanoTime();
                try {
                    T result = endpoint.execute(request);
                    if (isConditionalWrite) {
                        endpoints.recordConditionalWrite(endpoint, System.nanoTime() - startNanos);
                    }
                    return result;
                } catch (MergepoolException error) {
                    throw error;
                } catch (RuntimeException error) {
                    errors.add(convertError(operation, key, endpoint, error));
                }
            }
            // A server with a wrong clock denies every request, so a denial is final only if every server gave one.
            throw Collections.min(errors, Comparator.comparingInt(S3Failover::getPrecedence));
        } finally {
            inFlightIds.remove(requestId);
        }
    }

    private static int getPrecedence(MergepoolException error) {
        if (StoreHealth.isObjectDamaged(error)) {
            return -1;
        }
        return switch (FailureKind.classifyError(error)) {
            case FULL -> 0;
            case THROTTLED -> 1;
            case TRANSIENT -> 2;
            case PERMANENT -> 3;
        };
    }

    private MergepoolException convertError(String operation, String key, S3Endpoint endpoint, RuntimeException error) {
        // Amazon S3 asks for a lower rate with every 503, and its response to HEAD has no error code.
        boolean isThrottled = error instanceof S3Exception response
                && (response.isThrottlingException()
                        || getErrorCode(response).equals("KMS.ThrottlingException")
                        || (response.statusCode() == SERVICE_UNAVAILABLE
                                && endpoints.getEndpointCount() == 1
                                && !getErrorCode(response).equals(StoreHealth.DAMAGED_OBJECT_ERROR_CODE)));
        return new MergepoolException(
                isThrottled ? ErrorCode.UNAVAILABLE : classifyError(error),
                "Object store request failed: operation=%s, key=%s, endpoint=%s: %s%s"
                        .formatted(
                                operation,
                                key,
                                endpoint.getName(),
                                error instanceof S3Exception response ? getErrorCode(response) + " " : "",
                                error.getMessage()),
                error,
                isThrottled ? FailureKind.THROTTLED.getBackoff().initialLimit() : Duration.ZERO);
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
            // Amazon S3 redirects requests while the name of a new bucket propagates.
            case 307, 408, 409 -> ErrorCode.UNAVAILABLE;
            // A response to HEAD has no error code that would tell an expired token from an invalid request.
            case 400 -> getErrorCode(response).isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT;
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
