package io.mergepool.query.aggregation;

import io.mergepool.query.pipeline.Sink;
import io.mergepool.query.task.Task;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.PartitionFunction;
import io.mergepool.query.vector.RowHasher;
import io.mergepool.query.vector.RowPartitioner;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker's way into a {@link HashAggregation}. */
final class AggregationSink implements Sink {
    /** A worker's table of this size is moved to the partitions. */
    private static final int MAX_TABLE_BYTES = 12 << 20;

    /** At the end, a table with more groups is moved too, because one thread merges those that remain. */
    private static final int MAX_FINAL_GROUP_COUNT = 8192;

    /** With fewer rows per group, aggregating before partitioning costs more than it saves. */
    private static final int MIN_ROWS_PER_GROUP = 3;

    private final HashAggregation aggregation;
    private final AggregationInput defaultInput;
    private final Worker worker;
    private final GroupBuffers buffers;
    private final Batch selectedColumns;
    private final IdentityHashMap<AggregationInput, RowPartitioner> partitioners = new IdentityHashMap<>(2);
    private final Queue<Task> pendingTasks = new ArrayDeque<>(2);

    /** Null once rows go straight to the partitions. */
    private @Nullable GroupTable table;

    private long tableRowCount;

    AggregationSink(HashAggregation aggregation, AggregationInput input, Worker worker, boolean hasTable) {
        this.aggregation = aggregation;
        this.defaultInput = input;
        this.worker = worker;
        this.buffers = new GroupBuffers(worker.getReservation());
        this.selectedColumns = worker.createBatch(input.types());
        this.table = hasTable ? new GroupTable(aggregation.spec, aggregation.memory) : null;
    }

    GroupBuffers getBuffers() {
        return buffers;
    }

    @Override
    public void addBatch(Batch batch) {
        addRows(selectedColumns.selectColumns(batch, defaultInput.columnIndexes()), defaultInput);
    }

    /** Adds a batch that has the selected columns of {@code input}. */
    void addRows(Batch batch, AggregationInput input) {
        if (table == null) {
            partitionRows(batch, input);
            return;
        }
        table.addRows(batch, input, buffers);
        tableRowCount += batch.getRowCount();
        if (table.getMemoryBytes() > MAX_TABLE_BYTES && table.getGroupCount() > 1) {
            startMove(table);
            table = tableRowCount >= (long) MIN_ROWS_PER_GROUP * table.getGroupCount()
                    ? new GroupTable(aggregation.spec, aggregation.memory)
                    : null;
            tableRowCount = 0;
        }
    }

    private void startMove(GroupTable source) {
        AggregationInput stateInput = aggregation.getStateInput();
        Sink partitionSink = states -> partitionRows(states, stateInput);
        pendingTasks.add(partitionSink.createTask(GroupTable.createReader(
                new ArrayDeque<>(List.of(source))::poll, true, worker.createBatch(stateInput.types()))));
    }

    private void partitionRows(Batch batch, AggregationInput input) {
        RowPartitioner partitioner = partitioners.computeIfAbsent(input, this::createPartitioner);
        partitioner.startBatch(batch);
        boolean hasRows = true;
        while (hasRows) {
            hasRows = partitioner.distributeRows();
        }
    }

    private RowPartitioner createPartitioner(AggregationInput input) {
        Batch rows = worker.createBatch(input.types());
        List<Integer> keyPositions =
                IntStream.range(0, aggregation.spec.keyTypes().size()).boxed().toList();
        return new RowPartitioner(
                input.types(),
                PartitionFunction.createByHash(
                        keyPositions, RowHasher.LOCAL_SEED, HashAggregation.PARTITION_COUNT, worker.getReservation()),
                HashAggregation.PARTITION_COUNT,
                (buffer, partitionIndex) -> {
                    GroupTable partition = aggregation.getPartition(partitionIndex);
                    synchronized (partition) {
                        partition.addRows(buffer.moveRows(rows), input, buffers);
                    }
                },
                worker.getReservation());
    }

    @Override
    public void finishInput() {
        if (table != null && table.getGroupCount() > MAX_FINAL_GROUP_COUNT) {
            startMove(table);
        } else if (table != null) {
            aggregation.addWorkerTable(table);
        }
        table = null;
        pendingTasks.add(() -> {
            partitioners.values().forEach(RowPartitioner::flushBuffers);
            return false;
        });
    }

    @Override
    public boolean runPendingStep() {
        Task task = pendingTasks.peek();
        if (task != null && !task.runStep()) {
            pendingTasks.remove();
        }
        return task != null;
    }
}
