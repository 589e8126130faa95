package io.mergepool.storage.memtable;

import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileMetadata;
import java.util.List;

/**
 * The heap size of a {@link Memtable}.
 *
 * @param growthBytes what the next write may allocate at once, to enlarge an array and for columns that have only NULLs so far
 */
public record MemtableSize(long usedBytes, long growthBytes) {
    public static final MemtableSize ZERO = new MemtableSize(0, 0);

    /**
     * Predicts the size of rows from their count and expanded bytes, which writes and delta files both state. So a node
     * can tell before it reads a file whether the rows fit.
     *
     * @param chunkBytes the size of a chunk without rows
     * @param copyCount 2 if the table has a string key, whose values are in a column and in the normalized key
     */
    public record Estimator(long chunkBytes, long rowBytes, int copyCount) {
        public long estimateRowBytes(long rowCount, long expandedBytes) {
            return rowCount * rowBytes + copyCount * expandedBytes;
        }

        /** Returns the size of a memtable that has only the given rows. */
        public long estimateBytes(long rowCount, long expandedBytes) {
            return rowCount == 0 ? 0 : chunkBytes + estimateRowBytes(rowCount, expandedBytes);
        }
    }

    /**
     * Returns the part of an {@link Estimator}'s result for {@code deltaFiles} that is for columns which were added after
     * the rows were written. Those take no memory.
     */
    public static long estimateAbsentColumnBytes(TableSchema schema, List<FileMetadata> deltaFiles) {
        List<Column> columns = schema.columns();
        return deltaFiles.stream()
                .flatMap(file -> file.getRowCountsByColumnCountMap().entrySet().stream())
                .mapToLong(entry -> entry.getValue()
                        * sumValueBytes(columns.subList(Math.min(entry.getKey(), columns.size()), columns.size())))
                .sum();
    }

    private static long sumValueBytes(List<Column> columns) {
        long valueBytes = 0;
        for (Column column : columns) {
            valueBytes += switch (column.type().kind()) {
                case BOOLEAN -> 1;
                case INT, DATE, VARCHAR -> Integer.BYTES + 1;
                default -> Long.BYTES;
            };
        }
        return valueBytes;
    }

    public static Estimator createEstimator(TableSchema schema) {
        long rowBytes = KeyHashIndex.BYTES_PER_ROW + MemoryRun.BYTES_PER_ROW + sumValueBytes(schema.columns());
        boolean hasStringKey = false;
        for (int columnIndex : schema.keyColumnIndexes()) {
            rowBytes += Long.BYTES;
            hasStringKey |= schema.columns().get(columnIndex).type().isBytes();
        }
        return new Estimator(
                (long) schema.columns().size() * MemoryColumn.OBJECT_BYTES, rowBytes, hasStringKey ? 2 : 1);
    }
}
