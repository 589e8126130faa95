package io.mergepool.storage.file;

import io.mergepool.common.ValueLimits;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.protocol.TypeKind;

/** Estimates the heap size of the page keys and key bounds of one table's base files, before those are written. */
public final class KeyMemory {
    /** The reader or the metadata has one copy of each key, and {@link BaseFile} another. */
    static final int COPY_COUNT = 2;

    private final long maxKeyBytes;
    private final double pageKeyRatio;

    public KeyMemory(TableSchema schema) {
        maxKeyBytes = ValueLimits.MAX_KEY_VALUE_BYTES
                * schema.keyColumnIndexes().stream()
                        .filter(index -> schema.columns().get(index).type().kind() == TypeKind.VARCHAR)
                        .count();
        // A page of whole rows has at least half of the target size.
        pageKeyRatio = Math.min(
                1,
                2.0
                        * maxKeyBytes
                        / BaseFileWriter.computePageBytes(schema.columns().size()));
    }

    /** Returns the size for a file of the given rows, if their keys are as long as the table and their size allow. */
    public long estimateRowBytes(long rowCount, long expandedBytes) {
        long boundBytes = rowCount <= 0 ? 0 : Math.min(maxKeyBytes, expandedBytes / rowCount);
        return COPY_COUNT * ((long) (pageKeyRatio * expandedBytes) + 2 * boundBytes);
    }
}
