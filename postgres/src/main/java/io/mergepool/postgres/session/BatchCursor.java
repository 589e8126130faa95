package io.mergepool.postgres.session;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.query.Session;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.value.Batches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a query of the SQL engine. */
final class BatchCursor implements ResultCursor {
    private final List<ResultField> fields;
    private final List<ColumnType> types;
    private final BatchIterator batches;
    private final TenantAccess access;
    private final MemoryReservation memory;
    private @Nullable RowBatch batch;
    private int rowIndex;

    /** Takes ownership of {@code batches}, and reads the first one. */
    BatchCursor(List<Column> columns, BatchIterator batches, Session session, TenantAccess access) {
        this.fields = columns.stream().map(ResultField::fromColumn).toList();
        this.types = columns.stream().map(Column::type).toList();
        this.batches = batches;
        this.access = access;
        this.memory = session.createReservation(MemoryUse.STATEMENT);
        try {
            readBatch();
        } catch (RuntimeException error) {
            close();
            throw error;
        }
    }

    @Override
    public List<ResultField> fields() {
        return fields;
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
        while (batch != null && rowIndex == batch.rowCount()) {
            readBatch();
        }
        return batch == null ? null : Batches.readRow(batch, types, rowIndex++);
    }

    private void readBatch() {
        batch = batches.readBatch();
        rowIndex = 0;
        access.checkToken();
        memory.setBytes(batch == null ? 0 : RowBatches.estimateSizeBytes(batch));
    }

    @Override
    public void close() {
        batches.close();
        memory.close();
    }
}
