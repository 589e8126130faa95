package io.mergepool.format.parquet;

import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Converts between a whole base file and one batch. */
public final class BaseFiles {
    private static final int BATCH_ROW_COUNT = 65_536;

    /** The rows of a base file, with their tombstone flags, and the sequence of each. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Content(RowBatch rows, long[] sequences) {}

    private BaseFiles() {}

    /** Writes {@code rows}: at least one, with strictly ascending keys. */
    public static EncodedFile write(String name, TableSchema schema, RowBatch rows, long[] sequences) {
        return write(name, schema, rows, sequences, /* isTemporary= */ false);
    }

    /**
     * Encodes rows as one base file.
     *
     * @param isTemporary omits compression and the key index
     */
    public static EncodedFile write(
            String name, TableSchema schema, RowBatch rows, long[] sequences, boolean isTemporary) {
        return write(name, schema, rows, sequences, isTemporary, OptionalInt.of(name.hashCode()));
    }

    /** @param saltSeed empty for a file of format version 3 */
    public static EncodedFile write(
            String name,
            TableSchema schema,
            RowBatch rows,
            long[] sequences,
            boolean isTemporary,
            OptionalInt saltSeed) {
        BaseFileLayout layout = BaseFileLayout.create(schema);
        long[] deletedFlags = new long[rows.rowCount()];
        Arrays.setAll(deletedFlags, rowIndex -> rows.isTombstone(rowIndex) ? 1 : 0);
        List<ColumnVector> vectors = new ArrayList<>(rows.columns());
        vectors.add(new LongVector(sequences, null));
        vectors.add(new LongVector(deletedFlags, null));
        List<ColumnBuffer> buffers =
                vectors.stream().map(_ -> new ColumnBuffer()).toList();
        List<ColumnBuffer> keyColumns =
                schema.keyColumnIndexes().stream().map(buffers::get).toList();
        int[] selection =
                IntStream.range(0, Math.min(BATCH_ROW_COUNT, rows.rowCount())).toArray();
        long averageRowBytes = RowBatches.estimateSizeBytes(rows) / Math.max(1, rows.rowCount());
        try (PageScratch scratch = new PageScratch(
                BufferPool.UNPOOLED, /* hasKeyFilters= */ true, /* writesVersion2= */ false, saltSeed)) {
            BaseFileWriter writer = new BaseFileWriter(layout, scratch, isTemporary);
            for (int start = 0; start < rows.rowCount(); start += BATCH_ROW_COUNT) {
                int rowCount = Math.min(BATCH_ROW_COUNT, rows.rowCount() - start);
                for (int columnIndex = 0; columnIndex < buffers.size(); columnIndex++) {
                    buffers.get(columnIndex).reset(null);
                    buffers.get(columnIndex).appendVector(vectors.get(columnIndex), start, rowCount);
                }
                writer.beginRows(keyColumns, selection, 0, rowCount, writer.computePageRowCount(averageRowBytes), null);
                for (int columnIndex = 0; columnIndex < buffers.size(); columnIndex++) {
                    writer.writeColumn(columnIndex, buffers.get(columnIndex));
                }
                writer.endRows();
            }
            return writer.finishFile(name);
        }
    }

    public static Content read(byte[] data, TableSchema schema) {
        BaseFileReader reader = BaseFileReader.open(RandomAccessSource.wrap(data), schema);
        int rowCount = reader.getRowCount();
        List<ColumnVector> columns = IntStream.range(0, schema.columns().size())
                .mapToObj(columnIndex -> reader.readColumn(columnIndex, 0, rowCount))
                .toList();
        long[] deletedFlags = ((LongVector) reader.readColumn(reader.getDeletedColumnIndex(), 0, rowCount)).values();
        boolean[] tombstones = new boolean[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            tombstones[rowIndex] = deletedFlags[rowIndex] != 0;
        }
        return new Content(
                new RowBatch(rowCount, columns, tombstones),
                ((LongVector) reader.readColumn(reader.getSequenceColumnIndex(), 0, rowCount)).values());
    }
}
