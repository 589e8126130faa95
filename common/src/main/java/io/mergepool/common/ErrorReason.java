package io.mergepool.common;

/** Distinguishes errors with the same {@link ErrorCode} that a node handles differently. Clients do not receive it. */
public enum ErrorReason {
    UNSPECIFIED,
    /** The leader has refused a statement's record because of a change since its snapshot. Evaluate the statement again. */
    CONFLICT,
    /** An owner no longer has, or never had, a shard's state at the commit position of a query. */
    POSITION_UNAVAILABLE,
    /** A query has waited the whole request timeout for the log of its shards. */
    LOG_TIMEOUT
}
