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
    /**
     * A row of the staged rows, or their end.
     *
     * @param position that of its chunk
     * @param chunkRowIndex its index in that chunk
     */
    record Offset(long position, int chunkRowIndex, long rowIndex) {
        static final Offset START = new Offset(0, 0, 0);
    }

    /**
     * The {@code rowCount} rows from {@code start} on, in batches that end at the first chunk boundary from {@code rowLimit} on.
     *
     * @param splitsChunks whether a batch instead ends at each multiple of {@code rowLimit}
     */
    record Range(Offset start, long rowCount, long rowLimit, boolean splitsChunks) {}

    Range selectRemainingRows(Offset start) {
        return selectRows(start, rows.getRowCount() - start.rowIndex());
    }

    Range selectRows(Offset start, long rowCount) {
        return new Range(start, rowCount, rows.computeBatchRowLimit(), false);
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

    /** Returns the offset after {@code rowCount} rows, or after the first chunk that ends {@code sizeBytes} after {@code start}. */
    Offset skipRows(Offset start, long rowCount, long sizeBytes) throws IOException {
        long endRowIndex = start.rowIndex() + rowCount;
        long position = start.position();
        long rowIndex = start.rowIndex() - start.chunkRowIndex();
        rows.setPosition(position);
        while (position - start.position() < sizeBytes && rows.loadNextBatch(1)) {
            if (rowIndex + rows.getBatch().getRowCount() > endRowIndex) {
                return new Offset(position, (int) (endRowIndex - rowIndex), endRowIndex);
            }
            rowIndex += rows.getBatch().getRowCount();
            position = rows.getPosition();
        }
        return new Offset(position, 0, rowIndex);
    }

    private Iterable<VectorSchemaRoot> readBatches(Range range) {
        return () -> new AbstractIterator<>() {
            private Offset next = range.start();

            @Override
            protected @Nullable VectorSchemaRoot computeNext() {
                progressListener.accept(next.rowIndex());
                long sentRowCount = next.rowIndex() - range.start().rowIndex();
                long remainingCount = Math.min(range.rowCount() - sentRowCount, rows.getRowCount() - next.rowIndex());
                if (remainingCount == 0) {
                    return endOfData();
                }
                long maxRowCount = range.splitsChunks()
                        ? Math.min(remainingCount, range.rowLimit() - sentRowCount % range.rowLimit())
                        : remainingCount;
                try {
                    next = loadBatch(next, Math.min(range.rowLimit(), maxRowCount), maxRowCount);
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
                return rows.getInputColumns();
            }
        };
    }

    /** Fills the batch from {@code start} to the first chunk boundary from {@code rowLimit} on, with at most {@code maxRowCount} rows. Returns its end. */
    private Offset loadBatch(Offset start, long rowLimit, long maxRowCount) throws IOException {
        rows.setPosition(start.position());
        rows.loadNextBatch(start.chunkRowIndex() + rowLimit);
        int loadedCount = rows.getBatch().getRowCount() - start.chunkRowIndex();
        int rowCount = (int) Math.min(loadedCount, maxRowCount);
        int lastChunkRowIndex = rows.getLastChunkRowCount() - (loadedCount - rowCount);
        rows.retainBatchRows(start.chunkRowIndex(), rowCount);
        return rowCount == loadedCount
                ? new Offset(rows.getPosition(), 0, start.rowIndex() + rowCount)
                : new Offset(rows.getLastChunkPosition(), lastChunkRowIndex, start.rowIndex() + rowCount);
    }
}
