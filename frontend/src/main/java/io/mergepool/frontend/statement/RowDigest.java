package io.mergepool.frontend.statement;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;

/** Hashes rows, whatever their batches and dictionaries. Results are comparable only within one process. */
final class RowDigest {
    private long hash;

    /** Makes the result depend on which query has returned a row, because those of a later one replace those of an earlier one. */
    void startQuery() {
        hash = Keys.computeHash(hash + 1);
    }

    /** @param isOrdered whether the result depends on the order of the rows */
    void addRows(RowBatch rows, boolean isOrdered) {
        long[] rowHashes = new long[rows.rowCount()];
        for (ColumnVector column : rows.columns()) {
            for (int rowIndex = 0; rowIndex < rowHashes.length; rowIndex++) {
                long prefixHash = Keys.computeHash(rowHashes[rowIndex]);
                rowHashes[rowIndex] = column.isNull(rowIndex)
                        ? prefixHash
                        : Keys.computeHash(prefixHash + 1) + hashValue(column, rowIndex);
            }
        }
        for (long rowHash : rowHashes) {
            hash = (isOrdered ? Keys.computeHash(hash) : hash) + Keys.computeHash(rowHash);
        }
    }

    private static long hashValue(ColumnVector column, int rowIndex) {
        return switch (column) {
            case LongVector longs -> longs.values()[rowIndex];
            case BytesVector bytes -> {
                int start = bytes.getStart(rowIndex);
                int end = bytes.getEnd(rowIndex);
                // The hash of bytes pads them with zeros.
                yield Keys.computeHash(bytes.data(), start, end) + end - start;
            }
        };
    }

    long getHash() {
        return hash;
    }
}
