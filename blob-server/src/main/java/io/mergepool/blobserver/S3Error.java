package io.mergepool.blobserver;

import com.google.common.base.Throwables;
import io.mergepool.store.StoreHealth;

/** An error with the HTTP status and the S3 error code that the client receives. */
public final class S3Error extends RuntimeException {
    private static final long serialVersionUID = 1;
    public static final int INSUFFICIENT_STORAGE = 507;

    /** Only between servers. */
    private static final int MISSING_REPLICA = 410;

    private final int status;
    private final String code;

    public S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    /** The outcome is unknown, and the client should repeat the request, preferably on another server. */
    public static S3Error createUnavailable(String message) {
        return new S3Error(503, "ServiceUnavailable", message);
    }

    public static S3Error createStorageFull(String message) {
        return new S3Error(INSUFFICIENT_STORAGE, "InsufficientStorage", message);
    }

    /** The server has no replica of a body, or the requested blocks are damaged in it. */
    public static S3Error createMissingReplica(String message) {
        return new S3Error(MISSING_REPLICA, "MissingReplica", message);
    }

    public static boolean isMissingReplica(Throwable error) {
        return convertError(error).status == MISSING_REPLICA;
    }

    /** Every holder of the current body of an object has answered that it lacks one of the requested blocks. */
    public static S3Error createObjectDamaged(String message) {
        return new S3Error(503, StoreHealth.DAMAGED_OBJECT_ERROR_CODE, message);
    }

    /** Returns the error of a peer that has answered with {@code status}. */
    public static S3Error createPeerError(int status, String message) {
        return switch (status) {
            case INSUFFICIENT_STORAGE -> createStorageFull(message);
            case MISSING_REPLICA -> createMissingReplica(message);
            default -> createUnavailable(message);
        };
    }

    public static S3Error createInvalidArgument(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    public static S3Error createNotImplemented(String feature) {
        return new S3Error(501, "NotImplemented", "The blob service does not implement " + feature);
    }

    public static S3Error createNoSuchKey(String key) {
        return new S3Error(404, "NoSuchKey", "Object does not exist: key=" + key);
    }

    /** Returns the S3Error among the causes of {@code error}, or an InternalError that describes it. */
    public static S3Error convertError(Throwable error) {
        for (Throwable cause : Throwables.getCausalChain(error)) {
            if (cause instanceof S3Error s3Error) {
                return s3Error;
            }
        }
        return new S3Error(500, "InternalError", Throwables.getRootCause(error).toString());
    }

    public int getStatus() {
        return status;
    }

    public String getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
