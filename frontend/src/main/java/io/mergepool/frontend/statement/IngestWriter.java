package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Validates the batches of one ingest and commits them together, so that a bad row changes nothing. For one thread at a time. */
public final class IngestWriter implements AutoCloseable {
    private final TableDefinition table;
    private final @Nullable WriteAttempt attempt;
    private final ChangeSet changes;
    private final MemoryReservation fingerprintMemory;
    private final IngestFingerprint fingerprint;
    private final FormerTypeHashes formerTypeHashes;
    private @Nullable TableDefinition usedTable;
    private long rowCount;
    private long sizeBytes;

    public IngestWriter(Session session, TableDefinition table, @Nullable WriteAttempt attempt) {
        this.table = table;
        this.attempt = attempt;
        this.fingerprint = new IngestFingerprint(
                attempt == null ? List.of() : table.schema().columns());
        this.formerTypeHashes = new FormerTypeHashes(
                table.schema().columns(),
                attempt == null ? List.of() : session.warehouse().listFormerColumns(table));
        this.fingerprintMemory = session.createReservation(MemoryUse.INGEST);
        this.changes = session.createChangeSet(session::checkNotCancelled);
    }

    /** Returns the number of rows added so far. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns whether the rows exceed one commit record, so that they are no longer all in memory. */
    public boolean hasStagedRows() {
        return sizeBytes > SqlLimits.MAX_WRITE_BYTES;
    }

    /**
     * Blocks only once the rows exceed one commit record.
     *
     * @param columnIndexes the columns that the client has named, the same in each call. Only the reuse of their names stops the ingest
     * @param converter converts the received values from which {@code rows} was computed
     */
    public void addBatch(RowBatch rows, List<Integer> columnIndexes, FormerTypeHashes.ColumnConverter converter) {
        if (usedTable == null) {
            BitSet usedColumnIndexes = new BitSet();
            columnIndexes.forEach(usedColumnIndexes::set);
            usedTable = table.retainNames(usedColumnIndexes);
        }
        RowValidator.checkRows(table.schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
        long batchBytes = RowBatches.estimateSizeBytes(rows);
        if (batchBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "A batch has at least %d bytes of rows; the limit is %d. Split it into smaller ones"
                            .formatted(batchBytes, SqlLimits.MAX_WRITE_BYTES));
        }
        if (rows.rowCount() == 0) {
            return;
        }
        if (attempt != null) {
            fingerprint.addRows(rows);
            fingerprintMemory.reserveBytes(fingerprint.getSizeBytes() - fingerprintMemory.getUsedBytes());
            formerTypeHashes.addBatch(rows.rowCount(), converter);
        }
        changes.addRows(usedTable, rows);
        rowCount += rows.rowCount();
        sizeBytes += batchBytes;
    }

    /** Completes when all rows are durable and visible. Blocks only if {@link #hasStagedRows}. */
    public CompletableFuture<?> commitRows() {
        CommitRecord.Builder header = CommitRecord.newBuilder();
        header.getRequestBuilder().setTableId(table.tableId());
        header.getOutcomeBuilder().setRowCount(rowCount);
        if (attempt == null) {
            return rowCount == 0
                    ? CompletableFuture.completedFuture(null)
                    : changes.commitChanges(
                            null, CommitRequest.newBuilder().setRecord(header).build());
        }
        RequestId.Builder contentId = attempt.requestId().toBuilder();
        if (rowCount > 0) {
            contentId.setFingerprint(fingerprint.computeHash(formerTypeHashes.getColumnHashes()));
        }
        return attempt.commitIngest(changes, header.build(), contentId.build());
    }

    @Override
    public void close() {
        changes.close();
        fingerprintMemory.close();
    }
}
