package io.mergepool.query.aggregation;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.vector.ArrayLimits;
import io.mergepool.query.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Groups with the state of each function. For one thread at a time. */
final class GroupTable {
    private final MemoryReservation memory;
    private final int keyCount;
    private final GroupIndex index;
    private final List<Accumulator> accumulators;
    private int capacity;

    GroupTable(AggregationSpec spec, MemoryReservation parentMemory) {
        memory = parentMemory.createChild();
        keyCount = spec.keyTypes().size();
        index = new GroupIndex(spec.keyTypes(), memory);
        accumulators = spec.createAccumulators(memory::reserveBytes);
        growAccumulators();
    }

    int getGroupCount() {
        return index.getGroupCount();
    }

    long getMemoryBytes() {
        return memory.getUsedBytes();
    }

    /** Adds a batch that has the selected columns of {@code input}. */
    void addRows(Batch batch, AggregationInput input, GroupBuffers buffers) {
        int[] groups = index.assignGroups(batch, buffers);
        growAccumulators();
        for (AggregationInput.Source source : input.sources()) {
            Accumulator accumulator = accumulators.get(source.callIndex());
            if (input.isState()) {
                accumulator.addStates(batch, source.argumentPosition(), groups);
            } else {
                buffers.arguments.addRows(
                        accumulator, batch, source.argumentPosition(), source.filterPosition(), groups, keyCount == 0);
            }
        }
    }

    /** Removes rows that were added. Returns false if a function cannot, and the table is then invalid. */
    boolean removeRows(Batch batch, AggregationInput input, GroupBuffers buffers) {
        int[] groups = index.assignGroups(batch, buffers);
        return input.sources().stream()
                .allMatch(source -> buffers.arguments.removeRows(
                        accumulators.get(source.callIndex()),
                        batch,
                        source.argumentPosition(),
                        source.filterPosition(),
                        groups));
    }

    private void growAccumulators() {
        if (getGroupCount() > capacity) {
            capacity = ArrayLimits.growCapacity(capacity, getGroupCount());
            accumulators.forEach(accumulator -> accumulator.growGroups(capacity));
        }
    }

    /** Returns up to a batch of groups from {@code start} on: the keys, and then the states or the results. */
    RowBatch readGroups(int start, boolean isState) {
        int count = Math.min(Batch.MAX_ROW_COUNT, getGroupCount() - start);
        List<ColumnVector> columns = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            columns.add(index.decodeKeys(keyIndex, start, count));
        }
        for (Accumulator accumulator : accumulators) {
            columns.addAll(
                    isState
                            ? accumulator.exportStates(start, count)
                            : List.of(accumulator.computeResults(start, count)));
        }
        return new RowBatch(count, columns, null);
    }

    /** Returns an operator that reads the tables that {@code tables} supplies, and releases each after its last group. */
    static Operator createReader(Supplier<@Nullable GroupTable> tables, boolean isState, Batch output) {
        return new Operator() {
            private @Nullable GroupTable table;
            private int nextGroup;

            @Override
            public @Nullable Batch readBatch() {
                while (table == null || nextGroup == table.getGroupCount()) {
                    if (table != null) {
                        table.releaseMemory();
                    }
                    table = tables.get();
                    nextGroup = 0;
                    if (table == null) {
                        return null;
                    }
                }
                nextGroup +=
                        output.wrapRows(table.readGroups(nextGroup, isState)).getRowCount();
                return output;
            }
        };
    }

    void releaseMemory() {
        memory.close();
    }
}
