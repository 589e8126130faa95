package io.mergepool.query;

import static com.google.common.base.Preconditions.checkArgument;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds its rows in memory, and sends them in the commit record. */
public final class RecordChangeSet implements ChangeSet {
    private record TableBuffer(TableDefinition table, BatchBuffer batches, int rowCount) {}

    private record Savepoint(Map<Long, TableBuffer> buffersByTableId, long sizeBytes) {}

    private final Session session;
    private final MemoryReservation memory;
    private final Map<Long, TableBuffer> buffersByTableId = new LinkedHashMap<>();
    private final List<Savepoint> savepoints = new ArrayList<>();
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
        checkArgument(hasCapacityFor(rows), "The rows exceed one commit record: sizeBytes=%s", sizeBytes);
        long addedBytes = RowBatches.estimateSizeBytes(rows);
        memory.reserveBytes(addedBytes);
        sizeBytes += addedBytes;
        TableBuffer buffer = buffersByTableId.computeIfAbsent(
                table.tableId(), _ -> new TableBuffer(table, new BatchBuffer(memory.createChild()), 0));
        TableDefinition mergedTable =
                buffer.rowCount() == 0 ? table : buffer.table().mergeNames(table);
        buffer.batches().addBatch(rows);
        buffersByTableId.put(
                table.tableId(), new TableBuffer(mergedTable, buffer.batches(), buffer.rowCount() + rows.rowCount()));
    }

    @Override
    public void createSavepoint() {
        savepoints.add(new Savepoint(Map.copyOf(buffersByTableId), sizeBytes));
    }

    @Override
    public void releaseSavepoint() {
        savepoints.removeLast();
    }

    @Override
    public void rollBackToSavepoint() {
        Savepoint savepoint = savepoints.getLast();
        buffersByTableId.forEach((tableId, buffer) ->
                buffer.batches().removeLastRows(buffer.rowCount() - countRows(savepoint, tableId)));
        buffersByTableId.keySet().retainAll(savepoint.buffersByTableId().keySet());
        buffersByTableId.putAll(savepoint.buffersByTableId());
        memory.releaseBytes(sizeBytes - savepoint.sizeBytes());
        sizeBytes = savepoint.sizeBytes();
    }

    private static int countRows(Savepoint savepoint, long tableId) {
        TableBuffer buffer = savepoint.buffersByTableId().get(tableId);
        return buffer == null ? 0 : buffer.rowCount();
    }

    /** Adds all rows and savepoints to {@code target}, in their order. */
    void copyChanges(ChangeSet target) {
        List<TableRows> tables = listRows();
        int[] copiedCounts = new int[tables.size()];
        for (int index = 0; index <= savepoints.size(); index++) {
            for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
                TableRows write = tables.get(tableIndex);
                int start = copiedCounts[tableIndex];
                int end = index == savepoints.size()
                        ? write.rows().rowCount()
                        : countRows(savepoints.get(index), write.table().tableId());
                target.addRows(write.table(), RowBatches.sliceRows(write.rows(), start, end - start));
                copiedCounts[tableIndex] = end;
            }
            if (index < savepoints.size()) {
                target.createSavepoint();
            }
        }
    }

    @Override
    public long retainShards(IntPredicate isRetained) {
        long rowCount = 0;
        for (TableBuffer buffer : buffersByTableId.values()) {
            RowBatch rows = buffer.batches().concatenateBatches();
            int[] shardIndexes = new KeyCodec(buffer.table().schema())
                    .computeShardIndexes(rows, buffer.table().shardCount());
            int[] rowIndexes = IntStream.range(0, rows.rowCount())
                    .filter(rowIndex -> isRetained.test(shardIndexes[rowIndex]))
                    .toArray();
            buffer.batches().clearBatches();
            buffer.batches().addBatch(RowBatches.selectRows(rows, rowIndexes, rowIndexes.length));
            rowCount += rowIndexes.length;
        }
        return rowCount;
    }

    /** Returns the rows that were added, as one batch for each table. That copy is not retained, because an ingest keeps the originals. */
    public List<TableRows> listRows() {
        List<TableRows> tables = new ArrayList<>(buffersByTableId.size());
        for (TableBuffer buffer : buffersByTableId.values()) {
            tables.add(new TableRows(
                    buffer.table(), RowBatches.concatenate(buffer.batches().getBatches())));
        }
        return tables;
    }

    @Override
    public CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header) {
        // The concatenated rows are garbage once they are encoded.
        try (MemoryReservation copy = memory.createChild()) {
            for (TableBuffer buffer : buffersByTableId.values()) {
                if (buffer.batches().getBatches().size() > 1) {
                    copy.forceReserveBytes(sizeBytes);
                    break;
                }
            }
            return session.commitRecord(listRows(), requestId, header);
        }
    }

    @Override
    public void close() {
        buffersByTableId.clear();
        memory.close();
    }
}
