package io.mergepool.query.window;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.sort.RowSorter;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.task.TaskGroup;
import java.util.Arrays;
import java.util.List;

/** Finds in any frame the first row with each value of a DISTINCT aggregate's argument. Read-only once it is built. */
final class DistinctPositions {
    private static final int NO_POSITION = -1;

    /** By position: the last earlier one that has an equal argument and meets the aggregate's filter. */
    private final int[] previousPositions;

    /** Blocks while it sorts the rows by the argument of {@code call}. */
    DistinctPositions(SortedRows sorted, AggregateCall call, TaskGroup tasks) {
        RowStore rows = sorted.rows();
        int rowCount = rows.rowCount();
        sorted.memory().reserveBytes((long) Integer.BYTES * rowCount);
        previousPositions = new int[rowCount];
        try (MemoryReservation memory = sorted.memory().createChild()) {
            memory.reserveBytes((Short.BYTES + 2L * Integer.BYTES) * rowCount);
            short[] tiedKeyCounts = new short[rowCount];
            int[] rowsByValue = RowSorter.sortRows(
                    rows, List.of(new SortKey(call.argumentIndex(), false, false)), tiedKeyCounts, memory, tasks);
            // A value is identified by its first index in rowsByValue.
            int[] valuesByRow = new int[rowCount];
            for (int index = 1; index < rowCount; index++) {
                valuesByRow[rowsByValue[index]] =
                        tiedKeyCounts[index] > 0 ? valuesByRow[rowsByValue[index - 1]] : index;
            }
            int[] lastPositionsByValue = new int[rowCount];
            Arrays.fill(lastPositionsByValue, NO_POSITION);
            for (int position = 0; position < rowCount; position++) {
                int row = sorted.order()[position];
                previousPositions[position] = lastPositionsByValue[valuesByRow[row]];
                if (call.filterIndex() == AggregateCall.NO_COLUMN
                        || isTrue(rows.columns().get(call.filterIndex()), row)) {
                    lastPositionsByValue[valuesByRow[row]] = position;
                }
            }
        }
    }

    private static boolean isTrue(ColumnVector column, int row) {
        return !column.isNull(row) && ((LongVector) column).values()[row] != 0;
    }

    boolean isFirstOccurrence(int position, int frameStart) {
        return previousPositions[position] < frameStart;
    }
}
