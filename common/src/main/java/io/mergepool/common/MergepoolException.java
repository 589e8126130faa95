package io.mergepool.common;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An error whose code tells the caller what to do next. */
public final class MergepoolException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final ErrorReason reason;
    private final Duration retryAfter;

    public MergepoolException(ErrorCode code, String message) {
        this(code, message, null, Duration.ZERO);
    }

    public MergepoolException(ErrorCode code, String message, @Nullable Throwable cause) {
        this(code, message, cause, Duration.ZERO);
    }

    public MergepoolException(ErrorCode code, String message, @Nullable Throwable cause, Duration retryAfter) {
        this(code, ErrorReason.UNSPECIFIED, message, cause, retryAfter);
    }

    public MergepoolException(ErrorCode code, ErrorReason reason, String message) {
        this(code, reason, message, null, Duration.ZERO);
    }

    public MergepoolException(
            ErrorCode code, ErrorReason reason, String message, @Nullable Throwable cause, Duration retryAfter) {
        super(message, cause);
        this.reason = reason;
        this.code = code;
        this.retryAfter = retryAfter;
    }

    /** Returns whether {@code error} or one of its causes is a MergepoolException with {@code code}. */
    public static boolean hasCode(Throwable error, ErrorCode code) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof MergepoolException exception) {
                return exception.code == code;
            }
        }
        return false;
    }

    public ErrorCode getCode() {
        return code;
    }

    public ErrorReason getReason() {
        return reason;
    }

    /** Returns the minimum delay before a retry, or zero if there is none. */
    public Duration getRetryAfter() {
        return retryAfter;
    }
}
