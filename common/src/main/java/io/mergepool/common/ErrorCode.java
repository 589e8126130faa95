package io.mergepool.common;

/** Stable error codes, one per caller action. */
public enum ErrorCode {
    /** The request is wrong or exceeds a stated limit. Do not repeat it. */
    INVALID_ARGUMENT,
    UNAUTHENTICATED,
    PERMISSION_DENIED,
    NOT_FOUND,
    ALREADY_EXISTS,
    /** A backlog or queue is at its bound. Repeat the request after the retry-after. */
    RETRY_LATER,
    /** The outcome is unknown. Repeat the request with the same request id. */
    UNAVAILABLE,
    /** The called node does not own the shard and changed nothing. Find the owner and repeat the request. */
    NOT_OWNER,
    /** The epoch, attempt or lease is no longer current. Stop. */
    FENCED,
    /** A query exceeded its memory limit or timeout. */
    QUERY_LIMIT_EXCEEDED,
    /** Stored bytes failed validation. */
    CORRUPT_DATA,
    INTERNAL;

    /** Returns whether a repeat of the request may succeed. */
    public boolean isRetriable() {
        return this == RETRY_LATER || this == UNAVAILABLE || this == NOT_OWNER;
    }
}
