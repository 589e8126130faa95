package io.mergepool.query.operator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.TableDefinition;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table. Its rows have every column of the table, of which only {@code columnIndexes} hold values.
 *
 * @param columnIndexes not empty
 */
public record ScanOperator(
        TableDefinition table, ScanPredicate predicate, List<Integer> columnIndexes, boolean isOrdered)
        implements Operator {
    static final ColumnVector UNUSED_COLUMN = new LongVector(new long[0], null);

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        ScanPredicate.Binding binding = predicate.bindParameters(context);
        Expression residual = binding.residual();
        List<Integer> readColumnIndexes = residual == null ? columnIndexes : addColumns(predicate.getColumnIndexes());
        RowCursor rows = Batches.toRows(
                openBatches(binding, readColumnIndexes, residual == null ? rowLimit : NO_LIMIT, context),
                table.schema().getColumnTypes(),
                readColumnIndexes,
                context);
        return residual == null ? rows : rows.filterRows(row -> residual.isTrue(row, context));
    }

    @Override
    public @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        ScanPredicate.Binding binding = predicate.bindParameters(context);
        return binding.residual() == null ? openBatches(binding, columnIndexes, rowLimit, context) : null;
    }

    private BatchIterator openBatches(
            ScanPredicate.Binding binding, List<Integer> readColumnIndexes, long rowLimit, QueryContext context) {
        if (binding.isEmpty()) {
            return Batches.createIterator(List.of());
        }
        ScanRequest request = binding.request()
                .addAllColumnIndexes(readColumnIndexes)
                .setIsOrdered(isOrdered)
                .setRowLimit(rowLimit == NO_LIMIT ? 0 : rowLimit)
                .build();
        return Batches.mapBatches(context.openScan(table, request), batch -> {
            ColumnVector[] columns = new ColumnVector[table.schema().columns().size()];
            Arrays.fill(columns, UNUSED_COLUMN);
            for (int index = 0; index < readColumnIndexes.size(); index++) {
                columns[readColumnIndexes.get(index)] = batch.columns().get(index);
            }
            return Arrays.asList(columns);
        });
    }

    /** Returns whether rows in key order are also in ascending order of {@code tableColumns}. */
    public boolean isKeyOrderSortedBy(List<Integer> tableColumns) {
        Iterator<Integer> keyColumns = table.schema().keyColumnIndexes().stream()
                .filter(columnIndex -> !predicate.isColumnConstant(columnIndex))
                .iterator();
        for (int columnIndex : tableColumns) {
            // Once the whole key has matched, no rows tie and the remaining columns have no effect.
            if (keyColumns.hasNext() && !predicate.isColumnConstant(columnIndex) && keyColumns.next() != columnIndex) {
                return false;
            }
        }
        return true;
    }

    ColumnType getColumnType(int columnIndex) {
        return table.schema().columns().get(columnIndex).type();
    }

    @Override
    public ScanOperator findScan() {
        return this;
    }

    @Override
    public int findTableColumn(int columnIndex) {
        return columnIndex;
    }

    @Override
    public Operator withKeyOrder() {
        return new ScanOperator(table, predicate, addColumns(table.schema().keyColumnIndexes()), true);
    }

    private List<Integer> addColumns(Collection<Integer> addedIndexes) {
        SortedSet<Integer> union = new TreeSet<>(columnIndexes);
        union.addAll(addedIndexes);
        return List.copyOf(union);
    }
}
