package io.mergepool.query;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.protocol.ScanRequest;

/** One snapshot of each shard of a table, for a query that scans the table more than once. */
public interface TableSnapshot extends AutoCloseable {
    /** Like {@link Warehouse#scan}. Throws UNAVAILABLE if an owner has lost its snapshots since they were taken. */
    BatchIterator scan(ScanRequest request);

    @Override
    void close();
}
