package io.mergepool.storage.scan;

import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The filters of a {@link ScanRequest}. */
final class PredicateFilter implements PageFilter {
    private final List<ColumnPredicate> predicates;
    private final List<ColumnPredicate> undecidedPredicates = new ArrayList<>();

    PredicateFilter(ScanRequest request, TableSchema schema) {
        predicates = request.getFiltersList().stream()
                .map(filter -> new ColumnPredicate(filter, schema))
                .toList();
    }

    @Override
    public List<Integer> getColumnIndexes() {
        return predicates.stream().map(predicate -> predicate.columnIndex).toList();
    }

    @Override
    public boolean startPage(@Nullable IntFunction<ColumnStatistics> statistics, int rowCount) {
        undecidedPredicates.clear();
        for (ColumnPredicate predicate : predicates) {
            ColumnPredicate.Coverage coverage = statistics == null
                    ? ColumnPredicate.Coverage.SOME
                    : predicate.evaluateStatistics(statistics.apply(predicate.columnIndex), rowCount);
            if (coverage == ColumnPredicate.Coverage.NONE) {
                return false;
            }
            if (coverage == ColumnPredicate.Coverage.SOME) {
                undecidedPredicates.add(predicate);
            }
        }
        return true;
    }

    @Override
    public void filterBits(IntFunction<ColumnPage> columns, long[] rowBits) {
        undecidedPredicates.removeIf(
                predicate -> columns.apply(predicate.columnIndex).findPackedColumn() instanceof PackedColumn packed
                        && predicate.tryFilterBits(packed, rowBits));
    }

    @Override
    public int filterRows(IntFunction<ColumnPage> columns, int[] selection, int count) {
        int keptCount = count;
        for (ColumnPredicate predicate : undecidedPredicates) {
            keptCount = keptCount == 0
                    ? 0
                    : predicate.filterRows(
                            columns.apply(predicate.columnIndex), selection, keptCount, new ScanBuffers());
        }
        return keptCount;
    }
}
