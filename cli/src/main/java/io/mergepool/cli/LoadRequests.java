package io.mergepool.cli;

import com.google.common.collect.AbstractIterator;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a load stores and looks up its staged rows.
 *
 * @param progressListener gets the number of rows up to which the current attempt has sent them
 */
record LoadRequests(
        MergepoolClient client,
        BackpressureRetries retries,
        String tableName,
        StagedRows rows,
        LongConsumer progressListener) {
    /** The start of a chunk of the staged rows, or their end. */
    record Offset(long position, long rowIndex) {
        static final Offset START = new Offset(0, 0);
    }

    /** The {@code rowCount} rows from {@code start} on, in batches that end at the first chunk boundary from {@code rowLimit} on. */
    record Range(Offset start, long rowCount, long rowLimit) {}

    Range selectRemainingRows(Offset start) {
        return new Range(start, rows.getRowCount() - start.rowIndex(), rows.computeBatchRowLimit());
    }

    void ingestRows(Range range, String producerId, long batchNumber) {
        retries.runRequest(() -> client.ingestBatches(
                tableName, rows.getInputColumns().getSchema(), readBatches(range), producerId, batchNumber));
    }

    /** Returns the rows of the leading batches of {@code range} that are committed under this request id. */
    long findRepeatedRowCount(Range range, String producerId, long batchNumber) {
        return client.findRepeatedRowCount(
                tableName, rows.getInputColumns().getSchema(), readBatches(range), producerId, batchNumber);
    }

    /** Returns the number of stored rows, which is 0 for a repeat. */
    long ingestUnlessRepeated(Range range, String producerId, long batchNumber) {
        if (findLastBatchNumber(producerId).orElse(-1) >= batchNumber
                && findRepeatedRowCount(range, producerId, batchNumber) == range.rowCount()) {
            return 0;
        }
        ingestRows(range, producerId, batchNumber);
        return range.rowCount();
    }

    OptionalLong findLastBatchNumber(String producerId) {
        return client.findLastBatchNumber(producerId, tableName);
    }

    /** Records {@code value} as the batch number of an ingest without rows, so it is kept as long as the id of a load. */
    void recordNumber(String key, long value) {
        retries.runRequest(() -> client.ingest(tableName, VectorSchemaRoot.of(), key, value));
    }

    /** Returns the end of the first chunk that is {@code rowCount} rows or {@code sizeBytes} after {@code start}. */
    Offset skipChunks(Offset start, long rowCount, long sizeBytes) throws IOException {
        rows.setPosition(start.position());
        long skippedCount = 0;
        while (skippedCount < rowCount && rows.getPosition() - start.position() < sizeBytes && rows.loadNextBatch(1)) {
            skippedCount += rows.getBatch().getRowCount();
        }
        return new Offset(rows.getPosition(), start.rowIndex() + skippedCount);
    }

    private Iterable<VectorSchemaRoot> readBatches(Range range) {
        return () -> {
            rows.setPosition(range.start().position());
            return new AbstractIterator<>() {
                private long sentRowCount;

                @Override
                protected @Nullable VectorSchemaRoot computeNext() {
                    progressListener.accept(range.start().rowIndex() + sentRowCount);
                    try {
                        if (!rows.loadNextBatch(Math.min(range.rowLimit(), range.rowCount() - sentRowCount))) {
                            return endOfData();
                        }
                    } catch (IOException error) {
                        throw new UncheckedIOException(error);
                    }
                    sentRowCount += rows.getBatch().getRowCount();
                    return rows.getInputColumns();
                }
            };
        };
    }
}
