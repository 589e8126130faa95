package io.mergepool.cli;

import io.mergepool.cli.LoadRequests.Offset;
import io.mergepool.cli.LoadRequests.Range;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Recognizes the rows that releases 0.2.0 and 0.3.0 have loaded. They committed each batch by itself, with the numbers from 1 on.
 * Their batch boundaries depended on the table's columns at the time, so the node searches them among the chunk boundaries of each.
 * 0.3.0 had the current chunks. Those of 0.2.0 are known for the current column count and short values; otherwise the load is refused.
 */
record LegacyLoads(LoadRequests requests) {
    // Each of their batches ended with the chunk that reached one of these, or earlier.
    private static final long MAX_BATCH_ROW_COUNT = 100_000;
    private static final long MAX_BATCH_BYTES = 16 << 20;

    /** A chunk of 0.2.0 ended with the row that reached this many values, or earlier if it had over 2 Mi characters. */
    private static final long MAX_CHUNK_VALUE_COUNT = 32_768;

    /**
     * Completes the load of an earlier release, and returns the number of rows that this has stored. Returns nothing if there is none.
     *
     * @param isDerivedId whether only these rows can have used {@code producerId}. Otherwise a shorter file may have
     */
    OptionalLong completeLoad(String producerId, boolean isDerivedId) throws IOException {
        long lastBatchNumber = requests.findLastBatchNumber(producerId).orElse(0);
        long totalRowCount = requests.rows().getRowCount();
        Offset end = Offset.START;
        Range lastBatch = null;
        long batchCount = 0;
        while (batchCount < lastBatchNumber && end.rowIndex() < totalRowCount) {
            long rowCount = findBatch(end, producerId, batchCount + 1, isDerivedId);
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
            lastBatch = requests.selectRows(end, rowCount);
            end = requests.skipRows(end, rowCount, Long.MAX_VALUE);
        }
        boolean hasAllRows = end.rowIndex() == totalRowCount;
        if (lastBatch == null || !(hasAllRows || isDerivedId || isInterrupted(lastBatch, end, producerId))) {
            return OptionalLong.empty();
        }
        // If that run was interrupted, some shards may lack its last batch.
        requests.ingestRows(lastBatch, producerId, batchCount);
        return OptionalLong.of(
                hasAllRows
                        ? 0
                        : requests.ingestUnlessRepeated(requests.selectRemainingRows(end), producerId, batchCount + 1));
    }

    /** Returns the row count of the batch that begins at {@code start}, like {@link LoadRequests#findRepeatedRowCount}. */
    private long findBatch(Offset start, String producerId, long batchNumber, boolean isDerivedId) throws IOException {
        long chunkRowCount = computeChunkRowCountOfRelease020();
        if (!isDerivedId) {
            // The rows of the current chunks are staged with more metadata, so the same size has fewer of them.
            long maxRowCount = countBatchRows(start, 2 * MAX_BATCH_BYTES);
            long rowCount = requests.findRepeatedRowCount(
                    new Range(start, maxRowCount, chunkRowCount, true), producerId, batchNumber);
            if (rowCount > 0) {
                return rowCount;
            }
        }
        return requests.findRepeatedRowCount(
                new Range(start, countBatchRows(start, MAX_BATCH_BYTES), 1, false), producerId, batchNumber);
    }

    private long countBatchRows(Offset start, long sizeBytes) throws IOException {
        Offset end = requests.skipRows(start, MAX_BATCH_ROW_COUNT + MAX_CHUNK_VALUE_COUNT, sizeBytes);
        return end.rowIndex() - start.rowIndex();
    }

    private long computeChunkRowCountOfRelease020() {
        return Math.ceilDiv(
                MAX_CHUNK_VALUE_COUNT,
                requests.rows().getBatch().getFieldVectors().size());
    }

    /**
     * Returns true if 0.2.0 has ended {@code lastBatch} because it was full, and false if its file ended there. Throws
     * INVALID_ARGUMENT if either is possible.
     */
    private boolean isInterrupted(Range lastBatch, Offset end, String producerId) {
        if (lastBatch.rowCount() < MAX_BATCH_ROW_COUNT
                && end.position() - lastBatch.start().position() < MAX_BATCH_BYTES / 2) {
            return false;
        }
        if (lastBatch.rowCount() % computeChunkRowCountOfRelease020() == 0) {
            return true;
        }
        throw new MergepoolException(
                ErrorCode.INVALID_ARGUMENT,
                ("A release before 0.4.0 has loaded the first %d of these %d rows into table %s with --producer-id %s. That run was"
                                + " interrupted, or the file has grown since. Pass another --producer-id, and either the whole file or only the other rows")
                        .formatted(end.rowIndex(), requests.rows().getRowCount(), requests.tableName(), producerId));
    }

    /** Returns whether 0.2.0 would have sent all rows as one batch, which a search then finds for certain. */
    private boolean isSingleBatch() throws IOException {
        Offset end = requests.skipRows(Offset.START, MAX_BATCH_ROW_COUNT, MAX_BATCH_BYTES);
        return end.rowIndex() == requests.rows().getRowCount() && end.position() <= MAX_BATCH_BYTES;
    }
}
