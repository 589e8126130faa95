package io.mergepool.query.execution;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.RowBlock;
import io.mergepool.storage.scan.ScanSplit;
import io.mergepool.storage.scan.ScanSplits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries a table's statistics as rows: one for each node, with its row count and each column's minimum and maximum. */
final class StatisticsRows {
    private StatisticsRows() {}

    static Relation measureTable(List<ColumnType> columnTypes, List<ShardSnapshot> snapshots) {
        List<@Nullable Object> values = new ArrayList<>();
        values.add(snapshots.stream().mapToLong(ShardSnapshot::getLiveRowCount).sum());
        List<ScanSplit> splits = ScanSplits.listSplits(snapshots, ScanRequest.getDefaultInstance());
        for (int columnIndex = 0; columnIndex < columnTypes.size(); columnIndex++) {
            ColumnType type = columnTypes.get(columnIndex);
            LongSummaryStatistics bounds = new LongSummaryStatistics();
            for (ScanSplit split : splits) {
                if (!type.isBytes() && type.kind() != TypeKind.DOUBLE && split instanceof RowBlock block) {
                    block.sampleBounds(columnIndex, bounds);
                }
            }
            values.addAll(List.of(bounds.getMin(), bounds.getMax()));
        }
        List<ColumnType> types = Collections.nCopies(values.size(), ColumnType.BIGINT);
        RowBatchBuilder row = new RowBatchBuilder(types, 1);
        row.appendValues(values, false);
        return new Relation(Pipeline.fromBatches(types, List.of(row.build()), 1), false, Distribution.UNKNOWN, 1);
    }

    static TableStatistics readStatistics(BatchIterator result) {
        List<RowBatch> batches = new ArrayList<>();
        for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
            batches.add(batch);
        }
        RowBatch rows = RowBatches.concatenate(batches);
        List<LongSummaryStatistics> columns = rows.columns().stream()
                .map(column -> Arrays.stream(((LongVector) column).values(), 0, rows.rowCount())
                        .summaryStatistics())
                .toList();
        Map<Integer, TableStatistics.ValueRange> ranges = new HashMap<>();
        for (int index = 1; index < columns.size(); index += 2) {
            if (columns.get(index).getMin() <= columns.get(index + 1).getMax()) {
                ranges.put(
                        index / 2,
                        new TableStatistics.ValueRange(
                                columns.get(index).getMin(),
                                columns.get(index + 1).getMax()));
            }
        }
        return new TableStatistics(columns.getFirst().getSum(), ranges);
    }
}
