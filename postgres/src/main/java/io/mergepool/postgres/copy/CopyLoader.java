package io.mergepool.postgres.copy;

import com.google.common.primitives.Ints;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.frontend.statement.RowValidator;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.postgres.wire.PostgresException;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Converts the data of one COPY FROM STDIN to validated batches of a table. */
public final class CopyLoader implements CopyDecoder.RowConsumer, AutoCloseable {
    private static final long BATCH_BYTES = 512 << 10;

    private final TableSchema schema;
    private final int[] columnIndexes;
    private final int[] omittedColumnIndexes;
    private final Consumer<RowBatch> sink;
    private final MemoryReservation memory;
    private final MemoryReservation batchMemory;
    private final CopyDecoder decoder;
    private RowBatchBuilder builder;
    private long batchBytes;
    private long lineBytes;
    private int fieldIndex;
    private long rowCount;

    /** Takes ownership of {@code memory}. {@code columnIndexes} has the column of each field of a line. */
    public CopyLoader(
            TableSchema schema,
            List<Integer> columnIndexes,
            CopyFormat format,
            MemoryReservation memory,
            Consumer<RowBatch> sink) {
        this.schema = schema;
        this.columnIndexes = Ints.toArray(columnIndexes);
        this.omittedColumnIndexes = IntStream.range(0, schema.columns().size())
                .filter(index -> !columnIndexes.contains(index))
                .toArray();
        this.sink = sink;
        this.memory = memory;
        this.batchMemory = memory.createChild();
        try {
            this.builder = new RowBatchBuilder(schema.getColumnTypes(), 0, batchMemory::reserveBytes);
            this.decoder = new CopyDecoder(format, this, memory);
        } catch (MergepoolException error) {
            memory.close();
            throw error;
        }
    }

    public void addChunk(byte[] chunk) {
        decoder.decodeChunk(chunk);
    }

    /** Returns the number of rows. */
    public long finishInput() {
        decoder.finishInput();
        emitBatch();
        return rowCount;
    }

    @Override
    public void addField(byte[] bytes, int start, int end) {
        int columnIndex = advanceField();
        Column column = schema.columns().get(columnIndex);
        lineBytes += end - start;
        if (end - start > SqlLimits.MAX_VALUE_BYTES) {
            throw RowValidator.createValueSizeError(describeRow(), schema, columnIndex, end - start);
        }
        if (lineBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "%s exceeds the limit of %d bytes for a row".formatted(describeRow(), SqlLimits.MAX_WRITE_BYTES));
        }
        try {
            FieldParser.appendField(builder.getColumn(columnIndex), column, bytes, start, end);
        } catch (MergepoolException error) {
            throw SqlErrors.addLocation("%s, column %s".formatted(describeRow(), column.name()), error);
        }
    }

    private String describeRow() {
        return "Row " + (rowCount + 1);
    }

    @Override
    public void addNull() {
        builder.getColumn(advanceField()).appendNull();
    }

    private int advanceField() {
        if (fieldIndex == columnIndexes.length) {
            throw createFieldCountError("more");
        }
        return columnIndexes[fieldIndex++];
    }

    @Override
    public void finishRow() {
        if (fieldIndex < columnIndexes.length) {
            throw createFieldCountError(Integer.toString(fieldIndex));
        }
        for (int columnIndex : omittedColumnIndexes) {
            builder.getColumn(columnIndex).appendNull();
        }
        builder.finishRow(false);
        fieldIndex = 0;
        rowCount++;
        batchBytes += lineBytes + (long) Long.BYTES * schema.columns().size();
        lineBytes = 0;
        if (batchBytes >= BATCH_BYTES) {
            emitBatch();
        }
    }

    private PostgresException createFieldCountError(String actual) {
        return SqlState.BAD_COPY_FILE_FORMAT.createError(
                "Row %d: expected %d fields, found %s".formatted(rowCount + 1, columnIndexes.length, actual));
    }

    private void emitBatch() {
        RowBatch rows = builder.build();
        RowValidator.checkRows(schema, rows, rowIndex -> "Row " + (rowCount - rows.rowCount() + rowIndex + 1));
        sink.accept(rows);
        batchMemory.setBytes(0);
        builder = new RowBatchBuilder(
                schema.getColumnTypes(), rows.rowCount() + rows.rowCount() / 16 + 1, batchMemory::reserveBytes);
        batchBytes = 0;
    }

    @Override
    public void close() {
        memory.close();
    }
}
