package io.mergepool.query.operator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An aggregation that the shards compute. AVG is requested as SUM and COUNT. */
final class AggregatePushdown {
    private final ScanOperator scan;
    private final List<AggregateFunction> functions;
    private final List<Integer> groupColumnIndexes = new ArrayList<>();
    private final List<Aggregate> aggregates = new ArrayList<>();
    private final List<ColumnType> outputTypes = new ArrayList<>();

    private AggregatePushdown(ScanOperator scan, List<AggregateFunction> functions) {
        this.scan = scan;
        this.functions = functions;
    }

    static @Nullable AggregatePushdown tryCreate(
            Operator input, List<Integer> groupColumnIndexes, List<AggregateFunction> functions) {
        ScanOperator scan = input.findScan();
        if (scan == null || (groupColumnIndexes.isEmpty() && functions.isEmpty())) {
            return null;
        }
        AggregatePushdown pushdown = new AggregatePushdown(scan, functions);
        for (int columnIndex : groupColumnIndexes) {
            int tableColumn = input.findTableColumn(columnIndex);
            if (tableColumn < 0 || pushdown.groupColumnIndexes.contains(tableColumn)) {
                return null;
            }
            pushdown.groupColumnIndexes.add(tableColumn);
            pushdown.outputTypes.add(scan.getColumnType(tableColumn));
        }
        for (AggregateFunction function : functions) {
            int tableColumn = function.argumentIndex() < 0 ? 0 : input.findTableColumn(function.argumentIndex());
            List<Aggregate.Function> shardFunctions = getShardFunctions(function);
            if (tableColumn < 0 || shardFunctions.isEmpty() || function.isDistinct() || function.filterIndex() >= 0) {
                return null;
            }
            for (Aggregate.Function shardFunction : shardFunctions) {
                pushdown.aggregates.add(Aggregate.newBuilder()
                        .setFunction(shardFunction)
                        .setColumnIndex(tableColumn)
                        .build());
            }
            pushdown.outputTypes.add(function.type());
        }
        return pushdown;
    }

    private static List<Aggregate.Function> getShardFunctions(AggregateFunction function) {
        return switch (function.kind()) {
            case COUNT ->
                List.of(function.argumentIndex() < 0 ? Aggregate.Function.COUNT_ROWS : Aggregate.Function.COUNT);
            case SUM -> List.of(Aggregate.Function.SUM);
            case AVG -> List.of(Aggregate.Function.SUM, Aggregate.Function.COUNT);
            case MIN, ANY_VALUE -> List.of(Aggregate.Function.MIN);
            case MAX -> List.of(Aggregate.Function.MAX);
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> List.of();
        };
    }

    /** Returns null if the scan's predicate, with the bound parameters, does not go to the shards in full. */
    @Nullable
    BatchIterator tryOpenBatches(QueryContext context) {
        ScanPredicate.Binding binding = scan.predicate().bindParameters(context);
        if (binding.isEmpty() || binding.residual() != null) {
            return null;
        }
        ScanRequest request = binding.request()
                .setIsAggregation(true)
                .addAllColumnIndexes(groupColumnIndexes)
                .addAllAggregates(aggregates)
                .setMaxMemoryBytes(context.getSession().limits().queryMemoryBytes())
                .build();
        return Batches.mapBatches(context.openScan(scan.table(), request), this::finishColumns);
    }

    @Nullable
    RowCursor tryOpenRows(QueryContext context) {
        BatchIterator batches = tryOpenBatches(context);
        List<Integer> columnIndexes =
                IntStream.range(0, outputTypes.size()).boxed().toList();
        return batches == null ? null : Batches.toRows(batches, outputTypes, columnIndexes, context);
    }

    private List<ColumnVector> finishColumns(RowBatch batch) {
        int groupCount = groupColumnIndexes.size();
        List<ColumnVector> columns = new ArrayList<>(batch.columns().subList(0, groupCount));
        int aggregateIndex = 0;
        for (AggregateFunction function : functions) {
            ColumnVector column = batch.columns().get(groupCount + aggregateIndex);
            ColumnType sumType = getSumType(aggregates.get(aggregateIndex++));
            if (function.kind() == AggregateFunction.Kind.AVG) {
                LongVector counts = (LongVector) batch.columns().get(groupCount + aggregateIndex++);
                columns.add(Batches.computeColumn(ColumnType.DOUBLE, batch.rowCount(), rowIndex -> {
                    Object sum = SqlValues.readValue(sumType, column, rowIndex);
                    return sum == null ? null : AggregateFunction.computeAverage(sum, counts.values()[rowIndex]);
                }));
            } else if (function.kind() == AggregateFunction.Kind.SUM && !sumType.equals(function.type())) {
                columns.add(Batches.computeColumn(
                        function.type(), batch.rowCount(), rowIndex -> SqlValues.readValue(sumType, column, rowIndex)));
            } else {
                columns.add(column);
            }
        }
        return columns;
    }

    private ColumnType getSumType(Aggregate aggregate) {
        ColumnType type = scan.getColumnType(aggregate.getColumnIndex());
        return type.kind() == TypeKind.DOUBLE ? type : ColumnType.createDecimal(ColumnType.MAX_PRECISION, type.scale());
    }
}
