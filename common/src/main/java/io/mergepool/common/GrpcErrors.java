package io.mergepool.common;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Converts between MergepoolException and a gRPC status with trailers for the code and the retry-after. */
public final class GrpcErrors {
    /** The trailer with the name of the ErrorCode. */
    public static final String CODE_TRAILER = "mergepool-error-code";

    /** The trailer with the minimum delay before a retry, in milliseconds. */
    public static final String RETRY_AFTER_TRAILER = "retry-after-ms";

    private static final Metadata.Key<String> CODE_KEY =
            Metadata.Key.of(CODE_TRAILER, Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> RETRY_AFTER_KEY =
            Metadata.Key.of(RETRY_AFTER_TRAILER, Metadata.ASCII_STRING_MARSHALLER);

    // Percent-encoding takes up to 9 bytes a character, and clients accept 8 KiB of trailers.
    private static final int MAX_MESSAGE_LENGTH = 800;

    private static final Pattern TRANSPORT_FAILURE = Pattern.compile("GOAWAY|RST_STREAM|end-of-stream|channel closed");

    private GrpcErrors() {}

    /** Returns the argument for {@code StreamObserver.onError}. */
    public static StatusRuntimeException toStatusException(Throwable error) {
        MergepoolException exception = toMergepoolException(error);
        return createStatus(exception).asRuntimeException(createTrailers(exception));
    }

    /** Ends {@code call} from an interceptor. */
    public static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, MergepoolException error) {
        call.close(createStatus(error), createTrailers(error));
        return new ServerCall.Listener<>() {};
    }

    /**
     * Returns the first MergepoolException or gRPC status among {@code error} and its causes, UNAVAILABLE for a task that
     * a stopped executor has rejected, or else INTERNAL.
     */
    public static MergepoolException toMergepoolException(Throwable error) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof MergepoolException exception) {
                return exception;
            }
            if (cause instanceof StatusRuntimeException exception) {
                return toMergepoolException(exception.getStatus(), exception.getTrailers());
            }
            if (cause instanceof RejectedExecutionException) {
                return new MergepoolException(
                        ErrorCode.UNAVAILABLE, "The server is stopping: " + cause.getMessage(), cause);
            }
            if (cause instanceof StatusException exception) {
                return toMergepoolException(exception.getStatus(), exception.getTrailers());
            }
        }
        Throwable cause = error;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return new MergepoolException(ErrorCode.INTERNAL, cause.toString(), cause);
    }

    public static MergepoolException toMergepoolException(Status status, @Nullable Metadata trailers) {
        String codeName = trailers == null ? null : trailers.get(CODE_KEY);
        String retryAfterText = trailers == null ? null : trailers.get(RETRY_AFTER_KEY);
        Long retryAfterMillis = retryAfterText == null ? null : Longs.tryParse(retryAfterText);
        ErrorCode inferredCode = toErrorCode(status);
        String message = Objects.requireNonNullElse(
                status.getDescription(), status.getCode().name());
        Throwable cause = status.getCause();
        // OpenSSL reports every rejected certificate as "General OpenSslEngine problem".
        Throwable reportedCause = cause instanceof SSLException ? Throwables.getRootCause(cause) : cause;
        return new MergepoolException(
                codeName == null
                        ? inferredCode
                        : Enums.getIfPresent(ErrorCode.class, codeName).or(inferredCode),
                reportedCause == null || reportedCause.getMessage() == null
                        ? message
                        : message + ": " + reportedCause.getMessage(),
                cause,
                retryAfterMillis == null ? Duration.ZERO : Duration.ofMillis(retryAfterMillis));
    }

    public static Status.Code toStatusCode(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> Status.Code.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> Status.Code.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Status.Code.PERMISSION_DENIED;
            case NOT_FOUND -> Status.Code.NOT_FOUND;
            case ALREADY_EXISTS -> Status.Code.ALREADY_EXISTS;
            case RETRY_LATER -> Status.Code.RESOURCE_EXHAUSTED;
            case UNAVAILABLE, NOT_OWNER -> Status.Code.UNAVAILABLE;
            case FENCED -> Status.Code.FAILED_PRECONDITION;
            case QUERY_LIMIT_EXCEEDED -> Status.Code.OUT_OF_RANGE;
            case CORRUPT_DATA -> Status.Code.DATA_LOSS;
            case INTERNAL -> Status.Code.INTERNAL;
        };
    }

    /** Classifies a status without our trailers, which the transport or another library produced. */
    private static ErrorCode toErrorCode(Status status) {
        return switch (status.getCode()) {
            case INVALID_ARGUMENT, UNIMPLEMENTED, OUT_OF_RANGE, FAILED_PRECONDITION -> ErrorCode.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
            case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
            case NOT_FOUND -> ErrorCode.NOT_FOUND;
            case ALREADY_EXISTS -> ErrorCode.ALREADY_EXISTS;
            // gRPC itself reports a message above the size limit with this code, and a retry cannot succeed.
            case RESOURCE_EXHAUSTED ->
                String.valueOf(status.getDescription()).contains("exceeds maximum size")
                        ? ErrorCode.INVALID_ARGUMENT
                        : ErrorCode.RETRY_LATER;
            case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED -> ErrorCode.UNAVAILABLE;
            case DATA_LOSS -> ErrorCode.CORRUPT_DATA;
            // A connection that breaks during a call can surface as UNKNOWN or INTERNAL.
            case UNKNOWN, INTERNAL, OK ->
                status.getCause() != null
                                || TRANSPORT_FAILURE
                                        .matcher(String.valueOf(status.getDescription()))
                                        .find()
                        ? ErrorCode.UNAVAILABLE
                        : ErrorCode.INTERNAL;
        };
    }

    private static Status createStatus(MergepoolException error) {
        String message = String.valueOf(error.getMessage());
        return toStatusCode(error.getCode())
                .toStatus()
                .withDescription(
                        message.length() > MAX_MESSAGE_LENGTH
                                ? message.substring(0, MAX_MESSAGE_LENGTH) + "..."
                                : message);
    }

    private static Metadata createTrailers(MergepoolException error) {
        Metadata trailers = new Metadata();
        trailers.put(CODE_KEY, error.getCode().name());
        if (error.getRetryAfter().isPositive()) {
            trailers.put(RETRY_AFTER_KEY, Long.toString(error.getRetryAfter().toMillis()));
        }
        return trailers;
    }

    /** Answers a unary call with the value or the error of {@code result}. */
    public static <T> void sendResult(StreamObserver<T> response, CompletableFuture<T> result) {
        var _ = result.whenComplete((value, error) -> {
            if (error == null) {
                response.onNext(value);
                response.onCompleted();
            } else {
                response.onError(toStatusException(error));
            }
        });
    }
}
