package io.mergepool.query.pipeline;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows that have not been computed yet: a source that workers share, followed by streaming operators. It is read once.
 * Rows have an order only if {@code maxWorkerCount} is 1.
 *
 * @param workRowCount an upper bound on the rows that this node processes to read it
 * @param closeAction releases what the operators share, once they have been read
 */
public record Pipeline(
        List<ColumnType> types,
        int maxWorkerCount,
        long workRowCount,
        Function<Worker, Operator> factory,
        Runnable closeAction) {
    /** Calls {@code factory} for the first {@code maxWorkerCount} workers. Later ones get no rows. */
    public static Pipeline createSource(
            List<ColumnType> types, int maxWorkerCount, long rowCount, Function<Worker, Operator> factory) {
        AtomicInteger workerCount = new AtomicInteger();
        return new Pipeline(
                types,
                Math.max(1, maxWorkerCount),
                rowCount,
                worker -> workerCount.getAndIncrement() < maxWorkerCount ? factory.apply(worker) : () -> null,
                () -> {});
    }

    public static Pipeline createEmpty(List<ColumnType> types) {
        return createSource(types, 0, 0, _ -> () -> null);
    }

    /** With a {@code maxWorkerCount} of 1, the batches keep their order. */
    public static Pipeline fromBatches(List<ColumnType> types, List<RowBatch> batches, int maxWorkerCount) {
        AtomicInteger nextIndex = new AtomicInteger();
        return createSource(
                types,
                Math.min(maxWorkerCount, batches.size()),
                batches.stream().mapToLong(RowBatch::rowCount).sum(),
                worker -> {
                    Batch batch = worker.createBatch(types);
                    return () -> {
                        int index = nextIndex.getAndIncrement();
                        return index < batches.size() ? batch.wrapImmutableRows(batches.get(index)) : null;
                    };
                });
    }

    /** Returns the rows of all {@code inputs}, which each worker reads in turn. */
    public static Pipeline concatenatePipelines(List<Pipeline> inputs) {
        return new Pipeline(
                inputs.getFirst().types,
                inputs.stream().mapToInt(Pipeline::maxWorkerCount).max().orElseThrow(),
                inputs.stream().mapToLong(Pipeline::workRowCount).reduce(0, LongMath::saturatedAdd),
                worker -> new Operator() {
                    private final Iterator<Pipeline> remainingInputs = inputs.iterator();
                    private Operator current = () -> null;

                    @Override
                    public @Nullable Batch readBatch() {
                        Batch batch = current.readBatch();
                        if (batch != null || !remainingInputs.hasNext()) {
                            return batch;
                        }
                        current = remainingInputs.next().createOperator(worker);
                        return Batch.EMPTY;
                    }
                },
                () -> inputs.forEach(input -> input.closeAction.run()));
    }

    public Operator createOperator(Worker worker) {
        return factory.apply(worker);
    }

    public Pipeline addOperator(List<ColumnType> outputTypes, BiFunction<Operator, Worker, Operator> operatorFactory) {
        return new Pipeline(
                outputTypes,
                maxWorkerCount,
                workRowCount,
                worker -> operatorFactory.apply(createOperator(worker), worker),
                closeAction);
    }

    public Pipeline selectColumns(List<Integer> columnIndexes) {
        List<ColumnType> outputTypes = columnIndexes.stream().map(types::get).toList();
        return addOperator(outputTypes, (input, worker) -> {
            Batch output = worker.createBatch(outputTypes);
            return input.mapBatches(batch -> output.selectColumns(batch, columnIndexes));
        });
    }

    public Pipeline withWorkRowCount(long rowCount) {
        return new Pipeline(types, maxWorkerCount, rowCount, factory, closeAction);
    }

    public Pipeline addCloseAction(Runnable action) {
        Runnable earlierAction = closeAction;
        return new Pipeline(types, maxWorkerCount, workRowCount, factory, () -> {
            earlierAction.run();
            action.run();
        });
    }

    public int computeWorkerCount(TaskGroup tasks) {
        return Math.min(maxWorkerCount, tasks.computeWorkerCount(workRowCount));
    }

    /** Passes all rows to one sink per worker, and blocks until that is done. */
    public void drainRows(TaskGroup tasks, Function<Worker, Sink> sinkFactory) {
        tasks.runTasks(
                computeWorkerCount(tasks),
                workRowCount,
                worker -> sinkFactory.apply(worker).createTask(createOperator(worker)));
        closeAction.run();
    }
}
