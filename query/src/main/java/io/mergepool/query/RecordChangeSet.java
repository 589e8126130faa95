package io.mergepool.query;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds its rows in memory, and sends them in the commit record. */
public final class RecordChangeSet implements ChangeSet {
    private record TableBuffer(TableDefinition table, BatchBuffer batches) {}

    private final Session session;
    private final MemoryReservation memory;
    private final Map<Long, TableBuffer> buffersByTableId = new LinkedHashMap<>();
    private long sizeBytes;

    public RecordChangeSet(Session session) {
        this.session = session;
        this.memory = session.createReservation(MemoryUse.INGEST);
    }

    /** Returns whether one record can hold {@code rows} in addition. */
    public boolean hasCapacityFor(RowBatch rows) {
        return sizeBytes + RowBatches.estimateSizeBytes(rows) <= SqlLimits.MAX_WRITE_BYTES;
    }

    @Override
    public void addRows(TableDefinition table, RowBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        if (!hasCapacityFor(rows)) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The changed rows exceed the limit of %d bytes for one commit".formatted(SqlLimits.MAX_WRITE_BYTES),
                    new CapacityExceededException());
        }
        long addedBytes = RowBatches.estimateSizeBytes(rows);
        memory.reserveBytes(addedBytes);
        sizeBytes += addedBytes;
        buffersByTableId
                .computeIfAbsent(table.tableId(), _ -> new TableBuffer(table, new BatchBuffer(memory.createChild())))
                .batches()
                .addBatch(rows);
    }

    /** Returns the rows that were added, as one batch for each table. */
    public List<TableRows> listRows() {
        return buffersByTableId.values().stream()
                .map(buffer -> new TableRows(buffer.table(), buffer.batches().concatenateBatches()))
                .toList();
    }

    @Override
    public CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header) {
        return session.commitRecord(listRows(), requestId, header);
    }

    @Override
    public void close() {
        buffersByTableId.clear();
        memory.close();
    }

    /** The cause of the error for rows that exceed one record. */
    public static final class CapacityExceededException extends Exception {
        private static final long serialVersionUID = 1;
    }
}
