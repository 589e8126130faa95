package io.mergepool.store;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Why an attempt of a store request failed, and the backoff before the next one. */
enum FailureKind {
    /** A lost connection, a timeout or a server error. */
    TRANSIENT(Backoff.ofMillis(10, 500)),
    /** The store asks for fewer requests. */
    THROTTLED(Backoff.ofMillis(200, 3_000)),
    /** The store has no space. */
    FULL(Backoff.ofMillis(1_000, 2_000)),
    /** The request cannot succeed as it is, as after a 403 or for a missing bucket. */
    PERMANENT(Backoff.ofMillis(1_000, 5_000));

    private static final int INSUFFICIENT_STORAGE = 507;

    @SuppressWarnings("ImmutableEnumChecker") // A record of two durations.
    private final Backoff backoff;

    FailureKind(Backoff backoff) {
        this.backoff = backoff;
    }

    static FailureKind classifyError(MergepoolException error) {
        if (error.getCause() instanceof S3Exception response && response.statusCode() == INSUFFICIENT_STORAGE) {
            return FULL;
        }
        if (error.getRetryAfter().isPositive()) {
            return THROTTLED;
        }
        return error.getCode() == ErrorCode.UNAVAILABLE ? TRANSIENT : PERMANENT;
    }

    Backoff getBackoff() {
        return backoff;
    }

    /** Returns whether only an operator's action lets the request succeed. */
    boolean isRefusal() {
        return this == FULL || this == PERMANENT;
    }
}
