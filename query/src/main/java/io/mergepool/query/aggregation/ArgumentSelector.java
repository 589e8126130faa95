package io.mergepool.query.aggregation;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.evaluator.RangeTest;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.function.LongConsumer;

/** Passes to an accumulator the rows of a batch that meet its filter and whose argument is not NULL. For one thread. */
public final class ArgumentSelector {
    private static final RangeTest IS_TRUE = new RangeTest(1, 1, false, false);
    private static final ColumnVector NO_VALUES = new LongVector(new long[0], null);

    private final ScanBuffers rowBuffers;
    private final ScanBuffers valueBuffers;
    private ColumnVector values = NO_VALUES;
    private int[] groups = new int[0];

    public ArgumentSelector(LongConsumer reserveBytes) {
        rowBuffers = new ScanBuffers(reserveBytes);
        valueBuffers = new ScanBuffers(reserveBytes);
    }

    /** Adds row {@code i} to group {@code rowGroups[i]}. Either index may be {@link AggregateCall#NO_COLUMN}. */
    public void addRows(
            Accumulator accumulator,
            Batch batch,
            int argumentIndex,
            int filterIndex,
            int[] rowGroups,
            boolean isUngrouped) {
        int count = selectRows(batch, argumentIndex, filterIndex, rowGroups);
        if (count > 0 && isUngrouped) {
            accumulator.addUngroupedRows(values, groups, count);
        } else if (count > 0) {
            accumulator.addRows(values, groups, count);
        }
    }

    /** Returns false if the accumulator cannot remove the rows. */
    boolean removeRows(Accumulator accumulator, Batch batch, int argumentIndex, int filterIndex, int[] rowGroups) {
        int count = selectRows(batch, argumentIndex, filterIndex, rowGroups);
        return count == 0 || accumulator.removeRows(values, groups, count);
    }

    private int selectRows(Batch batch, int argumentIndex, int filterIndex, int[] rowGroups) {
        int rowCount = batch.getRowCount();
        int count = rowCount;
        int[] rows = Batch.ALL_ROWS;
        if (filterIndex != AggregateCall.NO_COLUMN) {
            rows = rowBuffers.getSelection(rowCount);
            count = IS_TRUE.selectRows(batch.getColumn(filterIndex), Batch.ALL_ROWS, rowCount, rows);
        }
        values = NO_VALUES;
        if (argumentIndex != AggregateCall.NO_COLUMN && count > 0) {
            values = count == rowCount
                    ? batch.getCompactColumn(argumentIndex)
                    : batch.gatherRows(argumentIndex, rows, count, valueBuffers);
            if (values.nulls() != null) {
                count = Selections.selectByFlags(values.nulls(), false, rows, count, rowBuffers.getSelection(rowCount));
                rows = rowBuffers.getSelection(rowCount);
                values = count == rowCount || count == 0
                        ? values
                        : batch.gatherRows(argumentIndex, rows, count, valueBuffers);
            }
        }
        groups = count == rowCount
                ? rowGroups
                : Selections.composeRows(rowGroups, rows, count, rowBuffers.getCodes(rowCount));
        return count;
    }
}
