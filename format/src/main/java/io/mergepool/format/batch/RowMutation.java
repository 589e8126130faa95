package io.mergepool.format.batch;

import io.mergepool.protocol.ScanRequest;

/** An UPDATE or DELETE with bound parameters. The shard's owner may evaluate it more than once. */
public interface RowMutation {
    /** Returns the scan for candidate rows: no aggregation, no limit, and every column in schema order. */
    ScanRequest getScanRequest();

    /** Returns the upserts or tombstones for those of {@code candidates} that match. Key columns are unchanged. */
    RowBatch computeChanges(RowBatch candidates);

    /** Returns an upper bound on the size of the values that the statement assigns to one row. */
    long getMaxAssignedBytes();
}
