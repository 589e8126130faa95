package io.mergepool.simulation;

/** A simulation has broken a promise. */
final class InvariantViolation extends AssertionError {
    private static final long serialVersionUID = 1;

    enum Invariant {
        /** Every node that would answer a query now gives the reference's answer. */
        ANSWERS_EQUAL_REFERENCE,
        /** Visibility recomputed from a manifest's files equals a replay of all delta files ever flushed. */
        FILES_EQUAL_REFERENCE,
        /** Every owner of a shard gives a sequence to the same row, unless a bulk overlap has renumbered the rows. */
        STABLE_SEQUENCES,
        /** The bitmaps that a node maintains equal those recomputed from its base files and in-memory rows. */
        BITMAPS_EQUAL_RECOMPUTED,
        /** A snapshot returns the same rows for as long as it is open. */
        STABLE_SNAPSHOT,
        /** A query has all of a write's rows in the shards that it reads, or none. */
        ATOMIC_WRITES,
        /** No query has the rows of an attempt that was refused. */
        NO_REFUSED_WRITE_APPLIED,
        /** One attempt of a request is applied, and every repeat succeeds, even at the backlog bound. */
        EXACTLY_ONCE,
        /** A query has every write that was acknowledged, or read by a query, before it began. */
        FRESH_QUERIES,
        /** A tenant's writes and queries are strictly serializable. */
        ONE_COMMIT_ORDER,
        /** Each statement has read, and takes effect in, the state at its index in one serial order of the records. */
        SERIALIZABLE_STATEMENTS,
        /** The edits and reads of a tenant's catalog are linearizable. */
        ONE_CATALOG_ORDER,
        AT_MOST_ONE_INSTALL_PER_INPUT,
        /** Only the owner grants attempts, and accepts only the latest, unexpired one. */
        NO_FENCED_RESULT,
        REPEATED_REPORT_SAME_ANSWER,
        REVOCATION_IS_FINAL,
        /** No leader accepts an append that arrives after its sender's lease was revoked. */
        NO_APPEND_OF_REVOKED_NODE,
        /** A node stops trusting its lease before an observer with the fastest clock may revoke it. */
        NO_EXPIRED_LEASE_TRUSTED,
        NO_LIVE_FILE_DELETED,
        NO_PINNED_FILE_DELETED,
        /** An honest merge on a healthy store does not fail, and a request fails only with a documented code. */
        NO_UNEXPECTED_ERROR,
        /** No leader accepts a direct append to a shard for which the log records no room. */
        NO_APPEND_WITHOUT_CREDIT,
        BACKLOG_MATCHES_MANIFESTS,
        PROGRESS,
        NO_LEAKED_OBJECT
    }

    final Invariant invariant;

    InvariantViolation(Invariant invariant, String detail) {
        super(invariant + " " + detail);
        this.invariant = invariant;
    }
}
