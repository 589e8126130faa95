package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.SqlLimits;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the rows of an INSERT and holds them until it is decided: in memory, or in the bucket if they are many. */
final class RowStager {
    static final int PART_BYTES = 16 << 20;

    /** A part exists as batches, as their concatenation, and encoded twice. */
    static final int COPY_COUNT = 4;

    private final PartStager parts;
    private final TableSchema schema;
    private final MemoryReservation memory;
    private final List<RowBatch> pendingBatches = new ArrayList<>();
    private long pendingBytes;
    private long rowCount;

    RowStager(PartStager parts, TableSchema schema, MemoryReservation memory) {
        this.parts = parts;
        this.schema = schema;
        this.memory = memory;
    }

    /** Reads and closes {@code source}. */
    void addRows(BatchIterator source) {
        try (source) {
            for (RowBatch rows = source.readBatch(); rows != null; rows = source.readBatch()) {
                RowValidator.checkRows(schema, rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
                rowCount += rows.rowCount();
                splitRows(rows, PART_BYTES).forEach(this::addBatch);
            }
        }
    }

    /** Reads and closes {@code source}, which has a row. Returns its validated rows, or null if they exceed one part. */
    static @Nullable RowBatch readSinglePart(BatchIterator source, TableSchema schema, MemoryReservation memory) {
        List<RowBatch> batches = new ArrayList<>();
        long totalBytes = 0;
        try (source) {
            for (RowBatch rows = source.readBatch(); rows != null; rows = source.readBatch()) {
                long sizeBytes = RowBatches.estimateSizeBytes(rows);
                totalBytes += sizeBytes;
                if (totalBytes > PART_BYTES) {
                    return null;
                }
                memory.reserveBytes(COPY_COUNT * sizeBytes);
                batches.add(rows);
            }
        }
        RowBatch rows = RowBatches.concatenate(batches);
        RowValidator.checkRows(schema, rows, rowIndex -> "Row " + (rowIndex + 1));
        return rows;
    }

    /** Returns nonempty slices of {@code rows}, each of one row or of at most {@code maxBytes}. */
    static List<RowBatch> splitRows(RowBatch rows, long maxBytes) {
        int halfCount = rows.rowCount() / 2;
        if (halfCount == 0 || RowBatches.estimateSizeBytes(rows) <= maxBytes) {
            return rows.rowCount() == 0 ? List.of() : List.of(rows);
        }
        return Relations.concatenateLists(
                splitRows(RowBatches.sliceRows(rows, 0, halfCount), maxBytes),
                splitRows(RowBatches.sliceRows(rows, halfCount, rows.rowCount() - halfCount), maxBytes));
    }

    private void addBatch(RowBatch rows) {
        long sizeBytes = RowBatches.estimateSizeBytes(rows);
        if (sizeBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "A row has %d bytes; the limit is %d".formatted(sizeBytes, SqlLimits.MAX_WRITE_BYTES));
        }
        if (pendingBytes + sizeBytes > PART_BYTES && !pendingBatches.isEmpty()) {
            parts.writePart(encodePendingRows(), pendingBytes);
            pendingBatches.clear();
            memory.releaseBytes(COPY_COUNT * pendingBytes);
            pendingBytes = 0;
        }
        memory.reserveBytes(COPY_COUNT * sizeBytes);
        pendingBatches.add(rows);
        pendingBytes += sizeBytes;
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns all rows, or null if there are none or some are in the bucket. */
    @Nullable
    RowBatch getRowsInMemory() {
        return parts.hasWrittenParts() || pendingBatches.isEmpty() ? null : RowBatches.concatenate(pendingBatches);
    }

    /** Returns the message from which any node can apply the rows. Requires at least one row. */
    StatementRecord.Changes finishInsert() {
        return parts.finishChanges(encodePendingRows(), pendingBytes)
                .setRowCount(rowCount)
                .build();
    }

    private ByteString encodePendingRows() {
        return UnsafeByteOperations.unsafeWrap(BatchCodec.encode(RowBatches.concatenate(pendingBatches)));
    }
}
