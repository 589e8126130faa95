package io.mergepool.sql.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.operator.Session;
import io.mergepool.query.value.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one request and writes them together, so that the request is atomic per shard and its
 * request id covers all of it. A request above {@link SqlLimits#MAX_WRITE_BYTES} is refused if it has a request id, and
 * is otherwise written in parts. For one thread at a time.
 */
public final class TableWriter implements AutoCloseable {
    private final Session session;
    private final TableDefinition table;
    private final @Nullable RequestId requestId;
    private final MemoryReservation memory;
    private final List<RowBatch> pendingBatches = new ArrayList<>();
    private long rowCount;
    private long writtenRowCount;

    public TableWriter(Session session, TableDefinition table, @Nullable RequestId requestId) {
        this.session = session;
        this.table = table;
        this.requestId = requestId;
        this.memory = session.createReservation(MemoryUse.INGEST);
    }

    /** Returns the number of rows added so far. */
    public long getRowCount() {
        return rowCount;
    }

    public boolean hasWrittenRows() {
        return writtenRowCount > 0;
    }

    /** Blocks only if it has to write the earlier batches to make room. */
    public void addBatch(RowBatch rows) {
        RowValidator.checkRows(table.schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
        long sizeBytes = RowBatches.estimateSizeBytes(rows);
        long totalBytes = memory.getUsedBytes() + sizeBytes;
        if (totalBytes > SqlLimits.MAX_WRITE_BYTES) {
            if (requestId != null || sizeBytes > SqlLimits.MAX_WRITE_BYTES) {
                throw createInvalidArgument(
                        "%s has at least %d bytes of rows; the limit is %d. Split it into smaller ones"
                                .formatted(
                                        requestId == null ? "A batch" : "A request with a producer_id",
                                        requestId == null ? sizeBytes : totalBytes,
                                        SqlLimits.MAX_WRITE_BYTES));
            }
            writePendingBatches().join();
            writtenRowCount = rowCount;
            memory.releaseBytes(memory.getUsedBytes());
        }
        if (rows.rowCount() > 0) {
            memory.reserveBytes(sizeBytes);
            pendingBatches.add(rows);
            rowCount += rows.rowCount();
        }
    }

    /** Completes when all rows are durable and visible. */
    public CompletableFuture<Void> writePendingBatches() {
        if (pendingBatches.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        RowBatch rows = pendingBatches.size() == 1 ? pendingBatches.getFirst() : RowBatches.concatenate(pendingBatches);
        pendingBatches.clear();
        return session.warehouse().write(table, rows, requestId);
    }

    /** Returns {@code error} for the client, saying how many rows stay written if there are any. */
    public MergepoolException describeFailure(Throwable error) {
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        return writtenRowCount == 0
                ? exception
                : SqlErrors.addLocation("After the first %d rows were written".formatted(writtenRowCount), exception);
    }

    @Override
    public void close() {
        memory.close();
    }
}
