package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.SqlLimits;
import java.util.function.IntFunction;

/** Checks rows against a table's NOT NULL constraints and the limit on value size. */
public final class RowValidator {
    private RowValidator() {}

    /**
     * Throws if {@code schema} does not allow one of {@code rows}.
     *
     * @param describeRow returns the name of the row at an index, for an error message
     */
    public static void checkRows(TableSchema schema, RowBatch rows, IntFunction<String> describeRow) {
        for (int columnIndex = 0; columnIndex < schema.columns().size(); columnIndex++) {
            checkColumn(schema, columnIndex, rows, describeRow);
        }
    }

    /** Throws if one of {@code rows} exceeds a commit record. The columns of a computed row can share one value. */
    static void checkRowSizes(RowBatch rows) {
        if (RowBatches.estimateSizeBytes(rows) > SqlLimits.MAX_WRITE_BYTES) {
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                checkSize(estimateRowBytes(rows, rowIndex), SqlLimits.MAX_WRITE_BYTES);
            }
        }
    }

    static void checkSize(long sizeBytes, long maxBytes) {
        if (sizeBytes > maxBytes) {
            throw createInvalidArgument("A changed row has %d bytes; the limit is %d".formatted(sizeBytes, maxBytes));
        }
    }

    static long estimateRowBytes(RowBatch rows, int rowIndex) {
        long sizeBytes = 0;
        for (ColumnVector column : rows.columns()) {
            sizeBytes += column instanceof BytesVector bytes
                    ? Integer.BYTES + (bytes.isNull(rowIndex) ? 0 : bytes.getEnd(rowIndex) - bytes.getStart(rowIndex))
                    : Long.BYTES;
        }
        return sizeBytes;
    }

    private static void checkColumn(
            TableSchema schema, int columnIndex, RowBatch rows, IntFunction<String> describeRow) {
        Column column = schema.columns().get(columnIndex);
        ColumnVector vector = rows.columns().get(columnIndex);
        if (!column.isNullable() && vector.nulls() != null) {
            boolean isKey = schema.keyColumnIndexes().contains(columnIndex);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                if (vector.isNull(rowIndex)
                        && (isKey || schema.isVersionColumn(columnIndex) || !rows.isTombstone(rowIndex))) {
                    throw createInvalidArgument(
                            ErrorReason.NOT_NULL_VIOLATION,
                            "%s: %s %s cannot be NULL or absent"
                                    .formatted(
                                            describeRow.apply(rowIndex),
                                            isKey
                                                    ? "key column"
                                                    : schema.isVersionColumn(columnIndex)
                                                            ? "version column"
                                                            : "NOT NULL column",
                                            column.name()));
                }
            }
        }
        int maxSizeBytes = getMaxValueBytes(schema, columnIndex);
        if (vector instanceof BytesVector bytes && bytes.data().length > maxSizeBytes) {
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                int sizeBytes = bytes.getEnd(rowIndex) - bytes.getStart(rowIndex);
                if (sizeBytes > maxSizeBytes && !bytes.isNull(rowIndex)) {
                    throw createValueSizeError(describeRow.apply(rowIndex), schema, columnIndex, sizeBytes);
                }
            }
        }
    }

    private static int getMaxValueBytes(TableSchema schema, int columnIndex) {
        return schema.keyColumnIndexes().contains(columnIndex)
                ? SqlLimits.MAX_KEY_VALUE_BYTES
                : SqlLimits.MAX_VALUE_BYTES;
    }

    public static MergepoolException createValueSizeError(
            String rowName, TableSchema schema, int columnIndex, int sizeBytes) {
        return createInvalidArgument("%s: the value of column %s has %d bytes; the limit is %d"
                .formatted(
                        rowName,
                        schema.columns().get(columnIndex).name(),
                        sizeBytes,
                        getMaxValueBytes(schema, columnIndex)));
    }
}
