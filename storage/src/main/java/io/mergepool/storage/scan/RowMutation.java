package io.mergepool.storage.scan;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ScanRequest;
import java.util.function.BooleanSupplier;

/** An UPDATE or DELETE with bound parameters. The shard's owner may evaluate it more than once. */
public interface RowMutation {
    /** A row has changed since the statement read other rows for it. */
    final class StaleRowException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public StaleRowException() {
            super(null, null, false, false);
        }
    }

    /** Precedes a check of the rows. One that outlasts the statement's timeout fails with QUERY_LIMIT_EXCEEDED. */
    default void restartTimeout() {}

    /** Precedes the application of a committed statement, which a timeout would leave partly applied. */
    default void removeTimeout() {}

    /** Lets a long evaluation fail with UNAVAILABLE once {@code cancellationCheck} returns true. */
    default void setCancellationCheck(BooleanSupplier cancellationCheck) {}

    /** Returns the sequence above which a row is newer than the query that selected it. Such a row of a blind write is not changed. */
    default long getSnapshotSequence() {
        return Long.MAX_VALUE;
    }

    /** Returns whether any other row above {@link #getSnapshotSequence} is stale. */
    default boolean conflictsWithStatements() {
        return false;
    }

    /** Returns the scan for candidate rows: no limit, and every column in schema order. */
    ScanRequest getScanRequest();

    /** Returns a filter for one scan, which passes at least the rows that match and never fails on a value. */
    default PageFilter createFilter() {
        return PageFilter.NONE;
    }

    /**
     * Returns the upserts or tombstones for those of {@code candidates} that match. Key columns are unchanged. Throws
     * INVALID_ARGUMENT or {@link StaleRowException} if it cannot be applied to one of them, and INVALID_ARGUMENT if
     * the result would exceed the size of a write.
     */
    RowBatch computeChanges(RowBatch candidates);

    /** Returns an upper bound on the size of the values that the statement assigns to one row. */
    long getMaxAssignedBytes();
}
