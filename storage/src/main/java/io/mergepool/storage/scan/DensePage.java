package io.mergepool.storage.scan;

import io.mergepool.storage.column.ColumnPage;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a file's page that were visible in one snapshot, numbered consecutively, and cached copies of columns that
 * have only those rows. A scan of them costs nothing for the other rows. Thread-safe.
 */
final class DensePage {
    /** One bit for each row of the file's page. */
    private final long[] keptBits;

    final int rowCount;
    final AtomicReferenceArray<@Nullable ColumnPage> columns;

    DensePage(long[] keptBits, int columnCount) {
        this.keptBits = keptBits;
        this.rowCount = RowWindow.countBits(keptBits);
        this.columns = new AtomicReferenceArray<>(columnCount);
    }

    /** Returns the index in the file's page of each row. */
    int[] listRows() {
        int[] rows = new int[rowCount];
        RowWindow.listSetBits(keptBits, rows);
        return rows;
    }

    /** Returns the bits of the same rows in this page, or null if it lacks one of them, as it can for an older snapshot. */
    long @Nullable [] translateBits(long[] rowBits) {
        long[] bits = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        long missingBits = 0;
        int position = 0;
        for (int wordIndex = 0; wordIndex < rowBits.length; wordIndex++) {
            missingBits |= rowBits[wordIndex] & ~keptBits[wordIndex];
            long word = Long.compress(rowBits[wordIndex], keptBits[wordIndex]);
            if (word != 0) {
                bits[position >>> 6] |= word << position;
                bits[Math.min(bits.length - 1, (position >>> 6) + 1)] |= word >>> 1 >>> ~position;
            }
            position += Long.bitCount(keptBits[wordIndex]);
        }
        return missingBits == 0 ? bits : null;
    }
}
