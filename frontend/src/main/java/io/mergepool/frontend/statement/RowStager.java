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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the rows of an INSERT and holds them until it is decided: in memory, or in the bucket if they are many. */
final class RowStager {
    static final int PART_BYTES = 16 << 20;
    /** A part exists as batches, as their concatenation, and encoded twice. */
    static final int COPY_COUNT = 4;

    private static final int MAX_INLINE_BYTES = 64 << 10;

    private final StatementStore store;
    private final TableSchema schema;
    private final MemoryReservation memory;
    private final StatementRecord.Insert.Builder insert;
    private final List<RowBatch> pendingBatches = new ArrayList<>();
    private long pendingBytes;

    RowStager(StatementStore store, String partPrefix, TableSchema schema, MemoryReservation memory) {
        this.store = store;
        this.schema = schema;
        this.memory = memory;
        this.insert = StatementRecord.Insert.newBuilder().setPartPrefix(partPrefix);
    }

    /** Reads and closes {@code source}. */
    void addRows(BatchIterator source) {
        try (source) {
            runOrDeleteParts(() -> {
                for (RowBatch rows = source.readBatch(); rows != null; rows = source.readBatch()) {
                    RowValidator.checkRows(schema, rows, rowIndex -> "Row " + (insert.getRowCount() + rowIndex + 1));
                    insert.setRowCount(insert.getRowCount() + rows.rowCount());
                    addBatch(rows);
                }
            });
        }
    }

    /** Runs {@code step}, and deletes the staged rows if it throws. */
    void runOrDeleteParts(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException error) {
            store.deleteParts(insert);
            throw error;
        }
    }

    private void addBatch(RowBatch rows) {
        long sizeBytes = RowBatches.estimateSizeBytes(rows);
        int halfCount = rows.rowCount() / 2;
        if (sizeBytes > PART_BYTES && halfCount > 0) {
            addBatch(RowBatches.sliceRows(rows, 0, halfCount));
            addBatch(RowBatches.sliceRows(rows, halfCount, rows.rowCount() - halfCount));
        } else if (sizeBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "A row has %d bytes; the limit is %d".formatted(sizeBytes, SqlLimits.MAX_WRITE_BYTES));
        } else if (rows.rowCount() > 0) {
            if (pendingBytes + sizeBytes > PART_BYTES && !pendingBatches.isEmpty()) {
                writePart(encodePendingRows());
            }
            memory.reserveBytes(COPY_COUNT * sizeBytes);
            pendingBatches.add(rows);
            pendingBytes += sizeBytes;
            insert.setMaxPartBytes(Math.max(insert.getMaxPartBytes(), pendingBytes));
        }
    }

    long getRowCount() {
        return insert.getRowCount();
    }

    /** Returns all rows, or null if there are none or some are in the bucket. */
    @Nullable
    RowBatch getRowsInMemory() {
        return insert.getPartCount() > 0 || pendingBatches.isEmpty() ? null : RowBatches.concatenate(pendingBatches);
    }

    /** Returns the message from which any node can apply the rows. Requires at least one row. */
    StatementRecord.Insert finishInsert() {
        ByteString encodedRows = encodePendingRows();
        if (insert.getPartCount() == 0 && encodedRows.size() <= MAX_INLINE_BYTES) {
            insert.setInlineRows(encodedRows);
        } else {
            writePart(encodedRows);
        }
        return insert.build();
    }

    private ByteString encodePendingRows() {
        return UnsafeByteOperations.unsafeWrap(BatchCodec.encode(RowBatches.concatenate(pendingBatches)));
    }

    private void writePart(ByteString encodedRows) {
        pendingBatches.clear();
        store.writePart(insert.getPartPrefix(), insert.getPartCount(), encodedRows);
        insert.setPartCount(insert.getPartCount() + 1);
        memory.releaseBytes(COPY_COUNT * pendingBytes);
        pendingBytes = 0;
    }
}
