package io.mergepool.query.operator;

import com.google.common.collect.Iterables;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** GROUP BY and aggregates: on the shards if they read plain columns of a scan, otherwise in a hash table here. */
public final class AggregateOperator implements Operator {
    private static final int GROUP_BYTES = 128;

    private final Operator input;
    private final List<Integer> groupColumnIndexes;
    private final List<AggregateFunction> functions;
    private final @Nullable AggregatePushdown pushdown;

    public AggregateOperator(Operator input, List<Integer> groupColumnIndexes, List<AggregateFunction> functions) {
        this.input = input;
        this.groupColumnIndexes = groupColumnIndexes;
        this.functions = functions;
        this.pushdown = AggregatePushdown.tryCreate(input, groupColumnIndexes, functions);
    }

    @Override
    public @Nullable BatchIterator tryOpenBatches(QueryContext context, long rowLimit) {
        return pushdown == null || rowLimit != NO_LIMIT ? null : pushdown.tryOpenBatches(context);
    }

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        RowCursor pushedRows = pushdown == null ? null : pushdown.tryOpenRows(context);
        if (pushedRows != null) {
            return pushedRows;
        }
        MemoryReservation memory = context.createReservation();
        Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
        if (groupColumnIndexes.isEmpty()) {
            groups.put(List.of(), createGroup(Expression.EMPTY_ROW, memory));
        }
        try (RowCursor cursor = input.openRows(context, NO_LIMIT)) {
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                @Nullable Object[] values = new Object[groupColumnIndexes.size()];
                for (int index = 0; index < values.length; index++) {
                    values[index] = row[groupColumnIndexes.get(index)];
                }
                Group group = groups.computeIfAbsent(SqlValues.toRowKey(values), key -> createGroup(values, memory));
                for (AggregateFunction.Accumulator accumulator : group.accumulators) {
                    accumulator.addRow(row, memory);
                }
            }
        }
        return RowCursor.fromRows(Iterables.transform(groups.values(), Group::finishRow), context)
                .withCloseAction(memory::close);
    }

    private Group createGroup(@Nullable Object[] values, MemoryReservation memory) {
        memory.reserveBytes(GROUP_BYTES
                + SqlValues.estimateSizeBytes(values)
                + (long) AggregateFunction.Accumulator.SIZE_BYTES * functions.size());
        return new Group(values, functions);
    }

    private static final class Group {
        private final @Nullable Object[] values;
        private final AggregateFunction.Accumulator[] accumulators;

        Group(@Nullable Object[] values, List<AggregateFunction> functions) {
            this.values = values;
            this.accumulators = new AggregateFunction.Accumulator[functions.size()];
            Arrays.setAll(accumulators, index -> new AggregateFunction.Accumulator(functions.get(index)));
        }

        @Nullable
        Object[] finishRow() {
            @Nullable Object[] row = Arrays.copyOf(values, values.length + accumulators.length);
            for (int index = 0; index < accumulators.length; index++) {
                row[values.length + index] = accumulators[index].getResult();
            }
            return row;
        }
    }
}
