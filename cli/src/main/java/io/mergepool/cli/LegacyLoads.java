package io.mergepool.cli;

import io.mergepool.cli.LoadRequests.Offset;
import io.mergepool.cli.LoadRequests.Range;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Recognizes the rows that releases 0.2.0 and 0.3.0 have loaded. They committed each batch by itself, with the numbers from 1 on.
 * Their batch boundaries depended on the table's columns at the time, so the node searches them among the chunk boundaries.
 * Those are the ones of 0.3.0. Where they miss a batch of 0.2.0, the load is refused.
 */
record LegacyLoads(LoadRequests requests) {
    // Each of their batches ended with the chunk that reached one of these, or earlier.
    private static final long MAX_BATCH_ROW_COUNT = 100_000;
    private static final long MAX_BATCH_BYTES = 16 << 20;

    /** A chunk of 0.2.0 had up to this many rows. */
    private static final long MAX_CHUNK_ROW_COUNT = 32_768;

    /**
     * Completes the load of an earlier release, and returns the number of rows that this has stored. Returns nothing if there is none.
     *
     * @param isDerivedId whether only these rows can have used {@code producerId}. Otherwise all their batches must be committed
     */
    OptionalLong completeLoad(String producerId, boolean isDerivedId) throws IOException {
        long lastBatchNumber = requests.findLastBatchNumber(producerId).orElse(0);
        long totalRowCount = requests.rows().getRowCount();
        Offset end = Offset.START;
        Range lastBatch = null;
        long batchCount = 0;
        while (batchCount < lastBatchNumber && end.rowIndex() < totalRowCount) {
            long maxRowCount = requests.skipChunks(end, MAX_BATCH_ROW_COUNT + MAX_CHUNK_ROW_COUNT, MAX_BATCH_BYTES)
                            .rowIndex()
                    - end.rowIndex();
            long rowCount = requests.findRepeatedRowCount(new Range(end, maxRowCount, 1), producerId, batchCount + 1);
            if (rowCount < 0 && !isDerivedId && !isSingleBatch()) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "A release before 0.4.0 has used --producer-id %s for table %s, and may have loaded these rows. To store them, pass another --producer-id"
                                .formatted(producerId, requests.tableName()));
            }
            if (rowCount <= 0) {
                break;
            }
            batchCount++;
            lastBatch = new Range(end, rowCount, 1);
            end = requests.skipChunks(end, rowCount, Long.MAX_VALUE);
        }
        boolean hasAllRows = end.rowIndex() == totalRowCount;
        if (lastBatch == null || !(hasAllRows || isDerivedId)) {
            return OptionalLong.empty();
        }
        // If that run was interrupted, some shards may lack its last batch.
        requests.ingestRows(lastBatch, producerId, batchCount);
        return OptionalLong.of(
                hasAllRows
                        ? 0
                        : requests.ingestUnlessRepeated(requests.selectRemainingRows(end), producerId, batchCount + 1));
    }

    /** Returns whether 0.2.0 would have sent all rows as one batch, which a search then finds for certain. */
    private boolean isSingleBatch() throws IOException {
        Offset end = requests.skipChunks(Offset.START, MAX_BATCH_ROW_COUNT, MAX_BATCH_BYTES);
        return end.rowIndex() == requests.rows().getRowCount()
                && end.rowIndex() <= MAX_BATCH_ROW_COUNT
                && end.position() <= MAX_BATCH_BYTES;
    }
}
