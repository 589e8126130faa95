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
        this.builder = new RowBatchBuilder(schema.getColumnTypes());
        this.decoder = new CopyDecoder(format, this, memory.createChild());
    }

    public void addChunk(byte[] chunk) {
        // The arrays of a builder grow by doubling.
        batchMemory.setBytes(2 * BATCH_BYTES);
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
        try {
            FieldParser.appendField(builder.getColumn(columnIndex), column, bytes, start, end);
        } catch (MergepoolException error) {
            throw SqlErrors.addLocation("Row %d, column %s".formatted(rowCount + 1, column.name()), error);
        }
        batchBytes += end - start;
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
        batchBytes += (long) Long.BYTES * schema.columns().size();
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
        builder = new RowBatchBuilder(schema.getColumnTypes(), rows.rowCount() + rows.rowCount() / 16 + 1);
        batchBytes = 0;
    }

    @Override
    public void close() {
        memory.close();
    }
}
