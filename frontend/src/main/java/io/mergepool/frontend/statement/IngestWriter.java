package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.BatchBuffer;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.SqlErrors;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one ingest and writes them together, so that a bad row changes nothing and the request id
 * covers all rows. An ingest above {@link SqlLimits#MAX_WRITE_BYTES} is refused if it has a request id, and is otherwise
 * written in parts. For one thread at a time.
 */
public final class IngestWriter implements AutoCloseable {
    private final Session session;
    private final ProducerPool producers;
    private final TableDefinition table;
    private final @Nullable WriteAttempt attempt;
    private final MemoryReservation memory;
    private final FormerTypeHashes formerTypeHashes;
    private final BitSet usedColumnIndexes = new BitSet();
    private final BatchBuffer pendingBatches;
    private @Nullable PartApplier partApplier;
    private long pendingBytes;
    private long rowCount;
    private long sentRowCount;
    private long writtenRowCount;

    public IngestWriter(
            Session session, ProducerPool producers, TableDefinition table, @Nullable WriteAttempt attempt) {
        this.session = session;
        this.producers = producers;
        this.table = table;
        this.attempt = attempt;
        this.memory = session.memory().createReservation(session.tenantName(), MemoryUse.INGEST);
        this.pendingBatches = new BatchBuffer(memory.createChild());
        this.formerTypeHashes = new FormerTypeHashes(
                table.schema().columns(),
                attempt == null ? List.of() : session.warehouse().listFormerColumns(table));
    }

    /** Returns the number of rows added so far. */
    public long getRowCount() {
        return rowCount;
    }

    public boolean hasWrittenRows() {
        return writtenRowCount > 0;
    }

    /**
     * Blocks only if it has to write the earlier batches to make room.
     *
     * @param columnIndexes the columns that the client has named. Only the reuse of their names stops the ingest
     * @param converter converts the received values from which {@code rows} was computed
     */
    public void addBatch(RowBatch rows, List<Integer> columnIndexes, FormerTypeHashes.ColumnConverter converter) {
        columnIndexes.forEach(usedColumnIndexes::set);
        RowValidator.checkRows(table.schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
        long sizeBytes = RowBatches.estimateSizeBytes(rows);
        long totalBytes = pendingBytes + sizeBytes;
        if (totalBytes > SqlLimits.MAX_WRITE_BYTES) {
            if (attempt != null || sizeBytes > SqlLimits.MAX_WRITE_BYTES) {
                throw createInvalidArgument(
                        "%s has at least %d bytes of rows; the limit is %d. Split it into smaller ones"
                                .formatted(
                                        attempt == null ? "A batch" : "A request with a producer_id",
                                        attempt == null ? sizeBytes : totalBytes,
                                        SqlLimits.MAX_WRITE_BYTES));
            }
            writePart();
        }
        if (rows.rowCount() > 0) {
            memory.reserveBytes(sizeBytes);
            formerTypeHashes.addBatch(rows.rowCount(), converter);
            pendingBatches.addBatch(rows);
            pendingBytes += sizeBytes;
            rowCount += rows.rowCount();
        }
    }

    /** Completes when all rows are durable and visible. Blocks only if earlier parts were written. */
    public CompletableFuture<Void> writePendingBatches() {
        if (partApplier != null && !pendingBatches.isEmpty()) {
            writePart();
        }
        TableDefinition usedTable = table.retainNames(usedColumnIndexes);
        if (pendingBatches.isEmpty()) {
            return attempt == null
                    ? CompletableFuture.completedFuture(null)
                    : attempt.commitIngest(usedTable, new RowBatch(0, List.of(), null), attempt.requestId());
        }
        RowBatch rows = takePendingRows();
        return attempt == null
                ? session.writeRows(usedTable, rows, null)
                : attempt.commitIngest(
                        usedTable,
                        rows,
                        Fingerprints.identifyRows(
                                attempt.requestId(),
                                table.schema().columns(),
                                rows,
                                formerTypeHashes.getColumnHashes()));
    }

    private RowBatch takePendingRows() {
        RowBatch rows = RowBatches.concatenate(pendingBatches.getBatches());
        pendingBatches.clearBatches();
        pendingBytes = 0;
        return rows;
    }

    private void writePart() {
        if (partApplier == null) {
            partApplier = new PartApplier(session, table.retainNames(usedColumnIndexes), producers, null);
        }
        RowBatch rows = takePendingRows();
        sentRowCount = rowCount;
        partApplier.writePart(rows);
        writtenRowCount = rowCount;
        memory.setBytes(0);
    }

    /** Returns {@code error} for the client, saying which rows stay written if the ingest had parts. */
    public MergepoolException describeFailure(Throwable error) {
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        if (sentRowCount == 0) {
            return exception;
        }
        String unknownRows = sentRowCount == writtenRowCount
                ? ""
                : ", and possibly some of the next " + (sentRowCount - writtenRowCount);
        return SqlErrors.addLocation(
                "After the first %d rows were written%s".formatted(writtenRowCount, unknownRows), exception);
    }

    @Override
    public void close() {
        memory.close();
        if (partApplier != null) {
            partApplier.close();
            partApplier = null;
        }
    }
}
