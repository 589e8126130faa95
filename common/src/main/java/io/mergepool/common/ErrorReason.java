package io.mergepool.common;

/** Distinguishes errors with the same {@link ErrorCode} that a node handles differently, or that have their own SQLSTATE. */
public enum ErrorReason {
    UNSPECIFIED,
    /** The catalog with which a request was planned has changed. Plan it again. */
    STALE_CATALOG,
    SYNTAX_ERROR,
    UNSUPPORTED_FEATURE,
    UNDEFINED_COLUMN,
    /** Text is not a value of the type that it is converted to. */
    INVALID_TEXT,
    VALUE_OUT_OF_RANGE,
    DIVISION_BY_ZERO,
    NOT_NULL_VIOLATION,
    /** The leader has refused a statement's record because of a change since its snapshot. Evaluate the statement again. */
    CONFLICT,
    /** The leader has refused a transaction's record, because a write since its snapshot has one of its keys. */
    KEY_CONFLICT,
    /** An owner is still preparing the commit record of a bulk commit, or has room for it only after merges. Send it again. */
    BULK_COMMIT_NOT_READY,
    /** The leader has had no memory for a commit record. Ask it again. */
    LEADER_MEMORY_FULL,
    /** A commit record was sent, and may be logged. Only a {@code RunningStatement} tells this from other causes of UNAVAILABLE. */
    OUTCOME_UNKNOWN,
    /** An owner no longer has, or never had, a shard's state at the commit position of a query. */
    POSITION_UNAVAILABLE,
    /** A query has waited the whole request timeout for the log of its shards. */
    LOG_TIMEOUT
}
