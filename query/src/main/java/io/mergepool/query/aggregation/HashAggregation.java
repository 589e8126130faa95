package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.Sink;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The groups of one aggregation on one node. Each worker aggregates into a table of its own for as long as that stays
 * small. Beyond that, groups live in shared hash partitions, so memory follows the number of groups and not of workers.
 */
public final class HashAggregation {
    static final int PARTITION_COUNT = 64;

    final AggregationSpec spec;
    final MemoryReservation memory;
    private final AggregationInput stateInput;
    private final TaskGroup tasks;
    private final Queue<GroupTable> workerTables = new ConcurrentLinkedQueue<>();
    private final List<GroupTable> partitions = new ArrayList<>();

    public HashAggregation(AggregationSpec spec, TaskGroup tasks) {
        this.spec = spec;
        this.tasks = tasks;
        this.memory = tasks.getMemory().createChild();
        this.stateInput = spec.createStateInput();
    }

    /** Returns the input for the states that an aggregation with the same specification returns. */
    public AggregationInput getStateInput() {
        return stateInput;
    }

    /** Each partition's monitor guards it. */
    synchronized GroupTable getPartition(int partitionIndex) {
        while (partitions.size() <= partitionIndex) {
            partitions.add(new GroupTable(spec, memory));
        }
        return partitions.get(partitionIndex);
    }

    void addWorkerTable(GroupTable table) {
        workerTables.add(table);
    }

    public Sink createSink(AggregationInput input, Worker worker) {
        return new AggregationSink(this, input, worker, true);
    }

    /** Blocks until all rows are added. */
    public void addRows(Pipeline rows, AggregationInput input) {
        rows.drainRows(tasks, worker -> createSink(input, worker));
    }

    /** Ends the input, and returns the keys with the states or the results. */
    public Pipeline finishGroups(boolean isState) {
        if (!partitions.isEmpty()) {
            readTables(workerTables, true, Integer.MAX_VALUE)
                    .drainRows(tasks, worker -> new AggregationSink(this, stateInput, worker, false));
            workerTables.addAll(partitions);
            partitions.clear();
        } else if (workerTables.size() != 1) {
            GroupTable total = Objects.requireNonNullElseGet(workerTables.poll(), () -> new GroupTable(spec, memory));
            readTables(workerTables, true, 1).drainRows(tasks, worker -> {
                GroupBuffers buffers = new GroupBuffers(worker.getReservation());
                return batch -> total.addRows(batch, stateInput, buffers);
            });
            workerTables.add(total);
        }
        return readTables(workerTables, isState, Integer.MAX_VALUE).addCloseAction(() -> {
            workerTables.clear();
            memory.close();
        });
    }

    /** Valid after {@link #finishGroups}, until the groups are read. */
    public long countGroups() {
        return workerTables.stream().mapToLong(GroupTable::getGroupCount).sum();
    }

    private Pipeline readTables(Queue<GroupTable> tables, boolean isState, int maxWorkerCount) {
        List<ColumnType> types = isState ? stateInput.types() : spec.getResultTypes();
        // The work for a percentile follows the size of its state.
        long workRowCount = tables.stream()
                .mapToLong(table -> Math.max(table.getGroupCount(), table.getMemoryBytes() / 256))
                .sum();
        return Pipeline.createSource(
                types,
                Math.min(maxWorkerCount, tables.size()),
                workRowCount,
                worker -> GroupTable.createReader(tables::poll, isState, worker.createBatch(types)));
    }
}
