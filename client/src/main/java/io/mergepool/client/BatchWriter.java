package io.mergepool.client;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SchemaMetadataKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Collects upserts and deletes for one table and sends them in batches, in order. A call that finds the batch full blocks
 * until it is acknowledged, which passes backpressure on to the caller. Rows are durable once {@link #flush} or {@link
 * #close} returns. Not thread-safe: use one writer per thread.
 *
 * <p>After UNAVAILABLE or RETRY_LATER the writer keeps the batch, and the next call repeats it under the same request
 * id. That includes a repeated {@link #close}. After any other error of a batch, every call throws.
 */
public final class BatchWriter implements AutoCloseable {
    private static final int DEFAULT_MAX_ROW_COUNT = 10_000;
    private static final long MAX_BATCH_BYTES = 8 << 20;
    private static final int MAX_FIXED_VALUE_BYTES = 16;

    private final MergepoolClient client;
    private final String tableName;
    private final int maxRowCount;
    private final List<Field> columns;
    private final List<String> keyColumnNames;
    private final @Nullable String versionColumnName;
    private final VectorSchemaRoot batch;
    private final Producer producer = new Producer();
    private int rowCount;
    private long sizeBytes;
    // The batch from the first attempt to send it until its acknowledgement. It is on the heap, so it outlives close().
    private @Nullable IngestRequest pendingRequest;
    private @Nullable MergepoolException finalError;
    private boolean isClosed;

    public BatchWriter(MergepoolClient client, String tableName) {
        this(client, tableName, DEFAULT_MAX_ROW_COUNT);
    }

    public BatchWriter(MergepoolClient client, String tableName, int maxRowCount) {
        if (maxRowCount < 1) {
            throw createError("Expected maxRowCount >= 1: maxRowCount=" + maxRowCount);
        }
        this.client = client;
        this.tableName = tableName;
        this.maxRowCount = maxRowCount;
        Schema schema = client.getTableSchema(tableName);
        this.columns = schema.getFields();
        this.versionColumnName = schema.getCustomMetadata().get(SchemaMetadataKeys.VERSION_COLUMN);
        this.keyColumnNames = client.listKeyColumnNames(tableName);
        List<Field> fields = new ArrayList<>();
        columns.forEach(column -> fields.add(Field.nullable(column.getName(), column.getType())));
        fields.add(Field.nullable(MergepoolClient.DELETED_COLUMN, ArrowType.Bool.INSTANCE));
        this.batch = VectorSchemaRoot.create(new Schema(fields), client.getAllocator());
    }

    /** Adds a row with one value per column, in the table's order and of the types in {@link JavaValues}. */
    public void upsertRow(@Nullable Object... values) {
        if (values.length != columns.size()) {
            throw createError(
                    "Table %s has %d columns: valueCount=%d".formatted(tableName, columns.size(), values.length));
        }
        for (int index = 0; index < values.length; index++) {
            if (values[index] == null && !columns.get(index).isNullable()) {
                throw createError("Column " + columns.get(index).getName() + " cannot hold NULL");
            }
        }
        appendRow(values, false);
    }

    /** Adds a tombstone. {@code key} maps the name of each primary key column, and of a version column, to its value. */
    public void deleteRow(Map<String, ?> key) {
        @Nullable Object[] values = new Object[columns.size()];
        key.forEach((columnName, value) -> values[findColumnIndex(columnName)] = value);
        for (String columnName : keyColumnNames) {
            if (values[findColumnIndex(columnName)] == null) {
                throw createError("The key of deleteRow has no value for column " + columnName);
            }
        }
        if (versionColumnName != null && values[findColumnIndex(versionColumnName)] == null) {
            throw createError("The key of deleteRow has no value for the version column " + versionColumnName);
        }
        appendRow(values, true);
    }

    /** Sends the buffered rows and returns when they are durable and visible. */
    public void flush() {
        if (finalError != null) {
            throw createBatchError(finalError);
        }
        if (rowCount == 0) {
            return;
        }
        if (pendingRequest == null) {
            batch.setRowCount(rowCount);
            pendingRequest = new IngestRequest(tableName, batch, producer.createRequestId());
            batch.getFieldVectors().forEach(FieldVector::reset);
        }
        try {
            client.sendIngest(pendingRequest);
        } catch (MergepoolException error) {
            if (error.getCode().isRetriable()) {
                throw error;
            }
            finalError = error;
            throw createBatchError(error);
        }
        pendingRequest = null;
        rowCount = 0;
        sizeBytes = 0;
    }

    private MergepoolException createBatchError(MergepoolException error) {
        return new MergepoolException(
                error.getCode(),
                "%s. The batch of the last %d accepted rows has failed; write them again with a new BatchWriter"
                        .formatted(error.getMessage(), rowCount),
                error);
    }

    private void appendRow(@Nullable Object[] values, boolean isDeleted) {
        if (isClosed) {
            throw new IllegalStateException("The BatchWriter of table " + tableName + " is closed");
        }
        // Flushing first means that a call that throws has not added its row.
        if (pendingRequest != null || rowCount >= maxRowCount || sizeBytes >= MAX_BATCH_BYTES) {
            flush();
        }
        for (int index = 0; index < values.length; index++) {
            JavaValues.checkSize(batch.getVector(index), values[index], keyColumnNames);
            JavaValues.setValue(batch.getVector(index), rowCount, values[index]);
            sizeBytes += MAX_FIXED_VALUE_BYTES
                    + (values[index] instanceof String text
                            ? (long) JavaValues.MAX_BYTES_PER_CHARACTER * text.length()
                            : 0);
        }
        JavaValues.setValue(batch.getVector(values.length), rowCount, isDeleted);
        rowCount++;
    }

    private int findColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (Identifiers.isSameName(columns.get(index).getName(), columnName)) {
                return index;
            }
        }
        throw createError("Table %s has no column %s".formatted(tableName, columnName));
    }

    private static MergepoolException createError(String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
    }

    /** Flushes, and releases the buffer even if that fails. Returns only if every accepted row is durable. */
    @Override
    public void close() {
        isClosed = true;
        try (batch) {
            flush();
        }
    }
}
