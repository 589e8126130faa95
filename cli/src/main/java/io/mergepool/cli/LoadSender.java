package io.mergepool.cli;

import com.google.common.collect.AbstractIterator;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of a load as one ingest. With a --producer-id, every run of the same rows has the same request id, whatever
 * columns the table has by then, so that nodes recognize the repeat.
 */
final class LoadSender {
    // The formats of a load's requests. The numbers are stored.
    private static final long ONE_INGEST = 1;
    private static final long BATCHES_WITH_DERIVED_ID = 2;
    private static final long BATCH_WITH_USER_ID = 3;

    private final MergepoolClient client;
    private final BackpressureRetries retries;
    private final String tableName;
    private final StagedRows rows;
    private final LongConsumer progressListener;

    /** @param progressListener gets the number of rows that the current attempt has sent */
    LoadSender(
            MergepoolClient client,
            BackpressureRetries retries,
            String tableName,
            StagedRows rows,
            LongConsumer progressListener) {
        this.client = client;
        this.retries = retries;
        this.tableName = tableName;
        this.rows = rows;
        this.progressListener = progressListener;
    }

    /** Throws INVALID_ARGUMENT if an earlier run with {@code producerId} has read other rows from the same files. */
    void sendRows(@Nullable String producerId) throws IOException {
        if (rows.getRowCount() == 0) {
            return;
        }
        if (producerId == null) {
            sendIngest(UUID.randomUUID().toString());
            return;
        }
        HashCode contentHash = rows.computeContentHash();
        long contentNumber = contentHash.asLong() >>> 2;
        if (recordIfAbsent(deriveProducerId("load-content-", producerId, rows.getFileHash()), contentNumber)
                != contentNumber) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("An earlier run with --producer-id %s read this file with other flags or into other columns of table %s."
                                    + " To store all its rows again, pass another --producer-id")
                            .formatted(producerId, tableName));
        }
        // A statement may use producerId later, so every run follows the first one's choice.
        long format = recordIfAbsent(
                deriveProducerId("load-format-", producerId, contentHash), selectFormat(producerId, contentHash));
        if (format == ONE_INGEST) {
            sendIngest(deriveProducerId("load-all-", producerId, contentHash));
        } else {
            sendBatches(format == BATCH_WITH_USER_ID ? producerId : deriveProducerId("load-", producerId, contentHash));
        }
    }

    private void sendIngest(String producerId) {
        retries.runRequest(() -> client.ingestBatches(
                tableName,
                rows.getInputColumns().getSchema(),
                () -> readBatches(rows.computeBatchRowLimit()),
                producerId,
                1));
    }

    /** Selects the requests of 0.3.0 if it may have sent some of them. */
    private long selectFormat(String producerId, HashCode contentHash) throws IOException {
        if (hasStoredBatch(deriveProducerId("load-", producerId, contentHash))) {
            return BATCHES_WITH_DERIVED_ID;
        }
        return hasStoredBatch(producerId) && rows.fitsInOneBatch(rows.computeBatchRowLimit(0))
                ? BATCH_WITH_USER_ID
                : ONE_INGEST;
    }

    /** Sends the requests of 0.3.0, which committed each batch by itself and ignored dropped columns. */
    private void sendBatches(String producerId) {
        Iterator<VectorSchemaRoot> batches = readBatches(rows.computeBatchRowLimit(0));
        for (long count = 1; batches.hasNext(); count++) {
            VectorSchemaRoot batch = batches.next();
            long batchNumber = count;
            try {
                retries.runRequest(() -> client.ingest(tableName, batch, producerId, batchNumber));
            } catch (MergepoolException error) {
                throw batchNumber == 1
                        ? error
                        : new MergepoolException(
                                ErrorCode.UNAVAILABLE,
                                "Batch %d of the load that release 0.3.0 began has failed, and the earlier ones are loaded: %s"
                                        .formatted(batchNumber, error.getMessage()),
                                error);
            }
        }
    }

    private Iterator<VectorSchemaRoot> readBatches(long rowLimit) {
        rows.resetPosition();
        return new AbstractIterator<>() {
            private long sentRowCount;

            @Override
            protected @Nullable VectorSchemaRoot computeNext() {
                progressListener.accept(sentRowCount);
                try {
                    if (!rows.loadNextBatch(rowLimit)) {
                        return endOfData();
                    }
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
                sentRowCount += rows.getBatch().getRowCount();
                return rows.getInputColumns();
            }
        };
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
     * batch number of an ingest without rows, so it is kept as long as the id of the load.
     */
    private long recordIfAbsent(String key, long value) {
        OptionalLong recordedValue = client.findLastBatchNumber(key, tableName);
        if (recordedValue.isEmpty()) {
            retries.runRequest(() -> client.ingest(tableName, VectorSchemaRoot.of(), key, value));
        }
        return recordedValue.orElse(value);
    }
}
