package io.mergepool.storage.column;

import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One column of a base file page or of a chunk of in-memory rows. */
public interface ColumnPage {
    /**
     * Returns a vector whose row {@code i} is row {@code rowIndexes[i]}, for each i below count. It may use {@code
     * buffers}, and is then valid until their next use.
     */
    ColumnVector gatherRows(int[] rowIndexes, int count, ScanBuffers buffers);

    /** Returns the whole page in packed form, or null if it has none or is not worth decoding. */
    default @Nullable PackedColumn findPackedColumn() {
        return this instanceof PackedColumn packed ? packed : null;
    }

    /** Passes on the minimum and the maximum of a packed page. */
    default void readBounds(LongConsumer consumer) {
        PackedColumn packed = findPackedColumn();
        if (packed != null) {
            consumer.accept(packed.min);
            consumer.accept(packed.max);
        }
    }

    default void appendValue(int rowIndex, ColumnBuilder target) {
        target.appendValue(gatherRows(new int[] {rowIndex}, 1, new ScanBuffers()), 0);
    }
}
