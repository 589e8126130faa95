package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/**
 * How the rows of one pipeline enter an aggregation.
 *
 * @param columnIndexes the columns that are read, starting with the keys. Sources refer to positions in this list
 * @param types the types of those columns
 * @param isState whether a source's columns are the state of its accumulator instead of its argument
 */
public record AggregationInput(
        List<Integer> columnIndexes, List<ColumnType> types, List<Source> sources, boolean isState) {
    /** Either position may be {@link AggregateCall#NO_COLUMN}. */
    public record Source(int callIndex, int argumentPosition, int filterPosition) {}

    /** Returns the input of those calls that {@code callsByIndex} has, whose columns are those of {@code inputTypes}. */
    public static AggregationInput fromArguments(
            List<ColumnType> inputTypes, List<Integer> keyIndexes, SortedMap<Integer, AggregateCall> callsByIndex) {
        List<Integer> columnIndexes = new ArrayList<>(keyIndexes);
        List<Source> sources = new ArrayList<>();
        callsByIndex.forEach((callIndex, call) -> sources.add(new Source(
                callIndex,
                addColumn(columnIndexes, call.argumentIndex()),
                addColumn(columnIndexes, call.filterIndex()))));
        return new AggregationInput(
                columnIndexes, columnIndexes.stream().map(inputTypes::get).toList(), sources, false);
    }

    private static int addColumn(List<Integer> columnIndexes, int columnIndex) {
        if (columnIndex != AggregateCall.NO_COLUMN && !columnIndexes.contains(columnIndex)) {
            columnIndexes.add(columnIndex);
        }
        return columnIndexes.indexOf(columnIndex);
    }

    /** Returns this input for a pipeline that has exactly the columns that are read. */
    public AggregationInput withSelectedColumns() {
        return new AggregationInput(IntStream.range(0, types.size()).boxed().toList(), types, sources, isState);
    }
}
