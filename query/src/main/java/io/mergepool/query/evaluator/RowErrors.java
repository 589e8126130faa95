package io.mergepool.query.evaluator;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.value.ErrorValues;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The first error of each row of a batch, which kernels record here instead of throwing it. For one thread at a time. */
final class RowErrors {
    /** The entry of a row without an error. */
    private static final int NULL_ENTRY = 0;

    /** The error values. Rows that fail alike share an entry. */
    private final ColumnAppender entries;

    private final ScanBuffers rowBuffers;
    private final ScanBuffers resultBuffers;
    private int[] entriesByRow = new int[0];

    RowErrors(VectorCompiler compiler) {
        entries = new ColumnAppender(ColumnType.VARCHAR, compiler.getReservation());
        rowBuffers = compiler.createBuffers();
        resultBuffers = compiler.createBuffers();
    }

    /** Throws {@code error} unless a row's values caused it, which a timeout or a lack of memory does not. */
    static void requireRowError(MergepoolException error) {
        if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
            throw error;
        }
    }

    void startBatch(int rowCount) {
        entriesByRow = rowBuffers.getCodes(rowCount);
        Arrays.fill(entriesByRow, 0, rowCount, NULL_ENTRY);
        entries.clearRows(false);
        entries.appendBytes(null, 0, 0);
    }

    /** Returns the index of a new entry. */
    int addEntry(String errorValue) {
        byte[] bytes = errorValue.getBytes(StandardCharsets.UTF_8);
        return addEntry(bytes, 0, bytes.length);
    }

    int addEntry(MergepoolException error) {
        requireRowError(error);
        return addEntry(ErrorValues.encodeError(error.getReason(), String.valueOf(error.getMessage())));
    }

    int addEntry(byte[] errorValue, int start, int end) {
        entries.appendBytes(errorValue, start, end);
        return entries.getRowCount() - 1;
    }

    void recordError(int row, int entryIndex) {
        if (!hasError(row)) {
            entriesByRow[row] = entryIndex;
        }
    }

    boolean hasError(int row) {
        return entriesByRow[row] != NULL_ENTRY;
    }

    /** Returns the error value of each of {@code rows}, or NULL. */
    ColumnVector gatherErrors(int[] rows, int count) {
        int[] entryIndexes = Selections.composeRows(entriesByRow, rows, count, rowBuffers.getSelection(count));
        return new VectorColumn(entries.getVector()).gatherRows(entryIndexes, count, resultBuffers);
    }
}
