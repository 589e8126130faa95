package io.mergepool.frontend.arrow;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryReservation;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one dictionary of an Arrow stream. For one thread. */
final class DecodedDictionary {
    /** The arrays of a {@link ColumnBuilder} at most double when they grow. */
    private static final int GROWTH_FACTOR = 2;

    private ColumnVector entries;
    private int entryCount;
    private long sizeBytes;

    /** Null until the first delta. */
    private @Nullable ColumnBuilder builder;

    DecodedDictionary(ColumnVector entries, int entryCount) {
        this.entries = entries;
        this.entryCount = entryCount;
        this.sizeBytes = estimateSizeBytes(entries, entryCount);
    }

    /** The arrays of the result may be longer than {@link #getEntryCount}. */
    ColumnVector getEntries() {
        return entries;
    }

    int getEntryCount() {
        return entryCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Like {@link #getSizeBytes}, with the spare capacity for later deltas. */
    long getHeapBytes() {
        return builder == null ? sizeBytes : GROWTH_FACTOR * sizeBytes;
    }

    /** Takes amortized time in proportion to {@code delta}. Reserves the grown arrays from {@code memory}. */
    void appendEntries(ColumnVector delta, int deltaEntryCount, MemoryReservation memory) {
        long newSizeBytes = sizeBytes + estimateSizeBytes(delta, deltaEntryCount);
        memory.reserveBytes(GROWTH_FACTOR * newSizeBytes);
        if (builder == null) {
            builder = new ColumnBuilder(entries instanceof BytesVector, entryCount + deltaEntryCount);
            builder.appendRange(entries, 0, entryCount);
        }
        builder.appendRange(delta, 0, deltaEntryCount);
        entries = builder.build();
        entryCount += deltaEntryCount;
        sizeBytes = newSizeBytes;
    }

    /** Returns the entries of a dictionary of text at {@code entryIndexes}. Reserves what it copies from {@code memory}. */
    ColumnVector selectText(int[] entryIndexes, boolean @Nullable [] nulls, MemoryReservation memory) {
        BytesVector text = (BytesVector) entries;
        int rowCount = entryIndexes.length;
        BytesVector column = new BytesVector(text.data(), text.offsets(), entryIndexes, nulls);
        long columnBytes = estimateSizeBytes(column, rowCount);
        // A batch is charged for its own values, so it must not keep a larger dictionary alive after that is replaced.
        if (columnBytes < getHeapBytes()) {
            memory.reserveBytes(columnBytes);
            ColumnBuilder copy = new ColumnBuilder(true, rowCount, (int) columnBytes - rowCount * Integer.BYTES);
            copy.appendRange(column, 0, rowCount);
            return copy.build();
        }
        if (builder == null) {
            return column;
        }
        // Readers of a vector with codes take the number of entries from the length of its offsets.
        memory.reserveBytes((long) Integer.BYTES * entryCount);
        return new BytesVector(text.data(), Arrays.copyOf(text.offsets(), entryCount + 1), entryIndexes, nulls);
    }

    private static long estimateSizeBytes(ColumnVector column, int rowCount) {
        return RowBatches.estimateSizeBytes(new RowBatch(rowCount, List.of(column), null));
    }
}
