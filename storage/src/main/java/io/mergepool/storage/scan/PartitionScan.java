package io.mergepool.storage.scan;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.column.ColumnPage;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Searches a shard for a row of some partitions, and skips the pages whose statistics exclude them. */
public final class PartitionScan implements PageFilter {
    private final PartitionRanges ranges;
    private final PartitionRange range;
    private final int columnIndex;

    private PartitionScan(TableSchema schema, PartitionRange range) {
        this.ranges = new PartitionRanges(schema);
        this.range = range;
        this.columnIndex = schema.partitionColumnIndex().orElseThrow();
    }

    /** Returns whether a visible row is in {@code range}. Blocks, and closes {@code snapshot}. */
    public static boolean hasRow(ShardSnapshot snapshot, PartitionRange range) {
        PartitionScan filter = new PartitionScan(snapshot.schema, range);
        ScanRequest request =
                ScanRequest.newBuilder().addColumnIndexes(filter.columnIndex).build();
        try (BatchIterator batches = Scans.scan(List.of(snapshot), request, filter)) {
            for (RowBatch rows = batches.readBatch(); rows != null; rows = batches.readBatch()) {
                for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                    if (filter.ranges.containsRow(range, rows.columns().getFirst(), rowIndex)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @Override
    public List<Integer> getColumnIndexes() {
        return List.of(columnIndex);
    }

    @Override
    public boolean startPage(@Nullable IntFunction<ColumnStatistics> statistics, int rowCount) {
        ColumnStatistics bounds = statistics == null ? null : statistics.apply(columnIndex);
        return bounds == null
                || ranges.computeOverlap(range, bounds.min(), bounds.max()) != PartitionRanges.Overlap.NONE;
    }

    @Override
    public void filterBits(IntFunction<ColumnPage> columns, long[] rowBits) {}

    @Override
    public int filterRows(IntFunction<ColumnPage> columns, int[] selection, int count) {
        return count;
    }
}
