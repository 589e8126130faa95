package io.mergepool.postgres.session;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.postgres.wire.Utf8Value;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.Session;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.value.SqlValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a query of the SQL engine. */
final class BatchCursor implements ResultCursor {
    /** The objects of a running query, as for a call of Flight SQL. */
    private static final long QUERY_BYTES = 16 << 10;

    private final List<ResultField> fields;
    private final List<ColumnType> types;
    private final TenantAccess access;
    private final MemoryReservation memory;
    private final MemoryReservation batchMemory;

    /** Null once the query has ended, because a portal may stay open. */
    private @Nullable BatchIterator batches;

    private @Nullable RowBatch batch;
    private int rowIndex;

    /** Takes ownership of {@code batches}, and reads the first one. */
    BatchCursor(List<Column> columns, BatchIterator batches, Session session, TenantAccess access) {
        this.fields = columns.stream().map(ResultField::fromColumn).toList();
        this.types = columns.stream().map(Column::type).toList();
        this.batches = batches;
        this.access = access;
        this.memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT);
        this.batchMemory = memory.createChild();
        try {
            memory.reserveBytes(QUERY_BYTES + ResultField.estimateSizeBytes(fields));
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
        if (batch == null) {
            return null;
        }
        @Nullable Object[] row = new Object[types.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] = readValue(types.get(index), batch.columns().get(index));
        }
        rowIndex++;
        return row;
    }

    private @Nullable Object readValue(ColumnType type, ColumnVector column) {
        return type.kind() == TypeKind.VARCHAR && column instanceof BytesVector text && !text.isNull(rowIndex)
                ? new Utf8Value(text.data(), text.getStart(rowIndex), text.getEnd(rowIndex))
                : SqlValues.readValue(type, column, rowIndex);
    }

    private void readBatch() {
        batch = batches == null ? null : batches.readBatch();
        rowIndex = 0;
        if (batches != null && (batch == null || batches.isExhausted())) {
            closeBatches();
            memory.releaseBytes(QUERY_BYTES);
        }
        access.checkToken();
        // The query has reserved the batch before its allocation, and the batch outlives the query.
        batchMemory.setBytes(batch == null ? 0 : RowBatches.estimateSizeBytes(batch));
    }

    private void closeBatches() {
        if (batches != null) {
            batches.close();
            batches = null;
        }
    }

    @Override
    public void close() {
        closeBatches();
        batch = null;
        memory.close();
    }
}
