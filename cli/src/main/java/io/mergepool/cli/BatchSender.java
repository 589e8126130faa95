package io.mergepool.cli;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of a load into batches, and sends each under a request id. With a --producer-id, every run of the same
 * rows sends the same requests, whatever columns the table has by then, so that nodes recognize the repeats.
 */
final class BatchSender {
    private final MergepoolClient client;
    private final BackpressureRetries retries;
    private final String tableName;
    private final StagedRows rows;
    private String batchProducerId = UUID.randomUUID().toString();
    private long batchRowLimit;
    private long batchNumber;

    /** Throws INVALID_ARGUMENT if an earlier run with {@code producerId} has read other rows from the same file. */
    BatchSender(
            MergepoolClient client,
            BackpressureRetries retries,
            String tableName,
            StagedRows rows,
            @Nullable String producerId)
            throws IOException {
        this.client = client;
        this.retries = retries;
        this.tableName = tableName;
        this.rows = rows;
        this.batchRowLimit = rows.computeBatchRowLimit();
        if (producerId != null && rows.getRowCount() > 0) {
            matchFirstRun(producerId);
        }
    }

    private void matchFirstRun(String producerId) throws IOException {
        HashCode contentHash = rows.computeContentHash();
        long contentNumber = contentHash.asLong() >>> 2;
        if (recordIfAbsent(deriveProducerId("load-content-", producerId, rows.getFileHash()), contentNumber)
                != contentNumber) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("An earlier run with --producer-id %s read this file with other flags or into other columns of table %s."
                                    + " To store all its rows again, pass another --producer-id. No rows were loaded.")
                            .formatted(producerId, tableName));
        }
        // A node recognizes each batch by itself. If two versions of a file shared an id, an edited batch would
        // overwrite the rows of a later batch that is skipped.
        batchProducerId = deriveProducerId("load-", producerId, contentHash);
        matchPreviousRelease(producerId);
        batchRowLimit = recordIfAbsent(deriveProducerId("load-limit-", producerId, contentHash), batchRowLimit);
    }

    /**
     * Selects the requests of 0.3.0 if it may have sent them. It recorded no row limit, ignored dropped columns, and sent a load
     * of one batch under {@code producerId} itself.
     */
    private void matchPreviousRelease(String producerId) throws IOException {
        long previousRowLimit = rows.computeBatchRowLimit(0);
        if (hasStoredBatch(batchProducerId)) {
            batchRowLimit = previousRowLimit;
        } else if (hasStoredBatch(producerId) && rows.fitsInOneBatch(previousRowLimit)) {
            batchRowLimit = previousRowLimit;
            batchProducerId = producerId;
        }
    }

    private boolean hasStoredBatch(String producerId) {
        return client.findLastBatchNumber(producerId, tableName).isPresent();
    }

    /** The table is no part of the result, because a node keeps the ids of ingests per table, also across a rename. */
    private static String deriveProducerId(String prefix, String producerId, HashCode hash) {
        return prefix + Hashing.sha256().hashString(hash + producerId, StandardCharsets.UTF_8);
    }

    /**
     * Returns the value that the table has under {@code key}, after recording {@code value} if it has none. The record is the
     * batch number of an ingest without rows, so it is kept as long as the ids of the batches.
     */
    private long recordIfAbsent(String key, long value) {
        OptionalLong recordedValue = client.findLastBatchNumber(key, tableName);
        if (recordedValue.isEmpty()) {
            retries.runRequest(() -> client.ingest(tableName, VectorSchemaRoot.of(), key, value));
        }
        return recordedValue.orElse(value);
    }

    boolean loadNextBatch() throws IOException {
        batchNumber++;
        return rows.loadNextBatch(batchRowLimit);
    }

    void sendBatch() {
        retries.runRequest(() -> client.ingest(tableName, rows.getInputColumns(), batchProducerId, batchNumber));
    }
}
